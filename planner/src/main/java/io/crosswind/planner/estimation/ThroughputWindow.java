package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LoadState;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds a node's slowdown by the work that its stages have recently finished. A gap probe samples
 * 12 ms and counts for seconds, so one that meets a garbage collection or the planning of a burst
 * would otherwise multiply the wait behind the whole backlog. Not thread-safe.
 */
public final class ThroughputWindow {
  private static final int WINDOW_SECONDS = 3;

  private record Sample(double endSeconds, double executionSeconds, double idleSeconds) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Records a finished stage. An {@code idleSeconds} above its execution time is not credited. */
  public void recordStage(double nowSeconds, double executionSeconds, double idleSeconds) {
    removeExpiredSamples(nowSeconds);
    if (executionSeconds > 0 && idleSeconds > 0) {
      samples.add(
          new Sample(nowSeconds, executionSeconds, Math.min(idleSeconds, executionSeconds)));
    }
  }

  /** Returns {@code load} with at most the slowdown that the recent throughput allows. */
  public LoadState limitSlowdown(double nowSeconds, LoadState load) {
    double maxSlowdown = Math.max(1, load.coreCount() / computePeakThroughput(nowSeconds));
    if (load.computeSlowdown(load.coreCount()) <= maxSlowdown) {
      return load;
    }
    double workFactor = Math.min(load.workFactor(), maxSlowdown);
    return new LoadState(
        load.coreCount(),
        Math.min(load.backgroundProcessCount(), (maxSlowdown / workFactor - 1) * load.coreCount()),
        workFactor,
        load.slotCount(),
        load.backlog(),
        load.logDeviation(),
        load.storage(),
        load.forecast());
  }

  /** Returns the idle seconds of work in the window's most productive second. */
  private double computePeakThroughput(double nowSeconds) {
    removeExpiredSamples(nowSeconds);
    double peakThroughput = 0;
    for (int ageSeconds = 0; ageSeconds < WINDOW_SECONDS; ageSeconds++) {
      double endSeconds = nowSeconds - ageSeconds;
      peakThroughput = Math.max(peakThroughput, sumIdleSeconds(endSeconds - 1, endSeconds));
    }
    return peakThroughput;
  }

  private double sumIdleSeconds(double startSeconds, double endSeconds) {
    double idleSeconds = 0;
    for (Sample sample : samples) {
      double overlapSeconds =
          Math.min(endSeconds, sample.endSeconds())
              - Math.max(startSeconds, sample.endSeconds() - sample.executionSeconds());
      idleSeconds += sample.idleSeconds() * Math.max(0, overlapSeconds) / sample.executionSeconds();
    }
    return idleSeconds;
  }

  private void removeExpiredSamples(double nowSeconds) {
    while (!samples.isEmpty() && samples.getFirst().endSeconds() <= nowSeconds - WINDOW_SECONDS) {
      samples.removeFirst();
    }
  }
}

package io.crosswind.server.scheduling;

/**
 * Measures how fast one server works off its queue, in the units in which its backlog is counted.
 * While statements are queued, each running statement is charged an equal share of the elapsed
 * time. The charge of a finished statement, divided by its expected idle seconds, is one sample.
 * Not thread-safe.
 */
final class DrainRateMeter {
  /**
   * The memory is at least as long as the queue. The rate is multiplied by the queue's length, so a
   * shorter memory would turn its noise into swings of the predicted wait.
   */
  private static final double MIN_MEMORY_SAMPLE_COUNT = 24;

  private static final double MEMORY_SECONDS = 5;
  private static final double MIN_SAMPLE_COUNT = 6;

  /** A longer statement weighs no more, so that one error of the work model cannot dominate. */
  private static final double MAX_SAMPLE_WEIGHT = 0.1;

  private static final double MAX_OUTLIER_FACTOR = 8;

  /** The meter's reading when a statement started. */
  record Reading(double chargedSeconds, long queueGeneration) {}

  private double chargedSeconds;

  /** Increases whenever time passes with an empty queue. */
  private long queueGeneration;

  private long updateNanos;
  private double sampleCount;
  private double weightSum;
  private double weightedSampleSum;
  private double weightedIdleSecondsSum;

  /** Must be called before either count changes, with the counts since the previous call. */
  void advanceClock(long nowNanos, int runningCount, int queuedCount) {
    double seconds = Math.max(0, (double) (nowNanos - updateNanos) / 1e9);
    updateNanos = nowNanos;
    if (queuedCount == 0) {
      queueGeneration++;
    } else if (runningCount > 0) {
      chargedSeconds += seconds / runningCount;
    }
    decaySamples(Math.exp(-seconds / MEMORY_SECONDS));
  }

  Reading getReading() {
    return new Reading(chargedSeconds, queueGeneration);
  }

  /**
   * Ignores a statement during which the queue was empty, because the server may have had slack.
   */
  void recordCompletion(Reading start, double idleSeconds, int queuedCount) {
    if (start.queueGeneration() != queueGeneration) {
      return;
    }
    double sample = (chargedSeconds - start.chargedSeconds()) / idleSeconds;
    if (getDrainSlowdown() > 0) {
      sample = Math.min(sample, MAX_OUTLIER_FACTOR * getDrainSlowdown());
    }
    double weight = Math.min(idleSeconds, MAX_SAMPLE_WEIGHT);
    decaySamples(1 - 1 / Math.max(MIN_MEMORY_SAMPLE_COUNT, queuedCount));
    sampleCount++;
    weightSum += weight;
    weightedSampleSum += weight * sample;
    weightedIdleSecondsSum += weight * idleSeconds;
  }

  /**
   * Returns the elapsed seconds per idle second of queued work, or 0 with too few recent samples.
   */
  private double getDrainSlowdown() {
    return sampleCount < MIN_SAMPLE_COUNT ? 0 : weightedSampleSum / weightSum;
  }

  DrainRate getRate() {
    return getDrainSlowdown() == 0
        ? DrainRate.UNKNOWN
        : new DrainRate(getDrainSlowdown(), weightedIdleSecondsSum / weightSum);
  }

  private void decaySamples(double factor) {
    sampleCount *= factor;
    weightSum *= factor;
    weightedSampleSum *= factor;
    weightedIdleSecondsSum *= factor;
  }
}

package io.crosswind.server.scheduling;

import com.google.common.collect.TreeMultiset;

/**
 * Decides when scans may use a server's device. They pause for Crosswind's index reads, and use
 * less than half of the device while they delay the source's own sessions. Not thread-safe. See
 * journal/source-scan-schedule.md.
 */
final class ReadPacer {
  /**
   * The idle device time of one read, which is the longest that a statement waits behind a scan.
   */
  static final double READ_SECONDS = 0.05;

  /** Below one half, so that the source's median read finds the device idle. */
  static final double YIELDING_SHARE = 0.4;

  /** The part of the time that scans get however many index reads there are. */
  static final double MIN_SHARE = 0.1;

  /** Yielding removes the evidence for it, so it lasts this long before it is tested again. */
  private static final double YIELD_SECONDS = 10;

  private static final double OCCUPANCY_GAIN = 1.0 / 40;

  /** Two recent samples exceed this, and one does not. */
  private static final double OCCUPANCY_NOISE = 1.5 * OCCUPANCY_GAIN;

  private final MovingAverage priorityShare = new MovingAverage(120);

  /** When each running index read loses its priority. */
  private final TreeMultiset<Double> priorityEndSeconds = TreeMultiset.create();

  private double updateSeconds;
  private double earliestStartSeconds = Double.NEGATIVE_INFINITY;
  private double lastEndSeconds = Double.NEGATIVE_INFINITY;
  private double yieldEndSeconds = Double.NEGATIVE_INFINITY;

  // How often another session was found waiting, beside a read and after a pause.
  private double loadedOccupancy;
  private double unloadedOccupancy;

  void addPriorityRead(double nowSeconds, double endSeconds) {
    advanceClock(nowSeconds);
    priorityEndSeconds.add(endSeconds);
  }

  void removePriorityRead(double nowSeconds, double endSeconds) {
    advanceClock(nowSeconds);
    priorityEndSeconds.remove(endSeconds);
  }

  boolean hasPriorityRead(double nowSeconds) {
    return getPriorityEndSeconds() > nowSeconds;
  }

  boolean isYielding(double nowSeconds) {
    return nowSeconds < yieldEndSeconds;
  }

  boolean canStartRead(double nowSeconds) {
    return nowSeconds >= earliestStartSeconds
        && (!hasPriorityRead(nowSeconds)
            || nowSeconds - lastEndSeconds > READ_SECONDS * (1 / MIN_SHARE - 1));
  }

  /** Returns whether the device has been free of scans for long enough to have drained. */
  boolean startRead(double nowSeconds, double idleSeconds) {
    earliestStartSeconds = nowSeconds + (isYielding(nowSeconds) ? idleSeconds / YIELDING_SHARE : 0);
    return nowSeconds - lastEndSeconds > READ_SECONDS / 2;
  }

  void recordUnloadedSample(boolean isOtherSessionWaiting) {
    unloadedOccupancy += OCCUPANCY_GAIN * ((isOtherSessionWaiting ? 1 : 0) - unloadedOccupancy);
  }

  /**
   * By Little's law, sessions that are found waiting twice as often take twice as long. A session
   * that is always busy shows no such difference, and is assumed to be delayed.
   */
  void finishRead(double nowSeconds, boolean isOtherSessionWaiting) {
    lastEndSeconds = nowSeconds;
    loadedOccupancy += OCCUPANCY_GAIN * ((isOtherSessionWaiting ? 1 : 0) - loadedOccupancy);
    if (loadedOccupancy > Math.min(0.5, 2 * unloadedOccupancy + OCCUPANCY_NOISE)) {
      yieldEndSeconds = nowSeconds + YIELD_SECONDS;
    }
  }

  /**
   * Returns the elapsed seconds per idle second of reading, if reads are {@code deviceSlowdown}.
   */
  double predictSlowdown(double nowSeconds, double deviceSlowdown) {
    double unpausedSlowdown = deviceSlowdown / (1 - (1 - MIN_SHARE) * advanceClock(nowSeconds));
    return Math.max(unpausedSlowdown, isYielding(nowSeconds) ? 1 / YIELDING_SHARE : 1);
  }

  private double advanceClock(double nowSeconds) {
    double endSeconds = Math.min(nowSeconds, getPriorityEndSeconds());
    if (endSeconds > updateSeconds) {
      priorityShare.advanceTo(endSeconds, 1);
    }
    updateSeconds = nowSeconds;
    return priorityShare.advanceTo(nowSeconds, 0);
  }

  private double getPriorityEndSeconds() {
    return priorityEndSeconds.isEmpty()
        ? Double.NEGATIVE_INFINITY
        : priorityEndSeconds.elementSet().last();
  }
}

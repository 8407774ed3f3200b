package io.crosswind.server.admission;

/**
 * Finds the number of started queries that keeps a node's cores busy and its run queue short. Each
 * second, the limit is multiplied by the target delay over the measured scheduling delay, within
 * bounds. Not thread-safe. See journal/admission-node-overload.md.
 */
final class ConcurrencyLimit {
  /** A lower target makes refusals faster, but leaves cores idle. */
  private static final double TARGET_DELAY_SECONDS = 0.025;

  private static final double MIN_LOG_RATE = -3;
  private static final double MAX_LOG_RATE = 1;

  /** One pause of the process must not look like a lasting run queue. */
  private static final double MAX_SAMPLE_SECONDS = 0.1;

  private static final double MIN_LIMIT = 4;

  /** Queries that never end may saturate the cores, so one more may start after this long. */
  private static final double MAX_STALL_SECONDS = 0.2;

  private double limit;
  private double stallSeconds;
  private int lastStartedCount;

  ConcurrencyLimit(int startedCount) {
    limit = startedCount;
  }

  /**
   * Returns the new limit.
   *
   * @param seconds the time since the last call
   * @param delaySeconds how long a runnable thread has just waited for a core
   */
  int updateLimit(double seconds, double delaySeconds, int startedCount) {
    double logRate =
        Math.clamp(
            Math.log(TARGET_DELAY_SECONDS / Math.max(delaySeconds, 1e-6)),
            MIN_LOG_RATE,
            MAX_LOG_RATE);
    // The delay follows the count, not the limit, so the limit must stay near the count.
    limit =
        Math.clamp(
            limit * Math.exp(logRate * Math.min(seconds, MAX_SAMPLE_SECONDS)),
            Math.max(MIN_LIMIT, 0.7 * startedCount),
            MIN_LIMIT + 1.5 * startedCount);
    stallSeconds = startedCount == lastStartedCount ? stallSeconds + seconds : 0;
    lastStartedCount = startedCount;
    return stallSeconds > MAX_STALL_SECONDS ? Math.max((int) limit, startedCount + 1) : (int) limit;
  }
}

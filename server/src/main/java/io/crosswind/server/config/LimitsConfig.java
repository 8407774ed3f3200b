package io.crosswind.server.config;

/**
 * Cluster-wide limits.
 *
 * @param resultRetentionSeconds how long a finished query's report and stored result are kept
 * @param maxReplicaLagMs a replica that lags further is not read
 * @param maxResultMb a query fails once its result has more MiB of values
 * @param maxEstimateMs a query with a longer estimate is refused; 0 for no limit
 * @param drainTimeoutMs how long a node that is shutting down waits for its running queries
 */
public record LimitsConfig(
    long maxQueueMs,
    long queryTimeoutMs,
    long resultRetentionSeconds,
    long maxReplicaLagMs,
    long maxResultMb,
    long maxEstimateMs,
    long drainTimeoutMs,
    StalenessDefaults stalenessDefaults,
    HistoryLimits history,
    GroupLimits groups) {
  static final long DEFAULT_DRAIN_TIMEOUT_MS = 20_000;

  /** Creates limits with the default {@code drainTimeoutMs}, and nothing for users or groups. */
  public LimitsConfig(
      long maxQueueMs,
      long queryTimeoutMs,
      long resultRetentionSeconds,
      long maxReplicaLagMs,
      long maxResultMb,
      long maxEstimateMs) {
    this(
        maxQueueMs,
        queryTimeoutMs,
        resultRetentionSeconds,
        maxReplicaLagMs,
        maxResultMb,
        maxEstimateMs,
        DEFAULT_DRAIN_TIMEOUT_MS,
        StalenessDefaults.NONE,
        HistoryLimits.DEFAULT,
        GroupLimits.NONE);
  }
}

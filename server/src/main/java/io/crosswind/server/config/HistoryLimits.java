package io.crosswind.server.config;

/**
 * How much each node keeps of the query history.
 *
 * @param retentionDays 0 to keep nothing
 */
public record HistoryLimits(long retentionDays, long maxMb) {
  public static final HistoryLimits DEFAULT = new HistoryLimits(30, 4096);

  public long getMaxByteCount() {
    return maxMb << 20;
  }

  public HistoryLimits limitSize(long otherMaxMb) {
    return new HistoryLimits(retentionDays, Math.min(maxMb, otherMaxMb));
  }
}

package io.crosswind.server.catalog;

/**
 * Orders the imports of one source by all its gateways.
 *
 * @param logId the query log whose gateway made the import, or 0 if that is unknown
 */
record ImportPosition(long logId, long number) {
  static final ImportPosition NONE = new ImportPosition(0, 0);

  private static final long IMPORTS_PER_EPOCH = 1 << 24;

  /** Returns the position of the next import, by the gateway of {@code epoch}. */
  ImportPosition createSuccessor(long currentLogId, long epoch) {
    // Epochs restart with a new query log, whose ID is higher by about 60 epochs for each second.
    long firstNumberOfEpoch = Math.max(0, currentLogId) + epoch * IMPORTS_PER_EPOCH;
    boolean isSameLog = logId == currentLogId || currentLogId == 0;
    return new ImportPosition(
        currentLogId, isSameLog ? Math.max(number + 1, firstNumberOfEpoch) : firstNumberOfEpoch);
  }

  /** The current log's imports are the latest, even if the clock was set back before its reset. */
  boolean isAfter(ImportPosition other, long currentLogId) {
    boolean isCurrent = logId == currentLogId;
    return (currentLogId != 0 && isCurrent != (other.logId == currentLogId))
        ? isCurrent
        : number > other.number;
  }
}

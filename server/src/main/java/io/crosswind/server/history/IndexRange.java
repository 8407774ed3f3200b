package io.crosswind.server.history;

/**
 * The indexes from {@code start} up to, but without, {@code end} in the query log {@code logId}.
 */
record IndexRange(long logId, long start, long end) {
  boolean containsIndex(long index) {
    return start <= index && index < end;
  }
}

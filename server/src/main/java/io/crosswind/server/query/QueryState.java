package io.crosswind.server.query;

/** The state of a saved query. All but the first two are final. */
public enum QueryState {
  QUEUED,
  RUNNING,
  SUCCEEDED,
  FAILED,
  CANCELLED,
  /** The coordinator of a SQL client's query failed when the answer may have been complete. */
  UNKNOWN;

  public boolean isFinal() {
    return this != QUEUED && this != RUNNING;
  }
}

package io.crosswind.server.execution.checkpoint;

/**
 * The execution and server that a checkpoint belongs to.
 *
 * @param storedAttempt 0 unless another coordinator may take the query over
 */
public record CheckpointOwner(
    String queryId, String user, long executionId, int storedAttempt, String server) {
  /**
   * Returns whether the snapshot of {@code earlier} is recent enough for this owner. An equal query
   * ID does not suffice, because a restarted query can share its execution with newer ones.
   */
  boolean mayResume(CheckpointOwner earlier) {
    return server.equals(earlier.server)
        && queryId.equals(earlier.queryId)
        && (executionId == earlier.executionId
            || (earlier.storedAttempt > 0 && storedAttempt > earlier.storedAttempt));
  }
}

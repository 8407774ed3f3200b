package io.crosswind.testbed.faults;

/** What the checker holds the cluster to. */
enum Promise {
  /** An answer equals a single-site run over one state of each source. */
  EXACT_ROWS,
  /** A primary's snapshot includes every transaction committed before the query was submitted. */
  FRESH_SNAPSHOT,
  /** A replica is not read once it lags by more than the limit. */
  REPLICA_LAG,
  /** The report lists one snapshot per source, and it sees the state that the answer shows. */
  REPORTED_SNAPSHOT,
  /** No node answers 404 for an acknowledged ID. */
  NEVER_LOST,
  /** An acknowledged query reaches a final state. */
  NEVER_STALLED,
  /** A failed query has a message, and a SQLSTATE that a fault can cause. */
  EXPLICIT_ERROR,
  /**
   * All nodes report the same final state, attempt, row count and snapshots, forever. A query whose
   * client has a complete answer has succeeded, or is unknown.
   */
  SINGLE_OUTCOME,
  /** Only a SQL client's query whose coordinator has failed is unknown, with SQLSTATE 40003. */
  KNOWN_OUTCOME,
  /** A succeeded HTTP result survives the loss of one disk, and reads the same every time. */
  DURABLE_RESULT,
  /** Submissions with one Idempotency-Key get one ID, and no refusal but 503 once it is known. */
  IDEMPOTENT_SUBMISSION,
  /**
   * No node reports a query as unfinished after any node has reported its final state, or after a
   * SQL client has its complete answer.
   */
  CATCH_UP,
  /** Valid SQL is accepted, or refused with a retry hint. */
  RETRY_HINT,
  /** The estimate never changes after acknowledgement, and an answer reports its actual time. */
  REPORTED_TIMES,
  /**
   * Only a request cancels an HTTP query, and its response has a final state. A query times out
   * neither early nor, unless its coordinator has failed, late.
   */
  TIMELY_INTERRUPTION,
  /** Every node reads the last confirmed definition of a saved view, or a later one. */
  CURRENT_VIEW,
  /** Queries do not block a source's DDL indefinitely. */
  SOURCES_FIRST,
  /** After a fault ends, every node becomes healthy and answers queries. */
  RECOVERY
}

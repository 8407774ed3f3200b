package io.crosswind.server.sql.session;

/** Whether a session is in a transaction block, and whether that block has had an error. */
public enum TransactionStatus {
  IDLE,
  IN_BLOCK,
  FAILED
}

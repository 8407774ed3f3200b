package io.crosswind.server.sql.evaluation;

import io.crosswind.server.batch.Batch;

/** Receives the rows of one execution of a portal. */
public interface RowSink {
  /** Called once the query is accepted, before any row. */
  default void startRows() {}

  /** Receives the rows from {@code startRow} up to but excluding {@code endRow}. */
  void writeRows(Batch batch, int startRow, int endRow);

  default void finishRows() {}
}

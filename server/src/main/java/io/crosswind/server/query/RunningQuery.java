package io.crosswind.server.query;

import io.crosswind.server.batch.BatchSource;

/** A saved query whose rows stream to one client. Closing it before the last row cancels it. */
public interface RunningQuery extends BatchSource, AutoCloseable {
  String getId();

  long getEstimatedMillis();

  /** Returns the current report, which is final once {@link #readBatch} has returned null. */
  QueryReport getReport();

  @Override
  void close();
}

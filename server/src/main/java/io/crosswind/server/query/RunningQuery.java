package io.crosswind.server.query;

import io.crosswind.server.batch.BatchSource;
import java.util.List;

/** A saved query whose rows stream to one client. Closing it before the last row cancels it. */
public interface RunningQuery extends BatchSource, AutoCloseable {
  String getId();

  long getEstimatedMillis();

  /** Returns the current report, which is final once {@link #readBatch} has returned null. */
  QueryReport getReport();

  /** Returns the warnings about the result, once {@link #readBatch} has returned. */
  List<String> listWarnings();

  /**
   * Lets a restart return whole rows of an edited {@code tables} entry or view in its previous row
   * type. The caller must not parse their text, because that type is no longer installed.
   */
  void allowRestoredRowTypes();

  /** Declares that after {@code SCHEMA_CHANGED} the caller runs the query with the same views. */
  void markAsCursor();

  @Override
  void close();
}

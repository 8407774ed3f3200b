package io.crosswind.server.pgwire;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.sql.evaluation.RowSink;

/** Describes a result only at its first row or its end, so that until then it can be replaced. */
final class DeferredRowSink implements RowSink {
  private final RowSink delegate;
  private boolean hasStarted;

  DeferredRowSink(RowSink delegate) {
    this.delegate = delegate;
  }

  boolean hasStarted() {
    return hasStarted;
  }

  @Override
  public void writeRows(Batch batch, int startRow, int endRow) {
    startOnce();
    delegate.writeRows(batch, startRow, endRow);
  }

  @Override
  public void finishRows() {
    startOnce();
    delegate.finishRows();
  }

  private void startOnce() {
    if (!hasStarted) {
      hasStarted = true;
      delegate.startRows();
    }
  }
}

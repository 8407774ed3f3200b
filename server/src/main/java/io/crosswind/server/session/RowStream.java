package io.crosswind.server.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The rows of a running query, read in slices by one thread. Closing it cancels the query. */
final class RowStream implements AutoCloseable {
  private final BatchSource source;
  private final CancellationToken cancellation;
  private final Runnable closeAction;
  private @Nullable Batch batch;
  private int nextRow;
  private boolean isClosed;
  private boolean hasTransferredRows;

  RowStream(BatchSource source, CancellationToken cancellation, Runnable closeAction) {
    this.source = source;
    this.cancellation = cancellation;
    this.closeAction = closeAction;
  }

  static RowStream ofRows(int columnCount, List<List<String>> rows) {
    Queue<Batch> batches = new ArrayDeque<>(BatchBuilder.createBatches(columnCount, rows));
    return new RowStream(batches::poll, new CancellationToken(), () -> {});
  }

  /**
   * Passes on up to {@code maxRowCount} rows and returns their number. Cancelling {@code request}
   * meanwhile cancels the query.
   */
  long transferRows(long maxRowCount, RowSink sink, CancellationToken request) {
    long rowCount = 0;
    try (var _ = forwardCancellation(request, cancellation)) {
      while (rowCount < maxRowCount && !isClosed) {
        cancellation.throwIfCancelled();
        if (batch == null || nextRow == batch.rowCount()) {
          batch = source.readBatch();
          nextRow = 0;
        }
        if (batch == null) {
          close();
        } else {
          int startRow = nextRow;
          nextRow += (int) Math.min(batch.rowCount() - startRow, maxRowCount - rowCount);
          hasTransferredRows = true;
          sink.writeRows(batch, startRow, nextRow);
          rowCount += nextRow - startRow;
        }
      }
    } catch (QueryException failure) {
      // A later read repeats the error, and never looks like the end of the rows.
      cancellation.cancel(failure.getError());
      closeAction.run();
      throw failure;
    }
    return rowCount;
  }

  /** Cancels {@code query} with the reason of {@code request}, until the registration is closed. */
  static CancellationToken.Registration forwardCancellation(
      CancellationToken request, CancellationToken query) {
    return request.onCancel(() -> query.cancel(Objects.requireNonNull(request.getReason())));
  }

  boolean hasTransferredRows() {
    return hasTransferredRows;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      batch = null;
      closeAction.run();
    }
  }
}

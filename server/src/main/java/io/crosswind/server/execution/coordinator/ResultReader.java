package io.crosswind.server.execution.coordinator;

import com.google.common.base.Suppliers;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.execution.worker.SpoolUnion;
import io.crosswind.server.execution.worker.Worker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an execution's result across plan switches. It withholds the first rows, because any switch
 * or retry is possible only until a row has left; a small result is returned only when whole.
 *
 * <p>After that it withholds the first rows of each stream, so that a source none of whose rows has
 * left can still move to another server.
 */
final class ResultReader implements BatchSource {
  private static final long MAX_WITHHELD_BYTES = 1 << 20;

  private final Execution execution;
  private final Worker worker;
  private final boolean isPrinted;
  private @Nullable BatchSource source;

  /** The first batches of some streams, and whether they are all. */
  private record Prefix(Deque<Batch> batches, boolean isWhole) {}

  /** If {@code isPrinted}, a large result is converted to text by one thread for each stream. */
  ResultReader(Execution execution, Worker worker, boolean isPrinted) {
    this.isPrinted = isPrinted;
    this.execution = execution;
    this.worker = worker;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (source == null) {
      source = openCurrent(this::tryOpenResult);
    }
    return source.readBatch();
  }

  private @Nullable BatchSource tryOpenResult(ResultView view) {
    Prefix prefix = readPrefix(view.streamIds(), view.cancellation());
    List<Integer> indexes = IntStream.range(0, view.streamIds().size()).boxed().toList();
    if (prefix.isWhole()) {
      return execution.pinStreams(view, indexes) ? prefix.batches()::poll : null;
    }
    execution.awaitRecovery();
    if (!execution.pinStreams(view, List.of())) {
      return null;
    }
    return SpoolUnion.combineReaders(
        indexes.stream().map(this::createStreamReader).toList(), execution.getCancellation());
  }

  /** With the shape fixed, {@code index} is the same part of the result under every plan. */
  private BatchSource createStreamReader(int index) {
    Supplier<BatchSource> stream =
        Suppliers.memoize(() -> openCurrent(view -> tryPinStream(view, index)));
    return () -> {
      Batch batch = stream.get().readBatch();
      return batch != null && isPrinted ? batch.toText() : batch;
    };
  }

  private @Nullable BatchSource tryPinStream(ResultView view, int index) {
    List<Integer> streamIds = List.of(view.streamIds().get(index));
    var _ = readPrefix(streamIds, view.cancellation());
    return execution.pinStreams(view, List.of(index))
        ? worker.openStreams(execution.getId(), streamIds, execution.getCancellation())
        : null;
  }

  private Prefix readPrefix(List<Integer> streamIds, CancellationToken cancellation) {
    cancellation.throwIfCancelled();
    BatchSource rows = worker.openStreams(execution.getId(), streamIds, cancellation);
    Deque<Batch> batches = new ArrayDeque<>();
    for (long byteCount = 0; byteCount < MAX_WITHHELD_BYTES; ) {
      Batch batch = rows.readBatch();
      if (batch == null) {
        return new Prefix(batches, true);
      }
      batches.add(batch);
      byteCount += batch.getByteCount() + batch.rowCount();
    }
    return new Prefix(batches, false);
  }

  /**
   * Applies {@code opener}, which returns null or throws if its view is outdated, until it is not.
   */
  private BatchSource openCurrent(Function<ResultView, @Nullable BatchSource> opener) {
    while (true) {
      ResultView view = execution.getResultView();
      try {
        BatchSource opened = opener.apply(view);
        if (opened != null) {
          return opened;
        }
      } catch (QueryException failure) {
        if (view.equals(execution.getResultView())) {
          throw failure;
        }
      }
    }
  }
}

package io.crosswind.server.batch;

import com.google.common.base.Preconditions;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of batches that one writer appends to and any number of readers follow. The writer
 * never waits for a reader: batches beyond the memory budget go to disk. Thread-safe.
 */
public final class Spool implements AutoCloseable {
  static final QueryError CLOSED_ERROR =
      QueryError.of(SqlState.QUERY_CANCELED, "the intermediate result was discarded");

  /** One spool takes at most this fraction of the budget, so that small queries stay in memory. */
  private static final double MAX_BUDGET_SHARE = 0.25;

  private static final long ENCODED_OVERHEAD_BYTE_COUNT = 96;

  private static final long TIME_SLICE_NANOS = 10_000_000;

  private ByteBudget memoryBudget;
  private final SpillFile spillFile;
  private final List<Morsel> entries = new ArrayList<>();
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
  private final CompletableFuture<Long> completion = new CompletableFuture<>();
  private long reservedByteCount;
  private long rowCount;
  private long byteCount;
  private long expandedByteCount;
  private boolean isFinished;
  private @Nullable QueryError error;

  /**
   * A batch that {@code reader} returns, on any thread, after decoding it if {@code needsDecoding}.
   *
   * @param byteCount the batch's {@link Batch#getByteCount}
   */
  public record Morsel(
      int rowCount, long byteCount, Supplier<Batch> reader, boolean needsDecoding) {}

  /**
   * The batches from some index on.
   *
   * @param nextChange completes when there is more to read; null if the spool has finished
   */
  public record Tail(List<Morsel> morsels, @Nullable CompletableFuture<Boolean> nextChange) {}

  Spool(ByteBudget memoryBudget, SpillFile spillFile) {
    this.memoryBudget = memoryBudget;
    this.spillFile = spillFile;
  }

  /** Appends a batch. Throws the spool's error if it has failed or is closed. */
  public void append(Batch batch) {
    Morsel entry =
        tryReserveMemory(batch.getHeapByteCount())
            ? new Morsel(batch.rowCount(), batch.getByteCount(), () -> batch, false)
            : spillBatch(
                new EncodedBatch(
                    batch.rowCount(), batch.getByteCount(), spillFile.encodeBatch(batch)));
    appendEntry(entry, batch.getExpandedByteCount());
  }

  /** Like {@link #append}, but each reader decodes the batch. */
  public void appendEncoded(EncodedBatch batch) {
    Morsel entry =
        tryReserveMemory(ENCODED_OVERHEAD_BYTE_COUNT + batch.bytes().length)
            ? new Morsel(batch.rowCount(), batch.textByteCount(), batch::decode, true)
            : spillBatch(batch);
    appendEntry(entry, batch.textByteCount());
  }

  public synchronized void finish() {
    isFinished = true;
    signalChange();
  }

  /** Makes readers and the writer throw {@code newError}, unless the spool has already ended. */
  public synchronized void fail(QueryError newError) {
    if (!isFinished && error == null) {
      error = newError;
      signalChange();
    }
  }

  /** Returns a reader that starts at the first batch. It needs no closing. */
  public BatchSource openReader(CancellationToken cancellation) {
    return new BatchSource() {
      private int nextIndex;
      private long sliceStartNanos = System.nanoTime();
      private @Nullable CompletableFuture<Batch> readAhead;

      @Override
      public @Nullable Batch readBatch() {
        yieldAfterTimeSlice();
        Morsel entry = awaitEntry(nextIndex, cancellation);
        if (entry == null) {
          return null;
        }
        CompletableFuture<Batch> current = readAhead;
        readAhead = startReadAhead(++nextIndex);
        return current == null ? entry.reader().get() : cancellation.await(current);
      }

      // Virtual threads are not preempted, so a long operator would hold up heartbeats.
      @SuppressWarnings("ThreadPriorityCheck")
      private void yieldAfterTimeSlice() {
        if (nextIndex > 1 && System.nanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
          Thread.yield();
          sliceStartNanos = System.nanoTime();
        }
      }
    };
  }

  /** Like {@link #readTail}, with at most one batch. */
  public synchronized Tail readNext(int index) {
    throwIfFailed();
    return new Tail(
        index < entries.size() ? List.of(entries.get(index)) : List.of(),
        isFinished ? null : nextChange);
  }

  /**
   * Returns the batches from {@code startIndex} on without waiting, or throws the spool's error.
   */
  public synchronized Tail readTail(int startIndex) {
    throwIfFailed();
    return new Tail(
        List.copyOf(entries.subList(startIndex, entries.size())), isFinished ? null : nextChange);
  }

  /** Completes with the row count at {@link #finish}, or fails with the spool's error. */
  public CompletableFuture<Long> getCompletion() {
    return completion;
  }

  /** Waits for {@link #finish}, and throws the spool's error or the cancellation. */
  public void awaitFinished(CancellationToken cancellation) {
    var _ = cancellation.await(completion);
    synchronized (this) {
      throwIfFailed();
    }
  }

  /** Returns whether the spool holds its complete contents. */
  public synchronized boolean isFinished() {
    return isFinished && error == null;
  }

  public synchronized long getRowCount() {
    return rowCount;
  }

  /** Returns the sum of {@link Batch#getByteCount} so far. */
  public synchronized long getByteCount() {
    return byteCount;
  }

  /** Returns an estimate of the heap size of all batches after their concatenation. */
  public synchronized long getExpandedByteCount() {
    return expandedByteCount;
  }

  /** Releases memory and disk. Readers and the writer get an error, never a truncated result. */
  @Override
  public synchronized void close() {
    if (error == null) {
      error = CLOSED_ERROR;
    }
    entries.clear();
    memoryBudget.release(reservedByteCount);
    reservedByteCount = 0;
    signalChange();
    spillFile.close();
  }

  /** Replaces the node's budgets with shares of them. Does nothing if the spool has others. */
  synchronized void moveToShares(ByteBudget memoryShare, ByteBudget diskShare) {
    if (memoryBudget == memoryShare.getRoot()) {
      memoryShare.adoptReservation(reservedByteCount);
      memoryBudget = memoryShare;
      spillFile.moveToShare(diskShare);
    }
  }

  private Morsel spillBatch(EncodedBatch batch) {
    SpillFile.Extent extent = spillFile.writeBytes(batch.bytes());
    return new Morsel(
        batch.rowCount(), batch.textByteCount(), () -> spillFile.readBatch(extent), true);
  }

  private synchronized void appendEntry(Morsel entry, long entryExpandedByteCount) {
    throwIfFailed();
    Preconditions.checkState(!isFinished, "append after finish");
    entries.add(entry);
    rowCount += entry.rowCount();
    byteCount += entry.byteCount();
    expandedByteCount += Math.max(entryExpandedByteCount, entry.byteCount());
    signalChange();
  }

  /** Decodes a batch on another thread; null if it has not arrived or needs no decoding. */
  private synchronized @Nullable CompletableFuture<Batch> startReadAhead(int index) {
    return index < entries.size() && entries.get(index).needsDecoding()
        ? CompletableFuture.supplyAsync(entries.get(index).reader(), Thread::startVirtualThread)
        : null;
  }

  private synchronized boolean tryReserveMemory(long heapByteCount) {
    throwIfFailed();
    if (reservedByteCount + heapByteCount > MAX_BUDGET_SHARE * memoryBudget.getMaxByteCount()
        || !memoryBudget.tryReserve(heapByteCount)) {
      return false;
    }
    reservedByteCount += heapByteCount;
    return true;
  }

  private @Nullable Morsel awaitEntry(int index, CancellationToken cancellation) {
    while (true) {
      cancellation.throwIfCancelled();
      CompletableFuture<Boolean> change;
      synchronized (this) {
        throwIfFailed();
        if (index < entries.size()) {
          return entries.get(index);
        }
        if (isFinished) {
          return null;
        }
        change = nextChange;
      }
      cancellation.await(change);
    }
  }

  private void signalChange() {
    nextChange.complete(true);
    nextChange = new CompletableFuture<>();
    if (error != null && !completion.isDone()) {
      completion.completeExceptionally(new QueryException(error));
    } else if (isFinished) {
      completion.complete(rowCount);
    }
  }

  private void throwIfFailed() {
    if (error != null) {
      throw new QueryException(error);
    }
  }
}

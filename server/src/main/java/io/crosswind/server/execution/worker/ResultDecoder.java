package io.crosswind.server.execution.worker;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.concurrent.CancellationToken;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a result's batches ahead of its reader, on several threads. Not thread-safe.
 *
 * <p>A SQL client may stop reading for any time, and only spools are within a memory budget. So
 * decoded batches are weakly referenced and decoded again if necessary, and such a client gets them
 * in small slices. A larger slice, such as one wide row, counts in the {@link DeliveryBudget} until
 * the next one is read.
 */
public final class ResultDecoder implements BatchSource {
  private static final int MAX_PENDING_BATCH_COUNT = 4;

  /** A larger batch has a wide row, which is not decoded beside others. */
  private static final long MAX_READ_AHEAD_BYTE_COUNT = 2 << 20;

  private static final long MAX_SLICE_BYTE_COUNT = 32 << 10;

  private static final long MAX_UNCOUNTED_BYTE_COUNT = 2 * MAX_SLICE_BYTE_COUNT;

  /** A slice, the one before it, and the message or file block into which it is copied. */
  private static final int DELIVERY_COPY_COUNT = 3;

  private final DeliveryBudget.Account account;
  private final MorselSource morsels;
  private final boolean isPrinted;
  private final CancellationToken cancellation;
  private final Deque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private int nextRow;
  private boolean holdsMemory;

  private final class PendingBatch {
    private final Spool.Morsel morsel;
    private CompletableFuture<WeakReference<Batch>> decoding;

    PendingBatch(Spool.Morsel morsel, boolean isReadAhead) {
      this.morsel = morsel;
      decoding =
          isReadAhead
              ? CompletableFuture.supplyAsync(
                  () -> new WeakReference<>(decodeBatch()), Thread::startVirtualThread)
              : CompletableFuture.completedFuture(new WeakReference<>(null));
    }

    Batch getBatch() {
      Batch batch = cancellation.await(decoding).get();
      if (batch == null) {
        batch = decodeBatch();
        decoding = CompletableFuture.completedFuture(new WeakReference<>(batch));
      }
      return batch;
    }

    private Batch decodeBatch() {
      Batch batch = morsel.reader().get();
      return isPrinted ? batch.toText() : batch;
    }
  }

  /** If {@code isPrinted}, the batches are slices of text. */
  public ResultDecoder(
      MorselSource morsels,
      boolean isPrinted,
      DeliveryBudget.Account account,
      CancellationToken cancellation) {
    this.account = account;
    this.morsels = morsels;
    this.isPrinted = isPrinted;
    this.cancellation = cancellation;
  }

  @Override
  public @Nullable Batch readBatch() {
    cancellation.throwIfCancelled();
    if (holdsMemory) {
      holdsMemory = false;
      account.releaseBytes();
    }
    if (pendingBatches.isEmpty()) {
      Spool.Morsel morsel = morsels.takeMorsel();
      if (morsel == null) {
        return null;
      }
      pendingBatches.add(new PendingBatch(morsel, false));
    }
    startReadAhead();
    long byteCount = measureNextSlice();
    if (byteCount > MAX_UNCOUNTED_BYTE_COUNT) {
      holdsMemory = true;
      account.reserveBytes(DELIVERY_COPY_COUNT * byteCount, cancellation);
    }
    Batch batch = pendingBatches.element().getBatch();
    int startRow = nextRow;
    nextRow = isPrinted ? findSliceEnd(batch, startRow) : batch.rowCount();
    Batch slice = batch.sliceRows(startRow, nextRow);
    if (nextRow == batch.rowCount()) {
      pendingBatches.remove();
      morsels.releaseMorsel();
      nextRow = 0;
    }
    return slice;
  }

  /** Keeps no reference to the batch, so that a reader that must wait holds nothing. */
  private long measureNextSlice() {
    PendingBatch pending = pendingBatches.element();
    if (!isPrinted || pending.morsel.byteCount() <= MAX_UNCOUNTED_BYTE_COUNT) {
      return pending.morsel.byteCount();
    }
    Batch batch = pending.getBatch();
    int endRow = findSliceEnd(batch, nextRow);
    long byteCount = 0;
    for (TextColumn column : batch.columns()) {
      byteCount += column.getOffset(endRow) - column.getOffset(nextRow);
    }
    return byteCount;
  }

  private void startReadAhead() {
    while (pendingBatches.size() < MAX_PENDING_BATCH_COUNT) {
      Spool.Morsel morsel = morsels.pollMorsel();
      if (morsel == null) {
        return;
      }
      pendingBatches.add(
          new PendingBatch(
              morsel,
              morsel.byteCount() > MAX_SLICE_BYTE_COUNT
                  && morsel.byteCount() <= MAX_READ_AHEAD_BYTE_COUNT));
    }
  }

  private static int findSliceEnd(Batch batch, int startRow) {
    long sliceRowCount = MAX_SLICE_BYTE_COUNT * batch.rowCount() / batch.getHeapByteCount();
    return (int) Math.min(batch.rowCount(), startRow + Math.max(1, sliceRowCount));
  }
}

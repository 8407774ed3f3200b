package io.crosswind.server.source;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.scheduling.SlotScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Passes what a snapshot reports about a running statement to its slot and its stage, and pauses
 * the statement while its consumers are behind. See journal/execution-paused-statements.md.
 */
final class SlotListener implements StatementListener {
  /**
   * A paused statement still reads this much. A source ends a connection whose rows are not taken
   * for 60 s, and notices a reader only once that has freed a part of the socket buffers.
   */
  private static final double PAUSED_BYTES_PER_SECOND = 64 << 10;

  private static final double MAX_PAUSE_SECONDS = 15;

  private final SlotScheduler.Slot slot;
  private final StatementListener stageListener;
  private volatile boolean mustRead;
  private volatile CompletableFuture<Boolean> pauseEnd = CompletableFuture.completedFuture(true);

  SlotListener(SlotScheduler.Slot slot, StatementListener stageListener) {
    this.slot = slot;
    this.stageListener = stageListener;
  }

  /**
   * Waits after {@code batch} while the stage has backpressure. A cancellation ends the wait
   * without an exception, because the server acts on it only once its rows are taken.
   */
  void awaitConsumers(Batch batch, CancellationToken cancellation) {
    CompletableFuture<?> demand = stageListener.findBackpressure();
    if (demand == null) {
      return;
    }
    // Packed rows are closer to their size in the heap than to their text.
    double seconds =
        (double) Math.min(batch.getByteCount(), batch.getHeapByteCount()) / PAUSED_BYTES_PER_SECOND;
    var end = new CompletableFuture<Boolean>();
    pauseEnd = end;
    if (mustRead) {
      return;
    }
    var _ = demand.thenRun(() -> end.complete(true));
    slot.markPaused();
    stageListener.setPaused(true);
    try (var _ = cancellation.onCancel(() -> end.complete(true))) {
      Timeouts.completeOnTimeout(
              end, false, Duration.ofNanos((long) (1e9 * Math.min(seconds, MAX_PAUSE_SECONDS))))
          .join();
    } finally {
      stageListener.setPaused(false);
    }
  }

  @Override
  public void endPauses() {
    mustRead = true;
    pauseEnd.complete(true);
  }

  @Override
  public void markRunning() {
    stageListener.markRunning();
  }

  @Override
  public void recordSample(boolean isWaitingForPath) {
    slot.recordSample(isWaitingForPath);
    stageListener.recordSample(isWaitingForPath);
  }

  @Override
  public void setSnapshotTaken(boolean isTaken) {
    stageListener.setSnapshotTaken(isTaken);
  }

  @Override
  public void recordLockWait() {
    stageListener.recordLockWait();
  }
}

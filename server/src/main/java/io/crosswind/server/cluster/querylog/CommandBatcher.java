package io.crosswind.server.cluster.querylog;

import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.exchange.RecordCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Commits this node's commands in groups, so that a burst costs the voters few log entries. The
 * pause between two batches grows with the batches in flight: an idle node sends at once, and a
 * slow leader gets fewer and larger entries instead of a longer queue. See journal/scale-bursts.md.
 */
final class CommandBatcher {
  /** Below the size at which an append to a follower is no longer pipelined. */
  static final int MAX_BATCH_BYTE_COUNT = 40 << 10;

  private static final long PAUSE_NANOS_PER_BATCH_IN_FLIGHT = 500_000;

  /**
   * An entry costs the voters about 30 thread switches. A query's execution usually outlasts this.
   */
  private static final long MIN_PAUSE_NANOS = 2_000_000;

  private record PendingCommand(
      Command command, int byteCount, CompletableFuture<Command.Result> result) {}

  private final Function<Command.Batch, Command.Result> committer;
  private final Deque<PendingCommand> pendingCommands = new ArrayDeque<>();
  private int inFlightBatchCount;
  private long lastSendNanos = System.nanoTime();
  private boolean isPaused;

  /** {@code committer} blocks until a batch is applied, or throws. */
  CommandBatcher(Function<Command.Batch, Command.Result> committer) {
    this.committer = committer;
  }

  /** Blocks until {@code command} is applied, or throws what the commit of its batch threw. */
  Command.Result commitCommand(Command command) {
    return new CancellationToken().await(submitCommand(command));
  }

  /** Does not block. The future completes on the batch's thread, where no action may block. */
  CompletableFuture<Command.Result> submitCommand(Command command) {
    var pending =
        new PendingCommand(
            command,
            RecordCodec.encodeValue(Command.class, command).length,
            new CompletableFuture<>());
    synchronized (this) {
      pendingCommands.add(pending);
      if (!isPaused) {
        sendBatches();
      }
    }
    return pending.result();
  }

  private synchronized void sendBatches() {
    long spacingNanos =
        Math.max(MIN_PAUSE_NANOS, inFlightBatchCount * PAUSE_NANOS_PER_BATCH_IN_FLIGHT);
    long pauseNanos = spacingNanos - (System.nanoTime() - lastSendNanos);
    isPaused = pauseNanos > 0;
    if (isPaused) {
      var _ = Timeouts.scheduleTask(Duration.ofNanos(pauseNanos), this::sendBatches);
      return;
    }
    lastSendNanos = System.nanoTime();
    while (!pendingCommands.isEmpty()) {
      List<PendingCommand> batch = removeBatch();
      inFlightBatchCount++;
      Thread.startVirtualThread(() -> commitBatch(batch));
    }
  }

  private List<PendingCommand> removeBatch() {
    List<PendingCommand> batch = new ArrayList<>();
    int byteCount = 0;
    do {
      batch.add(pendingCommands.remove());
      byteCount += batch.getLast().byteCount();
    } while (!pendingCommands.isEmpty()
        && byteCount + pendingCommands.element().byteCount() <= MAX_BATCH_BYTE_COUNT);
    return batch;
  }

  private void commitBatch(List<PendingCommand> batch) {
    try {
      List<Command.Result> results =
          committer
              .apply(new Command.Batch(batch.stream().map(PendingCommand::command).toList()))
              .batchResults();
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result().complete(results.get(index));
      }
    } catch (RuntimeException failure) {
      batch.forEach(pending -> pending.result().completeExceptionally(failure));
    } finally {
      synchronized (this) {
        inFlightBatchCount--;
      }
    }
  }
}

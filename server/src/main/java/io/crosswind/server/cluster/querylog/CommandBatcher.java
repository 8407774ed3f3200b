package io.crosswind.server.cluster.querylog;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.concurrent.UrgentThreads;
import io.crosswind.server.exchange.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Commits this node's commands in groups, so that a burst costs the voters few log entries. The
 * pause between two batches grows with the batches in flight: an idle node sends at once, and a
 * slow leader gets fewer and larger entries instead of a longer queue. See journal/scale-bursts.md.
 *
 * <p>Final reports are most of the log's bytes. They wait here for a window, so that saves do not
 * queue behind them on the link to the leader. See journal/cluster-log-flow-control.md.
 */
final class CommandBatcher {
  /** Below the size at which an append to a follower is no longer pipelined. */
  static final int MAX_BATCH_BYTE_COUNT = 40 << 10;

  /** The reports in flight. It allows 40 Mbit/s at a commit latency of 200 ms. */
  static final int WINDOW_BYTE_COUNT = 1 << 20;

  private static final int MAX_OVERDUE_COMMAND_COUNT = 8;
  private static final int MAX_QUEUED_BYTE_COUNT = 32 << 20;
  private static final long PAUSE_NANOS_PER_BATCH_IN_FLIGHT = 500_000;

  /**
   * An entry costs the voters about 30 thread switches. A query's execution usually outlasts this.
   */
  private static final long MIN_PAUSE_NANOS = 2_000_000;

  /** Every query of a batch waits for its thread. */
  private static final Executor EXECUTOR = UrgentThreads.createExecutor("log-commit-", 64);

  private enum Priority {
    /** Not limited by the window. */
    IMMEDIATE,
    OUTCOME,
    /** No client waits for it. */
    STATISTICS;

    static Priority classifyCommand(Command command) {
      return switch (command) {
        case Command.Finish _, Command.Abandon _ -> OUTCOME;
        case Command.AppendStatistics _ -> STATISTICS;
        default -> IMMEDIATE;
      };
    }
  }

  private record PendingCommand(
      Command command,
      int byteCount,
      boolean isRefusable,
      long submitNanos,
      CompletableFuture<Command.Result> result) {
    Priority getPriority() {
      return Priority.classifyCommand(command);
    }

    /** A larger command is sent in parts, one at a time. */
    int countWindowBytes() {
      return getPriority() == Priority.IMMEDIATE ? 0 : Math.min(byteCount, MAX_BATCH_BYTE_COUNT);
    }
  }

  private final Function<Command.Batch, Command.Result> committer;
  private final Function<Command.Batch, Command.Result> overdueCommitter;
  private final Queue<PendingCommand> pendingCommands =
      new PriorityQueue<>(
          Comparator.comparing(PendingCommand::getPriority)
              .thenComparingLong(PendingCommand::submitNanos));
  private long queuedByteCount;
  private int inFlightBatchCount;
  private int inFlightWindowByteCount;
  private int overdueCommandCount;
  private long lastSendNanos = System.nanoTime();
  private boolean isPaused;

  /**
   * @param committer blocks until a batch is applied, or throws a refusal
   * @param overdueCommitter gets the commands of a refused batch that are not refusable
   */
  CommandBatcher(
      Function<Command.Batch, Command.Result> committer,
      Function<Command.Batch, Command.Result> overdueCommitter) {
    this.committer = committer;
    this.overdueCommitter = overdueCommitter;
  }

  /** Does not block. The future completes on the batch's thread, where no action may block. */
  CompletableFuture<Command.Result> submitCommand(Command command, boolean isRefusable) {
    var pending =
        new PendingCommand(
            command,
            RecordCodec.encodeValue(Command.class, command).length,
            isRefusable,
            System.nanoTime(),
            new CompletableFuture<>());
    synchronized (this) {
      queuedByteCount += pending.byteCount();
      pendingCommands.add(pending);
      sendBatchesUnlessPaused();
    }
    return pending.result();
  }

  /** While this is true, new saves must be refused, so that the backlog shrinks. */
  synchronized boolean hasBacklog() {
    return overdueCommandCount > MAX_OVERDUE_COMMAND_COUNT
        || queuedByteCount > MAX_QUEUED_BYTE_COUNT;
  }

  private void sendBatchesUnlessPaused() {
    if (!isPaused && canSendCommand()) {
      sendBatches();
    }
  }

  private boolean canSendCommand() {
    return !pendingCommands.isEmpty()
        && (pendingCommands.element().getPriority() == Priority.IMMEDIATE
            || inFlightWindowByteCount < WINDOW_BYTE_COUNT);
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
    while (canSendCommand()) {
      List<PendingCommand> batch = removeBatch();
      inFlightBatchCount++;
      EXECUTOR.execute(() -> commitBatch(batch));
    }
  }

  private List<PendingCommand> removeBatch() {
    List<PendingCommand> batch = new ArrayList<>();
    int byteCount = 0;
    do {
      batch.add(pendingCommands.remove());
      byteCount += batch.getLast().byteCount();
      inFlightWindowByteCount += batch.getLast().countWindowBytes();
    } while (canSendCommand()
        && byteCount + pendingCommands.element().byteCount() <= MAX_BATCH_BYTE_COUNT);
    queuedByteCount -= byteCount;
    return batch;
  }

  private void commitBatch(List<PendingCommand> batch) {
    try {
      commitCommands(batch, committer);
    } catch (QueryException refusal) {
      failCommands(batch.stream().filter(PendingCommand::isRefusable).toList(), refusal);
      commitOverdueCommands(batch.stream().filter(pending -> !pending.isRefusable()).toList());
    } catch (RuntimeException failure) {
      failCommands(batch, failure);
    } finally {
      synchronized (this) {
        inFlightBatchCount--;
        inFlightWindowByteCount -= batch.stream().mapToInt(PendingCommand::countWindowBytes).sum();
        sendBatchesUnlessPaused();
      }
    }
  }

  private void commitOverdueCommands(List<PendingCommand> batch) {
    if (batch.isEmpty()) {
      return;
    }
    addOverdueCommands(batch.size());
    try {
      commitCommands(batch, overdueCommitter);
    } catch (RuntimeException failure) {
      failCommands(batch, failure);
    } finally {
      addOverdueCommands(-batch.size());
    }
  }

  private synchronized void addOverdueCommands(int commandCount) {
    overdueCommandCount += commandCount;
  }

  private static void commitCommands(
      List<PendingCommand> batch, Function<Command.Batch, Command.Result> batchCommitter) {
    List<Command.Result> results =
        batchCommitter
            .apply(new Command.Batch(batch.stream().map(PendingCommand::command).toList()))
            .batchResults();
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).result().complete(results.get(index));
    }
  }

  private static void failCommands(List<PendingCommand> batch, RuntimeException failure) {
    batch.forEach(pending -> pending.result().completeExceptionally(failure));
  }
}

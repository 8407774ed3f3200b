package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.PostgresConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A worker connection. Short statements may share it: each sends its pipeline at once and reads its
 * results in turn, so that a distant server is not limited to one statement for each connection and
 * round trip.
 */
final class Worker {
  static final int MAX_PIPELINE_DEPTH = 8;

  /** A statement whose turn has lasted this long was underestimated, and is not waited for. */
  private static final Duration MAX_TURN_DURATION = Duration.ofSeconds(1);

  private static final Duration TURN_POLL_INTERVAL = Duration.ofMillis(100);

  final PostgresConnection connection;

  // Guarded by the pool.
  int leaseCount;
  boolean isShared;
  long lastLeaseNanos;

  private CompletableFuture<Boolean> lastTurnEnd = CompletableFuture.completedFuture(true);
  private volatile long turnStartNanos;
  private volatile boolean isAbandoned;
  private final AtomicLong takenByteCount = new AtomicLong();

  Worker(PostgresConnection connection) {
    this.connection = connection;
  }

  /** Returns whether another short statement can expect its turn soon. */
  boolean acceptsStatement() {
    return isShared
        && leaseCount < MAX_PIPELINE_DEPTH
        && !isAbandoned
        && connection.isOpen()
        && !connection.isInTransaction()
        && !isTurnOverdue();
  }

  /** Returns the bytes that {@code connection} has received since the last call. */
  long takeReceivedByteCount() {
    long byteCount = connection.getReceivedByteCount();
    return Math.max(0, byteCount - takenByteCount.getAndAccumulate(byteCount, Math::max));
  }

  /** Restarts the turn's clock, which is meaningless while the worker is idle. */
  void resetTurn() {
    turnStartNanos = System.nanoTime();
  }

  /** Runs a pipeline, and calls {@code onTurn} when every earlier one has been received. */
  void executePipeline(List<Command> commands, Runnable onTurn) {
    var turnEnd = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> previousTurnEnd;
    try {
      synchronized (this) {
        previousTurnEnd = lastTurnEnd;
        // Even if this statement gives up, its successor must wait for its predecessor.
        lastTurnEnd = previousTurnEnd.thenCompose(_ -> turnEnd);
        if (previousTurnEnd.isDone()) {
          onTurn.run();
        }
        connection.sendPipeline(commands);
      }
      awaitTurn(previousTurnEnd);
      resetTurn();
      onTurn.run();
      connection.receivePipeline(commands);
    } finally {
      turnEnd.complete(true);
    }
  }

  private boolean isTurnOverdue() {
    return System.nanoTime() - turnStartNanos > MAX_TURN_DURATION.toNanos();
  }

  private void awaitTurn(CompletableFuture<Boolean> previousTurnEnd) {
    while (!previousTurnEnd.isDone()
        && !Timeouts.completeOnTimeout(previousTurnEnd.copy(), false, TURN_POLL_INTERVAL).join()) {
      if (isAbandoned || isTurnOverdue()) {
        isAbandoned = true;
        throw new QueryException(
            SqlState.CONNECTION_FAILURE, "an earlier statement on the connection is still running");
      }
    }
    if (isAbandoned) {
      // The next results may be those of a statement that gave up.
      connection.close();
    }
  }

  /** Returns whether results that nobody will read are pending. */
  boolean isAbandoned() {
    return isAbandoned;
  }
}

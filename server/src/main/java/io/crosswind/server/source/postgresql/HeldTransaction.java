package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.SourceErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that stays open on one worker, and runs statements one after the other. It serves
 * where an imported snapshot does not give the same rows: at a server that cannot share snapshots,
 * for foreign tables, whose remote snapshot belongs to the local transaction, and for tables that
 * read {@code now()}.
 *
 * <p>Each statement runs after a savepoint, so its failure or cancellation keeps the snapshot.
 */
final class HeldTransaction {
  private static final long KEEPALIVE_NANOS = Connector.SILENCE_TIMEOUT.toNanos() / 3;

  /** The snapshot is taken after this time. */
  final long creationNanos = System.nanoTime();

  private final PostgresSession session;
  private final FairSemaphore turns = new FairSemaphore(1, 0);

  // Guarded by turns.
  private boolean isClosed;
  private @Nullable Worker worker;

  private volatile @Nullable SnapshotReport report;
  private volatile long lastUseNanos = creationNanos;

  HeldTransaction(PostgresSession session) {
    this.session = session;
  }

  /** Waits for the previous statement. Fails if the transaction has begun and been lost. */
  WorkerLease leaseWorker(String user, CancellationToken cancellation) {
    FairSemaphore.Permit turn = turns.acquirePermit(user, cancellation);
    try {
      if (isClosed || (report != null && (worker == null || !worker.connection.isOpen()))) {
        throw new QueryException(
            SourceErrors.createTransientError(
                SqlState.SERIALIZATION_FAILURE, "the connection that held the snapshot was lost"));
      }
      if (worker == null) {
        worker = session.holdWorker(cancellation);
      }
      return session.createLease(worker, /* keepsConnection= */ true, () -> endTurn(turn));
    } catch (RuntimeException failure) {
      turn.close();
      throw failure;
    }
  }

  /** Returns null until a statement has begun the transaction. */
  @Nullable SnapshotReport getReport() {
    return report;
  }

  /** Notes that the transaction has its snapshot and its savepoint. Requires the lease. */
  void markBegun(SnapshotReport newReport) {
    report = newReport;
  }

  /** Restarts the server's idle timeout if that is due, without waiting for the answer. */
  void sendKeepalive() {
    if (turns.hasSharedPermit() && System.nanoTime() - lastUseNanos > KEEPALIVE_NANOS) {
      lastUseNanos = System.nanoTime();
      runInTurn(() -> {
        try {
          if (worker != null) {
            worker.connection.executePipeline(List.of());
          }
        } catch (QueryException _) {
          releaseWorker();
        }
      });
    }
  }

  /** Ends the transaction once the current statement has, and then runs {@code onEnd}. */
  void close(Runnable onEnd) {
    runInTurn(() -> {
      isClosed = true;
      releaseWorker();
      onEnd.run();
    });
  }

  private void runInTurn(Runnable action) {
    Thread.startVirtualThread(() -> {
      try (var _ = turns.acquirePermit("", new CancellationToken())) {
        action.run();
      }
    });
  }

  private void endTurn(FairSemaphore.Permit turn) {
    if (report == null) {
      releaseWorker();
    }
    lastUseNanos = System.nanoTime();
    turn.close();
  }

  private void releaseWorker() {
    if (worker != null) {
      session.releaseHeldWorker(worker);
    }
    worker = null;
  }
}

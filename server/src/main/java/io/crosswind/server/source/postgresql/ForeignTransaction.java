package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.source.SourceErrors;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The one transaction in which a snapshot's statements read foreign tables, one after the other. A
 * foreign data wrapper takes its remote snapshot for each local transaction, whatever snapshot that
 * has imported.
 */
final class ForeignTransaction {
  private final PostgresSession session;
  private final Semaphore turn = new Semaphore(1, true);

  // Guarded by turn.
  private @Nullable Worker worker;
  private @Nullable Object transactionId;
  private boolean hasStatementSucceeded;

  /** The transaction that has read a foreign table first. */
  private final AtomicReference<@Nullable Object> firstReaderId = new AtomicReference<>();

  ForeignTransaction(PostgresSession session) {
    this.session = session;
  }

  /** Waits for the previous statement. Returns null if the session can hold no further worker. */
  @Nullable WorkerLease tryLeaseWorker(CancellationToken cancellation) {
    turn.acquireUninterruptibly();
    WorkerLease lease = null;
    try {
      if (worker == null) {
        worker = session.tryHoldWorker(cancellation);
      }
      if (worker != null) {
        hasStatementSucceeded = false;
        lease = session.createLease(worker, this::endTurn);
      }
      return lease;
    } finally {
      if (lease == null) {
        turn.release();
      }
    }
  }

  /** Returns whether an earlier statement has begun the transaction. Requires the lease. */
  boolean isOpen() {
    return transactionId != null;
  }

  /** Keeps the transaction for the next statement, and returns its identity. Requires the lease. */
  Object keepOpen() {
    hasStatementSucceeded = true;
    transactionId = Objects.requireNonNullElseGet(transactionId, Object::new);
    return transactionId;
  }

  /** Fails if a transaction other than {@code readerId} has read a foreign table. */
  void checkReader(Object readerId) {
    if (!firstReaderId.compareAndSet(null, readerId) && !readerId.equals(firstReaderId.get())) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE,
              "foreign tables were read in two transactions, whose remote snapshots can differ"));
    }
  }

  /** Ends the transaction once the current statement has, without waiting for it. */
  void close() {
    if (turn.tryAcquire()) {
      endTransactionAndTurn();
    } else {
      Thread.startVirtualThread(() -> {
        turn.acquireUninterruptibly();
        endTransactionAndTurn();
      });
    }
  }

  private void endTurn() {
    if (hasStatementSucceeded) {
      turn.release();
    } else {
      endTransactionAndTurn();
    }
  }

  private void endTransactionAndTurn() {
    if (worker != null) {
      session.releaseHeldWorker(worker);
    }
    worker = null;
    transactionId = null;
    turn.release();
  }
}

package io.crosswind.server.source.postgresql;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the {@link HeldTransaction}s of a session, so that some workers remain for single
 * statements.
 *
 * <p>Queries that hold a transaction at one server and wait for one at another could deadlock. So a
 * query that has waited may begin a reserved transaction, or share one that is newer than the
 * query. A reserved transaction is newer than every query that was waiting with it.
 */
final class HeldTransactionPool {
  private static final Duration RESERVE_DELAY = Duration.ofSeconds(1);
  private static final Duration REVOCATION_DELAY = Duration.ofSeconds(2);
  private static final Duration ACQUISITION_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_IMPORT_COUNT = 2;

  private final PostgresSession session;
  private int maxWorkerCount;
  private int regularCount;
  private int maxCount;

  /** Has one occurrence for each reference to a transaction. */
  private final Multiset<HeldTransaction> references = LinkedHashMultiset.create();

  /** Includes the transactions that are closing. */
  private int transactionCount;

  private long changeNanos;
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  HeldTransactionPool(PostgresSession session, int workerCount) {
    this.session = session;
    maxWorkerCount = workerCount;
    updateLimits(workerCount);
  }

  /**
   * Follows the number of workers that the server grants. Transactions that exceed it and have
   * stalled may be deadlocked, so the newest ones lose their snapshots.
   */
  synchronized void updateLimits(int availableWorkerCount) {
    int workerCount = Math.min(maxWorkerCount, Math.max(2, availableWorkerCount));
    int previousMaxCount = maxCount;
    regularCount = workerCount / 2;
    maxCount = workerCount - Math.max(1, workerCount / 8);
    if (maxCount > previousMaxCount) {
      addTransactions(0);
    }
    if (references.elementSet().size() > maxCount
        && System.nanoTime() - changeNanos > REVOCATION_DELAY.toNanos()) {
      for (HeldTransaction transaction : references.elementSet().stream().skip(maxCount).toList()) {
        references.setCount(transaction, 1);
        releaseTransaction(transaction);
      }
    }
  }

  synchronized void setMaxWorkerCount(int workerCount) {
    maxWorkerCount = workerCount;
  }

  /** Returns a new transaction, unless too many are held. */
  synchronized Optional<HeldTransaction> tryAcquireTransaction() {
    return tryCreateTransaction(regularCount);
  }

  /** Like {@link #tryAcquireTransaction}, but leaves half to the queries that must have one. */
  synchronized Optional<HeldTransaction> tryAcquireSpareTransaction() {
    return tryCreateTransaction(regularCount / 2);
  }

  /**
   * Returns a transaction for another gateway's snapshot, if that leaves a worker for a failover.
   */
  synchronized Optional<HeldTransaction> tryAcquireImportTransaction(int workerCount) {
    return tryCreateTransaction(Ints.min(MAX_IMPORT_COUNT, maxCount, workerCount - 1));
  }

  /** Waits for a transaction whose snapshot is taken after {@code notBeforeNanos}. */
  HeldTransaction acquireTransaction(long notBeforeNanos, CancellationToken cancellation) {
    if (maxWorkerCount < 2) {
      throw createLimitError("that needs max_connections of at least 3 for each of its sources");
    }
    long startNanos = System.nanoTime();
    while (true) {
      long waitNanos = System.nanoTime() - startNanos;
      boolean canUseReserve = waitNanos >= RESERVE_DELAY.toNanos();
      CompletableFuture<Boolean> change;
      synchronized (this) {
        Optional<HeldTransaction> transaction =
            canUseReserve
                ? tryCreateTransaction(maxCount).or(() -> tryShareTransaction(notBeforeNanos))
                : tryAcquireTransaction();
        if (transaction.isPresent()) {
          return transaction.get();
        }
        change = nextChange.copy();
      }
      if (waitNanos >= ACQUISITION_TIMEOUT.toNanos()) {
        throw createLimitError(
            "all were in use for %d s".formatted(ACQUISITION_TIMEOUT.toSeconds()));
      }
      Duration timeout =
          (canUseReserve ? ACQUISITION_TIMEOUT : RESERVE_DELAY).minusNanos(waitNanos);
      cancellation.await(Timeouts.completeOnTimeout(change, false, timeout));
    }
  }

  synchronized void releaseTransaction(HeldTransaction transaction) {
    if (references.remove(transaction, 1) == 1) {
      transaction.close(() -> addTransactions(-1));
    }
  }

  /** Returns how long all transactions have been held without any of them ending. */
  synchronized double getStallSeconds() {
    return maxCount > 0 && transactionCount >= maxCount
        ? (double) (System.nanoTime() - changeNanos) / 1e9
        : 0;
  }

  synchronized void sendKeepalives() {
    references.elementSet().forEach(HeldTransaction::sendKeepalive);
  }

  private synchronized Optional<HeldTransaction> tryCreateTransaction(int limit) {
    if (transactionCount >= limit) {
      return Optional.empty();
    }
    var transaction = new HeldTransaction(session);
    references.add(transaction);
    addTransactions(1);
    return Optional.of(transaction);
  }

  private Optional<HeldTransaction> tryShareTransaction(long notBeforeNanos) {
    Optional<HeldTransaction> leastShared =
        references.elementSet().stream()
            .filter(transaction -> transaction.creationNanos - notBeforeNanos > 0)
            .min(Comparator.comparingInt(references::count));
    leastShared.ifPresent(references::add);
    return leastShared;
  }

  private synchronized void addTransactions(int count) {
    transactionCount += count;
    changeNanos = System.nanoTime();
    nextChange.complete(true);
    nextChange = new CompletableFuture<>();
  }

  private static QueryException createLimitError(String cause) {
    return new QueryException(
        SourceErrors.createTransientError(
            SqlState.TOO_MANY_CONNECTIONS,
            "a query with several statements must hold a connection to this server, but " + cause));
  }
}

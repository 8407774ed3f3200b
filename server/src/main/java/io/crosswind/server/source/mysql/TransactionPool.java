package io.crosswind.server.source.mysql;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the transactions that outlast a statement, so that some connections remain for single
 * statements. Thread-safe.
 *
 * <p>Queries that hold a transaction at one server and wait for one at another could deadlock. So a
 * query that has waited may begin a reserved transaction, which locks the tables of all waiting
 * queries, and these share it. If nothing ends all the same, the newest idle transaction is
 * aborted.
 */
final class TransactionPool {
  private static final Duration RESERVE_DELAY = Duration.ofMillis(500);
  private static final Duration REVOCATION_DELAY = Duration.ofSeconds(5);
  private static final Duration ACQUISITION_TIMEOUT = Duration.ofSeconds(30);

  private final MySqlSession session;

  /** Has one occurrence for each reference to a transaction. */
  private final Multiset<Transaction> references = LinkedHashMultiset.create();

  private final List<Set<TableName>> waitingTables = new ArrayList<>();

  /** Includes the transactions that are closing. */
  private int transactionCount;

  private long changeNanos = System.nanoTime();
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  TransactionPool(MySqlSession session) {
    this.session = session;
  }

  /** Waits for a transaction that locks {@code tables}, and begins after {@code notBeforeNanos}. */
  Transaction acquireTransaction(
      long notBeforeNanos, Set<TableName> tables, CancellationToken cancellation) {
    long startNanos = System.nanoTime();
    synchronized (this) {
      waitingTables.add(tables);
    }
    try {
      while (true) {
        long waitNanos = System.nanoTime() - startNanos;
        CompletableFuture<Boolean> change;
        synchronized (this) {
          Optional<Transaction> transaction =
              tryAcquireTransaction(notBeforeNanos, tables, waitNanos);
          if (transaction.isPresent()) {
            references.add(transaction.get());
            return transaction.get();
          }
          change = nextChange.copy();
        }
        cancellation.await(Timeouts.completeOnTimeout(change, false, RESERVE_DELAY));
      }
    } finally {
      synchronized (this) {
        waitingTables.remove(tables);
      }
    }
  }

  synchronized void releaseTransaction(Transaction transaction) {
    if (references.remove(transaction, 1) == 1) {
      session.closeTransaction(transaction, () -> addTransactions(-1));
    }
  }

  /** Returns how long all transactions have been held without any of them ending. */
  synchronized double getStallSeconds() {
    return getMaxCount() > 0 && transactionCount >= getMaxCount()
        ? (System.nanoTime() - changeNanos) / 1e9
        : 0;
  }

  private Optional<Transaction> tryAcquireTransaction(
      long notBeforeNanos, Set<TableName> tables, long waitNanos) {
    if (getMaxCount() < 1 || waitNanos > ACQUISITION_TIMEOUT.toNanos()) {
      throw MySqlErrors.createTransientFailure(
          SqlState.TOO_MANY_CONNECTIONS,
          "a query with several statements must hold a connection to this server, but "
              + (getMaxCount() < 1
                  ? "that needs max_connections of at least 3 for each of its sources"
                  : "all were in use for %d s".formatted(ACQUISITION_TIMEOUT.toSeconds())));
    }
    if (transactionCount < session.getConnectionLimit() * 2 / 3) {
      return Optional.of(createTransaction(tables));
    }
    if (waitNanos < RESERVE_DELAY.toNanos()) {
      return Optional.empty();
    }
    if (transactionCount < getMaxCount()) {
      Set<TableName> allTables = new LinkedHashSet<>();
      waitingTables.forEach(allTables::addAll);
      return Optional.of(createTransaction(allTables));
    }
    Optional<Transaction> shared =
        references.elementSet().stream()
            .filter(transaction ->
                transaction.creationNanos - notBeforeNanos > 0 && transaction.canServe(tables))
            .min(Comparator.comparingInt(references::count));
    if (shared.isEmpty()
        && Math.min(waitNanos, System.nanoTime() - changeNanos) > REVOCATION_DELAY.toNanos()) {
      revokeIdleTransaction();
    }
    return shared;
  }

  private void revokeIdleTransaction() {
    references.elementSet().stream()
        .filter(transaction -> transaction.getIdleNanos() > REVOCATION_DELAY.toNanos())
        .reduce((_, newer) -> newer)
        .ifPresent(transaction -> {
          changeNanos = System.nanoTime();
          transaction.abortTransaction(
              SourceErrors.createTransientError(
                  SqlState.TOO_MANY_CONNECTIONS,
                  "other queries needed the connection that held the snapshot"));
          references.setCount(transaction, 1);
          releaseTransaction(transaction);
        });
  }

  private Transaction createTransaction(Set<TableName> tables) {
    addTransactions(1);
    return session.createTransaction(tables);
  }

  private int getMaxCount() {
    int workerCount = session.getConnectionLimit();
    return workerCount - Math.max(1, workerCount / 8);
  }

  private synchronized void addTransactions(int count) {
    transactionCount += count;
    changeNanos = System.nanoTime();
    nextChange.complete(true);
    nextChange = new CompletableFuture<>();
  }
}

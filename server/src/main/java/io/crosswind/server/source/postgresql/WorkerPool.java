package io.crosswind.server.source.postgresql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** The worker connections of a session. They are opened in the background, ahead of demand. */
final class WorkerPool {
  private static final int SPARE_COUNT = 2;
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A closed connection counts toward the limit until its backend has noticed. */
  private static final Duration BACKEND_EXIT_DELAY =
      Connector.DISCONNECT_CHECK_INTERVAL.multipliedBy(2);

  private final Supplier<PostgresConnection> connector;
  private final int maxSize;
  private final CancellationToken sessionToken;
  private final Set<PostgresConnection> connections = new HashSet<>();
  private final Deque<PostgresConnection> idleConnections = new ArrayDeque<>();
  private final Deque<CompletableFuture<PostgresConnection>> waiters = new ArrayDeque<>();
  private int openingCount;
  private int closingCount;
  private long retryNanos = System.nanoTime();

  WorkerPool(Supplier<PostgresConnection> connector, int maxSize, CancellationToken sessionToken) {
    this.connector = connector;
    this.maxSize = maxSize;
    this.sessionToken = sessionToken;
    sessionToken.onCancel(this::closeConnections);
  }

  int getMaxSize() {
    return maxSize;
  }

  /** Returns the first connection that is free or new. The caller must release it. */
  PostgresConnection acquireConnection(CancellationToken cancellation) {
    var waiter = new CompletableFuture<PostgresConnection>();
    synchronized (this) {
      sessionToken.throwIfCancelled();
      PostgresConnection idle = idleConnections.pollFirst();
      if (idle == null) {
        waiters.add(waiter);
      }
      growPool(0);
      if (idle != null) {
        return idle;
      }
    }
    try {
      return cancellation.await(waiter);
    } catch (QueryException failure) {
      synchronized (this) {
        waiter.cancel(false);
        waiters.removeIf(Future::isDone);
        if (waiter.state() == Future.State.SUCCESS) {
          releaseConnection(waiter.resultNow());
        }
      }
      throw failure;
    }
  }

  /** Takes back a connection, and replaces it if it is closed or inside a transaction. */
  synchronized void releaseConnection(PostgresConnection connection) {
    if (connection.isOpen() && !connection.isInTransaction() && !sessionToken.isCancelled()) {
      CompletableFuture<PostgresConnection> waiter = waiters.poll();
      if (waiter != null) {
        waiter.complete(connection);
      } else {
        idleConnections.addFirst(connection);
      }
      return;
    }
    connection.close();
    connections.remove(connection);
    closingCount++;
    Thread.startVirtualThread(this::awaitBackendExit);
  }

  /** Opens connections for the waiters and the spares, and one more if below {@code warmCount}. */
  synchronized void growPool(int warmCount) {
    if (sessionToken.isCancelled() || System.nanoTime() - retryNanos < 0) {
      return;
    }
    int missingCount = waiters.size() + SPARE_COUNT - idleConnections.size() - openingCount;
    if (openingCount == 0 && connections.size() < warmCount) {
      missingCount = Math.max(missingCount, 1);
    }
    int freeCount = maxSize - connections.size() - openingCount - closingCount;
    for (int count = Math.min(missingCount, freeCount); count > 0; count--) {
      openingCount++;
      Thread.startVirtualThread(this::openConnection);
    }
  }

  private void openConnection() {
    try {
      PostgresConnection connection = connector.get();
      synchronized (this) {
        openingCount--;
        connections.add(connection);
        releaseConnection(connection);
      }
    } catch (RuntimeException failure) {
      synchronized (this) {
        openingCount--;
        retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
        // While any connection exists, the waiters get their turn on it.
        if (connections.isEmpty() && openingCount == 0) {
          failWaiters(failure);
        }
      }
    }
  }

  private void awaitBackendExit() {
    Uninterruptibles.sleepUninterruptibly(BACKEND_EXIT_DELAY);
    synchronized (this) {
      closingCount--;
      growPool(0);
    }
  }

  private synchronized void closeConnections() {
    connections.forEach(PostgresConnection::close);
    failWaiters(new QueryException(sessionToken.findReason().orElseThrow()));
  }

  private void failWaiters(RuntimeException failure) {
    waiters.forEach(waiter -> waiter.completeExceptionally(failure));
    waiters.clear();
  }
}

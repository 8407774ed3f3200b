package io.crosswind.server.local.process;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.ConnectionOptions;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lends at most a fixed number of connections at a time, in the order of the requests. */
public final class ConnectionPool implements AutoCloseable {
  /** A backend's catalog caches only grow, so it is replaced after this many uses. */
  private static final int MAX_USE_COUNT = 10_000;

  private final ConnectionOptions options;
  private final @Nullable BackendMemoryMonitor memoryMonitor;
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();
  private final Deque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int freeSlotCount;
  private boolean isClosed;

  private record IdleConnection(PostgresConnection connection, int useCount) {}

  /** {@code memoryMonitor} is null for statements that need no memory, which spares its thread. */
  ConnectionPool(
      ConnectionOptions options, int slotCount, @Nullable BackendMemoryMonitor memoryMonitor) {
    this.options = options;
    this.memoryMonitor = memoryMonitor;
    freeSlotCount = slotCount;
  }

  /** Runs {@code action} on a connection, and rolls back a transaction that it leaves open. */
  public <T> T useConnection(
      CancellationToken cancellation, Function<PostgresConnection, T> action) {
    acquireSlot(cancellation);
    try {
      IdleConnection idle = pollIdleConnection();
      PostgresConnection connection =
          idle != null ? idle.connection() : PostgresConnection.open(options);
      try {
        return memoryMonitor == null
            ? action.apply(connection)
            : memoryMonitor.runMonitored(connection, action);
      } finally {
        returnConnection(connection, idle != null ? idle.useCount() + 1 : 1);
      }
    } finally {
      releaseSlot();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    idleConnections.forEach(idle -> idle.connection().close());
    idleConnections.clear();
  }

  private void acquireSlot(CancellationToken cancellation) {
    var waiter = new CompletableFuture<Boolean>();
    synchronized (this) {
      if (freeSlotCount > 0) {
        freeSlotCount--;
        return;
      }
      waiters.add(waiter);
    }
    try {
      cancellation.await(waiter);
    } catch (QueryException failure) {
      synchronized (this) {
        if (!waiter.complete(false)) {
          // The slot was granted at the same time.
          releaseSlot();
        }
        waiters.removeIf(CompletableFuture::isDone);
      }
      throw failure;
    }
  }

  private synchronized void releaseSlot() {
    if (waiters.isEmpty()) {
      freeSlotCount++;
    } else {
      waiters.remove().complete(true);
    }
  }

  private synchronized @Nullable IdleConnection pollIdleConnection() {
    return idleConnections.pollFirst();
  }

  private void returnConnection(PostgresConnection connection, int useCount) {
    if (connection.isOpen() && connection.isInTransaction()) {
      connection.executeScript("ROLLBACK");
    }
    synchronized (this) {
      if (connection.isOpen() && !isClosed && useCount < MAX_USE_COUNT) {
        idleConnections.addFirst(new IdleConnection(connection, useCount));
      } else {
        connection.close();
      }
    }
  }
}

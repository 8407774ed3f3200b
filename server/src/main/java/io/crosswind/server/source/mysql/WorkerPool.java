package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The connections that run statements, each in a numbered slot. Thread-safe. */
final class WorkerPool {
  private static final Duration KEEPALIVE_INTERVAL = MySqlConnector.POOLED_TIMEOUT.dividedBy(3);

  /** {@code useNanos} is the time of the release or of a later keepalive. */
  private record IdleWorker(MySqlConnection connection, long releaseNanos, long useNanos) {}

  private final IntFunction<MySqlConnection> opener;
  private final ControlConnection control;
  private final CancellationToken sessionToken;
  private final Map<MySqlConnection, Integer> slotsByWorker = new HashMap<>();
  private final BitSet usedSlots = new BitSet();

  /** The most recently used first. */
  private final List<IdleWorker> idleWorkers = new ArrayList<>();

  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
  private int maxSize;
  private int pendingKeepaliveCount;

  /** Follows the slot of the last failed login, which an earlier gateway may still hold. */
  private int preferredSlot;

  private long lastLoginNanos = System.nanoTime();

  /** Whether the next released connection must make room for a login. */
  private boolean isLoginDue;

  /** {@code opener} logs in and claims a slot. */
  WorkerPool(
      IntFunction<MySqlConnection> opener,
      ControlConnection control,
      CancellationToken sessionToken) {
    this.opener = opener;
    this.control = control;
    this.sessionToken = sessionToken;
  }

  synchronized int getMaxSize() {
    return maxSize;
  }

  synchronized void setMaxSize(int newMaxSize) {
    maxSize = newMaxSize;
    signalChange();
  }

  synchronized int getBusyCount() {
    return slotsByWorker.size() - idleWorkers.size();
  }

  MySqlConnection acquireWorker(CancellationToken cancellation) {
    while (true) {
      CompletableFuture<Boolean> change;
      synchronized (this) {
        sessionToken.throwIfCancelled();
        if (!idleWorkers.isEmpty()) {
          return idleWorkers.removeFirst().connection();
        }
        change =
            usedSlots.cardinality() < maxSize && pendingKeepaliveCount == 0
                ? startLogin(/* keepsWorker= */ true)
                : nextChange;
      }
      cancellation.await(change);
    }
  }

  /** {@code worker} is outside any transaction, or closed. */
  synchronized void releaseWorker(MySqlConnection worker) {
    returnWorker(worker, System.nanoTime());
  }

  private void returnWorker(MySqlConnection worker, long releaseNanos) {
    if (worker.isClosed()
        || sessionToken.isCancelled()
        || usedSlots.cardinality() > maxSize
        || isLoginDue) {
      isLoginDue = false;
      removeWorker(worker);
    } else {
      idleWorkers.add(new IdleWorker(worker, releaseNanos, System.nanoTime()));
      idleWorkers.sort(Comparator.comparingLong(IdleWorker::releaseNanos).reversed());
    }
    signalChange();
  }

  /** Keeps the server from ending the idle connections. Does not block. */
  synchronized void sendKeepalives() {
    for (IdleWorker idle : List.copyOf(idleWorkers)) {
      if (System.nanoTime() - idle.useNanos() > KEEPALIVE_INTERVAL.toNanos()) {
        idleWorkers.remove(idle);
        pendingKeepaliveCount++;
        Thread.startVirtualThread(() -> sendKeepalive(idle));
      }
    }
  }

  private void sendKeepalive(IdleWorker idle) {
    try {
      idle.connection().executeQuery("DO 0");
    } catch (QueryException _) {
      idle.connection().close();
    } finally {
      synchronized (this) {
        pendingKeepaliveCount--;
        returnWorker(idle.connection(), idle.releaseNanos());
      }
    }
  }

  /** Closes the connections that have been idle for {@code timeout}. */
  synchronized void closeIdleWorkers(Duration timeout) {
    while (!idleWorkers.isEmpty()
        && System.nanoTime() - idleWorkers.getLast().releaseNanos() >= timeout.toNanos()) {
      removeWorker(idleWorkers.removeLast().connection());
      signalChange();
    }
  }

  /**
   * Starts a login if there was none for {@code interval}. If no slot is free, it frees one for a
   * later call or statement. Does not block.
   */
  synchronized void ensureRecentLogin(Duration interval) {
    if (System.nanoTime() - lastLoginNanos < interval.toNanos() || sessionToken.isCancelled()) {
      return;
    }
    if (usedSlots.cardinality() < maxSize) {
      var _ = startLogin(/* keepsWorker= */ false);
    } else if (idleWorkers.isEmpty()) {
      isLoginDue = true;
    } else if (slotsByWorker.size() == usedSlots.cardinality()) {
      removeWorker(idleWorkers.removeLast().connection());
    }
  }

  /** Closes all connections after the session has closed, and returns those that were in use. */
  synchronized List<MySqlConnection> closeWorkers() {
    closeIdleWorkers(Duration.ZERO);
    slotsByWorker.keySet().forEach(MySqlConnection::close);
    signalChange();
    return List.copyOf(slotsByWorker.keySet());
  }

  /** A login outlives a cancelled request, and then serves the next one. */
  private CompletableFuture<Boolean> startLogin(boolean keepsWorker) {
    lastLoginNanos = System.nanoTime();
    isLoginDue = false;
    int slot =
        usedSlots.nextClearBit(usedSlots.nextClearBit(preferredSlot) < maxSize ? preferredSlot : 0);
    usedSlots.set(slot);
    return CompletableFuture.supplyAsync(() -> opener.apply(slot), Thread::startVirtualThread)
        .whenComplete((worker, _) -> {
          synchronized (this) {
            if (worker == null) {
              preferredSlot = slot + 1;
              usedSlots.clear(slot);
              signalChange();
            } else {
              slotsByWorker.put(worker, slot);
              if (keepsWorker) {
                releaseWorker(worker);
              } else {
                removeWorker(worker);
              }
            }
          }
        })
        .thenApply(_ -> true);
  }

  /** The server continues a statement after its socket has closed. */
  private void removeWorker(MySqlConnection worker) {
    Integer slot = slotsByWorker.remove(worker);
    if (slot == null) {
      return;
    }
    Thread.startVirtualThread(() -> {
      if (worker.isClosed()) {
        control.killWorker(worker.getId(), /* keepsConnection= */ false);
      } else {
        worker.logOut();
      }
      synchronized (this) {
        usedSlots.clear(slot);
        signalChange();
      }
    });
  }

  private void signalChange() {
    nextChange.complete(true);
    nextChange = new CompletableFuture<>();
  }
}

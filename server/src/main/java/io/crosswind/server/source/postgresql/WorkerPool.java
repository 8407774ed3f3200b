package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker connections of a session. They are opened in the background, ahead of demand, within
 * the {@link Sizes} that the {@link PoolSizer} sets.
 */
final class WorkerPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerPool.class);
  private static final int SPARE_COUNT = 2;
  private static final int MAX_WARMING_COUNT = 4;
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long FAILURE_EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

  private static final Comparator<Worker> USAGE_ORDER =
      Comparator.comparingLong(worker -> worker.connection.getReceivedByteCount());

  private final Supplier<PostgresConnection> connector;
  private final Supplier<PostgresConnection> loginChecker;
  private final IntConsumer backendExitWaiter;
  private final BooleanSupplier isDraining;
  private volatile Sizes sizes = new Sizes(0, 0, 0);
  private final CancellationToken sessionToken;
  private final Set<Worker> workers = new HashSet<>();

  /**
   * The worker that has received the most comes first. Both ends' TCP windows grow with use, so a
   * result from a distant server takes one round trip on it and up to four on an unused one.
   */
  private final Queue<Worker> idleWorkers = new PriorityQueue<>(USAGE_ORDER.reversed());

  private final List<Waiter> waiters = new ArrayList<>();
  private int openingCount;
  private int closingCount;
  private long retryNanos = System.nanoTime();
  private boolean hasOpeningFailed;
  private boolean isLoginDue;

  /**
   * @param maxSize up to this size, a worker is opened for each waiter
   * @param spareSize up to this size, some are kept idle beyond those in use
   * @param warmSize this many are kept open regardless of use
   */
  record Sizes(int maxSize, int spareSize, int warmSize) {}

  private record Waiter(boolean canShare, CompletableFuture<Worker> worker) {}

  /**
   * {@code backendExitWaiter} returns once the backend with the given process ID has exited. Until
   * then, its closed connection counts toward {@code maxSize}. While {@code isDraining} is true, a
   * released worker is closed.
   */
  WorkerPool(
      Supplier<PostgresConnection> connector,
      Supplier<PostgresConnection> loginChecker,
      IntConsumer backendExitWaiter,
      BooleanSupplier isDraining,
      CancellationToken sessionToken) {
    this.isDraining = isDraining;
    this.backendExitWaiter = backendExitWaiter;
    this.connector = connector;
    this.loginChecker = loginChecker;
    this.sessionToken = sessionToken;
    sessionToken.onCancel(this::closeConnections);
  }

  /** A leased worker beyond the new {@code maxSize} is closed when it is released. */
  synchronized void resizePool(Sizes newSizes) {
    sizes = newSizes;
    while (isOversized() && !idleWorkers.isEmpty()) {
      discardIdleWorker(Collections.min(idleWorkers, USAGE_ORDER));
    }
    growPool(0);
  }

  /**
   * Lowers {@code maxSize} to the leased workers, the spares and one for the watchdog. From now on
   * only a waiter causes a login, because a watchdog cannot end one that is in flight.
   */
  synchronized void shrinkMaxSize() {
    int leasedCount = workers.size() - idleWorkers.size();
    int maxSize = Math.min(getMaxSize(), leasedCount + Math.max(SPARE_COUNT, openingCount) + 1);
    resizePool(new Sizes(maxSize, 0, 0));
  }

  synchronized boolean hasLoginInFlight() {
    return openingCount > 0;
  }

  /** Closes the workers that have been idle for {@code timeout}, and would not be opened again. */
  synchronized void closeIdleWorkers(Duration timeout) {
    for (Worker worker : idleWorkers.stream().sorted(USAGE_ORDER).toList()) {
      if (workers.size() > sizes.warmSize()
          && (workers.size() > sizes.spareSize() || idleWorkers.size() > SPARE_COUNT)
          && System.nanoTime() - worker.lastLeaseNanos > timeout.toNanos()) {
        discardIdleWorker(worker);
      }
    }
  }

  /** Includes those that are opening, and those whose backends have not exited yet. */
  synchronized int countConnections() {
    return workers.size() + openingCount + closingCount;
  }

  synchronized void discardIdleWorkers() {
    List.copyOf(idleWorkers).forEach(this::discardIdleWorker);
  }

  synchronized boolean isEmpty() {
    return workers.isEmpty();
  }

  int getMaxSize() {
    return sizes.maxSize();
  }

  /** Returns the maximum size, or the current one if the server has lately refused a connection. */
  synchronized int getAvailableSize() {
    return hasOpeningFailed && System.nanoTime() - retryNanos < FAILURE_EXPIRY_NANOS
        ? workers.size() + closingCount
        : getMaxSize();
  }

  /**
   * Returns the first worker that is idle or new or, if {@code canShare}, runs only statements that
   * can share it too. The caller must release it.
   */
  Worker acquireWorker(boolean canShare, CancellationToken cancellation) {
    var future = new CompletableFuture<Worker>();
    synchronized (this) {
      sessionToken.throwIfCancelled();
      waiters.add(new Waiter(canShare, future));
      assignWorkers();
      growPool(0);
    }
    try {
      return cancellation.await(future);
    } catch (QueryException failure) {
      synchronized (this) {
        future.cancel(false);
        waiters.removeIf(waiter -> waiter.worker().isDone());
        if (future.state() == Future.State.SUCCESS) {
          releaseWorker(future.resultNow());
        }
      }
      throw failure;
    }
  }

  synchronized void releaseWorker(Worker worker) {
    if (--worker.leaseCount == 0) {
      worker.isShared = false;
      if (!worker.connection.isOpen()
          || worker.isAbandoned()
          || sessionToken.isCancelled()
          || workers.size() > getMaxSize()
          || needsRoomForLogin()
          || isDraining.getAsBoolean()) {
        discardWorker(worker);
      } else if (worker.connection.isInTransaction()) {
        worker.leaseCount++;
        Thread.startVirtualThread(() -> rollBack(worker));
      } else {
        worker.lastLeaseNanos = System.nanoTime();
        idleWorkers.add(worker);
      }
    }
    assignWorkers();
  }

  /** Opens one connection soon. If the pool is full, it replaces the first worker that is idle. */
  synchronized void requestLogin() {
    isLoginDue = true;
    if (needsRoomForLogin() && !idleWorkers.isEmpty()) {
      discardIdleWorker(Collections.min(idleWorkers, USAGE_ORDER));
    }
    growPool(0);
  }

  private boolean needsRoomForLogin() {
    return isLoginDue && openingCount + closingCount == 0 && workers.size() >= getMaxSize();
  }

  /** The connection counts as closing from its start, because no waiter will get it. */
  private void checkLogin() {
    try {
      PostgresConnection connection = loginChecker.get();
      connection.close();
      backendExitWaiter.accept(connection.getProcessId());
    } catch (QueryException failure) {
      LOGGER.debug("cannot repeat the login: {}", failure.getMessage());
    } finally {
      synchronized (this) {
        closingCount--;
        growPool(0);
      }
    }
  }

  /** Called periodically. Opens a few more connections, up to {@code warmSize}. */
  synchronized void warmPool() {
    growPool(sizes.warmSize());
  }

  /**
   * Opens connections for the waiters and the spares, and a few at a time up to {@code warmCount}.
   */
  private void growPool(int warmCount) {
    if (sessionToken.isCancelled() || System.nanoTime() - retryNanos < 0) {
      return;
    }
    int spareCount =
        Math.min(
            SPARE_COUNT - idleWorkers.size(), sizes.spareSize() - workers.size() - waiters.size());
    int missingCount = waiters.size() + Math.max(0, spareCount) - openingCount;
    missingCount =
        Math.max(
            missingCount, Math.min(MAX_WARMING_COUNT, warmCount - workers.size()) - openingCount);
    int freeCount = getMaxSize() - countConnections();
    for (int count = Math.min(missingCount, freeCount); count > 0; count--) {
      openingCount++;
      isLoginDue = false;
      Thread.startVirtualThread(this::openWorker);
    }
    if (isLoginDue && freeCount > 0) {
      isLoginDue = false;
      closingCount++;
      Thread.startVirtualThread(this::checkLogin);
    }
  }

  private boolean isOversized() {
    return workers.size() + openingCount > getMaxSize();
  }

  private void discardIdleWorker(Worker worker) {
    idleWorkers.remove(worker);
    discardWorker(worker);
  }

  private void assignWorkers() {
    int exclusiveWaiterCount = 0;
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      Worker worker = idleWorkers.poll();
      if (worker != null) {
        worker.isShared = waiter.canShare();
        worker.resetTurn();
      } else if (!waiter.canShare()) {
        exclusiveWaiterCount++;
        continue;
      } else if ((worker = findSharedWorker(exclusiveWaiterCount)) == null) {
        return;
      }
      worker.leaseCount++;
      worker.lastLeaseNanos = System.nanoTime();
      iterator.remove();
      waiter.worker().complete(worker);
    }
  }

  /**
   * Leaves the {@code drainCount} workers that will be idle first to the exclusive waiters, and
   * lets those beyond {@code maxSize} drain too.
   */
  private @Nullable Worker findSharedWorker(int drainCount) {
    return workers.stream()
        .filter(worker -> worker.isShared)
        .sorted(Comparator.comparingLong(worker -> worker.lastLeaseNanos))
        .skip(drainCount + Math.max(0, workers.size() - getMaxSize()))
        .filter(Worker::acceptsStatement)
        .min(Comparator.comparingInt(worker -> worker.leaseCount))
        .orElse(null);
  }

  private void openWorker() {
    try {
      var worker = new Worker(connector.get());
      synchronized (this) {
        openingCount--;
        workers.add(worker);
        worker.leaseCount++;
        releaseWorker(worker);
      }
    } catch (RuntimeException failure) {
      synchronized (this) {
        openingCount--;
        hasOpeningFailed = true;
        retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
        // While any worker exists, the waiters get their turn on it.
        if (workers.isEmpty() && openingCount == 0) {
          failWaiters(failure);
        }
      }
    }
  }

  private void rollBack(Worker worker) {
    try {
      worker.connection.execute("ROLLBACK");
    } catch (QueryException _) {
      worker.connection.close();
    }
    releaseWorker(worker);
  }

  private void discardWorker(Worker worker) {
    worker.connection.close();
    workers.remove(worker);
    closingCount++;
    Thread.startVirtualThread(() -> {
      backendExitWaiter.accept(worker.connection.getProcessId());
      synchronized (this) {
        closingCount--;
        growPool(0);
      }
    });
  }

  private synchronized void closeConnections() {
    workers.forEach(worker -> worker.connection.close());
    failWaiters(new QueryException(sessionToken.findReason().orElseThrow()));
  }

  private void failWaiters(RuntimeException failure) {
    waiters.forEach(waiter -> waiter.worker().completeExceptionally(failure));
    waiters.clear();
  }
}

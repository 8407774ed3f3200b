package io.crosswind.server.cluster.querylog;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Limits this node's log entries of large statements in flight, because every later entry waits
 * behind them on the links to the leader and its followers. The limit grows by one for each entry
 * that commits within its target latency while others wait, and shrinks by one for each other.
 * Thread-safe.
 */
final class UploadWindow {
  private static final int MAX_ENTRY_COUNT = 32;

  private final Semaphore permits = new Semaphore(1, /* fair= */ true);
  private final Duration queueTimeout;
  private int limit = 1;

  UploadWindow(Duration queueTimeout) {
    this.queueTimeout = queueTimeout;
  }

  /** Runs {@code committer} in the window. Throws a refusal after {@code queueTimeout}. */
  <R> R commitEntry(Duration targetLatency, Supplier<R> committer) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, queueTimeout)) {
      throw LogService.createRefusal(
          "other large statements have occupied its links for %d s"
              .formatted(queueTimeout.toSeconds()));
    }
    long startNanos = System.nanoTime();
    try {
      return committer.get();
    } finally {
      releasePermit(System.nanoTime() - startNanos <= targetLatency.toNanos());
    }
  }

  private synchronized void releasePermit(boolean isWithinTarget) {
    int increment = isWithinTarget && permits.hasQueuedThreads() ? 1 : -1;
    int newLimit = Math.clamp(limit + increment, 1, MAX_ENTRY_COUNT);
    permits.release(1 + newLimit - limit);
    limit = newLimit;
  }
}

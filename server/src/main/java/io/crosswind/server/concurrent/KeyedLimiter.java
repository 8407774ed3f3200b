package io.crosswind.server.concurrent;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Bounds the actions that run at once for each key. It only delays them, in order of arrival, and
 * never refuses one. Keys are kept for good. Thread-safe.
 */
public final class KeyedLimiter {
  private final int maxConcurrentCount;
  private final Duration stallTimeout;
  private final Map<String, Semaphore> permitsByKey = new ConcurrentHashMap<>();

  /** An action that lasts over {@code stallTimeout}, as behind a lock, no longer counts. */
  public KeyedLimiter(int maxConcurrentCount, Duration stallTimeout) {
    this.maxConcurrentCount = maxConcurrentCount;
    this.stallTimeout = stallTimeout;
  }

  public void runAction(String key, Runnable action) {
    Semaphore permits =
        permitsByKey.computeIfAbsent(key, _ -> new Semaphore(maxConcurrentCount, /* fair= */ true));
    permits.acquireUninterruptibly();
    CompletableFuture<Boolean> end =
        Timeouts.completeOnTimeout(new CompletableFuture<>(), false, stallTimeout);
    var _ = end.thenRun(permits::release);
    try {
      action.run();
    } finally {
      end.complete(true);
    }
  }
}

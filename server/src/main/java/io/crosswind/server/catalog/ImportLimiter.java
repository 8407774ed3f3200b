package io.crosswind.server.catalog;

import io.crosswind.server.concurrent.Timeouts;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Bounds the schema reads that run at once at each address. An import costs a new backend about 0.1
 * s of CPU time, so those of hundreds of databases would make the server miss its heartbeats. See
 * journal/scale-many-sources.md.
 */
final class ImportLimiter {
  static final int MAX_CONCURRENT_IMPORT_COUNT = 4;

  private final Duration stallTimeout;
  private final Map<String, Semaphore> permitsByEndpoint = new ConcurrentHashMap<>();

  /** An import that lasts over {@code stallTimeout}, as behind a lock, no longer counts. */
  ImportLimiter(Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
  }

  void runImport(String endpoint, Runnable action) {
    Semaphore permits =
        permitsByEndpoint.computeIfAbsent(
            endpoint, _ -> new Semaphore(MAX_CONCURRENT_IMPORT_COUNT, /* fair= */ true));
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

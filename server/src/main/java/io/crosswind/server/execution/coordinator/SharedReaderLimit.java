package io.crosswind.server.execution.coordinator;

import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits how many members of shared executions read large results at once. Their rows arrive at the
 * same moment, and the batches that each one decodes and sends are within no memory budget.
 */
final class SharedReaderLimit {
  /** A result of fewer bytes needs no permit. */
  static final long MIN_RESULT_BYTE_COUNT = 64 << 10;

  private static final long HEAP_BYTES_PER_READER = 16 << 20;

  /** Bounds the time for which a slow or paused client withholds a permit from the others. */
  private static final Duration MAX_PERMIT_DURATION = Duration.ofSeconds(30);

  private static final FairSemaphore PERMITS =
      new FairSemaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_READER, 4, 4096),
          /* reservedPermitCount= */ 0);

  private SharedReaderLimit() {}

  /** Blocks until a permit is free, and releases it once {@code readingEnd} completes. */
  static void acquirePermit(
      String user, CompletableFuture<Boolean> readingEnd, CancellationToken cancellation) {
    var permit = PERMITS.acquirePermit(user, cancellation);
    var _ =
        readingEnd
            .copy()
            .completeOnTimeout(false, MAX_PERMIT_DURATION.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(permit::close);
  }
}

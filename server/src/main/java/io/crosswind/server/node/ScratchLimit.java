package io.crosswind.server.node;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that each kind of scratch file may take: a fraction of the most free space that the
 * data directory has had since the start. It never falls, because the other kinds use that space
 * too. Thread-safe.
 */
final class ScratchLimit implements AutoCloseable {
  /** Spill files, the private PostgreSQL's tables and its temporary files each get this much. */
  private static final double DISK_FRACTION = 0.3;

  private static final long REFRESH_SECONDS = 1;

  /** Each spilled batch reads the limit several times. */
  private static final long MIN_INTERVAL_NANOS = 2_000_000;

  private volatile long measuredNanos = System.nanoTime() - MIN_INTERVAL_NANOS;
  private final Node.FreeSpaceReader freeSpace;
  private final AtomicLong byteCount = new AtomicLong();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("scratch-limit").daemon().factory());

  ScratchLimit(Node.FreeSpaceReader freeSpace) {
    this.freeSpace = freeSpace;
    measureByteCount();
    var _ =
        timer.scheduleWithFixedDelay(
            this::measureByteCount, REFRESH_SECONDS, REFRESH_SECONDS, TimeUnit.SECONDS);
  }

  /** Asks the file system unless it just has, and keeps the last limit if that fails. */
  long measureByteCount() {
    long nowNanos = System.nanoTime();
    if (nowNanos - measuredNanos < MIN_INTERVAL_NANOS) {
      return byteCount.get();
    }
    measuredNanos = nowNanos;
    try {
      return byteCount.accumulateAndGet(
          (long) (DISK_FRACTION * (double) freeSpace.readFreeByteCount()), Math::max);
    } catch (IOException _) {
      return byteCount.get();
    }
  }

  /** Returns a recent limit without I/O. */
  long getByteCount() {
    return byteCount.get();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}

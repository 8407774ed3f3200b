package io.crosswind.server.batch;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on bytes of memory or disk that many threads share. */
public final class ByteBudget {
  private final long maxByteCount;
  private final AtomicLong usedByteCount = new AtomicLong();

  public ByteBudget(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Reserves {@code byteCount} bytes unless that would exceed the limit. Never blocks. */
  public boolean tryReserve(long byteCount) {
    long previous =
        usedByteCount.getAndUpdate(
            used -> used + byteCount <= maxByteCount ? used + byteCount : used);
    return previous + byteCount <= maxByteCount;
  }

  public void release(long byteCount) {
    usedByteCount.addAndGet(-byteCount);
  }

  public long getMaxByteCount() {
    return maxByteCount;
  }

  public long getUsedByteCount() {
    return usedByteCount.get();
  }
}

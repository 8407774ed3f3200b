package io.crosswind.server.batch;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A limit on bytes of memory or disk that many threads share. */
public final class ByteBudget {
  private final LongSupplier limitReader;
  private final AtomicLong usedByteCount = new AtomicLong();
  private final @Nullable ByteBudget parent;

  public ByteBudget(long maxByteCount) {
    this(() -> maxByteCount);
  }

  /** Creates a budget whose limit may change. */
  public ByteBudget(LongSupplier limitReader) {
    this(limitReader, null);
  }

  private ByteBudget(LongSupplier limitReader, @Nullable ByteBudget parent) {
    this.limitReader = limitReader;
    this.parent = parent;
  }

  /** Returns a budget of {@code fraction} of this one, whose reservations count here too. */
  ByteBudget createShare(double fraction) {
    return new ByteBudget(() -> (long) (fraction * (double) limitReader.getAsLong()), this);
  }

  /** Reserves {@code byteCount} bytes unless that would exceed the limit. Never blocks. */
  public boolean tryReserve(long byteCount) {
    return tryReserve(byteCount, 1);
  }

  /** Like {@link #tryReserve(long)}, with the limit multiplied by {@code limitFactor}. */
  public boolean tryReserve(long byteCount, double limitFactor) {
    long maxByteCount = limitReader.getAsLong();
    long limit = limitFactor == 1 ? maxByteCount : (long) (limitFactor * (double) maxByteCount);
    long previous =
        usedByteCount.getAndUpdate(used -> used + byteCount <= limit ? used + byteCount : used);
    if (previous + byteCount > limit) {
      return false;
    }
    if (parent != null && !parent.tryReserve(byteCount, limitFactor)) {
      usedByteCount.addAndGet(-byteCount);
      return false;
    }
    return true;
  }

  /**
   * Counts {@code byteCount} bytes that the parent has reserved, even beyond this share's limit.
   */
  void adoptReservation(long byteCount) {
    usedByteCount.addAndGet(byteCount);
  }

  public void release(long byteCount) {
    usedByteCount.addAndGet(-byteCount);
    if (parent != null) {
      parent.release(byteCount);
    }
  }

  /** Returns the budget of which this one is a share, or else this one. */
  ByteBudget getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  /** The limit of a share falls while other shares hold the bytes. */
  public long getMaxByteCount() {
    long maxByteCount = limitReader.getAsLong();
    return parent == null
        ? maxByteCount
        : Math.min(
            maxByteCount,
            getUsedByteCount() + parent.getMaxByteCount() - parent.getUsedByteCount());
  }

  public long getUsedByteCount() {
    return usedByteCount.get();
  }
}

package io.crosswind.server.concurrent;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that its first reader after {@code refreshAge} computes again. Meanwhile other readers
 * get the old value, and wait only if it is older than {@code maxAge}. Thread-safe.
 */
public final class RecentValue<T> implements Supplier<T> {
  private record Entry<T>(T value, long createdNanos) {
    boolean isYoungerThan(Duration age) {
      return System.nanoTime() - createdNanos < age.toNanos();
    }
  }

  private final Supplier<T> supplier;
  private final Duration refreshAge;
  private final Duration maxAge;
  private final ReentrantLock refreshLock = new ReentrantLock();
  private volatile @Nullable Entry<T> entry;

  public RecentValue(Supplier<T> supplier, Duration refreshAge, Duration maxAge) {
    this.supplier = supplier;
    this.refreshAge = refreshAge;
    this.maxAge = maxAge;
  }

  @Override
  public T get() {
    Entry<T> current = entry;
    if (current != null && current.isYoungerThan(refreshLock.isLocked() ? maxAge : refreshAge)) {
      return current.value();
    }
    refreshLock.lock();
    try {
      if (Objects.equals(entry, current)) {
        entry = new Entry<>(supplier.get(), System.nanoTime());
      }
      return Objects.requireNonNull(entry).value();
    } finally {
      refreshLock.unlock();
    }
  }
}

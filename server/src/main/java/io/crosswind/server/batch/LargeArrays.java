package io.crosswind.server.batch;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Allocates the arrays whose size a query's values decide. One of several megabytes is refused if
 * it would leave the heap too full, whoever holds the rest, so that wide rows fail their own query
 * instead of the node. See journal/clients-isolation.md.
 */
public final class LargeArrays {
  /** Ordinary batches and buffers are smaller, and are never refused. */
  private static final int MIN_CHECKED_BYTE_COUNT = 2 << 20;

  /** The rest of the heap is left to small allocations and the collector. */
  private static final double MAX_HEAP_FRACTION = 0.7;

  /** An array leaves this fraction of its size free, so that the largest are refused first. */
  private static final double HEADROOM_FRACTION = 0.25;

  private static final int MIN_WIDE_VALUE_BYTE_COUNT = 256;
  private static final long RETRY_MILLIS = 1000;
  private static final ReentrantLock LOCK = new ReentrantLock(true);

  private LargeArrays() {}

  /** Returns a new array, or throws SQLSTATE 53200. */
  public static byte[] allocateBytes(int byteCount) {
    return allocateArray(byteCount, () -> new byte[byteCount]);
  }

  /**
   * Allocates an array of {@code byteCount} bytes for {@code valueCount} values. It is checked only
   * if they are wide, because operators reserve the memory of many narrow values.
   */
  public static <T> T allocateForValues(long byteCount, int valueCount, Supplier<T> allocator) {
    return byteCount / Math.max(1, valueCount) < MIN_WIDE_VALUE_BYTE_COUNT
        ? allocator.get()
        : allocateArray(byteCount, allocator);
  }

  private static <T> T allocateArray(long byteCount, Supplier<T> allocator) {
    if (byteCount < MIN_CHECKED_BYTE_COUNT) {
      return allocator.get();
    }
    LOCK.lock();
    try {
      if (!hasHeapSpace(byteCount)) {
        // The launcher makes this a concurrent cycle, which frees unreachable large arrays.
        System.gc();
        if (!hasHeapSpace(byteCount)) {
          throw new QueryException(
              QueryError.ofRefusal(
                  SqlState.OUT_OF_MEMORY,
                  "no memory for a row of %d bytes: wide rows may fill the node's heap of %d MB up to %.0f%%"
                      .formatted(
                          byteCount,
                          Runtime.getRuntime().maxMemory() >> 20,
                          100 * MAX_HEAP_FRACTION),
                  RETRY_MILLIS));
        }
      }
      return allocator.get();
    } finally {
      LOCK.unlock();
    }
  }

  /**
   * Like {@link java.util.Arrays#copyOf(byte[], int)}, within the limit of {@link #allocateBytes}.
   */
  public static byte[] copyBytes(byte[] bytes, int newLength) {
    byte[] copy = allocateBytes(newLength);
    System.arraycopy(bytes, 0, copy, 0, Math.min(bytes.length, newLength));
    return copy;
  }

  private static boolean hasHeapSpace(long byteCount) {
    Runtime runtime = Runtime.getRuntime();
    return (double) (runtime.totalMemory() - runtime.freeMemory())
            + (double) byteCount * (1 + HEADROOM_FRACTION)
        <= MAX_HEAP_FRACTION * (double) runtime.maxMemory();
  }
}

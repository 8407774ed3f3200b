package io.crosswind.server.concurrent;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tells whether a task is likely to exhaust the heap: long-lived objects nearly fill it, and the
 * task has allocated a good part of it. The JVM cannot tell how much of that the task retains.
 */
record HeapGuard(long maxTenuredByteCount, long maxAllocatedByteCount) {
  static final HeapGuard DEFAULT =
      new HeapGuard(Runtime.getRuntime().maxMemory() / 4 * 3, Runtime.getRuntime().maxMemory() / 4);

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** Of the heap's pools, only the old generation supports a threshold. */
  private static final List<MemoryPoolMXBean> TENURED_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  /** Returns a check, for any thread to call, of the work that this thread does from now on. */
  BooleanSupplier watchCurrentThread() {
    long threadId = Thread.currentThread().threadId();
    long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
    return () ->
        THREADS.getThreadAllocatedBytes(threadId) - startByteCount > maxAllocatedByteCount
            && TENURED_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum()
                >= maxTenuredByteCount;
  }
}

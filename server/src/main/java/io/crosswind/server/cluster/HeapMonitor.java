package io.crosswind.server.cluster;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import javax.management.ListenerNotFoundException;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;

/**
 * Reports a nearly full heap at once. A JVM that runs out of memory exits without a message, so
 * this is the other nodes' only evidence of why it did.
 */
final class HeapMonitor implements AutoCloseable {
  private static final long THRESHOLD_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 3 * 2;

  /** Of the heap's pools, only the old generation supports a threshold. */
  private final List<MemoryPoolMXBean> tenuredPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final NotificationEmitter emitter =
      (NotificationEmitter) ManagementFactory.getMemoryMXBean();
  private final NotificationListener listener;

  /** {@code onThreshold} runs whenever {@link #isHeapNearlyFull} becomes true. */
  HeapMonitor(Runnable onThreshold) {
    listener = (_, _) -> onThreshold.run();
    emitter.addNotificationListener(listener, null, null);
    tenuredPools.forEach(
        pool -> pool.setUsageThreshold(Math.min(THRESHOLD_BYTE_COUNT, pool.getUsage().getMax())));
  }

  boolean isHeapNearlyFull() {
    return tenuredPools.stream().anyMatch(MemoryPoolMXBean::isUsageThresholdExceeded);
  }

  @Override
  public void close() {
    try {
      emitter.removeNotificationListener(listener);
    } catch (ListenerNotFoundException _) {
      // It was closed before.
    }
  }
}

package io.crosswind.testbed.faults;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** When each fault began and ended. Some promises have limits that depend on it. */
final class FaultTimeline {
  /** One fault. It ends when it has been undone. */
  record Entry(Fault fault, String target, TargetRole role, long startNanos, AtomicLong endNanos) {
    void markEnded() {
      endNanos.set(System.nanoTime());
    }

    boolean isActiveAt(long timeNanos) {
      return startNanos <= timeNanos && timeNanos < endNanos.get();
    }
  }

  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private final Set<String> activeTargets = ConcurrentHashMap.newKeySet();

  Entry beginFault(Fault fault, String target, TargetRole role) {
    activeTargets.add(target);
    var entry = new Entry(fault, target, role, System.nanoTime(), new AtomicLong(Long.MAX_VALUE));
    entries.add(entry);
    return entry;
  }

  void markAllHealthy() {
    activeTargets.clear();
  }

  /** Returns whether a fault has hit the node since all nodes were last healthy. */
  boolean isActiveTarget(String nodeId) {
    return activeTargets.contains(nodeId);
  }

  Stream<Entry> streamDiskLossesSince(long timeNanos) {
    return entries.stream()
        .filter(entry -> entry.fault.losesDisk() && entry.startNanos > timeNanos);
  }

  List<Entry> getEntries() {
    return List.copyOf(entries);
  }
}

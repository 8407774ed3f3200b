package io.crosswind.testbed.faults;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** When each fault began. Some promises have limits that depend on it. */
final class FaultTimeline {
  /** The start of one fault. */
  record Entry(Fault fault, String target, TargetRole role, long startNanos) {}

  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private volatile String activeTarget = "";

  void beginFault(Fault fault, String target, TargetRole role) {
    activeTarget = target;
    entries.add(new Entry(fault, target, role, System.nanoTime()));
  }

  void endFault() {
    activeTarget = "";
  }

  boolean isActiveTarget(String nodeId) {
    return activeTarget.equals(nodeId);
  }

  Stream<Entry> streamDiskLossesSince(long timeNanos) {
    return entries.stream()
        .filter(entry -> entry.fault.losesDisk() && entry.startNanos > timeNanos);
  }

  /** Returns whether the last fault to begin before {@code timeNanos} is of this kind. */
  boolean isLatestFault(Fault fault, long timeNanos) {
    return entries.reversed().stream()
        .filter(entry -> entry.startNanos < timeNanos)
        .limit(1)
        .anyMatch(entry -> entry.fault == fault);
  }

  List<Entry> getEntries() {
    return List.copyOf(entries);
  }
}

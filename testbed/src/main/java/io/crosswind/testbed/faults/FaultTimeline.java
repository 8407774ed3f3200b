package io.crosswind.testbed.faults;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** When each fault began and ended. Some promises have limits that depend on it. */
final class FaultTimeline {
  /**
   * One fault. It ends when it has been undone. See {@link Fault#failsNode} for {@code
   * failedNodeIds}.
   */
  record Entry(
      Fault fault,
      String target,
      TargetRole role,
      Set<String> failedNodeIds,
      long startNanos,
      AtomicLong endNanos) {
    void markEnded() {
      endNanos.set(System.nanoTime());
    }

    boolean isActiveAt(long timeNanos) {
      return startNanos <= timeNanos && timeNanos < endNanos.get();
    }
  }

  static final Duration STALL_TIMEOUT = Duration.ofSeconds(90);

  /** The time after an outage within which the queries that it has blocked must end. */
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** The time within which a restarted node must have the second copies of results again. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private final Set<String> activeTargets = ConcurrentHashMap.newKeySet();

  Entry beginFault(Fault fault, String target, TargetRole role, Set<String> failedNodeIds) {
    activeTargets.add(target);
    var entry =
        new Entry(
            fault, target, role, failedNodeIds, System.nanoTime(), new AtomicLong(Long.MAX_VALUE));
    entries.add(entry);
    return entry;
  }

  void markAllHealthy() {
    activeTargets.clear();
  }

  /** Returns whether {@code nodeId} was failing at any time between the two instants. */
  boolean hasNodeFailed(String nodeId, long startNanos, long endNanos) {
    return entries.stream()
        .anyMatch(entry ->
            entry.failedNodeIds.contains(nodeId)
                && entry.startNanos <= endNanos
                && startNanos < entry.endNanos.get());
  }

  /** Returns whether a fault has hit the node since all nodes were last healthy. */
  boolean isActiveTarget(String nodeId) {
    return activeTargets.contains(nodeId);
  }

  /**
   * Returns whether, after {@code timeNanos}, a disk was lost while the previous loss may have been
   * unrepaired.
   */
  boolean hasDoubleDiskLossSince(long timeNanos) {
    List<Entry> losses =
        entries.stream()
            .filter(entry -> entry.fault.losesDisk() && entry.startNanos > timeNanos)
            .toList();
    return IntStream.range(1, losses.size())
        .anyMatch(index ->
            losses.get(index).startNanos - REPAIR_TIMEOUT.toNanos()
                < losses.get(index - 1).endNanos.get());
  }

  /**
   * Returns whether a wait from {@code startNanos} to {@code endNanos} exceeds {@link
   * #STALL_TIMEOUT} without a recent outage of a source, of the quorum, or of one of {@code
   * requiredNodeIds}.
   */
  boolean isStalled(long startNanos, long endNanos, Set<String> requiredNodeIds) {
    if (endNanos - startNanos <= STALL_TIMEOUT.toNanos()) {
      return false;
    }
    List<Entry> recentEntries =
        entries.stream()
            .filter(entry -> entry.endNanos.get() > endNanos - RECOVERY_TIMEOUT.toNanos())
            .toList();
    return recentEntries.stream()
        .noneMatch(entry ->
            entry.fault.canCauseOutage()
                || requiredNodeIds.contains(entry.target)
                || recentEntries.stream()
                        .filter(other ->
                            other.fault.scope != Fault.Scope.SOURCE
                                && other.isActiveAt(entry.startNanos))
                        .count()
                    > 1);
  }

  List<Entry> getEntries() {
    return List.copyOf(entries);
  }
}

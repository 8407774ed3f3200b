package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.StageProgress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells each concatenation whether its current input is at work. A silent input that is at work
 * needs nothing that the paused later inputs hold, so those can stay paused. See
 * journal/execution-paused-statements.md. Not thread-safe.
 */
final class UnionMonitor {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A chunked scan also counts as running while its next chunk waits for a connection. */
  private static final long MAX_SCAN_SILENCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** Another stage rarely does: only while a part of a split statement waits. */
  private static final long MAX_STAGE_SILENCE_NANOS = Duration.ofMinutes(10).toNanos();

  private final StageGraph graph;
  private long lastCheckNanos;

  UnionMonitor(StageGraph graph, long nowNanos) {
    this.graph = graph;
    lastCheckNanos = nowNanos;
  }

  /** Returns whether an assignment has changed. */
  boolean updateUnions(long nowNanos) {
    if (nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return false;
    }
    lastCheckNanos = nowNanos;
    boolean hasChanged = false;
    for (StageEntry entry : graph.listActiveStages()) {
      if (entry.stage.operation() instanceof Operation.Concatenation(boolean interleavesProducers)
          && !entry.isFinished()) {
        hasChanged |=
            entry.setInputActive(
                hasActiveProducer(
                    listCurrentStreams(entry, interleavesProducers), new HashSet<>(), nowNanos));
      }
    }
    return hasChanged;
  }

  private static List<StreamEntry> listCurrentStreams(
      StageEntry union, boolean interleavesProducers) {
    for (List<StreamEntry> input : union.inputs) {
      List<StreamEntry> open = input.stream().filter(stream -> !stream.isComplete()).toList();
      if (!open.isEmpty()) {
        return interleavesProducers ? open : open.subList(0, 1);
      }
    }
    return List.of();
  }

  private static boolean hasActiveProducer(
      List<StreamEntry> streams, Set<StageEntry> visited, long nowNanos) {
    return streams.stream()
        .map(stream -> stream.producer)
        .filter(producer -> !producer.isFinished() && visited.add(producer))
        .anyMatch(producer ->
            isActive(producer, nowNanos)
                || producer.inputs.stream()
                    .anyMatch(input -> hasActiveProducer(input, visited, nowNanos)));
  }

  private static boolean isActive(StageEntry entry, long nowNanos) {
    StageProgress progress = entry.getReportedProgress();
    return progress.state() == StageProgress.State.RUNNING
        && nowNanos - entry.getAdvanceNanos()
            < (progress.scan() == null ? MAX_STAGE_SILENCE_NANOS : MAX_SCAN_SILENCE_NANOS);
  }
}

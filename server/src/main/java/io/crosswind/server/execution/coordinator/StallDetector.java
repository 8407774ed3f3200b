package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Checks that an unfinished plan has a stage that runs or queues, or rows in transfer. Only a
 * defect violates that. See journal/execution-liveness.md. Not thread-safe.
 */
final class StallDetector {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Checks are counted instead of time, so that a pause of this node is a single check. */
  private static final int MAX_IDLE_CHECK_COUNT = 10;

  /** A new execution has none of the state that has stalled. */
  static final QueryError STALLED =
      QueryError.of(
              SqlState.INTERNAL_ERROR,
              "internal error: no stage or transfer of the query has been active for %d s"
                  .formatted(MAX_IDLE_CHECK_COUNT))
          .withKind(QueryError.Kind.TRANSIENT);

  private final StageGraph graph;
  private long lastCheckNanos;
  private int idleCheckCount;

  StallDetector(StageGraph graph, long nowNanos) {
    this.graph = graph;
    lastCheckNanos = nowNanos;
  }

  /** Records activity that the graph does not show. */
  void recordActivity() {
    idleCheckCount = 0;
  }

  /**
   * Returns whether the plan has stalled. {@code isGraphConclusive} is false while the graph is
   * outdated, or while a stage may wait for something that it does not show.
   */
  boolean checkStall(long nowNanos, BooleanSupplier isGraphConclusive) {
    if (nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return false;
    }
    lastCheckNanos = nowNanos;
    idleCheckCount = isGraphConclusive.getAsBoolean() && graph.isIdle() ? idleCheckCount + 1 : 0;
    return idleCheckCount > MAX_IDLE_CHECK_COUNT;
  }
}

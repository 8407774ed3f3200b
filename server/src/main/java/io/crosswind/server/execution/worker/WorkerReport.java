package io.crosswind.server.execution.worker;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.execution.stream.StreamStatus;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stages and inbound streams of one execution that changed on one node; periodically, all of
 * them. Instants are the worker's {@code System.nanoTime()}.
 *
 * @param version the newest assignment applied, or {@link #LOST_VERSION}
 * @param assignmentNanos when the first assignment arrived
 * @param unreachableNodes targets that have stopped acknowledging this execution's transfers
 * @param releasesRows whether the node drops rows once they are read, so that none can be read
 *     again
 * @param compressionRatio the size of the execution's spilled rows for each byte of their text; 0
 *     until the node has compressed some
 * @param hasStartingStage whether a stage waits for its thread or for the private PostgreSQL
 * @param failure the defect that has ended the execution on this node, outside any stage
 */
public record WorkerReport(
    long executionId,
    int version,
    long assignmentNanos,
    long sentNanos,
    List<StageStatus> stages,
    List<StreamStatus> streams,
    Set<String> unreachableNodes,
    boolean releasesRows,
    double compressionRatio,
    boolean hasStartingStage,
    @Nullable QueryError failure) {
  /** The worker no longer holds the execution. */
  public static final int LOST_VERSION = -1;

  /** The SQLSTATE of a stage that was assigned after its site's snapshot had been released. */
  public static final String SNAPSHOT_RELEASED = "72000";

  static WorkerReport createLost(long executionId, @Nullable QueryError failure) {
    return new WorkerReport(
        executionId, LOST_VERSION, 0, 0, List.of(), List.of(), Set.of(), false, 0, false, failure);
  }

  /**
   * The state of one stage.
   *
   * @param readyNanos when the stage's inputs were complete, or when it was assigned until then
   * @param snapshotNanos when the source was first known to have taken the stage's snapshot
   */
  public record StageStatus(
      int number,
      StageProgress progress,
      long readyNanos,
      @Nullable QueryError error,
      @Nullable Long snapshotNanos) {
    public StageStatus(
        int number, StageProgress progress, long readyNanos, @Nullable QueryError error) {
      this(number, progress, readyNanos, error, null);
    }
  }
}

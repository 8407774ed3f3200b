package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import java.util.List;

/**
 * Everything that one node should be doing for one execution. An unfinished stage that is not
 * listed is cancelled, a finished one is kept, and a transfer that is not listed is paused.
 *
 * @param expectsState whether the worker has reported before, and so must still hold its state
 * @param stages each stage after its producers
 */
public record Assignment(
    long executionId,
    int version,
    long coordinatorIncarnation,
    long workerIncarnation,
    boolean expectsState,
    QueryContext context,
    List<StageTask> stages,
    List<TransferTask> transfers) {
  /** What all stages of a query share. */
  public record QueryContext(
      String queryId, String user, SessionSettings settings, long timeoutMillis) {}

  /**
   * A stage to run.
   *
   * @param number unique in the execution: a stage that is cancelled and needed again gets a new
   *     one
   * @param inputStreamIds for each input, the stream from each producer
   * @param tableVersions the source tables as the plan assumes them; empty for a node stage
   */
  public record StageTask(
      int number,
      Stage stage,
      List<List<Integer>> inputStreamIds,
      List<TableVersion> tableVersions) {}

  /** A stream of a stage's projected output to {@code targetNode}, which may be this node. */
  public record TransferTask(
      int streamId, int producerNumber, Projection projection, String targetNode) {}
}

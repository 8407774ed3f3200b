package io.crosswind.server.execution.worker;

import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.source.PartitionProof;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node should be doing for one execution. An unfinished stage that is not
 * listed is cancelled, a finished one is kept, and a transfer that is not listed is paused.
 *
 * @param expectsState whether the worker has reported before, and so must still hold its state
 * @param stages each stage after its producers
 * @param ageNanos the time since the execution started, by which gateways order their queues
 */
public record Assignment(
    long executionId,
    int version,
    long coordinatorIncarnation,
    long workerIncarnation,
    boolean expectsState,
    QueryContext context,
    List<StageTask> stages,
    List<TransferTask> transfers,
    long ageNanos) {
  /**
   * What all stages of a query share.
   *
   * @param storedAttempt the attempt number of a stored query, whose stages a later attempt may
   *     adopt; 0 if the query ends with its coordinator
   * @param hasLostNode whether a node has failed while it coordinated or ran this query
   * @param hasLostSecondNode whether that has happened twice
   */
  public record QueryContext(
      String queryId,
      String user,
      SessionSettings settings,
      long timeoutMillis,
      int storedAttempt,
      AssumedConditions assumedConditions,
      boolean hasLostNode,
      boolean hasLostSecondNode,
      Set<ForcedMechanism> forcedMechanisms) {
    public QueryContext(
        String queryId,
        String user,
        SessionSettings settings,
        long timeoutMillis,
        int storedAttempt,
        AssumedConditions assumedConditions) {
      this(queryId, user, settings, timeoutMillis, storedAttempt, assumedConditions, Set.of());
    }

    /** Every attempt after the first follows the loss of a coordinator. */
    public QueryContext(
        String queryId,
        String user,
        SessionSettings settings,
        long timeoutMillis,
        int storedAttempt,
        AssumedConditions assumedConditions,
        Set<ForcedMechanism> forcedMechanisms) {
      this(
          queryId,
          user,
          settings,
          timeoutMillis,
          storedAttempt,
          assumedConditions,
          storedAttempt > 1,
          storedAttempt > 2,
          forcedMechanisms);
    }

    /** Returns the context of several queries, whose stages none of them may adopt. */
    public QueryContext toShared(long maxTimeoutMillis) {
      return new QueryContext(
          queryId,
          user,
          settings,
          maxTimeoutMillis,
          0,
          assumedConditions,
          hasLostNode,
          hasLostSecondNode,
          forcedMechanisms);
    }

    /** Returns the context after {@code nodeCount} further losses. */
    public QueryContext withLostNodes(int nodeCount) {
      return new QueryContext(
          queryId,
          user,
          settings,
          timeoutMillis,
          storedAttempt,
          assumedConditions,
          hasLostNode || nodeCount > 0,
          hasLostSecondNode || nodeCount > (hasLostNode ? 0 : 1),
          forcedMechanisms);
    }
  }

  /** Identifies one run of a stage in the cluster. */
  public record RunId(long executionId, int number) {}

  /**
   * A stage to run.
   *
   * @param number unique in the execution: a stage that is cancelled and needed again gets a new
   *     one
   * @param inputStreamIds for each input, the stream from each producer
   * @param tableVersions the source tables as the plan assumes them; empty for a node stage
   * @param producerNumbers the stages behind {@code inputStreamIds}
   * @param adoptedRun the run from a {@link StageOffer} that takes the role of a new run
   * @param maxInputRowCount the rows of one input above which the stage waits for a higher limit
   * @param proofs those of the query's partitions at the stage's source that it does not read
   * @param independentStreamIds the inputs of a concatenation that may pause for earlier ones
   * @param isInputActive whether a stage is at work on the current input of a concatenation
   */
  public record StageTask(
      int number,
      Stage stage,
      List<List<Integer>> inputStreamIds,
      List<TableVersion> tableVersions,
      List<Integer> producerNumbers,
      @Nullable RunId adoptedRun,
      long maxInputRowCount,
      StageAssumptions assumptions,
      List<PartitionProof> proofs,
      List<Integer> independentStreamIds,
      boolean isInputActive) {}

  /**
   * A stream of a stage's projected output to {@code targetNode}, which may be this node.
   *
   * @param targetExecutionId the ID under which that node knows the execution
   */
  public record TransferTask(
      int streamId,
      int producerNumber,
      Projection projection,
      String targetNode,
      long targetExecutionId) {}
}

package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A running statement that has taken far longer than its work, its server's load and its path
 * explain.
 *
 * @param factor its time over the time that is explained
 * @param finishedFraction the share of its chunks that have finished; 0 if it is undivided
 */
public record Overrun(Stage stage, double elapsedSeconds, double factor, double finishedFraction) {
  /** Waiting this long and then running a rival of equal estimate takes three estimates in all. */
  private static final double MIN_FACTOR = 2;

  /** A pause of a process, a cold cache or a late report can add this much to any statement. */
  private static final double MARGIN_SECONDS = 0.5;

  /** Measures {@code stage} against the estimate that it carries. */
  static Optional<Overrun> measureStage(
      Stage stage, ExecutionProgress progress, CostModel costModel) {
    DispatchedStage dispatched = progress.stages().get(stage.id());
    if (dispatched == null
        || !(stage.site() instanceof Site.Server)
        || dispatched.progress().state() != StageProgress.State.RUNNING
        || dispatched.progress().executionSeconds() < MARGIN_SECONDS) {
      return Optional.empty();
    }
    StageProgress reported = dispatched.progress();
    double cpuSeconds = stage.work().expected().cpuSeconds();
    double fraction = RemainingWork.getFinishedFraction(reported);
    // The running chunks have had some of the time too.
    double share =
        fraction > 0 ? Math.min(1, fraction + Operation.Chunking.CHUNK_SECONDS / cpuSeconds) : 1;
    double expectedSeconds = share * predictStatementSeconds(stage, progress, costModel);
    double seconds = reported.executionSeconds() - reported.networkSeconds();
    // The attained time excludes a load that has already ended.
    return seconds > MIN_FACTOR * expectedSeconds + MARGIN_SECONDS
            && RemainingWork.getAttainedSeconds(costModel, stage, reported)
                > MIN_FACTOR * share * cpuSeconds
        ? Optional.of(new Overrun(stage, seconds, seconds / expectedSeconds, fraction))
        : Optional.empty();
  }

  /** Returns the time of a dispatched statement under the current load and path. */
  static double predictStatementSeconds(
      Stage stage, ExecutionProgress progress, CostModel costModel) {
    double inputByteCount =
        stage.inputs().stream()
            .flatMap(input -> input.producerIds().stream())
            .flatMap(id -> Stream.ofNullable(progress.stages().get(id)))
            .mapToDouble(producer -> (double) producer.progress().byteCount())
            .sum();
    Work work = stage.work().expected();
    LoadState load = costModel.getLoad(stage.site());
    // The server's load includes this very statement.
    LoadState others =
        load.findScheduledScan(work)
            .map(scan -> load.removeScan(scan.table(), work.cpuSeconds()))
            .orElseGet(() -> load.withBacklog(load.backlog().removeStage(work.cpuSeconds())));
    return others.predictSeconds(work)
        + costModel.predictStageSeconds(
            stage.site(), new Work(work.rowCount(), work.byteCount(), 0), inputByteCount);
  }

  /** Returns its whole time: by its chunks, or else twice the time so far. */
  public double projectSeconds() {
    return finishedFraction > 0 ? elapsedSeconds / finishedFraction : 2 * elapsedSeconds;
  }
}

package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.List;
import java.util.Optional;

/**
 * A move to another server that runs beside the current plan, because only a race tells which ends
 * first: a statement is late for no known cause, or the move wins only if the conditions last.
 *
 * @param running the current plan, with the estimates at the start of the race
 */
public record Hedge(Plan running, ServerMove move, String reason) implements Race {
  private static final double LATENESS_DEVIATION_COUNT = 2.5;

  /** That of a scan whose own chunks have corrected its estimate. */
  private static final double MEASURED_LOG_DEVIATION = 0.1;

  /** A hedge loses by being late too, which for poorly known work must not waste more than this. */
  private static final double MAX_REFUTATION_SECONDS = 10;

  /** Above this, an underestimate explains two late statements better than two stalls do. */
  private static final double MAX_KNOWN_LOG_DEVIATION = 0.5;

  @Override
  public Plan rival() {
    return move.plan();
  }

  @Override
  public Prediction prediction() {
    return move.prediction();
  }

  @Override
  public Site origin() {
    return move.origin();
  }

  /** Returns the first of {@code moves} that is worth a race. */
  static Optional<Hedge> findHedge(
      Plan running,
      Prediction remainder,
      List<ServerMove> moves,
      ExecutionProgress progress,
      CostModel costModel,
      String reason) {
    return moves.stream()
        .filter(move -> !progress.repeatsFinishedWork(move.plan()))
        .filter(move -> {
          // A late statement has already taken this long, and may take longer still.
          double lateSeconds = findLateSeconds(running, move.origin(), progress, costModel);
          Comparison comparison =
              Comparison.comparePlans(running, remainder, move.plan(), progress, costModel, 0);
          return lateSeconds > 0
              ? comparison.gainSeconds() + 2 * lateSeconds > 0
              : comparison.gainSeconds()
                  > (isLoaded(move, costModel)
                      ? 2 * comparison.overrunSeconds()
                      : comparison.uncertaintySeconds());
        })
        .findFirst()
        .map(move -> new Hedge(running, move, reason + "; also run on " + move.target().server()));
  }

  private static boolean isLoaded(ServerMove move, CostModel costModel) {
    return costModel.getLoad(move.origin()).backgroundProcessCount()
        > costModel.getLoad(move.target()).backgroundProcessCount()
            + costModel.getLoad(move.origin()).coreCount();
  }

  /** Returns whether a statement is late at a server whose source has another copy. */
  static boolean hasLateStatement(Plan plan, ExecutionProgress progress, CostModel costModel) {
    return plan.listServers().stream()
        .anyMatch(server ->
            costModel.listServers(server.source()).size() > 1
                && findLateSeconds(plan, server, progress, costModel) > 0);
  }

  @Override
  public double sumIdleSeconds() {
    return running.stages().stream()
        .filter(stage -> stage.site().equals(move.origin()))
        .mapToDouble(stage -> stage.work().expected().cpuSeconds())
        .sum();
  }

  /** The hedge wins by the rule of {@link Comparison}, and loses once it is all but sure to. */
  @Override
  public Outcome judgeRace(ExecutionProgress progress, CostModel costModel) {
    if (findLateSeconds(running, move.origin(), progress, costModel) > 0) {
      // If both are late, the cause is the work, unless the second server is only slow to start.
      return findLateSeconds(move.plan(), move.target(), progress, costModel)
              > (isStalledAt(move.origin(), progress) ? MAX_REFUTATION_SECONDS : 0)
          ? Outcome.LOST
          : isFinishedAt(move.plan(), move.target(), progress) ? Outcome.WON : Outcome.UNDECIDED;
    }
    Prediction remainder = costModel.predictPlan(running, progress);
    Comparison forward =
        Comparison.comparePlans(running, remainder, move.plan(), progress, costModel, 0);

    if (isFinishedAt(move.plan(), move.target(), progress)) {
      return forward.gainSeconds() > 0 || !isFinishedAt(running, move.origin(), progress)
          ? Outcome.WON
          : Outcome.LOST;
    }
    if (forward.repaysLostWork()) {
      return Outcome.WON;
    }
    return remainder.p90Seconds() + Comparison.REPORT_AGE_SECONDS < forward.prediction().seconds()
        ? Outcome.LOST
        : Outcome.UNDECIDED;
  }

  /**
   * Returns the time of a statement at {@code server} that the models of work, load and path do not
   * explain, or 0 if there is none. The time of a scan is judged by the chunks that it has
   * finished.
   */
  static double findLateSeconds(
      Plan plan, Site.Server server, ExecutionProgress progress, CostModel costModel) {
    for (Stage stage : plan.stages()) {
      DispatchedStage dispatched = progress.stages().get(stage.id());
      if (dispatched == null
          || dispatched.progress().state() != StageProgress.State.RUNNING
          || !(stage.site() instanceof Site.Server own && own.server().equals(server.server()))) {
        continue;
      }
      Work work = stage.work().expected();
      double expectedSeconds = Overrun.predictStatementSeconds(stage, progress, costModel);
      double logDeviation = stage.work().logDeviation();
      double fraction = RemainingWork.getFinishedFraction(dispatched.progress());
      if (fraction > RemainingWork.MIN_SCAN_SAMPLE_FRACTION) {
        expectedSeconds *=
            Math.min(1, fraction + Operation.Chunking.CHUNK_SECONDS / work.cpuSeconds());
        logDeviation = Math.min(logDeviation, MEASURED_LOG_DEVIATION);
      }
      // The less the work is known, the heavier is the tail of its errors.
      double maxSeconds =
          expectedSeconds
              * Math.exp(LATENESS_DEVIATION_COUNT * logDeviation * (1 + 2 * logDeviation));
      double seconds = dispatched.progress().executionSeconds();
      double refutationSeconds = 2 * expectedSeconds + MAX_REFUTATION_SECONDS;
      if ((maxSeconds < refutationSeconds || !hasProgressed(dispatched.progress()))
          && seconds
              > ValidityRanges.addMaxSlip(Math.min(maxSeconds, refutationSeconds))
                  + Comparison.REPORT_AGE_SECONDS) {
        return seconds;
      }
    }
    return 0;
  }

  /** Returns whether a statement whose work is well known has yielded nothing at {@code server}. */
  private static boolean isStalledAt(Site.Server server, ExecutionProgress progress) {
    return progress.stages().values().stream()
        .filter(each ->
            each.stage().site().equals(server)
                && each.progress().state() == StageProgress.State.RUNNING)
        .anyMatch(each ->
            !hasProgressed(each.progress())
                && each.stage().work().logDeviation() <= MAX_KNOWN_LOG_DEVIATION);
  }

  /** Returns whether a statement has yielded a row or finished a chunk. */
  private static boolean hasProgressed(StageProgress progress) {
    return progress.rowCount() > 0 || RemainingWork.getFinishedFraction(progress) > 0;
  }

  private static boolean isFinishedAt(Plan plan, Site.Server server, ExecutionProgress progress) {
    return plan.stages().stream()
        .filter(stage ->
            stage.site() instanceof Site.Server own && own.server().equals(server.server()))
        .map(stage -> progress.stages().get(stage.id()))
        .allMatch(each -> each != null && each.progress().state() == StageProgress.State.FINISHED);
  }
}

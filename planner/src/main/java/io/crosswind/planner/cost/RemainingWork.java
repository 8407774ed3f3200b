package io.crosswind.planner.cost;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Estimates what is left of a stage that has started. */
public final class RemainingWork {
  /** The fraction of the attained work that is assumed to be left even when a stage is on time. */
  private static final double MIN_REMAINING_RATIO = 0.15;

  /** The part of a scan whose measured CPU time weighs as much as the estimate. */
  public static final double MIN_SCAN_SAMPLE_FRACTION = 0.01;

  /** After 1% of a scan, a surplus of rows is believed by 63% of its logarithm. */
  private static final double SURPLUS_TRUST_EXPONENT = 0.1;

  private RemainingWork() {}

  /**
   * Returns the idle seconds that a running stage still needs. Estimation errors are heavy-tailed,
   * so a stage that has exceeded {@code expectedSeconds} is expected to exceed it by as much again.
   */
  public static double estimateIdleSeconds(double expectedSeconds, double attainedSeconds) {
    return Math.max(
        Math.abs(expectedSeconds - attainedSeconds), MIN_REMAINING_RATIO * attainedSeconds);
  }

  /**
   * Returns the idle seconds of work that a stage has received, without the time that its rows have
   * spent between server and gateway. Until a statement ends, that time is known only from samples.
   */
  public static double getAttainedSeconds(CostModel model, Stage stage, StageProgress progress) {
    if (progress.scan() != null) {
      return progress.attainedSeconds();
    }
    Site site = stage.site();
    double pathSeconds =
        progress.state() == StageProgress.State.RUNNING && site instanceof Site.Server
            ? Math.max(
                progress.networkSeconds(),
                model.predictStageSeconds(
                    site, new WorkEstimate.Work(0, (double) progress.byteCount(), 0), 0))
            : progress.networkSeconds();
    double serverSeconds = progress.executionSeconds() - pathSeconds;
    return serverSeconds <= 0
        ? 0
        : progress.attainedSeconds() * serverSeconds / progress.executionSeconds();
  }

  /** Returns the running stages that are expected to end before a cancellation would reach them. */
  public static Set<Long> findEndingStages(
      Plan plan, ExecutionProgress progress, CostModel costModel) {
    Set<Long> endingIds = new HashSet<>();
    for (Stage stage : plan.stages()) {
      ExecutionProgress.DispatchedStage dispatched = progress.stages().get(stage.id());
      if (!(stage.site() instanceof Site.Server) || dispatched == null) {
        continue;
      }
      StageProgress reported = dispatched.progress();
      // Without inputs, a stage that seems not to have started has its reports in transit.
      boolean isUnreported =
          stage.inputs().isEmpty()
              && (reported.state() == StageProgress.State.WAITING
                  || reported.state() == StageProgress.State.QUEUED);
      if (!isUnreported && reported.state() != StageProgress.State.RUNNING) {
        continue;
      }
      double roundTripSeconds =
          2
              * costModel.predictTransferSeconds(
                  costModel.getCoordinatorNode(), stage.site().node(), 0);
      double remainingSeconds =
          costModel.getLoad(stage.site()).predictSeconds(stage.work().expected())
              - (isUnreported
                  ? reported.inputWaitSeconds() + reported.queueSeconds()
                  : reported.executionSeconds());
      // A stage that is more overdue was underestimated, or has stalled. An unreported one has also
      // waited for its assignment, and its reports may queue behind its rows.
      if (remainingSeconds < roundTripSeconds
          && -remainingSeconds < (isUnreported ? 4 : 1) * roundTripSeconds) {
        endingIds.add(stage.id());
      }
    }
    return endingIds;
  }

  /** Returns the part of a stage that is known to be done: all of it, its finished chunks, or 0. */
  public static double getFinishedFraction(StageProgress progress) {
    StageProgress.ScanProgress scan = progress.scan();
    return progress.state() == StageProgress.State.FINISHED
        ? 1
        : scan == null ? 0 : scan.fraction();
  }

  /**
   * Returns the rows that a stage will at least have, if its other chunks resemble those so far.
   */
  public static double projectRowCount(StageProgress progress) {
    double fraction = getFinishedFraction(progress);
    return (double) progress.rowCount() / (fraction > 0 ? fraction : 1);
  }

  /** Returns the total rows of a stage: its estimate, unless its progress contradicts that. */
  public static double estimateRowCount(Stage stage, StageProgress progress) {
    return estimateWork(stage, progress, progress.attainedSeconds()).rowCount();
  }

  /** Returns the total output and the remaining idle seconds of a stage. */
  static WorkEstimate.Work estimateWork(
      Stage stage, StageProgress progress, double attainedSeconds) {
    WorkEstimate.Work expected = stage.work().expected();
    if (progress.state() == StageProgress.State.FINISHED) {
      return new WorkEstimate.Work((double) progress.rowCount(), (double) progress.byteCount(), 0);
    }
    if (progress.state() != StageProgress.State.RUNNING && progress.executionSeconds() == 0) {
      return expected;
    }
    StageProgress.ScanProgress scan = progress.scan();
    if (scan != null) {
      return extrapolateScan(expected, progress, scan.fraction());
    }
    WorkEstimate.Work work = extrapolateStatement(stage, progress, attainedSeconds);
    return work.withPageReads(
        scaleReads(expected, work.cpuSeconds() / Math.max(expected.cpuSeconds(), 1e-6)));
  }

  /**
   * Matching rows may lie together, so the finished pages replace a higher estimate only in
   * proportion. They rarely lie in just the first pages, so a lower one is replaced much sooner.
   */
  private static WorkEstimate.Work extrapolateScan(
      WorkEstimate.Work expected, StageProgress progress, double fraction) {

    double remainingFraction = 1 - fraction;
    double cpuSeconds =
        (progress.attainedSeconds() + MIN_SCAN_SAMPLE_FRACTION * expected.cpuSeconds())
            / (fraction + MIN_SCAN_SAMPLE_FRACTION);
    double seenCount = (double) progress.rowCount();
    double rowCount =
        seenCount + remainingFraction * (seenCount + remainingFraction * expected.rowCount());
    rowCount *=
        Math.pow(
            Math.max(1, projectRowCount(progress) / Math.max(1, rowCount)),
            Math.pow(fraction, SURPLUS_TRUST_EXPONENT));
    double widthBytes =
        seenCount > 0
            ? (double) progress.byteCount() / seenCount
            : expected.byteCount() / Math.max(expected.rowCount(), 1e-9);
    return new WorkEstimate.Work(
        rowCount,
        rowCount * widthBytes,
        remainingFraction * cpuSeconds,
        scaleReads(expected, remainingFraction));
  }

  private static List<PageReads> scaleReads(WorkEstimate.Work work, double factor) {
    return work.pageReads().stream().map(reads -> reads.scalePages(factor)).toList();
  }

  private static WorkEstimate.Work extrapolateStatement(
      Stage stage, StageProgress progress, double attainedSeconds) {
    WorkEstimate.Work expected = stage.work().expected();
    double remainingSeconds = estimateIdleSeconds(expected.cpuSeconds(), attainedSeconds);
    if (progress.rowCount() == 0) {
      return new WorkEstimate.Work(expected.rowCount(), expected.byteCount(), remainingSeconds);
    }
    double producedRowCount = (double) progress.rowCount();
    double rowCount = expected.rowCount();
    if (producedRowCount >= rowCount) {
      rowCount =
          producedRowCount * Math.min(1000, 1 + remainingSeconds / Math.max(attainedSeconds, 1e-3));
    } else if (!startsOutputLate(stage.operation())) {
      // Time and rows each measure progress with an independent error: take their geometric mean.
      double secondsAtCurrentRate = attainedSeconds * (rowCount / producedRowCount - 1);
      remainingSeconds = Math.sqrt(remainingSeconds * secondsAtCurrentRate);
    }
    return new WorkEstimate.Work(
        rowCount, rowCount * (double) progress.byteCount() / producedRowCount, remainingSeconds);
  }

  /** Most Java stages read a whole input before their first row. */
  private static boolean startsOutputLate(Operation operation) {
    return operation instanceof Operation.Evaluate;
  }
}

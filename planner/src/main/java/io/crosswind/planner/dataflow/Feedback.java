package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.Quantity.Term;
import io.crosswind.planner.cost.QueryCorrections.Measurement;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the fragments of a running plan with what their stages have shown. */
final class Feedback {
  /** An empty result shows only that the rows are fewer than this. */
  private static final double MIN_ROW_COUNT = 0.5;

  /** Groups and limits that keep a smaller fraction of a scan's rows do not show their number. */
  private static final double MIN_KEPT_FRACTION = 0.5;

  private final StageWork stageWork;
  private final CostModel costModel;
  private final Observations observations;
  private final Map<Long, Measurement> measurements = new LinkedHashMap<>();

  Feedback(StageWork stageWork, CostModel costModel, Observations observations) {
    this.stageWork = stageWork;
    this.costModel = costModel;
    this.observations = observations;
  }

  Map<Long, Measurement> getMeasurements() {
    return measurements;
  }

  /** {@code stages} are those of {@code fragment}, with estimates for the observed inputs. */
  void measureFragment(Fragment fragment, List<Stage> stages) {
    List<DispatchedStage> dispatched = observations.listStages(fragment.logicalKey());
    if (dispatched.isEmpty() || fragment.shape() == Fragment.UNLEARNED_SHAPE) {
      return;
    }
    if (fragment.engine() == Engine.SOURCE) {
      measureRows(fragment);
    }
    measureWidth(fragment, stages.getFirst(), dispatched);
    measureSeconds(fragment, stages, dispatched);
  }

  private void measureRows(Fragment fragment) {
    if (observations.estimateRowCount(fragment.logicalKey(), 1).isEmpty()) {
      return;
    }
    Quantity residual = Quantity.Kind.RESULT_ROWS.of(fragment.shape());
    double expected = fragment.priorRowCount() * stageWork.corrections.getFactor(residual);
    boolean hidesRows =
        Relations.contains(
            ((Task.Evaluation) fragment.task()).relation(),
            each ->
                each instanceof Aggregate || each instanceof DistinctOn || each instanceof Limit);
    Set<Quantity> quantities = new LinkedHashSet<>(List.of(residual));
    for (Cost.TableRead read : fragment.estimate().cost().reads()) {
      if (!hidesRows || fragment.priorRowCount() > MIN_KEPT_FRACTION * read.rows().amount()) {
        quantities.addAll(read.rows().quantities());
      }
    }
    addMeasurement(
        fragment,
        residual,
        List.of(new Term(expected, List.copyOf(quantities))),
        Math.max(fragment.estimate().rowCount(), Math.min(expected, MIN_ROW_COUNT)),
        1);
  }

  private void measureWidth(Fragment fragment, Stage stage, List<DispatchedStage> dispatched) {
    double rowCount = 0;
    double byteCount = 0;
    for (DispatchedStage each : dispatched) {
      if (each.stage().columnCount() == stage.columnCount()) {
        rowCount += (double) each.progress().rowCount();
        byteCount += (double) each.progress().byteCount();
      }
    }
    Work expected = stage.work().expected();
    Quantity width = StageWork.getRowWidth(fragment, stage.columnCount());
    addMeasurement(
        fragment,
        width,
        List.of(new Term(expected.byteCount() / expected.rowCount(), List.of(width))),
        byteCount / rowCount,
        1);
  }

  /** A statement that is still running shows nothing here, unless it has finished chunks. */
  private void measureSeconds(
      Fragment fragment, List<Stage> stages, List<DispatchedStage> dispatched) {
    Map<String, Double> secondsByOwner = new HashMap<>();
    stages.forEach(each -> secondsByOwner.put(getOwner(each), each.work().expected().cpuSeconds()));
    double expectedSeconds = 0;
    double actualSeconds = 0;
    double finishedSeconds = 0;
    double busySeconds = 0;
    boolean hasPendingStage = false;
    for (DispatchedStage each : dispatched) {
      StageProgress progress = each.progress();
      Double seconds = secondsByOwner.get(getOwner(each.stage()));
      double fraction = RemainingWork.getFinishedFraction(progress);
      hasPendingStage |= fraction == 0;
      if (seconds != null && progress.attainedSeconds() > 0 && fraction > 0) {
        // The first chunks of a large table are mostly start-up.
        double priorSeconds = seconds * RemainingWork.MIN_SCAN_SAMPLE_FRACTION * (1 - fraction);
        expectedSeconds += priorSeconds + seconds * fraction;
        actualSeconds +=
            priorSeconds + RemainingWork.getAttainedSeconds(costModel, each.stage(), progress);
        StageProgress.ScanProgress scan = progress.scan();
        finishedSeconds +=
            progress.state() == StageProgress.State.FINISHED ? progress.attainedSeconds() : 0;
        busySeconds +=
            scan == null
                ? progress.executionSeconds() - progress.storageSeconds()
                : scan.busySeconds();
      }
    }
    // The stages that finish first are the quickest.
    if (actualSeconds > (hasPendingStage ? expectedSeconds : 0)) {
      List<Term> terms = stageWork.listTimeTerms(fragment, stages.getFirst().columnCount());
      addMeasurement(
          fragment,
          Quantity.Kind.OPERATOR_SECONDS.of(fragment.shape()),
          terms,
          Term.sumAmounts(terms) * actualSeconds / expectedSeconds,
          // The load model explains the rest of the time, and may be wrong about it.
          Math.min(1, finishedSeconds / Math.max(busySeconds, actualSeconds)));
    }
  }

  private void addMeasurement(
      Fragment fragment, Quantity subject, List<Term> terms, double actual, double weight) {
    measurements.put(
        Fingerprints.mix(fragment.logicalKey(), subject.kind().name().hashCode()),
        new Measurement(terms, actual, weight));
  }

  /** Every copy of a source has the same work. */
  private static String getOwner(Stage stage) {
    return stage.site() instanceof Site.Server server ? server.source() : stage.site().node();
  }
}

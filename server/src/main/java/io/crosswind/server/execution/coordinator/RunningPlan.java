package io.crosswind.server.execution.coordinator;

import com.google.common.base.Preconditions;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.rules.CatalogQuery;
import io.crosswind.planner.rules.SourceCasts;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SwitchReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The current plan of an execution, and the history of its switches. Not thread-safe. */
final class RunningPlan {
  private static final QueryError SUPERSEDED =
      QueryError.of(SqlState.QUERY_CANCELED, "the plan was switched");

  /** A shorter query ends, and so cancels everything, before a new assignment would pay. */
  private static final long CANCELLATION_INTERVAL_NANOS = Duration.ofMillis(300).toNanos();

  private final QueryRequest request;
  private final StageGraph graph;
  private final Dispatcher dispatcher;
  private final Reservation reservation;
  private final List<SwitchReport> switches = new ArrayList<>();
  private final boolean limitsInputs;

  private Plan plan;
  private ResultView resultView = new ResultView(List.of(), new CancellationToken());

  /** Null until rows may have left. */
  private @Nullable ResultPins pins;

  private long cancellationCheckNanos = System.nanoTime();

  /** With {@code limitsInputs}, a statement whose keys are far out of range waits for a review. */
  RunningPlan(
      PlannedQuery query,
      StageGraph graph,
      Dispatcher dispatcher,
      Reservation reservation,
      boolean limitsInputs) {
    request = query.request();
    plan = query.plan();
    this.graph = graph;
    this.dispatcher = dispatcher;
    this.reservation = reservation;
    this.limitsInputs = limitsInputs;
  }

  Plan getPlan() {
    return plan;
  }

  ResultView getResultView() {
    return resultView;
  }

  List<SwitchReport> listSwitches() {
    return switches;
  }

  double getElapsedMillis() {
    return (System.nanoTime() - request.receivedNanos()) / 1e6;
  }

  /** Returns whether rows may have left, so that a switch can only move unpinned producers. */
  boolean hasFixedShape() {
    return pins != null;
  }

  /** Returns whether every producer of the result is pinned. */
  boolean isFinal() {
    return pins != null && pins.isComplete();
  }

  /**
   * Returns whether {@code other} can start without changing a result whose rows may have left, and
   * without a lost node.
   */
  boolean allowsMove(Plan other) {
    return (pins == null || pins.allowsResult(other.result()))
        && graph.findNeededCancelledStages(other).isEmpty()
        && dispatcher.listLostNodes().stream().noneMatch(node -> graph.isNodeNeeded(node, other));
  }

  /** Returns whether a failure has discarded a stage whose rows may have left. */
  boolean hasLostPinnedStage() {
    Set<Long> pinnedStageIds = getPinnedStageIds();
    return graph.listPlanStages().stream()
        .anyMatch(entry -> pinnedStageIds.contains(entry.stage.id()) && !graph.isLive(entry));
  }

  Set<Long> getPinnedStageIds() {
    return pins == null ? Set.of() : pins.listStageIds();
  }

  /**
   * Fixes the shape of the plan, and the producers of the result at {@code indexes}, whose rows are
   * about to leave. Returns false if {@code view} is outdated.
   */
  boolean pinStreams(ResultView view, List<Integer> indexes) {
    if (!view.equals(resultView) || view.cancellation().isCancelled()) {
      return false;
    }
    if (pins == null) {
      pins = new ResultPins(plan.result());
    }
    for (int index : indexes) {
      pins.pinStream(index, plan.result().producerIds().get(index), view.streamIds().get(index));
    }
    return true;
  }

  /** Allows any switch again, because the rows that were read have been discarded. */
  void unpinStreams() {
    pins = null;
  }

  /**
   * Dispatches the first plan, and records the {@code takeoverCount} takeovers so far as switches.
   */
  void startPlan(Prediction prediction, AdoptableStages adoptable, int takeoverCount) {
    graph.adoptPlan(plan, prediction);
    List<Integer> adoptedNumbers = graph.adoptRuns(adoptable);
    dispatchPlan(0);
    for (int number = 1; number <= takeoverCount; number++) {
      List<Integer> keptNumbers = number == takeoverCount ? adoptedNumbers : List.of();
      recordSwitch(
          SwitchKind.RECOVERY,
          keptNumbers.isEmpty()
              ? "takeover: attempt %d replaced attempt %d".formatted(number + 1, number)
              : "takeover: adopted the stages of an earlier attempt",
          keptNumbers,
          List.of(),
          0);
    }
  }

  /** Adopts the plan of {@code planSwitch} and records what it keeps and abandons. */
  void switchPlan(PlanSwitch planSwitch) {

    List<Integer> oldNumbers = graph.listPlanStageNumbers();
    int oldStageCount = graph.listAllStages().size();
    plan = planSwitch.plan();
    graph.adoptPlan(plan, planSwitch.prediction());
    Preconditions.checkState(
        pins == null || pins.allowsStreams(graph.listResultStreamIds()),
        "a switch would replace a stream whose rows have left");
    dispatchPlan(oldStageCount);
    reservation.updatePlan(plan);
    List<Integer> newNumbers = graph.listPlanStageNumbers();
    recordSwitch(
        planSwitch.kind(),
        planSwitch.reason(),
        newNumbers.stream().filter(number -> number <= oldStageCount).toList(),
        oldNumbers.stream().filter(number -> !newNumbers.contains(number)).toList(),
        planSwitch.gainSeconds());
  }

  void recordSwitch(
      SwitchKind kind,
      String reason,
      List<Integer> keptStages,
      List<Integer> abandonedStages,
      double gainSeconds) {
    switches.add(
        new SwitchReport(
            getElapsedMillis(), reason, keptStages, abandonedStages, gainSeconds * 1e3, kind));
  }

  /** Lets the statements run that wait for a review of their inputs, which has now been done. */
  void releaseHeldStages() {
    boolean hasLifted = false;
    for (StageEntry entry : graph.listPlanStages()) {
      hasLifted |= entry.liftInputLimit();
    }
    if (hasLifted) {
      dispatchStages();
    }
  }

  /** Cancels the stages whose consumers have ended without them, as after an empty input. */
  void cancelUnneededStages() {
    long nowNanos = System.nanoTime();
    if (nowNanos - cancellationCheckNanos >= CANCELLATION_INTERVAL_NANOS) {
      cancellationCheckNanos = nowNanos;
      if (graph.cancelUnneededStages()) {
        dispatchStages();
      }
    }
  }

  /** Throws a transient error if a stage needs a node that has lost its state. */
  void dispatchStages() {
    for (StageEntry entry : graph.listActiveStages()) {
      SourceCasts.checkNodeTypes(
          new CatalogQuery(
              request.query().relation(),
              request.query().nextVariableId(),
              request.query().catalog()),
          request.options(),
          entry.getAssumptions(request.query().catalog()).types());
    }
    if (!dispatcher.dispatchPlan(
        graph, request.query().catalog(), request.options().allowsLearning())) {
      throw new QueryException(
          QueryError.of(
                  SqlState.CONNECTION_FAILURE,
                  "a node that the query needs lost its part of the query")
              .withKind(QueryError.Kind.TRANSIENT));
    }
  }

  private void dispatchPlan(int oldStageCount) {
    if (limitsInputs) {
      List<StageEntry> entries = graph.listAllStages();
      entries.subList(oldStageCount, entries.size()).forEach(StageEntry::limitInputs);
    }
    dispatchStages();
    ResultView oldView = resultView;
    resultView = new ResultView(graph.listResultStreamIds(), new CancellationToken());
    oldView.cancellation().cancel(SUPERSEDED);
  }
}

package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SwitchReport;
import java.util.ArrayList;
import java.util.List;

/** The current plan of an execution, and the history of its switches. Not thread-safe. */
final class RunningPlan {
  private static final QueryError SUPERSEDED =
      QueryError.of(SqlState.QUERY_CANCELED, "the plan was switched");

  private final QueryRequest request;
  private final StageGraph graph;
  private final Dispatcher dispatcher;
  private final Reservation reservation;
  private final List<SwitchReport> switches = new ArrayList<>();
  private Plan plan;
  private ResultView resultView = new ResultView(List.of(), new CancellationToken());
  private boolean isFinal;

  RunningPlan(
      PlannedQuery query, StageGraph graph, Dispatcher dispatcher, Reservation reservation) {
    request = query.request();
    plan = query.plan();
    this.graph = graph;
    this.dispatcher = dispatcher;
    this.reservation = reservation;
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

  boolean isFinal() {
    return isFinal;
  }

  /** Forbids further switches. Returns false if {@code view} is outdated. */
  boolean finalizePlan(ResultView view) {
    isFinal = view.equals(resultView) && !view.cancellation().isCancelled();
    return isFinal;
  }

  /** Dispatches the first plan. A takeover that adopts stages is recorded as a switch. */
  void startPlan(Prediction prediction, AdoptableStages adoptable) {
    graph.adoptPlan(plan, prediction);
    List<Integer> adoptedNumbers = graph.adoptRuns(adoptable);
    dispatchPlan();
    if (!adoptedNumbers.isEmpty()) {
      switches.add(
          new SwitchReport(
              (System.nanoTime() - request.receivedNanos()) / 1e6,
              "takeover: adopted the stages of an earlier attempt",
              adoptedNumbers,
              List.of(),
              0));
    }
  }

  /** Throws a transient error if the plan needs a node that has lost its state. */
  private void dispatchPlan() {
    if (!dispatcher.dispatchPlan(graph, request.query().catalog())) {
      throw new QueryException(
          QueryError.of(
                  SqlState.CONNECTION_FAILURE,
                  "a node that the query needs lost its part of the query")
              .withKind(QueryError.Kind.TRANSIENT));
    }
    ResultView oldView = resultView;
    resultView = new ResultView(graph.listResultStreamIds(), new CancellationToken());
    oldView.cancellation().cancel(SUPERSEDED);
  }

  /** Adopts the plan of {@code planSwitch} and records what it keeps and abandons. */
  void switchPlan(PlanSwitch planSwitch) {
    List<Integer> oldNumbers = graph.listPlanStageNumbers();
    int oldStageCount = graph.listAllStages().size();
    plan = planSwitch.plan();
    graph.adoptPlan(plan, planSwitch.prediction());
    dispatchPlan();
    reservation.updatePlan(plan);
    List<Integer> newNumbers = graph.listPlanStageNumbers();
    switches.add(
        new SwitchReport(
            (System.nanoTime() - request.receivedNanos()) / 1e6,
            planSwitch.reason(),
            newNumbers.stream().filter(number -> number <= oldStageCount).toList(),
            oldNumbers.stream().filter(number -> !newNumbers.contains(number)).toList(),
            planSwitch.gainSeconds() * 1e3));
  }
}

package io.crosswind.planner.simulation;

import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.search.PlanSpace;
import io.crosswind.planner.simulation.SimulatedQuery.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Plans and replans one query with the coordinator's real models and {@link Replanner}, and runs it
 * against the simulated truth.
 */
final class SimulatedQuery {
  private static final double REVIEW_INTERVAL_SECONDS = 0.05;

  /**
   * {@code plan} is the one that produced the result. {@code abandonedSeconds} is the work at the
   * sources that switches discarded.
   */
  record Outcome(
      Plan plan,
      QueryEstimate estimate,
      double actualSeconds,
      int switchCount,
      double abandonedSeconds) {
    double computeErrorRatio() {
      return Math.max(estimate.seconds() / actualSeconds, actualSeconds / estimate.seconds());
    }
  }

  private final SimulatedCluster cluster;
  private final String coordinator;
  private final SimulatedNode node;
  private final Function<Stage, WorkEstimate.Work> trueWork;
  private final Consumer<Outcome> onOutcome;
  private final PlanSpace planSpace;
  private final Replanner replanner;
  private final QueryEstimate estimate;
  private final double startSeconds;
  private final Map<Long, SimulatedStage> liveStages = new LinkedHashMap<>();
  private final Map<Long, StageProgress> reports = new HashMap<>();
  private final Map<Site, Integer> generations = new HashMap<>();
  private Plan plan;
  private int switchCount;
  private double abandonedSeconds;
  private boolean isFinished;

  /** Starts the query. {@code trueWork} is called once for each stage. */
  SimulatedQuery(
      SimulatedCluster cluster,
      String coordinator,
      PlanSpace planSpace,
      Function<Stage, WorkEstimate.Work> trueWork,
      Consumer<Outcome> onOutcome) {
    this.cluster = cluster;
    this.coordinator = coordinator;
    this.trueWork = trueWork;
    this.planSpace = planSpace;
    this.onOutcome = onOutcome;
    node = cluster.getNode(coordinator);
    startSeconds = cluster.getEvents().getNowSeconds();
    ClusterCostModel model = node.getCostModel();
    plan = planSpace.choosePlan(model, ExecutionProgress.NOT_STARTED, cluster.getRandom());
    Prediction prediction = model.predictPlan(plan, ExecutionProgress.NOT_STARTED);
    estimate = node.getCalibrator().estimateQuery(startSeconds, prediction, 0, false);
    node.getCalibrator().recordStart(startSeconds, estimate);
    replanner = new Replanner(planSpace, cluster.getRandom(), false);
    replanner.getSchedule().expectRemainder(prediction, 0);
    dispatchPlan(model);
  }

  Plan getPlan() {
    return plan;
  }

  /** Reviews the plan until the query ends. Without a call, the first plan is final. */
  void startReviews() {
    if (isFinished) {
      return;
    }
    if (replanner.getSchedule().isReviewDue(node.getChangeCount(), getElapsedSeconds())) {
      ClusterCostModel model = node.getCostModel();
      replanner
          .reviewPlan(plan, getProgress(), model, getElapsedSeconds(), _ -> false)
          .ifPresent(planSwitch -> {
            switchCount++;
            plan = planSwitch.plan();
            dispatchPlan(model);
          });
    }
    cluster.getEvents().scheduleAfter(REVIEW_INTERVAL_SECONDS, this::startReviews);
  }

  /** Cancels the unfinished stages that the plan lacks, and starts those that are new. */
  private void dispatchPlan(ClusterCostModel model) {
    Set<Long> planIds = plan.stages().stream().map(Stage::id).collect(Collectors.toSet());
    for (SimulatedStage live : List.copyOf(liveStages.values())) {
      Stage stage = live.getStage();
      if (!planIds.contains(stage.id()) && !reports.get(stage.id()).state().isFinal()) {
        liveStages.remove(stage.id());
        if (stage.site() instanceof Site.Server) {
          abandonedSeconds += reports.get(stage.id()).attainedSeconds();
        }
        cluster.sendControl(coordinator, stage.site().node(), live::cancel);
      }
    }
    plan.stages().stream()
        .filter(stage -> !liveStages.containsKey(stage.id()))
        .forEach(stage -> dispatchStage(stage, model));
    int dispatchedSwitchCount = switchCount;
    var _ =
        requestInputs(List.of(plan.result()), coordinator)
            .thenRun(() -> {
              if (switchCount == dispatchedSwitchCount) {
                isFinished = true;
                node.recordWork(
                    planSpace.measureWork(
                        plan, node.getCostModel(), getProgress(), cluster.getRandom()));
                node.getCalibrator().recordQuery(estimate, getElapsedSeconds());
                onOutcome.accept(
                    new Outcome(
                        plan, estimate, getElapsedSeconds(), switchCount, abandonedSeconds));
              }
            });
  }

  private void dispatchStage(Stage stage, ClusterCostModel model) {
    String stageNode = stage.site().node();
    var live =
        new SimulatedStage(
            cluster,
            stage,
            trueWork.apply(stage),
            progress ->
                cluster.sendControl(stageNode, coordinator, () -> receiveReport(stage, progress)));
    liveStages.put(stage.id(), live);
    reports.put(stage.id(), StageProgress.DISPATCHED);
    if (stage.site().generation() > 0) {
      generations.put(stage.site().withGeneration(0), stage.site().generation());
    }
    if (cluster.getPolicy().hasReservations()) {
      double waitSeconds = cluster.getPolicy().reportIntervalSeconds() - SimulatedNode.TICK_SECONDS;
      node.getView()
          .getReservations()
          .addStage(
              cluster.getEvents().getNowSeconds(),
              stage,
              model.getState().getLink(coordinator, stageNode).roundTripSeconds()
                  + waitSeconds / 2);
    }
    CompletableFuture<?> inputs = requestInputs(stage.inputs(), stageNode);
    cluster.sendControl(
        coordinator,
        stageNode,
        () -> {
          if (stageNode.equals(coordinator)) {
            node.getView().getReservations().removeStage(stage);
          }
          live.start(inputs);
        });
  }

  private CompletableFuture<?> requestInputs(List<Input> inputs, String targetNode) {
    return CompletableFuture.allOf(
        inputs.stream()
            .flatMap(input ->
                input.producerIds().stream()
                    .map(id ->
                        liveStages
                            .get(id)
                            .requestOutput(coordinator, input.projection(), targetNode)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Jitter can reorder reports, so a final one is kept. */
  private void receiveReport(Stage stage, StageProgress progress) {
    if (liveStages.containsKey(stage.id())
        && progress.state() != StageProgress.State.CANCELLED
        && !reports.get(stage.id()).state().isFinal()) {
      reports.put(stage.id(), progress);
      replanner.getSchedule().observeStage(stage, progress);
    }
  }

  /** A server whose stages have all finished has released its snapshot. */
  private ExecutionProgress getProgress() {
    Map<Long, ExecutionProgress.DispatchedStage> stages = new HashMap<>();
    Set<Site> closedSites = new HashSet<>();
    Set<Site> busySites = new HashSet<>();
    liveStages.forEach((id, live) -> {
      stages.put(
          id,
          new ExecutionProgress.DispatchedStage(
              live.getStage(), reports.get(id), live.listTransfers()));
      if (live.getStage().site() instanceof Site.Server site) {
        (reports.get(id).state().isFinal() ? closedSites : busySites).add(site);
      }
    });
    closedSites.removeAll(busySites);
    return new ExecutionProgress(stages, generations, closedSites, Set.of());
  }

  private double getElapsedSeconds() {
    return cluster.getEvents().getNowSeconds() - startSeconds;
  }
}

package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.cost.Route;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.optimizer.PlanSpace;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Plans one query with the coordinator's real models and runs it against the simulated truth. */
final class SimulatedQuery {
  record Outcome(Plan plan, QueryEstimate estimate, double actualSeconds) {
    double computeErrorRatio() {
      return Math.max(estimate.seconds() / actualSeconds, actualSeconds / estimate.seconds());
    }
  }

  private final SimulatedCluster cluster;
  private final String coordinator;
  private final Plan plan;
  private final Function<Stage, WorkEstimate.Work> trueWork;
  private final Map<Long, Integer> pendingCounts = new HashMap<>();
  private final Map<Long, SiteMonitor.TrackedStage> trackedStages = new HashMap<>();
  private final Runnable onFinish;
  private int pendingResultCount;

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
    SimulatedNode node = cluster.getNode(coordinator);
    ClusterCostModel model = node.getCostModel();
    plan = planSpace.choosePlan(model, ExecutionProgress.NOT_STARTED, cluster.getRandom());
    QueryEstimate estimate =
        node.getCalibrator()
            .estimateQuery(plan, model.predictPlan(plan, ExecutionProgress.NOT_STARTED), 0, false);
    double startSeconds = getNowSeconds();
    onFinish =
        () -> {
          node.getCalibrator().recordQuery(estimate, getNowSeconds() - startSeconds);
          onOutcome.accept(new Outcome(plan, estimate, getNowSeconds() - startSeconds));
        };
    pendingResultCount = plan.result().producerIds().size();
    for (Stage stage : plan.stages()) {
      pendingCounts.put(
          stage.id(),
          1 + stage.inputs().stream().mapToInt(input -> input.producerIds().size()).sum());
      if (cluster.getPolicy().hasReservations()) {
        LinkState link = model.getState().getLink(coordinator, stage.site().node());
        double waitSeconds =
            cluster.getPolicy().reportIntervalSeconds() - SimulatedNode.TICK_SECONDS;
        node.getView()
            .getReservations()
            .addStage(startSeconds, stage, link.roundTripSeconds() + waitSeconds / 2);
      }
      cluster.sendControl(coordinator, stage.site().node(), () -> receiveStage(stage));
    }
  }

  Plan getPlan() {
    return plan;
  }

  private void receiveStage(Stage stage) {
    trackedStages.put(stage.id(), getMonitor(stage).addStage(stage.work()));
    if (stage.site().node().equals(coordinator)) {
      cluster.getNode(coordinator).getView().getReservations().removeStage(stage);
    }
    completeInput(stage);
  }

  private void completeInput(Stage stage) {
    if (pendingCounts.merge(stage.id(), -1, Integer::sum) > 0) {
      return;
    }
    WorkEstimate.Work work = trueWork.apply(stage);
    double[] startSeconds = {0};
    cluster
        .getSite(stage.site())
        .runStage(
            work.idleSeconds(),
            () -> {
              startSeconds[0] = getNowSeconds();
              recordProgress(stage, StageProgress.State.RUNNING, work, 0);
            },
            () -> {
              recordProgress(
                  stage, StageProgress.State.FINISHED, work, getNowSeconds() - startSeconds[0]);
              cluster
                  .getEvents()
                  .scheduleAfter(
                      stage.site() instanceof Site.Server
                          ? SimulatedCluster.SERVER_PATH.roundTripSeconds()
                          : 0,
                      () -> sendOutputs(stage, work));
            });
  }

  private void sendOutputs(Stage producer, WorkEstimate.Work work) {
    for (Stage consumer : plan.stages()) {
      for (Input input : consumer.inputs()) {
        sendOutput(producer, work, input, consumer.site().node(), () -> completeInput(consumer));
      }
    }
    sendOutput(
        producer,
        work,
        plan.result(),
        coordinator,
        () -> {
          if (--pendingResultCount == 0) {
            onFinish.run();
          }
        });
  }

  private void sendOutput(
      Stage producer, WorkEstimate.Work work, Input input, String toNode, Runnable onArrival) {
    if (!input.producerIds().contains(producer.id())) {
      return;
    }
    SimulatedNode sender = cluster.getNode(producer.site().node());
    if (producer.site().node().equals(toNode)) {
      onArrival.run();
      return;
    }
    double byteCount =
        100
            + work.byteCount()
                * ClusterState.DEFAULT_COMPRESSION_RATIO
                * input.projection().columns().size()
                / producer.columnCount();
    String relay =
        Route.chooseRoute(
                sender.getCostModel().getState(), producer.site().node(), toNode, byteCount)
            .relayNode();
    if (relay == null) {
      sender.sendBulk(toNode, byteCount, onArrival);
    } else {
      sender.sendBulk(
          relay, byteCount, () -> cluster.getNode(relay).sendBulk(toNode, byteCount, onArrival));
    }
  }

  private void recordProgress(
      Stage stage, StageProgress.State state, WorkEstimate.Work work, double executionSeconds) {
    getMonitor(stage)
        .recordProgress(
            getNowSeconds(),
            trackedStages.get(stage.id()),
            new StageProgress(
                state,
                Math.round(work.rowCount()),
                Math.round(work.byteCount()),
                0,
                0,
                executionSeconds,
                0));
  }

  private SiteMonitor getMonitor(Stage stage) {
    return cluster.getNode(stage.site().node()).getSite(stage.site()).monitor();
  }

  private double getNowSeconds() {
    return cluster.getEvents().getNowSeconds();
  }
}

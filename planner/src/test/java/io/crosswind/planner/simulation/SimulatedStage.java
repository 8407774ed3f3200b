package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.Route;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One dispatched stage: runs its true work at its site, and sends its output where it is needed.
 */
final class SimulatedStage {
  private record Output(Projection projection, String targetNode) {}

  private final SimulatedCluster cluster;
  private final Stage stage;
  private final WorkEstimate.Work work;
  private final Consumer<StageProgress> onProgress;
  private final CompletableFuture<SiteMonitor.TrackedStage> tracking = new CompletableFuture<>();
  private final CompletableFuture<Boolean> finish = new CompletableFuture<>();
  private final Map<Output, CompletableFuture<Boolean>> deliveries = new LinkedHashMap<>();
  private double startSeconds;
  private boolean isCancelled;

  /** {@code onProgress} runs at the stage's node. */
  SimulatedStage(
      SimulatedCluster cluster,
      Stage stage,
      WorkEstimate.Work work,
      Consumer<StageProgress> onProgress) {
    this.cluster = cluster;
    this.stage = stage;
    this.work = work;
    this.onProgress = onProgress;
  }

  Stage getStage() {
    return stage;
  }

  /** Receives the stage at its node. It runs once {@code inputs} is complete. */
  void start(CompletableFuture<?> inputs) {
    tracking.complete(getMonitor().addStage(getNowSeconds(), stage.work()));
    var _ =
        inputs.thenRun(
            () -> cluster.getSite(stage.site()).runStage(work.cpuSeconds(), this::continueRun));
  }

  void cancel() {
    isCancelled = true;
    var _ = tracking.thenRun(() -> recordProgress(StageProgress.State.CANCELLED, 0));
  }

  /** Returns the arrival of the output at {@code targetNode}. It is sent once for each node. */
  CompletableFuture<Boolean> requestOutput(
      String coordinator, Projection projection, String targetNode) {
    return deliveries.computeIfAbsent(
        new Output(projection, targetNode),
        output -> {
          var delivery = new CompletableFuture<Boolean>();
          cluster.sendControl(
              coordinator,
              stage.site().node(),
              () -> {
                var _ = finish.thenRun(() -> sendOutput(output, () -> delivery.complete(true)));
              });
          return delivery;
        });
  }

  List<ExecutionProgress.Transfer> listTransfers() {
    List<ExecutionProgress.Transfer> transfers = new ArrayList<>();
    deliveries.forEach((output, delivery) ->
        transfers.add(
            new ExecutionProgress.Transfer(
                output.projection(), output.targetNode(), 0, delivery.isDone())));
    return transfers;
  }

  /** Reports that {@code fraction} of the work is done, and returns whether the rest is needed. */
  private boolean continueRun(double fraction) {
    if (isCancelled) {
      return false;
    }
    startSeconds = fraction == 0 ? getNowSeconds() : startSeconds;
    recordProgress(
        fraction < 1 ? StageProgress.State.RUNNING : StageProgress.State.FINISHED, fraction);
    if (fraction == 1) {
      double delaySeconds =
          stage.site() instanceof Site.Server ? SimulatedCluster.SERVER_PATH.roundTripSeconds() : 0;
      cluster.getEvents().scheduleAfter(delaySeconds, () -> finish.complete(true));
    }
    return true;
  }

  private void sendOutput(Output output, Runnable onArrival) {
    String fromNode = stage.site().node();
    String toNode = output.targetNode();
    if (fromNode.equals(toNode)) {
      onArrival.run();
      return;
    }
    SimulatedNode sender = cluster.getNode(fromNode);
    double byteCount =
        100
            + work.byteCount()
                * ClusterState.DEFAULT_COMPRESSION_RATIO
                * output.projection().columns().size()
                / Math.max(1, stage.columnCount());
    String relay =
        Route.chooseRoute(sender.getCostModel().getState(), fromNode, toNode, byteCount)
            .relayNode();
    if (relay == null) {
      sender.sendBulk(toNode, byteCount, onArrival);
    } else {
      sender.sendBulk(
          relay, byteCount, () -> cluster.getNode(relay).sendBulk(toNode, byteCount, onArrival));
    }
  }

  private void recordProgress(StageProgress.State state, double fraction) {
    var progress =
        new StageProgress(
            state,
            Math.round(fraction * work.rowCount()),
            Math.round(fraction * work.byteCount()),
            0,
            0,
            getNowSeconds() - startSeconds,
            0);
    getMonitor().recordProgress(getNowSeconds(), tracking.join(), progress);
    onProgress.accept(
        progress.withAttainedSeconds(getMonitor().getAttainedService(tracking.join())));
  }

  private SiteMonitor getMonitor() {
    return cluster.getNode(stage.site().node()).getSite(stage.site()).monitor();
  }

  private double getNowSeconds() {
    return cluster.getEvents().getNowSeconds();
  }
}

package io.crosswind.server.admission;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.telemetry.ClusterStatus;
import io.crosswind.server.telemetry.StageTracker;
import io.crosswind.server.telemetry.Telemetry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Reports the cluster that a test builds, with every reserved stage added to its site's backlog.
 */
final class FixedTelemetry implements Telemetry {
  final ClusterState.Builder cluster = ClusterState.builder().setCompressionRatio(1);
  final List<Stage> reservedStages = new CopyOnWriteArrayList<>();
  boolean isCpuSaturated;
  double backlogFactor = 1;

  @Override
  public ClusterState getRecentState() {
    return cluster.build();
  }

  @Override
  public ClusterCostModel getCostModel() {
    ClusterState state = cluster.build();
    Map<String, ClusterState.ServerState> servers = new LinkedHashMap<>(state.servers());
    for (Stage stage : reservedStages) {
      servers.computeIfPresent(
          stage.site().getName(),
          (_, server) ->
              new ClusterState.ServerState(
                  server.site(),
                  server.region(),
                  server
                      .load()
                      .withBacklog(
                          server
                              .load()
                              .backlog()
                              .addBacklog(
                                  Backlog.of(
                                      1,
                                      server.load().computeSlotSeconds(stage.work().expected())))),
                  server.path()));
    }
    ClusterState.Builder loaded = ClusterState.builder();
    servers
        .values()
        .forEach(each -> loaded.addServer(each.site(), each.region(), each.load(), each.path()));
    return new ClusterCostModel("us", state.withServers(loaded.build().servers()), new WorkModel());
  }

  @Override
  public StageReservation reserveStage(Stage stage) {
    reservedStages.add(stage);
    return () -> reservedStages.remove(stage);
  }

  @Override
  public double getBacklogFactor(Site.Server server) {
    return backlogFactor;
  }

  @Override
  public boolean isCpuSaturated() {
    return isCpuSaturated;
  }

  @Override
  public WorkModel getPrivateWorkModel(int key) {
    return new WorkModel();
  }

  @Override
  public long getChangeCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public StageTracker trackStage(Stage stage) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int chooseCompressionLevel(String toNode) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void recordCompression(long textByteCount, long wireByteCount) {}

  @Override
  public QueryEstimate estimateQuery(
      Prediction prediction, double elapsedSeconds, boolean isStored) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void recordStart(QueryEstimate estimate) {}

  @Override
  public void addDeferredQueries(int countChange) {}

  @Override
  public void recordCommit(double seconds) {}

  @Override
  public void recordWork(List<WorkModel.Sample> samples) {}

  @Override
  public void recordQuery(QueryEstimate estimate, double actualSeconds) {}

  @Override
  public ClusterStatus getClusterStatus() {
    throw new UnsupportedOperationException();
  }
}

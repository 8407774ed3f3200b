package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.HerdRemedy;
import io.crosswind.server.source.ServerActivity;
import io.crosswind.server.source.SourceGateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The sites that this node measures: itself and the servers whose gateway it is. */
final class LocalSites {
  private final Supplier<ClusterConfig> config;
  private final SourceGateway gateway;
  private final WorkModel workModel;
  private final Consumer<WorkModel.ShapeEstimate> onWorkLearned;
  private final NodeMonitor node;
  private final Map<String, ServerMonitor> servers = new ConcurrentHashMap<>();
  private volatile Map<String, String> regionsByServer = Map.of();

  LocalSites(
      Supplier<ClusterConfig> config,
      SourceGateway gateway,
      WorkModel workModel,
      Consumer<WorkModel.ShapeEstimate> onWorkLearned) {
    this.config = config;
    this.gateway = gateway;
    this.workModel = workModel;
    this.onWorkLearned = onWorkLearned;
    node = new NodeMonitor(workModel, onWorkLearned);
  }

  StageTracker trackStage(Stage stage) {
    return switch (stage.site()) {
      case Site.Node _ -> node.trackStage(stage);
      case Site.Server site ->
          getServer(site.server())
              .trackStage(
                  stage,
                  (byteCount, seconds) ->
                      forEachServerOnPath(
                          site.server(), monitor -> monitor.recordTransfer(byteCount, seconds)));
    };
  }

  void pollServers() {
    Map<String, String> regions = new HashMap<>();
    config.get().listServers().forEach(server -> regions.put(server.name(), server.region()));
    List<ServerActivity> activities = gateway.listOwnedServers();
    regions
        .keySet()
        .retainAll(activities.stream().map(ServerActivity::server).collect(Collectors.toSet()));
    regionsByServer = regions;
    Map<String, Long> countsByRegion =
        regions.values().stream()
            .collect(Collectors.groupingBy(region -> region, Collectors.counting()));
    for (ServerActivity activity : activities) {
      getServer(activity.server())
          .takeSaturatedTransfer(activity.saturatedTransfer())
          .ifPresent(transfer ->
              forEachServerOnPath(
                  activity.server(), monitor -> monitor.recordSaturatedTransfer(transfer)));
      getServer(activity.server())
          .pollServer(activity, countsByRegion.getOrDefault(regions.get(activity.server()), 1L));
    }
  }

  void pollNode() {
    node.pollNode();
  }

  List<Report> listReports() {
    ClusterConfig currentConfig = config.get();
    double maxLagSeconds = (double) currentConfig.limits().maxReplicaLagMs() / 1000;
    List<Report> reports = new ArrayList<>();
    reports.add(node.createReport());
    for (ServerActivity activity : gateway.listOwnedServers()) {
      var report =
          (Report.ServerReport)
              getServer(activity.server())
                  .createReport(activity, maxLagSeconds, currentConfig.planner().liveCosts());
      reports.add(
          currentConfig.planner().herdRemedies().contains(HerdRemedy.DRAIN_RATE)
              ? DrainCalibration.calibrateReport(report, activity.drainSlowdown())
              : report);
    }
    return reports;
  }

  long getChangeCount() {
    return servers.values().stream().mapToLong(ServerMonitor::getChangeCount).sum();
  }

  private void forEachServerOnPath(String fromServer, Consumer<ServerMonitor> action) {
    Map<String, String> regions = regionsByServer;
    regions.forEach((server, region) -> {
      if (region.equals(regions.get(fromServer))) {
        action.accept(getServer(server));
      }
    });
  }

  private ServerMonitor getServer(String server) {
    return servers.computeIfAbsent(
        server,
        _ -> new ServerMonitor(server, gateway, new SiteMonitor(1, workModel, onWorkLearned)));
  }
}

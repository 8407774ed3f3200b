package io.crosswind.server.telemetry;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.LoadBalancingPolicy;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.source.ServerActivity;
import io.crosswind.server.source.SourceGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The sites that this node measures: itself and the servers whose gateway it is. */
final class LocalSites {
  private final Supplier<ClusterConfig> config;
  private final SourceGateway gateway;

  private final NodeMonitor node;
  private volatile LongSupplier spoolCapacity = () -> 0;
  private final Map<String, ServerMonitor> servers = new ConcurrentHashMap<>();
  private final Map<String, RegionPath> pathsByRegion = new ConcurrentHashMap<>();

  LocalSites(Supplier<ClusterConfig> config, SourceGateway gateway) {
    this.config = config;
    this.gateway = gateway;

    node = new NodeMonitor();
  }

  void setSpoolCapacity(LongSupplier capacity) {
    spoolCapacity = capacity;
  }

  void recordDeferral() {
    node.recordDeferral();
  }

  StageTracker trackStage(Stage stage) {
    return switch (stage.site()) {
      case Site.Node _ -> node.trackStage(stage);
      case Site.Server site -> getServer(site.server()).trackStage(stage);
    };
  }

  void pollServers(boolean isCpuSaturated) {
    Map<String, ServerActivity> activities =
        Maps.uniqueIndex(gateway.listOwnedServers(), ServerActivity::server);
    Multiset<String> serverRegions = HashMultiset.create();
    Multiset<String> statementRegions = HashMultiset.create();
    for (ServerConfig server : config.get().listServers()) {
      ServerActivity activity = activities.get(server.name());
      serverRegions.add(server.region());
      statementRegions.add(server.region(), activity == null ? 0 : activity.runningCount());
    }
    pathsByRegion.forEach((region, path) ->
        path.recordActivity(
            serverRegions.count(region), statementRegions.count(region), isCpuSaturated));
    activities.forEach((server, activity) -> getServer(server).pollServer(activity));
  }

  void pollNode() {
    node.pollNode();
  }

  List<Report> listReports() {
    ClusterConfig currentConfig = config.get();
    double maxLagSeconds = (double) currentConfig.limits().maxReplicaLagMs() / 1000;
    List<Report> reports = new ArrayList<>();
    reports.add(node.createReport(spoolCapacity.getAsLong()));
    for (ServerActivity activity : gateway.listOwnedServers()) {
      var report =
          (Report.ServerReport)
              getServer(activity.server())
                  .createReport(activity, maxLagSeconds, currentConfig.planner().liveCosts());
      reports.add(
          currentConfig.planner().loadBalancingPolicies().contains(LoadBalancingPolicy.DRAIN_RATE)
              ? DrainCalibration.calibrateReport(report, activity.drainRate())
              : report);
    }
    return reports;
  }

  long getChangeCount() {
    return servers.values().stream().mapToLong(ServerMonitor::getChangeCount).sum();
  }

  private RegionPath getPath(String server) {
    String region =
        config.get().listServers().stream()
            .filter(each -> each.name().equals(server))
            .map(ServerConfig::region)
            .findFirst()
            .orElse("");
    return pathsByRegion.computeIfAbsent(region, _ -> new RegionPath());
  }

  private ServerMonitor getServer(String server) {
    return servers.computeIfAbsent(
        server, _ -> new ServerMonitor(server, gateway, new SiteMonitor(1), getPath(server)));
  }
}

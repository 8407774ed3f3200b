package io.crosswind.server.telemetry;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.source.ServerActivity;
import io.crosswind.server.source.SourceGateway;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sites that this node measures: itself and the servers whose gateway it is. */
final class LocalSites {
  private final Supplier<ClusterConfig> config;
  private final SourceGateway gateway;

  private final NodeMonitor node;
  private volatile LongSupplier spoolCapacity = () -> 0;
  private final Map<String, ServerMonitor> servers = new ConcurrentHashMap<>();
  private final Map<String, RegionPath> pathsByRegion = new ConcurrentHashMap<>();

  // Used by the thread that polls.
  private final SetMultimap<String, String> endpointsByRegion = HashMultimap.create();
  private @Nullable ClusterConfig countedConfig;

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
    ClusterConfig currentConfig = config.get();
    Map<ServerConfig, ServerActivity> activities = new LinkedHashMap<>();
    gateway
        .mapReachability()
        .forEach((name, isReachable) -> {
          if (getServer(name).isPollDue(isReachable)) {
            currentConfig
                .findServer(name)
                .ifPresent(server ->
                    gateway
                        .findActivity(name)
                        .ifPresent(activity -> activities.put(server, activity)));
          }
        });
    Multiset<String> statementRegions = HashMultiset.create();
    activities.forEach(
        (server, activity) -> statementRegions.add(server.region(), activity.runningCount()));
    if (!currentConfig.equals(countedConfig)) {
      countedConfig = currentConfig;
      endpointsByRegion.clear();
      currentConfig
          .listServers()
          .forEach(server -> endpointsByRegion.put(server.region(), server.formatEndpoint()));
    }
    pathsByRegion.forEach((region, path) ->
        path.recordActivity(
            endpointsByRegion.get(region).size(), statementRegions.count(region), isCpuSaturated));
    activities.forEach(this::pollServer);
  }

  private void pollServer(ServerConfig server, ServerActivity activity) {
    ServerMonitor monitor = getServer(server.name());
    ServerMonitor.ProbeTarget target =
        gateway
            .findSession(server.name())
            .map(session ->
                new ServerMonitor.ProbeTarget(session.getInstance(), server.formatEndpoint()))
            .orElse(null);
    monitor.pollServer(activity, target, servers.values());
  }

  void pollNode() {
    node.pollNode();
  }

  List<Report> listReports() {
    ClusterConfig currentConfig = config.get();
    List<Report> reports = new ArrayList<>();
    reports.add(node.createReport(spoolCapacity.getAsLong()));
    for (String name : gateway.listOwnedServerNames()) {
      ServerMonitor monitor = getServer(name);
      monitor
          .findCachedReport()
          .or(() ->
              gateway
                  .findActivity(name)
                  .map(activity -> monitor.createReport(activity, currentConfig)))
          .ifPresent(reports::add);
    }
    return reports;
  }

  long getChangeCount() {
    return servers.values().stream().mapToLong(ServerMonitor::getChangeCount).sum();
  }

  private RegionPath getPath(String server) {
    String region = config.get().findServer(server).map(ServerConfig::region).orElse("");
    return pathsByRegion.computeIfAbsent(region, _ -> new RegionPath());
  }

  private ServerMonitor getServer(String server) {
    return servers.computeIfAbsent(
        server, _ -> new ServerMonitor(server, gateway, new SiteMonitor(1), getPath(server)));
  }
}

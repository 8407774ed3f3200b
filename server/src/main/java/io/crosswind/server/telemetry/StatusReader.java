package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.estimation.ClusterView;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.Report.LinkReport;
import io.crosswind.planner.estimation.Report.ServerReport;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.ServerConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Summarizes a {@link ClusterView} by region. The caller holds the view's lock. */
record StatusReader(ClusterView view, ClusterConfig config, Membership membership) {
  ClusterStatus readStatus() {
    double nowSeconds = MonotonicClock.readSeconds();
    Map<List<String>, ClusterStatus.LinkStatus> links = new LinkedHashMap<>();
    Map<List<String>, ClusterStatus.LinkStatus> deadNodeLinks = new LinkedHashMap<>();
    for (NodeConfig from : config.nodes()) {
      for (NodeConfig to : config.nodes()) {
        var target =
            membership.isAlive(from.id()) && membership.isAlive(to.id()) ? links : deadNodeLinks;
        view.findLink(from.id(), to.id())
            .ifPresent(received -> addNodeLink(target, from, to, received, nowSeconds));
      }
    }
    Set<List<String>> nodeLinkKeys = Set.copyOf(links.keySet());
    List<ClusterStatus.ServerStatus> servers = new ArrayList<>();
    for (ServerConfig server : config.listServers()) {
      Optional<String> gateway = membership.findGateway(server.name());
      ClusterView.Received<ServerReport> received =
          gateway.flatMap(node -> view.findServer(node, server.name())).orElse(null);
      servers.add(createServerStatus(server, gateway.orElse(null), received, nowSeconds));
      String gatewayRegion =
          gateway.flatMap(config::findNode).map(NodeConfig::region).orElse(server.region());
      // Where a region has no live node, the paths from its servers are the only measure of its
      // link.
      if (received != null
          && received.report().path().isUp()
          && !gatewayRegion.equals(server.region())
          && !nodeLinkKeys.contains(List.of(server.region(), gatewayRegion))) {
        addLink(
            links,
            server.region(),
            gatewayRegion,
            received.report().path(),
            servers.getLast().ageMs(),
            computeBandwidthAgeMs(
                gateway.orElseThrow(),
                received.report(),
                received.report().bandwidthAgeSeconds(),
                nowSeconds));
      }
    }
    Set<List<String>> liveKeys = Set.copyOf(links.keySet());
    deadNodeLinks.forEach((key, link) -> {
      if (!liveKeys.contains(key) && !liveKeys.contains(key.reversed())) {
        links.put(key, link);
      }
    });
    return new ClusterStatus(
        config.nodes().stream().map(this::createNodeStatus).toList(),
        List.copyOf(links.values()),
        servers);
  }

  private ClusterStatus.NodeStatus createNodeStatus(NodeConfig node) {
    String liveState = membership.isDraining(node.id()) ? "draining" : "alive";
    return new ClusterStatus.NodeStatus(
        node.id(), node.region(), membership.isAlive(node.id()) ? liveState : "dead");
  }

  private static ClusterStatus.ServerStatus createServerStatus(
      ServerConfig server,
      @Nullable String gateway,
      ClusterView.@Nullable Received<ServerReport> received,
      double nowSeconds) {
    if (received == null) {
      return new ClusterStatus.ServerStatus(
          server.name(),
          server.source(),
          server.region(),
          gateway,
          false,
          1,
          0,
          0,
          toMillis(nowSeconds));
    }
    ServerReport report = received.report();
    return new ClusterStatus.ServerStatus(
        server.name(),
        server.source(),
        server.region(),
        gateway,
        report.path().isUp(),
        roundDecimals(report.slowdown()),
        report.runningCount(),
        report.queuedCount(),
        toMillis(report.ageSeconds() + nowSeconds - received.receiveSeconds()));
  }

  private void addNodeLink(
      Map<List<String>, ClusterStatus.LinkStatus> links,
      NodeConfig from,
      NodeConfig to,
      ClusterView.Received<LinkReport> received,
      double nowSeconds) {
    addLink(
        links,
        from.region(),
        to.region(),
        received.report().link(),
        toMillis(received.report().ageSeconds() + nowSeconds - received.receiveSeconds()),
        computeBandwidthAgeMs(
            from.id(), received.report(), received.report().bandwidthAgeSeconds(), nowSeconds));
  }

  private @Nullable Long computeBandwidthAgeMs(
      String fromNode, Report report, float reportedAgeSeconds, double nowSeconds) {
    return Float.isFinite(reportedAgeSeconds)
        ? Long.valueOf(
            toMillis(reportedAgeSeconds + nowSeconds - view.getArrivalSeconds(fromNode, report)))
        : null;
  }

  /**
   * Of several measurements of one region pair, prefers one that is up, then measured, then new.
   */
  private static void addLink(
      Map<List<String>, ClusterStatus.LinkStatus> links,
      String fromRegion,
      String toRegion,
      LinkState link,
      long ageMs,
      @Nullable Long bandwidthAgeMs) {
    var status =
        new ClusterStatus.LinkStatus(
            fromRegion,
            toRegion,
            roundDecimals(link.roundTripSeconds() * 1000),
            link.isUp() ? roundDecimals(link.bytesPerSecond() * 8 / 1e6) : 0,
            roundDecimals(link.lossRate()),
            ageMs,
            bandwidthAgeMs);
    links.merge(
        List.of(fromRegion, toRegion),
        status,
        BinaryOperator.minBy(
            Comparator.comparing((ClusterStatus.LinkStatus each) -> each.mbitS() == 0)
                .thenComparing(each -> each.bandwidthAgeMs() == null)
                .thenComparingLong(ClusterStatus.LinkStatus::ageMs)));
  }

  private static long toMillis(double seconds) {
    return Math.round(seconds * 1000);
  }

  private static double roundDecimals(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}

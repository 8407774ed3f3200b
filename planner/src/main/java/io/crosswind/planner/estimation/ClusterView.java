package io.crosswind.planner.estimation;

import com.google.common.collect.Sets;
import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.ClusterState.ServerState;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadForecast;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.StorageState;
import io.crosswind.planner.estimation.Report.LinkReport;
import io.crosswind.planner.estimation.Report.NodeReport;
import io.crosswind.planner.estimation.Report.ServerReport;
import io.crosswind.planner.plan.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest report on each node, link and server, from which one node builds its cluster state.
 */
public final class ClusterView {
  /**
   * A backlog is reported whenever it changes, so only a silent gateway's backlog gets this old.
   */
  private static final double MAX_BACKLOG_AGE_SECONDS = 30;

  /** Covers a gateway's failover, and the first measurement of the new path under load. */
  private static final double MAX_INHERITED_RATE_AGE_SECONDS = 15;

  private static final LoadState UNMEASURED_LOAD = LoadState.of(1, 4, 1);
  private static final LinkState UNMEASURED_PATH = LinkState.of(0.002, 1e8);

  /** A report and when its sender last confirmed it. */
  public record Received<R extends Report>(R report, double receiveSeconds) {}

  private record ReportKey(String fromNode, Class<?> type, String subject) {
    ReportKey(String fromNode, Report report) {
      this(fromNode, report.getClass(), report.getSubject());
    }
  }

  /** A server that has a live gateway. */
  public record ServerPlacement(Site.Server site, String region) {}

  private record ServerKey(String gatewayNode, String server) {}

  private final Map<String, NodeReport> nodes = new HashMap<>();
  private final Map<String, Map<String, LinkReport>> links = new HashMap<>();
  private final Map<ServerKey, ServerReport> servers = new HashMap<>();
  private final Map<String, Double> updateSecondsByNode = new HashMap<>();
  private final Map<ReportKey, Double> arrivalSecondsByReport = new HashMap<>();
  private final Map<String, String> knownRegionsByNode = new HashMap<>();
  private final ReservationLedger reservations = new ReservationLedger();

  public ReservationLedger getReservations() {
    return reservations;
  }

  /** Applies a node's changed reports, which also confirms its others. */
  public void applyReports(double nowSeconds, String fromNode, List<Report> reports) {
    updateSecondsByNode.put(fromNode, nowSeconds);
    for (Report report : reports) {
      arrivalSecondsByReport.put(new ReportKey(fromNode, report), nowSeconds);
      applyReport(fromNode, report);
    }
  }

  /**
   * Returns when {@code report} itself arrived. Later messages confirm its values, not its ages.
   */
  public double getArrivalSeconds(String fromNode, Report report) {
    return arrivalSecondsByReport.getOrDefault(new ReportKey(fromNode, report), 0.0);
  }

  private <R extends Report> @Nullable Received<R> toReceived(String fromNode, @Nullable R report) {
    return report == null
        ? null
        : new Received<>(report, updateSecondsByNode.getOrDefault(fromNode, 0.0));
  }

  private void applyReport(String fromNode, Report report) {
    switch (report) {
      case NodeReport node -> nodes.put(fromNode, node);
      case LinkReport link ->
          links.computeIfAbsent(fromNode, _ -> new HashMap<>()).put(link.toNode(), link);
      case ServerReport server -> servers.put(new ServerKey(fromNode, server.server()), server);
    }
  }

  public Optional<Received<LinkReport>> findLink(String fromNode, String toNode) {
    return Optional.ofNullable(
        toReceived(fromNode, links.getOrDefault(fromNode, Map.of()).get(toNode)));
  }

  public Optional<Received<ServerReport>> findServer(String gatewayNode, String server) {
    return Optional.ofNullable(
        toReceived(gatewayNode, servers.get(new ServerKey(gatewayNode, server))));
  }

  /**
   * Returns the state of the given nodes and servers. Unreachable and lagging servers are left out,
   * unless their source has no other copy: the query then fails with the server's own error.
   *
   * @param regionsByNode the nodes that may run stages
   * @param isLoadIgnored whether every site counts as idle
   */
  public ClusterState.Builder buildState(
      double nowSeconds,
      Map<String, String> regionsByNode,
      List<ServerPlacement> placements,
      boolean isLoadIgnored) {
    ClusterState.Builder state = ClusterState.builder();
    regionsByNode.forEach((node, region) -> {
      Received<NodeReport> received = toReceived(node, nodes.get(node));
      LoadState load =
          received == null
              ? UNMEASURED_LOAD
              : expireBacklog(received.report().load(), nowSeconds - received.receiveSeconds());
      state.addNode(
          node,
          region,
          adjustLoad(nowSeconds, new Site.Node(node, 0), load, isLoadIgnored),
          received == null ? 0 : received.report().spoolByteCount());
    });
    links.forEach((fromNode, outgoingLinks) ->
        outgoingLinks.forEach((toNode, report) -> state.addLink(fromNode, toNode, report.link())));
    knownRegionsByNode.putAll(regionsByNode);
    listServerStates(nowSeconds, regionsByNode.keySet(), placements, isLoadIgnored)
        .forEach(state::addServer);
    return state;
  }

  /**
   * Returns the servers that {@link #buildState} would have. {@code placements} must have all or
   * none of a source's servers.
   */
  public List<ServerState> listServerStates(
      double nowSeconds,
      Set<String> availableNodes,
      List<ServerPlacement> placements,
      boolean isLoadIgnored) {
    List<ServerState> states = new ArrayList<>();
    Set<String> unavailableNodes = Sets.difference(knownRegionsByNode.keySet(), availableNodes);
    Set<String> usableSources = new HashSet<>();
    for (ServerPlacement placement : placements) {
      if (isUsable(placement.site())) {
        usableSources.add(placement.site().source());
      }
    }
    for (ServerPlacement placement : placements) {
      Site.Server site = placement.site();
      Received<ServerReport> received = findServer(site.node(), site.server()).orElse(null);
      if (received == null) {
        states.add(
            new ServerState(
                site,
                placement.region(),
                adjustLoad(nowSeconds, site, UNMEASURED_LOAD, isLoadIgnored),
                inheritLinkRate(nowSeconds, placement, UNMEASURED_PATH, unavailableNodes)));
      } else if (isUsable(site)
          || (!usableSources.contains(site.source()) && !received.report().isLagging())) {
        LoadState load =
            expireBacklog(received.report().load(), nowSeconds - received.receiveSeconds());
        states.add(
            new ServerState(
                site,
                placement.region(),
                adjustLoad(nowSeconds, site, load, isLoadIgnored),
                inheritLinkRate(nowSeconds, placement, received.report().path(), unavailableNodes),
                received.report().hasSerialSnapshots()));
      }
    }
    return states;
  }

  /**
   * After a failover to another region, no transfer has measured {@code path}. Its saturated rate
   * is then the highest that the {@code unavailableNodes} of the server's region last reported for
   * their links to the new gateway.
   */
  private LinkState inheritLinkRate(
      double nowSeconds, ServerPlacement placement, LinkState path, Set<String> unavailableNodes) {
    String gateway = placement.site().node();
    if (path.saturatedBytesPerSecond() > 0
        || placement.region().equals(knownRegionsByNode.get(gateway))) {
      return path;
    }
    return unavailableNodes.stream()
        .filter(node -> placement.region().equals(knownRegionsByNode.get(node)))
        .flatMap(node -> findLink(node, gateway).stream())
        .filter(received -> nowSeconds - received.receiveSeconds() < MAX_INHERITED_RATE_AGE_SECONDS)
        .map(received -> received.report().link())
        .filter(LinkState::isUp)
        .map(LinkState::bytesPerSecond)
        .max(Double::compare)
        .map(path::withSaturatedRate)
        .orElse(path);
  }

  private boolean isUsable(Site.Server site) {
    Received<ServerReport> received = findServer(site.node(), site.server()).orElse(null);
    return received == null || (received.report().path().isUp() && !received.report().isLagging());
  }

  private LoadState adjustLoad(double nowSeconds, Site site, LoadState load, boolean isIgnored) {
    return isIgnored
        ? LoadState.of(load.coreCount(), load.slotCount(), 1)
            .withStorageAndForecast(
                new StorageState(
                    0,
                    1,
                    0,
                    load.storage()
                        .disk()
                        .withScans(
                            new DiskState.Scans(
                                List.of(), 1, load.storage().disk().scans().maxChunkCount(), 0))),
                LoadForecast.CONSTANT)
        : reservations.addReservedWork(nowSeconds, site, load);
  }

  private static LoadState expireBacklog(LoadState load, double ageSeconds) {
    return ageSeconds > MAX_BACKLOG_AGE_SECONDS ? load.withBacklog(Backlog.EMPTY) : load;
  }
}

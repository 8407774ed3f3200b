package io.crosswind.server.cluster.gateway;

import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.config.ServerConfig;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses each server's gateway among the nodes of its region or, if none is available, those
 * nearest to it. A gateway stays while it is such a node and the servers are evenly spread.
 */
final class GatewayPlanner {
  private static final int RTT_TOLERANCE_MILLIS = 10;

  /** A region with more servers is not served over one link if others are nearly as short. */
  private static final int MAX_SINGLE_LINK_SERVER_COUNT = 4;

  private static final double MAX_SPREAD_RTT_RATIO = 1.5;
  private static final int UNKNOWN_RTT_MILLIS = 1_000_000;

  /**
   * A node that can be a gateway.
   *
   * @param isStable whether it has been up for long enough to take servers from a live gateway
   * @param serverReachability see {@code NodeStatus.Role}
   * @param connectedServers see {@code NodeStatus.Role}
   */
  record Candidate(
      String node,
      String region,
      boolean isStable,
      Map<String, Integer> regionRttMillis,
      Map<String, Boolean> serverReachability,
      Set<String> connectedServers) {
    Candidate withoutConnections() {
      return new Candidate(node, region, isStable, regionRttMillis, serverReachability, Set.of());
    }

    int getDistanceMillis(String serverRegion) {
      return region.equals(serverRegion)
          ? -RTT_TOLERANCE_MILLIS - 1
          : regionRttMillis.getOrDefault(serverRegion, UNKNOWN_RTT_MILLIS);
    }
  }

  private GatewayPlanner() {}

  /**
   * Returns {@code current} itself if nothing should change, and else the next version.
   *
   * @param busyServers those with work that a move would discard. They move only away from a node
   *     that cannot reach them.
   */
  static GatewayTable planGateways(
      GatewayTable current,
      List<ServerConfig> servers,
      List<Candidate> candidates,
      Set<String> busyServers) {
    if (candidates.isEmpty()) {
      return current;
    }
    Map<String, Integer> serverCounts = new HashMap<>();
    current
        .assignments()
        .values()
        .forEach(assignment -> serverCounts.merge(assignment.node(), 1, Integer::sum));
    Map<String, Long> regionServerCounts =
        servers.stream()
            .collect(Collectors.groupingBy(ServerConfig::region, Collectors.counting()));
    Map<String, GatewayTable.Assignment> assignments = new TreeMap<>();
    for (ServerConfig server : servers) {
      GatewayTable.Assignment assignment = current.assignments().get(server.name());
      String oldNode = assignment == null ? "" : assignment.node();
      serverCounts.merge(oldNode, -1, Integer::sum);
      List<Candidate> connected = listConnectedCandidates(server.name(), oldNode, candidates);
      boolean isCutOff = containsNode(candidates, oldNode) && !containsNode(connected, oldNode);
      String node =
          busyServers.contains(server.name()) && !isCutOff
              ? oldNode
              : chooseNode(
                  server.region(),
                  regionServerCounts.getOrDefault(server.region(), 0L)
                      > MAX_SINGLE_LINK_SERVER_COUNT,
                  oldNode,
                  preferStandbys(server.name(), oldNode, connected),
                  serverCounts);
      serverCounts.merge(node, 1, Integer::sum);
      assignments.put(
          server.name(),
          assignment != null && node.equals(oldNode)
              ? assignment
              : new GatewayTable.Assignment(node, current.version() + 1));
    }
    return assignments.equals(current.assignments())
        ? current
        : new GatewayTable(current.version() + 1, assignments);
  }

  /**
   * Returns each server's next gateway: the node to which it is about to move, or else the one that
   * would replace its gateway. A server has none if its gateway is the only candidate.
   */
  static Map<String, String> planStandbys(
      GatewayTable current, List<ServerConfig> servers, List<Candidate> candidates) {
    // The choice must not depend on its own effect, or a standby would never give way.
    List<Candidate> unconnected = candidates.stream().map(Candidate::withoutConnections).toList();
    Map<String, String> standbys = new HashMap<>();
    GatewayTable ideal = planGateways(current, servers, unconnected, Set.of());
    Map<String, GatewayTable> tablesByFailedNode = new HashMap<>();
    current
        .assignments()
        .forEach((server, assignment) -> {
          String gateway = assignment.node();
          GatewayTable.Assignment next = ideal.assignments().get(server);
          if (assignment.equals(next)) {
            next =
                tablesByFailedNode
                    .computeIfAbsent(
                        gateway,
                        _ ->
                            planGateways(
                                current,
                                servers,
                                unconnected.stream()
                                    .filter(each -> !each.node().equals(gateway))
                                    .toList(),
                                Set.of()))
                    .assignments()
                    .get(server);
          }
          if (next != null && !next.node().equals(gateway)) {
            standbys.put(server, next.node());
          }
        });
    return standbys;
  }

  /** A server that has lost its gateway goes to a node that is logged in already. */
  private static List<Candidate> preferStandbys(
      String server, String oldNode, List<Candidate> candidates) {
    if (containsNode(candidates, oldNode)) {
      return candidates;
    }
    List<Candidate> standbys =
        candidates.stream().filter(each -> each.connectedServers().contains(server)).toList();
    return standbys.isEmpty() ? candidates : standbys;
  }

  /**
   * While any node fails to reach the server, it goes only to a node that has reached it. If none
   * has, the server itself is down, and any node will do.
   */
  private static List<Candidate> listConnectedCandidates(
      String server, String oldNode, List<Candidate> candidates) {
    if (candidates.stream()
        .allMatch(candidate -> candidate.serverReachability().getOrDefault(server, true))) {
      return candidates;
    }
    List<Candidate> connected =
        candidates.stream()
            .filter(candidate ->
                candidate
                    .serverReachability()
                    .getOrDefault(server, candidate.node().equals(oldNode)))
            .toList();
    if (!connected.isEmpty()) {
      return connected;
    }
    return containsNode(candidates, oldNode)
        ? candidates.stream().filter(candidate -> candidate.node().equals(oldNode)).toList()
        : candidates;
  }

  private static boolean containsNode(List<Candidate> candidates, String node) {
    return candidates.stream().anyMatch(candidate -> candidate.node().equals(node));
  }

  private static String chooseNode(
      String region,
      boolean shouldSpread,
      String oldNode,
      List<Candidate> candidates,
      Map<String, Integer> serverCounts) {
    boolean isOldNodeAvailable = containsNode(candidates, oldNode);
    List<Candidate> eligible =
        candidates.stream()
            .filter(candidate ->
                !isOldNodeAvailable || candidate.isStable() || candidate.node().equals(oldNode))
            .toList();
    int minDistanceMillis =
        eligible.stream()
            .mapToInt(candidate -> candidate.getDistanceMillis(region))
            .min()
            .orElseThrow();
    double maxDistanceMillis =
        Math.max(
            minDistanceMillis + RTT_TOLERANCE_MILLIS,
            shouldSpread ? minDistanceMillis * MAX_SPREAD_RTT_RATIO : minDistanceMillis);
    return eligible.stream()
        .filter(candidate -> candidate.getDistanceMillis(region) <= maxDistanceMillis)
        .map(Candidate::node)
        .min(
            Comparator.<String>comparingInt(node -> serverCounts.getOrDefault(node, 0))
                .thenComparing(node -> !node.equals(oldNode)))
        .orElseThrow();
  }
}

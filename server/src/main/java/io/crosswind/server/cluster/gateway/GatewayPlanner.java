package io.crosswind.server.cluster.gateway;

import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.config.ServerConfig;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses each server's gateway among the nodes of its region or, if none is available, those
 * nearest to it. A gateway stays while it is such a node and the servers are evenly spread.
 */
final class GatewayPlanner {
  private static final int RTT_TOLERANCE_MILLIS = 10;
  private static final int UNKNOWN_RTT_MILLIS = 1_000_000;

  /**
   * A node that can be a gateway.
   *
   * @param isStable whether it has been up for long enough to take servers from a live gateway
   * @param serverReachability see {@code NodeStatus.Role}
   */
  record Candidate(
      String node,
      String region,
      boolean isStable,
      Map<String, Integer> regionRttMillis,
      Map<String, Boolean> serverReachability) {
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
              : chooseNode(server.region(), oldNode, connected, serverCounts);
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
    return eligible.stream()
        .filter(candidate ->
            candidate.getDistanceMillis(region) <= minDistanceMillis + RTT_TOLERANCE_MILLIS)
        .map(Candidate::node)
        .min(
            Comparator.<String>comparingInt(node -> serverCounts.getOrDefault(node, 0))
                .thenComparing(node -> !node.equals(oldNode)))
        .orElseThrow();
  }
}

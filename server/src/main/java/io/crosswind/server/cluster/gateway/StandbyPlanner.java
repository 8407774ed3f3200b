package io.crosswind.server.cluster.gateway;

import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.querylog.LeaderTasks;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the servers for which this node is the standby gateway. Each node derives that from the
 * gossip, so it costs no commit. If two nodes disagree, the connection budget admits one of them.
 * Used by one thread.
 */
public final class StandbyPlanner {
  /** A node that rejoins the cluster misses some nodes at first, and must not log in for them. */
  private static final Duration MIN_VIEW_AGE = Duration.ofMillis(700);

  private record Inputs(
      GatewayTable table, List<ServerConfig> servers, List<GatewayPlanner.Candidate> candidates) {}

  private final GossipMembership membership;
  private @Nullable Inputs lastInputs;
  private long changeNanos;
  private Map<String, String> standbysByServer = Map.of();

  public StandbyPlanner(GossipMembership membership) {
    this.membership = membership;
  }

  public void updateStandbys() {
    if (!membership.isViewComplete(LeaderTasks.STARTUP_TIMEOUT)) {
      return;
    }
    var inputs =
        new Inputs(
            membership.getGateways().getTable(),
            membership.getConfig().listServers(),
            membership.listAvailableNodes().stream()
                .map(node -> GatewayAssigner.createCandidate(membership, node, true))
                .toList());
    if (!inputs.equals(lastInputs)) {
      lastInputs = inputs;
      changeNanos = System.nanoTime();
      standbysByServer =
          inputs.servers().stream()
                  .map(ServerConfig::name)
                  .noneMatch(membership::allowsStandbyGateway)
              ? Map.of()
              : GatewayPlanner.planStandbys(inputs.table(), inputs.servers(), inputs.candidates());
    }
    boolean isViewSettled =
        System.nanoTime() - changeNanos > MIN_VIEW_AGE.toNanos()
            && membership.findLeader().isPresent();
    Set<String> servers =
        standbysByServer.keySet().stream()
            .filter(server -> membership.getLocalNode().equals(standbysByServer.get(server)))
            .filter(membership::allowsStandbyGateway)
            .filter(server ->
                membership.isStandbyGateway(server)
                    || (isViewSettled && hasConnectedGateway(server)))
            .collect(Collectors.toSet());
    membership.setStandbyServers(servers);
  }

  /** The gateway logs in first, in case the server has few free connections. */
  private boolean hasConnectedGateway(String server) {
    return membership
        .findGateway(server)
        .filter(gateway -> membership.isConnected(gateway, server))
        .isPresent();
  }
}

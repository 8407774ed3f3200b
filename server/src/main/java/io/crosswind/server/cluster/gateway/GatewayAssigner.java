package io.crosswind.server.cluster.gateway;

import io.crosswind.server.cluster.gateway.GatewayMovePolicy.Condition;
import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.NodeStatus;
import io.crosswind.server.cluster.querylog.ClusterState;
import io.crosswind.server.cluster.querylog.Command;
import io.crosswind.server.cluster.querylog.LeaderTasks;
import io.crosswind.server.cluster.querylog.LogService;
import io.crosswind.server.config.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, keeps each server at a node that can serve it. Used by one thread. */
public final class GatewayAssigner {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayAssigner.class);

  private final ClusterState state;
  private final GossipMembership membership;
  private final LogService log;
  private final GatewayMovePolicy policy =
      new GatewayMovePolicy(new MembershipView(), System::nanoTime);

  public GatewayAssigner(ClusterState state, GossipMembership membership, LogService log) {
    this.state = state;
    this.membership = membership;
    this.log = log;
  }

  public void assignGateways() {
    if (!membership.isViewComplete(LeaderTasks.STARTUP_TIMEOUT)) {
      return;
    }
    List<GatewayPlanner.Candidate> candidates =
        membership.listAvailableNodes().stream()
            .filter(node -> !membership.isImpaired(node.id()))
            .map(node ->
                createCandidate(
                    membership,
                    node,
                    membership.hasBeenHealthyFor(node.id(), LeaderTasks.MIN_STABLE_UPTIME)))
            .toList();
    GatewayTable current = state.getGateways();
    GatewayTable next = policy.planMoves(current, membership.getConfig().listServers(), candidates);
    if (next.version() != current.version()
        && log.commitCommand(new Command.AssignGateways(next)).isAccepted()) {
      LOGGER.info(
          "gateway epoch {} assigns {} servers",
          next.version(),
          next.assignments().values().stream()
              .filter(assignment -> assignment.epoch() == next.version())
              .count());
    }
  }

  static GatewayPlanner.Candidate createCandidate(
      GossipMembership membership, NodeConfig node, boolean isStable) {
    Optional<NodeStatus> status = membership.findStatus(node.id());
    return new GatewayPlanner.Candidate(
        node.id(),
        node.region(),
        isStable,
        status.map(NodeStatus::regionRttMillis).orElse(Map.of()),
        status.map(known -> known.role().serverReachability()).orElse(Map.of()),
        status.map(known -> known.role().connectedServers()).orElse(Set.of()));
  }

  private final class MembershipView implements GatewayMovePolicy.ClusterView {
    @Override
    public Condition getCondition(String node) {
      if (membership.isDraining(node)) {
        // The local node's published status can trail its drain.
        return membership
                .findStatus(node)
                .filter(status -> status.role().isStopping() || !status.role().isDraining())
                .isPresent()
            ? Condition.STOPPING
            : Condition.FAULTY;
      }
      if (!membership.isAlive(node)) {
        return Condition.DOWN;
      }
      return membership.isImpaired(node) ? Condition.IMPAIRED : Condition.HEALTHY;
    }

    @Override
    public boolean allowsStandbyGateway(String server) {
      return membership.allowsStandbyGateway(server);
    }

    @Override
    public boolean isConnected(String node, String server) {
      return membership.isConnected(node, server);
    }

    @Override
    public Optional<Long> findSnapshotStartNanos(String node, String server) {
      return membership.findSnapshotStartNanos(node, server);
    }

    @Override
    public boolean isWorthWaitingFor(String node, long workStartNanos) {
      return membership.isWorthWaitingFor(node, workStartNanos);
    }

    @Override
    public Duration getDrainTimeout() {
      return Duration.ofMillis(membership.getConfig().limits().drainTimeoutMs());
    }
  }
}

package io.crosswind.server.cluster.gateway;

import com.google.common.collect.Maps;
import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.NodeStatus;
import io.crosswind.server.cluster.querylog.ClusterState;
import io.crosswind.server.cluster.querylog.Command;
import io.crosswind.server.cluster.querylog.LeaderTasks;
import io.crosswind.server.cluster.querylog.LogService;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, keeps each server at a node that can serve it. Used by one thread. */
public final class GatewayAssigner {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayAssigner.class);

  /** A move may discard a snapshot that is younger than this. */
  private static final Duration MAX_DISCARDED_SNAPSHOT_AGE = Duration.ofSeconds(1);

  /** A server that always has long statements goes to its best gateway after this long. */
  private static final Duration MAX_MOVE_DELAY = Duration.ofMinutes(30);

  /** How long a move from a healthy gateway waits for the successor to log in. */
  private static final Duration MAX_LOGIN_DELAY = Duration.ofSeconds(3);

  /** A reported age is up to this old when it arrives. */
  private static final Duration SNAPSHOT_AGE_TOLERANCE = Duration.ofMillis(300);

  private final ClusterState state;
  private final GossipMembership membership;
  private final LogService log;
  private final Map<String, Long> moveDueNanos = new HashMap<>();
  private final Map<String, Long> drainStartNanos = new HashMap<>();

  /** The inputs of the last plan, if it moved no server. */
  private List<Object> settledInputs = List.of();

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
    drainStartNanos.keySet().removeIf(node -> !membership.isDraining(node));
    List<ServerConfig> servers = membership.getConfig().listServers();
    GatewayTable current = state.getGateways();
    List<Object> inputs = List.of(current, servers, candidates);
    if (inputs.equals(settledInputs)) {
      return;
    }
    GatewayTable ideal = GatewayPlanner.planGateways(current, servers, candidates, Set.of());
    settledInputs = ideal.version() == current.version() ? inputs : List.of();
    Set<String> movingServers =
        Maps.difference(current.assignments(), ideal.assignments()).entriesDiffering().keySet();
    moveDueNanos.keySet().retainAll(movingServers);
    if (ideal.version() == current.version()) {
      return;
    }
    Set<String> busyServers =
        movingServers.stream()
            .filter(server ->
                mustStay(
                    server,
                    Objects.requireNonNull(current.assignments().get(server)).node(),
                    Objects.requireNonNull(ideal.assignments().get(server)).node()))
            .collect(Collectors.toSet());
    GatewayTable next = GatewayPlanner.planGateways(current, servers, candidates, busyServers);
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

  /**
   * A move to a standby gateway ends no snapshot, so a suspicion suffices for it. Any other move
   * can fail a query, and is not made on a suspicion.
   */
  private boolean mustStay(String server, String gateway, String successor) {
    boolean isSuccessorConnected =
        membership.allowsStandbyGateway(server) && membership.isConnected(successor, server);
    if (!membership.isAlive(gateway) || membership.isDraining(gateway)) {
      return !isSuccessorConnected && isBusy(server, gateway);
    }
    if (membership.isImpaired(gateway)) {
      return !isSuccessorConnected;
    }
    long dueNanos = moveDueNanos.computeIfAbsent(server, _ -> System.nanoTime());
    return isBusy(server, gateway)
        || (membership.allowsStandbyGateway(server)
            && !isSuccessorConnected
            && System.nanoTime() - dueNanos < MAX_LOGIN_DELAY.toNanos());
  }

  /**
   * A new gateway ends the old one's snapshots, so a move waits for those that can still be used.
   */
  private boolean isBusy(String server, String gateway) {
    long nowNanos = System.nanoTime();
    if (membership.isDraining(gateway)) {
      // Short statements from after the drain began would keep the server here until the node
      // exits.
      long drainNanos = drainStartNanos.computeIfAbsent(gateway, _ -> nowNanos);
      return membership
              .findStatus(gateway)
              .filter(status -> status.role().isStopping() || !status.role().isDraining())
              .isPresent()
          && nowNanos - drainNanos
              < TimeUnit.MILLISECONDS.toNanos(membership.getConfig().limits().drainTimeoutMs())
          && membership
              .findSnapshotStartNanos(gateway, server)
              .filter(startNanos ->
                  startNanos - drainNanos < SNAPSHOT_AGE_TOLERANCE.toNanos()
                      || nowNanos - startNanos > MAX_DISCARDED_SNAPSHOT_AGE.toNanos())
              .isPresent();
    }
    long dueNanos = moveDueNanos.computeIfAbsent(server, _ -> nowNanos);
    return membership
        .findSnapshotStartNanos(gateway, server)
        .filter(startNanos ->
            membership.isAlive(gateway)
                ? nowNanos - startNanos > MAX_DISCARDED_SNAPSHOT_AGE.toNanos()
                    && nowNanos - dueNanos < MAX_MOVE_DELAY.toNanos()
                : membership.isWorthWaitingFor(gateway, startNanos))
        .isPresent();
  }
}

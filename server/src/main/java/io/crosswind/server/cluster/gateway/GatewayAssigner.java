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

  /** How long a node that is shutting down waits for its work. */
  private static final Duration MAX_DRAIN_DELAY = Duration.ofSeconds(20);

  /** A reported age is up to this old when it arrives. */
  private static final Duration SNAPSHOT_AGE_TOLERANCE = Duration.ofMillis(300);

  private final ClusterState state;
  private final GossipMembership membership;
  private final LogService log;
  private final Map<String, Long> moveDueNanos = new HashMap<>();
  private final Map<String, Long> drainStartNanos = new HashMap<>();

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
        membership.listAvailableNodes().stream().map(this::createCandidate).toList();
    drainStartNanos.keySet().removeIf(node -> !membership.isDraining(node));
    List<ServerConfig> servers = membership.getConfig().listServers();
    GatewayTable current = state.getGateways();
    GatewayTable ideal = GatewayPlanner.planGateways(current, servers, candidates, Set.of());
    Set<String> movingServers =
        Maps.difference(current.assignments(), ideal.assignments()).entriesDiffering().keySet();
    moveDueNanos.keySet().retainAll(movingServers);
    if (ideal.version() == current.version()) {
      return;
    }
    Set<String> busyServers =
        movingServers.stream()
            .filter(server ->
                isBusy(server, Objects.requireNonNull(current.assignments().get(server)).node()))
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

  private GatewayPlanner.Candidate createCandidate(NodeConfig node) {
    Optional<NodeStatus> status = membership.findStatus(node.id());
    return new GatewayPlanner.Candidate(
        node.id(),
        node.region(),
        membership.hasBeenAliveFor(node.id(), LeaderTasks.MIN_STABLE_UPTIME),
        status.map(NodeStatus::regionRttMillis).orElse(Map.of()),
        status.map(known -> known.role().serverReachability()).orElse(Map.of()));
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
          && nowNanos - drainNanos < MAX_DRAIN_DELAY.toNanos()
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

package io.crosswind.server.cluster.gateway;

import com.google.common.collect.Maps;
import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Decides when a server moves to the gateway that {@link GatewayPlanner} prefers. A state machine
 * without I/O. Not thread-safe.
 */
final class GatewayMovePolicy {
  /** A move may discard a snapshot that is younger than this. */
  private static final Duration MAX_DISCARDED_SNAPSHOT_AGE = Duration.ofSeconds(1);

  /** A server that always has long statements goes to its best gateway after this long. */
  private static final Duration MAX_MOVE_DELAY = Duration.ofMinutes(30);

  /** How long a move from a healthy gateway waits for the successor to log in. */
  private static final Duration MAX_LOGIN_DELAY = Duration.ofSeconds(3);

  /** A reported age is up to this old when it arrives. */
  private static final Duration SNAPSHOT_AGE_TOLERANCE = Duration.ofMillis(300);

  /** What the leader knows of a node. The first constant that applies is its condition. */
  enum Condition {
    /** It shuts down, and finishes its work until the drain timeout. */
    STOPPING,
    /** It drains because of a fault, and its work cannot be expected to finish. */
    FAULTY,
    DOWN,
    /** It is suspected or slow, which can be a wrong verdict. */
    IMPAIRED,
    HEALTHY
  }

  /** See {@code Membership} and {@code GossipMembership}. */
  interface ClusterView {
    Condition getCondition(String node);

    boolean allowsStandbyGateway(String server);

    boolean isConnected(String node, String server);

    Optional<Long> findSnapshotStartNanos(String node, String server);

    boolean isWorthWaitingFor(String node, long workStartNanos);

    Duration getDrainTimeout();
  }

  private final ClusterView view;
  private final LongSupplier nanoClock;
  private final Map<String, Long> moveDueNanos = new HashMap<>();
  private final Map<String, Long> drainStartNanos = new HashMap<>();

  /** The inputs of the last plan, if it moved no server. */
  private List<Object> settledInputs = List.of();

  GatewayMovePolicy(ClusterView view, LongSupplier nanoClock) {
    this.view = view;
    this.nanoClock = nanoClock;
  }

  /** Returns {@code current} itself if no server should move now. */
  GatewayTable planMoves(
      GatewayTable current, List<ServerConfig> servers, List<GatewayPlanner.Candidate> candidates) {
    drainStartNanos.keySet().removeIf(node -> view.getCondition(node) != Condition.STOPPING);
    List<Object> inputs = List.of(current, servers, candidates);
    if (inputs.equals(settledInputs)) {
      return current;
    }
    GatewayTable ideal = GatewayPlanner.planGateways(current, servers, candidates, Set.of());
    settledInputs = ideal.version() == current.version() ? inputs : List.of();
    Set<String> movingServers =
        Maps.difference(current.assignments(), ideal.assignments()).entriesDiffering().keySet();
    moveDueNanos.keySet().retainAll(movingServers);
    if (ideal.version() == current.version()) {
      return current;
    }
    Set<String> busyServers =
        movingServers.stream()
            .filter(server ->
                mustStay(
                    server,
                    Objects.requireNonNull(current.assignments().get(server)).node(),
                    Objects.requireNonNull(ideal.assignments().get(server)).node()))
            .collect(Collectors.toSet());
    return GatewayPlanner.planGateways(current, servers, candidates, busyServers);
  }

  /**
   * A move to a standby gateway ends no snapshot, so a suspicion suffices for it. Any other move
   * can fail a query: it is not made on a suspicion, and waits for snapshots that are still usable.
   */
  private boolean mustStay(String server, String gateway, String successor) {
    boolean isSuccessorConnected =
        view.allowsStandbyGateway(server) && view.isConnected(successor, server);
    Optional<Long> snapshotStartNanos = view.findSnapshotStartNanos(gateway, server);
    long nowNanos = nanoClock.getAsLong();
    return switch (view.getCondition(gateway)) {
      case FAULTY -> false;
      case IMPAIRED -> !isSuccessorConnected;
      case DOWN ->
          !isSuccessorConnected
              && snapshotStartNanos
                  .filter(start -> view.isWorthWaitingFor(gateway, start))
                  .isPresent();
      case STOPPING -> {
        long drainNanos = drainStartNanos.computeIfAbsent(gateway, _ -> nowNanos);
        // Short statements from after the drain began would keep the server here until the exit.
        boolean isBusy =
            snapshotStartNanos
                .filter(
                    start -> start - drainNanos < SNAPSHOT_AGE_TOLERANCE.toNanos() || isOld(start))
                .isPresent();
        yield !isSuccessorConnected
            && nowNanos - drainNanos < view.getDrainTimeout().toNanos()
            && (isBusy || isLoginAwaited(server, drainNanos));
      }
      case HEALTHY -> {
        long dueNanos = moveDueNanos.computeIfAbsent(server, _ -> nowNanos);
        yield (snapshotStartNanos.filter(this::isOld).isPresent()
                && nowNanos - dueNanos < MAX_MOVE_DELAY.toNanos())
            || (!isSuccessorConnected && isLoginAwaited(server, dueNanos));
      }
    };
  }

  private boolean isOld(long snapshotStartNanos) {
    return nanoClock.getAsLong() - snapshotStartNanos > MAX_DISCARDED_SNAPSHOT_AGE.toNanos();
  }

  private boolean isLoginAwaited(String server, long dueNanos) {
    return view.allowsStandbyGateway(server)
        && nanoClock.getAsLong() - dueNanos < MAX_LOGIN_DELAY.toNanos();
  }
}

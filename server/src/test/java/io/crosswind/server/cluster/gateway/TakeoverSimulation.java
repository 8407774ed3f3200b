package io.crosswind.server.cluster.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosswind.server.cluster.election.ClusterSimulation;
import io.crosswind.server.cluster.election.ClusterSimulation.SimulatedNode;
import io.crosswind.server.cluster.gateway.GatewayMovePolicy.Condition;
import io.crosswind.server.cluster.gateway.GatewayPlanner.Candidate;
import io.crosswind.server.cluster.membership.FailoverDelay;
import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.cluster.querylog.LeaderTasks;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Adds one server to a {@link ClusterSimulation}. Whichever node leads runs a {@link
 * GatewayMovePolicy} on its own verdicts. A commit is instant, and a login takes 2 s.
 */
final class TakeoverSimulation {
  private static final String SERVER = "s";
  private static final int STEP_MILLIS = 100;
  private static final int DOWN_MILLIS = 2_500;
  private static final int LOGIN_MILLIS = 2_000;

  /** {@code hasEndedSnapshot} is whether the new gateway had to log in, and so fenced the old. */
  record Move(long timeMillis, String node, boolean hasEndedSnapshot) {}

  final ClusterSimulation cluster;

  /** The only node in the server's region. It can be the first leader. */
  final SimulatedNode homeNode;

  final List<Move> moves = new ArrayList<>();
  Optional<Long> snapshotStartMillis = Optional.empty();
  boolean isHomeNodeStopping;

  private final boolean allowsStandby;
  private final List<ServerConfig> servers;
  private final Map<String, GatewayMovePolicy> policiesByNode = new HashMap<>();
  private final Map<String, Long> loginStartMillisByNode = new HashMap<>();
  private final Map<String, Long> unhealthyMillisByNode = new HashMap<>();
  private GatewayTable table;

  TakeoverSimulation(int seed, boolean allowsStandby) {
    cluster = new ClusterSimulation(seed);
    this.allowsStandby = allowsStandby;
    homeNode = cluster.nodes.get(cluster.random.nextInt(cluster.nodes.size()));
    servers =
        List.of(
            new ServerConfig(
                SERVER,
                SERVER,
                homeNode.id,
                false,
                SourceUrl.parseUrl("postgresql://reader@db.example/db"),
                null,
                null,
                null));
    table = new GatewayTable(1, Map.of(SERVER, new GatewayTable.Assignment(homeNode.id, 1)));
  }

  String getGateway() {
    return requireNonNull(table.assignments().get(SERVER)).node();
  }

  void runFor(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += STEP_MILLIS) {
      cluster.runFor(STEP_MILLIS);
      cluster.findActiveLeader().ifPresent(this::assignGateway);
    }
  }

  private void assignGateway(SimulatedNode leader) {
    var view = new LeaderView(leader);
    long nowMillis = cluster.getNowMillis();
    List<Candidate> available = new ArrayList<>();
    List<Candidate> healthy = new ArrayList<>();
    for (SimulatedNode node : cluster.nodes) {
      Condition condition = view.getCondition(node.id);
      if (condition != Condition.HEALTHY) {
        unhealthyMillisByNode.put(node.id, nowMillis);
      }
      var candidate =
          new Candidate(
              node.id,
              node.id,
              nowMillis - unhealthyMillisByNode.getOrDefault(node.id, 0L)
                  >= LeaderTasks.MIN_STABLE_UPTIME.toMillis(),
              Map.of(homeNode.id, 20 * cluster.nodes.indexOf(node)),
              Map.of(),
              view.isConnected(node.id, SERVER) ? Set.of(SERVER) : Set.of());
      if (condition == Condition.HEALTHY) {
        healthy.add(candidate);
      }
      if (condition == Condition.HEALTHY || condition == Condition.IMPAIRED) {
        available.add(
            new Candidate(node.id, node.id, true, candidate.regionRttMillis(), Map.of(), Set.of()));
      }
    }
    GatewayTable next =
        policiesByNode
            .computeIfAbsent(
                leader.id,
                _ ->
                    new GatewayMovePolicy(view, () -> MILLISECONDS.toNanos(cluster.getNowMillis())))
            .planMoves(table, servers, healthy);
    if (next.version() != table.version()) {
      table = next;
      moves.add(new Move(nowMillis, getGateway(), !view.isConnected(getGateway(), SERVER)));
      snapshotStartMillis = Optional.empty();
    }
    List<String> sessionNodes = new ArrayList<>(List.of(getGateway()));
    if (allowsStandby) {
      sessionNodes.addAll(GatewayPlanner.planStandbys(table, servers, available).values());
    }
    loginStartMillisByNode.keySet().retainAll(sessionNodes);
    sessionNodes.forEach(node -> loginStartMillisByNode.putIfAbsent(node, nowMillis));
  }

  private final class LeaderView implements GatewayMovePolicy.ClusterView {
    private final SimulatedNode leader;

    LeaderView(SimulatedNode leader) {
      this.leader = leader;
    }

    /** A node is reachable for as long as any relay hears it. */
    private long measureSilenceMillis(String node) {
      return cluster.nodes.stream()
          .mapToLong(
              relay -> Math.max(leader.getSilenceMillis(relay.id), relay.getSilenceMillis(node)))
          .min()
          .orElseThrow();
    }

    @Override
    public Condition getCondition(String node) {
      if (isHomeNodeStopping && node.equals(homeNode.id)) {
        return Condition.STOPPING;
      }
      if (measureSilenceMillis(node) > DOWN_MILLIS) {
        return Condition.DOWN;
      }
      return leader.verdict.suspectedNodes().contains(node)
              || leader.verdict.slowNodes().contains(node)
          ? Condition.IMPAIRED
          : Condition.HEALTHY;
    }

    @Override
    public boolean allowsStandbyGateway(String server) {
      return allowsStandby;
    }

    @Override
    public boolean isConnected(String node, String server) {
      long nowMillis = cluster.getNowMillis();
      return nowMillis - loginStartMillisByNode.getOrDefault(node, nowMillis) >= LOGIN_MILLIS;
    }

    @Override
    public Optional<Long> findSnapshotStartNanos(String node, String server) {
      return snapshotStartMillis.map(MILLISECONDS::toNanos);
    }

    @Override
    public boolean isWorthWaitingFor(String node, long workStartNanos) {
      long downMillis = measureSilenceMillis(node) - DOWN_MILLIS;
      Duration workTime =
          Duration.ofMillis(cluster.getNowMillis() - downMillis).minusNanos(workStartNanos);
      return downMillis < FailoverDelay.computeDelay(workTime, /* hasClosed= */ false).toMillis();
    }

    @Override
    public Duration getDrainTimeout() {
      return Duration.ofSeconds(20);
    }
  }
}

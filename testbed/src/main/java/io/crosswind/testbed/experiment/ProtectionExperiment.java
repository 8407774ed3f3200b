package io.crosswind.testbed.experiment;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import io.crosswind.testbed.workload.DashboardWorkload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Measures how long a query blocks a source's DDL, and its connections while gateways change. */
final class ProtectionExperiment implements AutoCloseable {
  private static final int DDL_COUNT = 5;
  private static final double RUNNING_SECONDS = 1.5;
  private static final int CLIENT_COUNT = 30;
  private static final int CROSS_JOIN_COUNT = 4;
  private static final double PHASE_SECONDS = 12;
  private static final double POLL_SECONDS = 0.01;

  private final Session session;
  private final PostgresServer server;
  private final SourceActivity activity;

  ProtectionExperiment(Session session) {
    this.session = session;
    server = session.getFleet().getServer(DashboardWorkload.BUSY_SOURCE);
    activity = new SourceActivity(List.of(server));
  }

  void measureProtection() {
    System.out.println(
        "ms for an exclusive lock on a table that a long query reads: "
            + IntStream.range(0, DDL_COUNT).mapToObj(_ -> measureLockWaitMillis()).toList());
    Network network = session.getFleet().getNetwork();
    measureConnections("no partition", (_, _) -> {});
    measureConnections("gateway cut off from the other nodes", network::partitionSites);
    measureConnections("the other nodes do not hear the gateway", network::blockTraffic);
    measureConnections(
        "gateway cut off from everything",
        (gateway, _) ->
            network.partitionSites(
                gateway,
                network.getSites().stream().filter(site -> !gateway.contains(site)).toList()));
  }

  private long measureLockWaitMillis() {
    try (var query = new OpenQuery(session.getHomeNode(), Session.DEFAULT_USER, 0)) {
      query.start(DashboardWorkload.SOURCE_CROSS_JOIN_SQL, true);
      session.sleepUntil(session.readSeconds() + RUNNING_SECONDS);
      double startSeconds = session.readSeconds();
      server.executeSql("BEGIN; LOCK TABLE receipts; COMMIT");
      return Math.round(1e3 * (session.readSeconds() - startSeconds));
    }
  }

  /** The gateway keeps long queries of its own clients while all nodes submit short ones. */
  private void measureConnections(String label, BiConsumer<List<Site>, List<Site>> partition) {
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    CrosswindNode gateway = session.findGateway(DashboardWorkload.BUSY_SOURCE);
    List<OpenQuery> longQueries =
        IntStream.range(0, CROSS_JOIN_COUNT)
            .mapToObj(index ->
                new OpenQuery(gateway, "user_" + index, 0)
                    .start(DashboardWorkload.SOURCE_CROSS_JOIN_SQL, true))
            .toList();
    CompletableFuture<List<Session.Execution>> load =
        CompletableFuture.supplyAsync(
            () -> session.runClosedLoop(nodes, CLIENT_COUNT, 2 * PHASE_SECONDS, session::drawQuery),
            Thread::startVirtualThread);
    session.sleepUntil(session.readSeconds() + RUNNING_SECONDS);
    partition.accept(
        List.of(gateway.getSite()),
        nodes.stream().filter(node -> !node.equals(gateway)).map(CrosswindNode::getSite).toList());
    int partitionedCount = measureMaxConnectionCount();
    session.getFleet().getNetwork().healPartitions();
    int healedCount = measureMaxConnectionCount();
    longQueries.forEach(OpenQuery::close);
    List<Session.Execution> executions = load.join();
    System.out.printf(
        "%s: at most %d connections, then %d after healing; %s; %d wrong%n",
        label,
        partitionedCount,
        healedCount,
        Session.formatSummary(executions),
        session.countWrongAnswers(executions));
  }

  private int measureMaxConnectionCount() {
    double endSeconds = session.readSeconds() + PHASE_SECONDS;
    int maxCount = 0;
    while (session.readSeconds() < endSeconds) {
      maxCount = Math.max(maxCount, activity.countConnections());
      session.sleepUntil(session.readSeconds() + POLL_SECONDS);
    }
    return maxCount;
  }

  @Override
  public void close() {
    activity.close();
  }
}

package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.fleet.BackgroundClient;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times the sources' own transactions, alternately while the cluster runs queries and while all its
 * nodes are paused. Each transaction reads 1,000 rows and updates one.
 */
record SourceImpactExperiment(Session session, int seconds, double queriesPerHour) {
  private static final int ROUND_COUNT = 3;
  private static final double TRANSACTIONS_PER_SECOND = 50;
  private static final double REJOIN_SECONDS = 15;
  private static final int ROW_COUNT = 100_000;

  private static final String SETUP_SQL =
      """
      CREATE SCHEMA local_traffic;
      CREATE TABLE local_traffic.accounts (id integer PRIMARY KEY, balance bigint) WITH (fillfactor = 70);
      INSERT INTO local_traffic.accounts SELECT id, 0 FROM generate_series(1, %d) AS id;
      ANALYZE local_traffic.accounts\
      """
          .formatted(ROW_COUNT);

  private static final String TRANSACTION_SQL =
      """
      UPDATE local_traffic.accounts
      SET balance = (SELECT count(balance) FROM local_traffic.accounts WHERE id BETWEEN ? AND ? + 999)
      WHERE id = ?\
      """;

  void measureImpact() {
    List<PostgresServer> primaries =
        session.getWorkload().sources().stream()
            .map(source -> session.getFleet().getServer(source.name()))
            .toList();
    primaries.forEach(server -> server.executeSql(SETUP_SQL));
    Queue<Double> latencies = new ConcurrentLinkedQueue<>();
    List<BackgroundClient> writers =
        primaries.stream()
            .map(server ->
                server.startWriter(
                    TRANSACTIONS_PER_SECOND,
                    connection -> latencies.add(timeTransaction(connection))))
            .toList();
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    for (int round = 0; round < ROUND_COUNT; round++) {
      session.runClosedLoop(nodes, 1, REJOIN_SECONDS, session::drawQuery);
      latencies.clear();
      double endSeconds = session.readSeconds() + seconds;
      List<Session.Execution> executions =
          session.runTrace(nodes, session.generateTrace(Scenario.STEADY, seconds, queriesPerHour));
      session.sleepUntil(endSeconds);
      printLatencies("with Crosswind (%s)".formatted(Session.formatSummary(executions)), latencies);
      nodes.forEach(CrosswindNode::pause);
      latencies.clear();
      session.sleepUntil(session.readSeconds() + seconds);
      printLatencies("without Crosswind", latencies);
      nodes.forEach(CrosswindNode::resume);
      nodes.forEach(CrosswindNode::waitUntilHealthy);
    }
    writers.forEach(BackgroundClient::close);
    primaries.forEach(server -> server.executeSql("DROP SCHEMA local_traffic CASCADE"));
  }

  private static double timeTransaction(Connection connection) throws SQLException {
    int id = 1 + ThreadLocalRandom.current().nextInt(ROW_COUNT - 1000);
    try (var statement = connection.prepareStatement(TRANSACTION_SQL)) {
      for (int index = 1; index <= 3; index++) {
        statement.setInt(index, id);
      }
      long startNanos = System.nanoTime();
      statement.executeUpdate();
      return (double) (System.nanoTime() - startNanos) / 1e6;
    }
  }

  private static void printLatencies(String label, Queue<Double> latencies) {
    List<Double> millis = List.copyOf(latencies);
    System.out.printf(
        "%d transactions, p50 %.2f ms, p99 %.2f ms %s%n",
        millis.size(),
        computePercentile(50, millis, Double::doubleValue),
        computePercentile(99, millis, Double::doubleValue),
        label);
  }
}

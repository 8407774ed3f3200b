package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.fleet.TablePlacement;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Stalls the statements of one server with an advisory lock, which its replica does not share. */
@Timeout(240)
class StalledSourceTest {
  private static final int FAST_ROW_COUNT = 40_000;
  private static final int GATED_ROW_COUNT = 100;
  private static final String EXPORT_SQL = "SELECT id, note FROM items";
  private static final String EMPTY_JOIN_SQL =
      """
      SELECT g.id FROM (SELECT id FROM gated.items LIMIT 1000) g
      JOIN (SELECT id FROM fast.items WHERE id % 7 > 6 LIMIT 100000) f ON f.id > g.id
      """;

  /** The join has two readers, so it is a stage of its own. */
  private static final String UNION_SQL =
      """
      WITH j AS MATERIALIZED (%s)
      SELECT id FROM j UNION ALL SELECT -id FROM j UNION ALL SELECT id FROM fast.gate
      """
          .formatted(EMPTY_JOIN_SQL);

  private static final String WAIT_START_SQL =
      "SELECT coalesce(min(extract(epoch FROM waitstart)), 0) FROM pg_locks WHERE locktype = 'advisory' AND objid = 77 AND NOT granted";

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Shorter than the 10 s after which a late hedge is given up. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(6);

  /** Each test has its own, because a lost hedge spends the node's budget for hedges. */
  private Fleet fleet;

  @BeforeEach
  void startFleet() {
    var sources =
        List.of(
            new SourceSpec("fast", "us-east"),
            new SourceSpec("gated", "us-east").withReplica("gated_r1", "us-east"));
    fleet =
        Fleet.start(
            FleetSpec.builder(sources)
                .setLogDirectory(Path.of("target", "stalled-source"))
                .build());
    fleet
        .getServer("fast")
        .executeSql(
            """
            CREATE TABLE items AS SELECT id, repeat('n', 100) AS note FROM generate_series(1, %d) id;
            CREATE VIEW gate AS SELECT 1 AS id WHERE pg_advisory_xact_lock_shared(77)::text IS NOT NULL;
            GRANT SELECT ON gate TO PUBLIC;
            ANALYZE
            """
                .formatted(FAST_ROW_COUNT));
    fleet
        .getServer("gated")
        .executeSql(
            """
            CREATE VIEW items AS SELECT -id AS id, 'gated'::text AS note FROM generate_series(1, %d) id
            WHERE (SELECT pg_advisory_xact_lock_shared(77)::text) IS NOT NULL
            """
                .formatted(GATED_ROW_COUNT));
    for (SourceSpec source : sources) {
      fleet
          .getServer(source.name())
          .executeSql(
              """
              CREATE FUNCTION wait_for_lock(key int) RETURNS boolean LANGUAGE sql SET lock_timeout = 0
                AS 'SELECT pg_advisory_xact_lock_shared(key)::text IS NOT NULL';
              CREATE VIEW untimed_gate AS SELECT 1 AS id WHERE (SELECT wait_for_lock(77));
              CREATE VIEW second_gate AS SELECT 1 AS id WHERE (SELECT wait_for_lock(78))
              """);
    }
    var partitions =
        sources.stream().map(source -> new TablePlacement.Partition(source.name(), List.of()));
    fleet.startCluster(
        new ClusterSpec(
            Layout.SINGLE_NODE,
            List.of(new TablePlacement.Partitioned("items", null, partitions.toList()))));
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void hedgeWinsAfterRowsOfAnotherSourceHaveLeft() throws Exception {
    try (Connection client = fleet.getNodes().getFirst().openConnection();
        Statement statement = client.createStatement()) {
      for (int count = 0; count < 5; count++) {
        statement.execute(EXPORT_SQL);
      }
      client.setAutoCommit(false);
      statement.setFetchSize(100);
      try (Connection primary = lockServer("gated");
          Connection replica = lockServer("gated_r1");
          ResultSet rows = statement.executeQuery(EXPORT_SQL)) {
        assertThat(rows.next()).isTrue();
        List<Integer> ids = new ArrayList<>(List.of(rows.getInt(1)));
        while (readWaitStart(primary) + readWaitStart(replica) == 0) {
          Thread.sleep(20);
        }
        // The server that the query waits for stays locked, so only the other can complete it.
        double primaryStart = readWaitStart(primary);
        double replicaStart = readWaitStart(replica);
        boolean isPrimaryStalled =
            primaryStart > 0 && (replicaStart == 0 || primaryStart < replicaStart);
        executeSql(isPrimaryStalled ? replica : primary, "SELECT pg_advisory_unlock(77)");
        while (rows.next()) {
          ids.add(rows.getInt(1));
        }
        Collections.sort(ids);
        assertThat(ids)
            .isEqualTo(
                IntStream.rangeClosed(-GATED_ROW_COUNT, FAST_ROW_COUNT)
                    .filter(id -> id != 0)
                    .boxed()
                    .toList());
      }
    }
  }

  @Test
  void emptyInputEndsQueryWhoseOtherSourceIsStalled() throws SQLException {
    try (Connection client = fleet.getNodes().getFirst().openConnection();
        Statement statement = client.createStatement();
        var _ = lockServer("gated");
        var _ = lockServer("gated_r1");
        ResultSet rows = statement.executeQuery(EMPTY_JOIN_SQL)) {
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void emptyInputCancelsStalledStatementWhileQueryContinues() throws Exception {
    try (Connection client = fleet.getNodes().getFirst().openConnection();
        Statement statement = client.createStatement();
        Connection primary = lockServer("gated");
        Connection replica = lockServer("gated_r1");
        Connection other = lockServer("fast")) {
      var query =
          new FutureTask<>(() -> {
            try (ResultSet rows = statement.executeQuery(UNION_SQL)) {
              return rows.next() ? rows.getInt(1) : -1;
            }
          });
      Thread.startVirtualThread(query);
      while (readWaitStart(other) == 0) {
        Thread.sleep(20);
      }
      // An uncancelled statement would reach its lock timeout, and be retried.
      do {
        Thread.sleep(500);
      } while (readWaitStart(primary) + readWaitStart(replica) > 0 && !query.isDone());
      executeSql(other, "SELECT pg_advisory_unlock(77)");
      assertThat(query.get()).isEqualTo(1);
      String queryId =
          String.valueOf(statement.getWarnings().getMessage())
              .replaceAll("query_id=(\\S+).*", "$1");
      try (var http =
          new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), Duration.ofMinutes(1))) {
        assertThat(http.readReport(queryId).path("switches").findValuesAsText("kind"))
            .doesNotContain("recovery");
      }
    }
  }

  @Test
  void hedgeEndsWithTheOriginalStatement() throws Exception {
    String sql = "SELECT id FROM gated.untimed_gate UNION ALL SELECT id FROM fast.untimed_gate";
    trainWorkModel(sql);
    try (var http = createHttpClient();
        Connection primary = lockServer("gated");
        Connection replica = lockServer("gated_r1");
        Connection other = lockServer("fast")) {
      String queryId = startHedgedQuery(http, sql, primary, replica);

      boolean isPrimaryOriginal =
          http.readReport(queryId, Duration.ZERO)
              .path("stages")
              .valueStream()
              .anyMatch(stage ->
                  stage.path("site").asText().equals("gated")
                      && stage.path("is_in_final_plan").asBoolean());
      executeSql(isPrimaryOriginal ? primary : replica, "SELECT pg_advisory_unlock(77)");
      await()
          .atMost(CANCELLATION_TIMEOUT)
          .until(() -> readWaitStart(primary) + readWaitStart(replica) == 0);
      executeSql(other, "SELECT pg_advisory_unlock(77)");
      assertThat(http.collectOutcome(queryId, TIMEOUT)).isInstanceOf(QueryOutcome.Succeeded.class);
    }
  }

  @Test
  void emptyInputCancelsHedgedStatementAtBothServers() throws Exception {
    String sql =
        """
        WITH j AS MATERIALIZED (SELECT g.id FROM (SELECT id FROM gated.untimed_gate LIMIT 1000) g
          JOIN (SELECT id FROM fast.untimed_gate WHERE id % 7 > 6 LIMIT 1000) e ON e.id + g.id > 0)
        SELECT id FROM j UNION ALL SELECT -id FROM j UNION ALL SELECT id FROM fast.second_gate
        """;
    trainWorkModel(sql.replace("> 6", "> 0"));
    try (var http = createHttpClient();
        Connection primary = lockServer("gated");
        Connection replica = lockServer("gated_r1");
        Connection other = lockServer("fast")) {
      executeSql(other, "SELECT pg_advisory_lock(78)");
      String queryId = startHedgedQuery(http, sql, primary, replica);
      executeSql(other, "SELECT pg_advisory_unlock(77)");
      await()
          .atMost(CANCELLATION_TIMEOUT)
          .until(() -> readWaitStart(primary) + readWaitStart(replica) == 0);
      executeSql(other, "SELECT pg_advisory_unlock(78)");
      assertThat(http.collectOutcome(queryId, TIMEOUT)).isInstanceOf(QueryOutcome.Succeeded.class);
    }
  }

  private HttpQueryClient createHttpClient() {
    return new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), TIMEOUT);
  }

  /** A late hedge of poorly known work is given up at once. */
  private void trainWorkModel(String sql) throws SQLException {
    try (Connection client = fleet.getNodes().getFirst().openConnection()) {
      for (int count = 0; count < 30; count++) {
        executeSql(client, sql);
      }
    }
  }

  /** Returns the query's ID once its statement waits at both servers. */
  private static String startHedgedQuery(
      HttpQueryClient http, String sql, Connection primary, Connection replica) throws Exception {
    String queryId = http.submitQuery(sql);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(() ->
            assertThat(List.of(readWaitStart(primary), readWaitStart(replica)))
                .as(http.readReport(queryId, Duration.ZERO).toString())
                .doesNotContain(0.0));
    return queryId;
  }

  private Connection lockServer(String server) throws SQLException {
    Connection connection = fleet.getServer(server).openAdminConnection();
    executeSql(connection, "SELECT pg_advisory_lock(77)");
    return connection;
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns 0 if no statement waits for the lock. */
  private static double readWaitStart(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(WAIT_START_SQL)) {
      rows.next();
      return rows.getDouble(1);
    }
  }
}

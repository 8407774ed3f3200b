package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports of 38 MB of compressed rows, through two nodes that can spill 19 MB each. */
class PausedExportTest {
  private static final int ROW_COUNT = 400_000;
  private static final long FREE_BYTE_COUNT = 64 << 20;
  private static final String COMPLETE = "complete";
  private static final String INTERVAL_PROPERTY = "crosswind.groupIntervalMillis";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startWithMemory(2, 16);
    cluster
        .getSource()
        .executeScript(
            "sales",
            """
            CREATE TABLE tokens AS
              SELECT id, encode(sha384(id::text::bytea) || sha384((-id)::text::bytea), 'base64') AS token
              FROM generate_series(1, %d) id;
            CREATE TABLE archived_tokens AS TABLE tokens;
            CREATE VIEW token_view AS SELECT * FROM tokens OFFSET 0;
            CREATE VIEW late_header AS SELECT 0 AS id, pause::text AS token FROM pg_sleep(45) pause;
            SELECT pg_stat_force_next_flush()\
            """
                .formatted(ROW_COUNT));
    cluster.getSource().executeScript("sales", "ANALYZE");
    for (int index = 0; index < 2; index++) {
      cluster.restartNodeWithFreeSpace(index, () -> FREE_BYTE_COUNT);
      cluster.updateConfig(
          index, config -> config.replace("max_result_mb: 64", "max_queue_ms: 120000"));
      cluster.waitUntilReady(index);
    }
    cluster.waitForGateways();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** A source ends a connection whose rows are not taken for 60 s. */
  @Test
  void pausesAnUndividedStatementForLongerThanTheTimeoutOfItsSource() {
    assertThat(runExport("ann", "SELECT id, token FROM sales.token_view", () -> sleepSeconds(75)))
        .isEqualTo(COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pausesACursorBeforeItsFirstFetch(int nodeIndex) throws SQLException {
    try (Connection connection = cluster.connect(nodeIndex, "root");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("DECLARE export CURSOR FOR SELECT id, token FROM sales.tokens");
      sleepSeconds(4);

      assertThat(statement.executeUpdate("MOVE ALL IN export")).isEqualTo(ROW_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pausesTheLaterBranchesOfAUnion(int nodeIndex) throws SQLException {
    try (Connection connection = cluster.connect(nodeIndex, "root");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10_000);
      int rowCount = 0;
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT 0, * FROM sales.tokens UNION ALL SELECT 1, * FROM sales.archived_tokens UNION ALL SELECT 2, * FROM sales.token_view")) {
        for (; rows.next(); rowCount++) {
          assertThat(rows.getInt(1)).isEqualTo(rowCount / ROW_COUNT);
        }
      }
      assertThat(rowCount).isEqualTo(3 * ROW_COUNT);
    }
  }

  @Test
  void pausesALaterBranchBehindOneThatIsSilentForLong() {
    assertThat(
            runExport(
                "ann",
                "SELECT * FROM sales.late_header WHERE token <> '' UNION ALL SELECT id, token FROM sales.tokens",
                () -> {}))
        .isEqualTo(COMPLETE);
  }

  @Test
  void pausesNoProducerThatAnEarlierBranchReads() throws SQLException {
    List<Connection> exporters = List.of(cluster.connect(1, "ann"), cluster.connect(1, "bob"));
    try (Connection connection = cluster.connect(1, "cy");
        Statement statement = connection.createStatement()) {
      for (Connection exporter : exporters) {
        exporter.setAutoCommit(false);
        exporter.createStatement().execute("DECLARE export CURSOR FOR TABLE sales.token_view");
        sleepSeconds(2);
      }
      statement.execute("SET statement_timeout = '25s'");

      assertThat(
              TestCluster.queryRows(
                  connection,
                  """
                  WITH x AS MATERIALIZED (SELECT id, token FROM sales.token_view WHERE id <= 100000)
                  SELECT id, left(token, 20) FROM x
                  UNION ALL SELECT x.id, left(x.token, 20) FROM x JOIN crm.customers c ON c.id = x.id % 20 + 1\
                  """))
          .hasSize(200_000);
    } finally {
      for (Connection exporter : exporters) {
        exporter.close();
      }
    }
  }

  @Test
  void finishesOrRefusesEachOfManyPausedExports() {
    List<CompletableFuture<String>> outcomes =
        IntStream.range(0, 12)
            .mapToObj(index ->
                startExport(
                    "user" + index,
                    "SELECT id, token FROM sales.tokens WHERE id > " + -index,
                    () -> sleepSeconds(5)))
            .toList();

    assertThat(outcomes)
        .map(CompletableFuture::join)
        .contains(COMPLETE)
        .isSubsetOf(COMPLETE, "53000 after 0 rows");
  }

  @Test
  void scansBesidePausedScans() {
    var pauses = new CountDownLatch(3);
    var resumption = new CompletableFuture<Boolean>();
    List<CompletableFuture<String>> outcomes =
        IntStream.range(0, 3)
            .mapToObj(index ->
                startExport(
                    "user" + index,
                    "SELECT id, token FROM sales.tokens WHERE id > " + -index,
                    () -> {
                      pauses.countDown();
                      resumption.join();
                    }))
            .toList();
    try {
      TestPostgres.waitUntil(() -> pauses.getCount() == 0);

      assertThat(runExport("bob", "SELECT id, token FROM sales.archived_tokens", () -> {}))
          .isEqualTo(COMPLETE);
    } finally {
      resumption.complete(true);
    }
    assertThat(outcomes).map(CompletableFuture::join).containsOnly(COMPLETE);
  }

  @Test
  void finishesEqualExportsWhileOneOfThemIsPaused() {
    // The condition is true for every row, and is estimated to be true for few.
    String sql = "SELECT id, token FROM sales.tokens WHERE sign(id) = 1";
    var resumption = new CompletableFuture<Boolean>();
    CompletableFuture<String> first;
    CompletableFuture<String> paused;
    CompletableFuture<String> unpaused;
    System.setProperty(INTERVAL_PROPERTY, "600000");
    try (var locker = cluster.getSource().openConnection("sales")) {
      locker.executeScript("BEGIN; LOCK tokens");
      first = startExport("ann", sql, () -> {});
      waitForRunningQueries(1);
      paused = startExport("bob", sql, resumption::join);
      unpaused = startExport("cy", sql, () -> {});
      waitForRunningQueries(3);
    } finally {
      System.clearProperty(INTERVAL_PROPERTY);
    }

    try {
      assertThat(List.of(first, unpaused)).map(CompletableFuture::join).containsOnly(COMPLETE);
    } finally {
      resumption.complete(true);
    }
    assertThat(paused.join()).isEqualTo(COMPLETE);
  }

  @Test
  void pausedStatementGivesWayToDdl() {
    Runnable alterTable =
        () -> {
          sleepSeconds(3);
          assertThat(
                  cluster
                      .getSource()
                      .queryLong(
                          "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"))
              .isPositive();
          cluster
              .getSource()
              .executeScript("sales", "BEGIN; SET LOCAL lock_timeout = '10s'; LOCK tokens; COMMIT");
        };

    assertThat(runExport("ann", "SELECT id, token FROM sales.token_view", alterTable))
        .startsWith("55P03");
  }

  private static void waitForRunningQueries(int count) {
    TestPostgres.waitUntil(() ->
        cluster
            .runQuery(
                0,
                "SELECT count(*) FROM crosswind.queries WHERE state IN ('queued', 'running') AND sql LIKE '%WHERE sign(id) = 1'")
            .equals(Integer.toString(count)));
  }

  private static CompletableFuture<String> startExport(String user, String sql, Runnable pause) {
    return CompletableFuture.supplyAsync(
        () -> runExport(user, sql, pause), Thread::startVirtualThread);
  }

  /** Runs {@code pause} after the first row, and returns the outcome. */
  private static String runExport(String user, String sql, Runnable pause) {
    var ids = new BitSet();
    int rowCount = 0;
    try (Connection connection = cluster.connect(0, user);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(5_000);
      try (ResultSet rows = statement.executeQuery(sql)) {
        while (rows.next()) {
          ids.set(rows.getInt(1));
          if (++rowCount == 1) {
            pause.run();
          }
        }
      }
    } catch (SQLException failure) {
      return "%s after %d rows".formatted(failure.getSQLState(), rowCount);
    }
    return rowCount == ROW_COUNT && ids.cardinality() == ROW_COUNT
        ? COMPLETE
        : "%d rows with %d IDs".formatted(rowCount, ids.cardinality());
  }

  private static void sleepSeconds(int seconds) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(seconds));
  }
}

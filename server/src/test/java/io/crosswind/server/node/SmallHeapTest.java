package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Queries that would exhaust the heap return PostgreSQL's rows. The node is a separate process. */
class SmallHeapTest {
  private static TestPostgres source;
  private static Path directory;
  private static NodeProcess node;

  @BeforeAll
  static void startSource(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    directory.toFile().setExecutable(true, false);
    source = new TestPostgres(directory.resolve("source"));
    source.executeScript(
        "postgres",
        """
        CREATE TABLE numbers AS SELECT id FROM generate_series(0, 999) id;
        CREATE TABLE remarks AS SELECT id, repeat(md5(id::text), 200) AS remark FROM generate_series(0, 99) id;
        CREATE TABLE manifests AS SELECT id, t AS c1, t AS c2, t AS c3, t AS c4, t AS c5, t AS c6
          FROM generate_series(0, 99) id, repeat(md5(id::text), 7) t;
        CREATE TABLE documents AS SELECT id, repeat(md5(id::text), 16000) AS body FROM generate_series(0, 19) id;
        CREATE TABLE events AS SELECT id, TIMESTAMP '2024-01-01' + id * INTERVAL '1 minute' AS created_at, md5(id::text) AS note
          FROM generate_series(0, 49999) id;
        ANALYZE;
        """);
  }

  /** A failed test may have ended the node. */
  @BeforeEach
  void startNode() throws IOException {
    if (node != null && node.process().isAlive()) {
      return;
    }
    String sections =
        """
        sources:
          - {name: a, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/postgres'}
          - {name: b, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/postgres'}
        limits: {max_queue_ms: 100000000}
        """
                .formatted(source.getPort())
            + TestCluster.NO_SHARING_SECTION;
    Path nodeDirectory = Files.createDirectory(directory.resolve("node-" + System.nanoTime()));
    node =
        NodeProcess.startNode(
            nodeDirectory, TestConfigs.createConfig(nodeDirectory, 1, sections).nodes().getFirst());
    node.waitUntilQuerySucceeds("SELECT count(*) FROM a.numbers JOIN b.numbers USING (id)");
  }

  @AfterAll
  static void stopProcesses() {
    node.close();
    source.close();
  }

  @Test
  void windowReservesComputedArgumentsAndStates() throws SQLException {
    checkQuery(
        """
        SELECT count(m), min(m) FROM (
          SELECT max('https://tracking.example/parcels/with/a/long/path/that/every/row/repeats/in/its/own/state/' || id::text)
            OVER (ORDER BY id ROWS 6 PRECEDING) m
          FROM (SELECT 1000 * x.id + y.id AS id FROM a.numbers x, b.numbers y) pairs) t\
        """);
  }

  /** The user's share of this heap is 10 MiB, and each table has 6 MB. */
  @Test
  void temporaryTableIsChargedOnceWhileItIsFilled() throws Exception {
    try (Connection connection = node.openConnection("table_writer");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE bodies AS SELECT body FROM a.documents WHERE id < 12");
      statement.execute("TRUNCATE bodies");
      var rows = new StringReader(("x".repeat(999) + "\n").repeat(6_000));
      assertThat(
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY bodies FROM STDIN", rows))
          .isEqualTo(6_000);
    }
  }

  @Test
  void windowReservesTheResultOfEachCall() throws SQLException {
    checkQuery(
        "SELECT %s FROM (SELECT %s FROM (SELECT 1000 * x.id + y.id AS id FROM a.numbers x, b.numbers y WHERE x.id < 700) pairs) t"
            .formatted(
                formatList("count(c%d)", 60),
                formatList("lag(id, %1$d) OVER (ORDER BY id) c%1$d", 60)));
  }

  @Test
  void windowRestartsWhenALaterPartitionExceedsTheMemory() throws SQLException {
    checkQuery(
        """
        SELECT e.id, length(first_value(remark) OVER (PARTITION BY CASE WHEN e.id < 45000 THEN 0 ELSE e.id END ORDER BY e.id))
        FROM a.events e LEFT JOIN b.remarks r USING (id)\
        """);
  }

  @Test
  void movingAverageOfALargePartitionHasNoDigitLimit() throws SQLException {
    checkQuery(
        """
        SELECT x.id, avg(1e240 / (y.id + 1) * 1e240) OVER (PARTITION BY CASE WHEN x.id < 45000 THEN 0 ELSE x.id END ORDER BY x.id ROWS 6 PRECEDING) > 1e477
        FROM a.events x JOIN b.events y USING (id)\
        """);
  }

  @Test
  void joinReservesTheExpandedSizeOfRepeatedText() throws Exception {
    checkQuerySpills(
        """
        SELECT count(*), sum(length(c1 || c2 || c3 || c4 || c5 || c6 || x.id::text))
        FROM a.numbers x CROSS JOIN b.remarks y LEFT JOIN (
          SELECT 50000 * n.id + e.id AS id, c1, c2, c3, c4, c5, c6
          FROM a.events e LEFT JOIN b.manifests m ON m.id = e.id / 500 CROSS JOIN b.numbers n WHERE n.id < 5
        ) p ON p.id = 100 * x.id + y.id\
        """);
  }

  @Test
  void joinOfWideKeysIsNotRefusedForItsOwnGarbage() throws Exception {
    String rows =
        "(SELECT e.id, repeat(e.note, 125) AS body FROM %s.events e WHERE id < 25000 OFFSET 0)";
    for (int run = 0; run < 3; run++) {
      checkQuerySpills(
          "SELECT count(*), sum(length(x.body || y.id)) FROM %s x FULL JOIN %s y USING (body)"
              .formatted(rows.formatted("a"), rows.formatted("b")));
    }
  }

  @Test
  void sortLimitsItsSampleOfLargeKeys() throws Exception {
    checkQuerySpills(
        """
        SELECT d.id, n.id FROM a.documents d, b.numbers n WHERE n.id < 40
        ORDER BY n.id::text || d.body OFFSET 799\
        """);
  }

  @Test
  void projectionOfManyColumnsLimitsItsBatches() throws SQLException {
    checkQuery(
        "SELECT DISTINCT %s FROM a.events x JOIN b.events y USING (id) WHERE id < 10000"
            .formatted(
                formatList(
                    "(length(x.note || y.note) + %d)::text || '" + "x".repeat(100) + "'", 500)));
  }

  @Test
  void manyDistinctAggregatesShareTheOverheadBudget() throws SQLException {
    checkQuery(
        "SELECT %s FROM a.events x FULL JOIN b.events y USING (id)"
            .formatted(formatList("count(DISTINCT x.id + y.id + %d)", 200)));
  }

  @Test
  void groupingReservesManyTextStatesInSlices() throws SQLException {
    checkQuery(
        "SELECT %s FROM (SELECT %s FROM a.events x JOIN b.events y USING (id) WHERE id < 7000 GROUP BY x.id + y.id) t"
            .formatted(
                formatList("count(c%d)", 200),
                formatList("max(x.note || y.note || '%1$d') c%1$d", 200)));
  }

  @Test
  void burstOfGroupingsQueuesInsteadOfExhaustingTheHeap() throws Exception {
    String sql =
        "SELECT x.id % 4, count(DISTINCT x.note), count(DISTINCT y.created_at) FROM a.events x JOIN b.events y USING (id) GROUP BY 1";
    List<String> expectedRows = queryReference(sql);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<List<String>>> results =
          IntStream.range(0, 100)
              .mapToObj(index -> executor.submit(() -> node.querySortedRows("user" + index, sql)))
              .toList();
      for (Future<List<String>> result : results) {
        assertThat(result.get()).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void idleCursorsRetainNoDecodedBatches() throws SQLException {
    String sql =
        "SELECT "
            + formatList("created_at + INTERVAL '%d days'", 4)
            + " FROM a.events WHERE id < 15000";
    List<Connection> connections = new ArrayList<>();
    try {
      for (int index = 0; index < 600; index++) {
        if (index % 30 == 0) {
          connections.add(node.openConnection("user" + index));
          connections.getLast().setAutoCommit(false);
        }
        try (var statement = connections.getLast().createStatement()) {
          statement.execute("DECLARE c%d CURSOR FOR %s".formatted(index, sql));
        }
        assertThat(TestCluster.queryRows(connections.getLast(), "FETCH 1 FROM c" + index))
            .hasSize(1);
      }
      assertThat(TestCluster.queryRows(connections.getFirst(), "FETCH ALL FROM c0"))
          .hasSize(14_999)
          .doesNotHaveDuplicates();
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void plansAgainIfTheRowsForASourceExceedTheMemory() throws IOException, SQLException {
    String sql =
        """
        SELECT count(*), sum(length(concat(remark, x.id))) FROM a.events x LEFT JOIN (
          SELECT s.id, remark FROM b.events s JOIN b.remarks r ON r.id = s.id % 100 WHERE s.id < 8000) p USING (id)\
        """;
    List<String> expected = queryReference(sql);
    try (Connection connection = node.openConnection("root");
        var statement = connection.createStatement()) {
      for (int seed = 1;
          !Files.readString(node.logFile()).contains("restarting after SQLSTATE 53200");
          seed++) {
        assertThat(seed).as("no random plan ships the rows").isLessThan(60);
        statement.execute("SET crosswind.random_plan_seed = " + seed);
        assertThat(TestCluster.queryRows(connection, sql)).as("seed %d", seed).isEqualTo(expected);
      }
    }
  }

  private static String formatList(String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }

  private static void checkQuery(String sql) throws SQLException {
    assertThat(node.querySortedRows("root", sql)).isEqualTo(queryReference(sql));
  }

  /** Also checks that no allocation was refused, which restarts the stage in PostgreSQL. */
  private static void checkQuerySpills(String sql) throws IOException, SQLException {
    int logLength = Files.readString(node.logFile()).length();
    checkQuery(sql);
    assertThat(Files.readString(node.logFile()).substring(logLength))
        .doesNotContain("restarts in the private PostgreSQL");
  }

  private static List<String> queryReference(String sql) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/postgres".formatted(source.getPort()), "reader", "")) {
      return TestCluster.queryRows(connection, sql.replaceAll("\\b[ab]\\.", "")).stream()
          .sorted()
          .toList();
    }
  }
}

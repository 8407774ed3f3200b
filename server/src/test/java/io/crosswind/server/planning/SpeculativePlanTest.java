package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs plans that assume a batch size or an iteration count, on data that does and does not fit.
 */
class SpeculativePlanTest {
  private static final Pattern GUARD_SWITCH = Pattern.compile("\\(plan\\): [^;]*assumption failed");
  private static final Pattern SOURCE_ROWS = Pattern.compile("at server.*?actual: +rows=(\\d+)");
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("postgres", "CREATE DATABASE b");
    // The last 1,000 orders have no shipment. Each order links to the one before it.
    server.executeScript(
        "a",
        """
        CREATE TABLE orders AS SELECT i AS id, i - 1 AS previous_id FROM generate_series(1, 600000) i;
        ALTER TABLE orders ADD PRIMARY KEY (id); ANALYZE orders\
        """);
    server.executeScript(
        "b",
        """
        CREATE TABLE shipments AS SELECT i AS order_id, i % 7 AS weight FROM generate_series(1, 599000) i;
        ALTER TABLE shipments ADD PRIMARY KEY (order_id); ANALYZE shipments\
        """);
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.orders");
    node.awaitTable("b.shipments");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void joinsOneBatchIfItsRowsMatch() {
    String sql =
        "SELECT id FROM a.orders JOIN b.shipments ON order_id = id ORDER BY id OFFSET 1 LIMIT 2";
    assertThat(checkQuery(sql, "2; 3", 500)).contains("plan_switches=0");
  }

  @Test
  void enlargesABatchWithoutMatches() {
    String sql =
        "SELECT id FROM a.orders JOIN b.shipments ON order_id = id + 0 ORDER BY id DESC LIMIT 2";
    assertThat(checkQuery(sql, "599000; 598999", Long.MAX_VALUE)).containsPattern(GUARD_SWITCH);
  }

  @Test
  void withholdsOtherBranchesUntilABatchHasSufficed() {
    String sql =
        """
        SELECT count(*), sum(id) FROM (SELECT id FROM a.orders WHERE id < 3 UNION ALL
        (SELECT id FROM a.orders JOIN b.shipments ON order_id = id ORDER BY id DESC LIMIT 1)) t\
        """;
    assertThat(node.query(sql).replaceAll("\\D+", " ")).isEqualTo("3 599003");
  }

  @Test
  void looksUpEachIterationOfARecursion() {
    assertThat(checkQuery(formatWalk(3), "3", 100)).contains("plan_switches=0");
  }

  @Test
  void addsIterationsUntilARecursionEnds() {
    assertThat(checkQuery(formatWalk(12), "12", Long.MAX_VALUE)).containsPattern(GUARD_SWITCH);
    assertThat(node.query(formatWalk(150))).isEqualTo("150");
  }

  private static String formatWalk(int length) {
    return """
    WITH RECURSIVE walk(id) AS (SELECT order_id FROM b.shipments WHERE order_id = %d UNION ALL
    SELECT previous_id FROM walk JOIN a.orders USING (id) WHERE previous_id > 0) SELECT count(*) FROM walk\
    """
        .formatted(length);
  }

  /** Returns the query's report. */
  private static String checkQuery(String sql, String expectedRows, long maxFetchedRowCount) {
    assertThat(node.query(sql)).isEqualTo(expectedRows);
    String report = node.query("EXPLAIN ANALYZE " + sql);
    assertThat(
            SOURCE_ROWS
                .matcher(report)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum())
        .as(report)
        .isBetween(1L, maxFetchedRowCount);
    return report;
  }
}

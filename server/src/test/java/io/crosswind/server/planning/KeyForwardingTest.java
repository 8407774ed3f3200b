package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs random plans that forward a lookup's first row, on keys that are and are not unique. */
class KeyForwardingTest {
  private static final int PLAN_COUNT = 8;
  private static final int MAX_SEED = 1_000;
  private static final String FIRST_ROW_STAGE = "offset='0' count='1'";
  private static final String GUARD_FAILURE = "assumption failed";

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    List<String> sources = List.of("a", "b", "c");
    sources.forEach(name -> server.executeScript("postgres", "CREATE DATABASE " + name));
    String orders =
        """
        CREATE TABLE orders (id integer PRIMARY KEY, branch integer CHECK (branch = %1$d), previous_id integer);
        INSERT INTO orders SELECT i, %1$d, i - 300 FROM generate_series(%2$d, %3$d) i; %4$s; ANALYZE orders\
        """;
    // Order 500 is in both partitions.
    server.executeScript("a", orders.formatted(1, 1, 1000, "SELECT"));
    server.executeScript(
        "b", orders.formatted(2, 1001, 2000, "INSERT INTO orders VALUES (500, 2, 7)"));
    server.executeScript(
        "c",
        """
        CREATE TABLE invoices AS SELECT i AS order_id, 10 * i AS total FROM generate_series(1, 2000) i;
        ALTER TABLE invoices ADD PRIMARY KEY (order_id); ANALYZE invoices\
        """);
    node =
        new TestNode(
            directory.resolve("node"),
            server,
            sources,
            "tables: [{name: orders, partition_column: branch, partitions: [{source: a, values: [1]}, {source: b, values: [2]}]}]\n");
    node.awaitTable("orders");
    node.awaitTable("c.invoices");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void forwardsTheOnlyRowOfAKey() {
    assertThat(runPlans(formatLookup(1500), "1|12000"))
        .noneMatch(report -> report.contains(GUARD_FAILURE));
  }

  @Test
  void forwardsNothingForAMissingKey() {
    assertThat(runPlans(formatLookup(5000), "0|0"))
        .noneMatch(report -> report.contains(GUARD_FAILURE));
  }

  @Test
  void plansAgainIfTwoPartitionsHaveTheKey() {
    assertThat(runPlans(formatLookup(500), "2|2070"))
        .anyMatch(report -> report.contains(GUARD_FAILURE));
  }

  @Test
  void followsBothRowsOfAKeyInALaterIteration() {
    // 800, both rows of 500, 200 and 7.
    String sql =
        """
        WITH RECURSIVE walk AS (SELECT id, previous_id FROM orders WHERE id = 800 UNION ALL
        SELECT o.id, o.previous_id FROM walk w JOIN orders o ON o.id = w.previous_id)
        SELECT count(*), sum(total) FROM walk JOIN c.invoices ON order_id = id\
        """;
    assertThat(runPlans(sql, "5|20070")).anyMatch(report -> report.contains(GUARD_FAILURE));
  }

  private static String formatLookup(int orderId) {
    return """
    SELECT count(*), coalesce(sum(total), 0) FROM orders o
    LEFT JOIN c.invoices ON order_id = previous_id WHERE o.id = %d\
    """
        .formatted(orderId);
  }

  /** Checks the rows of plans that forward a first row, and returns their reports. */
  private static List<String> runPlans(String sql, String expectedRows) {
    List<Integer> seeds =
        IntStream.rangeClosed(1, MAX_SEED)
            .filter(seed -> node.query("EXPLAIN " + sql, seed).contains(FIRST_ROW_STAGE))
            .limit(PLAN_COUNT)
            .boxed()
            .toList();
    assertThat(seeds).hasSize(PLAN_COUNT);
    return seeds.stream()
        .map(seed -> {
          assertThat(node.query(sql, seed)).as("seed %d", seed).isEqualTo(expectedRows);
          return node.query("EXPLAIN ANALYZE " + sql, seed);
        })
        .toList();
  }
}

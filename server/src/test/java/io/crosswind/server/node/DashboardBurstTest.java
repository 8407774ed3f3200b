package io.crosswind.server.node;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.server.postgres.PostgresConnection;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares bursts of one statement with different constants, whose scans merge, with PostgreSQL.
 */
class DashboardBurstTest {
  private static final int QUERY_COUNT = 30;
  private static final String RECEIPTS =
      """
      CREATE TABLE receipts AS
      SELECT id, nullif(id % 500, 7) AS store_id, ('it''s {' || id % 400 || ', $1}')::varchar(30) AS code,
             DATE '2024-01-01' + id % 300 AS day, (id % 997 / 4.0)::numeric(8, 2) AS amount
      FROM generate_series(1, 300000) id;
      ANALYZE receipts;
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.startWithConfig(
            config -> config.replace("/sales'}", "/sales', max_connections: 7}"));
    cluster.getSource().executeScript("sales", RECEIPTS);
    cluster
        .getSource()
        .executeScript("postgres", "CREATE SCHEMA sales; SET search_path = sales;" + RECEIPTS);
    cluster.stopNode(0);
    cluster.startNode(0);
    waitUntil(() -> queryCrosswind("SELECT id FROM sales.receipts LIMIT 1").equals(List.of("1")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT day, count(*), sum(amount) FROM sales.receipts WHERE store_id = # AND amount > # GROUP BY 1 ORDER BY 1",
        "SELECT id, code FROM sales.receipts WHERE store_id IN (#, 1#, NULL) ORDER BY amount DESC, id LIMIT 5",
        "SELECT count(*), max(day) FROM sales.receipts WHERE code = 'it''s {#, $1}'",
        "SELECT id, rank() OVER (ORDER BY amount) FROM sales.receipts WHERE DATE '2024-01-01' + # = day AND id < 9000 ORDER BY 1",
        "SELECT count(*), sum(amount) FROM sales.receipts WHERE day >= '2024-02-#' AND day <= '2024-02-21'",
        "SELECT count(*), sum(amount) FROM sales.receipts WHERE day > '2024-10-#'",
        "SELECT count(*), max(code) FROM sales.receipts WHERE #00 > id AND amount > #",
        "SELECT count(*), min(id) FROM sales.receipts WHERE amount BETWEEN 1.25 AND #.5",
        "SELECT c.name, sum(r.amount) FROM sales.receipts r JOIN customers c ON c.id = r.store_id WHERE c.name IN ('customer #', 'customer 1#') GROUP BY 1 ORDER BY 1",
      })
  void mergedQueriesGetTheirOwnRows(String template) throws SQLException {
    List<String> queries =
        IntStream.range(0, QUERY_COUNT)
            .mapToObj(index -> template.replace("#", Integer.toString(index % 20 + 1)))
            .toList();
    double mergedCount = countMergedStatements();

    List<CompletableFuture<List<String>>> results;
    try (PostgresConnection locker = cluster.getSource().openConnection("sales")) {
      locker.execute("BEGIN");
      locker.execute("LOCK receipts");
      results =
          queries.stream()
              .map(sql ->
                  CompletableFuture.supplyAsync(
                      () -> queryCrosswind(sql), Thread::startVirtualThread))
              .toList();
      // Statements that arrive together can be merged at once, and then never count as queued.
      waitUntil(() ->
          countQueuedStatements() >= QUERY_COUNT / 2.0
              || (countLockedMergedStatements() > 0 && countUnfinishedQueries() == QUERY_COUNT));
    }

    try (Connection reference =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/postgres?user=reader"
                .formatted(cluster.getSource().getPort()))) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        assertThat(results.get(index).join())
            .isEqualTo(TestCluster.queryRows(reference, queries.get(index)));
      }
    }
    assertThat(countMergedStatements()).isGreaterThan(mergedCount);
  }

  private static List<String> queryCrosswind(String sql) {
    try (Connection connection = cluster.connect(0, "analyst")) {
      return TestCluster.queryRows(connection, sql);
    } catch (SQLException failure) {
      return List.of(failure.toString());
    }
  }

  private static int countQueuedStatements() {
    return fetchResource("cluster")
        .path("servers")
        .valueStream()
        .mapToInt(server -> server.path("queued").asInt())
        .sum();
  }

  private static long countUnfinishedQueries() {
    return fetchResource("queries")
        .path("queries")
        .valueStream()
        .filter(query -> query.path("state").asText().matches("queued|running"))
        .count();
  }

  private static JsonNode fetchResource(String name) {
    try {
      return new ObjectMapper()
          .readTree(
              URI.create("http://127.0.0.1:%d/v1/%s".formatted(cluster.getNode(0).httpPort(), name))
                  .toURL()
                  .openStream());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static long countLockedMergedStatements() {
    return cluster
        .getSource()
        .queryLong(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'AS MATERIALIZED'");
  }

  private static double countMergedStatements() {
    return Metrics.globalRegistry.find("crosswind.source.merged.statements").counters().stream()
        .mapToDouble(Counter::count)
        .sum();
  }
}

package io.crosswind.server.node;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.postgres.PostgresConnection;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values in TOAST storage, of 6.4 kB each, stay at their sources unless the result has them. */
class WideValuesTest {
  private static final String DOCUMENTS =
      """
      CREATE TABLE documents AS SELECT id, id %% 30 AS customer_id, nullif(id / 3, 400) AS rank,
        (SELECT string_agg(md5(id || ':' || part), '') FROM generate_series(1, 200) part WHERE id %% 7 > 0) AS body
      FROM generate_series(%d, 1200, %d) id;
      ANALYZE documents\
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    String table = "  - {name: documents, partitions: [{source: crm}, {source: sales}]}\n";
    cluster = TestCluster.startWithConfig(text -> text.replace("views:", table + "views:"));
    cluster.getSource().executeScript("crm", DOCUMENTS.formatted(1, 2));
    cluster.getSource().executeScript("sales", DOCUMENTS.formatted(2, 2));
    cluster.getSource().executeScript("postgres", DOCUMENTS.formatted(1, 1));
    cluster.stopNode(0);
    cluster.startNode(0);
    waitUntil(() -> cluster.runQuery(0, "SELECT count(*) FROM documents").equals("1200"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT d.id, c.name, left(body, 5), length(body) + c.id FROM documents d JOIN customers c ON c.id = customer_id",
        "SELECT c.id, md5(body), left(body, 5) FROM customers c LEFT JOIN documents d ON d.id = 100 * c.id",
        "SELECT c.tier, max(left(body, 5)) FROM documents d FULL JOIN customers c ON c.id = customer_id GROUP BY 1"
      })
  void shortensValuesAtTheirSources(String sql) throws SQLException {
    assertThat(queryCrosswind(sql)).containsExactlyInAnyOrderElementsOf(queryReference(sql));
    assertThat(queryCrosswind("EXPLAIN " + sql))
        .filteredOn(line -> line.contains("\"documents\""))
        .isNotEmpty()
        .allMatch(line ->
            line.contains("\"left\"(") && !line.matches(".*[T,] t\\d+\\.\"body\"(,| FROM).*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT c.id, body IS NULL, length(coalesce(body, 'x')) FROM customers c LEFT JOIN documents d ON d.id = 100 * c.id",
        "SELECT d.id, left(body, 2)::int FROM documents d JOIN customers c ON c.id = d.id AND c.name = 'customer 7'"
      })
  void evaluatesNoExpressionForOtherRows(String sql) throws SQLException {
    assertThat(queryCrosswind(sql)).containsExactlyInAnyOrderElementsOf(queryReference(sql));
  }

  /** Three rows share each rank, and the last rank is NULL. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id DESC LIMIT 7 OFFSET 900",
        "rank LIMIT 9 OFFSET 899",
        "rank, id LIMIT 10 OFFSET 1195"
      })
  void readsWideValuesOnlyForThePage(String page) throws SQLException {
    String sql = "SELECT * FROM documents ORDER BY " + page;

    assertThat(queryCrosswind(sql)).containsExactlyInAnyOrderElementsOf(queryReference(sql));
    assertThat(queryCrosswind("EXPLAIN " + sql))
        .filteredOn(line -> line.contains("\"body\""))
        .isNotEmpty()
        .allMatch(line -> line.contains("$1"));
  }

  @Test
  void cutsAPageInsideTies() throws SQLException {
    List<String> rows =
        queryCrosswind("SELECT rank, id, body FROM documents ORDER BY rank LIMIT 6 OFFSET 901");

    assertThat(rows)
        .doesNotHaveDuplicates()
        .isSubsetOf(
            queryReference("SELECT rank, id, body FROM documents WHERE rank BETWEEN 300 AND 302"));
    assertThat(rows)
        .map(row -> row.substring(0, 3))
        .containsExactly("300", "301", "301", "301", "302", "302");
  }

  private static List<String> queryCrosswind(String sql) throws SQLException {
    try (Connection connection = cluster.connect(0, "root")) {
      return TestCluster.queryRows(connection, sql);
    }
  }

  private static List<String> queryReference(String sql) {
    try (PostgresConnection reference = cluster.getSource().openConnection("postgres")) {
      return TestBatches.listRows(reference.execute(sql).batches()).stream()
          .map(row -> String.join("|", row))
          .toList();
    }
  }
}

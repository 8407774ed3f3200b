package io.crosswind.server.node;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class QueryHistoryTest {
  @Test
  void listsEachQueryAndItsCostOnAnyNode() throws SQLException {
    TestCluster cluster = TestCluster.getSecured();
    String marker = "history\t\\ ü\n" + UUID.randomUUID();
    try (Connection analyst = cluster.connect(0, "analyst");
        Connection root = cluster.connect(1, "root")) {
      queryRows(
          analyst,
          "SELECT c.name, '%s' FROM customers c JOIN orders o USING (id)".formatted(marker));
      assertThatThrownBy(() ->
              queryRows(analyst, "SELECT 1 / (id - 3), '%s' FROM customers".formatted(marker)))
          .hasMessageContaining("division by zero");
      String condition = "strpos(sql, '%s') > 0".formatted(marker);

      assertThat(
              queryRows(
                  root,
                  "SELECT user_name, state, node, row_count, sqlstate FROM crosswind.query_history WHERE %s ORDER BY submitted_at"
                      .formatted(condition)))
          .containsExactly("analyst|succeeded|n0|20|null", "analyst|failed|n0|0|22012");
      assertThat(
              queryRows(
                  analyst,
                  """
                  SELECT u.user_name, source, server, u.row_count >= 20, bytes > 0, u.source_ms > 0
                  FROM crosswind.source_usage u JOIN crosswind.query_history h ON h.id = query_id
                  WHERE state = 'succeeded' AND %s ORDER BY source\
                  """
                      .formatted(condition)))
          .containsExactly("analyst|crm|crm|t|t|t", "analyst|sales|sales|t|t|t");
    }
  }

  @Test
  void hidesOtherUsersEntries() throws SQLException {
    TestCluster cluster = TestCluster.getSecured();
    try (Connection analyst = cluster.connect(0, "analyst");
        Connection root = cluster.connect(0, "root");
        var statement = analyst.createStatement()) {
      queryRows(root, "SELECT 'secret' FROM salaries");
      assertThat(queryRows(root, "SELECT FROM crosswind.query_history WHERE user_name = 'root'"))
          .isNotEmpty();

      for (String table : List.of("query_history", "source_usage")) {
        assertThat(
                queryRows(
                    analyst,
                    "SELECT FROM crosswind.%s WHERE 1 / (length(user_name) - 4) = 9 OR user_name <> 'analyst'"
                        .formatted(table)))
            .isEmpty();
      }
      statement.execute("CREATE TEMP TABLE copied (sql text); INSERT INTO copied VALUES ('')");
      for (String sql :
          List.of(
              "TABLE pg_crosswind_history.queries",
              "UPDATE copied SET sql = (SELECT max(sql) FROM pg_crosswind_history.queries)",
              "INSERT INTO copied VALUES ((SELECT max(sql) FROM pg_crosswind_history.queries))")) {
        assertThatThrownBy(() -> statement.execute(sql)).as(sql).isInstanceOf(SQLException.class);
      }
      assertThat(
              queryRows(
                  analyst,
                  "SELECT FROM pg_stats WHERE schemaname = 'pg_crosswind_history' AND (SELECT count(*) >= 0 FROM crosswind.query_history)"))
          .isEmpty();
    }
  }

  @Test
  void joinsSourceTablesThroughATemporaryTable() throws SQLException {
    try (Connection connection = TestCluster.getOpen().connect(0, "historian");
        var statement = connection.createStatement()) {
      queryRows(connection, "SELECT id FROM customers WHERE id <= 2");
      assertThatThrownBy(
              () -> queryRows(connection, "SELECT FROM crosswind.query_history, customers"))
          .hasMessageContaining("store its rows in a temporary table");

      statement.execute(
          "CREATE TEMP TABLE h AS SELECT row_count FROM crosswind.query_history WHERE user_name = 'historian'");

      assertThat(queryRows(connection, "SELECT name FROM h JOIN customers ON id = row_count"))
          .containsExactly("customer 2");
    }
  }

  @Test
  void survivesTheLossOfEachDiskAndOfTheLog() throws IOException {
    String sql =
        "SELECT count(*), count(DISTINCT id) FROM crosswind.query_history WHERE sql LIKE '% kept'";
    try (TestCluster cluster = TestCluster.startUnshared(4)) {
      for (int index = 0; index < 4; index++) {
        assertThat(cluster.runQuery(index, "SELECT max(id) FROM customers kept")).isEqualTo("20");
      }
      assertThat(cluster.runQuery(3, sql)).isEqualTo("4|4");

      cluster.stopNode(0);
      TestPostgres.waitUntil(() -> !cluster.runQuery(1, sql).startsWith("57P03"));
      assertThat(cluster.runQuery(1, sql)).isEqualTo("4|4");

      for (int index = 1; index < 4; index++) {
        cluster.stopNode(index);
      }
      for (int index = 0; index < 4; index++) {
        Path directory = cluster.getDataDirectory(index);
        MoreFiles.deleteRecursively(
            index == 3 ? directory.resolve("query-log") : directory,
            RecursiveDeleteOption.ALLOW_INSECURE);
        cluster.startNode(index);
      }
      cluster.waitUntilReady(0);
      assertThat(cluster.runQuery(0, "SELECT max(id) FROM customers kept")).isEqualTo("20");
      assertThat(cluster.runQuery(0, sql)).isEqualTo("5|5");
    }
  }
}

package io.crosswind.server.pgwire;

import static io.crosswind.server.node.TestCluster.queryRows;
import static io.crosswind.server.node.TestCluster.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.sql.parser.StatementParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutorBase;

class JdbcClientTest {
  private final TestCluster cluster = TestCluster.getSecured();

  @ParameterizedTest
  @ValueSource(strings = {"root", "analyst"})
  void answersMetadataCalls(String user) throws SQLException {
    try (Connection connection = cluster.connect(0, user)) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readRows(metadata.getCatalogs())).containsExactly("crosswind");
      assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM"))
          .contains("public", "sales", "crosswind");
      assertThat(
              readRows(
                  metadata.getColumns(null, "public", "orders", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "DECIMAL_DIGITS"))
          .containsExactly(
              "id|int8|0", "customer_id|int4|0", "amount|numeric|2", "ordered_at|timestamptz|6");
      assertThat(readRows(metadata.getPrimaryKeys(null, "public", "orders"), "COLUMN_NAME"))
          .containsExactly("id");
      assertThat(
              readRows(metadata.getIndexInfo(null, "public", "orders", false, true), "COLUMN_NAME"))
          .containsExactly("id");
      assertThat(readRows(metadata.getImportedKeys(null, "public", "orders"))).isEmpty();
      assertThat(readRows(metadata.getFunctions(null, "pg_catalog", "lower"))).isNotEmpty();
      assertThat(readRows(metadata.getTablePrivileges(null, "public", "orders"))).isNotEmpty();
      assertThat(metadata.getSQLKeywords()).contains("ilike");
      assertThat(connection.getSchema()).isEqualTo("public");
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  @Test
  void returnsSameValuesAfterSwitchingToBinary() throws SQLException {
    try (Connection connection = cluster.connect(0, "analyst");
        var statement =
            connection.prepareStatement(
                "SELECT o.id, o.amount, o.ordered_at, c.joined_on, c.tier, ARRAY[c.id] FROM orders o"
                    + " JOIN customers c ON c.id = o.customer_id WHERE o.id = ANY (?) AND o.amount > ? AND c.joined_on > ?")) {
      for (int execution = 0; execution < 7; execution++) {
        statement.setObject(1, new long[] {1, 2});
        statement.setBigDecimal(2, new BigDecimal("0.25"));
        statement.setObject(3, LocalDate.of(2024, 1, 1));
        ResultSet results = statement.executeQuery();
        assertThat(results.next()).isTrue();
        assertThat(results.getLong(1)).isEqualTo(2);
        assertThat(results.getBigDecimal(2)).isEqualTo("0.50");
        assertThat(results.getObject(3, OffsetDateTime.class)).isEqualTo("2024-03-01T02:00Z");
        assertThat(results.getObject(4, LocalDate.class)).isEqualTo("2024-01-04");
        assertThat(results.getString(5)).isEqualTo("gold");
        assertThat(results.getArray(6).getArray()).isEqualTo(new Integer[] {3});
        assertThat(results.next()).isFalse();
      }
    }
  }

  @Test
  void preparesAgainAfterResultColumnsChange() throws SQLException {
    cluster.getSource().executeScript("crm", "CREATE TABLE widened AS SELECT 1 AS a");
    try (Connection connection = cluster.connect(0, "root", "prepareThreshold=1");
        var statement = connection.prepareStatement("TABLE crm.widened")) {
      assertThat(readRows(statement.executeQuery())).containsExactly("1");
      cluster.getSource().executeScript("crm", "ALTER TABLE widened ADD b int DEFAULT 2");
      TestPostgres.waitUntil(
          () -> catchThrowable(() -> queryRows(connection, "SELECT b FROM crm.widened")) == null);
      assertThat(readRows(statement.executeQuery())).containsExactly("1|2");
    }
  }

  @Test
  void streamsWithFetchSizeAndRunsOtherQueriesMeanwhile() throws SQLException {
    try (Connection connection = cluster.connect(0, "analyst");
        var statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(999);
      ResultSet results = statement.executeQuery("SELECT id FROM orders ORDER BY id");
      assertThat(queryRows(connection, "SELECT count(*) FROM customers")).containsExactly("20");
      assertThat(readRows(results))
          .isEqualTo(IntStream.rangeClosed(1, 40_000).mapToObj(Integer::toString).toList());
      connection.commit();
    }
  }

  @Test
  void plansMaxRowsAsLimit() throws Exception {
    try (Connection connection = cluster.connect(0, "analyst");
        var statement = connection.createStatement()) {
      statement.setMaxRows(2);
      assertThat(
              readRows(statement.executeQuery("SELECT id FROM orders ORDER BY id DESC -- newest")))
          .containsExactly("40000", "39999");
      String id = statement.getWarnings().getMessage().replaceAll("query_id=| .*", "");
      try (var api = new ApiClient(cluster, 0, "analyst", TestCluster.PASSWORD)) {
        JsonNode report = api.getPath("/v1/queries/%s?wait_ms=90000".formatted(id)).parseJson();
        assertThat(report.get("state").asText()).isEqualTo("succeeded");
        assertThat(report.get("stages").findValuesAsText("actual_rows")).containsOnly("2");
      }
      assertThat(readRows(statement.executeQuery("(SELECT id FROM orders ORDER BY id LIMIT 3)")))
          .containsExactly("1", "2");
    }
  }

  @Test
  void joinsSystemTablesWithSourceTables() throws SQLException {
    try (Connection connection = cluster.connect(1, "analyst")) {
      assertThat(
              queryRows(
                  connection,
                  "WITH sources AS (SELECT name FROM crosswind.sources WHERE is_reachable AND EXISTS (TABLE crosswind.links))"
                      + " SELECT s.name, c.id FROM sources s JOIN customers c ON c.id = length(s.name) ORDER BY 1"))
          .containsExactly("crm|3", "sales|5");
    }
  }

  @Test
  void cancelsThroughAnotherNode() throws Exception {
    try (Connection connection = cluster.connect(0, "analyst")) {
      var executor = (QueryExecutorBase) connection.unwrap(BaseConnection.class).getQueryExecutor();
      var keyField = QueryExecutorBase.class.getDeclaredField("cancelKey");
      keyField.setAccessible(true);
      byte[] request =
          ByteBuffer.allocate(16)
              .putInt(16)
              .putInt(80877102)
              .putInt(executor.getBackendPID())
              .put((byte[]) keyField.get(executor))
              .array();
      Thread.startVirtualThread(() -> {
        TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
        try (var client = new RawClient(cluster.getNode(1).sqlPort())) {
          client.sendBytes(request);
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      });
      assertThatThrownBy(() -> queryRows(connection, "TABLE sales.slow_rows"))
          .hasMessageContaining("canceling statement");
      assertThat(queryRows(connection, "SELECT count(*) FROM customers")).containsExactly("20");
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
    }
  }

  /** Each statement must return rows if it is a query. */
  @ParameterizedTest
  @ValueSource(strings = {"root", "analyst"})
  void answersStatementsOfBrowsingTools(String user) throws Exception {
    String script =
        Resources.toString(Resources.getResource("browsing_tools.sql"), StandardCharsets.UTF_8);
    try (Connection connection = cluster.connect(0, user, "options=-c crosswind.notices=off");
        var statement = connection.createStatement()) {
      for (SqlFragment fragment : StatementParser.splitStatements(script)) {
        if (statement.execute(fragment.sql())) {
          assertThat(readRows(statement.getResultSet())).as(fragment.sql()).isNotEmpty();
        }
      }
    }
  }
}

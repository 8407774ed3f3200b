package io.crosswind.server.node;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.server.http.ApiClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The user {@code analyst} accepts results of an hour ago by default, and {@code root} none. */
class CachedResultTest {
  private static final String SET_HOUR_SQL = "SET crosswind.max_staleness_ms = 3600000";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.startSecuredWithConfig(config ->
            config.replace(
                "limits: {",
                "limits: {staleness_defaults: [{user: analyst, max_staleness_ms: 3600000}], "));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void onlyAQueryThatAllowsItGetsAnOlderResult() throws Exception {
    String sql = "SELECT name FROM customers WHERE id = 1";
    assertThat(queryRows("root", SET_HOUR_SQL, sql)).isEqualTo("customer 1");
    renameCustomer(1);
    Thread.sleep(2);

    assertThat(queryRows("root", sql)).isEqualTo("renamed");
    assertThat(queryRows("root", SET_HOUR_SQL, sql)).isEqualTo("customer 1");
    assertThat(queryRows("analyst", sql)).isEqualTo("customer 1");
    assertThat(queryRows("analyst", "SET crosswind.max_staleness_ms = 0", sql))
        .isEqualTo("renamed");
    assertThat(queryRows("analyst", "SET crosswind.max_staleness_ms = 1", sql))
        .isEqualTo("renamed");
    assertThat(queryRows("analyst", sql)).as("the newer result").isEqualTo("renamed");
  }

  @Test
  void cachesResultsWhileEqualQueriesAreNotShared() throws Exception {
    String sql = "SELECT name FROM customers WHERE id = 1";
    try (TestCluster unshared =
            TestCluster.startWithConfig(config -> config + TestCluster.NO_SHARING_SECTION);
        Connection connection = unshared.connect(0, "root");
        Statement statement = connection.createStatement()) {
      statement.execute(SET_HOUR_SQL);
      assertThat(TestCluster.queryRows(connection, sql)).containsExactly("customer 1");
      unshared.getSource().executeScript("crm", "UPDATE customers SET name = 'new' WHERE id = 1");

      assertThat(TestCluster.queryRows(connection, sql)).containsExactly("customer 1");
    }
  }

  @Test
  void hitHasItsOwnIdAndReportsTheOriginalSnapshots() throws Exception {
    String sql =
        "SELECT c.name, count(*) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.id = 2 GROUP BY 1";
    String body =
        new ObjectMapper()
            .writeValueAsString(
                Map.of("sql", sql, "settings", Map.of("crosswind.max_staleness_ms", "3600000")));
    try (var root = new ApiClient(cluster, 0, "root", TestCluster.PASSWORD);
        var analyst = new ApiClient(cluster, 0, "analyst", TestCluster.PASSWORD)) {
      JsonNode miss =
          root.getPath(root.waitForQuery(root.sendRequest("POST", "/v1/queries", body)))
              .parseJson();
      renameCustomer(2);

      String path = analyst.waitForQuery(analyst.postSql(sql));

      JsonNode hit = analyst.getPath(path).parseJson();
      assertThat(analyst.getPath(path + "/results").parseJson().path("rows"))
          .hasToString("[[\"customer 2\",\"2000\"]]");
      assertThat(hit.path("id")).isNotEqualTo(miss.path("id"));
      assertThat(hit.path("snapshots")).hasSize(2).isEqualTo(miss.path("snapshots"));
      assertThat(hit.path("stages")).isEmpty();
      assertThat(hit.path("row_count").asInt()).isEqualTo(1);
    }
  }

  @Test
  void hitNeedsTheGrantsOfItsOwnUserNow() throws Exception {
    String sql = "SELECT sum(amount) FROM salaries";
    assertThat(queryRows("root", SET_HOUR_SQL, sql)).isEqualTo("1");

    assertThatThrownBy(() -> queryRows("analyst", sql)).hasMessageContaining("permission denied");
  }

  @Test
  void resultsThatDependOnTheUserOrTheRunAreNotReused() throws Exception {
    String userSql = "SELECT current_user FROM customers WHERE id = 3";
    assertThat(queryRows("root", SET_HOUR_SQL, userSql)).isEqualTo("root");
    assertThat(queryRows("analyst", userSql)).isEqualTo("analyst");

    for (String function : new String[] {"random()", "now()"}) {
      String sql = "SELECT %s FROM customers WHERE id = 3".formatted(function);
      assertThat(queryRows("analyst", sql)).isNotEqualTo(queryRows("analyst", sql));
    }
  }

  @Test
  void importedSchemaChangeInvalidatesAResult() throws Exception {
    cluster.getSource().executeScript("sales", "CREATE VIEW rate AS SELECT 1 AS percent");
    assertThat(queryRows("analyst", "TABLE sales.rate")).isEqualTo("1");

    cluster
        .getSource()
        .executeScript("sales", "CREATE OR REPLACE VIEW rate AS SELECT 2 AS percent");
    waitUntil(() -> cluster.runQuery(0, "TABLE sales.rate").equals("2"));

    assertThat(queryRows("analyst", "TABLE sales.rate")).isEqualTo("2");
  }

  @Test
  void changedRoleOfASourceInvalidatesAResult() throws Exception {
    try (TestCluster own = TestCluster.startWithConfig(text -> text)) {
      own.getSource()
          .executeScript(
              "crm",
              """
              CREATE ROLE restricted LOGIN IN ROLE pg_read_all_data;
              CREATE TABLE notes AS SELECT 1 AS id;
              ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
              CREATE POLICY own_rows ON notes TO reader USING (true)\
              """);
      waitUntil(() -> countCachedNotes(own).equals("1"));

      own.updateConfig(0, text -> text.replaceFirst("reader@([^']*/crm)", "restricted@$1"));

      waitUntil(() -> own.runQuery(0, "SELECT count(*) FROM crm.notes").equals("0"));
      assertThat(countCachedNotes(own)).isEqualTo("0");
    }
  }

  @Test
  void largeResultIsNotCached() throws Exception {
    String sql =
        "SELECT c.name, repeat(o.id::text, 200) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.id IN (4, 5, 6)";
    assertThat(queryRows("analyst", sql)).contains("customer 4");
    renameCustomer(4);

    assertThat(queryRows("analyst", sql)).doesNotContain("customer 4");
  }

  @Test
  void invalidValueIsRefused() {
    assertThatThrownBy(() -> queryRows("root", "SET crosswind.max_staleness_ms = -1", "SELECT 1"))
        .hasMessageContaining("requires an integer from 0 to 2147483647, got \"-1\"");
  }

  private static String countCachedNotes(TestCluster nodes) {
    try (Connection connection = nodes.connect(0, "root");
        Statement statement = connection.createStatement()) {
      statement.execute(SET_HOUR_SQL);
      return TestCluster.queryRows(connection, "SELECT count(*) FROM crm.notes").getFirst();
    } catch (SQLException failure) {
      return failure.toString();
    }
  }

  private static void renameCustomer(int id) {
    cluster
        .getSource()
        .executeScript("crm", "UPDATE customers SET name = 'renamed' WHERE id = " + id);
  }

  /** Runs {@code statements} in a new session, and returns the rows of the last. */
  private static String queryRows(String user, String... statements) throws SQLException {
    try (Connection connection = cluster.connect(0, user);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
      return String.join("; ", TestCluster.readRows(statement.getResultSet()));
    }
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs two nodes on which each of the groups {@code limited} and {@code brief} has a limit. */
class GroupLimitsTest {
  private static final String LOOKUP_SQL = "SELECT id FROM orders WHERE id = 1";
  private static final String SLOW_SQL = "TABLE sales.slow_rows";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.startSecuredWithConfig(
            2,
            config ->
                config.replace(
                    "limits: {",
                    "limits: {groups: [{group: limited, max_concurrent_queries: 1},"
                        + " {group: brief, query_timeout_ms: 1000}], "));
    cluster.runCommand("", "add-group", "limited", "--grant", "*");
    cluster.runCommand("", "add-group", "brief", "--grant", "*");
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "ann", "--group", "limited");
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "bob", "--group", "limited");
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "cat", "--group", "brief");
    TestPostgres.waitUntil(
        () -> runQuery(0, "cat", "SELECT 1").isEmpty() && runQuery(1, "cat", "SELECT 1").isEmpty());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesAGroupsFurtherQueriesOnEachNodeUntilOneEnds() throws Exception {
    try (var ann = new ApiClient(cluster, 0, "ann", TestCluster.PASSWORD);
        var bob = new ApiClient(cluster, 0, "bob", TestCluster.PASSWORD)) {
      TestPostgres.waitUntil(() -> runQuery(0, "bob", LOOKUP_SQL).isEmpty());
      String id = ann.postSql(SLOW_SQL).parseJson().get("id").asText();

      assertThat(runQuery(0, "bob", LOOKUP_SQL))
          .contains("53000", "group \"limited\" has 1 unfinished", "max_concurrent_queries is 1");
      assertThat(bob.postSql(LOOKUP_SQL).status()).isEqualTo(429);
      assertThat(runQuery(0, "analyst", LOOKUP_SQL)).isEmpty();
      TestPostgres.waitUntil(() -> runQuery(1, "bob", LOOKUP_SQL).contains("53000"));

      var _ = ann.sendRequest("DELETE", "/v1/queries/" + id, "");
      TestPostgres.waitUntil(() -> runQuery(1, "bob", LOOKUP_SQL).isEmpty());
    }
    TestPostgres.waitUntil(() -> runQuery(0, "bob", LOOKUP_SQL).isEmpty());
  }

  @Test
  void finishedAndFailedQueriesFreeTheirGroupsCapacityAtOnce() {
    for (int index = 0; index < 10; index++) {
      assertThat(runQuery(0, "ann", LOOKUP_SQL)).isEmpty();
      assertThat(runQuery(0, "ann", "SELECT 1 / (id - 1) FROM orders WHERE id = 1"))
          .contains("22012");
    }
  }

  @Test
  void groupsTimeoutOverridesALongerStatementTimeout() throws Exception {
    assertThat(runQuery(0, "cat", "SET statement_timeout = 600000; " + SLOW_SQL)).contains("57014");
    assertThat(
            runQuery(
                0,
                "cat",
                "SELECT count(*) FROM generate_series(1, 1e5::int) a, generate_series(1, 1e5::int) b"))
        .contains("57014");
    try (var client = new ApiClient(cluster, 1, "cat", TestCluster.PASSWORD)) {
      String id = client.postSql(SLOW_SQL).parseJson().get("id").asText();
      assertThat(client.getPath("/v1/queries/" + id + "?wait_ms=30000").body()).contains("57014");
    }
  }

  /** Returns the SQLSTATE and message of the failure, or an empty string. */
  private static String runQuery(int nodeIndex, String user, String sql) {
    try (Connection connection = cluster.connect(nodeIndex, user);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return "";
    } catch (SQLException failure) {
      return failure.getSQLState() + " " + failure.getMessage();
    }
  }
}

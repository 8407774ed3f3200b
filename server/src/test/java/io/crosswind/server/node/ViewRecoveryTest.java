package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Checks saved views while nodes stop and start. */
class ViewRecoveryTest {
  @Test
  void takeoverReadsTheDefinitionOfTheSubmission() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        var survivor = new ApiClient(cluster, 0, "root", "");
        Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement();
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      gate.executeScript(
          """
          CREATE FUNCTION wait_for_gate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            WHILE NOT pg_try_advisory_xact_lock_shared(42) LOOP PERFORM pg_sleep(0.05); END LOOP;
            RETURN 10;
          END $$;
          CREATE VIEW gated AS SELECT wait_for_gate() AS n;
          SELECT pg_advisory_lock(42)
          """);
      statement.execute("CREATE VIEW report AS SELECT n FROM sales.gated");
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("report"));
      ApiClient.Response submission = coordinator.postSql("TABLE report");
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);

      statement.execute("CREATE OR REPLACE VIEW report AS SELECT 2 * n AS n FROM sales.gated");
      cluster.stopNode(2);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(survivor.getPath(survivor.waitForQuery(submission) + "/results").body())
          .contains("[[\"10\"]]");
    }
  }

  @Test
  void viewSurvivesUncommittedDropAndRestartWithoutQuorum() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3)) {
      try (Connection connection = cluster.connect(0, "root");
          var statement = connection.createStatement()) {
        statement.execute("CREATE VIEW kept AS SELECT 7");
        statement.execute("BEGIN; DROP VIEW kept");
        cluster.stopNode(1);
        cluster.stopNode(2);
        statement.execute("ROLLBACK");
      }
      cluster.stopNode(0);
      cluster.startNode(0);

      TestPostgres.waitUntil(() -> describeOutcome(cluster, "SELECT 1").equals("[1]"));
      assertThat(describeOutcome(cluster, "TABLE kept")).isEqualTo("57P03");
      assertThat(describeOutcome(cluster, "DROP VIEW IF EXISTS kept")).isEqualTo("57P03");

      cluster.startNode(1);
      cluster.startNode(2);
      cluster.waitUntilReady(0);
      assertThat(describeOutcome(cluster, "TABLE kept")).isEqualTo("[7]");
    }
  }

  private static String describeOutcome(TestCluster cluster, String sql) {
    try (Connection connection = cluster.connect(0, "root")) {
      return TestCluster.queryRows(connection, sql).toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}

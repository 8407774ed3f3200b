package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Checks saved views while nodes stop and start. */
class ViewRecoveryTest {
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

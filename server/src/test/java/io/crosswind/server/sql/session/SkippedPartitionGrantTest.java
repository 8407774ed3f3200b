package io.crosswind.server.sql.session;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SkippedPartitionGrantTest {
  private static final String SECTIONS =
      """
        - {name: holds, partitions: [{source: crm}, {source: sales}]}
      views:
        - {name: released, sql: 'SELECT id FROM orders o WHERE id < 4 AND NOT EXISTS (SELECT FROM holds WHERE id = o.id)'}
      """;

  @Test
  void neverSkipsPartitionThatHidesRowsOfGrantedView() throws Exception {
    try (TestCluster cluster =
            TestCluster.startSecuredWithConfig(config -> config.replace("views:\n", SECTIONS));
        var admin = new ApiClient(cluster, 0, "root", TestCluster.PASSWORD)) {
      cluster.getSource().executeScript("crm", "CREATE TABLE holds AS SELECT 1 AS id");
      cluster.getSource().executeScript("sales", "CREATE TABLE holds AS SELECT 2 AS id");
      cluster.runCommand(TestCluster.PASSWORD, "add-user", "courier", "--grant", "released,holds");
      TestPostgres.waitUntil(() -> admin.getPath("/v1/tables").body().contains("released"));
      try (Connection courier =
          cluster.connect(
              0,
              "courier",
              "options=-c crosswind.skip_unreachable_partitions=on -c statement_timeout=5s")) {
        assertThat(queryRows(courier, "TABLE released")).containsExactly("3");

        cluster.getSource().executeScript("postgres", "ALTER DATABASE crm ALLOW_CONNECTIONS false");
        cluster
            .getSource()
            .executeScript(
                "postgres",
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'crm'");
        TestPostgres.waitUntil(
            () -> admin.getPath("/v1/cluster").body().contains("\"is_reachable\":false"));

        assertThat(queryRows(courier, "TABLE holds")).containsExactly("2");
        assertThatThrownBy(() -> queryRows(courier, "TABLE released"))
            .isInstanceOf(SQLException.class);
      }
    }
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class DrainingLoginTest {
  @Test
  void libpqMovesOnToItsNextHostAndPoolsDropIdleConnections() throws SQLException {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        Connection earlier = cluster.connect(1, "root");
        Connection inTransaction = cluster.connect(1, "root")) {
      inTransaction.setAutoCommit(false);
      TestCluster.queryRows(inTransaction, "SHOW TimeZone");
      cluster.getCluster(1).beginDrain();

      String output =
          TestCluster.runProcess(
              new ProcessBuilder(
                  PostgresInstallation.findBinaryDirectory().resolve("psql").toString(),
                  "-XAtq",
                  "host=127.0.0.1,127.0.0.1 port=%d,%d dbname=crosswind user=root"
                      .formatted(cluster.getNode(1).sqlPort(), cluster.getNode(0).sqlPort())),
              "\\echo :PORT\n");

      assertThat(output.strip()).isEqualTo(Integer.toString(cluster.getNode(0).sqlPort()));
      assertThat(cluster.runQuery(1, "SELECT 1")).startsWith("57P03").contains("shutting down");
      TestPostgres.waitUntil(() -> !isValid(earlier));
      assertThat(inTransaction.isValid(0)).isTrue();
    }
  }

  private static boolean isValid(Connection connection) {
    try {
      return connection.isValid(0);
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A former primary of a host list keeps running, and its successor rejects logins. */
class PromotionTest {
  @TempDir Path directory;

  @Test
  void gatewayThatNeverReachedThePromotedServerRefusesTheFormerPrimary() throws IOException {
    try (var primary = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      primary.executeScript("postgres", "CREATE TABLE orders AS SELECT 1 AS id");
      try (var standby = new TestStandby(primary, "")) {
        ClusterConfig config =
            TestConfigs.createConfig(
                directory,
                2,
                "sources: [{name: shop, region: r0, url: 'postgresql://reader@127.0.0.1:%d,127.0.0.1:%d/postgres', max_connections: 8}]\n"
                    .formatted(primary.getPort(), standby.getPort()));
        try (var _ = startNode(config, "n0");
            var _ = startNode(config, "n1")) {
          waitForResult(config, "1");
          standby.executeSql("SELECT pg_promote()");
          standby.executeSql("INSERT INTO orders VALUES (2)");
          waitForResult(config, "2");
          await().until(() -> Files.exists(directory.resolve("n1/promotions.json")));
        }

        // Only n1, which was never the gateway, still has a record of the promotion.
        Files.delete(directory.resolve("n0/promotions.json"));
        standby.executeSql("ALTER ROLE reader NOLOGIN");
        try (var _ = startNode(config, "n0");
            var _ = startNode(config, "n1")) {
          await()
              .atMost(Duration.ofMinutes(1))
              .failFast(() -> queryMaxId(config).equals("1"))
              .until(() -> queryMaxId(config).contains("a promotion has replaced"));
          assertThat(queryMaxId(config)).contains("change the order of the hosts");
          standby.executeSql("ALTER ROLE reader LOGIN");
          waitForResult(config, "2");
        }

        standby.stopServer();
        ClusterConfig reordered = swapSourcePorts(primary.getPort(), standby.getPort());
        try (var _ = startNode(reordered, "n0");
            var _ = startNode(reordered, "n1")) {
          waitForResult(reordered, "1");
        }
      }
    }
  }

  private ClusterConfig swapSourcePorts(int firstPort, int secondPort) throws IOException {
    Path file = directory.resolve("crosswind.yaml");
    return ConfigLoader.loadConfig(
        Files.writeString(
            file,
            Files.readString(file)
                .replace(
                    ":%d,127.0.0.1:%d/".formatted(firstPort, secondPort),
                    ":%d,127.0.0.1:%d/".formatted(secondPort, firstPort))));
  }

  private Node startNode(ClusterConfig config, String nodeId) throws IOException {
    return Node.start(config, nodeId, Files.createDirectories(directory.resolve(nodeId)));
  }

  private static void waitForResult(ClusterConfig config, String expected) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(queryMaxId(config)).isEqualTo(expected));
  }

  private static String queryMaxId(ClusterConfig config) {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/crosswind?user=ana"
                .formatted(config.getNode("n0").sqlPort()))) {
      return TestCluster.queryRows(connection, "SELECT max(id) FROM shop.orders").getFirst();
    } catch (SQLException failure) {
      return String.valueOf(failure.getMessage());
    }
  }
}

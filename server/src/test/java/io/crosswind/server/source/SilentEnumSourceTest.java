package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentEnumSourceTest {
  @Test
  void enumRangeDoesNotWaitForASourceThatLacksTheEnum(@TempDir Path directory) throws Exception {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
        var proxy = new TestProxy(server.getPort(), Duration.ZERO)) {
      server.executeScript(
          "postgres",
          "CREATE TYPE unrelated AS ENUM ('gold'); CREATE TABLE notes (kind unrelated)");
      try (TestCluster cluster =
              TestCluster.startWithConfig(text ->
                  text.replace(
                      "sources:\n",
                      "sources:\n  - {name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}\n"
                          .formatted(proxy.getPort())));
          Connection connection = cluster.connect(0, "root")) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> TestCluster.queryRows(connection, "TABLE s.notes"), List::isEmpty);
        proxy.holdResponses();

        long startNanos = System.nanoTime();
        assertThat(TestCluster.queryRows(connection, "SELECT enum_range(NULL::tier)"))
            .containsExactly("{gold,silver}");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isLessThan(Duration.ofSeconds(7));
        proxy.releaseResponses();
      }
    }
  }
}

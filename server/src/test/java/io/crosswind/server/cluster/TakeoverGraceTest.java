package io.crosswind.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakeoverGraceTest {
  @Test
  void coordinatorWhoseWallClockIsAheadKeepsItsGrace(@TempDir Path directory) throws Exception {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 4, "sources: []\n"))) {
      var report =
          new QueryReport(
              "q",
              "analyst",
              "SELECT 1",
              System.currentTimeMillis() + 300_000,
              QueryState.RUNNING,
              "n3",
              1,
              5,
              9,
              null,
              0,
              null,
              List.of(),
              List.of(),
              List.of(),
              0,
              List.of());
      cluster
          .getLog("n3")
          .saveQuery(
              new SavedQuery(
                  report,
                  SessionSettings.createDefault("UTC"),
                  true,
                  null,
                  List.of(),
                  List.of(),
                  0))
          .join();
      // Work of over 2 s is awaited for 500 ms after its node has closed its connections.
      Thread.sleep(5_000);
      long closeNanos = System.nanoTime();
      cluster.getNode("n3").exchange().close();
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> !cluster.listTakeovers().isEmpty());
      assertThat(Duration.ofNanos(System.nanoTime() - closeNanos))
          .isGreaterThan(Duration.ofMillis(500));
    }
  }
}

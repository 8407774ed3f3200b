package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.postgres.TestPostgres;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SourceRestartTest {
  private static final String SQL = "SELECT count(*) FROM sales.orders";

  @Test
  void queryWaitsForARestartButNotForALastingOutage() {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      TestPostgres source = cluster.getSource();
      refuseConnections(source);
      CompletableFuture<String> answer =
          CompletableFuture.supplyAsync(() -> cluster.runQuery(0, SQL), Thread::startVirtualThread);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
      source.executeScript("postgres", "ALTER DATABASE sales ALLOW_CONNECTIONS true");
      assertThat(answer.join()).isEqualTo("40000");

      refuseConnections(source);
      assertThat(cluster.runQuery(0, SQL)).startsWith("08001").contains("\"sales\"");
    }
  }

  private static void refuseConnections(TestPostgres source) {
    source.executeScript("postgres", "ALTER DATABASE sales ALLOW_CONNECTIONS false");
    source.executeScript(
        "postgres",
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = 'sales'");
  }
}

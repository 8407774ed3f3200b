package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.ByteStreams;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import java.io.InputStream;
import java.net.URI;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class DownloadDrainTest {
  @Test
  void finishesARunningDownloadBeforeTheNodeStops() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "")) {
      String path = client.waitForQuery(client.postSql("SELECT repeat('x', 996) AS v FROM orders"));
      URI uri =
          URI.create(
              "http://127.0.0.1:%d%s/results?format=csv_raw"
                  .formatted(cluster.getNode(0).httpPort(), path));
      try (InputStream body = uri.toURL().openStream()) {
        Thread shutdown = Thread.startVirtualThread(() -> cluster.stopNode(0));
        try {
          var _ = shutdown.join(Duration.ofSeconds(3));

          assertThat(ByteStreams.exhaust(body)).isEqualTo(40_000_005);
        } finally {
          shutdown.join();
        }
      }
    }
  }

  @Test
  void repeatsAnExportThatStartsDuringItsGatewaysDrainAndOutlastsIt() throws Exception {
    try (TestCluster cluster = TestCluster.startWithoutStandbys(3);
        var client = new ApiClient(cluster, 0, "root", "");
        Connection connection = cluster.connect(0, "root");
        PostgresConnection gate = cluster.getSource().openConnection("sales");
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      gate.executeScript(
          """
          CREATE TABLE delay AS SELECT 600 AS seconds;
          CREATE VIEW export AS SELECT repeat(md5(id::text), 30) FROM generate_series(1, 20000) id
            WHERE id < 20000 OR pg_sleep((SELECT seconds FROM delay))::text = '';
          GRANT SELECT ON export TO reader;
          """);
      TestCluster.queryRows(connection, "EXPLAIN TABLE sales.export");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              TestCluster.queryRows(
                      connection, "SELECT gateway FROM crosswind.sources WHERE name = 'sales'")
                  .contains("n1"));
      String slowId = client.postSql("TABLE sales.slow_rows").parseJson().path("id").asText();
      await()
          .atMost(Duration.ofMinutes(1))
          .during(Duration.ofSeconds(2))
          .until(() -> cluster.countSlowStatements() > 0);
      var _ = executor.submit(() -> cluster.stopNode(1));
      var _ =
          executor.submit(() -> {
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.countSlowStatements() > 1);
            gate.executeScript("UPDATE delay SET seconds = 0");
          });
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.getPath("/v1/cluster").body().contains("draining"));

      assertThat(TestCluster.queryRows(connection, "TABLE sales.export").size()).isEqualTo(20_000);
      client.sendRequest("DELETE", "/v1/queries/" + slowId, "");
    }
  }
}

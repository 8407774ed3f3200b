package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteStreams;
import io.crosswind.server.http.ApiClient;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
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
}

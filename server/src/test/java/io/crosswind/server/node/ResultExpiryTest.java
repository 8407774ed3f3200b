package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.crosswind.server.http.ApiClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The query log decides when a result has expired, whichever files remain. */
class ResultExpiryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void expiredResultStaysExpiredAfterARestartWithACopyOfAgeZero() throws Exception {
    try (TestCluster cluster =
            TestCluster.startWithConfig(
                text -> text.replace("limits: {", "limits: {result_retention_s: 5, "));
        var client = new ApiClient(cluster, 0, "root", "")) {
      String path =
          client.waitForQuery(client.postSql("SELECT id FROM orders WHERE id <= 5000"))
              + "/results";
      assertThat(client.getPath(path).status()).isEqualTo(200);
      Path file =
          Iterables.getOnlyElement(
              MoreFiles.listFiles(cluster.getDataDirectory(0).resolve("results")));
      byte[] content = Files.readAllBytes(file);
      await().atMost(TIMEOUT).until(() -> client.getPath(path).status() == 410);

      cluster.stopNode(0);
      // A holder's copy does not age while that node is down.
      Files.write(file, content);
      cluster.startNode(0);

      int status =
          await()
              .atMost(TIMEOUT)
              .ignoreExceptions()
              .until(() -> client.getPath(path).status(), each -> each != 503);
      assertThat(status).isEqualTo(410);
    }
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Submits joins with large outputs to a new node, while a lock keeps any of them from ending. */
class UnmeasuredBurstTest {
  /** The volatile call keeps the join at the node, and its estimate far above the sources' work. */
  private static final String SQL =
      "SELECT count(DISTINCT o.id * 100 + c.id + (random() < 0)::int) FROM orders o, customers c";

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"crosswind.disabled_rewrites\": \"key_forwarding\"}"})
  void defersAdmissionUntilAnEarlierQueryEnds(String settings) throws Exception {
    String body = "{\"sql\": \"%s\", \"settings\": %s}".formatted(SQL, settings);
    int maxQueryCount = 2 * Math.max(2, Runtime.getRuntime().availableProcessors());
    try (TestCluster cluster =
            TestCluster.startWithConfig(text ->
                text.replace("limits: {", "limits: {max_queue_ms: 100000000, ")
                    + TestCluster.NO_SHARING_SECTION);
        var client = new ApiClient(cluster, 0, "root", "")) {
      List<String> paths = new ArrayList<>();
      CompletableFuture<ApiClient.Response> submission;
      try (PostgresConnection locker = cluster.getSource().openConnection("crm")) {
        locker.executeScript("BEGIN; LOCK customers");
        while (true) {
          submission =
              CompletableFuture.supplyAsync(
                  () -> client.sendRequest("POST", "/v1/queries", body),
                  Thread::startVirtualThread);
          if (!submission
              .thenApply(_ -> true)
              .completeOnTimeout(false, 3, TimeUnit.SECONDS)
              .join()) {
            break;
          }
          paths.add(submission.join().headers().firstValue("Location").orElseThrow());
          assertThat(paths).hasSizeLessThan(maxQueryCount);
        }
        paths.forEach(path -> client.sendRequest("DELETE", path, ""));
      }

      String path = client.waitForQuery(submission.get(1, TimeUnit.MINUTES));
      assertThat(client.getPath(path + "/results").body()).contains("800000");
    }
  }
}

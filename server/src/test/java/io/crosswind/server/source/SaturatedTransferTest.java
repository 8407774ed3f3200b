package io.crosswind.server.source;

import static io.crosswind.server.source.TestGateway.queryExclusively;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SaturatedTransferTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int STATEMENT_COUNT = 5;
  private static final int RESULT_BYTE_COUNT = 200_000;

  @Test
  void countsTheBytesOfStatementsThatFinishBetweenTwoSamples(
      @TempDir Path directory, @TempDir Path serverDirectory) throws IOException {
    try (var server = new TestPostgres(serverDirectory);
        var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        var gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 10), 1);
        SnapshotLease lease = gateway.openSnapshot()) {
      proxy.holdConnection("zzzzzzzz");
      var _ =
          startTask(() ->
              queryExclusively(lease, "SELECT repeat('z', 1000) FROM generate_series(1, 200000)"));
      await().atMost(TIMEOUT).until(() -> getTransfer(gateway).seconds() > 1);

      for (int index = 0; index < STATEMENT_COUNT; index++) {
        queryExclusively(lease, "SELECT repeat('%d', %d)".formatted(index, RESULT_BYTE_COUNT));
      }

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(getTransfer(gateway).byteCount() / RESULT_BYTE_COUNT)
                  .isEqualTo(STATEMENT_COUNT));
    }
  }

  private static SaturatedTransfer getTransfer(TestGateway gateway) {
    return gateway.gateway.listOwnedServers().getFirst().saturatedTransfer();
  }
}

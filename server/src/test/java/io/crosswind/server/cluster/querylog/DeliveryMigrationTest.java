package io.crosswind.server.cluster.querylog;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.RecordCodec;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveryMigrationTest {
  private static final byte[] TRUNCATED_RECORD = {0, 0, 0, 9, 1};

  @Test
  void commitsStoredOutcomesOfAnOwnerThatStartsLast(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      for (String id : List.of("rotated", "delivered", "running")) {
        SavedQuery stored = TestCluster.createQuery(id, "n2", null);
        cluster
            .getLog("n2")
            .saveQuery(
                new SavedQuery(
                    stored.report(), stored.settings(), false, null, List.of(), List.of(), 0))
            .join();
      }
      cluster.getLog("n2").saveQuery(TestCluster.createQuery("http", "n2", null)).join();
      List.of("n0", "n1", "n2").forEach(cluster::stopNode);
      Files.write(directory.resolve("n2", "deliveries.v1.old"), encodeRecord("rotated"));
      Files.write(
          directory.resolve("n2", "deliveries.v1"),
          Bytes.concat(encodeRecord("delivered"), TRUNCATED_RECORD));

      List.of("n0", "n1").forEach(cluster::startNode);
      awaitTakeover(cluster, "http");
      cluster.startNode("n2");
      awaitTakeover(cluster, "running");

      assertThat(cluster.listTakeovers())
          .extracting(query -> query.report().id())
          .containsOnly("http", "running");
      cluster.awaitQuorum();
      for (String id : List.of("rotated", "delivered")) {
        assertThat(cluster.getLog("n0").findQuery(id).orElseThrow().report())
            .isEqualTo(TestCluster.createReport(id, "n2", 1, QueryState.SUCCEEDED));
      }
    }
  }

  private static void awaitTakeover(TestCluster cluster, String id) {
    await()
        .atMost(TIMEOUT)
        .until(() ->
            cluster.listTakeovers().stream().anyMatch(query -> query.report().id().equals(id)));
  }

  private static byte[] encodeRecord(String id) {
    byte[] bytes =
        RecordCodec.encodeValue(
            QueryReport.class, TestCluster.createReport(id, "n2", 1, QueryState.SUCCEEDED));
    return Bytes.concat(
        Ints.toByteArray(bytes.length),
        Ints.toByteArray(Hashing.crc32c().hashBytes(bytes).asInt()),
        bytes);
  }
}

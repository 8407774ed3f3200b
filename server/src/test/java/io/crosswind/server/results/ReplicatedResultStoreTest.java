package io.crosswind.server.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.query.ResultPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedResultStoreTest {
  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("value", ValueType.of("text"), 25, (short) -1, -1));

  @TempDir Path directory;

  @Test
  void keepsEveryPageWhileHoldersLoseTheirDisksInTurn() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      List<String> values = new Random(1).longs(600_000).mapToObj(Long::toString).toList();
      List<String> holders = writeResult(cluster.getNode("n0").results(), values);
      assertThat(holders).hasSize(2).startsWith("n0");

      for (String holder : holders) {
        cluster.stopNode(holder);
        cluster.eraseDisk(holder);
        cluster.startNode(holder);
        cluster.awaitQuorum();
        assertThat(readValues(cluster.getNode(holder).results(), holders)).isEqualTo(values);
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() ->
                Stream.of("n0", "n1", "n2")
                        .filter(node -> Files.exists(directory.resolve(node, "results", "q.1")))
                        .count()
                    >= 2);
      }
    }
  }

  @Test
  void rejectsInvalidCursorsAndNeverServesCorruptOrUncommittedResults() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 1, "sources: []"))) {
      ResultStore store = cluster.getNode("n0").results();
      store.createResult("discarded", 1, COLUMNS).close();
      List<String> holders = writeResult(store, List.of());

      assertThat(readValues(store, holders)).isEmpty();
      assertThat(store.readPage("discarded", 1, holders, null)).isEmpty();
      for (String cursor : List.of("1", "-1", "", "x", "99999999999")) {
        assertThatThrownBy(() -> store.readPage("q", 1, holders, cursor))
            .hasMessageContaining("cursor");
      }
      Path file = directory.resolve("n0", "results", "q.1");
      byte[] bytes = Files.readAllBytes(file);
      bytes[9]++;
      Files.write(file, bytes);
      assertThat(store.readPage("q", 1, holders, null)).isEmpty();
    }
  }

  private static List<String> writeResult(ResultStore store, List<String> values) {
    try (ResultWriter writer = store.createResult("q", 1, COLUMNS)) {
      BatchBuilder builder = new BatchBuilder(1, writer::appendBatch);
      for (String value : values) {
        builder.setString(0, value);
        builder.finishRow();
      }
      builder.flush();
      return writer.commit();
    }
  }

  private static List<String> readValues(ResultStore store, List<String> holders) {
    List<String> values = new ArrayList<>();
    String cursor = null;
    do {
      ResultPage page = store.readPage("q", 1, holders, cursor).orElseThrow();
      assertThat(page.columns()).isEqualTo(COLUMNS);
      for (byte[] encoded : page.encodedBatches()) {
        Batch batch = BatchCodec.decodeBatch(encoded);
        IntStream.range(0, batch.rowCount())
            .mapToObj(batch.columns().getFirst()::getString)
            .forEach(values::add);
      }
      cursor = page.nextCursor();
    } while (cursor != null);
    return values;
  }
}

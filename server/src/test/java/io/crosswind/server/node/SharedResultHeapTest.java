package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The members of a shared execution read its result on a node with a small heap. */
class SharedResultHeapTest {
  private static final int CLIENT_COUNT = 300;

  @Test
  void burstOfEqualQueriesForWideRowsDoesNotExhaustTheHeap(@TempDir Path directory)
      throws Exception {
    directory.toFile().setExecutable(true, false);
    try (var source = new TestPostgres(directory.resolve("source"))) {
      source.executeScript(
          "postgres",
          "CREATE TABLE documents AS SELECT id, repeat(md5(id::text), 16000) AS body FROM generate_series(0, 19) id; ANALYZE");
      String sections =
          """
          sources:
            - {name: a, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}
          limits: {max_queue_ms: 100000000}
          """
              .formatted(source.getPort());
      Path nodeDirectory = Files.createDirectory(directory.resolve("node"));
      try (NodeProcess node =
              NodeProcess.startNode(
                  nodeDirectory,
                  TestConfigs.createConfig(nodeDirectory, 1, sections).nodes().getFirst());
          var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        node.waitUntilQuerySucceeds("SELECT count(*) FROM a.documents");
        var barrier = new CyclicBarrier(CLIENT_COUNT);
        List<Future<Long>> rowCounts =
            IntStream.range(0, CLIENT_COUNT)
                .mapToObj(
                    index -> executor.submit(() -> copyDocuments(node, "user" + index, barrier)))
                .toList();

        for (Future<Long> rowCount : rowCounts) {
          assertThat(rowCount.get()).isEqualTo(20);
        }
      }
    }
  }

  private static long copyDocuments(NodeProcess node, String user, CyclicBarrier barrier)
      throws Exception {
    try (Connection connection = node.openConnection(user)) {
      barrier.await(1, TimeUnit.MINUTES);
      return connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (TABLE a.documents) TO STDOUT", OutputStream.nullOutputStream());
    }
  }
}

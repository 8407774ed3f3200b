package io.crosswind.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultReplicatorTest {
  private final CompletableFuture<Boolean> exportResponse = new CompletableFuture<>();
  private final List<Duration> timeouts = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void chunkTimeoutIncludesThePendingChunksOfOtherUploads() throws IOException {
    ResultReplicator replicator = createReplicator(2, 0);

    try (var export = createFile("export", 4 << 20);
        var lookup = createFile("lookup", 70_000)) {
      replicator.startUpload("export.1", export).orElseThrow().sendFullChunks(Duration.ZERO);
      assertThat(replicator.replicateFile("lookup.1", lookup, Duration.ZERO)).contains("n1");
      exportResponse.complete(false);
      assertThat(replicator.replicateFile("lookup.2", lookup, Duration.ZERO)).contains("n1");
    }

    // The export's 3.5 MiB need 29 s at 1 Mbit/s.
    assertThat(timeouts.getFirst()).isGreaterThan(Duration.ofSeconds(30));
    assertThat(timeouts.getLast()).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void triesEveryPeerBeforeWaitingForOtherUploads() throws IOException {
    ResultReplicator replicator = createReplicator(3, 2);

    try (var export = createFile("export", 4 << 20);
        var lookup = createFile("lookup", 70_000)) {
      replicator.startUpload("export.1", export).orElseThrow().sendFullChunks(Duration.ZERO);
      assertThat(replicator.replicateFile("lookup.1", lookup, Duration.ZERO)).contains("n1");
    }

    assertThat(timeouts).hasSize(3);
    assertThat(timeouts.getFirst()).isLessThan(Duration.ofSeconds(5));
    assertThat(timeouts.getLast()).isGreaterThan(Duration.ofSeconds(30));
  }

  private FileChannel createFile(String name, int byteCount) throws IOException {
    return FileChannel.open(Files.write(directory.resolve(name), new byte[byteCount]));
  }

  /** The first {@code failedChunkCount} chunks of other results than the export fail. */
  private ResultReplicator createReplicator(int nodeCount, int failedChunkCount)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, nodeCount, "sources: []");
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "listNodes" -> config.nodes();
                  case "getLocalNode" -> "n0";
                  case "getRttMillis" -> 1;
                  default -> method.getName().equals("isAlive");
                });
    Exchange exchange =
        Reflection.newProxy(
            Exchange.class,
            (_, _, arguments) -> {
              if (!(arguments[1] instanceof ResultUpload.Chunk chunk)
                  || chunk.name().equals("export.1")) {
                return exportResponse;
              }
              timeouts.add((Duration) arguments[3]);
              return CompletableFuture.completedFuture(timeouts.size() > failedChunkCount);
            });
    return new ResultReplicator(
        new ResultDirectory(directory.resolve("results")), exchange, membership);
  }
}

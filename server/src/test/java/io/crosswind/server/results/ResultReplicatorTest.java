package io.crosswind.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.server.cluster.Membership;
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
  @Test
  void chunkTimeoutIncludesThePendingChunksOfOtherUploads(@TempDir Path directory)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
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
    var exportResponse = new CompletableFuture<Boolean>();
    List<Duration> timeouts = new ArrayList<>();
    Exchange exchange =
        Reflection.newProxy(
            Exchange.class,
            (_, _, arguments) -> {
              if (!(arguments[1] instanceof ResultUpload.Chunk chunk)
                  || chunk.name().equals("export.1")) {
                return exportResponse;
              }
              timeouts.add((Duration) arguments[3]);
              return CompletableFuture.completedFuture(true);
            });
    var replicator =
        new ResultReplicator(
            new ResultDirectory(directory.resolve("results")), exchange, membership);

    try (var export =
            FileChannel.open(Files.write(directory.resolve("export"), new byte[4 << 20]));
        var lookup = FileChannel.open(Files.write(directory.resolve("lookup"), new byte[70_000]))) {
      replicator.startUpload("export.1", export).orElseThrow().sendFullChunks(Duration.ZERO);
      assertThat(replicator.replicateFile("lookup.1", lookup, Duration.ZERO)).contains("n1");
      exportResponse.complete(false);
      assertThat(replicator.replicateFile("lookup.2", lookup, Duration.ZERO)).contains("n1");
    }

    // The export's 3.5 MiB need 29 s at 1 Mbit/s.
    assertThat(timeouts.getFirst()).isGreaterThan(Duration.ofSeconds(30));
    assertThat(timeouts.getLast()).isLessThan(Duration.ofSeconds(5));
  }
}

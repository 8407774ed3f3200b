package io.crosswind.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.exchange.Exchange;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultUploadTest {
  private static final int UPLOAD_COUNT = 16;
  private static final int WINDOW_CHUNK_COUNT = 8;

  @Test
  void concurrentUploadsToOneNodeShareAWindow(@TempDir Path directory) throws Exception {
    var queueLength = new AtomicInteger();
    var maxQueueLength = new AtomicInteger();
    AtomicLongMap<String> pendingByteCounts = AtomicLongMap.create();
    try (var link = Executors.newSingleThreadExecutor();
        var uploaders = Executors.newVirtualThreadPerTaskExecutor();
        var file = FileChannel.open(Files.write(directory.resolve("result"), new byte[5 << 20]))) {
      Exchange exchange =
          Reflection.newProxy(
              Exchange.class,
              (_, _, _) -> {
                maxQueueLength.accumulateAndGet(queueLength.incrementAndGet(), Math::max);
                return CompletableFuture.supplyAsync(
                    () -> {
                      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                      queueLength.decrementAndGet();
                      return true;
                    },
                    link);
              });
      Callable<String> upload =
          () ->
              new ResultUpload(exchange, "n1", "result.1", file, pendingByteCounts, true)
                  .finish(Duration.ZERO);

      for (Future<String> node : uploaders.invokeAll(Collections.nCopies(UPLOAD_COUNT, upload))) {
        assertThat(node.get()).isEqualTo("n1");
      }
    }

    // Beyond the window, an upload may have its first chunk and one that raced for the last slot.
    assertThat(maxQueueLength.get()).isLessThanOrEqualTo(WINDOW_CHUNK_COUNT + 2 * UPLOAD_COUNT);
  }
}

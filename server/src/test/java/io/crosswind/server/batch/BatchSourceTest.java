package io.crosswind.server.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BatchSourceTest {
  @Test
  void letsOtherVirtualThreadsRunWhileReadersOutnumberCarriers() throws InterruptedException {
    Batch batch = BatchBuilder.createBatches(1, List.of(List.of("value"))).getFirst();
    int readerCount = 2 * Runtime.getRuntime().availableProcessors();
    var startedReaders = new CountDownLatch(readerCount);
    var isStopped = new AtomicBoolean();
    BatchSource endlessSource = () -> isStopped.get() ? null : batch;
    try {
      for (int index = 0; index < readerCount; index++) {
        Thread.startVirtualThread(() -> {
          startedReaders.countDown();
          endlessSource.forEachBatch(_ -> {});
        });
      }
      assertThat(startedReaders.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      isStopped.set(true);
    }
  }
}

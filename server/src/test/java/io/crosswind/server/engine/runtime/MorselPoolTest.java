package io.crosswind.server.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MorselPoolTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void stageFinishesBesideEndlessTasks(int endlessStageCount) {
    var cancellation = new CancellationToken();
    var hasStarted = new CountDownLatch(2);
    try (var pool = new MorselPool(2)) {
      for (int index = 0; index < endlessStageCount; index++) {
        var _ = startStage(pool, Duration.ofDays(1), hasStarted, cancellation);
      }
      Uninterruptibles.awaitUninterruptibly(hasStarted);

      assertThat(startStage(pool, Duration.ofMillis(20), hasStarted, cancellation))
          .succeedsWithin(Duration.ofSeconds(30));
    } finally {
      cancellation.cancel(QueryError.ofCancellation("the test has ended"));
    }
  }

  private CompletableFuture<Void> startStage(
      MorselPool pool,
      Duration taskDuration,
      CountDownLatch hasStarted,
      CancellationToken cancellation) {
    var context =
        new StageContext(
            pool,
            new SpoolFactory(directory, 0, 0),
            "user",
            cancellation,
            _ -> {},
            ForcedSpills.NONE,
            StageFlow.createUnbounded());
    IntConsumer task =
        _ -> {
          hasStarted.countDown();
          for (long startNanos = System.nanoTime();
              System.nanoTime() - startNanos < taskDuration.toNanos(); ) {
            context.checkProgress();
          }
        };
    return CompletableFuture.runAsync(
        () -> context.runTasks(8, Integer.MAX_VALUE, task), Thread::startVirtualThread);
  }
}

package io.crosswind.server.cluster.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UploadWindowTest {
  @Test
  void commitsOneEntryAtATimeWhileEntriesExceedTheTargetLatency() {
    assertThat(measureMaxConcurrency(Duration.ofMillis(1))).isEqualTo(1);
  }

  @Test
  void commitsEntriesConcurrentlyWhileTheyMeetTheTargetLatency() {
    assertThat(measureMaxConcurrency(Duration.ofMinutes(1))).isGreaterThan(1);
  }

  @Test
  void refusesAnEntryAfterTheQueueTimeout() {
    var window = new UploadWindow(Duration.ofMillis(10));

    assertThatThrownBy(() ->
            window.commitEntry(Duration.ZERO, () -> window.commitEntry(Duration.ZERO, () -> 1)))
        .hasMessageContaining("other large statements");
    assertThat(window.commitEntry(Duration.ZERO, () -> 2)).isEqualTo(2);
  }

  private static int measureMaxConcurrency(Duration targetLatency) {
    var window = new UploadWindow(Duration.ofMinutes(1));
    var runningCount = new AtomicInteger();
    var maxRunningCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 20; index++) {
        executor.execute(() -> {
          var _ =
              window.commitEntry(
                  targetLatency,
                  () -> {
                    maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                    return runningCount.decrementAndGet();
                  });
        });
      }
    }
    return maxRunningCount.get();
  }
}

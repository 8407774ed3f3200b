package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.concurrent.CancellationToken;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorSlotsTest {
  /** Two streaming permits, and two cores. */
  private final OperatorSlots slots = new OperatorSlots(2, 256 << 20);

  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private final AtomicInteger exclusiveStageCount = new AtomicInteger();

  @AfterEach
  void finishStages() {
    testEnd.complete(true);
  }

  @ParameterizedTest
  @CsvSource({"0.05", "0.5"})
  void stagesBeyondTheCoresQueueButEndlessOnesDoNotStallThem(double idleSeconds) {
    long startNanos = System.nanoTime();

    startEndlessStages(5, idleSeconds);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void stagesThatRanOutOfMemoryTogetherRunOneAtATimeUntilThePermitExpires() {
    runStage(0.5, this::runOutOfMemory);
    long startNanos = System.nanoTime();

    startEndlessStages(2, 0.5);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    assertThat(exclusiveStageCount).hasValue(2);
  }

  @Test
  void stagesThatRunOutOfMemoryAloneAreNoLongerExclusive() {
    runStage(0.5, this::runOutOfMemory);
    runOutOfMemory();

    startEndlessStages(2, 0.5);

    assertThat(exclusiveStageCount).hasValue(1);
  }

  @Test
  void heapLimitsTheStagesThatHaveTurnedOutLong() {
    AtomicInteger startedCount = submitEndlessStages(20, 0.5);
    await().atMost(Duration.ofMinutes(1)).until(() -> startedCount.get() >= 5);

    // Two streaming permits and four slots.
    await()
        .during(Duration.ofSeconds(6))
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> {
          slots.checkRunningStages();
          assertThat(startedCount).hasValueLessThanOrEqualTo(6);
        });
  }

  @Test
  void oneUsersLongStagesLeaveASlotForAnotherUser() {
    AtomicInteger startedCount = submitEndlessStages(8, 0.5);
    await().atMost(Duration.ofMinutes(1)).until(() -> startedCount.get() >= 5);
    await()
        .during(Duration.ofSeconds(3))
        .until(() -> {
          slots.checkRunningStages();
          return true;
        });

    var start = new CompletableFuture<Boolean>();
    Thread.startVirtualThread(() -> runStage("bob", 0.5, () -> start.complete(true)));

    await().atMost(Duration.ofSeconds(20)).until(start::isDone);
  }

  private void runOutOfMemory() {
    var failure = new QueryException(SqlState.OUT_OF_MEMORY, "a window partition needs 200 MB");
    assertThatThrownBy(() ->
            runStage(
                0.5,
                () -> {
                  throw failure;
                }))
        .isSameAs(failure);
  }

  private void startEndlessStages(int stageCount, double idleSeconds) {
    AtomicInteger startedCount = submitEndlessStages(stageCount, idleSeconds);
    await().atMost(Duration.ofMinutes(1)).until(() -> startedCount.get() == stageCount);
  }

  /** Returns the counter of the stages that have started. */
  private AtomicInteger submitEndlessStages(int stageCount, double idleSeconds) {
    var startedCount = new AtomicInteger();
    for (int index = 0; index < stageCount; index++) {
      Thread.startVirtualThread(() ->
          runStage(
              idleSeconds,
              () -> {
                startedCount.incrementAndGet();
                testEnd.join();
              }));
    }
    return startedCount;
  }

  private void runStage(double idleSeconds, Runnable action) {
    runStage("ann", idleSeconds, action);
  }

  private void runStage(String user, double idleSeconds, Runnable action) {
    Stage stage =
        Stage.create(
            new Site.Node("n0", 0),
            new Operation.LocalSql(""),
            List.of(),
            1,
            new WorkEstimate(1, new WorkEstimate.Work(1, 10, idleSeconds), 0.7));
    slots.runStage(
        stage,
        List.of(),
        user,
        () -> {},
        exclusiveStageCount::incrementAndGet,
        action,
        new CancellationToken());
  }
}

package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class OperatorSlotsTest {
  /** Two streaming permits, and two cores. */
  private final OperatorSlots slots = new OperatorSlots(2, 256 << 20);

  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private final AtomicInteger exclusiveStageCount = new AtomicInteger();

  @TempDir Path directory;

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
  void stageWithMuchSmallerInputsThanTheFailedOneIsNotExclusive() {
    runOutOfMemoryBesideAnotherStage(createFinishedInput(1000));

    assertThat(runsExclusively(createFinishedInput(100))).isFalse();
    assertThat(runsExclusively(createFinishedInput(500))).isTrue();
  }

  @Test
  void exemptStageThatRunsOutOfMemoryMakesItsSizeExclusive() {
    runOutOfMemoryBesideAnotherStage(createFinishedInput(1000));
    runOutOfMemoryBesideAnotherStage(createFinishedInput(100));

    assertThat(runsExclusively(createFinishedInput(100))).isTrue();
  }

  @Test
  void inputThatArrivesAfterTheFailureCountsAsTheFailedStagesSize() {
    Spool input = createInput(100);
    runOutOfMemoryBesideAnotherStage(input);
    assertThat(runsExclusively(createFinishedInput(100))).isTrue();

    appendRows(input, 900);
    input.finish();

    await().atMost(Duration.ofMinutes(1)).until(() -> !runsExclusively(createFinishedInput(100)));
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

  private Spool createInput(int rowCount) {
    Spool input = new SpoolFactory(directory, 16 << 20, 16 << 20).createSpool();
    appendRows(input, rowCount);
    return input;
  }

  private Spool createFinishedInput(int rowCount) {
    Spool input = createInput(rowCount);
    input.finish();
    return input;
  }

  private static void appendRows(Spool input, int rowCount) {
    BatchBuilder.createBatches(1, Collections.nCopies(rowCount, List.of("value")))
        .forEach(input::append);
  }

  /** Runs a stage over {@code input}, and returns whether it was exclusive at its start. */
  private boolean runsExclusively(Spool input) {
    var isExclusive = new AtomicBoolean();
    runStage("ann", 0.5, List.of(input), isExclusive::set, () -> {});
    return isExclusive.get();
  }

  private void runOutOfMemoryBesideAnotherStage(Spool input) {
    runStage(0.5, () -> runOutOfMemory(List.of(input)));
  }

  private void runOutOfMemory() {
    runOutOfMemory(List.of());
  }

  private void runOutOfMemory(List<Spool> inputs) {
    var failure = new QueryException(SqlState.OUT_OF_MEMORY, "a window partition needs 200 MB");
    assertThatThrownBy(() ->
            runStage(
                "ann",
                0.5,
                inputs,
                this::countExclusiveStage,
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
    runStage(user, idleSeconds, List.of(), this::countExclusiveStage, action);
  }

  private void countExclusiveStage(boolean isExclusive) {
    exclusiveStageCount.addAndGet(isExclusive ? 1 : -1);
  }

  private void runStage(
      String user,
      double idleSeconds,
      List<Spool> inputs,
      Consumer<Boolean> onExclusive,
      Runnable action) {
    var input =
        new Input(
            List.of(1L),
            Projection.ofAllColumns(1),
            List.of(ValueType.of("text")),
            /* isRequired= */ false,
            List.of());
    Stage stage =
        Stage.create(
            new Site.Node("n0", 0),
            new Operation.LocalSql(""),
            Collections.nCopies(inputs.size(), input),
            1,
            new WorkEstimate(1, new WorkEstimate.Work(1, 10, idleSeconds), 0.7));
    slots.runStage(
        stage,
        inputs.stream().map(List::of).toList(),
        user,
        () -> {},
        onExclusive,
        action,
        new CancellationToken());
  }
}

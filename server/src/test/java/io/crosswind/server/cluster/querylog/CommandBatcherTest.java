package io.crosswind.server.cluster.querylog;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.StageReport;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandBatcherTest {
  @Test
  void groupsCommandsWhileTheLeaderIsSlowAndReturnsEachResult() {
    int commandCount = 2_000;
    var unsentCommands = new CountDownLatch(commandCount);
    Queue<Command.Batch> batches = new ConcurrentLinkedQueue<>();
    var batcher =
        new CommandBatcher(
            batch -> {
              batches.add(batch);
              batch.commands().forEach(_ -> unsentCommands.countDown());
              Uninterruptibles.awaitUninterruptibly(unsentCommands);
              return Command.Result.ofBatch(
                  batch.commands().stream()
                      .map(command ->
                          Command.Result.of(((Command.Claim) command).attempt() % 3 == 0))
                      .toList());
            },
            CommandBatcherTest::refuseBatch);
    List<CompletableFuture<Command.Result>> results =
        IntStream.range(0, commandCount)
            .mapToObj(index ->
                batcher.submitCommand(new Command.Claim("q".repeat(1_000), index, "n0", 1), true))
            .toList();

    for (int index = 0; index < commandCount; index++) {
      assertThat(results.get(index).join().isAccepted()).isEqualTo(index % 3 == 0);
    }
    assertThat(batches).hasSizeLessThan(commandCount / 2);
    assertThat(batches.stream().mapToInt(batch -> batch.commands().size()).sum())
        .isEqualTo(commandCount);
    assertThat(batches)
        .allMatch(batch -> batch.commands().size() * 1_000 <= CommandBatcher.MAX_BATCH_BYTE_COUNT);
  }

  @Test
  void passesOnTheRefusalOfABatch() {
    var batcher =
        new CommandBatcher(CommandBatcherTest::refuseBatch, CommandBatcherTest::acceptBatch);
    assertThatThrownBy(() ->
            new CancellationToken().await(batcher.submitCommand(new Command.Barrier(1), true)))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getError().retryAfterMillis()).isPositive());
  }

  @Test
  void sendsASaveWhileReportsWaitForTheWindow() {
    var commitAllowed = new CountDownLatch(1);
    Queue<Command> sentCommands = new ConcurrentLinkedQueue<>();
    var batcher =
        new CommandBatcher(
            batch -> {
              sentCommands.addAll(batch.commands());
              if (!(batch.commands().getFirst() instanceof Command.Save)) {
                Uninterruptibles.awaitUninterruptibly(commitAllowed);
              }
              return acceptBatch(batch);
            },
            CommandBatcherTest::refuseBatch);
    int windowCommandCount =
        Math.ceilDiv(CommandBatcher.WINDOW_BYTE_COUNT, CommandBatcher.MAX_BATCH_BYTE_COUNT);
    var statistics =
        new Command.AppendStatistics("q1", 1, 0, new byte[CommandBatcher.MAX_BATCH_BYTE_COUNT]);
    List<CompletableFuture<Command.Result>> results =
        IntStream.range(0, 20 * windowCommandCount)
            .mapToObj(_ -> batcher.submitCommand(statistics, false))
            .toList();
    await().atMost(TIMEOUT).until(() -> sentCommands.size() >= windowCommandCount);
    var finish =
        Command.Finish.create(
            TestCluster.createReport("q2", "n0", 1, QueryState.SUCCEEDED), List.of());
    CompletableFuture<Command.Result> outcome = batcher.submitCommand(finish, false);

    assertThat(
            batcher.submitCommand(
                new Command.Save(TestCluster.createQuery("q3", "n0", "key"), 1), true))
        .succeedsWithin(TIMEOUT);

    assertThat(sentCommands).hasSize(windowCommandCount + 1);
    assertThat(batcher.hasBacklog()).isFalse();
    commitAllowed.countDown();
    assertThat(outcome).succeedsWithin(TIMEOUT);
    results.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
  }

  @Test
  void repeatsTheCommandsOfRefusedBatchesInBatches() {
    int commandCount = 2_000;
    var commitAllowed = new CountDownLatch(1);
    var overdueBatchCount = new AtomicInteger();
    var batcher =
        new CommandBatcher(
            CommandBatcherTest::refuseBatch,
            batch -> {
              overdueBatchCount.incrementAndGet();
              Uninterruptibles.awaitUninterruptibly(commitAllowed);
              return acceptBatch(batch);
            });
    List<CompletableFuture<Command.Result>> results =
        IntStream.range(0, commandCount)
            .mapToObj(index -> batcher.submitCommand(new Command.Barrier(index), false))
            .toList();

    await().atMost(TIMEOUT).until(batcher::hasBacklog);
    commitAllowed.countDown();

    results.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
    assertThat(overdueBatchCount).hasValueLessThan(commandCount / 2);
    await().atMost(TIMEOUT).until(() -> !batcher.hasBacklog());
  }

  @Test
  void keepsTheFinishOfAWidePlanSmall() {
    List<StageReport> stages =
        IntStream.range(0, 300)
            .mapToObj(id ->
                new StageReport(
                    id,
                    "source" + id,
                    "n0",
                    "SELECT 1 -- " + "long text ".repeat(100),
                    List.of(),
                    "finished",
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    true,
                    null,
                    null,
                    0,
                    1,
                    "source" + id,
                    0))
            .toList();
    var report =
        new QueryReport(
            "q",
            "ann",
            "SELECT 1",
            0,
            QueryState.SUCCEEDED,
            "n0",
            1,
            1,
            1,
            1L,
            1,
            null,
            List.of(),
            stages,
            List.of(),
            0,
            List.of());
    assertThat(ClusterState.encodeCommand(Command.Finish.create(report, List.of())))
        .hasSizeLessThan(CommandBatcher.MAX_BATCH_BYTE_COUNT);
  }

  private static Command.Result refuseBatch(Command.Batch batch) {
    throw LogService.createRefusal("no quorum for %d commands".formatted(batch.commands().size()));
  }

  private static Command.Result acceptBatch(Command.Batch batch) {
    return Command.Result.ofBatch(
        Collections.nCopies(batch.commands().size(), Command.Result.of(true)));
  }
}

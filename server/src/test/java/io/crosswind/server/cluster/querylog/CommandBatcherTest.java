package io.crosswind.server.cluster.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.StageReport;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandBatcherTest {
  @Test
  void groupsCommandsWhileTheLeaderIsSlowAndReturnsEachResult() {
    int commandCount = 2_000;
    var unsentCommands = new CountDownLatch(commandCount);
    Queue<Command.Batch> batches = new ConcurrentLinkedQueue<>();
    var batcher =
        new CommandBatcher(batch -> {
          batches.add(batch);
          batch.commands().forEach(_ -> unsentCommands.countDown());
          Uninterruptibles.awaitUninterruptibly(unsentCommands);
          return Command.Result.ofBatch(
              batch.commands().stream()
                  .map(command -> Command.Result.of(((Command.Claim) command).attempt() % 3 == 0))
                  .toList());
        });
    List<CompletableFuture<Command.Result>> results =
        IntStream.range(0, commandCount)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () ->
                        batcher.commitCommand(new Command.Claim("q".repeat(1_000), index, "n0", 1)),
                    Thread::startVirtualThread))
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
        new CommandBatcher(_ -> {
          throw LogService.createRefusal("no quorum");
        });
    assertThatThrownBy(() -> batcher.commitCommand(new Command.Barrier(1)))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getError().retryAfterMillis()).isPositive());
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
                    1))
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
}

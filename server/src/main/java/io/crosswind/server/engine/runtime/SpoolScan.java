package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The rows of some spools, as they arrive. The tasks decode and read back the batches.
 *
 * @param isOrdered whether one task at a time runs, which keeps the order of each spool
 */
public record SpoolScan(StageContext context, List<Spool> spools, boolean isOrdered)
    implements RowSource {

  public SpoolScan(StageContext context, Spool spool) {
    this(context, List.of(spool), false);
  }

  @Override
  public void produceRows(Consumer<Batch> sink) {
    int[] nextIndexes = new int[spools.size()];
    try (var tasks = new TaskGroup(context, isOrdered ? 1 : context.getMaxTaskCount())) {
      while (true) {
        List<CompletableFuture<?>> changes = new ArrayList<>();
        for (int index = 0; index < spools.size(); index++) {
          Spool.Tail tail = spools.get(index).readTail(nextIndexes[index]);
          nextIndexes[index] += tail.morsels().size();
          for (Spool.Morsel morsel : tail.morsels()) {
            if (morsel.rowCount() > 0) {
              tasks.submitTask(
                  context.isInline(morsel.rowCount()), () -> sink.accept(morsel.reader().get()));
            }
          }
          if (tail.nextChange() != null) {
            changes.add(tail.nextChange());
          }
        }
        if (changes.isEmpty()) {
          tasks.awaitTasks();
          return;
        }
        if (changes.stream().noneMatch(CompletableFuture::isDone)) {
          tasks.awaitInput(changes);
        }
      }
    }
  }

  /** Waits until every spool holds all its rows. */
  public void awaitCompletion() {
    context.changeActiveDriverCount(-1);
    spools.forEach(spool -> spool.awaitFinished(context.getCancellation()));
    context.changeActiveDriverCount(1);
  }

  @Override
  public long getMaxRowCount() {
    return spools.stream().allMatch(Spool::isFinished)
        ? spools.stream().mapToLong(Spool::getRowCount).sum()
        : Long.MAX_VALUE;
  }

  @Override
  public boolean isRescannable() {
    return true;
  }

  @Override
  public void onCompletion(LongConsumer action) {
    var _ =
        CompletableFuture.allOf(
                spools.stream().map(Spool::getCompletion).toArray(CompletableFuture<?>[]::new))
            .thenRun(() ->
                action.accept(
                    spools.stream().mapToLong(spool -> spool.getCompletion().join()).sum()));
  }
}

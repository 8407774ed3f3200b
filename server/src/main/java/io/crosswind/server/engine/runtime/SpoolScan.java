package io.crosswind.server.engine.runtime;

import com.google.common.primitives.Ints;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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
    produceRows(new int[spools.size()], null, sink);
  }

  @Override
  public Optional<SpoolPosition> findArrivedRows() {
    List<List<Spool.Morsel>> morsels =
        spools.stream().map(spool -> spool.readTail(0).morsels()).toList();
    return Optional.of(
        new SpoolPosition(
            morsels.stream().map(List::size).toList(),
            morsels.stream().flatMap(List::stream).mapToLong(Spool.Morsel::rowCount).sum()));
  }

  @Override
  public RowSource sliceRows(SpoolPosition start, @Nullable SpoolPosition end) {
    return new RowSource() {
      @Override
      public void produceRows(Consumer<Batch> sink) {
        SpoolScan.this.produceRows(Ints.toArray(start.batchCounts()), end, sink);
      }

      @Override
      public long getMaxRowCount() {
        long endRowCount = end == null ? SpoolScan.this.getMaxRowCount() : end.rowCount();
        return endRowCount == Long.MAX_VALUE ? endRowCount : endRowCount - start.rowCount();
      }

      @Override
      public boolean isRescannable() {
        return true;
      }
    };
  }

  /**
   * Reads each spool from its entry of {@code nextIndexes} up to {@code end}, or to its last batch.
   */
  private void produceRows(int[] nextIndexes, @Nullable SpoolPosition end, Consumer<Batch> sink) {
    try (var tasks = new TaskGroup(context, isOrdered ? 1 : context.getMaxTaskCount())) {
      while (true) {
        List<CompletableFuture<?>> changes = new ArrayList<>();
        for (int index = 0; index < spools.size(); index++) {
          Spool.Tail tail = spools.get(index).readTail(nextIndexes[index]);
          if (end != null) {
            tail =
                new Spool.Tail(
                    tail.morsels().subList(0, end.batchCounts().get(index) - nextIndexes[index]),
                    null);
          }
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

package io.crosswind.server.engine.runtime;

import com.google.common.primitives.Ints;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolLease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The rows of some spools, as they arrive. The tasks decode and read back the batches. */
public final class SpoolScan implements RowSource {
  private final StageContext context;
  private final List<Spool> spools;
  private final boolean isOrdered;
  private final List<SpoolLease> leases;
  private boolean isRetained;
  private boolean isRunning;

  public SpoolScan(StageContext context, Spool spool) {
    this(context, List.of(spool), false);
  }

  public SpoolScan(StageContext context, List<Spool> spools, boolean isOrdered) {
    this(context, spools, isOrdered, List.of());
  }

  /**
   * @param isOrdered whether one task at a time runs, which keeps the order of each spool
   * @param leases those that keep the rows for this scan, which closes them when its last read
   *     starts; empty if the rows are never released
   */
  public SpoolScan(
      StageContext context, List<Spool> spools, boolean isOrdered, List<SpoolLease> leases) {
    this.context = context;
    this.spools = spools;
    this.isOrdered = isOrdered;
    this.leases = leases;
  }

  /** Returns the last scan of a spool that has no other reader. */
  public static SpoolScan createLastScan(StageContext context, Spool spool, boolean isOrdered) {
    return new SpoolScan(context, List.of(spool), isOrdered, List.of(spool.openLease(0)));
  }

  public List<Spool> listSpools() {
    return spools;
  }

  @Override
  public synchronized void setRetained(boolean isNowRetained) {
    isRetained = isNowRetained;
    closeLeasesIfLastRead();
  }

  private synchronized void setRunning(boolean isNowRunning) {
    isRunning = isNowRunning;
    closeLeasesIfLastRead();
  }

  private void closeLeasesIfLastRead() {
    if (isRunning && !isRetained) {
      leases.forEach(SpoolLease::close);
    }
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
  public RowSource sliceRows(SpoolPosition start, @Nullable SpoolPosition end, boolean isLast) {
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

      @Override
      public void setRetained(boolean isNowRetained) {
        if (isLast) {
          SpoolScan.this.setRetained(isNowRetained);
        }
      }
    };
  }

  /**
   * Reads each spool from its entry of {@code nextIndexes} up to {@code end}, or to its last batch.
   */
  private void produceRows(int[] nextIndexes, @Nullable SpoolPosition end, Consumer<Batch> sink) {
    List<SpoolLease> readLeases = new ArrayList<>();
    for (int index = 0; index < spools.size() && !leases.isEmpty(); index++) {
      readLeases.add(spools.get(index).openLease(nextIndexes[index]));
    }
    readLeases.forEach(SpoolLease::startReading);
    setRunning(true);
    try {
      submitBatches(nextIndexes, end, readLeases, sink);
    } finally {
      setRunning(false);
      readLeases.forEach(SpoolLease::close);
    }
  }

  private void submitBatches(
      int[] nextIndexes,
      @Nullable SpoolPosition end,
      List<SpoolLease> readLeases,
      Consumer<Batch> sink) {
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
          SpoolLease lease = readLeases.isEmpty() ? null : readLeases.get(index);
          if (tail.nextChange() != null) {
            changes.add(tail.nextChange());
          }
          // The queue drops each batch, whose memory the spool may give to another one.
          Queue<Spool.Morsel> morsels = new ArrayDeque<>(tail.morsels());
          while (!morsels.isEmpty()) {
            Spool.Morsel morsel = morsels.remove();
            int batchIndex = nextIndexes[index]++;
            tasks.submitTask(
                context.isInline(morsel.rowCount()),
                () -> {
                  Batch batch = morsel.reader().get();
                  if (lease != null) {
                    lease.markRead(batchIndex);
                  }
                  if (batch.rowCount() > 0) {
                    sink.accept(batch);
                  }
                });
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

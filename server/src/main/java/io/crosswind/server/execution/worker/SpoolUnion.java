package io.crosswind.server.execution.worker;

import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Takes the batches of several growing spools in turn, without decoding them. Not thread-safe. */
public final class SpoolUnion implements MorselSource {
  private final CancellationToken cancellation;

  /** The cursors whose spools have changed; each occurs at most once. */
  private final Queue<Cursor> changedCursors = new ConcurrentLinkedQueue<>();

  private volatile CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
  private int openCursorCount;

  private record Cursor(CompletableFuture<Spool> spool, int nextIndex) {}

  /** Each of {@code spools} is read from the moment at which it is available. */
  public SpoolUnion(List<CompletableFuture<Spool>> spools, CancellationToken cancellation) {
    this.cancellation = cancellation;
    openCursorCount = spools.size();
    spools.forEach(spool -> watchCursor(new Cursor(spool, 0), spool));
  }

  @Override
  public Spool.@Nullable Morsel takeMorsel() {
    while (true) {
      var change = new CompletableFuture<Boolean>();
      nextChange = change;
      Spool.Morsel morsel = pollMorsel();
      if (morsel != null || openCursorCount == 0) {
        return morsel;
      }
      cancellation.await(change);
    }
  }

  @Override
  public Spool.@Nullable Morsel pollMorsel() {
    cancellation.throwIfCancelled();
    for (Cursor cursor = changedCursors.poll(); cursor != null; cursor = changedCursors.poll()) {
      Spool.Tail tail = cancellation.await(cursor.spool()).readNext(cursor.nextIndex());
      if (!tail.morsels().isEmpty()) {
        changedCursors.add(new Cursor(cursor.spool(), cursor.nextIndex() + 1));
        return tail.morsels().getFirst();
      }
      if (tail.nextChange() == null) {
        openCursorCount--;
      } else {
        watchCursor(cursor, tail.nextChange());
      }
    }
    return null;
  }

  private void watchCursor(Cursor cursor, CompletableFuture<?> change) {
    var _ =
        change.whenComplete((_, _) -> {
          changedCursors.add(cursor);
          nextChange.complete(true);
        });
  }
}

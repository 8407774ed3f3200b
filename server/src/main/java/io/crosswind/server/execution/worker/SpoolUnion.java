package io.crosswind.server.execution.worker;

import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Takes the batches of several growing spools in turn, without decoding them. Not thread-safe. */
public final class SpoolUnion implements MorselSource {
  private final CancellationToken cancellation;

  /** The cursors whose spools have changed; each occurs at most once. */
  private final Queue<Cursor> changedCursors = new ConcurrentLinkedQueue<>();

  private volatile CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
  private final Queue<Runnable> releases = new ArrayDeque<>();
  private int openCursorCount;

  /** {@code onRelease} gets the index of each batch that is no longer needed. */
  public record Member(Spool spool, IntConsumer onRelease) {
    public static Member createRetained(Spool spool) {
      return new Member(spool, _ -> {});
    }
  }

  private record Cursor(CompletableFuture<Member> member, int nextIndex) {}

  /** Each of {@code spools} is read from the moment at which it is available. */
  public SpoolUnion(List<CompletableFuture<Member>> spools, CancellationToken cancellation) {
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
      Member member = cancellation.await(cursor.member());
      int index = cursor.nextIndex();
      Spool.Tail tail = member.spool().readNext(index);
      if (!tail.morsels().isEmpty()) {
        changedCursors.add(new Cursor(cursor.member(), index + 1));
        releases.add(() -> member.onRelease().accept(index));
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

  @Override
  public void releaseMorsel() {
    releases.remove().run();
  }

  private void watchCursor(Cursor cursor, CompletableFuture<?> change) {
    var _ =
        change.whenComplete((_, _) -> {
          changedCursors.add(cursor);
          nextChange.complete(true);
        });
  }
}

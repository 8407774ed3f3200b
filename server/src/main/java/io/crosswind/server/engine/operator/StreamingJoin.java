package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.runtime.EndOfDemand;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolPosition;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An inner join that returns rows while both inputs still arrive, if they arrive in about the same
 * order of keys. Each round joins the new left rows with all right rows so far, and the earlier
 * left rows with the new right ones, so each pair meets in exactly one round. The inputs double
 * between rounds, which bounds the work at about three joins. See journal/planner-real-size.md.
 */
public record StreamingJoin(
    StageContext context, JoinDefinition definition, RowSource left, RowSource right)
    implements RowSource {
  private static final long MIN_ROW_COUNT = 100_000;

  /** A plan cannot change once a row has left, so inputs that end sooner are joined at once. */
  private static final long MIN_WAIT_MILLIS = 1_000;

  private static final long POLL_MILLIS = 10;
  private static final long GROWTH_FACTOR = 2;

  /** With fewer pairs for each row of the smaller input, the inputs are in different orders. */
  private static final double MIN_MATCH_FRACTION = 0.2;

  private record Positions(SpoolPosition left, SpoolPosition right) {
    Positions toStart() {
      return new Positions(left.toStart(), right.toStart());
    }
  }

  @Override
  public void produceRows(Consumer<Batch> sink) {
    left.setRetained(true);
    right.setRetained(true);
    long minRowCount = context.scaleThreshold(MIN_ROW_COUNT);
    Positions next =
        left.findArrivedRows().isEmpty() || right.findArrivedRows().isEmpty()
            ? null
            : awaitRows(minRowCount, minRowCount, context.scaleThreshold(MIN_WAIT_MILLIS));
    if (next == null || !areAligned(next)) {
      joinRows(left, right, sink);
      return;
    }
    Positions joined = next.toStart();
    while (next != null) {
      joinRound(joined, next, sink);
      joined = next;
      next =
          awaitRows(
              GROWTH_FACTOR * joined.left().rowCount(),
              GROWTH_FACTOR * joined.right().rowCount(),
              0);
    }
    joinRemainder(joined, sink);
  }

  /** Returns null as soon as one input is complete, from which point a hash join streams. */
  private @Nullable Positions awaitRows(long leftRowCount, long rightRowCount, long minWaitMillis) {
    for (long waitedMillis = 0; ; waitedMillis += POLL_MILLIS) {
      if (left.getMaxRowCount() != Long.MAX_VALUE || right.getMaxRowCount() != Long.MAX_VALUE) {
        return null;
      }
      var arrived =
          new Positions(
              left.findArrivedRows().orElseThrow(), right.findArrivedRows().orElseThrow());
      if (waitedMillis >= minWaitMillis
          && arrived.left().rowCount() >= leftRowCount
          && arrived.right().rowCount() >= rightRowCount) {
        return arrived;
      }
      context.pauseDriver(POLL_MILLIS);
    }
  }

  private boolean areAligned(Positions end) {
    Positions start = end.toStart();
    double minPairCount =
        MIN_MATCH_FRACTION * (double) Math.min(end.left().rowCount(), end.right().rowCount());
    var pairCount = new AtomicLong();
    var signal = new EndOfDemand();
    try {
      joinRows(
          left.sliceRows(start.left(), end.left(), false),
          right.sliceRows(start.right(), end.right(), false),
          batch -> {
            if ((double) pairCount.addAndGet(batch.rowCount()) >= minPairCount) {
              throw signal;
            }
          });
      return false;
    } catch (EndOfDemand caught) {
      if (!caught.equals(signal)) {
        throw caught;
      }
      return true;
    }
  }

  /** Returns the pairs up to {@code end}, without those up to {@code joined}. */
  private void joinRound(Positions joined, Positions end, Consumer<Batch> sink) {
    Positions start = joined.toStart();
    joinRows(
        left.sliceRows(joined.left(), end.left(), false),
        right.sliceRows(start.right(), end.right(), false),
        sink);
    if (joined.left().rowCount() > 0) {
      joinRows(
          left.sliceRows(start.left(), joined.left(), false),
          right.sliceRows(joined.right(), end.right(), false),
          sink);
    }
  }

  /** One input is complete. The last join reads all of it, and streams the other input's rest. */
  private void joinRemainder(Positions joined, Consumer<Batch> sink) {
    Positions start = joined.toStart();
    boolean isLeftComplete = left.getMaxRowCount() != Long.MAX_VALUE;
    joinRows(
        isLeftComplete
            ? left.sliceRows(joined.left(), null, false)
            : left.sliceRows(start.left(), joined.left(), false),
        isLeftComplete
            ? right.sliceRows(start.right(), joined.right(), false)
            : right.sliceRows(joined.right(), null, false),
        sink);
    joinRows(
        left.sliceRows(isLeftComplete ? start.left() : joined.left(), null, true),
        right.sliceRows(isLeftComplete ? joined.right() : start.right(), null, true),
        sink);
  }

  private void joinRows(RowSource leftRows, RowSource rightRows, Consumer<Batch> sink) {
    new HashJoin(context, definition, Set.of(JoinDefinition.Output.PAIRS), leftRows, rightRows, 0)
        .produceRows(sink);
  }
}

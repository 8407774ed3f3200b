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
    joinRound(joined, null, sink);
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
          left.sliceRows(start.left(), end.left()),
          right.sliceRows(start.right(), end.right()),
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

  /** Returns the pairs up to {@code end}, or all, without those up to {@code joined}. */
  private void joinRound(Positions joined, @Nullable Positions end, Consumer<Batch> sink) {
    Positions start = joined.toStart();
    SpoolPosition rightEnd = end == null ? null : end.right();
    joinRows(
        left.sliceRows(joined.left(), end == null ? null : end.left()),
        right.sliceRows(start.right(), rightEnd),
        sink);
    if (joined.left().rowCount() > 0) {
      joinRows(
          left.sliceRows(start.left(), joined.left()),
          right.sliceRows(joined.right(), rightEnd),
          sink);
    }
  }

  private void joinRows(RowSource leftRows, RowSource rightRows, Consumer<Batch> sink) {
    new HashJoin(context, definition, Set.of(JoinDefinition.Output.PAIRS), leftRows, rightRows, 0)
        .produceRows(sink);
  }
}

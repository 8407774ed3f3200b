package io.crosswind.server.execution.worker;

import io.crosswind.planner.adaptive.ValidityRanges;
import java.util.function.LongSupplier;

/**
 * Checks a stage's validity ranges for output rows and for time on the node that runs it, where no
 * report delay distorts them. Thread-safe.
 */
final class StageRange {
  private final LongSupplier nanoClock;
  private final long deadlineNanos;
  private volatile double maxRowCount;

  /** {@code maxSeconds} counts from now, and includes the wait for inputs. */
  StageRange(double expectedRowCount, double maxSeconds, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    deadlineNanos = nanoClock.getAsLong() + (long) Math.min(1e18, maxSeconds * 1e9);
    maxRowCount = ValidityRanges.computeMaxRowCount(expectedRowCount);
  }

  /** Returns whether {@code rowCount} is above the range, and then starts a new one around it. */
  boolean checkRowCount(long rowCount) {
    if ((double) rowCount <= maxRowCount) {
      return false;
    }
    maxRowCount = ValidityRanges.computeMaxRowCount((double) rowCount);
    return true;
  }

  boolean isOverdue() {
    return nanoClock.getAsLong() - deadlineNanos >= 0;
  }

  /** Returns {@code Long.MAX_VALUE} once the deadline has passed. */
  long getNanosUntilOverdue() {
    long nanos = deadlineNanos - nanoClock.getAsLong();
    return nanos > 0 ? nanos : Long.MAX_VALUE;
  }
}

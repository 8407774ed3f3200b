package io.crosswind.server.execution.worker;

import io.crosswind.planner.adaptive.ValidityRanges;

/**
 * Checks a stage's output rows on the node that runs it, so that a surplus is reported at once.
 * Thread-safe.
 */
final class StageRange {
  private volatile double maxRowCount;

  StageRange(double expectedRowCount) {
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
}

package io.crosswind.planner.adaptive;

/** The row counts and times within which a plan needs no review. */
public final class ValidityRanges {
  /** A stage's row count is valid within this factor of its estimate. */
  private static final double ROW_RANGE_FACTOR = 3;

  /** Smaller differences in row count do not change the time of any plan measurably. */
  private static final double MIN_ROW_DIFFERENCE = 1_000;

  /** A finish time is valid until it slips by this fraction of the time that was left. */
  private static final double MAX_SLIP_FRACTION = 0.3;

  private ValidityRanges() {}

  /** Returns the input rows above which a consumer waits for a review: two ranges beyond. */
  public static double computeMaxInputRowCount(double expectedRowCount) {
    return computeMaxRowCount(computeMaxRowCount(expectedRowCount));
  }

  public static double computeMaxRowCount(double expectedRowCount) {
    return expectedRowCount * ROW_RANGE_FACTOR + MIN_ROW_DIFFERENCE;
  }

  static double addMaxSlip(double seconds) {
    return seconds + Math.max(Comparison.REPORT_AGE_SECONDS, MAX_SLIP_FRACTION * seconds);
  }
}

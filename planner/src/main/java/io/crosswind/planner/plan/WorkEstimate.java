package io.crosswind.planner.plan;

/**
 * The expected output and work of a stage, independent of load and links.
 *
 * @param shape identifies stages that differ only in constants; the work model learns by it
 * @param logicalKey identifies the rows that the stage computes in this query, on whatever site, so
 *     that replanning can replace the estimate with the observed row count
 * @param prior the figures from statistics alone
 * @param expected the figures after the work model's correction
 */
public record WorkEstimate(long shape, long logicalKey, Work prior, Work expected) {
  /** The shape of a stage from which no model learns. */
  public static final long UNLEARNED_SHAPE = Long.MIN_VALUE;

  public WorkEstimate withoutLearning() {
    return new WorkEstimate(UNLEARNED_SHAPE, logicalKey, prior, expected);
  }

  /**
   * An amount of work.
   *
   * @param byteCount the size of the output as uncompressed text
   * @param idleSeconds the execution time on an idle server
   */
  public record Work(double rowCount, double byteCount, double idleSeconds) {}
}

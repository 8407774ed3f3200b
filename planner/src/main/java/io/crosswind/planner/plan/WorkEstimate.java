package io.crosswind.planner.plan;

import java.util.List;
import java.util.Optional;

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
   * @param idleSeconds the CPU time: the execution time on one idle core, with all pages cached
   * @param pageReads one entry for each time that a source stage reads a table
   */
  public record Work(
      double rowCount, double byteCount, double idleSeconds, List<PageReads> pageReads) {
    public Work(double rowCount, double byteCount, double idleSeconds) {
      this(rowCount, byteCount, idleSeconds, List.of());
    }

    public Work withPageReads(List<PageReads> newPageReads) {
      return new Work(rowCount, byteCount, idleSeconds, newPageReads);
    }

    public Optional<PageReads> findChunkedScan() {
      for (PageReads reads : pageReads) {
        if (reads.access() == PageReads.Access.CHUNKED_SCAN) {
          return Optional.of(reads);
        }
      }
      return Optional.empty();
    }
  }
}

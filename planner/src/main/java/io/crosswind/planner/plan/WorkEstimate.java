package io.crosswind.planner.plan;

import java.util.List;
import java.util.Optional;

/**
 * The expected output and work of a stage, independent of load and links.
 *
 * @param logicalKey identifies the rows that the stage computes in this query, on whatever site, so
 *     that replanning can replace the estimate with the observed row count
 * @param logDeviation the standard deviation of the logarithm of the expected CPU time
 */
public record WorkEstimate(long logicalKey, Work expected, double logDeviation) {
  /** Returns the estimate of a stage from which no model learns. */
  public WorkEstimate withoutLearning() {
    return new WorkEstimate(logicalKey, expected, Double.POSITIVE_INFINITY);
  }

  public WorkEstimate withExpected(Work newExpected) {
    return new WorkEstimate(logicalKey, newExpected, logDeviation);
  }

  /**
   * An amount of work.
   *
   * @param byteCount the size of the output as uncompressed text
   * @param cpuSeconds the CPU time: the execution time on one idle core, with all pages cached
   * @param pageReads one entry for each time that a source stage reads a table
   */
  public record Work(
      double rowCount, double byteCount, double cpuSeconds, List<PageReads> pageReads) {
    public Work(double rowCount, double byteCount, double cpuSeconds) {
      this(rowCount, byteCount, cpuSeconds, List.of());
    }

    public Work withPageReads(List<PageReads> newPageReads) {
      return new Work(rowCount, byteCount, cpuSeconds, newPageReads);
    }

    public Work withCpuSeconds(double newCpuSeconds) {
      return new Work(rowCount, byteCount, newCpuSeconds, pageReads);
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

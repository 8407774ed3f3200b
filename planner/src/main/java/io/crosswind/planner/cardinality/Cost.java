package io.crosswind.planner.cardinality;

import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.plan.PageReads.IndexUse;
import java.util.List;
import java.util.stream.Stream;

/**
 * The work of computing a relation, summed over the servers that take part.
 *
 * @param reads the pages of each scan
 */
public record Cost(double cpuSeconds, List<TableRead> reads) {
  public static final Cost ZERO = new Cost(0, List.of());

  /**
   * The pages of one scan, summed over its partitions.
   *
   * @param isFullScan whether it reads each partition from start to end
   * @param isLookup whether the rows of another scan of the same statement select its pages
   * @param seconds the time in which the servers deliver the pages
   * @param rows the rows that the scan returns
   * @param cpuSeconds the scan's part of {@link Cost#cpuSeconds}
   */
  public record TableRead(
      Scan scan,
      boolean isFullScan,
      boolean isLookup,
      IndexUse indexUse,
      double sequentialPageCount,
      double randomPageCount,
      double seconds,
      Quantity.Term rows,
      List<Quantity.Term> cpuSeconds) {
    /** 16 MiB. A smaller scan ends before sharing it or yielding would pay. */
    private static final long MIN_LONG_PAGE_COUNT = 2_048;

    /** Returns whether it is worth reading in page ranges. */
    public boolean isLongScan() {
      return isFullScan
          && sequentialPageCount >= MIN_LONG_PAGE_COUNT * scan.partitionIndexes().size();
    }
  }

  public double getSeconds() {
    double seconds = cpuSeconds;
    for (TableRead read : reads) {
      seconds += read.seconds();
    }
    return seconds;
  }

  public Cost addSeconds(double seconds) {
    return new Cost(cpuSeconds + seconds, reads);
  }

  public Cost add(Cost other) {
    return new Cost(
        cpuSeconds + other.cpuSeconds,
        other.reads.isEmpty()
            ? reads
            : Stream.concat(reads.stream(), other.reads.stream()).toList());
  }

  /** Returns the cost of {@code factor} evaluations, or of stopping early if it is below 1. */
  public Cost multiply(double factor) {
    return factor == 1
        ? this
        : new Cost(
            cpuSeconds * factor,
            reads.stream()
                .map(read ->
                    new TableRead(
                        read.scan(),
                        false,
                        read.isLookup() || factor > 1,
                        factor < 1 && read.indexUse() == IndexUse.SEARCH
                            ? IndexUse.FIRST_ROWS
                            : read.indexUse(),
                        read.sequentialPageCount() * factor,
                        read.randomPageCount() * factor,
                        read.seconds() * factor,
                        read.rows().multiply(factor),
                        read.cpuSeconds().stream().map(term -> term.multiply(factor)).toList()))
                .toList());
  }
}

package io.crosswind.server.source;

import io.crosswind.planner.schema.ColumnStatistics;
import java.util.List;
import java.util.Map;

/**
 * A summary of the rows on randomly chosen pages of a table.
 *
 * @param pageFraction the probability with which each page was chosen
 * @param rowCount the rows on those pages
 * @param serverSeconds how long the server worked on the sample
 * @param columns by column name
 */
public record PageSample(
    double pageFraction, long rowCount, double serverSeconds, Map<String, ColumnSample> columns) {
  /** Lists of wider values are left out, as for the source's own statistics. */
  private static final int MAX_LISTED_WIDTH_BYTES = 100;

  /**
   * One column of the sample. A value is rare if it is not among {@code commonValues}.
   *
   * @param valueCount the rows in which the column is not NULL
   * @param rareDistinctCount the distinct rare values
   * @param singlePageCount the rare values that occur on only one page
   * @param pageOccurrenceCount the distinct pairs of a rare value and a page
   */
  public record ColumnSample(
      long valueCount,
      int averageWidthBytes,
      List<String> commonValues,
      List<Long> commonRowCounts,
      long rareDistinctCount,
      long singlePageCount,
      long pageOccurrenceCount,
      List<String> histogramBounds,
      double correlation) {}

  public double estimateRowCount() {
    return Math.rint((double) rowCount / pageFraction);
  }

  /** Returns the statistics of {@code column}, which is one of a nonempty sample's columns. */
  public ColumnStatistics estimateStatistics(ColumnSample column) {
    boolean isListed = column.averageWidthBytes() <= MAX_LISTED_WIDTH_BYTES;
    return new ColumnStatistics(
        1 - (double) column.valueCount() / (double) rowCount,
        Math.rint(column.commonValues().size() + estimateRareDistinctCount(column)),
        column.averageWidthBytes(),
        isListed ? column.commonValues() : List.of(),
        isListed
            ? column.commonRowCounts().stream()
                .map(count -> (double) count / (double) rowCount)
                .toList()
            : List.of(),
        isListed ? column.histogramBounds() : List.of(),
        column.correlation());
  }

  /**
   * Applies the first-order jackknife of Haas and Stokes to a sample in which a value counts once
   * for each page (COLLAPSE; Chaudhuri, Das and Srivastava, 2004). Repeats within a page say
   * nothing about the pages that were not read.
   */
  private double estimateRareDistinctCount(ColumnSample column) {
    double singlePageFraction =
        (double) column.singlePageCount() / (double) Math.max(1, column.pageOccurrenceCount());
    return (double) column.rareDistinctCount() / (1 - (1 - pageFraction) * singlePageFraction);
  }
}

package io.crosswind.planner.plan;

import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;

/**
 * The pages of one table and its indexes that a source stage reads, whether or not they are cached.
 *
 * @param table the name at the source
 * @param tablePageCount the size of the whole table
 * @param indexUse what the source must be held to because its statistics are stale
 */
public record PageReads(
    TableName table,
    long tablePageCount,
    Access access,
    double sequentialPageCount,
    double randomPageCount,
    IndexUse indexUse) {
  private static final double INDEX_ENTRIES_PER_PAGE = 300;

  /** How the pages are found. */
  public enum Access {
    INDEX,

    /** One statement reads the whole table. */
    SCAN,

    /** The gateway reads the whole table in ranges; see {@link Operation.Chunking}. */
    CHUNKED_SCAN
  }

  /** What an index does for the reads. */
  public enum IndexUse {
    /** The source chooses, because it knows as much as the plan. */
    UNSPECIFIED,
    /** Nothing: a sequential scan, which may stop early or repeat. */
    NONE,
    /** It could apply a condition, but that matches too many rows, so the table is scanned. */
    REJECTED,
    /** It finds all rows that match a condition. */
    SEARCH,
    /** It supplies rows in its order, until the statement has enough. */
    FIRST_ROWS
  }

  public PageReads(
      TableName table,
      long tablePageCount,
      Access access,
      double sequentialPageCount,
      double randomPageCount) {
    this(table, tablePageCount, access, sequentialPageCount, randomPageCount, IndexUse.UNSPECIFIED);
  }

  public static PageReads ofScan(SourceTable table, boolean isChunked) {
    return new PageReads(
        table.name(),
        table.pageCount(),
        isChunked ? Access.CHUNKED_SCAN : Access.SCAN,
        (double) table.pageCount(),
        0);
  }

  /**
   * Returns the reads of {@code keyCount} index descents (1 for a range) that fetch {@code
   * matchedRowCount} rows in all. Pages that lie densely are read sequentially.
   *
   * @param correlation {@link ColumnStatistics#correlation} of the index's first column
   * @param keySpanFraction the fraction of the index between the smallest and the largest key, or 1
   *     if that is unknown
   */
  public static PageReads ofIndexLookup(
      SourceTable table,
      double keyCount,
      double matchedRowCount,
      double correlation,
      double keySpanFraction) {
    double pageCount = Math.max(1, (double) table.pageCount());
    double rowCount = Math.max(1, table.rowCount());
    double matchedFraction = Math.min(1, matchedRowCount / rowCount);
    double spanFraction = Math.max(matchedFraction, keySpanFraction);
    double clusteredWeight = correlation * correlation;
    Extent leaves =
        Extent.estimate(rowCount / INDEX_ENTRIES_PER_PAGE, spanFraction, matchedFraction, keyCount);
    Extent clustered =
        Extent.estimate(
            pageCount, spanFraction, matchedFraction, Math.min(keyCount, matchedRowCount));
    Extent scattered = Extent.estimate(pageCount, 1, 0, matchedRowCount);
    return new PageReads(
        table.name(),
        table.pageCount(),
        Access.INDEX,
        leaves.sequentialCount()
            + clusteredWeight * clustered.sequentialCount()
            + (1 - clusteredWeight) * scattered.sequentialCount(),
        leaves.randomCount()
            + clusteredWeight * clustered.randomCount()
            + (1 - clusteredWeight) * scattered.randomCount());
  }

  /** Returns this scan of the whole table with another kind of access. */
  public PageReads withAccess(Access newAccess, IndexUse newIndexUse) {
    return new PageReads(
        table, tablePageCount, newAccess, sequentialPageCount, randomPageCount, newIndexUse);
  }

  /** Returns the reads of {@code factor} times as many rows, as under a LIMIT or in a part. */
  public PageReads scalePages(double factor) {
    return new PageReads(
        table,
        tablePageCount,
        access,
        sequentialPageCount * factor,
        randomPageCount * factor,
        indexUse);
  }

  private record Extent(double sequentialCount, double randomCount) {
    /** {@code runCount} runs of adjacent entries lie at random within a span of the pages. */
    static Extent estimate(
        double pageCount, double spanFraction, double matchedFraction, double runCount) {
      double spanPageCount = Math.max(1, pageCount * spanFraction);
      double matchedPageCount = Math.min(spanPageCount, pageCount * matchedFraction);
      double missedFraction = Math.exp(-runCount / spanPageCount);
      double readCount = spanPageCount - (spanPageCount - matchedPageCount) * missedFraction;
      double randomCount = Math.min(readCount, runCount * missedFraction);
      return new Extent(readCount - randomCount, randomCount);
    }
  }
}

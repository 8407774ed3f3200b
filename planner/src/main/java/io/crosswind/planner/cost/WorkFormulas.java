package io.crosswind.planner.cost;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.constant.ValueScale;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The idle-server seconds of the parts of a stage. A stage's prior is the sum of its parts.
 *
 * <p>The constants describe PostgreSQL and the Java operators on one core with cached data. The
 * work model corrects them for each stage shape, and the load model for each server.
 */
public final class WorkFormulas {
  /** Parsing, planning and the transaction around one statement. */
  public static final double STATEMENT_SECONDS = 0.0008;

  private static final double PAGE_SECONDS = 1.5e-6;
  private static final double SCANNED_ROW_SECONDS = 20e-9;
  private static final double EXPRESSION_SECONDS = 30e-9;
  private static final double INDEX_DESCENT_SECONDS = 1.5e-6;
  private static final double INDEXED_ROW_SECONDS = 200e-9;
  private static final double RANDOM_PAGE_SECONDS = 2e-6;
  private static final double HASH_BUILD_ROW_SECONDS = 300e-9;
  private static final double HASH_PROBE_ROW_SECONDS = 90e-9;
  private static final double JOINED_ROW_SECONDS = 50e-9;
  private static final double GROUPED_ROW_SECONDS = 80e-9;
  private static final double AGGREGATE_CALL_SECONDS = 70e-9;
  private static final double GROUP_SECONDS = 550e-9;
  private static final double COMPARISON_SECONDS = 18e-9;
  private static final double OUTPUT_ROW_SECONDS = 110e-9;
  private static final double OUTPUT_VALUE_SECONDS = 70e-9;
  private static final double INPUT_VALUE_SECONDS = 170e-9;
  public static final double OPERATOR_SECONDS = 0.0002;

  /** Text over a typical link, for choices that are made before its route is known. */
  private static final double TRANSFERRED_BYTE_SECONDS = 25e-9;

  private static final double SPILLED_ROW_SECONDS = 600e-9;

  /** The memory of one group in PostgreSQL's hash table. */
  private static final double HASHED_GROUP_BYTES = 168;

  /** The lists of a wider column omit its long values. */
  private static final int MAX_LISTED_WIDTH_BYTES = 100;

  private WorkFormulas() {}

  public static double estimateTransferSeconds(double byteCount) {
    return byteCount * TRANSFERRED_BYTE_SECONDS;
  }

  public static double estimateExpressionSeconds(double rowCount, int expressionCount) {
    return rowCount * expressionCount * EXPRESSION_SECONDS;
  }

  /** {@code descentCount} index descents that fetch {@code rowCount} rows from cached pages. */
  public static double estimateIndexScanSeconds(
      double descentCount, double rowCount, double pageCount) {
    return descentCount * INDEX_DESCENT_SECONDS
        + rowCount * INDEXED_ROW_SECONDS
        + pageCount * RANDOM_PAGE_SECONDS;
  }

  /** A sequential scan that evaluates {@code predicateCount} conditions. */
  public static double estimateScanSeconds(double rowCount, double pageCount, int predicateCount) {
    return pageCount * PAGE_SECONDS
        + rowCount * (SCANNED_ROW_SECONDS + predicateCount * EXPRESSION_SECONDS);
  }

  /** A hash join in PostgreSQL, which builds on the smaller side. */
  public static double estimateJoinSeconds(
      double leftRowCount, double rightRowCount, double outputRowCount) {
    return Math.min(leftRowCount, rightRowCount) * HASH_BUILD_ROW_SECONDS
        + Math.max(leftRowCount, rightRowCount) * HASH_PROBE_ROW_SECONDS
        + outputRowCount * JOINED_ROW_SECONDS;
  }

  /** GROUP BY or DISTINCT in PostgreSQL. */
  public static double estimateAggregateSeconds(
      double inputRowCount, double groupCount, int aggregateCount) {
    return inputRowCount
            * ((groupCount > 1 ? GROUPED_ROW_SECONDS : 0) + aggregateCount * AGGREGATE_CALL_SECONDS)
        + groupCount * GROUP_SECONDS;
  }

  /** What an aggregate adds if the groups of one server exceed its memory for hash tables. */
  public static double estimateGroupSpillSeconds(
      double inputRowCount, double groupCount, double hashMemoryBytes) {
    return inputRowCount
        * SPILLED_ROW_SECONDS
        * Math.max(0, 1 - hashMemoryBytes / (groupCount * HASHED_GROUP_BYTES));
  }

  /** A sort, also for a window, that keeps the first {@code keptRowCount} rows. */
  public static double estimateSortSeconds(double rowCount, double keptRowCount) {
    double comparisonCount = Math.log(2 + Math.min(rowCount, keptRowCount)) / Math.log(2);
    return rowCount * comparisonCount * COMPARISON_SECONDS;
  }

  /**
   * A window over {@code keyCount} keys. Most comparisons tie on the leading ones, and each row is
   * compared with its neighbor again.
   */
  public static double estimateWindowSeconds(double rowCount, int keyCount, int callCount) {
    return Math.max(1, keyCount) * estimateSortSeconds(rowCount, rowCount)
        + estimateAggregateSeconds(rowCount, 2, keyCount + callCount);
  }

  /** Formatting and sending the result of a statement in PostgreSQL. */
  public static double estimateOutputSeconds(double rowCount, int columnCount) {
    return rowCount * (OUTPUT_ROW_SECONDS + columnCount * OUTPUT_VALUE_SECONDS);
  }

  /** Passing rows into PostgreSQL: array parameters at a source, or the input of a node stage. */
  public static double estimateInputSeconds(double rowCount, int columnCount) {
    return rowCount * Math.max(1, columnCount) * INPUT_VALUE_SECONDS;
  }

  /** Returns the mean size of a value as text, from sampled values if the statistics have any. */
  public static double estimateTextWidth(ValueType type, @Nullable ColumnStatistics statistics) {
    boolean isNarrowType =
        Types.isInteger(type) || ValueScale.ofType(type.name()) == ValueScale.TIME;
    if (statistics != null
        && !(isNarrowType && statistics.averageWidthBytes() > MAX_LISTED_WIDTH_BYTES)) {
      List<String> samples =
          statistics.histogramBounds().isEmpty()
              ? statistics.mostCommonValues()
              : statistics.histogramBounds();
      double width =
          samples.isEmpty() || statistics.averageWidthBytes() > MAX_LISTED_WIDTH_BYTES
              ? statistics.averageWidthBytes()
              : (samples.get(samples.size() / 4).length()
                      + samples.get(samples.size() / 2).length()
                      + samples.get(samples.size() * 3 / 4).length())
                  / 3.0;
      return Math.max(1, width * (1 - statistics.nullFraction()));
    }
    return switch (type.name()) {
      case "boolean" -> 1;
      case "smallint", "integer", "bigint" -> 6;
      case "date" -> 10;
      case "timestamp with time zone", "timestamp without time zone" -> 22;
      case "uuid" -> 36;
      default -> type.name().startsWith("numeric") ? 9 : 16;
    };
  }
}

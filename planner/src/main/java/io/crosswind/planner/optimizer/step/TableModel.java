package io.crosswind.planner.optimizer.step;

import com.google.common.primitives.Longs;
import io.crosswind.planner.cost.SelectivityEstimator;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.rewrite.FilterPropagator;
import io.crosswind.planner.optimizer.rewrite.KeyFilterFactory;
import io.crosswind.planner.optimizer.step.RowEstimate.ValueEstimate;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Template;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statistics of one table entry with its constant filters, on its busiest partition. */
public final class TableModel {
  /** A column with more distinct values than this fraction of the rows differs by partition. */
  private static final double SCALING_DISTINCT_FRACTION = 0.1;

  /** The fraction of an index that a search on its second column alone reads in vain. */
  private static final double FULL_INDEX_SCAN_FRACTION = 0.3;

  private static final double MIN_CLUSTERED_CORRELATION = 0.9;
  private static final double MAX_CLUSTERED_RANGE_FRACTION = 0.5;

  private static final Set<String> DISTINGUISHING_FUNCTIONS =
      Set.of(
          "lower",
          "upper",
          "TRIM",
          "btrim",
          "ltrim",
          "rtrim",
          "md5",
          "replace",
          "lpad",
          "split_part",
          "\"right\"",
          "abs");

  public final SourceTable table;
  public final double rowCount;
  public final double selectivity;

  /** The rows of all partitions that are read, divided by those of this one. */
  public final double partitionFactor;

  public final @Nullable PartitionSkew skew;

  /** The time of the best access path without run-time keys. */
  public final double accessSeconds;

  final PageReads accessReads;

  private final QueryContext context;
  private final @Nullable String partitionColumn;
  private final Map<Expression, List<Expression>> filtersByOperand = new HashMap<>();
  private final Map<Expression, ValueEstimate> values = new HashMap<>();

  TableModel(QueryContext context, TableName name, List<String> sources, List<Expression> filters) {
    this.context = context;
    List<SourceTable> partitions =
        sources.stream().map(source -> context.getPartition(name, source)).toList();
    double totalRowCount = partitions.stream().mapToDouble(SourceTable::rowCount).sum();
    skew = partitions.size() > 1 ? PartitionSkew.findSkew(partitions, filters) : null;
    table =
        skew != null
            ? skew.busiest()
            : Collections.max(partitions, Comparator.comparingDouble(SourceTable::rowCount));
    partitionColumn = context.getTable(name).partitionColumn();
    rowCount = Math.max(1, table.rowCount());
    partitionFactor = Math.max(1, totalRowCount / rowCount);
    selectivity = filters.isEmpty() ? 1 : SelectivityEstimator.estimateSelectivity(filters, table);
    for (Expression filter : filters) {
      Expression operand = FilterPropagator.findFilteredOperand(filter);
      if (operand != null) {
        filtersByOperand
            .computeIfAbsent(removeTextCast(operand), _ -> new ArrayList<>())
            .add(filter);
      }
    }
    double seconds =
        WorkFormulas.estimateScanSeconds(rowCount, (double) table.pageCount(), filters.size());
    PageReads reads = PageReads.ofScan(table, false);
    for (Map.Entry<Expression, List<Expression>> entry : filtersByOperand.entrySet()) {
      if (entry.getKey() instanceof Column column && findIndexPosition(column) >= 0) {
        double matchedRowCount =
            rowCount * SelectivityEstimator.estimateSelectivity(entry.getValue(), table);
        double lookupSeconds = estimateLookupSeconds(column, 1, matchedRowCount);
        if (lookupSeconds < seconds) {
          seconds = lookupSeconds;
          reads = estimateLookupReads(column, 1, matchedRowCount, false);
        }
      }
    }
    accessSeconds = seconds;
    accessReads = reads;
  }

  PageReads estimateLookupReads(
      Expression operand, double keyCount, double matchedRowCount, boolean areKeysAdjacent) {
    double correlation =
        removeTextCast(operand) instanceof Column column ? getCorrelation(column) : 0;
    return PageReads.ofIndexLookup(
        table, keyCount, matchedRowCount, correlation, areKeysAdjacent ? 0 : 1);
  }

  /**
   * Returns whether run-time keys on {@code operand} are expected to keep this partition's rows. A
   * value that is frequent in one partition only is not independent of the partition column.
   */
  boolean isCorrelatedWithSkew(Expression operand) {
    return skew != null
        && removeTextCast(operand) instanceof Column column
        && column.name().equals(partitionColumn);
  }

  /** Returns whether an index finds all matching rows in one part of the table's pages. */
  public boolean hasClusteredRange() {
    return filtersByOperand.entrySet().stream()
        .anyMatch(entry ->
            entry.getKey() instanceof Column column
                && findIndexPosition(column) == 0
                && Math.abs(getCorrelation(column)) >= MIN_CLUSTERED_CORRELATION
                && SelectivityEstimator.estimateSelectivity(entry.getValue(), table)
                    <= MAX_CLUSTERED_RANGE_FRACTION);
  }

  private double getCorrelation(Column column) {
    ColumnStatistics statistics = table.columnStatistics().get(column.name());
    return statistics == null ? 0 : statistics.correlation();
  }

  private static Expression removeTextCast(Expression operand) {
    return operand instanceof Cast(Column column, var type) && type.equals("text")
        ? column
        : operand;
  }

  /** Returns the operand under the conversions that keep nearly all values distinct. */
  static Expression findDistinguishingOperand(Expression expression) {
    return switch (expression) {
      case Cast cast when !cast.type().equals("date") -> findDistinguishingOperand(cast.operand());
      case Call call when DISTINGUISHING_FUNCTIONS.contains(call.name()) ->
          findDistinguishingOperand(
              call.arguments().getFirst() instanceof Template words
                      && words.texts().getFirst().contains("BOTH")
                  ? words.operands().getLast()
                  : call.arguments().getFirst());
      case Template template
          when template.texts().getFirst().equals(KeyFilterFactory.RANGE_CHECK_PREFIX) ->
          findDistinguishingOperand(template.operands().getFirst());
      default -> expression;
    };
  }

  /** Returns the column's first position in any index, ignoring columns with constant filters. */
  private int findIndexPosition(Column column) {
    int best = -1;
    for (SourceTable.Index index : table.indexes()) {
      best = chooseIndexPosition(best, index.columns(), column);
    }
    return chooseIndexPosition(best, table.primaryKey(), column);
  }

  private int chooseIndexPosition(int best, List<String> indexColumns, Column column) {
    int position = indexColumns.indexOf(column.name());
    if (position == 1
        && filtersByOperand.containsKey(new Column(column.relation(), indexColumns.getFirst()))) {
      return 0;
    }
    return position >= 0 && (best < 0 || position < best) ? position : best;
  }

  /**
   * Returns the time to find rows by {@code keyCount} values; infinite without a suitable index.
   */
  public double estimateLookupSeconds(Expression operand, double keyCount, double matchedRowCount) {
    if (!(removeTextCast(operand) instanceof Column column)) {
      return Double.POSITIVE_INFINITY;
    }
    int position = findIndexPosition(column);
    if (position < 0) {
      return Double.POSITIVE_INFINITY;
    }
    double seconds =
        WorkFormulas.estimateIndexLookupSeconds(
            table, keyCount, matchedRowCount, getCorrelation(column));
    return position == 0
        ? seconds
        : seconds
            + keyCount
                * FULL_INDEX_SCAN_FRACTION
                * WorkFormulas.estimateScanSeconds(rowCount, 0, 1);
  }

  /** As {@link #estimateLookupSeconds}, if an index starts with {@code operand} and another key. */
  double estimateCompositeLookupSeconds(
      Expression operand, CompositeKey key, double keyCount, double matchedRowCount) {
    List<String> names =
        key.filters().stream()
            .map(filter ->
                removeTextCast(filter.operand()) instanceof Column column ? column.name() : "")
            .toList();
    boolean hasIndex =
        Stream.concat(
                Stream.of(table.primaryKey()),
                table.indexes().stream().map(SourceTable.Index::columns))
            .anyMatch(columns -> columns.size() > 1 && names.containsAll(columns.subList(0, 2)));
    return hasIndex
        ? estimateLookupSeconds(operand, keyCount, matchedRowCount)
        : Double.POSITIVE_INFINITY;
  }

  /** Returns the values of an expression over this table, after the constant filters. */
  ValueEstimate estimateValues(Expression expression) {
    ValueEstimate estimate = values.get(expression);
    if (estimate == null) {
      estimate = computeValues(findDistinguishingOperand(expression));
      values.put(expression, estimate);
    }
    return estimate;
  }

  private ValueEstimate computeValues(Expression expression) {
    double distinctCount = SelectivityEstimator.estimateDistinctCount(expression, table);
    ColumnStatistics statistics =
        expression instanceof Column column ? table.columnStatistics().get(column.name()) : null;
    boolean differsByPartition =
        distinctCount > SCALING_DISTINCT_FRACTION * rowCount
            || (expression instanceof Column column && column.name().equals(partitionColumn));
    double domainSize =
        differsByPartition
            ? Math.max(
                distinctCount,
                Math.min(distinctCount * partitionFactor, computeIntegerSpan(statistics)))
            : distinctCount;
    double widthBytes =
        expression instanceof Column
            ? WorkFormulas.estimateTextWidth(context.types.getType(expression), statistics)
            : ValueEstimate.UNKNOWN.widthBytes();
    ValueEstimate all = new ValueEstimate(distinctCount, domainSize, domainSize, widthBytes);
    List<Expression> ownFilters = filtersByOperand.get(expression);
    if (ownFilters == null) {
      return all.sampleRows(rowCount, selectivity);
    }
    double ownSelectivity = SelectivityEstimator.estimateSelectivity(ownFilters, table);
    boolean isFixed =
        ownFilters.stream()
            .anyMatch(each -> each instanceof Operator operator && operator.symbol().equals("="));
    return all.restrictValues(isFixed ? 1 / domainSize : ownSelectivity)
        .sampleRows(rowCount * ownSelectivity, selectivity / ownSelectivity);
  }

  /** Returns how many integers the histogram spans, which bounds the values of all partitions. */
  private double computeIntegerSpan(@Nullable ColumnStatistics statistics) {
    if (statistics == null
        || statistics.histogramBounds().isEmpty()
        || statistics.distinctCount() > 0.9 * rowCount) {
      return Double.POSITIVE_INFINITY;
    }
    Long low = Longs.tryParse(statistics.histogramBounds().getFirst());
    Long high = Longs.tryParse(statistics.histogramBounds().getLast());
    // A dense range far from the origin is one partition's share of a range-partitioned key.
    return low == null || high == null || low > high / 10
        ? Double.POSITIVE_INFINITY
        : (double) high - low + 1;
  }
}

package io.crosswind.planner.dataflow;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.dialect.Dialect;
import io.crosswind.planner.plan.ConstantArrays;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the key condition, or else a narrow range, of a statement's only scan, and prints its
 * {@link KeyedScan}.
 */
final class KeyedScanPrinter {
  /** 2 MiB. A smaller scan takes less time than merging its statement does. */
  private static final long MIN_PAGE_COUNT = 256;

  /** PostgreSQL's assumption for a column without statistics. */
  private static final double DEFAULT_DISTINCT_COUNT = 200;

  /**
   * {@code operand}, which is {@code column} or its cast, equals a constant key, or an element of
   * the parameter {@code keyParameter}.
   */
  private record KeyCondition(
      Scalar operand,
      Variable column,
      ValueType keyType,
      List<String> constantKeys,
      int keyParameter) {}

  private final Relation relation;
  private final Filter filter;
  private final Scan scan;
  private final List<Integer> inputColumnCounts;

  private final List<KeyCondition> conditions = new ArrayList<>();

  /** By the statement's text, which the partitions of a table mostly share. */
  private final Map<String, Optional<KeyedScan>> keyedScans = new HashMap<>();

  private KeyedScanPrinter(Relation relation, Filter filter, List<Integer> inputColumnCounts) {
    this.relation = relation;
    this.filter = filter;
    this.inputColumnCounts = inputColumnCounts;

    scan = (Scan) filter.input();
    Scalars.listConjuncts(filter.condition()).forEach(this::addCondition);
  }

  /** Returns null unless {@code relation} filters one full scan, and reads no other table. */
  static @Nullable KeyedScanPrinter createPrinter(
      Fragment fragment, Relation relation, List<Integer> inputColumnCounts) {
    List<Cost.TableRead> reads = fragment.estimate().cost().reads();
    if (reads.size() != 1
        || !reads.getFirst().isFullScan()
        || reads.getFirst().sequentialPageCount() < MIN_PAGE_COUNT
        || Relations.listScans(relation).size() != 1
        || Relations.isVolatile(relation)) {
      return null;
    }
    List<Filter> filters = new ArrayList<>();
    Relations.visit(
        relation,
        operator -> {
          if (operator instanceof Filter filter
              && filter.input() instanceof Scan scan
              && scan.sample() == null) {
            filters.add(filter);
          }
        });
    return filters.size() == 1
        ? new KeyedScanPrinter(relation, filters.getFirst(), inputColumnCounts)
        : null;
  }

  /** Returns whether {@code fragment} is a full scan with a key condition. */
  static boolean hasKeyCondition(Fragment fragment) {
    KeyedScanPrinter printer =
        fragment.task() instanceof Task.Evaluation task
            ? createPrinter(fragment, task.relation(), List.of())
            : null;
    return printer != null && !printer.conditions.isEmpty();
  }

  /**
   * Returns null if the statement {@code sql} cannot share its scan.
   *
   * @param tables the scan's tables at one source
   * @param address the variable for row addresses if the statement is chunked, and otherwise null
   */
  @Nullable KeyedScan printKeyedScan(
      Dialect dialect, String sql, List<SourceTable> tables, @Nullable Variable address) {
    if (tables.size() != 1 || !isAlwaysScanned(tables.getFirst())) {
      return null;
    }
    return keyedScans
        .computeIfAbsent(
            sql,
            _ ->
                chooseKeyedScan(dialect, tables.getFirst(), address)
                    .or(() -> chooseRangeScan(dialect, tables.getFirst(), address)))
        .orElse(null);
  }

  /**
   * The shared scan omits the other conjuncts, so it must not lose an index that they could use.
   */
  private boolean isAlwaysScanned(SourceTable table) {
    List<String> filteredNames =
        Scalars.listVariables(filter.condition()).stream()
            .filter(scan.columns()::contains)
            .map(this::getColumnName)
            .toList();
    return table.isHeap()
        && table.traits().equals(TableTraits.STORED)
        && table.indexes().stream()
            .noneMatch(index -> filteredNames.contains(index.columns().getFirst()));
  }

  private Optional<KeyedScan> chooseKeyedScan(
      Dialect dialect, SourceTable table, @Nullable Variable address) {
    return conditions.stream()
        .min(comparingDouble(condition -> estimateKeyFraction(table, condition)))
        .filter(condition ->
            estimateKeyFraction(table, condition) * Math.max(1, condition.constantKeys().size())
                <= KeyedScan.MAX_ROW_FRACTION)
        .map(condition ->
            new KeyedScan(
                printScan(
                    dialect,
                    table.source(),
                    new ArrayComparison(
                        Comparator.EQUAL,
                        true,
                        condition.operand(),
                        new InputArray(0, 0, Types.arrayOf(condition.keyType()))),
                    address),
                printMember(dialect, table.source()),
                relation.columns().stream().map(Variable::type).toList(),
                condition.constantKeys(),
                condition.keyParameter(),
                estimateKeyFraction(table, condition),
                null));
  }

  private Optional<KeyedScan> chooseRangeScan(
      Dialect dialect, SourceTable table, @Nullable Variable address) {
    return RangeCondition.listRanges(Scalars.listConjuncts(filter.condition()), scan.columns())
        .stream()
        .flatMap(condition ->
            condition
                .estimateRange(table, getColumnName(condition.column()))
                .filter(range -> range.computeRowFraction() <= KeyedScan.MAX_ROW_FRACTION)
                .map(range -> Map.entry(condition, range))
                .stream())
        .min(comparingDouble(entry -> entry.getValue().computeRowFraction()))
        .map(entry ->
            new KeyedScan(
                printScan(dialect, table.source(), entry.getKey().createSpanCondition(), address),
                printMember(dialect, table.source()),
                relation.columns().stream().map(Variable::type).toList(),
                entry.getKey().listKeys(),
                0,
                0,
                entry.getValue()));
  }

  private String printScan(
      Dialect dialect, String source, Scalar condition, @Nullable Variable address) {
    Relation rows = new Filter(scan, condition);
    if (address != null) {
      rows =
          StatementDivider.addPageRange(
              rows, scan, KeyedScan.formatPlaceholder(2), KeyedScan.formatPlaceholder(3), address);
    }
    return dialect.printWithPlaceholders(rows, source, List.of(1));
  }

  private String printMember(Dialect dialect, String source) {
    var rows =
        new TableFunction(
            scan.columns(),
            new Template(List.of(KeyedScan.ROWS_NAME), List.of(), List.of(), Types.RECORD));
    return dialect.printWithPlaceholders(
        Relations.rewrite(relation, operator -> operator.equals(scan) ? rows : operator),
        source,
        inputColumnCounts);
  }

  private double estimateKeyFraction(SourceTable table, KeyCondition condition) {
    ColumnStatistics statistics = table.columnStatistics().get(getColumnName(condition.column()));
    if (statistics == null) {
      return 1 / DEFAULT_DISTINCT_COUNT;
    }
    double fraction = 1 / Math.max(1, statistics.distinctCount());
    for (String key : condition.constantKeys()) {
      int index = statistics.mostCommonValues().indexOf(key);
      fraction =
          index < 0 ? fraction : Math.max(fraction, statistics.mostCommonFrequencies().get(index));
    }
    return fraction;
  }

  private String getColumnName(Variable column) {
    return scan.columnNames().get(scan.columns().indexOf(column));
  }

  private void addCondition(Scalar conjunct) {
    switch (conjunct) {
      case Comparison(var comparator, var operand, Constant(String key, var type))
          when comparator == Comparator.EQUAL && key != null ->
          addCondition(operand, type, List.of(key), 0);
      case Comparison(var comparator, Constant(String key, var type), var operand)
          when comparator == Comparator.EQUAL && key != null ->
          addCondition(operand, type, List.of(key), 0);
      case ArrayComparison(var comparator, boolean isAny, var operand, var array)
          when comparator == Comparator.EQUAL && isAny -> {
        if (array instanceof InputArray(int inputIndex, int columnIndex, var type)) {
          int precedingCount =
              inputColumnCounts.stream().limit(inputIndex).mapToInt(Integer::intValue).sum();
          addCondition(
              operand, Types.getElementType(type), List.of(), precedingCount + columnIndex + 1);
        } else {
          ConstantArrays.listElements(array)
              .ifPresent(keys ->
                  addCondition(
                      operand,
                      Types.getElementType(array.type()),
                      keys.stream().filter(Objects::nonNull).toList(),
                      0));
        }
      }
      default -> {}
    }
  }

  /** Under identity equality, neither a collation nor a type modifier can affect the comparison. */
  private void addCondition(
      Scalar operand, ValueType type, List<String> constantKeys, int keyParameter) {
    Scalar column =
        operand instanceof Call cast && cast.routine().syntax() == Routine.Syntax.CAST
            ? cast.arguments().getFirst()
            : operand;
    ValueType keyType = Types.removeModifier(type);
    if (column instanceof Variable variable
        && scan.columns().contains(variable)
        && !Scalars.canFail(operand)
        && Types.hasIdentityEquality(operand.type())
        && Types.hasIdentityEquality(keyType)) {
      conditions.add(new KeyCondition(operand, variable, keyType, constantKeys, keyParameter));
    }
  }
}

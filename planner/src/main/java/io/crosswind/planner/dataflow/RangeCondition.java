package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.ValuePositions;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One or two constant bounds of {@code column}, which have the type {@code keyType}. */
record RangeCondition(
    Variable column, ValueType keyType, @Nullable Constant lower, @Nullable Constant upper) {
  /** Neither a collation nor a setting affects the order of these. */
  private static final Set<String> ORDERED_TYPES =
      Set.of(
          "smallint",
          "integer",
          "bigint",
          "numeric",
          "date",
          "timestamp without time zone",
          "timestamp with time zone");

  /** Returns the ranges that {@code conjuncts} require of {@code columns}. */
  static List<RangeCondition> listRanges(List<Scalar> conjuncts, List<Variable> columns) {
    Map<Variable, RangeCondition> ranges = new LinkedHashMap<>();
    for (Scalar conjunct : conjuncts) {
      if (conjunct instanceof Comparison(var comparator, var left, var right)) {
        Stream.of(findBound(left, comparator, right), findBound(right, comparator.commute(), left))
            .flatMap(Optional::stream)
            .filter(bound -> columns.contains(bound.column))
            .forEach(bound -> ranges.merge(bound.column, bound, RangeCondition::addBound));
      }
    }
    return List.copyOf(ranges.values());
  }

  List<String> listKeys() {
    return Stream.of(lower, upper)
        .filter(Objects::nonNull)
        .map(bound -> Objects.requireNonNull(bound.text()))
        .toList();
  }

  /** Returns empty if the column has no histogram. */
  Optional<KeyedScan.Range> estimateRange(SourceTable table, String columnName) {
    OptionalDouble start =
        lower == null
            ? OptionalDouble.of(0)
            : ValuePositions.estimateFractionBelow(table, columnName, lower, false);
    OptionalDouble end =
        upper == null
            ? OptionalDouble.of(1)
            : ValuePositions.estimateFractionBelow(table, columnName, upper, true);
    return start.isPresent() && end.isPresent()
        ? Optional.of(new KeyedScan.Range(start.getAsDouble(), end.getAsDouble()))
        : Optional.empty();
  }

  /**
   * Returns a condition on the keys in input 0. It holds for every row of each range that has these
   * sides and whose bounds are among the keys.
   */
  Scalar createSpanCondition() {
    List<Scalar> conjuncts = new ArrayList<>();
    if (lower != null) {
      conjuncts.add(new Comparison(Comparator.GREATER_OR_EQUAL, column, aggregateKeys("min")));
    }
    if (upper != null) {
      conjuncts.add(new Comparison(Comparator.LESS_OR_EQUAL, column, aggregateKeys("max")));
    }
    return Scalars.conjoin(conjuncts);
  }

  private Scalar aggregateKeys(String function) {
    return new Template(
        List.of("(SELECT %s(bound) FROM unnest(".formatted(function), ") AS bounds (bound))"),
        List.of(new InputArray(0, 0, Types.arrayOf(keyType))),
        List.of(),
        keyType);
  }

  /** Keeps the first bound of each side. Omitting a bound only widens the range. */
  private RangeCondition addBound(RangeCondition other) {
    return keyType.equals(other.keyType)
        ? new RangeCondition(
            column,
            keyType,
            lower == null ? other.lower : lower,
            upper == null ? other.upper : upper)
        : this;
  }

  private static Optional<RangeCondition> findBound(
      Scalar operand, Comparator comparator, Scalar value) {
    if (!(operand instanceof Variable column && value instanceof Constant bound)
        || bound.text() == null
        || !hasCommonOrder(
            Types.removeModifier(column.type()), Types.removeModifier(bound.type()))) {
      return Optional.empty();
    }
    ValueType keyType = Types.removeModifier(bound.type());
    return switch (comparator) {
      case GREATER, GREATER_OR_EQUAL ->
          Optional.of(new RangeCondition(column, keyType, bound, null));
      case LESS, LESS_OR_EQUAL -> Optional.of(new RangeCondition(column, keyType, null, bound));
      default -> Optional.empty();
    };
  }

  /** A conversion from {@code timestamp} to {@code timestamptz} does not preserve the order. */
  private static boolean hasCommonOrder(ValueType columnType, ValueType keyType) {
    return ORDERED_TYPES.contains(columnType.name())
        && (columnType.equals(keyType)
            || (Types.isInteger(columnType) && Types.isInteger(keyType))
            || (keyType.equals(Types.DATE) && columnType.equals(Types.TIMESTAMP)));
  }
}

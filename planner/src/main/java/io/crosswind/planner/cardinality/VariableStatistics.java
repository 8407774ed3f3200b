package io.crosswind.planner.cardinality;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.constant.ValueScale;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is known of each variable of a query where it is defined. */
public final class VariableStatistics {
  private static final Map<String, Double> DAYS_BY_UNIT =
      Map.of(
          "hour", 1 / 24.0, "day", 1.0, "week", 7.0, "month", 30.4, "quarter", 91.3, "year", 365.0);
  private static final Map<String, Double> VALUE_COUNTS_BY_FIELD =
      Map.of(
          "hour", 24.0, "dow", 7.0, "isodow", 7.0, "day", 31.0, "week", 53.0, "month", 12.0,
          "quarter", 4.0);

  /** PostgreSQL's default {@code work_mem} times its default {@code hash_mem_multiplier}. */
  private static final double DEFAULT_HASH_MEMORY_BYTES = 8 << 20;

  private final Catalog catalog;
  private final Map<Variable, ValueCounts> counts = new HashMap<>();
  private final Map<Variable, Double> minDistinctCounts = new HashMap<>();
  private final Map<Variable, Origin> origins = new HashMap<>();
  private final Map<Variable, Double> meanTotals = new HashMap<>();

  /**
   * The stored column that a variable has its values from.
   *
   * @param keptFraction the fraction of the column's values that the filters on it keep
   * @param spanFraction the fraction of a partition's values between its smallest and largest kept
   *     one
   * @param hasDisjointRanges whether each partition has its own range of values
   */
  record Origin(
      StoredColumn column, double keptFraction, double spanFraction, boolean hasDisjointRanges) {}

  VariableStatistics(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the smallest memory for hash tables among {@code sources}. */
  double findHashMemoryBytes(Set<String> sources) {
    return sources.stream()
        .flatMap(source -> Stream.ofNullable(catalog.sources().get(source)))
        .mapToDouble(profile -> profile.environment().hashMemoryBytes())
        .filter(byteCount -> byteCount > 0)
        .min()
        .orElse(DEFAULT_HASH_MEMORY_BYTES);
  }

  void defineColumn(Variable variable, Origin origin, ValueCounts values) {
    counts.put(variable, values.raiseDistinctCount(minDistinctCounts.getOrDefault(variable, 0.0)));
    origins.put(variable, origin);
  }

  /** Records that a statement has at least {@code minCount} values of {@code variable}. */
  void raiseDistinctCount(Variable variable, double minCount) {
    minDistinctCounts.merge(variable, minCount, Math::max);
    counts.computeIfPresent(variable, (_, values) -> values.raiseDistinctCount(minCount));
  }

  /** Defines {@code variable} as having the values of {@code value}. */
  void defineVariable(Variable variable, Scalar value, ValueCounts values) {
    counts.put(variable, values);
    findOrigin(value).ifPresent(origin -> origins.put(variable, origin));
  }

  /** Declares that the values of {@code variable} may lie anywhere in its stored column. */
  void clearSpan(Variable variable) {
    origins.computeIfPresent(
        variable,
        (_, origin) ->
            new Origin(origin.column(), origin.keptFraction(), 1, origin.hasDisjointRanges()));
  }

  /** Records the mean of a count or sum, if it is known to be positive. */
  void defineTotal(AggregateCall call, double rowsPerGroup) {
    double meanValue = Double.NaN;
    if (call.routine().name().equals("count")) {
      meanValue = 1;
    } else if (call.routine().name().equals("sum")) {
      meanValue =
          findOrigin(call.arguments().getFirst())
              .map(origin -> origin.column().findDistribution())
              .map(ColumnDistribution::computeMean)
              .orElse(Double.NaN);
    }
    if (meanValue > 0 && call.filter() == null && !call.isDistinct()) {
      meanTotals.putIfAbsent(call.variable(), meanValue * rowsPerGroup);
    }
  }

  /** Returns NaN unless {@code scalar} is a count or sum with a known mean. */
  double getMeanTotal(Scalar scalar) {
    return removeCasts(scalar) instanceof Variable variable
        ? meanTotals.getOrDefault(variable, Double.NaN)
        : Double.NaN;
  }

  Optional<Origin> findOrigin(Scalar scalar) {
    return Optional.ofNullable(
        removeCasts(scalar) instanceof Variable variable ? origins.get(variable) : null);
  }

  @Nullable StoredColumn findStoredColumn(Variable variable) {
    return findOrigin(variable).map(Origin::column).orElse(null);
  }

  double getSpanFraction(Scalar scalar) {
    return findOrigin(scalar).map(Origin::spanFraction).orElse(1.0);
  }

  /** Returns the operand under the casts that keep values apart. */
  public static Scalar removeCasts(Scalar scalar) {
    return scalar instanceof Call call
            && call.routine().syntax() == Routine.Syntax.CAST
            && !call.type().equals(Types.DATE)
        ? removeCasts(call.arguments().getFirst())
        : scalar;
  }

  /** {@code restricted} has the variables with fewer values than where they are defined. */
  ValueCounts countValues(Scalar scalar, Map<Variable, ValueCounts> restricted) {
    if (removeCasts(scalar) instanceof Variable variable) {
      ValueCounts known = restricted.getOrDefault(variable, counts.get(variable));
      return known != null ? known : ValueCounts.of(Double.MAX_VALUE, estimateWidth(scalar));
    }
    if (scalar.type().equals(Types.BOOLEAN)) {
      return ValueCounts.of(2, 1);
    }
    if (scalar instanceof Case(var _, var results, var _)) {
      return ValueCounts.of(
          results.stream().mapToDouble(each -> countValues(each, restricted).distinctCount()).sum(),
          estimateWidth(scalar));
    }
    if (scalar instanceof Subquery) {
      return ValueCounts.of(Double.MAX_VALUE, estimateWidth(scalar));
    }
    ValueCounts most =
        Scalars.listOperands(scalar).stream()
            .map(operand -> countValues(operand, restricted))
            .max(comparingDouble(ValueCounts::distinctCount))
            .orElse(ValueCounts.of(1, estimateWidth(scalar)));
    if (most.widthBytes() >= NarrowValues.MIN_WIDE_BYTE_COUNT) {
      most =
          new ValueCounts(
              most.distinctCount(),
              most.domainSize(),
              most.spread(),
              Math.min(
                  most.widthBytes(), NarrowValues.estimateWidth(scalar).orElse(most.widthBytes())));
    }
    double maxCount = scalar instanceof Call call ? countPeriods(call) : Double.NaN;
    if (scalar instanceof Call call
        && Types.isInteger(call.type())
        && Set.of("%", "mod").contains(call.routine().name())
        && removeCasts(call.arguments().getLast()) instanceof Constant(String divisor, _)
        && divisor != null
        && divisor.matches("[1-9]\\d*")) {
      maxCount = Double.parseDouble(divisor);
    }
    return maxCount < most.domainSize()
        ? ValueCounts.of(maxCount, estimateWidth(scalar)).limitDistinctCount(most.distinctCount())
        : most;
  }

  private static double estimateWidth(Scalar scalar) {
    return WorkFormulas.estimateTextWidth(scalar.type(), null);
  }

  /** Returns the values of a function that rounds a time, or NaN for any other function. */
  private double countPeriods(Call call) {
    String name = call.routine().name();
    boolean isField = name.equals("extract") || name.equals("date_part");
    String unit;
    if ((isField || name.equals("date_trunc"))
        && call.arguments().getFirst() instanceof Constant(String text, var _)
        && text != null) {
      unit = text.toLowerCase(Locale.ROOT);
    } else if (name.equals("to_char")
        || (call.type().equals(Types.DATE) && call.arguments().size() == 1)) {
      unit = "day";
    } else {
      return Double.NaN;
    }
    double dayCount =
        Scalars.listVariables(call).stream().mapToDouble(this::countDays).max().orElse(0);
    double periodCount = 1 + dayCount / DAYS_BY_UNIT.getOrDefault(unit, 1.0);
    return isField
        ? Math.min(periodCount, VALUE_COUNTS_BY_FIELD.getOrDefault(unit, periodCount))
        : periodCount;
  }

  private double countDays(Variable variable) {
    StoredColumn column = findStoredColumn(variable);
    ColumnDistribution distribution = column == null ? null : column.findDistribution();
    return distribution == null || Double.isNaN(distribution.computeSpan())
        ? StoredColumn.DEFAULT_DISTINCT_COUNT
        : distribution.computeSpan()
            / ValueScale.SECONDS_PER_DAY
            * findOrigin(variable).map(Origin::keptFraction).orElse(1.0);
  }
}

package io.crosswind.planner.cardinality;

import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.constant.ApproximateValue;
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.constant.ValueScale;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the fraction of rows that predicates keep, from most common values and histograms.
 * Columns are assumed to be independent.
 */
final class SelectivityEstimator {
  static final double DEFAULT_INEQUALITY = 1 / 3.0;

  /** PostgreSQL's guess for a range whose bounds are unknown. */
  static final double DEFAULT_RANGE = 0.005;

  private static final double DEFAULT_MATCH = 0.05;
  private static final double DEFAULT_PREDICATE = 0.5;
  static final int DEFAULT_ARRAY_LENGTH = 10;
  private static final int MAX_SAMPLED_ELEMENT_COUNT = 16;

  /** Their results have far fewer values than their arguments. */
  private static final Set<String> TRUNCATING_FUNCTIONS =
      Set.of("substr", "substring", "left", "right", "split_part", "length", "%", "mod");

  private final Function<Variable, @Nullable StoredColumn> storedColumns;
  private final ToDoubleFunction<Scalar> distinctCounts;
  private final Collection<Variable> columns;

  /**
   * The tightest bounds on one operand, as the fractions of rows below each, or their expressions.
   */
  private static final class Range {
    double lowerFraction;
    double upperFraction = 1;
    @Nullable Scalar unknownLower;
    @Nullable Scalar unknownUpper;
  }

  /** A variable that is not in {@code columns} is an unknown constant. */
  SelectivityEstimator(
      Collection<Variable> columns,
      Function<Variable, @Nullable StoredColumn> storedColumns,
      ToDoubleFunction<Scalar> distinctCounts) {
    this.columns = columns;
    this.storedColumns = storedColumns;
    this.distinctCounts = distinctCounts;
  }

  double estimateConjunction(List<Scalar> conjuncts) {
    Map<Scalar, Range> ranges = new LinkedHashMap<>();
    double selectivity = 1;
    for (Scalar conjunct : conjuncts) {
      if (conjunct instanceof Comparison comparison && isInequality(comparison.comparator())) {
        Comparison directed = putColumnFirst(comparison);
        addBound(ranges.computeIfAbsent(directed.left(), _ -> new Range()), directed);
      } else {
        selectivity *= Math.clamp(estimatePredicate(conjunct), 0, 1);
      }
    }
    for (Map.Entry<Scalar, Range> entry : ranges.entrySet()) {
      Range range = entry.getValue();
      double unknownFraction = 1;
      if (range.unknownLower != null && range.unknownUpper != null) {
        unknownFraction =
            estimateUnknownRange(
                findDistribution(entry.getKey()), range.unknownLower, range.unknownUpper);
      } else if (range.unknownLower != null) {
        unknownFraction = estimateOpenRange(entry.getKey(), range.unknownLower, "max");
      } else if (range.unknownUpper != null) {
        unknownFraction = estimateOpenRange(entry.getKey(), range.unknownUpper, "min");
      }

      // Rows added since the last ANALYZE lie beyond the histogram, so no range counts as empty.
      selectivity *=
          Math.max(
              (range.upperFraction - range.lowerFraction) * unknownFraction,
              Math.min(1e-3, estimateEquality(entry.getKey(), null)));
    }
    return selectivity;
  }

  /**
   * In {@code x >= (SELECT max(x) FROM t) - 5}, the subquery is the other end of the range.
   *
   * @param extremeName the aggregate that yields the end opposite to {@code bound}
   */
  private double estimateOpenRange(Scalar operand, Scalar bound, String extremeName) {
    return Scalars.listSubqueries(bound).stream()
        .filter(subquery ->
            Relations.skipRowwiseOperators(subquery.relation()) instanceof Aggregate aggregate
                && aggregate.calls().size() == 1
                && aggregate.calls().getFirst().routine().name().equals(extremeName)
                && !Double.isNaN(ConstantEvaluator.estimateDifference(bound, subquery)))
        .mapToDouble(extreme -> estimateUnknownRange(findDistribution(operand), bound, extreme))
        .findFirst()
        .orElse(DEFAULT_INEQUALITY);
  }

  /** The width of a range is known if its bounds differ by a constant. */
  static double estimateUnknownRange(
      @Nullable ColumnDistribution column, Scalar first, Scalar second) {
    double fraction =
        Math.abs(ConstantEvaluator.estimateDifference(first, second))
            / (column == null ? Double.NaN : column.computeSpan());
    return fraction > 0 ? Math.min(1, fraction) : DEFAULT_RANGE;
  }

  static boolean isInequality(Comparator comparator) {
    return comparator != Comparator.EQUAL
        && comparator != Comparator.NOT_EQUAL
        && comparator != Comparator.NOT_DISTINCT;
  }

  static boolean isUpperBound(Comparator comparator) {
    return comparator == Comparator.LESS || comparator == Comparator.LESS_OR_EQUAL;
  }

  @SuppressWarnings("ArgumentSelectionDefectChecker")
  private Comparison putColumnFirst(Comparison comparison) {
    return usesColumn(comparison.left())
        ? comparison
        : new Comparison(comparison.comparator().commute(), comparison.right(), comparison.left());
  }

  private boolean usesColumn(Scalar scalar) {
    return !(scalar instanceof Constant)
        && !Collections.disjoint(Scalars.listVariables(scalar), columns);
  }

  private void addBound(Range range, Comparison bound) {
    boolean isUpper = isUpperBound(bound.comparator());
    Scalar operand =
        bound.left() instanceof Call call && call.routine().syntax() == Routine.Syntax.CAST
            ? call.arguments().getFirst()
            : bound.left();
    ColumnDistribution column = findDistribution(operand);
    ApproximateValue value = ConstantEvaluator.estimateValue(bound.right());
    boolean isInclusive = bound.comparator().getSymbol().endsWith("=");
    if (column == null
        || !column.listsMostValues()
        || value == null
        || value.scale() != column.getScale()) {
      range.unknownUpper = isUpper ? bound.right() : range.unknownUpper;
      range.unknownLower = isUpper ? range.unknownLower : bound.right();
    } else if (isUpper) {
      range.upperFraction = Math.min(range.upperFraction, column.estimateBelow(value, isInclusive));
    } else {
      range.lowerFraction =
          Math.max(range.lowerFraction, column.estimateBelow(value, !isInclusive));
      range.upperFraction = Math.min(range.upperFraction, 1 - column.getNullFraction());
    }
  }

  private double estimatePredicate(Scalar predicate) {
    return switch (predicate) {
      case And and -> estimateConjunction(and.operands());
      case Or or -> {
        double rejectedFraction = 1;
        for (Scalar operand : or.operands()) {
          rejectedFraction *= 1 - estimateConjunction(List.of(operand));
        }
        yield 1 - rejectedFraction;
      }
      case Not not -> Math.max(DEFAULT_RANGE, 1 - estimateConjunction(List.of(not.operand())));
      case NullTest test -> {
        ColumnDistribution column = findDistribution(test.operand());
        double nullFraction = column == null ? DEFAULT_MATCH : column.getNullFraction();
        yield test.isNull() ? nullFraction : 1 - nullFraction;
      }
      case Comparison comparison -> {
        Comparison directed = putColumnFirst(comparison);
        double equal =
            estimateEquality(directed.left(), ConstantEvaluator.estimateValue(directed.right()));
        yield comparison.comparator() == Comparator.NOT_EQUAL
            ? estimateComplement(directed.left(), equal)
            : equal;
      }
      case ArrayComparison comparison -> estimateArrayComparison(comparison);
      case Call call when call.arguments().size() == 2 -> estimateMatch(call);
      case Variable _ when findDistribution(predicate) != null ->
          estimateEquality(predicate, ApproximateValue.ofText(ValueScale.TEXT, "t"));
      case Constant constant -> constant.equals(Constant.TRUE) ? 1 : 0;
      default -> DEFAULT_PREDICATE;
    };
  }

  /** Returns the fraction for the negation of a test that is NULL if {@code operand} is. */
  private double estimateComplement(Scalar operand, double selectivity) {
    ColumnDistribution column = findDistribution(operand);
    return 1 - selectivity - (column == null ? 0 : column.getNullFraction());
  }

  private double estimateMatch(Call call) {
    String symbol = call.routine().name();
    double selectivity = DEFAULT_MATCH;
    ApproximateValue value = ConstantEvaluator.estimateValue(call.arguments().getLast());
    if (symbol.contains("~~") && value != null) {
      var pattern = new LikePattern(value.text(), symbol.endsWith("*"));
      ColumnDistribution column = findDistribution(call.arguments().getFirst());
      selectivity =
          column == null
              ? pattern.guessSelectivity()
              : column.estimateMatching(pattern, pattern.guessSelectivity());
    }
    return symbol.startsWith("!") || symbol.equals("<>")
        ? estimateComplement(call.arguments().getFirst(), selectivity)
        : selectivity;
  }

  private double estimateEquality(Scalar operand, @Nullable ApproximateValue value) {
    ColumnDistribution column = findDistribution(operand);
    if (column != null) {
      // A unique index outranks the statistics.
      StoredColumn stored =
          operand instanceof Variable variable ? storedColumns.apply(variable) : null;
      return Math.min(
          column.estimateEqual(value),
          stored != null && stored.isUnique() ? 1 / stored.countDistinctValues() : 1);
    }
    double distinctCount = Math.max(1, distinctCounts.applyAsDouble(operand));
    boolean isTruncated =
        value != null
            && operand instanceof Call call
            && TRUNCATING_FUNCTIONS.contains(call.routine().name());
    return 1
        / (isTruncated
            ? Math.min(distinctCount, StoredColumn.DEFAULT_DISTINCT_COUNT)
            : distinctCount);
  }

  /** Equalities with different constants are disjoint, so their fractions add up. */
  private double estimateArrayComparison(ArrayComparison comparison) {
    if (isInequality(comparison.comparator())) {
      return DEFAULT_INEQUALITY;
    }
    List<Scalar> elements = ConstantEvaluator.estimateElements(comparison.array());
    double sum = 0;
    if (elements == null) {
      sum = DEFAULT_ARRAY_LENGTH * estimateEquality(comparison.left(), null);
    } else {
      int sampleSize = Math.min(elements.size(), MAX_SAMPLED_ELEMENT_COUNT);
      for (int index = 0; index < sampleSize; index++) {
        ApproximateValue value = ConstantEvaluator.estimateValue(elements.get(index));
        sum += estimateEquality(comparison.left(), value) * elements.size() / sampleSize;
      }
    }
    return comparison.comparator() == Comparator.EQUAL ? sum : Math.max(DEFAULT_RANGE, 1 - sum);
  }

  private @Nullable ColumnDistribution findDistribution(Scalar scalar) {
    StoredColumn column =
        VariableStatistics.removeCasts(scalar) instanceof Variable variable
            ? storedColumns.apply(variable)
            : null;
    return column == null ? null : column.findDistribution();
  }
}

package io.crosswind.planner.cardinality;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.constant.ApproximateValue;
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Estimates the rows of one operator from those of its inputs, and adds PostgreSQL's time. */
public final class OperatorEstimator {
  /** The more intervals a table has, the narrower they are, so a point is in few of them. */
  private static final double MAX_INTERVAL_MATCH_COUNT = 10;

  /** PostgreSQL's guess for a set-returning function. */
  private static final double DEFAULT_FUNCTION_ROW_COUNT = 100;

  private static final double DEFAULT_LIMIT_FRACTION = 0.1;

  /** PostgreSQL compares text in the time of this many numbers. */
  private static final int TEXT_KEY_WEIGHT = 3;

  /** Skewed data has some groups far above any mean. */
  private static final double MIN_TAIL_FRACTION = 1e-3;

  private OperatorEstimator() {}

  /** {@code operator} has at least one input, and is no {@code With} or {@code Recursion}. */
  public static Estimate estimateOperator(Relation operator, List<Estimate> inputs) {
    Estimate input = inputs.getFirst();
    double rowCount = input.rowCount();
    return switch (operator) {
      case Filter filter ->
          input
              .withRowCount(rowCount * estimateSelectivity(filter.condition(), input))
              .addSeconds(WorkFormulas.estimateExpressionSeconds(rowCount, 1));
      case Project project -> estimateProject(project, input);
      case Join join -> estimateJoin(join.kind(), input, inputs.getLast(), join.condition());
      case Aggregate aggregate -> estimateAggregate(aggregate, input, 1);
      case Window window ->
          input
              .withRows(window.columns(), rowCount)
              .addSeconds(
                  WorkFormulas.estimateWindowSeconds(
                      rowCount,
                      Relations.listKeyVariables(window).stream()
                          .mapToInt(key -> Types.isString(key.type()) ? TEXT_KEY_WEIGHT : 1)
                          .sum(),
                      window.calls().size()));
      case DistinctOn distinct ->
          input
              .withRowCount(input.countGroups(distinct.keys(), 1))
              .addSeconds(WorkFormulas.estimateSortSeconds(rowCount, rowCount));
      case Sort _ -> input.addSeconds(WorkFormulas.estimateSortSeconds(rowCount, rowCount));
      case Limit limit -> estimateLimit(limit, input, 1);
      case SetOperation operation -> estimateSetOperation(operation, inputs);
      default -> throw new IllegalArgumentException(operator.getClass() + " has no row formula");
    };
  }

  /** Estimates an operator that runs apart on each of {@code partCount} partitions of its input. */
  public static Estimate estimatePartial(Relation operator, Estimate input, int partCount) {
    return switch (operator) {
      case Aggregate aggregate -> estimateAggregate(aggregate, input, partCount);
      case Limit limit -> estimateLimit(limit, input, partCount);
      case DistinctOn distinct ->
          estimateOperator(operator, List.of(input))
              .withRowCount(input.countGroups(distinct.keys(), partCount));
      default -> estimateOperator(operator, List.of(input));
    };
  }

  static double countFunctionRows(Scalar item) {
    if (item instanceof Call(var routine, var arguments, var _) && !arguments.isEmpty()) {
      if (routine.name().equals("unnest")) {
        List<Scalar> elements = ConstantEvaluator.estimateElements(arguments.getFirst());
        return elements == null ? SelectivityEstimator.DEFAULT_ARRAY_LENGTH : elements.size();
      }
      if (routine.name().equals("generate_series")) {
        double[] values =
            arguments.stream()
                .map(ConstantEvaluator::estimateValue)
                .mapToDouble(value -> value == null ? Double.NaN : value.number())
                .toArray();
        double count = 1 + (values[1] - values[0]) / (values.length > 2 ? values[2] : 1);
        return Double.isFinite(count) ? count : DEFAULT_FUNCTION_ROW_COUNT;
      }
    }
    return Scalars.listOperands(item).stream()
        .filter(Scalars::returnsSet)
        .mapToDouble(OperatorEstimator::countFunctionRows)
        .max()
        .orElse(DEFAULT_FUNCTION_ROW_COUNT);
  }

  private static double estimateSelectivity(Scalar condition, Estimate input) {
    var estimator =
        new SelectivityEstimator(
            input.columns(),
            input.statistics()::findStoredColumn,
            operand -> input.countValues(operand).distinctCount());
    List<Scalar> remaining = new ArrayList<>();
    double selectivity = 1;
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      double tailFraction = estimateTail(conjunct, input);
      if (!Double.isNaN(tailFraction)) {
        selectivity *= tailFraction;
      } else if (conjunct instanceof Or) {
        selectivity *=
            Math.min(
                1,
                estimator.estimateConjunction(List.of(conjunct))
                    / computeKeptFraction(conjunct, input));
      } else {
        remaining.add(conjunct);
      }
    }
    return selectivity * estimator.estimateConjunction(remaining);
  }

  /** The scans have already applied what an OR over several tables implies for each. */
  private static double computeKeptFraction(Scalar disjunction, Estimate input) {
    return Scalars.listVariables(disjunction).stream()
        .filter(input.columns()::contains)
        .flatMap(variable -> input.statistics().findOrigin(variable).stream())
        .mapToDouble(VariableStatistics.Origin::keptFraction)
        .filter(fraction -> fraction > 0)
        .reduce(1, (first, second) -> first * second);
  }

  /**
   * Returns the fraction of groups whose count or sum exceeds a constant, or NaN for any other
   * condition. Totals are assumed to have a Rayleigh distribution around their mean.
   */
  private static double estimateTail(Scalar conjunct, Estimate input) {
    if (conjunct instanceof Comparison(var comparator, var left, var right)
        && (comparator == Comparator.GREATER || comparator == Comparator.GREATER_OR_EQUAL)) {
      ApproximateValue bound = ConstantEvaluator.estimateValue(right);
      double ratio =
          (bound == null ? Double.NaN : Math.max(0, bound.number()))
              / input.statistics().getMeanTotal(left);
      return Math.max(MIN_TAIL_FRACTION, Math.exp(-Math.PI / 4 * ratio * ratio));
    }
    return Double.NaN;
  }

  private static Estimate estimateProject(Project project, Estimate input) {
    double rowCount = input.rowCount();
    int computedCount = 0;
    Map<Variable, ValueCounts> restricted = input.restricted();
    for (Assignment assignment : project.assignments()) {
      Scalar value = assignment.value();
      if (project.returnsSets() && Scalars.returnsSet(value)) {
        rowCount = Math.max(rowCount, input.rowCount() * countFunctionRows(value));
      } else if (!value.equals(assignment.variable())) {
        restricted = computedCount++ == 0 ? new HashMap<>(restricted) : restricted;
        restricted.put(assignment.variable(), input.countValues(value));
        input
            .statistics()
            .defineVariable(
                assignment.variable(), value, input.statistics().countValues(value, Map.of()));
      }
    }
    return new Estimate(
        List.copyOf(project.columns()),
        rowCount,
        restricted,
        input.sourceShares(),
        input.cost().addSeconds(WorkFormulas.estimateExpressionSeconds(rowCount, computedCount)),
        input.statistics());
  }

  private static Estimate estimateAggregate(Aggregate aggregate, Estimate input, int partCount) {
    double groupCount =
        aggregate.groupingSets().isEmpty()
            ? input.countGroups(aggregate.keys(), partCount)
            : aggregate.groupingSets().stream()
                .mapToDouble(keys -> input.countGroups(keys, partCount))
                .sum();
    if (partCount == 1 && !aggregate.keys().isEmpty()) {
      aggregate
          .calls()
          .forEach(call -> input.statistics().defineTotal(call, input.rowCount() / groupCount));
    }
    double sortCount =
        (double)
            aggregate.calls().stream()
                .filter(call -> call.isDistinct() || !call.order().isEmpty())
                .count();
    return input
        .withRows(aggregate.columns(), groupCount)
        .addSeconds(
            WorkFormulas.estimateAggregateSeconds(
                    input.rowCount(), groupCount, aggregate.calls().size())
                + input.estimateSpillSeconds(groupCount / partCount)
                + sortCount * WorkFormulas.estimateSortSeconds(input.rowCount(), input.rowCount()));
  }

  private static Estimate estimateLimit(Limit limit, Estimate input, int partCount) {
    OptionalLong goal = Relations.findRowGoal(limit);
    double rowCount =
        goal.isPresent()
            ? (double) goal.getAsLong() * partCount
            : input.rowCount()
                * (limit.count().equals(Limit.NO_COUNT) ? 1 : DEFAULT_LIMIT_FRACTION);
    double skippedCount =
        goal.isPresent() && limit.offset() instanceof Constant(String offset, _) && offset != null
            ? Double.parseDouble(offset) * partCount
            : 0;
    if (limit.hasTies()) {
      rowCount +=
          input.rowCount()
              / input.countGroups(Lists.transform(limit.order(), SortKey::variable), 1);
    }
    return input
        .withRowCount(Math.min(input.rowCount(), Math.max(1, rowCount - skippedCount)))
        .addSeconds(
            limit.order().isEmpty()
                ? 0
                : WorkFormulas.estimateSortSeconds(input.rowCount(), rowCount));
  }

  private static Estimate estimateSetOperation(SetOperation operation, List<Estimate> inputs) {
    Estimate largest = Collections.max(inputs, comparingDouble(Estimate::rowCount));
    Estimate first = inputs.getFirst();
    double totalRowCount = inputs.stream().mapToDouble(Estimate::rowCount).sum();
    double rowCount =
        switch (operation.operator()) {
          case UNION_ALL -> totalRowCount;
          case INTERSECT, INTERSECT_ALL -> Math.min(first.rowCount(), inputs.getLast().rowCount());
          case EXCEPT, EXCEPT_ALL -> first.rowCount();
        };
    Map<Variable, ValueCounts> restricted = new HashMap<>();
    for (int index = 0; index < operation.columns().size(); index++) {
      Variable column = largest.columns().get(index);
      double distinctCount = 0;
      for (Estimate input : inputs) {
        distinctCount += input.countValues(input.columns().get(index)).distinctCount();
      }
      ValueCounts values = largest.countValues(column);
      Variable output = operation.columns().get(index);
      largest.statistics().defineVariable(output, column, values);
      if (operation.operator() == SetOperator.UNION_ALL) {
        // The inputs may have ranges that are far apart.
        largest.statistics().clearSpan(output);
      }
      restricted.put(
          output,
          new ValueCounts(
              distinctCount,
              Math.max(distinctCount, values.domainSize()),
              values.spread(),
              values.widthBytes()));
    }
    Cost cost = inputs.stream().map(Estimate::cost).reduce(Cost.ZERO, Cost::add);
    return new Estimate(
        operation.columns(),
        rowCount,
        restricted,
        largest.sourceShares(),
        operation.operator() == SetOperator.UNION_ALL
            ? cost
            : cost.addSeconds(WorkFormulas.estimateAggregateSeconds(totalRowCount, rowCount, 1)),
        largest.statistics());
  }

  /** The values of the side with fewer of them are assumed to occur on the other side. */
  public static Estimate estimateJoin(
      JoinKind kind, Estimate left, Estimate right, Scalar condition) {
    Map<Variable, ValueCounts> restricted = new HashMap<>(left.restricted());
    restricted.putAll(right.restricted());
    List<Scalar> residual = new ArrayList<>();
    double maxKeyCount = 1;
    double compositeKeyCount = 1;
    double matchedFraction = 1;
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      List<KeyFilter> keys =
          KeyFilter.deriveFilters(List.of(conjunct), left.columns(), right, true);
      if (keys.isEmpty() || !keys.getFirst().isEquality()) {
        residual.add(conjunct);
        continue;
      }
      KeyFilter key = keys.getFirst();
      ValueCounts leftValues = left.countValues(key.target());
      ValueCounts rightValues = right.countValues(key.key());
      double keyCount = Math.max(leftValues.distinctCount(), rightValues.distinctCount());
      maxKeyCount = Math.max(maxKeyCount, keyCount);
      compositeKeyCount *= keyCount;
      matchedFraction = Math.min(matchedFraction, rightValues.distinctCount() / keyCount);
      if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
        restrictValues(restricted, key.target(), leftValues, rightValues);
        restrictValues(restricted, key.key(), rightValues, leftValues);
      }
    }
    double smallerRowCount = Math.min(left.rowCount(), right.rowCount());
    double pairCount =
        left.rowCount()
            * right.rowCount()
            / Math.max(maxKeyCount, Math.min(compositeKeyCount, smallerRowCount));
    boolean isLeftLarger = left.rowCount() >= right.rowCount();
    Estimate larger = isLeftLarger ? left : right;
    double innerRowCount = pairCount * estimateSelectivity(Scalars.conjoin(residual), larger);
    if (hasInterval(KeyFilter.deriveFilters(residual, left.columns(), right, true))) {
      innerRowCount = Math.min(innerRowCount, MAX_INTERVAL_MATCH_COUNT * larger.rowCount());
    }
    double matchedRowCount = Math.min(innerRowCount, left.rowCount() * matchedFraction);
    double rowCount =
        switch (kind) {
          case INNER -> innerRowCount;
          case LEFT -> Math.max(innerRowCount, left.rowCount());
          case FULL -> Math.max(innerRowCount, larger.rowCount());
          case SEMI -> matchedRowCount;
          case ANTI -> Math.max(left.rowCount() - matchedRowCount, left.rowCount() / 10);
        };
    boolean keepsRight = kind != JoinKind.SEMI && kind != JoinKind.ANTI;
    List<Variable> columns = new ArrayList<>(left.columns());
    if (keepsRight) {
      columns.addAll(right.columns());
      Estimate smaller = isLeftLarger ? right : left;
      for (Variable column : rowCount > smallerRowCount ? smaller.columns() : List.<Variable>of()) {
        restricted.merge(
            column,
            smaller.countValues(column),
            (old, own) -> old.limitDistinctCount(own.distinctCount()));
      }
    }
    return new Estimate(
        columns,
        rowCount,
        restricted,
        (larger.sourceShares().isEmpty() || !keepsRight ? left : larger).sourceShares(),
        left.cost()
            .add(right.cost())
            .addSeconds(
                WorkFormulas.estimateJoinSeconds(
                    left.rowCount(),
                    right.rowCount(),
                    keepsRight || !residual.isEmpty() ? pairCount : matchedRowCount)),
        left.statistics());
  }

  /** Returns whether {@code bounds} put an expression of one input between two of the other. */
  private static boolean hasInterval(List<KeyFilter> bounds) {
    Set<Comparator> below = Set.of(Comparator.LESS, Comparator.LESS_OR_EQUAL);
    return bounds.stream()
        .filter(upper -> below.contains(upper.comparator()))
        .anyMatch(upper ->
            bounds.stream()
                .filter(lower -> below.contains(lower.comparator().commute()))
                .anyMatch(lower ->
                    lower.target().equals(upper.target()) || lower.key().equals(upper.key())));
  }

  private static void restrictValues(
      Map<Variable, ValueCounts> restricted, Scalar key, ValueCounts own, ValueCounts other) {
    if (VariableStatistics.removeCasts(key) instanceof Variable variable) {
      restricted.put(variable, own.limitDistinctCount(other.distinctCount()));
    }
  }
}

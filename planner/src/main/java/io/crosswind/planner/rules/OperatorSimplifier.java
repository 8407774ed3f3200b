package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.AggregateCall;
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
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Removes operators whose input has no row or one row, and merges equal calls and nested unions.
 */
final class OperatorSimplifier {
  private OperatorSimplifier() {}

  /** The inputs of {@code operator} are already simplified. */
  static Relation simplifyOperator(Relation operator) {
    return switch (operator) {
      case Values(var columns, var rows) when rows.size() == 1 && !columns.isEmpty() ->
          assignColumns(Values.SINGLE_ROW, columns, rows.getFirst());
      case Filter(var input, var condition) when condition.equals(Constant.TRUE) -> input;
      case Filter(var _, var condition) when Conditions.isNeverTrue(condition) ->
          createEmpty(operator);
      case Limit limit when limit.count().equals(Constant.ofBigint(0)) -> createEmpty(operator);
      // PostgreSQL would apply WITH TIES to its index scan for min or max, and fail with 21000.
      case Limit(var input, var order, var offset, var count, boolean hasTies)
          when hasTies && Constraints.isUnique(input, Set.of()) ->
          simplifyOperator(new Limit(input, order, offset, count, false));
      case Limit limit when limit.isBarrier() && isEmpty(limit.input()) -> createEmpty(operator);
      case Limit limit when limit.isBarrier() && !limit.order().isEmpty() ->
          Limit.createBarrier(new Sort(limit.input(), limit.order()));
      case Filter _, Project _, Sort _, Window _, DistinctOn _ ->
          isEmpty(Relations.listInputs(operator).getFirst()) ? createEmpty(operator) : operator;
      case Aggregate aggregate -> simplifyAggregate(aggregate);
      case Join join -> simplifyJoin(join);
      case SetOperation union when union.operator() == SetOperator.UNION_ALL ->
          simplifyUnion(union);
      default -> operator;
    };
  }

  /** Returns a projection that gives each of {@code columns} the value at the same position. */
  static Relation assignColumns(
      Relation input, List<Variable> columns, List<? extends Scalar> values) {
    return new Project(
        input,
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
            .toList(),
        false);
  }

  /** Appends {@code columns} with NULL in each row. */
  static Relation appendNulls(Relation input, List<Variable> columns) {
    return Relations.extend(
        input,
        columns.stream()
            .map(each -> new Assignment(each, new Constant(null, each.type())))
            .toList());
  }

  /** No source is left to evaluate the aggregates of PostGIS, which are NULL over no rows. */
  private static Relation removeSourceAggregates(Aggregate aggregate) {
    List<AggregateCall> keptCalls =
        aggregate.calls().stream().filter(call -> !call.routine().isSourceOnly()).toList();
    var kept =
        new Aggregate(aggregate.input(), aggregate.keys(), aggregate.groupingSets(), keptCalls);
    return assignColumns(
        kept,
        aggregate.columns(),
        aggregate.columns().stream()
            .<Scalar>map(
                each -> kept.columns().contains(each) ? each : new Constant(null, each.type()))
            .toList());
  }

  private static Relation simplifyAggregate(Aggregate aggregate) {
    if (isEmpty(aggregate.input())
        && !aggregate.keys().isEmpty()
        && aggregate.groupingSets().isEmpty()) {
      return createEmpty(aggregate);
    }
    if (isEmpty(aggregate.input())
        && aggregate.calls().stream().anyMatch(call -> call.routine().isSourceOnly())) {
      return removeSourceAggregates(aggregate);
    }
    if (aggregate.calls().size() < 2) {
      return aggregate;
    }
    var placeholder = new Variable(-1, Types.UNKNOWN);
    Map<AggregateCall, Variable> variablesByCall = new HashMap<>();
    List<AggregateCall> calls = new ArrayList<>();
    List<Scalar> values = new ArrayList<>(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      boolean isVolatile =
          call.arguments().stream().anyMatch(Scalars::isVolatile)
              || (call.filter() != null && Scalars.isVolatile(call.filter()));
      Variable earlier =
          isVolatile
              ? null
              : variablesByCall.putIfAbsent(call.withVariable(placeholder), call.variable());
      if (earlier == null) {
        calls.add(call);
      }
      values.add(earlier == null ? call.variable() : earlier);
    }
    return calls.size() == aggregate.calls().size()
        ? aggregate
        : assignColumns(
            new Aggregate(aggregate.input(), aggregate.keys(), aggregate.groupingSets(), calls),
            aggregate.columns(),
            values);
  }

  private static Relation simplifyJoin(Join join) {
    Relation left = join.left();
    Relation right = join.right();
    JoinKind kind = join.kind();
    if (kind == JoinKind.FULL) {
      return isEmpty(left) || isEmpty(right)
          ? Relations.project(
              isEmpty(left)
                  ? appendNulls(right, left.columns())
                  : appendNulls(left, right.columns()),
              join.columns())
          : join;
    }
    if (isEmpty(left) || isEmpty(right) || Conditions.isNeverTrue(join.condition())) {
      return isEmpty(left) || kind == JoinKind.INNER || kind == JoinKind.SEMI
          ? createEmpty(join)
          : kind == JoinKind.ANTI ? left : appendNulls(left, right.columns());
    }
    if (kind == JoinKind.LEFT
        && join.condition().equals(Constant.TRUE)
        && Constraints.hasOneRow(right)) {
      return simplifyJoin(new Join(JoinKind.INNER, left, right, Constant.TRUE));
    }
    if (kind == JoinKind.INNER && right.equals(Values.SINGLE_ROW)) {
      return Relations.filter(left, Scalars.listConjuncts(join.condition()));
    }
    return kind == JoinKind.INNER && left.equals(Values.SINGLE_ROW)
        ? Relations.filter(right, Scalars.listConjuncts(join.condition()))
        : join;
  }

  private static Relation simplifyUnion(SetOperation union) {
    List<Relation> inputs = new ArrayList<>();
    for (Relation input : union.inputs()) {
      if (input instanceof SetOperation nested && nested.operator() == SetOperator.UNION_ALL) {
        inputs.addAll(nested.inputs());
      } else if (!isEmpty(input)) {
        inputs.add(input);
      }
    }
    return switch (inputs.size()) {
      case 0 -> createEmpty(union);
      case 1 -> assignColumns(inputs.getFirst(), union.columns(), inputs.getFirst().columns());
      default -> new SetOperation(SetOperator.UNION_ALL, inputs, union.columns());
    };
  }

  private static boolean isEmpty(Relation relation) {
    return relation instanceof Values values && values.rows().isEmpty();
  }

  private static Relation createEmpty(Relation relation) {
    return Values.createEmpty(relation.columns());
  }
}

package io.crosswind.server.engine;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Rewrites the operators that have no implementation of their own. */
final class OperatorLowering {
  private OperatorLowering() {}

  /** Keeps the rows whose row number among the rows with their keys is 1. */
  static Relation lowerDistinctOn(Relation.DistinctOn distinct, VariableAllocator allocator) {
    List<SortKey> order =
        distinct.order().stream().filter(key -> !distinct.keys().contains(key.variable())).toList();
    Relation numbered = numberRows(distinct.input(), distinct.keys(), order, allocator);
    return new Relation.Filter(
        numbered,
        new Scalar.Comparison(
            Scalar.Comparator.EQUAL, numbered.columns().getLast(), Scalar.Constant.ofBigint(1)));
  }

  /**
   * INTERSECT is a semi-join of the distinct rows, and EXCEPT an anti-join. With ALL, numbering
   * each row's duplicates makes them distinct.
   */
  static Relation lowerSetOperation(Relation.SetOperation operation, VariableAllocator allocator) {
    Relation.SetOperator operator = operation.operator();
    Relation left = renameColumns(operation.inputs().getFirst(), operation.columns());
    Relation right =
        renameColumns(
            operation.inputs().getLast(),
            operation.columns().stream()
                .map(column -> allocator.createVariable(column.type()))
                .toList());
    if (operator == Relation.SetOperator.INTERSECT_ALL
        || operator == Relation.SetOperator.EXCEPT_ALL) {
      left = numberRows(left, left.columns(), List.of(), allocator);
      right = numberRows(right, right.columns(), List.of(), allocator);
    } else {
      left = new Relation.Aggregate(left, left.columns(), List.of(), List.of());
    }
    List<Scalar> equalities = new ArrayList<>();
    for (int index = 0; index < left.columns().size(); index++) {
      equalities.add(
          new Scalar.Comparison(
              Scalar.Comparator.NOT_DISTINCT,
              left.columns().get(index),
              right.columns().get(index)));
    }
    boolean isIntersection =
        operator == Relation.SetOperator.INTERSECT
            || operator == Relation.SetOperator.INTERSECT_ALL;
    return new Relation.Join(
        isIntersection ? Relation.JoinKind.SEMI : Relation.JoinKind.ANTI,
        left,
        right,
        Scalars.conjoin(equalities));
  }

  private static Relation numberRows(
      Relation input, List<Variable> keys, List<SortKey> order, VariableAllocator allocator) {
    var call =
        new WindowCall(
            allocator.createVariable(ValueType.of("bigint")),
            Routine.ofFunction("row_number"),
            List.of(),
            null);
    return new Relation.Window(input, keys, order, WindowFrame.DEFAULT, List.of(call));
  }

  private static Relation renameColumns(Relation input, List<Variable> names) {
    return new Relation.Project(
        input,
        IntStream.range(0, names.size())
            .mapToObj(index -> new Assignment(names.get(index), input.columns().get(index)))
            .toList(),
        false);
  }
}

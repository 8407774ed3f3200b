package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subquery as the right input of a dependent join that yields one row for each outer row.
 *
 * @param value the subquery's result, over the columns of {@code right}
 */
record LateralForm(JoinKind kind, Relation right, Scalar value) {
  private static final Constant ONE = Constant.ofBigint(1);
  private static final Routine COUNT = Routine.ofFunction("count");

  /** Returns null for a subquery that has no such form. */
  static @Nullable LateralForm create(Subquery subquery, VariableAllocator allocator) {
    return switch (subquery.kind()) {
      case EXISTS -> {
        Variable count = allocator.createVariable(Types.BIGINT);
        Relation rows = SubqueryUnnester.removeRowCountOperators(subquery.relation());
        yield new LateralForm(
            JoinKind.INNER,
            aggregateRows(rows, AggregateCall.of(count, COUNT)),
            new Comparison(Comparator.GREATER_OR_EQUAL, count, ONE));
      }
      case SCALAR -> createForScalar(subquery.relation(), allocator);
      case ARRAY -> createForArray(subquery, allocator);
      case ANY, ALL, ROW -> null;
    };
  }

  private static LateralForm createForScalar(Relation rows, VariableAllocator allocator) {
    Variable column = rows.columns().getFirst();
    Relation core =
        rows instanceof Project project && !project.returnsSets() ? project.input() : rows;
    if (core instanceof Limit limit && limit.count().equals(ONE) && !limit.hasTies()) {
      return new LateralForm(JoinKind.LEFT, rows, column);
    }
    Variable count = allocator.createVariable(Types.BIGINT);
    Relation counted =
        new Window(
            rows,
            List.of(),
            List.of(),
            WindowFrame.DEFAULT,
            List.of(new WindowCall(count, COUNT, List.of(), null)));
    // A subquery of two rows raises PostgreSQL's own error, and only where the value is used.
    ValueType type = column.type();
    Scalar error =
        new Template(
            List.of("(SELECT ", " FROM (VALUES (1), (2)) r)"),
            List.of(column),
            List.of(COUNT),
            type);
    return new LateralForm(
        JoinKind.LEFT,
        new Limit(counted, List.of(), Limit.NO_OFFSET, ONE, false),
        new Case(
            List.of(new Comparison(Comparator.GREATER, count, ONE)), List.of(error, column), type));
  }

  private static @Nullable LateralForm createForArray(
      Subquery subquery, VariableAllocator allocator) {
    Relation rows = subquery.relation();
    Scalar element = rows.columns().getFirst();
    if (rows instanceof Project project && !project.returnsSets()) {
      element = project.assignments().getFirst().value();
      rows = project.input();
    }
    List<SortKey> order = List.of();
    if (rows instanceof Sort sort) {
      order = sort.order();
      rows = sort.input();
    } else if (rows instanceof Limit limit) {
      order = limit.order();
    }
    if (!Types.isOrderedScalar(element.type())
        || (order.isEmpty() && SubqueryUnnester.isOrdered(rows))) {
      return null;
    }
    ValueType type = subquery.type();
    Variable array = allocator.createVariable(type);
    var call =
        new AggregateCall(
            array,
            Routine.ofFunction("array_agg", "anynonarray"),
            List.of(element),
            false,
            order,
            false,
            null);
    return new LateralForm(
        JoinKind.INNER,
        aggregateRows(rows, call),
        new Coalesce(List.of(array, new Constant("{}", type)), type));
  }

  private static Relation aggregateRows(Relation rows, AggregateCall call) {
    return new Aggregate(rows, List.of(), List.of(), List.of(call));
  }
}

package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.WindowFrame.Bound;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one operator over the same inputs.
 *
 * @param variableMapper applies to the variables that are not inside an expression
 */
record OperatorMapper(UnaryOperator<Scalar> scalarMapper, UnaryOperator<Variable> variableMapper) {
  Relation mapOperator(Relation relation) {
    return switch (relation) {
      case Scan old ->
          new Scan(
              old.table(),
              old.columnNames(),
              mapVariables(old.columns()),
              old.partitionIndexes(),
              old.isOnly(),
              (Template) mapOptional(old.sample()),
              old.isVolatile());
      case Values(var columns, var rows) ->
          new Values(mapVariables(columns), Scalars.mapList(rows, this::mapScalars));
      case TableFunction(var columns, var item) ->
          new TableFunction(mapVariables(columns), (Template) scalarMapper.apply(item));
      case Input(int index, var columns) -> new Input(index, mapVariables(columns));
      case Filter(var input, var condition) -> new Filter(input, scalarMapper.apply(condition));
      case Project(var input, var assignments, boolean returnsSets) ->
          new Project(input, Scalars.mapList(assignments, this::mapAssignment), returnsSets);
      case Join(var kind, var left, var right, var condition) ->
          new Join(kind, left, right, scalarMapper.apply(condition));
      case Aggregate(var input, var keys, var sets, var calls) ->
          new Aggregate(
              input,
              mapVariables(keys),
              Scalars.mapList(sets, this::mapVariables),
              Scalars.mapList(calls, this::mapAggregateCall));
      case Window(var input, var keys, var order, var frame, var calls) ->
          new Window(
              input,
              mapVariables(keys),
              mapOrder(order),
              mapFrame(frame),
              Scalars.mapList(calls, this::mapWindowCall));
      case DistinctOn(var input, var keys, var order) ->
          new DistinctOn(input, mapVariables(keys), mapOrder(order));
      case Sort(var input, var order) -> new Sort(input, mapOrder(order));
      case Limit(var input, var order, var offset, var count, boolean hasTies) ->
          new Limit(
              input,
              mapOrder(order),
              scalarMapper.apply(offset),
              scalarMapper.apply(count),
              hasTies);
      case SetOperation(var operator, var inputs, var columns) ->
          new SetOperation(operator, inputs, mapVariables(columns));
      case With with -> with;
      case CommonTableScan(int id, var columns) -> new CommonTableScan(id, mapVariables(columns));
      case Recursion(int id, var base, var step, boolean isDistinct, var columns) ->
          new Recursion(id, base, step, isDistinct, mapVariables(columns));
    };
  }

  private Assignment mapAssignment(Assignment old) {
    return new Assignment(variableMapper.apply(old.variable()), scalarMapper.apply(old.value()));
  }

  private AggregateCall mapAggregateCall(AggregateCall old) {
    return new AggregateCall(
        variableMapper.apply(old.variable()),
        old.routine(),
        mapScalars(old.arguments()),
        old.isDistinct(),
        mapOrder(old.order()),
        old.isWithinGroup(),
        mapOptional(old.filter()));
  }

  private WindowCall mapWindowCall(WindowCall old) {
    return new WindowCall(
        variableMapper.apply(old.variable()),
        old.routine(),
        mapScalars(old.arguments()),
        mapOptional(old.filter()),
        old.frame() == null ? null : mapFrame(old.frame()));
  }

  private WindowFrame mapFrame(WindowFrame frame) {
    return new WindowFrame(
        frame.unit(), mapBound(frame.start()), mapBound(frame.end()), frame.exclusion());
  }

  private Bound mapBound(Bound bound) {
    return new Bound(bound.kind(), mapOptional(bound.offset()));
  }

  private List<SortKey> mapOrder(List<SortKey> order) {
    return Scalars.mapList(
        order,
        key ->
            new SortKey(
                variableMapper.apply(key.variable()), key.isDescending(), key.areNullsFirst()));
  }

  private List<Variable> mapVariables(List<Variable> variables) {
    return Scalars.mapList(variables, variableMapper);
  }

  private List<Scalar> mapScalars(List<Scalar> scalars) {
    return Scalars.mapList(scalars, scalarMapper);
  }

  private @Nullable Scalar mapOptional(@Nullable Scalar scalar) {
    return scalar == null ? null : scalarMapper.apply(scalar);
  }
}

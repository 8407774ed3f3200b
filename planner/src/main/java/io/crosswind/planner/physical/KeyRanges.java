package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges overlapping key ranges at run time. PostgreSQL adds up the selectivities of the operands
 * of an OR, so it scans a whole table for 30 equal ranges of 3% each. See
 * journal/planner-real-size.md.
 */
final class KeyRanges {
  private static final WindowFrame PRECEDING_ROWS =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowFrame.Bound(WindowFrame.BoundKind.PRECEDING, Constant.ofBigint(1)),
          WindowFrame.Exclusion.NO_OTHERS);

  private KeyRanges() {}

  /** Returns the minimum of {@code value}, or its maximum if {@code isUpper}. */
  static AggregateCall createExtremum(VariableAllocator allocator, Scalar value, boolean isUpper) {
    ValueType type = Types.removeModifier(value.type());
    return AggregateCall.of(
        allocator.createVariable(type),
        Routine.ofFunction(isUpper ? "max" : "min", type.name()),
        value);
  }

  /**
   * Returns, at each of {@code nodes}, at most as many rows as {@code ranges} has. Each is the
   * envelope of a group of ranges, so no grouping loses a value. For one inclusive lower and upper
   * bound, it adds no value either.
   *
   * @param extrema the calls of {@link #createExtremum} that define the columns of {@code ranges}
   */
  static Dataset mergeRanges(
      PlanBuilder builder, Dataset ranges, List<AggregateCall> extrema, List<String> nodes) {
    VariableAllocator allocator = builder.query.allocator;
    Dataflow dataflow = builder.dataflow;
    Variable lower = findBound(extrema, false);
    Variable upper = findBound(extrema, true);
    List<AggregateCall> envelope =
        extrema.stream()
            .map(each -> createExtremum(allocator, each.variable(), isUpper(each)))
            .toList();
    List<Variable> groupKeys = new ArrayList<>();
    List<Function<Relation, Relation>> steps = new ArrayList<>();
    if (lower != null && upper != null) {
      List<SortKey> order = List.of(new SortKey(lower, false, false));
      WindowCall previousUpper = createMaximum(allocator, upper);
      var start =
          new Case(
              List.of(new Comparison(Comparator.LESS_OR_EQUAL, lower, previousUpper.variable())),
              List.of(new Constant(null, lower.type()), lower),
              lower.type());
      WindowCall groupStart = createMaximum(allocator, start);
      steps.add(
          input -> new Window(input, List.of(), order, PRECEDING_ROWS, List.of(previousUpper)));
      steps.add(
          input -> new Window(input, List.of(), order, WindowFrame.DEFAULT, List.of(groupStart)));
      groupKeys.add(groupStart.variable());
    }
    steps.add(input -> new Aggregate(input, groupKeys, List.of(), envelope));
    if (!groupKeys.isEmpty()) {
      List<Variable> bounds = envelope.stream().map(AggregateCall::variable).toList();
      steps.add(input -> Relations.project(input, bounds));
    }

    List<Placement> placements =
        nodes.stream().map(node -> Placement.ofNode(node, 1.0 / nodes.size())).toList();
    Dataset merged = ranges;
    Routing routing = Routing.ALL;
    for (Function<Relation, Relation> step : steps) {
      merged =
          dataflow.evaluate(
              step.apply(Dataflow.createPlaceholder(merged)),
              List.of(new Dataflow.Read(merged, routing)),
              placements,
              false);
      routing = Routing.SAME_INDEX;
    }
    return merged;
  }

  /** Returns whether {@link #mergeRanges} can compare the bounds of {@code extrema}. */
  static boolean canMerge(List<AggregateCall> extrema) {
    Variable lower = findBound(extrema, false);
    Variable upper = findBound(extrema, true);
    return lower == null || upper == null || lower.type().equals(upper.type());
  }

  private static @Nullable Variable findBound(List<AggregateCall> extrema, boolean isUpper) {
    return extrema.stream()
        .filter(each -> isUpper(each) == isUpper)
        .map(AggregateCall::variable)
        .findFirst()
        .orElse(null);
  }

  private static boolean isUpper(AggregateCall extremum) {
    return extremum.routine().name().equals("max");
  }

  private static WindowCall createMaximum(VariableAllocator allocator, Scalar value) {
    AggregateCall call = createExtremum(allocator, value, true);
    return new WindowCall(call.variable(), call.routine(), call.arguments(), null);
  }
}

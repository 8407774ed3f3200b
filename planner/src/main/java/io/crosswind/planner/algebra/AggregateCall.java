package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate, or {@code GROUPING}, that defines {@code variable}.
 *
 * @param arguments empty for {@code count(*)}; the direct arguments if {@code isWithinGroup}
 * @param order ORDER BY or WITHIN GROUP
 * @param filter the arguments are evaluated only for the rows that pass it
 */
public record AggregateCall(
    Variable variable,
    Routine routine,
    List<Scalar> arguments,
    boolean isDistinct,
    List<SortKey> order,
    boolean isWithinGroup,
    @Nullable Scalar filter) {
  public AggregateCall withOrder(List<SortKey> newOrder) {
    return new AggregateCall(
        variable, routine, arguments, isDistinct, newOrder, isWithinGroup, filter);
  }

  public AggregateCall withVariable(Variable newVariable) {
    return new AggregateCall(
        newVariable, routine, arguments, isDistinct, order, isWithinGroup, filter);
  }

  public static AggregateCall of(Variable variable, Routine routine, Scalar... arguments) {
    return new AggregateCall(variable, routine, List.of(arguments), false, List.of(), false, null);
  }
}

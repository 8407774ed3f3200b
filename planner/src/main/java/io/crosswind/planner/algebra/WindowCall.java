package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window function or a windowed aggregate that defines {@code variable}.
 *
 * @param frame null for the frame of the call's {@link Relation.Window}
 */
public record WindowCall(
    Variable variable,
    Routine routine,
    List<Scalar> arguments,
    @Nullable Scalar filter,
    @Nullable WindowFrame frame) {
  public WindowCall(
      Variable variable, Routine routine, List<Scalar> arguments, @Nullable Scalar filter) {
    this(variable, routine, arguments, filter, null);
  }
}

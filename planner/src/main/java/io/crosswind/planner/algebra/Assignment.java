package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;

/** An output column of a projection. It passes a column on if {@code value} is {@code variable}. */
public record Assignment(Variable variable, Scalar value) {
  public static Assignment ofIdentity(Variable variable) {
    return new Assignment(variable, variable);
  }

  public boolean isIdentity() {
    return variable.equals(value);
  }
}

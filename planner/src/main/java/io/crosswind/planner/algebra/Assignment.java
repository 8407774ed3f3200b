package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;

/** An output column of a projection. It passes a column on if {@code value} is {@code variable}. */
public record Assignment(Variable variable, Scalar value) {}

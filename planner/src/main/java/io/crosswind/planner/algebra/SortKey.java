package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;

/** An order by the default B-tree class of the variable's type, under its collation. */
public record SortKey(Variable variable, boolean isDescending, boolean areNullsFirst) {}

package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window function or a windowed aggregate that defines {@code variable}. */
public record WindowCall(
    Variable variable, Routine routine, List<Scalar> arguments, @Nullable Scalar filter) {}

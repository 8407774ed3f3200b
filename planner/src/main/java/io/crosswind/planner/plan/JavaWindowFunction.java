package io.crosswind.planner.plan;

import io.crosswind.planner.algebra.Routine;
import java.util.Optional;
import java.util.stream.Stream;

/** The window functions that Java evaluates, apart from aggregates. */
public enum JavaWindowFunction {
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  PERCENT_RANK,
  CUME_DIST,
  NTILE,
  LAG,
  LEAD,
  FIRST_VALUE,
  LAST_VALUE;

  public static Optional<JavaWindowFunction> resolveRoutine(Routine routine) {
    return Stream.of(values())
        .filter(function -> function.name().equalsIgnoreCase(routine.name()))
        .findFirst();
  }
}

package io.crosswind.planner.plan;

import io.crosswind.planner.algebra.Routine;
import java.util.Locale;
import java.util.Optional;

/** The aggregates that Java evaluates. */
public enum JavaAggregate {
  COUNT,
  SUM,
  AVG,
  /** Also {@code bool_and} and {@code every}. */
  MIN,
  /** Also {@code bool_or}. */
  MAX,
  VAR_SAMP,
  VAR_POP,
  STDDEV_SAMP,
  STDDEV_POP,
  PERCENTILE_CONT,
  PERCENTILE_DISC,
  GROUPING;

  public static Optional<JavaAggregate> resolveRoutine(Routine routine) {
    return Optional.ofNullable(
        switch (routine.extension() == null ? routine.name().toLowerCase(Locale.ROOT) : "") {
          case "count" -> COUNT;
          case "sum" -> SUM;
          case "avg" -> AVG;
          case "min", "bool_and", "every" -> MIN;
          case "max", "bool_or" -> MAX;
          case "percentile_cont" -> PERCENTILE_CONT;
          case "percentile_disc" -> PERCENTILE_DISC;
          case "var_samp", "variance" -> VAR_SAMP;
          case "var_pop" -> VAR_POP;
          case "stddev_samp", "stddev" -> STDDEV_SAMP;
          case "stddev_pop" -> STDDEV_POP;
          case "grouping" -> GROUPING;
          default -> null;
        });
  }
}

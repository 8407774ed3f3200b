package io.crosswind.planner.algebra;

import java.util.List;

/**
 * The identity of a function, operator, cast or aggregate.
 *
 * @param name the function's name or the operator's symbol, unquoted; empty for a cast
 * @param implementation {@code pg_proc.proname} of the function that runs, such as {@code int4pl};
 *     empty for a cast without a function
 * @param argumentTypes the declared argument types, without modifiers
 * @param isStrict whether a NULL argument makes the result NULL
 */
public record Routine(
    Syntax syntax,
    String name,
    String implementation,
    List<String> argumentTypes,
    Volatility volatility,
    boolean isStrict) {
  public enum Syntax {
    FUNCTION,
    OPERATOR,
    CAST
  }

  /** Returns an immutable, strict built-in function or aggregate. */
  public static Routine ofFunction(String name, String... argumentTypes) {
    return new Routine(
        Syntax.FUNCTION, name, name, List.of(argumentTypes), Volatility.IMMUTABLE, true);
  }
}

package io.crosswind.planner.schema;

import java.util.List;
import java.util.Optional;

/**
 * Answers questions about the meaning of SQL. The private PostgreSQL implements it, with a cache
 * keyed by the argument, so callers should pass text that is free of constants that vary.
 */
public interface SemanticResolver {
  /** Returns the type and collation of each output column of a SELECT over the logical schema. */
  List<ValueType> describeColumns(String selectSql);

  /** Returns the properties of all built-in functions named {@code name}, taken together. */
  Optional<FunctionProperties> findFunction(String name);

  /** Returns whether equality under a {@link ValueType#collation()} is byte equality. */
  boolean isDeterministicCollation(String collation);

  /** Ordered from least to most restrictive. */
  enum Volatility {
    IMMUTABLE,
    STABLE,
    VOLATILE
  }

  /** Each flag is true if it holds for any overload; {@code volatility} is the maximum. */
  record FunctionProperties(
      Volatility volatility, boolean isAggregate, boolean isWindow, boolean returnsSet) {}
}

package io.crosswind.planner.algebra;

/** PostgreSQL's volatility categories, from least to most restrictive. */
public enum Volatility {
  IMMUTABLE,
  STABLE,
  VOLATILE
}

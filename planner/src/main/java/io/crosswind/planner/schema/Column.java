package io.crosswind.planner.schema;

/** A table column. {@code name} is unquoted. */
public record Column(String name, ValueType type, boolean isNotNull, boolean isGenerated) {
  public Column(String name, ValueType type, boolean isNotNull) {
    this(name, type, isNotNull, false);
  }
}

package io.crosswind.planner.schema;

import org.jspecify.annotations.Nullable;

/**
 * The type of a column or expression.
 *
 * @param name the text of {@code format_type} with the type modifier, under {@code search_path =
 *     pg_catalog}: a built-in type is unqualified and every other type is schema-qualified
 * @param collation the quoted, qualified collation name; null for the database's default collation
 *     and for types that have none
 */
public record ValueType(String name, @Nullable String collation) {
  public static ValueType of(String name) {
    return new ValueType(name, null);
  }
}

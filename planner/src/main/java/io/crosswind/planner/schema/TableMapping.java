package io.crosswind.planner.schema;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the stored rows of a source table become those of a logical table. All SQL is the source's,
 * over the stored table's unqualified columns.
 *
 * @param expressions by logical column; a column that is stored under its name and type is absent
 * @param widenedIntegers by logical column, the stored column of a narrower integer type
 * @param guard a condition that is true for a row with a declared partition value, and raises an
 *     error for any other row; null if a constraint proves the values or none are declared
 */
public record TableMapping(
    Map<String, String> expressions, Map<String, String> widenedIntegers, @Nullable String guard) {
  public static final TableMapping IDENTITY = new TableMapping(Map.of(), Map.of(), null);
}

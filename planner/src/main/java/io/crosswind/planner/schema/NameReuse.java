package io.crosswind.planner.schema;

import org.jspecify.annotations.Nullable;

/**
 * A name behind a logical table that once belonged to another table or column of its source.
 *
 * @param column the logical column that reads the name; null if it is a table's name
 * @param formerOwnerId identifies that other table or column among all sources
 * @param description says which name has passed on, for an error message
 */
public record NameReuse(@Nullable String column, String formerOwnerId, String description) {}

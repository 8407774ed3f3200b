package io.crosswind.planner.schema;

/**
 * The properties of a source database that decide which expressions mean the same there.
 *
 * @param hasLogicalLocale whether its encoding and default collation are those of the logical
 *     schema
 */
public record SourceProfile(
    String name, int majorVersion, boolean hasLogicalLocale, String encoding) {}

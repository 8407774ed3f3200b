package io.crosswind.planner.schema;

/** An unquoted schema and table name. */
public record TableName(String schema, String name) {}

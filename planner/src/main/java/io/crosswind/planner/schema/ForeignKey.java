package io.crosswind.planner.schema;

import java.util.List;

/** A foreign key that clients see in the catalog. No plan relies on it. */
public record ForeignKey(
    String name,
    TableName table,
    List<String> columns,
    TableName referencedTable,
    List<String> referencedColumns) {}

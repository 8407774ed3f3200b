package io.crosswind.planner.schema;

/**
 * A source table with the definition that a plan assumes.
 *
 * @param definitionHash the source's hash of the table's kind, columns, types and primary key; 0,
 *     which matches no table, if it is unknown
 */
public record TableVersion(TableName name, long definitionHash) {}

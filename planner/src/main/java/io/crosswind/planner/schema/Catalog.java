package io.crosswind.planner.schema;

import io.crosswind.planner.error.QueryError;
import java.util.List;
import java.util.Map;

/**
 * One version of the logical schema: the configured tables in schema {@code public} and every
 * source table as {@code SOURCE.TABLE}.
 *
 * @param schemaVersion a hash of everything but statistics; equal on nodes with equal schemas
 * @param userTypes in dependency order
 * @param collationDefinitions CREATE COLLATION statements that columns and types depend on
 * @param unavailableTables why each configured table that is missing from {@code tables} is missing
 */
public record Catalog(
    long schemaVersion,
    DatabaseLocale locale,
    Map<TableName, LogicalTable> tables,
    Map<String, SourceProfile> sources,
    List<UserType> userTypes,
    List<String> collationDefinitions,
    Map<TableName, QueryError> unavailableTables) {}

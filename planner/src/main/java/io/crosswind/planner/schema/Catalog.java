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
    Map<TableName, QueryError> unavailableTables) {

  /** Returns the definitions that this catalog assumes for tables that {@code source} has. */
  public List<TableVersion> listTableVersions(String source, List<TableName> namesAtSource) {
    return namesAtSource.stream()
        .distinct()
        .map(name -> new TableVersion(name, findDefinitionHash(source, name)))
        .toList();
  }

  private long findDefinitionHash(String source, TableName name) {
    for (String alias : List.of(name.name(), name.schema() + "." + name.name())) {
      LogicalTable table = tables.get(new TableName(source, alias));
      if (table != null && table.partitions().getFirst().table().name().equals(name)) {
        return table.partitions().getFirst().table().definitionHash();
      }
    }
    return 0;
  }
}

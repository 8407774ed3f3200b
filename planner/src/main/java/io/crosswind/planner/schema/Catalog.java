package io.crosswind.planner.schema;

import io.crosswind.planner.error.QueryError;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One version of the logical schema: the configured tables in schema {@code public} and every
 * source table as {@code SOURCE.TABLE}.
 *
 * @param schemaVersion a hash of everything but statistics; equal on nodes with equal schemas
 * @param userTypes in dependency order
 * @param collationDefinitions CREATE COLLATION statements that columns and types depend on
 * @param unavailableTables why each configured table that is missing from {@code tables} is missing
 * @param localProfile the private PostgreSQL that analyzes queries against this catalog; null
 *     before one holds it
 * @param pendingImports what the sources that have never been imported can still change
 * @param viewColumns the columns of the views in the private PostgreSQL that holds this catalog
 * @param nameReuses by logical table; one without any is absent
 */
public record Catalog(
    long schemaVersion,
    DatabaseLocale locale,
    Map<TableName, LogicalTable> tables,
    Map<String, SourceProfile> sources,
    List<UserType> userTypes,
    List<String> collationDefinitions,
    Map<TableName, QueryError> unavailableTables,
    @Nullable SourceProfile localProfile,
    PendingImports pendingImports,
    Map<TableName, List<Column>> viewColumns,
    List<ForeignKey> foreignKeys,
    Map<TableName, List<NameReuse>> nameReuses) {
  private static final Set<String> BYTE_ORDER_COLLATIONS = Set.of("C", "POSIX", "ucs_basic");

  /** Creates a catalog without views. */
  public Catalog(
      long schemaVersion,
      DatabaseLocale locale,
      Map<TableName, LogicalTable> tables,
      Map<String, SourceProfile> sources,
      List<UserType> userTypes,
      List<String> collationDefinitions,
      Map<TableName, QueryError> unavailableTables,
      @Nullable SourceProfile localProfile,
      PendingImports pendingImports) {
    this(
        schemaVersion,
        locale,
        tables,
        sources,
        userTypes,
        collationDefinitions,
        unavailableTables,
        localProfile,
        pendingImports,
        Map.of(),
        List.of(),
        Map.of());
  }

  /** Creates a catalog that no private PostgreSQL holds yet. */
  public Catalog(
      long schemaVersion,
      DatabaseLocale locale,
      Map<TableName, LogicalTable> tables,
      Map<String, SourceProfile> sources,
      List<UserType> userTypes,
      List<String> collationDefinitions,
      Map<TableName, QueryError> unavailableTables) {
    this(
        schemaVersion,
        locale,
        tables,
        sources,
        userTypes,
        collationDefinitions,
        unavailableTables,
        null,
        PendingImports.NONE);
  }

  /** Returns a copy with {@code newTables} and the same {@code schemaVersion}. */
  public Catalog withTables(Map<TableName, LogicalTable> newTables) {
    return new Catalog(
        schemaVersion,
        locale,
        newTables,
        sources,
        userTypes,
        collationDefinitions,
        unavailableTables,
        localProfile,
        pendingImports,
        viewColumns,
        foreignKeys,
        nameReuses);
  }

  public Catalog withViewColumns(Map<TableName, List<Column>> newViewColumns) {
    return new Catalog(
        schemaVersion,
        locale,
        tables,
        sources,
        userTypes,
        collationDefinitions,
        unavailableTables,
        localProfile,
        pendingImports,
        newViewColumns,
        foreignKeys,
        nameReuses);
  }

  public Catalog withForeignKeys(List<ForeignKey> newForeignKeys) {
    return new Catalog(
        schemaVersion,
        locale,
        tables,
        sources,
        userTypes,
        collationDefinitions,
        unavailableTables,
        localProfile,
        pendingImports,
        viewColumns,
        newForeignKeys,
        nameReuses);
  }

  public Catalog withNameReuses(Map<TableName, List<NameReuse>> newNameReuses) {
    return new Catalog(
        schemaVersion,
        locale,
        tables,
        sources,
        userTypes,
        collationDefinitions,
        unavailableTables,
        localProfile,
        pendingImports,
        viewColumns,
        foreignKeys,
        newNameReuses);
  }

  /** Returns the definitions that this catalog assumes for tables that {@code source} has. */
  public List<TableVersion> listTableVersions(String source, List<TableName> namesAtSource) {
    return namesAtSource.stream().distinct().map(name -> getTableVersion(source, name)).toList();
  }

  /** Returns whether {@code source} has the private PostgreSQL's major version. */
  public boolean hasSameMajorVersion(String source) {
    SourceProfile profile = sources.get(source);
    return profile != null
        && (localProfile == null || profile.majorVersion() == localProfile.majorVersion());
  }

  /**
   * Returns whether a column with {@code collation} compares and changes case at {@code source} as
   * in the private PostgreSQL.
   *
   * @param collation see {@link ValueType#collation}
   */
  public boolean hasSameCollation(String source, @Nullable String collation) {
    SourceProfile profile = sources.get(source);
    if (profile == null || collation == null) {
      return profile != null && profile.hasLogicalLocale();
    }
    String name = collation.replace("\"", "").replace("pg_catalog.", "");
    if (!profile.encoding().equals("UTF8")) {
      return false;
    }
    if (localProfile == null || BYTE_ORDER_COLLATIONS.contains(name)) {
      return true;
    }
    String definition =
        collationDefinitions.stream()
            .filter(each -> each.replace("\"", "").startsWith("CREATE COLLATION " + name + " ("))
            .findFirst()
            .orElse("");
    ServerEnvironment local = localProfile.environment();
    if (name.endsWith("-x-icu")
        || name.equals("unicode")
        || definition.contains("PROVIDER = icu")) {
      return profile.environment().icuVersion().equals(local.icuVersion());
    }
    return (name.startsWith("pg_") || definition.contains("PROVIDER = builtin"))
        ? hasSameMajorVersion(source)
        : profile.environment().libcVersion().equals(local.libcVersion());
  }

  private TableVersion getTableVersion(String source, TableName name) {
    for (String alias : List.of(name.name(), name.schema() + "." + name.name())) {
      LogicalTable table = tables.get(new TableName(source, alias));
      if (table != null && table.partitions().getFirst().table().name().equals(name)) {
        SourceTable found = table.partitions().getFirst().table();
        return new TableVersion(name, found.definitionHash(), found.traits());
      }
    }
    return new TableVersion(name, 0);
  }
}

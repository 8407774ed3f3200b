package io.crosswind.server.catalog;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.query.CatalogPolicies;
import io.crosswind.server.source.PartitionProof;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes a statement verify that the {@link PolicyAliases} still hold. A parent's definition omits
 * most of its children, so only that of a restricted table shows that it has been attached.
 */
public final class PolicyProofs {
  private PolicyProofs() {}

  /**
   * Returns {@code proofsBySource} with the definitions of the tables with policies, at each
   * PostgreSQL source where {@code tables} have a parent table or a view without a policy.
   */
  public static Map<String, List<PartitionProof>> addProofs(
      Map<String, List<PartitionProof>> proofsBySource,
      Catalog catalog,
      Set<TableName> tables,
      ClusterConfig config) {
    if (config.policies().isEmpty()) {
      return proofsBySource;
    }
    List<TableName> restrictedNames =
        config.policies().stream()
            .map(policy -> new TableName("public", policy.table()))
            .distinct()
            .toList();
    Set<String> sources =
        streamStoredTables(catalog, tables.stream().filter(name -> !restrictedNames.contains(name)))
            .filter(stored ->
                stored.traits().isPartitioned()
                    || stored.traits().isInheritanceParent()
                    || stored.traits().isView())
            .map(SourceTable::source)
            .filter(source ->
                Objects.requireNonNull(catalog.sources().get(source)).environment().dialect()
                    == SqlDialect.POSTGRESQL)
            .collect(Collectors.toSet());
    if (sources.isEmpty()) {
      return proofsBySource;
    }
    Map<String, List<PartitionProof>> result = new HashMap<>(proofsBySource);
    // Two sources can name one database.
    Map<String, List<TableName>> namesByAddress =
        streamStoredTables(catalog, restrictedNames.stream())
            .collect(
                Collectors.groupingBy(
                    stored -> getAddress(catalog, stored.source()),
                    Collectors.mapping(SourceTable::name, Collectors.toList())));
    for (String source : sources) {
      List<TableName> names = namesByAddress.getOrDefault(getAddress(catalog, source), List.of());
      result.put(
          source,
          Stream.concat(
                  result.getOrDefault(source, List.of()).stream(),
                  catalog.listTableVersions(source, names).stream()
                      .filter(version -> version.definitionHash() != 0)
                      .map(version -> new PartitionProof(version, List.of(), 0)))
              .distinct()
              .toList());
    }
    return result;
  }

  private static String getAddress(Catalog catalog, String source) {
    SourceProfile profile = catalog.sources().get(source);
    return profile == null ? source : profile.identity().address();
  }

  private static Stream<SourceTable> streamStoredTables(Catalog catalog, Stream<TableName> names) {
    return names
        .map(catalog.tables()::get)
        .filter(Objects::nonNull)
        .flatMap(table -> CatalogPolicies.listStoredTables(table).stream());
  }
}

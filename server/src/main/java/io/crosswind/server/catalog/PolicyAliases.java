package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PolicyConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.query.CatalogPolicies;
import io.crosswind.server.source.SourceSchema;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the other names of the stored rows that policies restrict. See
 * journal/security-policies.md.
 */
final class PolicyAliases {
  /** Stands for every table of a database. */
  private static final long ANY_OID = 0;

  private final ClusterConfig fileConfig;
  private final CatalogInputs inputs;
  private final Catalog catalog;

  /** By source and name at the source, {@link SourceSchema.TableOid#originOids}. */
  private final Table<String, TableName, List<Long>> originOids = HashBasedTable.create();

  /** The tables with policies. Two sources can name one database, so the keys are addresses. */
  private final SetMultimap<Origin, String> tablesByOrigin = HashMultimap.create();

  private final SetMultimap<String, String> tablesByAddress = HashMultimap.create();
  private final SetMultimap<String, String> missingTablesByAddress = HashMultimap.create();

  private final Map<TableName, SetMultimap<String, String>> formerColumnNames = new HashMap<>();

  /** The sources that have each table. */
  private final SetMultimap<TableIdentity, String> sourcesByTable = HashMultimap.create();

  private record Origin(String address, long oid) {}

  /**
   * Equal for all names of one server, and for its standbys. It needs no privilege to read. A MySQL
   * table's OID follows from its name.
   */
  private record TableIdentity(String database, TableName name, long oid) {}

  private PolicyAliases(ClusterConfig fileConfig, CatalogInputs inputs, Catalog catalog) {
    this.fileConfig = fileConfig;
    this.inputs = inputs;
    this.catalog = catalog;
  }

  /** {@code inputs} must be those of {@code fileConfig} and {@code catalog}. */
  static CatalogPolicies describePolicies(
      ClusterConfig fileConfig, CatalogInputs inputs, Catalog catalog) {
    return fileConfig.policies().isEmpty()
        ? CatalogPolicies.createEmpty(catalog.tables())
        : new PolicyAliases(fileConfig, inputs, catalog).findAliases();
  }

  private CatalogPolicies findAliases() {
    inputs
        .states()
        .forEach((source, state) -> {
          if (state.schema() != null) {
            state
                .schema()
                .tableOids()
                .forEach(id -> {
                  originOids.put(source, id.name(), id.originOids());
                  sourcesByTable.put(identifyTable(source, id), source);
                });
          }
        });
    Set<String> restrictedNames =
        fileConfig.policies().stream().map(PolicyConfig::table).collect(Collectors.toSet());
    restrictedNames.forEach(this::addOrigins);
    Set<String> listedNames =
        fileConfig.tables().stream().map(TableConfig::name).collect(Collectors.toSet());
    SetMultimap<TableName, String> aliases = HashMultimap.create();
    SetMultimap<TableName, String> missingTables = HashMultimap.create();
    catalog
        .tables()
        .forEach((name, table) -> {
          boolean isLogical = name.schema().equals("public");
          for (SourceTable stored : CatalogPolicies.listStoredTables(table)) {
            Set<String> missingNames = missingTablesByAddress.get(getAddress(stored.source()));
            if (!isLogical) {
              aliases.putAll(name, missingNames);
            } else if (!listedNames.contains(name.name())) {
              missingTables.putAll(name, missingNames);
            }
            if (!isLogical || !restrictedNames.contains(name.name())) {
              aliases.putAll(name, listOverlappingTables(stored));
            }
          }
        });
    return new CatalogPolicies(
        fileConfig.policies(), catalog.tables(), aliases, missingTables, formerColumnNames);
  }

  /** A name without an entry may belong to any entry with {@code all_tables}. */
  private List<TableConfig.Partition> listPartitions(String name) {
    return inputs.config().tables().stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .map(TableConfig::partitions)
        .orElseGet(() ->
            fileConfig.allTables().stream()
                .flatMap(entry -> entry.createTable(name).partitions().stream())
                .toList());
  }

  private void addOrigins(String name) {
    Set<TableIdentity> identities = new HashSet<>();
    for (TableConfig.Partition partition : listPartitions(name)) {
      SourceState state = inputs.states().get(partition.source());
      if (state != null && state.schema() != null) {
        TableName storedName = state.bindings().findTableName(partition).orElse(null);
        addOrigins(name, partition.source(), storedName);
        SourceSchema schema = state.schema();
        schema.tableOids().stream()
            .filter(id -> id.name().equals(storedName))
            .forEach(id -> {
              identities.add(identifyTable(partition.source(), id));
              listColumnRenames(schema, id).forEach(rename -> addRename(name, partition, rename));
            });
      }
    }
    identities.forEach(identity ->
        sourcesByTable.get(identity).forEach(source -> addOrigins(name, source, identity.name())));
  }

  /** A view that is defined anew may show its tables' renamed columns under their new names. */
  private static Stream<SourceSchema.ColumnRename> listColumnRenames(
      SourceSchema schema, SourceSchema.TableOid id) {
    return Stream.concat(
        schema.tableOids().stream()
            .filter(each -> each.oid() == id.oid() || id.originOids().contains(each.oid()))
            .flatMap(each -> each.columnRenames().stream()),
        schema.nameHistory().columnRenames().stream()
            .filter(each -> each.table().equals(id.name()))
            .map(SourceSchema.PossibleColumnRename::rename));
  }

  private void addRename(
      String name, TableConfig.Partition partition, SourceSchema.ColumnRename rename) {
    SetMultimap<String, String> formerNames =
        formerColumnNames.computeIfAbsent(
            new TableName("public", name), _ -> HashMultimap.create());
    listLogicalNames(partition, rename.name())
        .forEach(
            column -> formerNames.putAll(column, listLogicalNames(partition, rename.formerName())));
  }

  /**
   * Returns the names of the logical columns that may read the stored column {@code storedName}.
   */
  private static Set<String> listLogicalNames(TableConfig.Partition partition, String storedName) {
    Predicate<String> readsColumn =
        sql ->
            SqlLexer.tokenizeSql(sql).stream()
                .anyMatch(token -> token.isIdentifier() && token.value().equals(storedName));
    Set<String> names = new HashSet<>(Set.of(storedName));
    names.addAll(Maps.filterValues(partition.columns(), readsColumn::test).keySet());
    names.addAll(
        Maps.filterValues(partition.candidateColumns(), each -> each.stream().anyMatch(readsColumn))
            .keySet());
    return names;
  }

  private TableIdentity identifyTable(String source, SourceSchema.TableOid id) {
    String database =
        fileConfig
            .findSource(source)
            .map(found -> found.servers().getFirst().url().database())
            .orElse("");
    return new TableIdentity(database, id.name(), id.oid());
  }

  /** {@code source} must have been imported. */
  private void addOrigins(String name, String source, @Nullable TableName storedName) {
    SourceSchema schema = requireNonNull(requireNonNull(inputs.states().get(source)).schema());
    String address = getAddress(source);
    tablesByAddress.put(address, name);
    Map<TableName, List<Long>> sourceOids = originOids.row(source);
    for (SourceSchema.TableOid id : schema.tableOids()) {
      if (storedName != null && id.formerNames().contains(storedName)) {
        tablesByOrigin.put(new Origin(address, id.oid()), name);
        id.originOids().forEach(oid -> tablesByOrigin.put(new Origin(address, oid), name));
      }
    }
    List<Long> storedOids =
        storedName == null ? List.of() : sourceOids.getOrDefault(storedName, List.of());
    Set<TableName> originNames =
        schema.tableOids().stream()
            .filter(id -> storedOids.contains(id.oid()))
            .map(SourceSchema.TableOid::name)
            .collect(Collectors.toSet());
    schema.nameHistory().tableRenames().stream()
        .filter(rename ->
            rename.formerName().equals(storedName) || originNames.contains(rename.formerName()))
        .flatMap(rename -> sourceOids.getOrDefault(rename.name(), List.of()).stream())
        .forEach(oid -> tablesByOrigin.put(new Origin(address, oid), name));
    listTwins(schema, storedName)
        .flatMap(twin -> sourceOids.getOrDefault(twin, List.of()).stream())
        .forEach(oid -> tablesByOrigin.put(new Origin(address, oid), name));
    List<Long> oids = storedName == null ? null : sourceOids.get(storedName);
    if (oids == null) {
      missingTablesByAddress.put(address, name);
      return;
    }
    // A child can have a second parent, which then has its rows too.
    Stream.concat(
            Stream.of(oids),
            schema.childTables().stream()
                .map(child -> sourceOids.getOrDefault(child, List.of()))
                .filter(childOids -> !Collections.disjoint(childOids, oids)))
        .flatMap(List::stream)
        .forEach(oid -> tablesByOrigin.put(new Origin(address, oid), name));
    if (oids.isEmpty()) {
      tablesByOrigin.put(new Origin(address, ANY_OID), name);
    }
  }

  /** No import notices a swap of two MySQL tables that have the same column names. */
  private static Stream<TableName> listTwins(SourceSchema schema, @Nullable TableName storedName) {
    if (schema.environment().dialect() == SqlDialect.POSTGRESQL) {
      return Stream.of();
    }
    return schema.tables().stream()
        .filter(table -> table.name().equals(storedName))
        .map(table -> PossibleRenames.collectNames(table.columns()))
        .flatMap(names ->
            schema.tables().stream()
                .filter(table ->
                    table.columns().size() == names.size()
                        && names.equals(PossibleRenames.collectNames(table.columns()))))
        .map(SourceTable::name);
  }

  private Set<String> listOverlappingTables(SourceTable stored) {
    String address = getAddress(stored.source());
    List<Long> oids = originOids.row(stored.source()).getOrDefault(stored.name(), List.of());
    return oids.isEmpty()
        ? tablesByAddress.get(address)
        : Stream.concat(oids.stream(), Stream.of(ANY_OID))
            .flatMap(oid -> tablesByOrigin.get(new Origin(address, oid)).stream())
            .collect(Collectors.toSet());
  }

  private String getAddress(String source) {
    SourceProfile profile = catalog.sources().get(source);
    return profile == null ? source : profile.identity().address();
  }
}

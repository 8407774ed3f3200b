package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceErrors;
import io.crosswind.server.source.SourceSchema;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Connects to each configured server directly, and reports what a cluster would find there. */
public final class SourceChecker {
  private static final int MAX_CONCURRENT_SERVER_COUNT = 32;

  private final SourceDriver driver;

  private record Inspection(ServerConfig server, SourceState state, List<String> warnings) {}

  public SourceChecker(SourceDriver driver) {
    this.driver = driver;
  }

  /** Prints one report for each server and configured table; returns whether none has an error. */
  public boolean checkSources(ClusterConfig config, PrintWriter output) {
    Map<String, Inspection> inspections = inspectServers(config);
    Map<String, SourceState> states = new HashMap<>();
    config
        .sources()
        .forEach(source ->
            states.put(source.name(), requireNonNull(inspections.get(source.name())).state()));
    Catalog catalog = CatalogMerger.mergeCatalog(config, states);
    boolean isValid = true;
    for (Inspection inspection : inspections.values()) {
      isValid &=
          reportServer(
              inspection,
              requireNonNull(states.get(inspection.server().source())),
              catalog,
              output);
    }
    for (TableConfig table : config.tables()) {
      isValid &= reportTable(new TableName("public", table.name()), catalog, output);
    }
    output.flush();
    return isValid;
  }

  /** Returns the names of each source's tables. Throws if a source cannot be read. */
  public Map<String, List<String>> listTables(ClusterConfig config) {
    Map<String, List<String>> tables = new LinkedHashMap<>();
    inspectServers(config)
        .forEach((name, inspection) -> {
          SourceSchema schema = inspection.state().schema();
          if (schema == null) {
            throw new QueryException(requireNonNull(inspection.state().error()));
          }
          if (!inspection.server().isReplica()) {
            tables.put(name, List.copyOf(TableAliases.mapAliases(schema).keySet()));
          }
        });
    return tables;
  }

  private Map<String, Inspection> inspectServers(ClusterConfig config) {
    Map<String, Inspection> inspections = new LinkedHashMap<>();
    config.listServers().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_SERVER_COUNT, server -> inspectServer(config, server)))
        .forEach(inspection -> inspections.put(inspection.server().name(), inspection));
    return inspections;
  }

  private Inspection inspectServer(ClusterConfig config, ServerConfig server) {
    try {
      return driver.inspectServer(
          server,
          config.security(),
          reader -> {
            SourceSchema schema = reader.importSchema();
            List<PartitionCheck> checks = new ArrayList<>();
            for (PartitionDeclaration declaration :
                PartitionDeclaration.listDeclarations(config, server.name())) {
              declaration
                  .findTable(schema)
                  .ifPresent(table ->
                      checks.add(
                          declaration.checkValues(reader, table, config.postgres().timeZone())));
            }
            return new Inspection(
                server, SourceState.create(schema, checks, null), reader.listWarnings());
          });
    } catch (QueryException failure) {
      return new Inspection(
          server,
          SourceState.create(null, List.of(), SourceErrors.nameSource(server, failure.getError())),
          List.of());
    }
  }

  private static boolean reportServer(
      Inspection inspection, SourceState primary, Catalog catalog, PrintWriter output) {
    ServerConfig server = inspection.server();
    SourceSchema schema = inspection.state().schema();
    if (schema == null) {
      output.printf("error: %s%n", requireNonNull(inspection.state().error()).message());
      return false;
    }
    output.printf(
        "ok: %s \"%s\": version %d, %s, %s, %d readable tables%n",
        server.isReplica() ? "replica" : "source",
        server.name(),
        schema.majorVersion(),
        schema.encoding(),
        Locales.describeLocale(schema.locale()),
        schema.tables().size());
    if (!server.isReplica()) {
      TableAliases.mapAliases(schema)
          .forEach((alias, table) ->
              output.printf(
                  "  %s.%s: %d columns, about %.0f rows%n",
                  server.name(), alias, table.columns().size(), table.rowCount()));
    }
    List<String> warnings = new ArrayList<>(inspection.warnings());
    if (!Locales.hasLocale(schema, catalog.locale())) {
      warnings.add(
          "its encoding or collation is not UTF8, %s, so text is sorted and ranged at the nodes"
              .formatted(Locales.describeLocale(catalog.locale())));
    }
    schema.types().stream()
        .filter(type -> type.kind() == SourceSchema.TypeKind.OPAQUE)
        .forEach(type ->
            warnings.add(
                "values of type %s can only be selected or cast to text".formatted(type.name())));
    warnings.forEach(warning -> output.printf("warning: \"%s\": %s%n", server.name(), warning));
    SourceSchema primarySchema = primary.schema();
    if (primarySchema != null && !listVersions(schema).containsAll(listVersions(primarySchema))) {
      output.printf(
          "error: the tables of replica \"%s\" differ from those of source \"%s\"%n",
          server.name(), server.source());
      return false;
    }
    return true;
  }

  private static boolean reportTable(TableName name, Catalog catalog, PrintWriter output) {
    LogicalTable table = catalog.tables().get(name);
    if (table == null) {
      output.printf(
          "error: table \"%s\": %s%n",
          name.name(), requireNonNull(catalog.unavailableTables().get(name)).message());
      return false;
    }
    output.printf(
        "ok: table \"%s\": %d columns in %d sources%n",
        name.name(), table.columns().size(), table.partitions().size());
    Set<String> columnNames =
        table.columns().stream().map(Column::name).collect(Collectors.toSet());
    for (LogicalTable.Partition partition : table.partitions()) {
      for (Column column : partition.table().columns()) {
        if (!columnNames.contains(column.name())) {
          output.printf(
              "warning: table \"%s\" omits column \"%s\" of source \"%s\", which other partitions lack%n",
              name.name(), column.name(), partition.table().source());
        }
      }
    }
    return true;
  }

  private static Set<TableVersion> listVersions(SourceSchema schema) {
    return schema.tables().stream()
        .map(table -> new TableVersion(table.name(), table.definitionHash()))
        .collect(Collectors.toSet());
  }
}

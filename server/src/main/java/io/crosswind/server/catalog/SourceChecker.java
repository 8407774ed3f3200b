package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports what a new cluster would find at the configured servers. */
public final class SourceChecker {
  private final ClusterConfig config;
  private final SourceInspections inspections;
  private final CheckReport report;
  private final Set<String> missingTableErrors = new HashSet<>();

  /** {@code violations} are rows outside the declared values. */
  private record Inspection(
      SourceState state,
      List<String> errors,
      List<String> warnings,
      List<String> violations,
      SchemaReader.@Nullable ServerCapacity capacity) {}

  public SourceChecker(SourceDriver driver, ClusterConfig config, CheckReport report) {
    this.config = config;
    this.report = report;
    inspections = new SourceInspections(driver, config);
  }

  /** Reports on each server and configured table, and returns their catalog. */
  public Catalog checkSources() {
    Map<String, Inspection> results =
        inspections.mapServers(
            config.listServers(), server -> trySession(server, inspectServer(server)));
    Map<String, SourceState> states = Maps.transformValues(results, Inspection::state);
    Catalog catalog = CatalogMerger.mergeCatalog(config, states, null);
    for (ServerConfig server : config.listServers()) {
      reportServer(
          server,
          requireNonNull(results.get(server.name())),
          requireNonNull(states.get(server.source())),
          catalog);
    }
    BudgetChecker.reportBudgets(
        config.listServers(), name -> requireNonNull(results.get(name)).capacity(), report);
    Map<String, List<SourceTable>> groups = new LinkedHashMap<>();
    GroupTables groupTables = GroupTables.expandConfig(config, states);
    groupTables.omittedTables().values().forEach(error -> report.addWarning(error.message()));
    List<TableConfig> tables = groupTables.config().tables();
    if (tables.stream()
        .anyMatch(table ->
            table.partitionColumn() != null && !table.trustsValues() && !table.keepsLastProof())) {
      report.addSuccess(
          "a query that skips a partition fails while that partition's source is down; with keep_last_proof: true in a table's entry it goes on, but can miss rows");
    }
    for (TableConfig table : tables) {
      var name = new TableName("public", table.name());
      LogicalTable merged = catalog.tables().get(name);
      if (merged == null) {
        report.addError(
            "table \"%s\": %s"
                .formatted(
                    table.name(), requireNonNull(catalog.unavailableTables().get(name)).message()));
        continue;
      }
      report.addSuccess(
          "table \"%s\": %d columns in %d sources"
              .formatted(table.name(), merged.columns().size(), table.partitions().size()));
      table
          .partitions()
          .forEach(partition ->
              reportPartition(
                  table, partition, merged, requireNonNull(states.get(partition.source()))));
      if (table.partitionColumn() == null) {
        groups.put(
            table.name(),
            table.isCopied()
                ? merged.copies()
                : Lists.transform(merged.partitions(), LogicalTable.Partition::table));
      }
    }
    PartitionWarnings.listWarnings(groupTables.config(), states, catalog).stream()
        .filter(warning -> !missingTableErrors.contains(warning))
        .forEach(report::addWarning);
    if (report.isValid()) {
      reportCopies(tables, groups);
    }
    return catalog;
  }

  /** Adds the error of a {@link SessionTrial}, unless {@code inspection} has found one already. */
  private Inspection trySession(ServerConfig server, Inspection inspection) {
    SourceSchema schema = inspection.state().schema();
    if (schema != null && inspection.errors().isEmpty()) {
      SessionTrial.findError(inspections.driver(), config, server, schema)
          .ifPresent(error -> inspection.errors().add("a node cannot query it: " + error));
    }
    return inspection;
  }

  private Inspection inspectServer(ServerConfig server) {
    try {
      return inspections.inspectServer(
          server,
          reader -> {
            SourceState state = inspections.importState(reader, server.name());
            SchemaReader.ServerCapacity capacity = reader.readCapacity();
            List<String> errors = new ArrayList<>(reader.listErrors());
            if (capacity.isInRecovery()
                || config.findSource(server.source()).orElseThrow().servers().size() > 1) {
              reader
                  .findLagMeasurementError()
                  .ifPresent(error ->
                      errors.add(
                          "its log position cannot be read, so no replica or standby of the source is: "
                              + error));
            }
            return new Inspection(
                state,
                errors,
                reader.listWarnings(),
                scanUnprovenPartitions(reader, state),
                capacity);
          });
    } catch (QueryException failure) {
      return new Inspection(
          SourceState.create(null, TableBindings.EMPTY, List.of(), failure.getError(), List.of()),
          List.of(),
          List.of(),
          List.of(),
          null);
    }
  }

  private List<String> scanUnprovenPartitions(SchemaReader reader, SourceState state) {
    List<String> violations = new ArrayList<>();
    for (PartitionCheck check : state.checks()) {
      PartitionDeclaration declaration = check.declaration();
      String expression = declaration.valueExpression();
      if (expression != null
          && !declaration.values().isEmpty()
          && !check.isProven()
          && check.error() == null) {
        requireNonNull(state.schema())
            .findTable(declaration.table())
            .map(reader::inspectTable)
            .flatMap(table ->
                table.findUndeclaredValue(
                    expression, declaration.values(), config.postgres().timeZone()))
            .ifPresent(value ->
                violations.add(
                    "table \"%s\" has a row with %s = %s, which is not among its declared values %s"
                        .formatted(
                            declaration.table().name(), expression, value, declaration.values())));
      }
    }
    return violations;
  }

  private void reportServer(
      ServerConfig server, Inspection inspection, SourceState primary, Catalog catalog) {
    SourceSchema schema = inspection.state().schema();
    if (schema == null) {
      report.addError(requireNonNull(inspection.state().error()).message());
      return;
    }
    String subject =
        "%s \"%s\": ".formatted(server.isReplica() ? "replica" : "source", server.name());
    List<String> errors = new ArrayList<>(inspection.errors());
    errors.addAll(inspection.violations());
    SourceSchema primarySchema = primary.schema();
    if (primarySchema != null && !listVersions(schema).containsAll(listVersions(primarySchema))) {
      errors.add("its tables differ from those of source \"%s\"".formatted(server.source()));
    }
    errors.forEach(error -> report.addError(subject + error));
    if (errors.isEmpty()) {
      report.addSuccess(
          subject
              + "version %d, %s, %s, %d readable tables"
                  .formatted(
                      schema.majorVersion(),
                      schema.encoding(),
                      Locales.describeLocale(schema.locale()),
                      schema.tables().size()));
    }
    List<String> warnings = new ArrayList<>(inspection.warnings());
    if (schema.environment().dialect() == SqlDialect.POSTGRESQL
        && !Locales.hasLocale(schema, catalog.locale())) {
      warnings.add(
          "its encoding or collation is not UTF8, %s, so text is sorted and ranged at the nodes"
              .formatted(Locales.describeLocale(catalog.locale())));
    }
    schema.types().stream()
        .filter(type ->
            type.kind() == SourceSchema.TypeKind.OPAQUE
                && TypeDefinitions.findExtension(type).isEmpty()
                && schema.functions().stream()
                    .noneMatch(function -> function.extension().equals(type.extension())))
        .forEach(type ->
            warnings.add(
                "values of type %s can only be selected or cast to text".formatted(type.name())));
    warnings.forEach(warning -> report.addWarning(subject + warning));
  }

  private void reportPartition(
      TableConfig table, TableConfig.Partition configured, LogicalTable merged, SourceState state) {
    SourceSchema schema = state.schema();
    if (schema == null) {
      return;
    }
    SourceTable stored =
        state.bindings().findTableName(configured).flatMap(schema::findTable).orElse(null);
    if (stored == null) {
      String message =
          "table \"%s\": %s"
              .formatted(
                  table.name(),
                  PartitionMerger.createMissingTableError(configured, state.bindings(), schema)
                      .message());
      missingTableErrors.add(message);
      report.addError(message);
      return;
    }
    TableConfig.Partition partition =
        state.bindings().knownColumns().resolveMappings(table, configured, stored);
    String subject = "table \"%s\" at source \"%s\": ".formatted(table.name(), partition.source());
    List<String> schemas =
        schema.tables().stream()
            .map(SourceTable::name)
            .filter(name -> name.name().equals(partition.table()))
            .map(TableName::schema)
            .toList();
    if (partition.schema() == null && schemas.size() > 1) {
      report.addWarning(
          subject
              + "the schemas %s all have it. A running cluster keeps the one that it found first, and a new one takes public; choose with the key schema"
                  .formatted(schemas));
    }
    Set<String> usedNames = new HashSet<>(Lists.transform(merged.columns(), Column::name));
    usedNames.addAll(KnownColumns.listCandidateNames(partition));
    partition
        .columns()
        .values()
        .forEach(sql -> SqlLexer.tokenizeSql(sql).forEach(token -> usedNames.add(token.value())));
    List<String> omittedNames =
        Stream.concat(
                stored.columns().stream()
                    .map(Column::name)
                    .filter(name -> !usedNames.contains(name)),
                partition.columns().keySet().stream()
                    .filter(name ->
                        merged.columns().stream().map(Column::name).noneMatch(name::equals)))
            .distinct()
            .toList();
    if (!omittedNames.isEmpty()) {
      report.addWarning(
          subject
              + "omits the columns %s, which other sources lack; list them under optional_columns to read NULL there"
                  .formatted(omittedNames));
    }
    PartitionDeclaration declaration = PartitionDeclaration.create(table, partition, stored);
    String expression = declaration.valueExpression();
    if (expression == null
        || state.findCheck(declaration).map(PartitionCheck::isProven).orElse(false)) {
      return;
    }
    boolean hasValues = !partition.values().isEmpty();
    if (!hasValues && schema.environment().dialect() == SqlDialect.POSTGRESQL) {
      report.addWarning(
          subject
              + "no constraint lists the values of %1$s and excludes NULL, so no query skips it. Add one there: CHECK (%1$s IS NOT NULL AND %1$s IN (...))"
                  .formatted(expression));
    } else {
      report.addWarning(
          subject
              + "no constraint proves its values, so %s. %s\n  %s"
                  .formatted(
                      table.trustsValues() && hasValues
                          ? "queries skip it on trust"
                          : "no query skips it",
                      stored.traits().isView() ? "Add this to the table behind it:" : "Run there:",
                      inspections
                          .driver()
                          .formatProof(
                              config
                                  .findSource(partition.source())
                                  .orElseThrow()
                                  .servers()
                                  .getFirst(),
                              schema,
                              stored,
                              expression,
                              hasValues ? partition.values() : List.of("..."))));
    }
  }

  private void reportCopies(List<TableConfig> tables, Map<String, List<SourceTable>> groups) {
    Map<String, Integer> contentCounts =
        Maps.transformValues(
            inspections.compareContents(groups, /* readsAllRows= */ false),
            SourceInspections.Contents::distinctCount);
    for (TableConfig table : tables) {
      int contentCount = contentCounts.getOrDefault(table.name(), 0);
      if (table.isCopied()
          && contentCount > 1
          && requireNonNull(groups.get(table.name())).stream()
              .anyMatch(copy -> copy.rowCount() > 0)) {
        report.addWarning(
            "table \"%s\": its copies have different rows, so an answer depends on the copy that is read"
                .formatted(table.name()));
      } else if (!table.isCopied() && contentCount == 1) {
        report.addWarning(
            "table \"%s\": all partitions have the same rows, so each row appears %d times; %s"
                .formatted(
                    table.name(),
                    table.partitions().size(),
                    table.group() == null
                        ? "list them under copies"
                        : "give it an entry with \"copies: true\""));
      }
    }
  }

  private static Set<TableVersion> listVersions(SourceSchema schema) {
    return schema.tables().stream()
        .map(table -> new TableVersion(table.name(), table.definitionHash()))
        .collect(Collectors.toSet());
  }
}

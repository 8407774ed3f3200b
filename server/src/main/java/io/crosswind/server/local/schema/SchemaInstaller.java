package io.crosswind.server.local.schema;

import static java.util.stream.Collectors.joining;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Utf8;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.NameReuse;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.dependency.CatalogObjects;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.querytree.InexactConstructs;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.BarrierSql;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.query.RetainedQueries;
import io.crosswind.server.query.ViewDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates empty tables, types and views for a catalog, changing only what differs from the last
 * one. An object that cannot be created fails only the queries that use it. Not thread-safe.
 */
public final class SchemaInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaInstaller.class);

  /** Only a view can have a column with one of these names. */
  private static final Set<String> SYSTEM_COLUMN_NAMES =
      Set.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  private final LocalServer server;
  private final QueryAnalyzer analyzer;
  private final SessionSettings viewSettings;

  /** Receives the name and columns of each view before its definition is committed. */
  private final BiConsumer<TableName, List<Column>> viewListener;

  private final TypeInstaller types;
  private final ForeignKeyInstaller foreignKeys;

  /** By identity: a new catalog shares its unchanged tables with the previous one. */
  private final LoadingCache<LogicalTable, String> definitions =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(SchemaInstaller::defineTable);

  private final Map<TableName, String> installedTables = new HashMap<>();
  private final Map<TableName, Long> rowCounts = new HashMap<>();

  private final Map<TableName, LogicalSchema.View> installedViews = new HashMap<>();

  /** For each configured view, the views whose rows or row types it uses. */
  private final Map<TableName, List<TableName>> inputViewNames = new HashMap<>();

  /** Those against which {@link #installedViews} were checked. */
  private Map<TableName, List<NameReuse>> nameReuses = Map.of();

  public SchemaInstaller(
      LocalServer server,
      QueryAnalyzer analyzer,
      SessionSettings viewSettings,
      BiConsumer<TableName, List<Column>> viewListener) {
    this.server = server;
    types = new TypeInstaller(server);
    foreignKeys = new ForeignKeyInstaller(server);
    this.analyzer = analyzer;
    this.viewSettings = viewSettings;
    this.viewListener = viewListener;
  }

  public LogicalSchema installSchema(
      Catalog catalog,
      List<ViewDefinition> views,
      Set<String> configuredViewNames,
      Map<String, List<String>> savedInputNames) {
    Map<TableName, String> tableDefinitions = new LinkedHashMap<>();
    catalog.tables().forEach((name, table) -> tableDefinitions.put(name, definitions.get(table)));
    Set<String> obsoleteTypes = types.listObsoleteNames(catalog);
    boolean hasSameTables =
        installedTables.equals(tableDefinitions) && nameReuses.equals(catalog.nameReuses());
    boolean hasSameTypes = types.isCurrent(catalog);
    // A view's constants may name an enum's labels.
    dropViewsExcept(hasSameTypes ? views : List.of());
    dropChangedTables(obsoleteTypes, tableDefinitions);
    types.installTypes(catalog);
    if (!hasSameTypes) {
      analyzer.refreshFunctions();
    }
    var schema =
        new LogicalSchema(
            catalog,
            new HashMap<>(),
            new HashMap<>(),
            new LinkedHashMap<>(),
            InexactConstructs.read(server, catalog));
    tableDefinitions.forEach((name, definition) -> {
      if (!installedTables.containsKey(name)) {
        tryCreateRelation(
            name,
            () -> createTable(name, definition),
            failure -> schema.addMissingRelation(name, failure));
      }
    });
    foreignKeys.installKeys(catalog.foreignKeys());
    Map<TableName, Long> oids = readRelationOids();
    installedTables.keySet().forEach(name -> schema.relationNames().put(oids.get(name), name));
    installedViews.keySet().retainAll(oids.keySet());
    inputViewNames.keySet().retainAll(installedViews.keySet());
    Set<TableName> changedViews = new HashSet<>();
    for (ViewDefinition definition : views) {
      TableName name = ViewEditor.qualifyName(definition.name());
      boolean isConfigured = configuredViewNames.contains(definition.name());
      LogicalSchema.View view = installedViews.get(name);
      Optional<String> hiddenInput =
          savedInputNames.getOrDefault(definition.name(), List.of()).stream()
              .filter(input ->
                  configuredViewNames.contains(input)
                      || catalog.tables().containsKey(ViewEditor.qualifyName(input)))
              .findFirst();
      if (hasSameTables
          && hiddenInput.isEmpty()
          && view != null
          && view.definition().equals(definition)
          && Stream.concat(
                  view.query().relations().stream().map(NamedRelation::name),
                  inputViewNames.getOrDefault(name, List.of()).stream())
              .allMatch(input ->
                  !changedViews.contains(input)
                      && (installedTables.containsKey(input)
                          || schema.views().containsKey(input)))) {
        schema.relationNames().put(oids.get(name), name);
        schema.views().put(name, view);
        continue;
      }
      changedViews.add(name);
      tryCreateRelation(
          name,
          () -> {
            if (hiddenInput.isPresent()) {
              throw new QueryException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "it uses the saved view \"%s\", which a table or view of that name in the configuration file hides; rename that entry, or replace the view"
                      .formatted(hiddenInput.get()));
            }
            installView(definition, isConfigured, schema);
          },
          failure ->
              isConfigured
                  ? schema.addMissingRelation(name, failure)
                  : schema.addMissingView(definition, failure));
      if (view != null && !schema.views().containsKey(name)) {
        dropView(name);
      }
    }
    nameReuses = catalog.nameReuses();
    return schema;
  }

  private void dropViewsExcept(List<ViewDefinition> keptViews) {
    Set<TableName> names = new HashSet<>(installedViews.keySet());
    keptViews.forEach(view -> names.remove(ViewEditor.qualifyName(view.name())));
    names.forEach(name -> dropRelation("VIEW", name));
    installedViews.keySet().removeAll(names);
  }

  private void dropView(TableName name) {
    dropRelation("VIEW", name);
    installedViews.keySet().retainAll(readRelationOids().keySet());
  }

  /** Also drops the dependent views. */
  private void dropRelation(String kind, TableName name) {
    String sql = "DROP %s IF EXISTS %s CASCADE".formatted(kind, SqlText.quoteTableName(name));
    DeadlockRetry.retryAfterDeadlock(() ->
        server.ownerPool.useConnection(
            new CancellationToken(),
            connection -> server.runCancellingBlockers(connection, () -> connection.execute(sql))));
  }

  /**
   * Shows the sources' row counts as {@code reltuples}, which browsing tools read. A table that
   * {@code hidesRows} gets -1, PostgreSQL's value for an unknown count.
   */
  public void updateRowCounts(Catalog catalog, Predicate<TableName> hidesRows) {
    Map<String, Long> changed = new HashMap<>();
    catalog
        .tables()
        .forEach((name, table) -> {
          Long rowCount =
              hidesRows.test(name)
                  ? -1
                  : Math.round(
                      table.partitions().stream()
                          .mapToDouble(part -> part.table().rowCount())
                          .sum());
          if (installedTables.containsKey(name)
              && !rowCount.equals(rowCounts.put(name, rowCount))) {
            changed.put(SqlText.quoteTableName(name), rowCount);
          }
        });
    if (!changed.isEmpty()) {
      server.executeAsOwner(
          "UPDATE pg_class SET reltuples = row_count FROM unnest($1::regclass[], $2::real[]) AS counts (id, row_count) WHERE oid = id",
          ArrayLiterals.encodeStrings(changed.keySet()),
          ArrayLiterals.encodeStrings(changed.values().stream().map(Object::toString).toList()));
    }
  }

  private void dropChangedTables(
      Set<String> obsoleteTypes, Map<TableName, String> tableDefinitions) {
    for (TableName table : List.copyOf(installedTables.keySet())) {
      String definition = tableDefinitions.get(table);
      if (definition == null
          || !definition.equals(installedTables.get(table))
          || CatalogObjects.mentionsAny(definition, obsoleteTypes)) {
        foreignKeys.removeKeysOf(table);
        dropRelation(
            installedTables.getOrDefault(table, "").startsWith("CREATE VIEW ") ? "VIEW" : "TABLE",
            table);
        installedTables.remove(table);
        rowCounts.remove(table);
      }
    }
  }

  private void createTable(TableName name, String definition) {
    Optional<QueryError> typeFailure = types.findFailure(definition);
    if (typeFailure.isPresent()) {
      throw new QueryException(typeFailure.get());
    }
    String schemaName = SqlText.quoteIdentifier(name.schema());
    server.executeScriptAsOwner(
        TypeInstaller.defineSchema(schemaName)
            + definition
            + "; GRANT CREATE ON SCHEMA %1$s TO %3$s; ALTER TABLE %2$s OWNER TO %3$s"
                .formatted(schemaName, SqlText.quoteTableName(name), LocalServer.SCHEMA_ROLE));
    installedTables.put(name, definition);
  }

  /**
   * Replaces a view in place if its columns allow, because running stages may name its row type.
   */
  private void installView(ViewDefinition definition, boolean isConfigured, LogicalSchema schema) {
    try {
      createOrReplaceView(definition, isConfigured, schema);
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().equals(ViewEditor.INVALID_TABLE_DEFINITION)) {
        throw failure;
      }
      dropView(ViewEditor.qualifyName(definition.name()));
      createOrReplaceView(definition, isConfigured, schema);
    }
  }

  private void createOrReplaceView(
      ViewDefinition definition, boolean isConfigured, LogicalSchema schema) {
    try {
      DeadlockRetry.retryAfterDeadlock(() ->
          server.analysisPool.useConnection(
              new CancellationToken(),
              connection ->
                  server.runCancellingBlockers(
                      connection,
                      () -> {
                        commitView(
                            new ViewEditor(connection, viewSettings),
                            definition,
                            isConfigured,
                            schema);
                        return true;
                      })));
    } catch (UnavailableRelationException failure) {
      throw failure.toQueryException(_ -> true);
    }
  }

  private void commitView(
      ViewEditor editor, ViewDefinition definition, boolean isConfigured, LogicalSchema schema) {
    TableName name = ViewEditor.qualifyName(definition.name());
    SessionSettings settings = editor.getSettings(definition);
    editor.connection().execute("BEGIN");
    String sql =
        editor.adaptToInputs(MultirangeNames.resolveTypes(editor, definition, schema.catalog()));
    QueryAnalyzer.ParsedStatement statement =
        analyzer.parseStatement(
            editor.connection(), sql, List.of(), settings, schema, /* isInsert= */ false);
    QueryAnalyzer.createSearchPathCheck(editor.connection(), statement, settings)
        .checkRelations(schema.mapUnavailableRelations());
    AnalyzedQuery query = analyzer.translateStatement(statement, schema);
    if (isConfigured) {
      editor.checkColumnBindings(sql, /* isGrantedInput= */ false);
      if (BarrierSql.isBarrier(sql)) {
        query.views().forEach(input -> checkGrantedInput(editor, input));
      }
    }
    for (NamedRelation relation : query.relations()) {
      // Only text with its own settings has unqualified names.
      if (definition.settings() != null
          && definition.inputs().stream()
              .noneMatch(input -> input.name().equals(relation.name()))) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "one of its names now resolves to %s; replace the view"
                .formatted(SqlText.quoteTableName(relation.name())));
      }
    }
    LogicalSchema.View previous = installedViews.get(name);
    if (previous == null
        || !previous.query().sql().equals(sql)
        || !previous.query().columns().equals(query.columns())
        || !previous.definition().equals(definition)) {
      editor.createOrReplaceView(definition.name(), List.of(), sql, settings);
    }
    editor.checkDependencies(definition, sql, schema.catalog());
    if (isConfigured) {
      inputViewNames.put(name, readInputViewNames(editor, name, schema));
    }
    CommandResult.Row oids =
        editor.queryCatalog(SchemaOverlay.OIDS_SQL, SqlText.quoteTableName(name)).getFirst();
    var view =
        new LogicalSchema.View(
            definition,
            RetainedQueries.releaseCatalog(query),
            Set.of(oids.getLong(1), oids.getLong(2)));
    viewListener.accept(name, view.listColumns());
    editor.connection().execute("COMMIT");
    installedViews.put(name, view);
    schema.relationNames().put(oids.getLong(0), name);
    schema.views().put(name, view);
  }

  private static void checkGrantedInput(ViewEditor editor, ViewDefinition input) {
    try {
      editor.checkColumnBindings(input.sql(), /* isGrantedInput= */ true);
    } catch (QueryException failure) {
      throw new QueryException(
          failure
              .getError()
              .withMessage("in view \"%s\", %s".formatted(input.name(), failure.getMessage())),
          failure);
    }
  }

  /** Throws 42P01 if the configured view {@code name} depends on a saved view or a later one. */
  private List<TableName> readInputViewNames(
      ViewEditor editor, TableName name, LogicalSchema schema) {
    List<TableName> inputs =
        editor.listInputNames(SqlText.quoteTableName(name)).stream()
            .filter(installedViews::containsKey)
            .toList();
    for (TableName input : inputs) {
      if (!schema.views().containsKey(input)) {
        throw new QueryException(
            SqlState.UNDEFINED_TABLE,
            "its input \"%s\" is neither a table nor an earlier configured view"
                .formatted(input.name()));
      }
    }
    return inputs;
  }

  private Map<TableName, Long> readRelationOids() {
    String sql =
        "SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
            + " WHERE relkind IN ('r', 'v') AND relowner = $1::regrole";
    Map<TableName, Long> oids = new HashMap<>();
    for (CommandResult.Row row : server.executeAsOwner(sql, LocalServer.SCHEMA_ROLE).getRows()) {
      oids.put(new TableName(row.getString(1), row.getString(2)), row.getLong(0));
    }
    return oids;
  }

  private static void tryCreateRelation(
      TableName name, Runnable creation, Function<QueryException, QueryError> failureRecorder) {
    try {
      // PostgreSQL would truncate a longer name, and analysis would not recognize the relation.
      if (Math.max(Utf8.encodedLength(name.schema()), Utf8.encodedLength(name.name())) > 63) {
        throw new QueryException("42622", "its name is longer than 63 bytes");
      }
      creation.run();
    } catch (QueryException failure) {
      LOGGER.warn("{}", failureRecorder.apply(failure).message());
    }
  }

  private static String defineTable(LogicalTable table) {
    String statement = formatCreateStatement(table);
    return statement
        + formatComments(table, statement.startsWith("CREATE VIEW ") ? "VIEW" : "TABLE");
  }

  static String formatCreateStatement(LogicalTable table) {
    if (table.columns().stream().map(Column::name).anyMatch(SYSTEM_COLUMN_NAMES::contains)) {
      return defineEmptyView(table);
    }
    var elements =
        new StringJoiner(", ", "CREATE TABLE " + SqlText.quoteTableName(table.name()) + " (", ")");
    for (Column column : table.columns()) {
      elements.add(
          "%s %s%s%s"
              .formatted(
                  SqlText.quoteIdentifier(column.name()),
                  column.type().name(),
                  formatCollation(column),
                  column.isNotNull() ? " NOT NULL" : ""));
    }
    List<String> key = table.findCommonKey();
    if (!key.isEmpty()) {
      elements.add(
          key.stream().map(SqlText::quoteIdentifier).collect(joining(", ", "PRIMARY KEY (", ")")));
    }
    return elements.toString();
  }

  private static String defineEmptyView(LogicalTable table) {
    var targets =
        new StringJoiner(
            ", ",
            "CREATE VIEW " + SqlText.quoteTableName(table.name()) + " AS SELECT ",
            " WHERE false");
    for (Column column : table.columns()) {
      targets.add(
          "CAST(NULL AS %s)%s AS %s"
              .formatted(
                  column.type().name(),
                  formatCollation(column),
                  SqlText.quoteIdentifier(column.name())));
    }
    return targets.toString();
  }

  private static String formatCollation(Column column) {
    String collation = column.type().collation();
    return collation == null ? "" : " COLLATE " + collation;
  }

  /** The first partition that has a comment supplies it. */
  private static String formatComments(LogicalTable table, String relationKind) {
    Map<String, String> comments = new TreeMap<>();
    table
        .partitions()
        .forEach(partition -> partition.table().comments().forEach(comments::putIfAbsent));
    String name = SqlText.quoteTableName(table.name());
    var script = new StringBuilder();
    comments.forEach((column, text) ->
        script.append(
            "; COMMENT ON %s IS %s"
                .formatted(
                    column.isEmpty()
                        ? relationKind + " " + name
                        : "COLUMN " + name + "." + SqlText.quoteIdentifier(column),
                    SqlText.quoteLiteral(text))));
    return script.toString();
  }
}

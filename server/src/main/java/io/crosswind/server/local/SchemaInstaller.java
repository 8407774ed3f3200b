package io.crosswind.server.local;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Utf8;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates empty tables, types and views for a catalog, changing only what differs from the last
 * one. An object that cannot be created fails only the queries that use it. Not thread-safe.
 */
final class SchemaInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaInstaller.class);

  private final LocalServer server;
  private final QueryAnalyzer analyzer;
  private final SessionSettings viewSettings;

  private final TypeInstaller types;
  private final Map<TableName, String> installedTables = new HashMap<>();
  private final Map<TableName, Long> rowCounts = new HashMap<>();

  /** In the order of creation. */
  private final SequencedMap<TableName, AnalyzedQuery> installedViews = new LinkedHashMap<>();

  SchemaInstaller(LocalServer server, QueryAnalyzer analyzer, SessionSettings viewSettings) {
    this.server = server;
    types = new TypeInstaller(server);
    this.analyzer = analyzer;
    this.viewSettings = viewSettings;
  }

  LogicalSchema installSchema(Catalog catalog, Map<String, String> viewDefinitions) {
    Map<TableName, String> tableDefinitions = new LinkedHashMap<>();
    catalog.tables().forEach((name, table) -> tableDefinitions.put(name, defineTable(table)));
    Set<String> obsoleteTypes = types.listObsoleteNames(catalog);
    // A view's constants may name an enum's labels.
    boolean hasSameTables = installedTables.equals(tableDefinitions) && types.isCurrent(catalog);
    dropViewsAfter(hasSameTables ? countUnchangedViews(viewDefinitions) : 0);
    dropChangedTables(obsoleteTypes, tableDefinitions);
    types.installTypes(catalog);
    Map<TableName, QueryError> missingRelations = new LinkedHashMap<>();
    tableDefinitions.forEach((name, definition) -> {
      if (!installedTables.containsKey(name)) {
        tryCreateRelation(name, () -> createTable(name, definition), missingRelations);
      }
    });
    var schema =
        new LogicalSchema(
            catalog,
            new HashMap<>(),
            new HashMap<>(),
            missingRelations,
            InexactConstructs.read(server, catalog));
    readRelationNames(schema);
    viewDefinitions.forEach((viewName, sql) -> {
      var name = new TableName(LogicalSchema.DEFAULT_SCHEMA, viewName);
      tryCreateRelation(name, () -> createView(name, sql, schema), missingRelations);
    });
    return schema;
  }

  /** Counts only leading views, because a view may depend on every earlier one. */
  private int countUnchangedViews(Map<String, String> viewDefinitions) {
    Iterator<Map.Entry<String, String>> definitions = viewDefinitions.entrySet().iterator();
    int count = 0;
    for (Map.Entry<TableName, AnalyzedQuery> view : installedViews.entrySet()) {
      if (!definitions.hasNext()
          || !definitions.next().equals(Map.entry(view.getKey().name(), view.getValue().sql()))) {
        break;
      }
      count++;
    }
    return count;
  }

  private void dropViewsAfter(int keptCount) {
    while (installedViews.size() > keptCount) {
      dropView(SqlText.quoteTableName(installedViews.pollLastEntry().getKey()));
    }
  }

  /**
   * A catalog query locks the views that it describes. All analyses wait here, so a long one is
   * ended.
   */
  private void dropView(String name) {
    String sql = "DROP VIEW IF EXISTS " + name + " CASCADE";
    try {
      server.executeScriptAsOwner("SET LOCAL lock_timeout = '200ms'; " + sql);
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().equals(SqlState.LOCK_NOT_AVAILABLE)) {
        throw failure;
      }
      server.executeAsOwner(
          "SELECT pg_cancel_backend(pid) FROM pg_locks WHERE relation = $1::regclass AND granted",
          name);
      server.executeAsOwner(sql);
    }
  }

  /** Shows the sources' row counts as {@code reltuples}, which browsing tools read. */
  void updateRowCounts(Catalog catalog) {
    Map<String, Long> changed = new HashMap<>();
    catalog
        .tables()
        .forEach((name, table) -> {
          Long rowCount =
              Math.round(
                  table.partitions().stream().mapToDouble(part -> part.table().rowCount()).sum());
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
          || TypeInstaller.mentionsAny(definition, obsoleteTypes)) {
        server.executeAsOwner("DROP TABLE " + SqlText.quoteTableName(table));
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
    server.executeScriptAsOwner(
        TypeInstaller.defineSchema(SqlText.quoteIdentifier(name.schema())) + definition);
    installedTables.put(name, definition);
  }

  private void createView(TableName name, String sql, LogicalSchema schema) {
    AnalyzedQuery query = installedViews.get(name);
    if (query == null) {
      try {
        query = analyzer.analyzeQuery(sql, List.of(), viewSettings, schema);
      } catch (UnavailableRelationException failure) {
        throw failure.toQueryException(_ -> true);
      }
      // Analysis has shown that the text is one SELECT.
      server.executeAsOwner(
          List.of(
              LocalSettings.createCommand(LocalSettings.toParameters(viewSettings)),
              Command.of("CREATE VIEW " + SqlText.quoteTableName(name) + " AS " + sql)));
      installedViews.put(name, query);
    }
    long oid =
        server
            .executeAsOwner("SELECT $1::regclass::oid", SqlText.quoteTableName(name))
            .getFirstRow()
            .getLong(0);
    schema.relationNames().put(oid, name);
    schema.views().put(name, query);
  }

  private void readRelationNames(LogicalSchema schema) {
    String sql =
        "SELECT c.oid, nspname, relname FROM pg_class c"
            + " JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r'";
    for (CommandResult.Row row : server.executeAsOwner(sql).getRows()) {
      var name = new TableName(row.getString(1), row.getString(2));
      if (installedTables.containsKey(name)) {
        schema.relationNames().put(row.getLong(0), name);
      }
    }
  }

  private static void tryCreateRelation(
      TableName name, Runnable creation, Map<TableName, QueryError> missingRelations) {
    try {
      // PostgreSQL would truncate a longer name, and analysis would not recognize the relation.
      if (Math.max(Utf8.encodedLength(name.schema()), Utf8.encodedLength(name.name())) > 63) {
        throw new QueryException("42622", "its name is longer than 63 bytes");
      }
      creation.run();
    } catch (QueryException failure) {
      String message =
          "relation %s.%s is unavailable: %s"
              .formatted(name.schema(), name.name(), failure.getMessage());
      LOGGER.warn("{}", message);
      missingRelations.put(name, QueryError.of(failure.getError().sqlState(), message));
    }
  }

  private static String defineTable(LogicalTable table) {
    var elements =
        new StringJoiner(", ", "CREATE TABLE " + SqlText.quoteTableName(table.name()) + " (", ")");
    for (Column column : table.columns()) {
      String collation = column.type().collation();
      elements.add(
          "%s %s%s%s"
              .formatted(
                  SqlText.quoteIdentifier(column.name()),
                  column.type().name(),
                  collation == null ? "" : " COLLATE " + collation,
                  column.isNotNull() ? " NOT NULL" : ""));
    }
    List<String> key = table.findCommonKey();
    if (!key.isEmpty()) {
      elements.add(
          key.stream().map(SqlText::quoteIdentifier).collect(joining(", ", "PRIMARY KEY (", ")")));
    }
    return elements + formatComments(table);
  }

  /** The first partition that has a comment supplies it. */
  private static String formatComments(LogicalTable table) {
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
                        ? "TABLE " + name
                        : "COLUMN " + name + "." + SqlText.quoteIdentifier(column),
                    SqlText.quoteLiteral(text))));
    return script.toString();
  }
}

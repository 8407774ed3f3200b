package io.crosswind.server.local;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Preconditions;
import com.google.common.base.Utf8;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.SqlText;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates empty tables, types and views for a catalog, changing only what differs from the last
 * one. An object that cannot be created fails only the queries that use it. Not thread-safe.
 */
final class SchemaInstaller {
  private static final Logger logger = LoggerFactory.getLogger(SchemaInstaller.class);
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(%1$s)\\.%1$s".formatted(CanonicalText.IDENTIFIER));

  private final LocalServer server;
  private final QueryAnalyzer analyzer;
  private final SessionSettings viewSettings;

  /** The DROP statement of each existing collation and type, by its CREATE statement. */
  private final Map<String, String> installedTypes = new HashMap<>();

  private final Map<TableName, String> installedTables = new HashMap<>();

  /** In the order of creation. */
  private final SequencedMap<TableName, AnalyzedQuery> installedViews = new LinkedHashMap<>();

  SchemaInstaller(LocalServer server, QueryAnalyzer analyzer, SessionSettings viewSettings) {
    this.server = server;
    this.analyzer = analyzer;
    this.viewSettings = viewSettings;
  }

  LogicalSchema installSchema(Catalog catalog, Map<String, String> viewDefinitions) {
    Set<String> typeDefinitions = new LinkedHashSet<>(catalog.collationDefinitions());
    catalog.userTypes().forEach(type -> typeDefinitions.add(type.definition()));
    Map<TableName, String> tableDefinitions = new LinkedHashMap<>();
    catalog.tables().forEach((name, table) -> tableDefinitions.put(name, defineTable(table)));
    boolean hasSameTables =
        installedTables.equals(tableDefinitions) && installedTypes.keySet().equals(typeDefinitions);
    dropViewsAfter(hasSameTables ? countUnchangedViews(viewDefinitions) : 0);
    dropChangedObjects(typeDefinitions, tableDefinitions);

    Map<TableName, QueryError> missingRelations = new HashMap<>();
    typeDefinitions.stream()
        .filter(definition -> !installedTypes.containsKey(definition))
        .forEach(this::createType);
    tableDefinitions.forEach((name, definition) -> {
      if (!installedTables.containsKey(name)) {
        tryCreateRelation(name, () -> createTable(name, definition), missingRelations);
      }
    });
    var schema = new LogicalSchema(catalog, new HashMap<>(), new HashMap<>(), missingRelations);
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
      TableName view = installedViews.pollLastEntry().getKey();
      server.executeAsOwner("DROP VIEW IF EXISTS " + SqlText.quoteTableName(view) + " CASCADE");
    }
  }

  private void dropChangedObjects(
      Set<String> typeDefinitions, Map<TableName, String> tableDefinitions) {
    // Anything may depend on a type that changed, so everything is created again.
    boolean hasChangedType = !typeDefinitions.containsAll(installedTypes.keySet());
    for (TableName table : List.copyOf(installedTables.keySet())) {
      if (hasChangedType
          || !Objects.equals(installedTables.get(table), tableDefinitions.get(table))) {
        server.executeAsOwner("DROP TABLE " + SqlText.quoteTableName(table));
        installedTables.remove(table);
      }
    }
    if (hasChangedType) {
      installedTypes.values().forEach(server::executeScriptAsOwner);
      installedTypes.clear();
    }
  }

  private void createType(String definition) {
    Matcher name = QUALIFIED_NAME.matcher(definition);
    Preconditions.checkArgument(name.find(), "no qualified name in %s", definition);
    try {
      server.executeScriptAsOwner(defineSchema(name.group(1)) + definition);
      String kind = definition.startsWith("CREATE COLLATION") ? "COLLATION" : "TYPE";
      installedTypes.put(definition, "DROP %s IF EXISTS %s CASCADE".formatted(kind, name.group()));
    } catch (QueryException failure) {
      logger.warn("cannot create {}: {}", name.group(), failure.getMessage());
    }
  }

  private void createTable(TableName name, String definition) {
    server.executeScriptAsOwner(defineSchema(SqlText.quoteIdentifier(name.schema())) + definition);
    installedTables.put(name, definition);
  }

  private void createView(TableName name, String sql, LogicalSchema schema) {
    AnalyzedQuery query = installedViews.get(name);
    if (query == null) {
      query = analyzer.analyzeQuery(sql, List.of(), viewSettings, schema);
      server.executeAsOwner(
          "CREATE VIEW " + SqlText.quoteTableName(name) + " AS " + query.canonicalSql());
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
      logger.warn("{}", message);
      missingRelations.put(name, QueryError.of(failure.getError().sqlState(), message));
    }
  }

  private static String defineSchema(String quotedName) {
    return "CREATE SCHEMA IF NOT EXISTS %1$s; GRANT USAGE ON SCHEMA %1$s TO PUBLIC;"
        .formatted(quotedName);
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
    if (!table.primaryKey().isEmpty()) {
      elements.add(
          table.primaryKey().stream()
              .map(SqlText::quoteIdentifier)
              .collect(joining(", ", "PRIMARY KEY (", ")")));
    }
    return elements.toString();
  }
}

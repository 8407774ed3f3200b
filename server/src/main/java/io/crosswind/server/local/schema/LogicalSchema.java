package io.crosswind.server.local.schema;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.lexer.SearchPaths;
import io.crosswind.server.local.querytree.InexactConstructs;
import io.crosswind.server.local.querytree.QueryTree;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.ViewDefinition;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog as one server holds it.
 *
 * @param relationNames the logical tables and views, by OID
 * @param views the analyzed definition of each view
 * @param missingRelations why each table or view that could not be created is missing
 */
public record LogicalSchema(
    Catalog catalog,
    Map<Long, TableName> relationNames,
    Map<TableName, View> views,
    Map<TableName, QueryError> missingRelations,
    InexactConstructs inexactConstructs) {
  static final String DEFAULT_SCHEMA = "public";

  /** The failures of the disk, the process or a lock. 57P03 is a source that is not imported. */
  private static final Pattern TRANSIENT_SQL_STATE =
      Pattern.compile("08...|40P01|53100|53300|55P03|57P0[12]|58030");

  /** {@code typeOids} has the row type of an installed view and its array type; otherwise none. */
  public record View(ViewDefinition definition, AnalyzedQuery query, Set<Long> typeOids) {
    View(ViewDefinition definition, AnalyzedQuery query) {
      this(definition, query, Set.of());
    }

    List<Column> listColumns() {
      return query.columns().stream()
          .map(column -> new Column(column.name(), column.type(), false))
          .toList();
    }
  }

  /** Returns a copy whose catalog has the columns of {@link #views}. */
  public LogicalSchema withViewColumns() {
    Map<TableName, List<Column>> viewColumns = new HashMap<>();
    views.forEach((name, view) -> viewColumns.put(name, view.listColumns()));
    return replaceCatalog(catalog.withViewColumns(viewColumns));
  }

  public LogicalSchema withCatalog(Catalog newCatalog) {
    return replaceCatalog(newCatalog.withViewColumns(catalog.viewColumns()));
  }

  private LogicalSchema replaceCatalog(Catalog newCatalog) {
    return new LogicalSchema(newCatalog, relationNames, views, missingRelations, inexactConstructs);
  }

  /** Returns the tables and views among {@code relationOids}, without the system's relations. */
  Set<TableName> findTables(Set<Long> relationOids) {
    return relationOids.stream()
        .map(relationNames::get)
        .filter(Objects::nonNull)
        .collect(ImmutableSet.toImmutableSet());
  }

  /** Returns whether a table with the name, columns and key of {@code table} is installed. */
  public boolean hasSameTable(LogicalTable table) {
    LogicalTable installed = catalog.tables().get(table.name());
    return installed != null
        && !missingRelations.containsKey(table.name())
        && installed.primaryKey().equals(table.primaryKey())
        && SchemaInstaller.formatCreateStatement(installed)
            .equals(SchemaInstaller.formatCreateStatement(table));
  }

  public NamedRelation describeRelation(TableName name) {
    View view = views.get(name);
    return view == null
        ? new NamedRelation(name, null, List.of())
        : new NamedRelation(name, view.definition(), view.query().relations());
  }

  /** Returns the value of {@link AnalyzedQuery#views} for {@code tree}. */
  List<ViewDefinition> listUsedViews(QueryTree tree) {
    if (views.isEmpty()) {
      return List.of();
    }
    Set<Long> typeOids = tree.listTypeOids();
    Stream<TableName> rowTypeViews =
        views.entrySet().stream()
            .filter(view -> !Collections.disjoint(typeOids, view.getValue().typeOids()))
            .map(Map.Entry::getKey);
    List<TableName> names =
        Stream.concat(findTables(tree.listValues("relid")).stream(), rowTypeViews)
            .filter(name -> name.schema().equals(DEFAULT_SCHEMA) && views.containsKey(name))
            .toList();
    return Streams.stream(
            Traverser.<TableName>forGraph(this::listInputViews).depthFirstPostOrder(names))
        .map(name -> Objects.requireNonNull(views.get(name)).definition())
        .toList();
  }

  /**
   * Returns only names, because a view is not analyzed again when a row type's view is replaced.
   */
  List<TableName> listInputViews(TableName name) {
    return Objects.requireNonNull(views.get(name)).query().views().stream()
        .map(view -> ViewEditor.qualifyName(view.name()))
        .filter(views::containsKey)
        .toList();
  }

  /**
   * Returns whether {@code view} is {@code other}, or uses its rows or a view's row type at any
   * depth.
   */
  boolean dependsOn(TableName view, TableName other) {
    return describeRelation(view).dependsOn(other)
        || listInputViews(view).stream()
            .anyMatch(input -> describeRelation(input).dependsOn(other));
  }

  /** Records that {@code name} could not be created, and returns the error for its readers. */
  QueryError addMissingRelation(TableName name, QueryException cause) {
    return addMissingRelation(name, cause, null);
  }

  private QueryError addMissingRelation(
      TableName name, QueryException cause, @Nullable String detail) {
    var error =
        new QueryError(
            cause.getError().sqlState(),
            "relation %s.%s is unavailable: %s"
                .formatted(name.schema(), name.name(), cause.getMessage()),
            detail,
            null,
            0,
            0,
            QueryError.Kind.PERMANENT,
            null,
            cause.getError().source());
    missingRelations.put(name, error);
    return error;
  }

  /** Like {@link #addMissingRelation}. The detail has the view's text, which pg_views now lacks. */
  QueryError addMissingView(ViewDefinition view, QueryException cause) {
    ViewDefinition.Origin origin = view.origin();
    String columnList =
        origin == null || origin.columns().isEmpty()
            ? ""
            : origin.columns().stream()
                .map(SqlText::quoteIdentifier)
                .collect(Collectors.joining(", ", " (", ")"));
    return addMissingRelation(
        ViewEditor.qualifyName(view.name()),
        cause,
        "Its definition is: %s%s AS %s"
            .formatted(
                SqlText.quoteIdentifier(view.name()),
                columnList,
                (origin == null ? view.sql() : origin.sql()).strip()));
  }

  /** Returns whether another attempt may create a missing relation from the same catalog. */
  public boolean hasTransientFailure() {
    return missingRelations.values().stream()
        .anyMatch(error -> TRANSIENT_SQL_STATE.matcher(error.sqlState()).matches());
  }

  /** Replaces "relation does not exist" with the cause if the relation is only unavailable. */
  RuntimeException explainMissingRelation(QueryError error) {
    return Stream.of(catalog.unavailableTables(), missingRelations)
        .flatMap(causes -> causes.entrySet().stream())
        .filter(cause -> isNamedInMessage(cause.getKey(), error.message()))
        .<RuntimeException>map(
            cause -> new UnavailableRelationException(cause.getKey(), cause.getValue()))
        .findFirst()
        .orElseGet(() -> new QueryException(error));
  }

  /** Returns why each table or view that this server lacks is unavailable. */
  public Map<TableName, QueryError> mapUnavailableRelations() {
    Map<TableName, QueryError> causes = new LinkedHashMap<>(catalog.unavailableTables());
    causes.putAll(missingRelations);
    return causes;
  }

  private static boolean isNamedInMessage(TableName table, String message) {
    return message.startsWith("relation \"%s.%s\" ".formatted(table.schema(), table.name()))
        || (table.schema().equals(DEFAULT_SCHEMA)
            && message.startsWith("relation \"%s\" ".formatted(table.name())));
  }

  /** Returns the views that {@code context} defines or drops, unless {@code schema} agrees. */
  public Set<TableName> listChangedViews(QueryContext context) {
    Set<TableName> names = new HashSet<>();
    context.droppedViews().stream()
        .map(ViewEditor::qualifyName)
        .filter(name -> views().containsKey(name) || missingRelations().containsKey(name))
        .forEach(names::add);
    for (ViewDefinition view : context.views()) {
      TableName name = ViewEditor.qualifyName(view.name());
      if (!view.equals(describeRelation(name).view())) {
        names.add(name);
      }
    }
    return names;
  }

  /** Returns whether a search path of several schemas has one that lacks a relation here. */
  public boolean isIncompleteFor(SessionSettings settings) {
    List<String> path = SearchPaths.parseSearchPath(settings.searchPath());
    return path.size() > 1
        && (mapUnavailableRelations().keySet().stream()
                .anyMatch(name -> path.contains(name.schema()))
            || catalog.sources().entrySet().stream()
                .anyMatch(
                    source -> path.contains(source.getKey()) && !source.getValue().isImported()));
  }
}

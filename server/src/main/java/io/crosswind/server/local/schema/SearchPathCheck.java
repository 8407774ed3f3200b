package io.crosswind.server.local.schema;

import com.google.common.base.Suppliers;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.lexer.SearchPaths;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The private PostgreSQL lacks unavailable relations and the schemas of sources that have not been
 * imported, so it resolves their names in later schemas of {@code search_path}. This check puts a
 * placeholder view in such a relation's position, and tests whether the statement uses it.
 */
public final class SearchPathCheck {
  private static final String DEPENDENTS_SQL =
      """
      SELECT FROM pg_catalog.pg_type t, pg_catalog.pg_depend
      WHERE typrelid = $1::pg_catalog.regclass AND deptype = 'n'
        AND refobjid IN (typrelid, t.oid, typarray)
        AND objid NOT IN (SELECT oid FROM pg_catalog.pg_rewrite WHERE ev_class = typrelid)\
      """;

  private static final AtomicLong PLACEHOLDER_COUNT = new AtomicLong();

  private final PipelineExecutor pipeline;
  private final SessionSettings settings;
  private final List<String> schemas;
  private final Supplier<Set<String>> candidateNames;
  private final Runnable definition;

  /**
   * @param pipeline runs in one transaction, and only if a name in {@code sql} needs the test
   * @param definition creates an object that depends on the relations and types of {@code sql}
   */
  public SearchPathCheck(
      PipelineExecutor pipeline, SessionSettings settings, String sql, Runnable definition) {
    this.pipeline = pipeline;
    this.definition = definition;
    this.settings = settings;
    schemas = SearchPaths.parseSearchPath(settings.searchPath());
    candidateNames = Suppliers.memoize(() -> SearchPaths.listUnqualifiedNames(sql));
  }

  /** Throws the error of a relation in {@code causes} that the statement names. */
  public void checkRelations(Map<TableName, QueryError> causes) {
    causes.forEach((name, cause) -> {
      int schemaIndex = schemas.indexOf(name.schema());
      if (schemaIndex >= 0
          && schemaIndex < schemas.size() - 1
          && usesPlaceholder(schemaIndex, name.name())) {
        throw new UnavailableRelationException(name, cause);
      }
    });
  }

  /**
   * Throws 57P03 if one of {@code relations} was resolved behind a source that has not been
   * imported.
   */
  public void checkSources(Catalog catalog, Collection<TableName> relations) {
    Map<String, SourceProfile> sources = catalog.sources();
    List<String> laterSchemas =
        schemas.stream()
            .dropWhile(name -> !sources.containsKey(name) || sources.get(name).isImported())
            .toList();
    if (laterSchemas.isEmpty()) {
      return;
    }
    for (TableName relation : relations) {
      if (laterSchemas.contains(relation.schema())
          && usesPlaceholder(schemas.size() - laterSchemas.size(), relation.name())) {
        throw new QueryException(
            QueryError.of(
                    SqlState.CANNOT_CONNECT_NOW,
                    "cannot resolve \"%s\", because source \"%s\" is on search_path and its schema has not been imported yet"
                        .formatted(relation.name(), laterSchemas.getFirst()))
                .withSource(laterSchemas.getFirst())
                .withKind(QueryError.Kind.PERMANENT));
      }
    }
  }

  /** Returns false for a statement that has the same error without the placeholder. */
  private boolean usesPlaceholder(int schemaIndex, String name) {
    if (!candidateNames.get().contains(name)) {
      return false;
    }
    CommandResult.Row session =
        executeCommands(
                Command.of("SAVEPOINT placeholder"),
                Command.of("SELECT pg_catalog.current_setting('role')"))
            .getFirstRow();
    // Concurrent transactions would wait for each other on a common name.
    var placeholder =
        new TableName("crosswind_placeholder_" + PLACEHOLDER_COUNT.incrementAndGet(), name);
    String quotedName = SqlText.quoteTableName(placeholder);
    List<String> extendedSchemas = new ArrayList<>(schemas);
    extendedSchemas.add(schemaIndex + 1, placeholder.schema());
    executeCommands(
        Command.of("SET LOCAL ROLE " + LocalServer.SCHEMA_ROLE),
        Command.of("CREATE SCHEMA " + placeholder.schema()),
        Command.of("GRANT USAGE ON SCHEMA %s TO PUBLIC".formatted(placeholder.schema())),
        Command.of("CREATE VIEW %s AS SELECT 0 AS placeholder".formatted(quotedName)),
        LocalSettings.createCommand(Map.of("role", session.getString(0))));
    // LIKE records no dependency, but fails for lack of a privilege on the placeholder.
    Optional<String> error = findDefinitionError(extendedSchemas);
    boolean isUsed;
    if (error.isEmpty()) {
      isUsed = !executeCommands(Command.of(DEPENDENTS_SQL, quotedName)).batches().isEmpty();
    } else {
      executeCommands(Command.of("ROLLBACK TO placeholder"));
      isUsed = !findDefinitionError(schemas).equals(error);
    }
    executeCommands(Command.of("ROLLBACK TO placeholder"), Command.of("RELEASE placeholder"));
    return isUsed;
  }

  /** Runs {@code definition} under {@code path}. Throws an error that no name can have caused. */
  private Optional<String> findDefinitionError(List<String> path) {
    Map<String, String> parameters = LocalSettings.toParameters(settings);
    parameters.put(
        "search_path",
        path.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(",")));
    executeCommands(LocalSettings.createCommand(parameters));
    try {
      definition.run();
      return Optional.empty();
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().matches("(0A|22|23|42).*")) {
        throw failure;
      }
      return Optional.of(failure.getError().message());
    }
  }

  private CommandResult executeCommands(Command... commands) {
    return pipeline.executePipeline(List.of(commands)).getLast();
  }
}

package io.crosswind.server.local.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.analysis.ColumnBindingCheck;
import io.crosswind.server.dependency.Dependencies;
import io.crosswind.server.dependency.DependencyCheck;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.querytree.QueryTree;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.query.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates and deparses views in the open transaction of {@code connection}.
 *
 * @param defaultSettings the settings of a view that has none of its own
 */
public record ViewEditor(PostgresConnection connection, SessionSettings defaultSettings) {
  static final String INVALID_TABLE_DEFINITION = "42P16";

  /** A column's type. A comment has a hash of its parts, which may change while the name stays. */
  private static final String TYPE_SQL =
      """
      format_type(atttypid, atttypmod) || CASE WHEN atttypid < 16384 THEN '' ELSE (
        WITH RECURSIVE part (name, id, modifier) AS (
          SELECT '', atttypid, -1
          UNION SELECT member.* FROM part JOIN pg_type t ON t.oid = id, LATERAL (
            SELECT '', greatest(typelem, typbasetype), typtypmod
            UNION ALL SELECT a.attname::text COLLATE "default", a.atttypid, a.atttypmod FROM pg_attribute a WHERE a.attrelid = typrelid AND a.attnum > 0 AND NOT a.attisdropped
            UNION ALL SELECT '', rngsubtype, -1 FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) AS member)
        SELECT ' /* ' || md5(string_agg(line, ',' ORDER BY line COLLATE "C")) || ' */'
        FROM part, concat(name, ' ', format_type(id, modifier)) AS line) END\
      """;

  private static final String COLUMNS_SQL =
      """
      SELECT attname, %s, coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, ''),
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY (indkey))
      FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped ORDER BY attnum\
      """
          .formatted(TYPE_SQL);

  /** A view also depends on a relation whose row type it uses. */
  private static final String INPUTS_SQL =
      """
      SELECT DISTINCT nspname, relname
      FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
        LEFT JOIN pg_type t ON refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, typarray)
        JOIN pg_class c ON c.oid = CASE refclassid WHEN 'pg_class'::regclass THEN refobjid ELSE typrelid END
        JOIN pg_namespace n ON n.oid = relnamespace
      WHERE ev_class = $1::regclass AND c.oid <> ev_class AND relowner = $2::regrole ORDER BY 1, 2\
      """;

  private static final String READ_TYPES_SQL =
      """
      SELECT DISTINCT attname, %s
      FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
        JOIN pg_attribute ON refclassid = 'pg_class'::regclass AND attrelid = refobjid AND attnum = refobjsubid
      WHERE ev_class = $1::regclass AND attrelid = $2::regclass\
      """
          .formatted(TYPE_SQL);

  record InputColumn(String name, String type, String collateClause, boolean isKey) {
    String formatDefinition() {
      return SqlText.quoteIdentifier(name) + " " + type + collateClause;
    }
  }

  public static TableName qualifyName(String viewName) {
    return new TableName(LogicalSchema.DEFAULT_SCHEMA, viewName);
  }

  /** Returns the settings for parsing {@code view}, under which no temporary table hides a name. */
  SessionSettings getSettings(ViewDefinition view) {
    return appendTemporarySchema(Objects.requireNonNullElse(view.settings(), defaultSettings));
  }

  static SessionSettings appendTemporarySchema(SessionSettings settings) {
    return new SessionSettings(
        settings.timeZone(),
        settings.dateStyle(),
        settings.intervalStyle(),
        settings.extraFloatDigits(),
        settings.byteaOutput(),
        settings.searchPath().isBlank() ? "pg_temp" : settings.searchPath() + ", pg_temp");
  }

  /** Runs {@code statements} as the owner of the tables and views. */
  void executeDdl(SessionSettings settings, List<String> statements) {
    List<Command> commands = new ArrayList<>();
    commands.add(LocalSettings.createCommand(LocalSettings.toParameters(settings)));
    commands.add(Command.of("SET LOCAL ROLE " + LocalServer.SCHEMA_ROLE));
    statements.forEach(statement -> commands.add(Command.of(statement)));
    commands.add(Command.of("RESET ROLE"));
    try {
      connection.executePipeline(commands);
    } catch (QueryException failure) {
      throw new QueryException(failure.getError().withoutPosition(), failure);
    }
  }

  /** {@code sql} must be one SELECT. Throws 42P16 if it changes the columns of an existing view. */
  void createOrReplaceView(
      String name, List<String> columns, String sql, SessionSettings settings) {
    executeDdl(
        settings,
        List.of(
            "CREATE OR REPLACE VIEW %s %s AS %s"
                .formatted(
                    SqlText.quoteTableName(qualifyName(name)), formatColumnList(columns), sql)));
  }

  /**
   * Executes a client's CREATE OR REPLACE VIEW, and returns the definition to save. That has the
   * deparsed text, with qualified names and {@code *} expanded, if it resolves as {@code sql} does.
   * Otherwise it has {@code sql} and {@code settings}.
   */
  public ViewDefinition defineView(
      String name, List<String> columns, String sql, SessionSettings settings, Catalog catalog) {
    List<String> expectedNames = listResolvedNames(sql, settings);
    createOrReplaceView(name, columns, sql, settings);
    String quotedName = SqlText.quoteTableName(qualifyName(name));
    Dependencies.checkNewView(connection::executePipeline, quotedName, catalog);
    String deparsedSql = deparseView(quotedName);
    ViewDefinition deparsed =
        readDefinition(
            name, deparsedSql, new ViewDefinition.Origin(sql, columns, settings), catalog);
    connection.execute("SAVEPOINT comparison");
    try {
      if (listResolvedNames(deparsedSql, defaultSettings).equals(expectedNames)) {
        return deparsed;
      }
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().startsWith("42")) {
        throw failure;
      }
      connection.execute("ROLLBACK TO comparison");
    }
    if (AnalysisCache.mayHaveRelativeTime(sql)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "PostgreSQL cannot deparse view \"%s\" exactly, so its literals must have no backslash or relative time such as 'today'"
              .formatted(name));
    }
    return new ViewDefinition(
        name,
        columns.isEmpty()
            ? sql
            : "SELECT * FROM (%s\n) saved %s".formatted(sql, formatColumnList(columns)),
        deparsed.inputs(),
        settings,
        deparsed.enumLabels(),
        null,
        deparsed.attributeNames(),
        deparsed.typeBindings());
  }

  /** Applies {@link ColumnBindingCheck} to the valid query of a configured view or a policy. */
  public void checkColumnBindings(String sql, boolean isGrantedInput) {
    // Since PostgreSQL 17, only this output of a tree has locations.
    Map<String, String> parameters =
        LocalSettings.toParameters(appendTemporarySchema(defaultSettings));
    Command settingsCommand = LocalSettings.createCommand(parameters);
    Command debugCommand =
        LocalSettings.createCommand(
            Map.of(
                "debug_print_parse",
                "on",
                "debug_pretty_print",
                "off",
                "client_min_messages",
                "log"));
    connection.executePipeline(
        List.of(settingsCommand, Command.of("SAVEPOINT bindings"), debugCommand));
    String nodeText =
        connection.collectNotices(List.of(Command.describeStatement(sql))).stream()
            .flatMap(notice -> Stream.ofNullable(notice.detail()))
            .filter(detail -> detail.startsWith("{QUERY"))
            .toList()
            .getLast();
    connection.execute("ROLLBACK TO bindings");
    ColumnBindingCheck.checkQuery(sql, nodeText, isGrantedInput, this::isValidQuery);
    connection.execute("RELEASE bindings");
  }

  private boolean isValidQuery(String sql) {
    try {
      connection.executePipeline(
          List.of(Command.of("SAVEPOINT validation"), Command.describeStatement(sql)));
      return true;
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().startsWith("42")) {
        throw failure;
      }
      connection.execute("ROLLBACK TO validation");
      return false;
    }
  }

  /** Returns the existing view {@code name} with its current inputs and dependencies. */
  public ViewDefinition readDefinition(
      String name, String deparsedSql, ViewDefinition.@Nullable Origin origin, Catalog catalog) {
    String quotedName = SqlText.quoteTableName(qualifyName(name));
    Dependencies dependencies =
        Dependencies.readView(connection::executePipeline, quotedName, deparsedSql, catalog);
    return new ViewDefinition(
        name,
        deparsedSql,
        readInputs(name).stream().map(input -> input.recordNameReuses(catalog)).toList(),
        null,
        dependencies.enumLabels(),
        origin,
        dependencies.attributeNames(),
        dependencies.typeBindings());
  }

  /** Throws SQLSTATE 55000 if {@code view}, now created from {@code sql}, has another meaning. */
  void checkDependencies(ViewDefinition view, String sql, Catalog catalog) {
    String quotedName = SqlText.quoteTableName(qualifyName(view.name()));
    DependencyCheck.checkView(connection::executePipeline, quotedName, view, sql, catalog);
  }

  /**
   * Returns text that means for the inputs' current columns what {@code view.sql()} meant when it
   * was saved. Alias lists and USING depend on all columns of an input, so the view is created on
   * tables with the recorded columns, those are altered, and PostgreSQL deparses the view again.
   */
  String adaptToInputs(ViewDefinition view) {
    String typedSql = new ViewRetyper(this, view).deparseForCurrentTypes();
    List<String> statements = new ArrayList<>();
    List<String> alterations = new ArrayList<>();
    List<ViewDefinition.Input> changedInputs = new ArrayList<>();
    boolean hasReorderedColumns = false;
    for (ViewDefinition.Input input : view.inputs()) {
      List<InputColumn> columns = readColumns(input.name());
      if (columns.isEmpty() || listNames(columns).equals(input.columns())) {
        continue;
      }
      String table = SqlText.quoteTableName(input.name());
      if (view.settings() != null) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the columns of %s have changed; replace the view".formatted(table));
      }
      List<String> recordedNames = new ArrayList<>(input.columns());
      if (!mayHaveAliasList(typedSql) && !hasRowConstant(typedSql, input.name())) {
        recordedNames.sort(Comparator.comparingInt(listNames(columns)::indexOf));
        // A column can be added only at the end, but a renamed one keeps its position.
        List<InputColumn> reordered =
            columns.stream()
                .sorted(Comparator.comparing(column -> !recordedNames.contains(column.name())))
                .toList();
        hasReorderedColumns |= !reordered.equals(columns);
        columns = reordered;
      }
      statements.addAll(formatReplacement(table, statements.size(), recordedNames, columns));
      changedInputs.add(input);
      alterations.addAll(formatAlterations(table, recordedNames, columns));
    }
    if (statements.isEmpty()) {
      return typedSql;
    }
    statements.add("CREATE TEMPORARY VIEW crosswind_adapted AS " + typedSql);

    connection.execute("SAVEPOINT adaptation");
    executeDdl(defaultSettings, statements);
    String sql;
    if (hasWholeRowOfJoin(typedSql)) {
      sql = deparseWithRecordedColumns(changedInputs);
    } else {
      executeDdl(defaultSettings, alterations);
      sql = deparseView("pg_temp.crosswind_adapted");
    }
    connection.execute("ROLLBACK TO adaptation");
    if (hasReorderedColumns && mayHaveAliasList(sql)) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a new column makes one of its names ambiguous; replace the view");
    }
    return sql;
  }

  /** Deparses the adapted view with a WITH query of the recorded columns in place of each input. */
  private String deparseWithRecordedColumns(List<ViewDefinition.Input> inputs) {
    var definitions = new StringJoiner(", ");
    Set<String> names = new HashSet<>();
    for (ViewDefinition.Input input : inputs) {
      String table = SqlText.quoteTableName(input.name());
      String name = "crosswind_recorded_%d_%d".formatted(connection.getProcessId(), names.size());
      names.add(name);
      executeDdl(defaultSettings, List.of("ALTER TABLE %s RENAME TO %s".formatted(table, name)));
      definitions.add(
          "%s AS NOT MATERIALIZED (SELECT %s FROM %s)"
              .formatted(
                  name,
                  input.columns().stream()
                      .map(SqlText::quoteIdentifier)
                      .collect(Collectors.joining(", ")),
                  table));
    }
    var sql = new StringBuilder(deparseView("pg_temp.crosswind_adapted"));
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql.toString());
    for (int index = tokens.size() - 1; index >= 2; index--) {
      if (names.contains(tokens.get(index).value()) && tokens.get(index - 1).matches(".")) {
        sql.delete(tokens.get(index - 2).start(), tokens.get(index).start());
      }
    }
    return "WITH %s SELECT * FROM (%s) adapted".formatted(definitions, sql);
  }

  /** Returns the relations that the view {@code name} depends on, with their current columns. */
  List<ViewDefinition.Input> readInputs(String name) {
    return listInputNames(SqlText.quoteTableName(qualifyName(name))).stream()
        .map(input ->
            new ViewDefinition.Input(
                input, listNames(readColumns(input)), readColumnTypes(name, input)))
        .toList();
  }

  List<TableName> listInputNames(String quotedViewName) {
    return queryCatalog(INPUTS_SQL, quotedViewName, LocalServer.SCHEMA_ROLE).stream()
        .map(row -> new TableName(row.getString(0), row.getString(1)))
        .toList();
  }

  private Map<String, String> readColumnTypes(String viewName, TableName input) {
    Map<String, String> types = new TreeMap<>();
    queryCatalog(
            READ_TYPES_SQL,
            SqlText.quoteTableName(qualifyName(viewName)),
            SqlText.quoteTableName(input))
        .forEach(row -> types.put(row.getString(0), row.getString(1)));
    return types;
  }

  List<CommandResult.Row> queryCatalog(String sql, String... parameters) {
    return connection
        .executePipeline(
            List.of(
                LocalSettings.createPortableOutputCommand("pg_catalog"),
                Command.of(sql, parameters).withCaching()))
        .getLast()
        .getRows();
  }

  /** Returns the statements that replace {@code table} with one that has {@code recordedNames}. */
  List<String> formatReplacement(
      String table, int index, List<String> recordedNames, List<InputColumn> columns) {
    return List.of(
        "ALTER TABLE %s RENAME TO crosswind_input_%d_%d"
            .formatted(table, connection.getProcessId(), index),
        formatRecordedTable(table, recordedNames, columns));
  }

  private static String formatRecordedTable(
      String table, List<String> recordedNames, List<InputColumn> columns) {
    Map<String, InputColumn> columnsByName = Maps.uniqueIndex(columns, InputColumn::name);
    var elements = new StringJoiner(", ", "CREATE TABLE " + table + " (", ")");
    recordedNames.forEach(name ->
        elements.add(
            columnsByName
                .getOrDefault(name, new InputColumn(name, "text", "", false))
                .formatDefinition()));
    List<String> key = listNames(columns.stream().filter(InputColumn::isKey).toList());
    if (!key.isEmpty() && recordedNames.containsAll(key)) {
      elements.add("PRIMARY KEY " + formatColumnList(key));
    }
    return elements.toString();
  }

  /** A column that has moved is dropped and added, which fails if the view reads it. */
  private static List<String> formatAlterations(
      String table, List<String> recordedNames, List<InputColumn> columns) {
    List<String> statements = new ArrayList<>();
    int keptCount = 0;
    for (String name : recordedNames) {
      if (keptCount < columns.size() && columns.get(keptCount).name().equals(name)) {
        keptCount++;
      } else {
        statements.add("ALTER TABLE %s DROP %s".formatted(table, SqlText.quoteIdentifier(name)));
      }
    }
    columns
        .subList(keptCount, columns.size())
        .forEach(column ->
            statements.add(
                "ALTER TABLE %s ADD COLUMN %s".formatted(table, column.formatDefinition())));
    return statements;
  }

  /**
   * In deparsed text, only an alias follows a name or a parenthesis, and keywords are upper case.
   */
  private static boolean mayHaveAliasList(String sql) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    Predicate<SqlToken> isName =
        token -> token.isIdentifier() && !Ascii.isUpperCase(sql.charAt(token.start()));
    return IntStream.range(2, tokens.size())
        .anyMatch(index ->
            tokens.get(index).matches("(")
                && isName.test(tokens.get(index - 1))
                && (tokens.get(index - 2).matches(")") || isName.test(tokens.get(index - 2))));
  }

  /**
   * Returns whether {@code sql} casts anything but a whole row to the type of {@code table}. A view
   * of 0.3.0 may have a constant of that type.
   */
  private static boolean hasRowConstant(String sql, TableName table) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    return IntStream.range(5, tokens.size())
        .anyMatch(index ->
            tokens.get(index).value().equals(table.name())
                && tokens.get(index - 2).value().equals(table.schema())
                && tokens.get(index - 3).matches(":")
                && !tokens.get(index - 5).matches("*"));
  }

  /**
   * Such a row keeps its original columns in PostgreSQL, but is deparsed as {@code alias.*}. Throws
   * 55000 if {@code sql} also has another whole row, which may need a table's current columns.
   */
  private boolean hasWholeRowOfJoin(String sql) {
    Set<String> aliases =
        QueryTree.analyzeStatement(
                connection, sql, List.of(), LocalSettings.toParameters(defaultSettings))
            .listJoinAliases();
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    List<String> rowNames =
        IntStream.range(2, tokens.size())
            .filter(index -> tokens.get(index).matches("*") && tokens.get(index - 1).matches("."))
            .mapToObj(index -> tokens.get(index - 2).value())
            .toList();
    boolean hasJoinRow = rowNames.stream().anyMatch(aliases::contains);
    if (hasJoinRow && !aliases.containsAll(rowNames)) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "it reads the whole rows of a join and of a table, and the columns of its tables have changed; replace the view");
    }
    return hasJoinRow;
  }

  List<String> listResolvedNames(String sql, SessionSettings settings) {
    return QueryTree.analyzeStatement(
            connection, sql, List.of(), LocalSettings.toParameters(settings))
        .listResolvedNames();
  }

  String deparseView(String quotedName) {
    return queryCatalog("SELECT btrim(pg_get_viewdef($1::text::regclass), ' ;')", quotedName)
        .getFirst()
        .getString(0);
  }

  List<InputColumn> readColumns(TableName relation) {
    return queryCatalog(COLUMNS_SQL, SqlText.quoteTableName(relation)).stream()
        .map(row ->
            new InputColumn(
                row.getString(0), row.getString(1), row.getString(2), row.getBoolean(3)))
        .toList();
  }

  private static List<String> listNames(List<InputColumn> columns) {
    return columns.stream().map(InputColumn::name).toList();
  }

  static String formatColumnList(List<String> columns) {
    return columns.isEmpty()
        ? ""
        : columns.stream()
            .map(SqlText::quoteIdentifier)
            .collect(Collectors.joining(", ", "(", ")"));
  }
}

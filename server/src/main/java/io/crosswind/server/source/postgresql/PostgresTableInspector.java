package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.PartitionGuard;
import io.crosswind.server.source.TableInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Inspects one table on one connection. */
record PostgresTableInspector(
    PostgresConnection connection,
    TableName table,
    TableTraits traits,
    long definitionHash,
    CancellationToken cancellation)
    implements TableInspector {
  private static final int MAX_REPORTED_VALUE_LENGTH = 100;
  private static final int SAMPLE_ROW_COUNT = 1000;
  private static final String SCAN_TIMEOUT = "6h";
  private static final String FIXED_PATH_SQL =
      "SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)";

  /** No statistic bounds the work of a view. */
  private static final String VIEW_HASH_TIMEOUT = "3s";

  private static final Set<String> REFUSED_KEYWORDS =
      Set.of(
          "select",
          "table",
          "over",
          "current_date",
          "current_time",
          "current_timestamp",
          "localtime",
          "localtimestamp");

  /** A literal such as 'now' that is cast to a date or time, or {@code age} of one argument. */
  private static final Pattern CLOCK_LITERAL_PATTERN =
      Pattern.compile(
          "'\\s*(now|today|tomorrow|yesterday)\\b[^']*'(\\s*::\\s*text|[\\s)])*(::|as\\s)\\s*(pg_catalog\\.)?(date|time)"
              + "|\\b(date|time\\w*|zone)[\\s(\\d)]*'\\s*(now|today|tomorrow|yesterday)\\b|\\bage\\s*\\([^,()]*\\)",
          Pattern.CASE_INSENSITIVE);

  /** A quoted constant, or an integer, in the text of a constraint. */
  private static final Pattern CONSTANT_PATTERN =
      Pattern.compile("\"[^\"]*\"|::[\\w ]+\\([\\d,]+\\)|'((?:[^']|'')*+)'|\\b(\\d+)\\b");

  private static final String REFUSED_FUNCTION_SQL =
      """
      SELECT proname FROM pg_proc
      WHERE CASE WHEN oid < 16384 THEN proname = ANY ($1::name[]) AND (provolatile = 'v'
          OR prokind <> 'f' OR proretset OR proname ~ '^now$|^(transaction|statement)_timestamp$')
        ELSE proname = ANY ($2::name[]) AND (provolatile <> 'i' OR prolang NOT IN (12, 13)) END
      LIMIT 1\
      """;

  @Override
  public long readDefinitionHash() {
    return parseDefinitionHash(executeCommands(createDefinitionCommand()));
  }

  @Override
  public long readDependencyHash(List<String> columnNames) {
    List<CommandResult> results =
        connection.executePipeline(
            List.of(
                Command.of("BEGIN ISOLATION LEVEL REPEATABLE READ"),
                createDefinitionCommand(),
                DefinitionHash.createDependencyCommand(table, columnNames, 0),
                Command.of("COMMIT")),
            cancellation);
    checkDefinition(results.get(1));
    return results.get(2).getFirstRow().getLong(0);
  }

  @Override
  public ValueType describeExpression(String expression) {
    checkRowExpression(expression);
    String select = "SELECT %s FROM %s".formatted(expression, SqlText.quoteTableName(table));
    String typeSql =
        """
        SELECT t.oid,
          CASE WHEN t.typcollation <> 0 THEN (
            SELECT collnamespace::regnamespace || '.' || quote_ident(collname) FROM pg_collation
            WHERE oid = pg_collation_for(value)::regcollation AND (oid <> 100 OR t.typcollation <> 100)) END
        FROM (SELECT) AS one LEFT JOIN (%s LIMIT 0) AS mapped (value) ON true
          JOIN pg_type t ON t.oid = pg_typeof(value)\
        """
            .formatted(select);
    Command description = Command.describeStatement(select);
    List<CommandResult> results =
        executeUnderLock(
            List.of(createPathCommand(), description),
            List.of(createPathCommand(), description, Command.of(typeSql)));
    int modifier = results.get(1).fields().getFirst().typeModifier();
    CommandResult.Row row = results.get(2).getFirstRow();
    Command name =
        Command.of(
            "SELECT format_type($1, CASE WHEN $1::oid < 16384 THEN $2::int END)",
            row.getString(0),
            Integer.toString(modifier));
    return new ValueType(
        executeCommands(name).getFirstRow().getString(0), row.getNullableString(1));
  }

  /**
   * PostgreSQL's constraint exclusion is the prover. The bounds of the table's own partitions do
   * not count, because attaching one is routine. A table that can have no row, as under a policy
   * that denies the role, would prove any values.
   */
  @Override
  public boolean hasProvenValues(String expression, List<String> values, String timeZone) {
    String condition = PartitionGuard.formatCondition(expression, values);
    Command settings =
        Command.of(
            """
            SELECT set_config('TimeZone', $1, true), set_config('constraint_exclusion', 'on', true),
              set_config('enable_partition_pruning', 'off', true)\
            """,
            timeZone);
    Command otherValues = createExplainCommand("NOT (" + condition + ")");
    List<CommandResult> results =
        executeUnderLock(
            List.of(settings, createPathCommand(), otherValues),
            List.of(
                UnhashedProofInputs.createCommand(table, expression),
                createPathCommand(),
                otherValues,
                createExplainCommand(condition)));
    return results.get(0).batches().isEmpty()
        && isRefuted(results.get(2))
        && !isRefuted(results.get(3));
  }

  @Override
  public Optional<String> findUndeclaredValue(
      String expression, List<String> values, String timeZone) {
    String sql =
        "SELECT quote_nullable(left((%s)::text, %d)) FROM %s WHERE NOT (%s) LIMIT 1"
            .formatted(
                expression,
                MAX_REPORTED_VALUE_LENGTH,
                SqlText.quoteTableName(table),
                PartitionGuard.formatRowCondition(expression, values));
    return scanTable(sql, timeZone, SCAN_TIMEOUT);
  }

  @Override
  public List<List<String>> listConstraintConstants(String column) {
    String sql =
        """
        SELECT pg_get_constraintdef(k.oid)
        FROM pg_constraint k JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE conrelid = $1::regclass AND attname = $2 AND contype = 'c' AND convalidated
        ORDER BY cardinality(conkey), conname\
        """;
    return executeCommands(
            createPathCommand(), Command.of(sql, SqlText.quoteTableName(table), column))
        .getRows()
        .stream()
        .map(row ->
            CONSTANT_PATTERN
                .matcher(row.getString(0))
                .results()
                .map(match ->
                    match.group(1) == null ? match.group(2) : match.group(1).replace("''", "'"))
                .filter(Objects::nonNull)
                .distinct()
                .toList())
        .filter(constants -> !constants.isEmpty())
        .toList();
  }

  @Override
  public List<String> listConstrainedColumns() {
    String sql =
        """
        SELECT attname FROM pg_attribute WHERE attrelid = $1::regclass AND EXISTS (
          SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c' AND attnum = ANY (conkey))
        ORDER BY attnum\
        """;
    return executeCommands(Command.of(sql, SqlText.quoteTableName(table))).getRows().stream()
        .map(row -> row.getString(0))
        .toList();
  }

  @Override
  public Optional<RowHashes> hashRows(List<String> expressions, List<String> sampleKey) {
    String limit =
        sampleKey.isEmpty()
            ? ""
            : "ORDER BY %s LIMIT %d".formatted(String.join(", ", sampleKey), SAMPLE_ROW_COUNT);
    return scanTable(
            """
            SELECT concat_ws(' ', sum("#hash"), min("#hash"), max("#hash"))
            FROM (SELECT ('x' || left(md5(ROW(%s)::text), 15))::bit(60)::bigint AS "#hash" FROM %s %s OFFSET 0) AS sample HAVING count(*) > 0\
            """
                .formatted(String.join(", ", expressions), SqlText.quoteTableName(table), limit),
            "UTC",
            traits.isView() ? VIEW_HASH_TIMEOUT : SCAN_TIMEOUT)
        .map(RowHashes::parseText);
  }

  /**
   * Returns the results of {@code commands}, which read the definition {@link #definitionHash}.
   * PostgreSQL plans with the latest catalog, whatever the snapshot. So {@code lockingCommands}
   * first lock the table, after which no constraint or column can be dropped, and the hash is
   * compared before and after {@code commands}, because a weaker lock suffices to validate a
   * constraint or to attach a partition.
   */
  private List<CommandResult> executeUnderLock(
      List<Command> lockingCommands, List<Command> commands) {
    List<Command> comparison = List.of(Command.of(FIXED_PATH_SQL), createDefinitionCommand());
    List<CommandResult> results =
        connection.executePipeline(
            Stream.of(lockingCommands, comparison, commands, comparison)
                .flatMap(List::stream)
                .toList(),
            cancellation);
    int startIndex = lockingCommands.size() + comparison.size();
    checkDefinition(results.get(startIndex - 1));
    checkDefinition(results.getLast());
    return results.subList(startIndex, startIndex + commands.size());
  }

  private Command createDefinitionCommand() {
    return TableState.createCommand(
        new TableVersion(table, 0, traits), /* omitsPartitions= */ true);
  }

  private static long parseDefinitionHash(CommandResult result) {
    TableState state = TableState.parseResult(result);
    return state == null ? 0 : state.definitionHash();
  }

  private void checkDefinition(CommandResult result) {
    if (parseDefinitionHash(result) != definitionHash) {
      throw new QueryException(TableCheck.createDefinitionError(table));
    }
  }

  private Command createExplainCommand(String condition) {
    return Command.of(
        "EXPLAIN (COSTS OFF) SELECT FROM %s WHERE %s"
            .formatted(SqlText.quoteTableName(table), condition));
  }

  private static boolean isRefuted(CommandResult explanation) {
    List<String> plan =
        explanation.getRows().stream().map(row -> row.getString(0).strip()).toList();
    return plan.getFirst().equals("Result") && plan.getLast().equals("One-Time Filter: false");
  }

  private Optional<String> scanTable(String sql, String timeZone, String timeout) {
    Command settings =
        Command.of(
            "SELECT set_config('TimeZone', $1, true), set_config('statement_timeout', $2, true)",
            timeZone,
            timeout);
    return executeCommands(settings, createPathCommand(), Command.of(sql)).getRows().stream()
        .map(row -> row.getString(0))
        .findFirst();
  }

  private void checkRowExpression(String expression) {
    if (CLOCK_LITERAL_PATTERN.matcher(expression).find()) {
      throw createRefusal("the current time");
    }
    List<SqlToken> tokens = SqlLexer.tokenizeSql(expression);
    List<String> calledNames = new ArrayList<>();
    List<String> qualifiedNames = new ArrayList<>();
    for (int index = 1; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index - 1);
      if (REFUSED_KEYWORDS.stream().anyMatch(token::matches)) {
        throw createRefusal(token.value());
      }
      if (token.isIdentifier() && tokens.get(index).matches("(")) {
        calledNames.add(token.value());
        if (index > 1 && tokens.get(index - 2).matches(".")) {
          qualifiedNames.add(token.value());
        }
      }
    }
    Command lookup =
        Command.of(
            REFUSED_FUNCTION_SQL,
            ArrayLiterals.encodeStrings(calledNames),
            ArrayLiterals.encodeStrings(qualifiedNames));
    List<CommandResult.Row> refused = executeCommands(lookup).getRows();
    if (!refused.isEmpty()) {
      throw createRefusal(refused.getFirst().getString(0));
    }
  }

  /** Returns the command that selects the path under which a statement reads the table. */
  private Command createPathCommand() {
    return Command.of(
        "SELECT set_config('search_path', $1, true), set_config('lock_timeout', '1s', true)",
        traits.isView() ? null : "pg_catalog");
  }

  private static QueryException createRefusal(String word) {
    return new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "it must depend on its row alone, but uses %s; put that in a view at the source"
            .formatted(word));
  }

  /** Runs the commands in one transaction, and returns the last one's result. */
  private CommandResult executeCommands(Command... commands) {
    return connection.executePipeline(List.of(commands), cancellation).getLast();
  }
}

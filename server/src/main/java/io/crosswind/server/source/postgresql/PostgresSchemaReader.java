package io.crosswind.server.source.postgresql;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ForeignKey;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.source.ExtensionFunction;
import io.crosswind.server.source.PageSample;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.TableChanges;
import io.crosswind.server.source.TableInspector;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the {@link SchemaQueries} on one connection. */
record PostgresSchemaReader(
    PostgresConnection connection, ServerConfig server, CancellationToken cancellation)
    implements SchemaReader {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private static final int MAX_IMPORT_ATTEMPT_COUNT = 3;

  /** Matches {@link Operation.Chunking#formatCondition}. */
  private static final Pattern CHUNK_CONDITION =
      Pattern.compile(
          "\\([\\w\"]+\\.ctid >= \\$\\d+::pg_catalog\\.tid AND [\\w\"]+\\.ctid < \\$\\d+::pg_catalog\\.tid\\)");

  /** A stored byte is invalid in UTF-8, or has no equivalent in it. */
  private static final Set<String> CONVERSION_ERROR_STATES = Set.of("22021", "22P05");

  @Override
  public SchemaDigest readDigest(boolean trustsStatistics) {
    return parseDigest(executeCommands(createDigestCommand(trustsStatistics)).getFirst());
  }

  private static Command createDigestCommand(boolean trustsStatistics) {
    return Command.of(SchemaQueries.DIGEST, Boolean.toString(trustsStatistics)).withCaching();
  }

  private static SchemaDigest parseDigest(CommandResult result) {
    CommandResult.Row row = result.getFirstRow();
    Map<Long, Long> tableHashes = new HashMap<>();
    parseJson(row.getString(2), JsonNode.class)
        .properties()
        .forEach(
            entry -> tableHashes.put(Long.parseLong(entry.getKey()), entry.getValue().asLong()));
    return new SchemaDigest(row.getString(0), row.getString(1), tableHashes);
  }

  @Override
  public SourceSchema importSchema(boolean trustsStatistics) {
    return importWithDigest(trustsStatistics, null).schema();
  }

  @Override
  public SourceSchema importTables(boolean trustsStatistics, Set<Long> oids) {
    return importWithDigest(trustsStatistics, oids).schema();
  }

  @Override
  public DigestedSchema importWithDigest(boolean trustsStatistics, @Nullable Set<Long> oids) {
    String oidArray =
        oids == null
            ? null
            : ArrayLiterals.encodeStrings(oids.stream().map(String::valueOf).toList());
    try {
      return readSchema(trustsStatistics, oidArray, /* masksNonAscii= */ false);
    } catch (QueryException failure) {
      if (!CONVERSION_ERROR_STATES.contains(failure.getError().sqlState())) {
        throw failure;
      }
      executeCommands(Command.of("ROLLBACK"));
      return readSchema(trustsStatistics, oidArray, /* masksNonAscii= */ true);
    }
  }

  /** {@code oidArray} is null for all tables. */
  private DigestedSchema readSchema(
      boolean trustsStatistics, @Nullable String oidArray, boolean masksNonAscii) {
    List<CommandResult> results;
    int attemptCount = 0;
    // An import that overlaps a table's replacement has neither table, which would free its name.
    do {
      results = readCatalog(trustsStatistics, oidArray, masksNonAscii);
    } while (results.get(11).getFirstRow().getBoolean(0)
        && ++attemptCount < MAX_IMPORT_ATTEMPT_COUNT);
    var clockViews = new ClockViews(parseRows(results.get(6), ClockViews.View.class));
    CommandResult.Row database = results.get(1).getFirstRow();
    var schema =
        new SourceSchema(
            (int) database.getLong(0),
            database.getString(1),
            parseJson(database.getString(2), DatabaseLocale.class),
            parseRows(results.get(2), SourceTable.class).stream()
                .map(clockViews::addDefinition)
                .toList(),
            parseRows(results.get(3), SourceSchema.Type.class),
            parseRows(results.get(4), SourceSchema.Collation.class),
            parseJson(database.getString(3), ServerEnvironment.class),
            database.getBoolean(4),
            parseRows(results.get(5), TableName.class),
            clockViews.listLockedViews(),
            parseRows(results.get(7), SourceSchema.TableOid.class),
            parseRows(results.get(8), ForeignKey.class),
            parseRows(results.get(9), ExtensionFunction.class),
            SourceSchema.NameHistory.EMPTY.withSystemId(readSystemId()));
    SchemaDigest digest = parseDigest(results.get(10));
    // Privileges are read from the latest catalog, and not from the snapshot.
    boolean hasSameTables =
        digest
                .tableHashes()
                .keySet()
                .equals(
                    schema.tableOids().stream()
                        .map(SourceSchema.TableOid::oid)
                        .collect(Collectors.toSet()))
            && (oidArray != null || schema.tables().size() == schema.tableOids().size());
    return new DigestedSchema(schema, hasSameTables ? digest : SchemaDigest.UNKNOWN);
  }

  private List<CommandResult> readCatalog(
      boolean trustsStatistics, @Nullable String oidArray, boolean masksNonAscii) {
    return executeCommands(
        Command.of("BEGIN ISOLATION LEVEL REPEATABLE READ"),
        Command.of(SchemaQueries.DATABASE),
        Command.of(
            SchemaQueries.TABLES,
            Boolean.toString(trustsStatistics),
            server.source(),
            Boolean.toString(masksNonAscii),
            oidArray),
        Command.of(SchemaQueries.TYPES),
        Command.of(SchemaQueries.COLLATIONS),
        Command.of(SchemaQueries.CHILD_TABLES),
        Command.of(ClockViews.VIEWS_SQL),
        Command.of(SchemaQueries.TABLE_OIDS),
        Command.of(SchemaQueries.FOREIGN_KEYS),
        Command.of(ExtensionQueries.FUNCTIONS),
        createDigestCommand(trustsStatistics),
        Command.of(SchemaQueries.HAS_DROPPED_TABLE),
        Command.of("COMMIT"));
  }

  /** Returns an empty text if the server refuses the function. */
  private String readSystemId() {
    try {
      return executeCommands(Command.of("SELECT (pg_control_system()).system_identifier"))
          .getFirst()
          .getFirstRow()
          .getString(0);
    } catch (QueryException failure) {
      if (!connection.isOpen() || cancellation.isCancelled()) {
        throw failure;
      }
      return "";
    }
  }

  @Override
  public List<TableChanges> listTableChanges() {
    return parseRows(
        executeCommands(Command.of(SchemaQueries.TABLE_CHANGES, "false")).getFirst(),
        TableChanges.class);
  }

  @Override
  public PageSample samplePages(
      TableName table, List<Column> columns, double pageFraction, int seed) {
    CommandResult.Row row =
        executeCommands(
                Command.of(SampleQuery.SETTINGS_SQL),
                Command.of(SampleQuery.formatSql(table, columns, pageFraction, seed)))
            .getLast()
            .getFirstRow();
    Map<String, PageSample.ColumnSample> samples = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      samples.put(
          columns.get(index).name(),
          parseJson(row.getString(1 + index), PageSample.ColumnSample.class));
    }
    return new PageSample(pageFraction, row.getLong(0), row.getDouble(1 + columns.size()), samples);
  }

  @Override
  public TableInspector inspectTable(SourceTable table) {
    return new PostgresTableInspector(
        connection, table.name(), table.traits(), table.definitionHash(), cancellation);
  }

  @Override
  public List<String> listDatabases() {
    return readStrings(
        Command.of(
            "SELECT datname FROM pg_database WHERE datallowconn AND NOT datistemplate AND has_database_privilege(oid, 'CONNECT') ORDER BY datname"));
  }

  @Override
  public List<String> listForbiddenDatabases() {
    return readStrings(
        Command.of(
            "SELECT datname FROM pg_database WHERE datallowconn AND NOT datistemplate AND NOT has_database_privilege(oid, 'CONNECT') ORDER BY datname"));
  }

  @Override
  public List<TableName> listForbiddenTables() {
    Command query =
        Command.of(
            """
            SELECT json_build_object('schema', nspname, 'name', relname)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind IN ('r', 'p', 'v', 'm', 'f')
              AND NOT (has_schema_privilege(n.oid, 'USAGE') AND has_any_column_privilege(c.oid, 'SELECT'))\
            """);
    return parseRows(executeCommands(query).getFirst(), TableName.class);
  }

  @Override
  public List<String> listErrors() {
    return readStrings(Command.of(RoleChecks.ERRORS, Boolean.toString(server.isReplica())));
  }

  @Override
  public String readTimeZoneDigest(String zone) {
    List<Command> commands = new ArrayList<>();
    TimeZoneDigest.listSettings(zone)
        .forEach((name, value) ->
            commands.add(Command.of("SELECT pg_catalog.set_config($1, $2, true)", name, value)));
    commands.add(TimeZoneDigest.createCommand());
    return connection.executePipeline(commands, cancellation).getLast().getFirstRow().getString(0);
  }

  @Override
  public List<String> listWarnings() {
    int maxConnections =
        Objects.requireNonNullElse(
            server.maxConnections(), ConnectionBudget.DEFAULT_SESSION_CONNECTION_COUNT);
    List<String> warnings =
        new ArrayList<>(
            readStrings(Command.of(RoleChecks.WARNINGS, Integer.toString(maxConnections))));
    if (connection.isPinned()) {
      warnings.add(RoleChecks.POOLER_WARNING);
    }
    return warnings;
  }

  @Override
  public ServerCapacity readCapacity() {
    List<CommandResult> results =
        executeCommands(
            LoginState.createCommand(),
            Command.of("SHOW max_connections"),
            Command.of(RoleChecks.LIMITED_ROLE));
    LoginState state = LoginState.parseResult(results.getFirst());
    return new ServerCapacity(
        state.instance(),
        Math.toIntExact(results.get(1).getFirstRow().getLong(0)),
        state.canShareSnapshots(),
        state.isInRecovery(),
        results.getLast().getRows().stream()
            .map(row -> new LimitedRole(row.getString(0), Math.toIntExact(row.getLong(1))))
            .findFirst()
            .orElse(null));
  }

  @Override
  public Optional<String> findLagMeasurementError() {
    Function<Command, CommandResult> executor = command -> executeCommands(command).getFirst();
    try {
      if (LogQueries.readLogPosition(executor).isInRecovery() && !server.isReplica()) {
        var _ = LogQueries.readRecoveryProgress(executor);
      }
      return Optional.empty();
    } catch (QueryException failure) {
      if (!connection.isOpen()) {
        throw failure;
      }
      return Optional.of(failure.getError().message());
    }
  }

  /** The chunks of a scan together read the whole table, so their range is left out. */
  @Override
  public List<String> explainStatement(String sql) {
    String unchunkedSql = CHUNK_CONDITION.matcher(sql).replaceAll("true");
    List<SqlToken> tokens = SqlLexer.tokenizeSql(unchunkedSql);
    int parameterCount =
        IntStream.range(1, tokens.size())
            .filter(index -> tokens.get(index - 1).matches("$"))
            .map(index -> Integer.parseInt(tokens.get(index).value()))
            .max()
            .orElse(0);
    String name = "crosswind_explain_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    List<CommandResult> results =
        executeCommands(
            Command.of("BEGIN"),
            Command.of("SET LOCAL plan_cache_mode = force_generic_plan"),
            Command.of("SET LOCAL statement_timeout = '2s'"),
            Command.of("PREPARE " + name + " AS " + unchunkedSql),
            Command.of(
                "EXPLAIN EXECUTE "
                    + name
                    + (parameterCount == 0
                        ? ""
                        : "(NULL" + ", NULL".repeat(parameterCount - 1) + ")")),
            Command.of("DEALLOCATE " + name),
            Command.of("ROLLBACK"));
    return results.get(4).getRows().stream().map(row -> row.getString(0)).toList();
  }

  private List<String> readStrings(Command command) {
    return executeCommands(command).getFirst().getRows().stream()
        .map(row -> row.getString(0))
        .toList();
  }

  private List<CommandResult> executeCommands(Command... commands) {
    return connection.executePipeline(List.of(commands), cancellation);
  }

  private static <T> List<T> parseRows(CommandResult result, Class<T> type) {
    return result.getRows().stream().map(row -> parseJson(row.getString(0), type)).toList();
  }

  private static <T> T parseJson(String json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

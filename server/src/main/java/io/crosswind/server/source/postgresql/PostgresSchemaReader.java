package io.crosswind.server.source.postgresql;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.SqlText;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceSchema;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Runs the {@link SchemaQueries} on one connection. */
record PostgresSchemaReader(
    PostgresConnection connection, ServerConfig server, CancellationToken cancellation)
    implements SchemaReader {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_REPORTED_VALUE_LENGTH = 100;

  @Override
  public SchemaDigest readDigest() {
    CommandResult.Row row =
        executeCommands(Command.of(SchemaQueries.DIGEST).withCaching()).getFirst().getFirstRow();
    return new SchemaDigest(row.getString(0), row.getString(1));
  }

  @Override
  public SourceSchema importSchema() {
    List<CommandResult> results =
        executeCommands(
            Command.of("BEGIN ISOLATION LEVEL REPEATABLE READ"),
            Command.of(SchemaQueries.DATABASE),
            Command.of(SchemaQueries.TABLES, server.source()),
            Command.of(SchemaQueries.TYPES),
            Command.of(SchemaQueries.COLLATIONS),
            Command.of("COMMIT"));
    CommandResult.Row database = results.get(1).getFirstRow();
    return new SourceSchema(
        (int) database.getLong(0),
        database.getString(1),
        parseJson(database.getString(2), DatabaseLocale.class),
        parseRows(results.get(2), SourceTable.class),
        parseRows(results.get(3), SourceSchema.Type.class),
        parseRows(results.get(4), SourceSchema.Collation.class));
  }

  /** With constraint exclusion, a matching CHECK constraint answers without a scan. */
  @Override
  public Optional<String> findUndeclaredValue(
      TableName table, String column, List<String> values, String timeZone) {
    String sql =
        "SELECT quote_nullable(left(%1$s::text, %2$d)) FROM %3$s WHERE %1$s IS NULL OR %1$s NOT IN (%4$s) LIMIT 1"
            .formatted(
                SqlText.quoteIdentifier(column),
                MAX_REPORTED_VALUE_LENGTH,
                SqlText.quoteTableName(table),
                values.stream().map(SqlText::quoteLiteral).collect(Collectors.joining(", ")));
    Command settings =
        Command.of(
            """
            SELECT set_config('TimeZone', $1, true), set_config('constraint_exclusion', 'on', true),
                   set_config('statement_timeout', '6h', true)\
            """,
            timeZone);
    return executeCommands(settings, Command.of(sql)).getLast().getRows().stream()
        .map(row -> row.getString(0))
        .findFirst();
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
    Command command =
        Command.of(
            SchemaQueries.WARNINGS,
            Boolean.toString(server.isReplica()),
            Integer.toString(server.maxConnections()));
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

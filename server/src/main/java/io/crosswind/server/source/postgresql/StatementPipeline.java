package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.sql.SqlText;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.SourceErrors;
import io.crosswind.server.source.SourceStatement;
import io.crosswind.server.source.postgresql.SnapshotExporter.Confirmation;
import io.crosswind.server.source.postgresql.SnapshotExporter.Export;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to run a statement, in one round trip.
 *
 * <p>A snapshot does not protect against DDL: after TRUNCATE or a table rewrite it silently reads
 * no rows, and it reads partitions that were attached later. So each table's catalog rows are read
 * twice, in the snapshot and after COMMIT. If they are equal, no such change lies between the
 * snapshot and the end of the statement. The last batch is held back until then.
 */
final class StatementPipeline {
  private static final String BEGIN_SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
  private static final String GATE_SQL = "SELECT pg_advisory_xact_lock_shared($1::int, $2::int)";
  private static final String REPORT_SQL = "SELECT " + SnapshotExporter.REPORT_COLUMNS;
  private static final String PORTAL_NAME = "stage";

  /** A portal is created once its parameters have arrived, so their upload is not counted. */
  private static final String DURATION_SQL =
      "SELECT date_part('epoch', clock_timestamp() - creation_time) AS s FROM pg_cursors WHERE name = '%s'"
          .formatted(PORTAL_NAME);

  /** A custom plan sees the arrays as constants, and can hash them and estimate from them. */
  private static final String SETTINGS_SQL =
      """
      SELECT count(set_config(name, value, true)) AS n,
             set_config('plan_cache_mode', 'force_custom_plan', true) IS NULL AS p
      FROM unnest($1::text[], $2::text[]) AS setting (name, value)\
      """;

  private final ServerConfig server;
  private final SourceStatement statement;
  private final List<byte[]> parameters;
  private final @Nullable Export export;
  private final CancellationToken cancellation;
  private final Consumer<SnapshotReport> reportListener;
  private final Consumer<Batch> output;
  private final Map<TableName, TableState> statesInSnapshot = new HashMap<>();
  private @Nullable QueryError tableError;
  private @Nullable Batch heldBatch;
  private boolean hasSnapshot;
  private double serverSeconds;

  /** {@code parameters} holds the encoded inputs of {@code statement}. */
  StatementPipeline(
      ServerConfig server,
      SourceStatement statement,
      List<byte[]> parameters,
      @Nullable Export export,
      CancellationToken cancellation,
      Consumer<SnapshotReport> reportListener,
      Consumer<Batch> output) {
    this.server = server;
    this.statement = statement;
    this.parameters = parameters;
    this.export = export;
    this.cancellation = cancellation;
    this.reportListener = reportListener;
    this.output = output;
  }

  /** Returns commands that prepare and plan the checks, and fill the backend's catalog caches. */
  static List<Command> createWarmUpCommands() {
    return List.of(
        Command.of(BEGIN_SQL).withCaching(),
        TableState.createCommand(new TableName("pg_catalog", "pg_am")),
        Command.of(GATE_SQL, "0", "0").withCaching(),
        Command.of(REPORT_SQL).withCaching(),
        Command.of(DURATION_SQL).withCaching(),
        Command.of(SETTINGS_SQL, "{}", "{}").withCaching(),
        Command.of("COMMIT"));
  }

  /** Runs the pipeline and returns the statement's duration on the server's clock, in seconds. */
  double executeOn(WorkerLease worker) {
    try {
      worker.executePipeline(createCommands());
    } catch (QueryException failure) {

      throwIfTableChanged();
      throw failure;
    }
    throwIfTableChanged();
    cancellation.throwIfCancelled();
    if (heldBatch != null) {
      output.accept(heldBatch);
    }
    return serverSeconds;
  }

  /** Returns whether the transaction is known to have had the right snapshot. */
  boolean hasSnapshot() {
    return hasSnapshot;
  }

  private List<Command> createCommands() {
    List<Command> commands = new ArrayList<>();
    if (export == null) {
      commands.add(Command.of(BEGIN_SQL).withCaching());
      commands.add(
          Command.of(REPORT_SQL)
              .withCaching()
              .withResultListener(result ->
                  acceptSnapshot(SnapshotExporter.createReport(server, result.getFirstRow()))));
    } else {
      addImportCommands(export, commands);
    }
    for (TableVersion table : statement.tables()) {
      commands.add(
          TableState.createCommand(table.name())
              .withResultListener(
                  result -> checkDefinition(table, TableState.parseResult(result))));
    }
    Map<String, String> settings = new HashMap<>(statement.settings().toStageParameters());
    settings.put(
        "statement_timeout",
        Integer.toString(Math.clamp(statement.timeoutMillis(), 1, Integer.MAX_VALUE)));
    commands.add(
        Command.of(
                SETTINGS_SQL,
                ArrayLiterals.encodeStrings(settings.keySet()),
                ArrayLiterals.encodeStrings(settings.values()))
            .withCaching());
    Command select =
        Command.of(statement.sql()).withPortal(PORTAL_NAME).withOutput(this::acceptBatch);
    parameters.forEach(select::withParameter);
    commands.add(select);
    commands.add(
        Command.of(DURATION_SQL)
            .withCaching()
            .withResultListener(result -> serverSeconds = result.getFirstRow().getDouble(0)));
    commands.add(Command.of("COMMIT"));
    for (TableVersion table : statement.tables()) {
      commands.add(
          TableState.createCommand(table.name())
              .withResultListener(result -> checkUnchanged(table, TableState.parseResult(result))));
    }
    return commands;
  }

  private void addImportCommands(Export pending, List<Command> commands) {
    String predictedIdentifier =
        pending.confirmation().isDone() ? null : pending.predictedIdentifier();
    if (predictedIdentifier != null) {
      commands.add(Command.of("BEGIN"));
      commands.add(
          Command.of(GATE_SQL, pending.gateKey(), Integer.toString(pending.gate())).withCaching());
      commands.add(Command.of("COMMIT"));
    }
    String identifier =
        predictedIdentifier != null
            ? predictedIdentifier
            : cancellation.await(pending.confirmation()).identifier();
    commands.add(Command.of(BEGIN_SQL).withCaching());
    commands.add(
        Command.of("SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(identifier))
            .withResultListener(_ -> {
              // Not cancellable: an exception here would close the connection.
              Confirmation confirmation = new CancellationToken().await(pending.confirmation());
              if (!confirmation.identifier().equals(identifier)) {
                throw new QueryException(
                    SqlState.SERIALIZATION_FAILURE,
                    "imported snapshot %s instead of %s"
                        .formatted(identifier, confirmation.identifier()));
              }
              acceptSnapshot(confirmation.report());
            }));
  }

  private void acceptSnapshot(SnapshotReport report) {
    hasSnapshot = true;
    reportListener.accept(report);
  }

  private void acceptBatch(Batch batch) {
    throwIfTableChanged();
    if (heldBatch != null && !cancellation.isCancelled()) {
      output.accept(heldBatch);
    }
    heldBatch = batch;
  }

  private void checkDefinition(TableVersion table, @Nullable TableState state) {
    if (state == null || state.definitionHash() != table.definitionHash()) {
      tableError =
          QueryError.of(
                  SqlState.SERIALIZATION_FAILURE,
                  "table %s was altered or dropped".formatted(SqlText.quoteTableName(table.name())))
              .withKind(QueryError.Kind.SCHEMA_CHANGED);
    } else {
      statesInSnapshot.put(table.name(), state);
    }
  }

  private void checkUnchanged(TableVersion table, @Nullable TableState state) {
    if (tableError == null && !Objects.equals(state, statesInSnapshot.get(table.name()))) {
      tableError =
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE,
              "table %s was truncated, rewritten or repartitioned after the snapshot was taken"
                  .formatted(SqlText.quoteTableName(table.name())));
      checkDefinition(table, state);
    }
  }

  private void throwIfTableChanged() {
    if (tableError != null) {
      throw new QueryException(tableError);
    }
  }
}

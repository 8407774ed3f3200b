package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.AtomicDouble;
import io.crosswind.planner.cost.ResultFormat;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.ArrayArguments;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PackedRows;
import io.crosswind.server.postgres.RowReader;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.ServerSession.ExportedSnapshot;
import io.crosswind.server.source.SourceErrors;
import io.crosswind.server.source.SourceStatement;
import io.crosswind.server.source.postgresql.SnapshotExporter.Export;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to run a statement, in one round trip. No row leaves before the {@link TableCheck}
 * has passed.
 */
final class StatementPipeline implements AutoCloseable {
  private static final String BEGIN_SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
  private static final String GATE_SQL = "SELECT pg_advisory_xact_lock_shared($1::int, $2::int)";
  private static final String REPORT_SQL = "SELECT " + SnapshotExporter.REPORT_COLUMNS;
  private static final String CLOCK_SQL = "SELECT extract(epoch FROM clock_timestamp()) AS t";
  private static final String SAVEPOINT_SQL = "SAVEPOINT stage";
  private static final String ROLLBACK_SQL = "ROLLBACK TO " + SAVEPOINT_SQL;
  private static final String PORTAL_NAME = "stage";
  private static final int MAX_SMALL_RESULT_BYTE_COUNT = 256 * 1024;

  /** A portal is created once its parameters have arrived, so their upload is not counted. */
  private static final String DURATION_SQL =
      "SELECT date_part('epoch', clock_timestamp() - creation_time) AS s, extract(epoch FROM creation_time) AS t FROM pg_cursors WHERE name = '%s'"
          .formatted(PORTAL_NAME);

  /** A custom plan sees the arrays as constants, and can hash them and estimate from them. */
  private static final String SETTINGS_SQL =
      """
      SELECT count(set_config(name, value, true)) AS n,
             set_config('plan_cache_mode', 'force_custom_plan', true) IS NULL AS p,
             extract(epoch FROM clock_timestamp()) AS t
      FROM unnest($1::text[], $2::text[]) AS setting (name, value)\
      """;

  /** Undefined table, function and type. */
  private static final Set<String> UNDEFINED_OBJECT_STATES = Set.of("42P01", "42883", "42704");

  private final PostgresSession session;
  private final SourceStatement statement;
  private final ArrayArguments arguments;
  private final Packing packing;
  private final boolean usesRoleSettings;
  private final @Nullable Export export;
  private final CancellationToken cancellation;
  private final Consumer<SnapshotReport> reportListener;
  private final CheckedOutput output;
  private final TableCheck tableCheck;
  private @Nullable SnapshotReport report;

  /** Filled by the control connection's thread before {@code earlyResult} completes. */
  private final List<Runnable> earlyComparisons = new ArrayList<>();

  private @Nullable CompletableFuture<CommandResult> earlyResult;
  private boolean isPacked;
  private boolean hasOverflowed;
  private boolean hasReceivedRows;
  private boolean hasOutputFailed;
  private boolean hasSnapshot;
  private double serverSeconds;
  private double settingsClockSeconds;
  private double parseSeconds;

  /** The most compact form of the result that an attempt may use. */
  enum Packing {
    SINGLE_BATCH,
    BATCHES,
    NONE
  }

  /**
   * {@code arguments} holds the encoded inputs and range of {@code statement}. With {@code
   * needsRolePath}, it runs under the {@link RoleSettings} even if it reads no view.
   */
  StatementPipeline(
      PostgresSession session,
      SourceStatement statement,
      ArrayArguments arguments,
      Packing packing,
      boolean needsRolePath,
      @Nullable Export export,
      CancellationToken cancellation,
      Consumer<SnapshotReport> reportListener,
      Consumer<Batch> output) {
    this.session = session;
    tableCheck =
        session.createTableCheck(
            statement,
            !statement.isChunk() && statement.expectedByteCount() <= MAX_SMALL_RESULT_BYTE_COUNT);
    this.statement = statement;
    this.arguments = arguments;
    this.packing = packing;
    usesRoleSettings =
        needsRolePath || statement.tables().stream().anyMatch(table -> table.traits().isView());
    this.export = export;
    this.cancellation = cancellation;
    this.reportListener = reportListener;
    this.output =
        new CheckedOutput(output, this::tryCheckEarly, () -> session.createSpool(statement.user()));
  }

  /** Returns commands that prepare and plan the checks, and fill the backend's catalog caches. */
  static List<Command> createWarmUpCommands() {
    return List.of(
        Command.of(BEGIN_SQL).withCaching(),
        TableState.createCommand(new TableName("pg_catalog", "pg_am"), TableTraits.STORED),
        new TransientConstraintCheck().createTablesCommand(List.of()),
        Command.of(REPORT_SQL).withCaching(),
        Command.of(DURATION_SQL).withCaching(),
        Command.of(SETTINGS_SQL, "{}", "{}").withCaching(),
        Command.of("COMMIT"));
  }

  /** Runs the statement in a transaction of its own. */
  void executeOn(WorkerLease worker) {
    List<Command> commands = createBeginCommands();
    commands.addAll(createStatementCommands(this::acceptBatch));
    commands.add(Command.of("COMMIT"));
    commands.addAll(tableCheck.createFinalCommands());
    executeCommands(worker, commands);
    List<Command> recheckCommands = tableCheck.createRecheckCommands();
    if (!recheckCommands.isEmpty()) {
      session.executeOnControl(recheckCommands, cancellation);
      tableCheck.throwIfFailed();
    }
  }

  /**
   * Runs the statement in {@code transaction}, and begins that if no earlier statement has.
   *
   * @param keepsLocks whether the statement's locks stay until the transaction ends, which alone
   *     protects a foreign table from DDL at its remote server
   */
  void executeInTransaction(WorkerLease worker, HeldTransaction transaction, boolean keepsLocks) {
    List<Command> commands = new ArrayList<>();
    SnapshotReport heldReport = transaction.getReport();
    if (heldReport == null) {
      commands.addAll(createBeginCommands());
      commands.add(
          Command.of(SAVEPOINT_SQL)
              .withResultListener(_ -> transaction.markBegun(requireNonNull(report))));
    } else {
      acceptSnapshot(heldReport);
      // The previous statement may have failed.
      commands.add(Command.of(ROLLBACK_SQL));
    }
    commands.addAll(createStatementCommands(batch -> acceptBatchOrAbort(batch, worker)));
    (keepsLocks
            ? List.of("CLOSE " + PORTAL_NAME, "RELEASE " + SAVEPOINT_SQL, SAVEPOINT_SQL)
            : List.of(ROLLBACK_SQL))
        .forEach(sql -> commands.add(Command.of(sql)));
    executeCommands(worker, commands);
    // A function may have caught the cancellation.
    worker.throwIfAborted();
    session.executeOnControl(tableCheck.createFinalCommands(), cancellation);
    tableCheck.throwIfFailed();
  }

  /** Delivers the batches that were held back. */
  void flushOutput() {
    cancellation.throwIfCancelled();
    output.releaseBatches(cancellation);
  }

  @Override
  public void close() {
    output.close();
  }

  /** Returns the time of the statement and of expanding its arguments, on the server's clock. */
  double getServerSeconds() {
    return serverSeconds;
  }

  /** Returns the server's time before the statement began, in which it locked the named tables. */
  double getParseSeconds() {
    return parseSeconds;
  }

  boolean hasReadForeignTable() {
    return tableCheck.hasReadForeignTable();
  }

  /** Returns whether the transaction is known to have had the right snapshot. */
  boolean hasSnapshot() {
    return hasSnapshot;
  }

  /**
   * Returns whether {@code failure} may be due to packing, for which the server holds the result in
   * temporary files, and a second run would repeat no row.
   */
  boolean canRetryUnpacked(QueryException failure) {
    String sqlState = failure.getError().sqlState();
    return (isPacked || arguments.hasPackedArray())
        && !hasReceivedRows
        && (sqlState.equals(SqlState.CONFIGURATION_LIMIT_EXCEEDED)
            || sqlState.equals(SqlState.DISK_FULL));
  }

  /**
   * Returns whether {@code failure} may come from an extension's function whose body names an
   * object without its schema, and a second run would repeat no row.
   */
  boolean canRetryWithRolePath(QueryException failure) {
    return !usesRoleSettings
        && !hasReceivedRows
        && UNDEFINED_OBJECT_STATES.contains(failure.getError().sqlState())
        && failure.getError().cause() != QueryError.Cause.MISSING_PARTITION;
  }

  /** Returns whether the result was too large for a single batch, so that no row has arrived. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  private void executeCommands(WorkerLease worker, List<Command> commands) {
    try {
      worker.executePipeline(commands);
    } catch (QueryException failure) {
      tableCheck.throwIfFailed();
      if (failure.getError().sqlState().equals(SqlState.QUERY_CANCELED)) {
        worker.throwIfAborted();
        throwIfClockStepped(worker, failure);
      }
      throw failure;
    }
    tableCheck.throwIfFailed();
    if (hasOverflowed) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the result exceeds the limits of a single batch");
    }
  }

  /**
   * The server measures {@code statement_timeout} on its wall clock. Makes {@code failure}
   * transient if the timeout has passed on that clock, but not on this node's monotonic clock.
   */
  private void throwIfClockStepped(WorkerLease worker, QueryException failure) {
    double timeoutSeconds = statement.timeoutMillis() / 1e3;
    if (settingsClockSeconds == 0 || worker.getAgeNanos() / 1e9 >= timeoutSeconds) {
      return;
    }
    var clockSeconds = new AtomicDouble();
    session.executeOnControl(
        List.of(
            Command.of(CLOCK_SQL)
                .withResultListener(result -> clockSeconds.set(result.getFirstRow().getDouble(0)))),
        cancellation);
    double elapsedSeconds = clockSeconds.get() - settingsClockSeconds;
    if (elapsedSeconds >= Math.max(timeoutSeconds, worker.getAgeNanos() / 1e9)) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.QUERY_CANCELED,
              "a forward step of the server's clock triggered statement_timeout before %d ms had passed"
                  .formatted(statement.timeoutMillis())),
          failure);
    }
  }

  private List<Command> createBeginCommands() {
    List<Command> commands = new ArrayList<>();
    if (export == null) {
      commands.add(Command.of(BEGIN_SQL).withCaching());
      commands.add(
          Command.of(REPORT_SQL)
              .withCaching()
              .withResultListener(result ->
                  acceptSnapshot(
                      SnapshotExporter.createReport(session.getServer(), result.getFirstRow()))));
    } else {
      addImportCommands(export, commands);
    }
    return commands;
  }

  private List<Command> createStatementCommands(Consumer<Batch> batchConsumer) {
    List<Command> commands = new ArrayList<>(tableCheck.createCommandsBefore());
    statement.proofs().forEach(proof -> commands.add(tableCheck.createProofCommand(proof)));
    commands.addAll(arguments.createDecoders(seconds -> serverSeconds += seconds));
    Map<String, String> settings = new HashMap<>(statement.settings().toStageParameters());
    if (statement.tables().stream().anyMatch(table -> table.traits().isView())) {
      // A function could catch the error of lock_timeout, so the StatementMonitor ends the wait.
      settings.put("lock_timeout", "0");
    }
    if (!statement.partitions().isEmpty()) {
      // With "on", the plan would rely on a partition's latest bounds, which the check ignores.
      settings.put("constraint_exclusion", "partition");
    }
    settings.putAll(PlanHints.chooseSettings(statement));
    settings.put("statement_timeout", formatTimeout());
    settings.put("application_name", session.formatSessionName(statement));
    commands.add(
        Command.of(
                SETTINGS_SQL,
                ArrayLiterals.encodeStrings(settings.keySet()),
                ArrayLiterals.encodeStrings(settings.values()))
            .withCaching()
            .withResultListener(
                result -> settingsClockSeconds = result.getFirstRow().getDouble(2)));
    Command select =
        arguments
            .bindValues(createSelect(batchConsumer), statement.formatComment())
            .withPortal(PORTAL_NAME);
    commands.addAll(
        usesRoleSettings ? RoleSettings.wrapSelect(statement, select) : List.of(select));
    commands.add(
        Command.of(DURATION_SQL)
            .withCaching()
            .withResultListener(result -> {
              serverSeconds += result.getFirstRow().getDouble(0);
              parseSeconds = Math.max(0, result.getFirstRow().getDouble(1) - settingsClockSeconds);
            }));
    commands.addAll(tableCheck.createCommandsAfter());
    return commands;
  }

  /**
   * A statement that reads a view runs under the role's {@code search_path}, so it stays as it is.
   */
  private Command createSelect(Consumer<Batch> batchConsumer) {
    String comment = statement.formatComment();
    // Many keys may match many rows, whatever the plan has expected.
    double byteCount =
        Math.max(statement.expectedByteCount(), (double) statement.countInputBytes());
    boolean shouldPack =
        packing != Packing.NONE
            && ResultFormat.isPacked(byteCount, statement.isChunk(), session.getRoundTripSeconds())
            && !usesRoleSettings;
    PackedRows format =
        shouldPack
            ? PackedRows.findFormat(statement.columnTypes(), statement.settings())
                .map(each ->
                    ResultFormat.isTextCoded(byteCount, statement.isChunk())
                        ? each
                        : each.withPlainText())
                .orElse(null)
            : null;
    isPacked = format != null;
    if (format == null) {
      return Command.of(comment + statement.sql())
          .withBinaryColumns(
              RowReader.selectBinaryColumns(statement.columnTypes(), statement.settings()))
          .withOutput(batchConsumer);
    }
    return packing == Packing.SINGLE_BATCH
            && format.fitsSingleBatch(statement.expectedRowCount(), statement.expectedByteCount())
        ? format.createSingleBatchCommand(
            comment, statement.sql(), batchConsumer, () -> hasOverflowed = true)
        : format.createCommand(comment, statement.sql(), batchConsumer);
  }

  private String formatTimeout() {
    return Integer.toString(Math.clamp(statement.timeoutMillis(), 1, Integer.MAX_VALUE));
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
              ExportedSnapshot confirmation = new CancellationToken().await(pending.confirmation());
              if (!confirmation.identifier().equals(identifier)) {
                throw new QueryException(
                    SqlState.SERIALIZATION_FAILURE,
                    "imported snapshot %s instead of %s"
                        .formatted(identifier, confirmation.identifier()));
              }
              acceptSnapshot(confirmation.report());
            }));
  }

  private void acceptSnapshot(SnapshotReport newReport) {
    report = newReport;
    hasSnapshot = true;
    if (session.getServer().isReplica() && report.replayLsn() == null) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE,
              "the replica is not in recovery, so it no longer follows its primary"));
    }
    reportListener.accept(report);
  }

  private void acceptBatch(Batch batch) {
    hasReceivedRows = true;
    tableCheck.throwIfFailed();
    if (!cancellation.isCancelled()) {
      output.addBatch(batch, cancellation);
    }
  }

  /** An exception from a callback would close the connection, and end its transaction. */
  private void acceptBatchOrAbort(Batch batch, WorkerLease worker) {
    try {
      if (!hasOutputFailed) {
        acceptBatch(batch);
      }
    } catch (QueryException failure) {
      hasOutputFailed = true;
      worker.abortStatement(failure.getError());
    }
  }

  private boolean tryCheckEarly() {
    if (!tableCheck.hasKnownInputs()) {
      return false;
    }
    if (earlyResult == null) {
      earlyResult =
          session.submitOnControl(tableCheck.createComparisonCommands(earlyComparisons::add));
    }
    // The server has computed all of a packed result, so the final check may well arrive first.
    if (isPacked && !earlyResult.isDone()) {
      return false;
    }
    cancellation.await(earlyResult);
    earlyComparisons.forEach(Runnable::run);
    tableCheck.throwIfFailed();
    tableCheck.markInputsLocked();
    return true;
  }
}

package io.crosswind.server.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.crosswind.planner.dialect.mysql.StatementTemplate;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.SourceErrors;
import io.crosswind.server.source.SourceStatement;
import io.crosswind.server.source.SourceTiming;
import io.crosswind.server.source.StatementListener;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot: a read-only transaction whose statements run one after the other. Thread-safe.
 *
 * <p>InnoDB takes the snapshot at the first read. A table that is swapped, or loses a partition,
 * between then and its own first read silently lacks rows. So the first statement is preceded by a
 * metadata lock on every table, which lasts until the transaction ends.
 */
final class Transaction {
  private static final Duration KEEPALIVE_INTERVAL = MySqlConnector.SILENCE_TIMEOUT.dividedBy(3);

  /** The wait for the locks, beyond the upload of a long statement. */
  private static final Duration BEGIN_TIMEOUT = Duration.ofSeconds(20);

  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 4_000;

  /** Covers the packet's header and the statements around the stage's. */
  private static final int PACKET_SLACK_BYTE_COUNT = 1_024;

  /** A key that its column's character set lacks, and a fallback from an index to a scan. */
  private static final Set<Long> HARMLESS_WARNINGS = Set.of(1977L, 1739L, 3170L);

  /** A statement that the server has started, and whose rows the gateway is still reading. */
  record RunningStatement(MySqlConnection connection, StatementListener listener) {}

  final long creationNanos = System.nanoTime();
  private final MySqlSession session;
  private final List<TableName> tables;
  private final FairSemaphore turns = new FairSemaphore(1, 0);

  /** Is cancelled when the snapshot is lost or released. */
  private final CancellationToken lifetime = new CancellationToken();

  private volatile @Nullable MySqlConnection connection;

  /** Null until all locks are held. */
  private volatile @Nullable Map<TableName, TableDefinition> definitions;

  private volatile @Nullable SnapshotReport report;
  private volatile @Nullable RunningStatement runningStatement;
  private volatile long lastStatementNanos = creationNanos;
  private volatile long lastUseNanos = creationNanos;

  Transaction(MySqlSession session, Set<TableName> tables) {
    this.session = session;
    this.tables = List.copyOf(tables);
  }

  /** Returns the tables that the snapshot of {@code statement} must lock. */
  static Set<TableName> listRequiredTables(SourceStatement statement) {
    Set<TableName> names =
        new LinkedHashSet<>(new StatementTemplate(statement.sql()).listLockedTables());
    listVersions(statement).stream()
        .filter(table -> table.definitionHash() != 0)
        .forEach(table -> names.add(table.name()));
    return names;
  }

  /** Returns the tables whose locks it holds. */
  List<TableName> listLockedTables() {
    return definitions == null || lifetime.isCancelled() ? List.of() : tables;
  }

  /** Returns the tables that it is locking one after the other, in that order. */
  List<TableName> listRequestedTables() {
    return definitions == null && connection != null && !lifetime.isCancelled()
        ? tables
        : List.of();
  }

  boolean canServe(Set<TableName> requiredTables) {
    return !lifetime.isCancelled() && tables.containsAll(requiredTables);
  }

  /** Returns for how long no statement has run or waited. */
  long getIdleNanos() {
    return turns.hasSharedPermit() ? System.nanoTime() - lastStatementNanos : 0;
  }

  Optional<RunningStatement> findRunningStatement() {
    return Optional.ofNullable(runningStatement);
  }

  Optional<SnapshotReport> findReport() {
    return Optional.ofNullable(report);
  }

  SourceTiming executeStatement(
      SourceStatement statement,
      StatementListener listener,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    long startNanos = System.nanoTime();
    session.checkMissingTables(statement);
    if (!tables.containsAll(listRequiredTables(statement))) {
      throw MySqlErrors.createTransientFailure(
          SqlState.SERIALIZATION_FAILURE,
          "the snapshot was taken without a lock on a table that the statement reads");
    }
    if (statement.countInputBytes() > StatementTemplate.MAX_INPUT_BYTE_COUNT) {
      throw StatementTemplate.createSizeError(
          "the keys and rows to send exceed %d bytes"
              .formatted(StatementTemplate.MAX_INPUT_BYTE_COUNT));
    }
    var template = new StatementTemplate(statement.sql());
    String sql =
        statement.formatComment()
            + template.expandPlaceholders(
                (input, column) -> listValues(statement.inputs().get(input), column),
                session.getDialect());
    try (var _ = turns.acquirePermit(statement.user(), cancellation)) {
      for (boolean canRetry = definitions == null; ; canRetry = false) {
        lifetime.throwIfCancelled();
        MySqlConnection worker =
            connection == null ? session.getWorkers().acquireWorker(cancellation) : connection;
        connection = worker;
        long sendNanos = System.nanoTime();
        try {
          new StatementRun(worker, statement, listener, output).executeSql(sql, cancellation);
          double executionSeconds = (System.nanoTime() - sendNanos) / 1e9;
          return new SourceTiming(
              (sendNanos - startNanos) / 1e9,
              executionSeconds,
              Math.min(executionSeconds, session.getRoundTripSeconds()),
              0);
        } catch (QueryException serverFailure) {
          QueryException failure =
              cancellation.isCancelled() ? serverFailure : detectShutdown(worker, serverFailure);
          // The server or a firewall may have ended the pooled connections.
          boolean isStale =
              canRetry && definitions == null && worker.isClosed() && !cancellation.isCancelled();
          handleFailure(worker, failure);
          cancellation.throwIfCancelled();
          if (!isStale) {
            throw translateFailure(failure, template);
          }
          session.getWorkers().closeIdleWorkers(Duration.ZERO);
        }
      }
    } finally {
      lastStatementNanos = System.nanoTime();
      lastUseNanos = lastStatementNanos;
    }
  }

  /** Keeps the server from ending an idle transaction. Does not block. */
  void sendKeepalive() {
    if (turns.hasSharedPermit()
        && System.nanoTime() - lastUseNanos > KEEPALIVE_INTERVAL.toNanos()) {
      lastUseNanos = System.nanoTime();
      runInTurn(worker -> worker.executeQuery("DO 0"), () -> {});
    }
  }

  /** Releases the locks at once, and fails the statements with {@code reason}. Does not block. */
  void abortTransaction(QueryError reason) {
    lifetime.cancel(reason);
    MySqlConnection worker = connection;
    if (worker != null) {
      worker.close();
      runInTurn(_ -> {}, this::releaseWorker);
    }
  }

  /** Ends the transaction after its running statement, and then runs {@code onEnd}. */
  void closeTransaction(Runnable onEnd) {
    lifetime.cancel(
        SourceErrors.createTransientError(
            SqlState.SERIALIZATION_FAILURE, "the snapshot has been released"));
    runInTurn(
        Transaction::resetWorker,
        () -> {
          releaseWorker();
          onEnd.run();
        });
  }

  private static void resetWorker(MySqlConnection worker) {
    worker.executeQuery(
        "ROLLBACK; SET wait_timeout = %d; %s"
            .formatted(
                MySqlConnector.POOLED_TIMEOUT.toSeconds(),
                worker.formatTimeout(MySqlConnector.STATEMENT_TIMEOUT)));
  }

  private void runInTurn(Consumer<MySqlConnection> action, Runnable finisher) {
    Thread.startVirtualThread(() -> {
      try (var _ = turns.acquirePermit("", new CancellationToken())) {
        MySqlConnection worker = connection;
        try {
          if (worker != null && !worker.isClosed()) {
            worker.setReadTimeout(MySqlConnector.ANSWER_TIMEOUT);
            action.accept(worker);
          }
        } catch (QueryException _) {
          requireNonNull(worker).close();
        } finally {
          finisher.run();
        }
      }
    });
  }

  /** The caller has the turn. */
  private void releaseWorker() {
    MySqlConnection worker = connection;
    connection = null;
    if (worker != null) {
      session.getWorkers().releaseWorker(worker);
    }
  }

  /** MySQL can report its shutdown as an interrupted statement, and then closes the connection. */
  private static QueryException detectShutdown(MySqlConnection worker, QueryException failure) {
    if (MySqlErrors.getErrorNumber(failure) == MySqlErrors.QUERY_INTERRUPTED) {
      try {
        worker.executeQuery("DO 0");
      } catch (QueryException nextFailure) {
        return nextFailure;
      }
    }
    return failure;
  }

  /** A transaction that has not begun holds no connection, and so no lock that nobody watches. */
  private void handleFailure(MySqlConnection worker, QueryException failure) {
    if (definitions == null) {
      try {
        resetWorker(worker);
      } catch (QueryException _) {
        worker.close();
      }
      releaseWorker();
    } else if (worker.isClosed()) {
      lifetime.cancel(
          SourceErrors.createTransientError(
              SqlState.CONNECTION_FAILURE, failure.getError().message()));
      releaseWorker();
    }
  }

  private QueryException translateFailure(QueryException failure, StatementTemplate template) {
    Optional<QueryError> guardError =
        MySqlErrors.getErrorNumber(failure) == MySqlErrors.VALUE_OUT_OF_RANGE
            ? template.findGuardError(failure.getError().message())
            : Optional.empty();
    if (guardError.isPresent()) {
      return new QueryException(
          guardError.get().withCause(QueryError.Cause.PARTITION_GUARD), failure);
    }
    return failure.getError().sqlState().equals(SqlState.CONNECTION_FAILURE)
        ? new QueryException(lifetime.findReason().orElse(failure.getError()), failure)
        : failure;
  }

  private static List<TableVersion> listVersions(SourceStatement statement) {
    return Stream.concat(
            statement.tables().stream(), statement.proofs().stream().map(PartitionProof::table))
        .toList();
  }

  private static List<@Nullable String> listValues(SourceStatement.Input input, int columnIndex) {
    List<@Nullable String> values = new ArrayList<>();
    for (Batch batch : input.batches()) {
      TextColumn column = batch.columns().get(columnIndex);
      for (int row = 0; row < batch.rowCount(); row++) {
        values.add(
            column.isNull(row)
                ? null
                : new String(
                    column.getBytes(), column.getOffset(row), column.getLength(row), UTF_8));
      }
    }
    return values;
  }

  /** One script: the start of the transaction if that is due, and the stage's statement. */
  private final class StatementRun {
    private final MySqlConnection worker;
    private final SourceStatement statement;
    private final StatementListener listener;
    private final Consumer<Batch> output;
    private final Map<TableName, TableDefinition> newDefinitions = new HashMap<>();
    private int resultCount;

    /** Whether the next result is that of the stage's statement. */
    private boolean isStatementRunning;

    StatementRun(
        MySqlConnection worker,
        SourceStatement statement,
        StatementListener listener,
        Consumer<Batch> output) {
      this.listener = listener;
      this.worker = worker;
      this.statement = statement;
      this.output = output;
    }

    void executeSql(String sql, CancellationToken cancellation) {
      var script =
          new StringJoiner("; ")
              .add(worker.formatTimeout(Duration.ofMillis(statement.timeoutMillis())));
      Map<TableName, TableDefinition> known = definitions;
      if (known == null) {
        script.add("SET wait_timeout = " + MySqlConnector.SILENCE_TIMEOUT.toSeconds());
        script.add(worker.formatPrivilegeRefresh());
        script.add("START TRANSACTION READ ONLY");
        tables.forEach(table -> script.add(TableDefinition.formatLock(table)));
        tables.forEach(table -> script.add(TableDefinition.formatStatement(table)));
        script.add("SELECT DATE_FORMAT(NOW(6), '%Y-%m-%dT%H:%i:%s.%fZ')");
      } else {
        checkDefinitions(known);
        script.add("SELECT 1");
      }
      String text = script.add(sql).toString();
      if (Utf8.encodedLength(text) + PACKET_SLACK_BYTE_COUNT > session.getMaxPacketByteCount()) {
        throw StatementTemplate.createSizeError(
            "the statement exceeds max_allowed_packet, which is %d bytes"
                .formatted(session.getMaxPacketByteCount()));
      }
      // TCP keepalives detect a lost connection only once the server has acknowledged the script.
      worker.setReadTimeout(
          (known == null ? BEGIN_TIMEOUT : MySqlConnector.ANSWER_TIMEOUT)
              .plusSeconds(text.length() / MIN_UPLOAD_BYTES_PER_SECOND));
      try (var interrupter = new StatementInterrupter(worker, session.getControl());
          var _ = cancellation.onCancel(interrupter::interruptStatement);
          var _ = lifetime.onCancel(interrupter::interruptStatement);
          var _ = lifetime.onCancel(listener::endPauses)) {
        cancellation.throwIfCancelled();
        worker.executeScript(text, this::readResult, interrupter::interruptStatement);
      } finally {
        runningStatement = null;
        worker.setReadTimeout(MySqlConnector.ANSWER_TIMEOUT);
      }
      // An interrupted statement may end without an error.
      cancellation.throwIfCancelled();
      lifetime.throwIfCancelled();
      checkWarnings();
    }

    private void readResult(ResultSet rows) throws SQLException {
      int tableIndex = resultCount++ - tables.size();
      if (isStatementRunning) {
        checkTransaction();
        new RowDecoder(rows, session.getServer().source()).streamRows(worker, output);
      } else if (definitions != null) {
        awaitStatement();
      } else if (tableIndex < tables.size()) {
        worker.readRows(
            rows,
            () ->
                newDefinitions.put(
                    tables.get(tableIndex),
                    TableDefinition.parseRow(MySqlConnection.readRow(rows))));
      } else if (rows.next()) {
        report =
            new SnapshotReport(
                session.getServer().source(),
                session.getServer().name(),
                "connection " + worker.getId(),
                rows.getString(1),
                null);
        definitions = newDefinitions;
        awaitStatement();
        checkDefinitions(newDefinitions);
      }
    }

    private void awaitStatement() {
      isStatementRunning = true;
      listener.setSnapshotTaken(true);
      runningStatement = new RunningStatement(worker, listener);
      worker.setReadTimeout(Duration.ZERO);
    }

    /** After an error that has rolled back the transaction, a statement would see newer rows. */
    private void checkTransaction() {
      if (!worker.isInTransaction()) {
        throw MySqlErrors.createTransientFailure(
            SqlState.SERIALIZATION_FAILURE, "the server has ended the snapshot's transaction");
      }
    }

    private void checkDefinitions(Map<TableName, TableDefinition> known) {
      for (TableVersion table : listVersions(statement)) {
        TableDefinition definition = known.get(table.name());
        if (definition != null && definition.computeHash() != table.definitionHash()) {
          throw TableDefinition.createChangeError(table.name());
        }
        if (definition != null && !definition.hasSnapshots()) {
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              MySqlSchemaReader.describeEngine(table.name(), definition.getEngine()));
        }
      }
    }

    /** MySQL reports a truncated or invalid value only by a warning. */
    private void checkWarnings() {
      if (!worker.hasWarnings()) {
        return;
      }
      // A warning's text may quote a value that the user is not allowed to see.
      List<Long> numbers =
          worker.executeQuery("SHOW WARNINGS").stream()
              .map(warning -> warning.getLong(1))
              .distinct()
              .toList();
      if (numbers.isEmpty() || !HARMLESS_WARNINGS.containsAll(numbers)) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the server raised the warnings %s for a statement on %s, so its result may be inexact"
                .formatted(
                    numbers,
                    statement.tables().stream().map(table -> table.name().name()).toList()));
      }
    }
  }
}

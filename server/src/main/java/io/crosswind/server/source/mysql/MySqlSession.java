package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.ReadSample;
import io.crosswind.server.source.LogPosition;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.ProbeSample;
import io.crosswind.server.source.SaturatedTransfer;
import io.crosswind.server.source.ScannedPartition;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.ServerInstance;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceErrors;
import io.crosswind.server.source.SourceStatement;
import io.crosswind.server.source.StorageReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** A gateway's connections to one run of a MySQL or MariaDB server. */
final class MySqlSession implements ServerSession {
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofMillis(150);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(1_500);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  /** Only a new connection shows that the address has moved to another server. */
  private static final Duration IDENTITY_INTERVAL = Duration.ofSeconds(4);

  private static final Duration UNRESPONSIVE_TIMEOUT = Duration.ofSeconds(3);

  /** Beyond this round trip, a login is so slow that idle connections are kept for longer. */
  private static final double FAR_ROUND_TRIP_SECONDS = 0.01;

  private static final Duration NEAR_IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration FAR_IDLE_TIMEOUT = Duration.ofMinutes(15);
  private static final int PAGE_BYTE_COUNT = 8_192;

  private final MySqlConnector connector;
  private final LoginTracker logins;
  private final CancellationToken sessionToken = new CancellationToken();
  private final Fence fence;
  private final ControlConnection control;
  private final SqlDialect dialect;
  private final SchemaReader.ServerCapacity capacity;
  private final boolean isReplica;
  private final long maxPacketByteCount;
  private final long bufferByteCount;
  private final WorkerPool workers;
  private final TransactionPool heldTransactions = new TransactionPool(this);
  private final Set<Transaction> transactions = ConcurrentHashMap.newKeySet();
  private final Map<TableName, TableImporter.Description> lastDescriptions =
      new ConcurrentHashMap<>();
  private final Sleeper sleeper = new Sleeper();
  private volatile boolean isIdle;
  private volatile double roundTripSeconds;

  private MySqlSession(
      MySqlConnector connector, MySqlConnection first, SourceDriver.Ownership ownership) {
    this.connector = connector;
    logins = new LoginTracker(connector);
    fence = new Fence(ownership.clusterId(), connector.server().name(), ownership.epoch());
    control = new ControlConnection(first, sessionToken);
    workers = new WorkerPool(this::openWorker, control, sessionToken);
    dialect = first.getDialect();
    capacity = new MySqlSchemaReader(first, connector.server(), lastDescriptions).readCapacity();
    OptionalDouble lagSeconds = Replication.readLagSeconds(first);
    if (Double.isInfinite(lagSeconds.orElse(0))) {
      throw MySqlErrors.createTransientFailure(
          SqlState.UNABLE_TO_CONNECT,
          "the server is a replica whose replication is not running; start it, or run RESET REPLICA ALL if the server has been promoted");
    }
    isReplica = lagSeconds.isPresent();
    long startNanos = System.nanoTime();
    MySqlConnection.Row limits =
        first
            .executeQuery(
                "SET wait_timeout = %d, lock_wait_timeout = 1; SELECT @@max_allowed_packet, @@innodb_buffer_pool_size"
                    .formatted(MySqlConnector.SILENCE_TIMEOUT.toSeconds()))
            .getFirst();
    roundTripSeconds = (System.nanoTime() - startNanos) / 1e9;
    maxPacketByteCount = limits.getLong(0);
    bufferByteCount = limits.getLong(1);
  }

  static MySqlSession open(
      MySqlConnector connector,
      SourceDriver.Ownership ownership,
      ConnectionBudget.Settings settings) {
    MySqlConnection first = connector.openConnection();
    try {
      var session = new MySqlSession(connector, first, ownership);
      ConnectionBudget budget = session.createBudget(settings);
      if (settings.sessionCount() > budget.getMaxSessionCount()) {
        throw new QueryException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED, budget.formatShortage(settings.sessionCount()));
      }
      session.updateBudgetSettings(settings);
      session.fence.claimServer(first, session.getConnectionLimit());
      session.onClose(() -> session.closeConnections(first));
      Thread.startVirtualThread(session::maintainConnections);
      return session;
    } catch (RuntimeException failure) {
      first.logOut();
      throw failure;
    }
  }

  @Override
  public Snapshot acquireSnapshot(long notBeforeNanos, boolean isSingleStatement) {
    if (!isSingleStatement) {
      throw MySqlErrors.createTransientFailure(
          SqlState.SERIALIZATION_FAILURE, "the server cannot share snapshots");
    }
    return new MySqlSnapshot(this);
  }

  @Override
  public boolean canShareSnapshots() {
    return false;
  }

  @Override
  public Snapshot reserveSnapshot(
      long notBeforeNanos, SourceStatement firstStatement, CancellationToken cancellation) {
    return new MySqlSnapshot(
        this,
        heldTransactions,
        heldTransactions.acquireTransaction(
            notBeforeNanos, Transaction.listRequiredTables(firstStatement), cancellation));
  }

  /** No scan has chunks, which alone would need it. */
  @Override
  public Optional<Snapshot> tryReserveSnapshot() {
    return Optional.empty();
  }

  @Override
  public Optional<Snapshot> tryImportSnapshot(ExportedSnapshot original) {
    return Optional.empty();
  }

  @Override
  public double getReservationStallSeconds() {
    return heldTransactions.getStallSeconds();
  }

  @Override
  public <T> T readSchema(Function<SchemaReader, T> action, CancellationToken cancellation) {
    MySqlConnection worker = workers.acquireWorker(cancellation);
    try (var _ = cancellation.onCancel(worker::close)) {
      return action.apply(MySqlSchemaReader.create(worker, getServer(), lastDescriptions));
    } finally {
      if (cancellation.isCancelled()) {
        worker.close();
      }
      worker.setReadTimeout(MySqlConnector.ANSWER_TIMEOUT);
      workers.releaseWorker(worker);
    }
  }

  /** SQL cannot address a page, so no table's cached share is measured. */
  @Override
  public <T> T readStorage(Function<StorageReader, T> action, CancellationToken cancellation) {
    return action.apply(
        new StorageReader() {
          @Override
          public Overview readOverview(long minPageCount, int maxTableCount) {
            return new Overview(bufferByteCount / PAGE_BYTE_COUNT, List.of(), Map.of());
          }

          @Override
          public CacheSample sampleCache(TableName table, int samplePageCount) {
            throw createRefusal("page addresses");
          }

          @Override
          public ReadSample readPages(TableName table, long firstPage, long pageCount) {
            throw createRefusal("page addresses");
          }
        });
  }

  @Override
  public List<ScannedPartition> listPartitions(
      SourceStatement statement,
      TableName parent,
      Function<SourceStatement, List<Batch>> executor) {
    return List.of();
  }

  @Override
  public ProbeSample probeLoad(int clockReadCount, int paddingByteCount) {
    return control.executeAction(connection ->
        LoadProbe.executeProbe(
            connection,
            clockReadCount,
            paddingByteCount,
            (int)
                transactions.stream()
                    .filter(transaction -> transaction.getIdleNanos() == 0)
                    .count()));
  }

  @Override
  public ServerInstance getInstance() {
    return capacity.instance();
  }

  /** A replica's lag is known only as a time, so the position is constant. */
  @Override
  public LogPosition readLogPosition() {
    return new LogPosition(getServer().name(), 0, 0, isReplica, "");
  }

  @Override
  public boolean isInRecovery() {
    return isReplica;
  }

  @Override
  public RecoveryProgress readRecoveryProgress() {
    double lagSeconds = control.executeAction(Replication::readLagSeconds).orElse(0);
    return new RecoveryProgress(
        null, lagSeconds, (double) System.currentTimeMillis() / 1e3 - lagSeconds, 0);
  }

  @Override
  public long readClockMillis() {
    return control.executeAction(connection ->
        connection
            .executeQuery("SELECT FLOOR(1000 * UNIX_TIMESTAMP(NOW(3)))")
            .getFirst()
            .getLong(0));
  }

  @Override
  public List<Long> readDefinitionHashes(List<TableVersion> tables) {
    List<TableName> names =
        tables.stream()
            .map(TableVersion::name)
            .filter(name -> !name.schema().equals(TableVersion.PLACEHOLDER_SCHEMA))
            .toList();
    Map<TableName, TableDefinition> definitions =
        control.executeAction(connection -> {
          if (names.isEmpty()) {
            connection.executeQuery("DO 0");
          }
          return TableDefinition.readDefinitions(connection, names);
        });
    return tables.stream()
        .map(table -> {
          TableDefinition definition = definitions.get(table.name());
          if (definition == null) {
            return 0L;
          }
          return table.expectsMissingTable() && !definition.isTable()
              ? PartitionProof.UNREADABLE_TABLE_HASH
              : definition.computeHash();
        })
        .toList();
  }

  /** A proof depends on its table's whole definition. */
  @Override
  public long readDependencyHash(TableName table, List<String> columnNames) {
    return 0;
  }

  @Override
  public long getSilenceNanos() {
    return control.getSilenceNanos();
  }

  @Override
  public int getConnectionLimit() {
    return workers.getMaxSize();
  }

  @Override
  public int getBorrowableConnectionCount() {
    return 0;
  }

  @Override
  public void updateBudgetSettings(ConnectionBudget.Settings settings) {
    workers.setMaxSize(createBudget(settings).getGuaranteedCount() - 1);
  }

  /** The share of a source is fixed. */
  @Override
  public void recordDemand(int statementCount) {}

  /**
   * Leaves nothing to another account, whose session could not claim the server beside this one.
   */
  @Override
  public int shrinkConnectionLimit() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void startWatchdog(String successorRole) {
    throw createRefusal("sessions of two accounts at once");
  }

  @Override
  public double getConnectionShare(SourceStatement statement) {
    return 1;
  }

  @Override
  public double getRoundTripSeconds() {
    return roundTripSeconds;
  }

  @Override
  public SaturatedTransfer getSaturatedTransfer() {
    return SaturatedTransfer.NONE;
  }

  @Override
  public boolean isResponsive() {
    return !sessionToken.isCancelled() && control.getWaitNanos() < UNRESPONSIVE_TIMEOUT.toNanos();
  }

  @Override
  public void onClose(Runnable action) {
    var _ = sessionToken.onCancel(action);
  }

  @Override
  public Optional<QueryError> findFailure() {
    return sessionToken.findReason();
  }

  @Override
  public void close() {
    sessionToken.cancel(
        SourceErrors.createTransientError(
            SqlState.CONNECTION_FAILURE, "the gateway has closed its connections"));
  }

  ServerConfig getServer() {
    return connector.server();
  }

  SqlDialect getDialect() {
    return dialect;
  }

  long getMaxPacketByteCount() {
    return maxPacketByteCount;
  }

  ControlConnection getControl() {
    return control;
  }

  WorkerPool getWorkers() {
    return workers;
  }

  /** The session watches the transaction's locks until {@link #closeTransaction}. */
  Transaction createTransaction(Set<TableName> tables) {
    var transaction = new Transaction(this, tables);
    transactions.add(transaction);
    if (isIdle) {
      sleeper.wakeUp();
    }
    return transaction;
  }

  void closeTransaction(Transaction transaction, Runnable onEnd) {
    transactions.remove(transaction);
    transaction.closeTransaction(onEnd);
  }

  /** Throws if the statement reads a table that the catalog lacks, or skips one that now exists. */
  void checkMissingTables(SourceStatement statement) {
    List<TableVersion> missing =
        Stream.concat(
                statement.tables().stream(), statement.proofs().stream().map(PartitionProof::table))
            .filter(table -> table.definitionHash() == 0)
            .toList();
    List<Long> hashes = missing.isEmpty() ? List.of() : readDefinitionHashes(missing);
    for (int index = 0; index < missing.size(); index++) {
      TableVersion table = missing.get(index);
      if (hashes.get(index) > 0 || !table.expectsMissingTable()) {
        throw new QueryException(
            MySqlErrors.createSchemaError(
                SqlState.SERIALIZATION_FAILURE,
                "table \"%s\" has not been imported".formatted(table.name().name())));
      }
      if (hashes.get(index) != 0 || statement.tables().contains(table)) {
        throw new QueryException(PartitionProof.createMissingTableError(table.name()));
      }
    }
  }

  /** Queries hold connections between their statements, so no source lends any to another. */
  private ConnectionBudget createBudget(ConnectionBudget.Settings settings) {
    SchemaReader.LimitedRole role = capacity.limitedRole();
    return new ConnectionBudget(
        role == null
            ? capacity.maxConnections()
            : (int) Math.min(capacity.maxConnections(), 2L * role.connectionLimit()),
        /* allowsLending= */ false,
        settings,
        0,
        List.of());
  }

  private MySqlConnection openWorker(int slot) {
    MySqlConnection worker = logins.openConnection();
    try {
      fence.claimSlot(worker, slot, control.getId());
      return worker;
    } catch (QueryException failure) {
      worker.logOut();
      if (failure.getError().cause() == QueryError.Cause.NO_REACHABLE_SERVER) {
        sessionToken.cancel(failure.getError());
      }
      throw failure;
    }
  }

  private void closeConnections(MySqlConnection first) {
    List<MySqlConnection> busyWorkers = workers.closeWorkers();
    sleeper.wakeUp();
    var _ = Timeouts.scheduleTask(UNRESPONSIVE_TIMEOUT, first::close);
    Thread.startVirtualThread(() -> {
      busyWorkers.forEach(
          worker -> control.killWorker(worker.getId(), /* keepsConnection= */ false));
      var _ =
          control.executeAction(connection -> {
            connection.logOut();
            return true;
          });
    });
  }

  private void maintainConnections() {
    var lockMonitor = new LockMonitor(control);
    long heartbeatNanos = System.nanoTime();
    long roleCheckNanos = heartbeatNanos;
    while (!sessionToken.isCancelled()) {
      lockMonitor.checkTransactions(transactions);
      transactions.forEach(Transaction::sendKeepalive);
      if (System.nanoTime() - heartbeatNanos > HEARTBEAT_INTERVAL.toNanos()) {
        heartbeatNanos = System.nanoTime();
        sendHeartbeat();
        endPausesOfSentResults();
        workers.closeIdleWorkers(
            roundTripSeconds > FAR_ROUND_TRIP_SECONDS ? FAR_IDLE_TIMEOUT : NEAR_IDLE_TIMEOUT);
        workers.sendKeepalives();
      }
      if (!logins.isPasswordRejected()) {
        workers.ensureRecentLogin(IDENTITY_INTERVAL);
      }
      if (System.nanoTime() - roleCheckNanos > IDENTITY_INTERVAL.toNanos()) {
        roleCheckNanos = System.nanoTime();
        checkRole();
        if (logins.hasLastLoginFailed()) {
          Thread.startVirtualThread(this::checkAddress);
        }
      }
      // Set before the transactions are read, so that no new one is missed.
      isIdle = true;
      isIdle = transactions.isEmpty();
      sleeper.sleep(isIdle ? IDLE_INTERVAL : LOCK_CHECK_INTERVAL);
      isIdle = false;
    }
  }

  /**
   * Once the server has sent a whole result, it times the idle transaction, so the gateway must
   * read on. On a slow link, that can take longer than the timeout.
   */
  private void endPausesOfSentResults() {
    List<Transaction.RunningStatement> statements =
        transactions.stream().flatMap(each -> each.findRunningStatement().stream()).toList();
    if (statements.isEmpty()) {
      return;
    }
    try {
      List<Long> idleIds =
          control.executeAction(connection -> connection.executeQuery("SHOW PROCESSLIST")).stream()
              .filter(row -> row.getString(4).equals("Sleep"))
              .map(row -> row.getLong(0))
              .toList();
      statements.stream()
          .filter(statement -> idleIds.contains(statement.connection().getId()))
          .forEach(statement -> {
            statement.listener().endPauses();
            statement.connection().sendKeepalive();
          });
    } catch (QueryException _) {
      // The loss of the connection has closed the session.
    }
  }

  private void checkAddress() {
    try {
      if (AddressCheck.hasMoved(getServer().url().hosts().getFirst(), control)) {
        sessionToken.cancel(
            SourceErrors.createTransientError(
                SqlState.CONNECTION_FAILURE, "the address leads to another server"));
      }
    } catch (QueryException _) {
      // The loss of the connection has closed the session.
    }
  }

  /** A primary can become a replica without ending any connection. */
  private void checkRole() {
    try {
      if (control.executeAction(Replication::readLagSeconds).isPresent() == isReplica) {
        return;
      }
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().equals(SqlState.INSUFFICIENT_PRIVILEGE)) {
        return;
      }
    }
    sessionToken.cancel(
        SourceErrors.createTransientError(
            SqlState.CONNECTION_FAILURE, "the server has changed between primary and replica"));
  }

  /** Follows the minimum, because a busy server delays its answers without being farther away. */
  private void sendHeartbeat() {
    try {
      double seconds =
          control.executeAction(connection -> {
            long startNanos = System.nanoTime();
            connection.executeQuery("DO 0");
            return (System.nanoTime() - startNanos) / 1e9;
          });
      roundTripSeconds = Math.min(seconds, 1.2 * roundTripSeconds + 1e-5);
    } catch (QueryException _) {
      // The loss of the connection has closed the session.
    }
  }

  private static QueryException createRefusal(String feature) {
    return new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED, "a MySQL source does not support " + feature);
  }
}

package io.crosswind.server.source.postgresql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.KeyedLimiter;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.source.LogPosition;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the connections of a {@link ServerSession} and keeps them alive. */
final class PostgresSession implements ServerSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSession.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(1_500);
  private static final long HEARTBEAT_NANOS = Duration.ofSeconds(3).toNanos();

  /** The server ends a control connection that is idle for the silence timeout. */
  private static final long KEEPALIVE_NANOS = Connector.SILENCE_TIMEOUT.toNanos() / 2;

  private static final long LOGIN_STATE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long UNRESPONSIVE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Beyond this round trip, opening a connection is so slow that the whole pool is kept warm. */
  private static final double FAR_ROUND_TRIP_SECONDS = 0.01;

  private static final int MAX_SHARING_BYTE_COUNT = 16 * 1024;

  /**
   * By address. A session's first read of definitions plans its statement. One query causes that in
   * all databases of a server, whose heartbeats would then time out.
   */
  private static final KeyedLimiter FIRST_READS = new KeyedLimiter(16, Connector.ANSWER_TIMEOUT);

  private final ServerConfig server;
  private final Connector connector;
  private final LoginVerifier loginVerifier;
  private final Fence fence;
  private final CancellationToken sessionToken;
  private final ControlConnection monitorControl;
  private final int monitorProcessId;
  private final LatenessPolicy latenessPolicy;
  private final ExporterPool exporters;
  private final StatementMonitor statementMonitor;
  private final LostWorkerDetector lostWorkerDetector;
  private final WorkerPool workers;
  private final HeldTransactionPool heldTransactions;
  private final PoolSizer poolSizer;
  private final SpoolFactory spoolFactory;
  private final LoginState loginState;
  private final boolean hasManySessions;
  private final Map<TableName, TableAccess> accessByTable = new ConcurrentHashMap<>();

  /** The tables and column types of results that have lately exceeded a single batch. */
  private final Cache<List<?>, Boolean> overflowedShapes =
      Caffeine.newBuilder().maximumSize(1_000).expireAfterWrite(Duration.ofMinutes(10)).build();

  private volatile double roundTripSeconds;
  private volatile boolean hasReadDefinitions;

  private PostgresSession(
      ServerConfig server,
      Connector connector,
      LoginVerifier loginVerifier,
      Fence fence,
      SpoolFactory spoolFactory,
      PoolSizer.Options poolOptions,
      Duration stallTimeout,
      CancellationToken sessionToken) {
    this.spoolFactory = spoolFactory;
    hasManySessions = poolOptions.settings().hasManySessions();
    this.server = server;
    this.connector = connector;
    this.loginVerifier = loginVerifier;
    this.fence = fence;
    this.sessionToken = sessionToken;
    PostgresConnection first = connector.openControl(fence.getControlName());
    sessionToken.onCancel(first::close);
    if (first.isPinned() && fence.getOwnership().mode() == SourceDriver.Mode.STANDBY) {
      throw new QueryException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "a standby gateway would occupy slots of the connection pooler, whose size is unknown");
    }
    fence.claimServer(first);
    loginState = loginVerifier.getState();
    monitorProcessId = first.getProcessId();
    monitorControl = new ControlConnection(first, sessionToken);
    latenessPolicy = new LatenessPolicy(connector.server().url().hosts().getFirst());
    first.setTimeoutExtender(this::shouldExtendTimeout);
    BackendSampler.SharingKey sharingKey =
        hasManySessions
            ? new BackendSampler.SharingKey(
                loginState.instance(), server.formatEndpoint(), server.url().user())
            : null;
    lostWorkerDetector =
        new LostWorkerDetector(monitorControl, sharingKey, stallTimeout, this::handleLostWorker);
    workers = new WorkerPool(this::openWorker, this::awaitBackendExit, sessionToken);
    heldTransactions = new HeldTransactionPool(this, 1);
    roundTripSeconds = sessionToken.await(monitorControl.sendHeartbeat());
    exporters = new ExporterPool(this, monitorControl, sessionToken);
    poolSizer =
        new PoolSizer(
            this,
            new BudgetLedger(monitorControl, fence, poolOptions.clusterId()),
            workers,
            exporters,
            poolOptions,
            sessionToken);
    statementMonitor = new StatementMonitor(monitorControl, server.name(), sharingKey);
  }

  static PostgresSession open(
      ServerConfig server,
      Connector connector,
      InstanceHistory history,
      Fence fence,
      SpoolFactory spoolFactory,
      PoolSizer.Options poolOptions,
      Duration stallTimeout) {
    var sessionToken = new CancellationToken();
    var verifier = new LoginVerifier(history, sessionToken);
    try {
      var session =
          new PostgresSession(
              server,
              connector.withLoginListener(verifier::verifyLogin),
              verifier,
              fence,
              spoolFactory,
              poolOptions,
              stallTimeout,
              sessionToken);
      session.poolSizer.start();
      Thread.startVirtualThread(session::maintainConnections);
      return session;
    } catch (RuntimeException failure) {
      sessionToken.cancel(QueryError.fromThrowable(failure));
      throw failure;
    }
  }

  @Override
  public Snapshot acquireSnapshot(long notBeforeNanos, boolean isSingleStatement) {
    if (!isSingleStatement && !canShareSnapshots()) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE, "the server can no longer share snapshots"));
    }
    return new PostgresSnapshot(
        this, exporters, isSingleStatement ? null : exporters.acquireExport(notBeforeNanos));
  }

  @Override
  public boolean canShareSnapshots() {
    return loginState.canShareSnapshots();
  }

  @Override
  public Snapshot reserveSnapshot(
      long notBeforeNanos, SourceStatement firstStatement, CancellationToken cancellation) {
    return new PostgresSnapshot(
        this, exporters, heldTransactions.acquireTransaction(notBeforeNanos, cancellation));
  }

  @Override
  public double getReservationStallSeconds() {
    return canShareSnapshots() ? 0 : heldTransactions.getStallSeconds();
  }

  @Override
  public Optional<Snapshot> tryImportSnapshot(ExportedSnapshot original) {
    if (!canShareSnapshots()) {
      return Optional.empty();
    }
    return heldTransactions
        .tryAcquireImportTransaction(workers.getAvailableSize())
        .map(transaction ->
            ImportedSnapshot.importSnapshot(original, heldTransactions, transaction, sessionToken))
        .map(export -> new PostgresSnapshot(this, exporters, export));
  }

  @Override
  public Optional<Snapshot> tryReserveSnapshot() {
    return heldTransactions
        .tryAcquireSpareTransaction()
        .map(transaction -> new PostgresSnapshot(this, exporters, transaction));
  }

  @Override
  public <T> T readSchema(Function<SchemaReader, T> action, CancellationToken cancellation) {
    return useWorker(
        connection -> action.apply(new PostgresSchemaReader(connection, server, cancellation)),
        cancellation);
  }

  @Override
  public <T> T readStorage(Function<StorageReader, T> action, CancellationToken cancellation) {
    return useWorker(
        connection -> action.apply(new PostgresStorageReader(connection, cancellation)),
        cancellation);
  }

  private <T> T useWorker(Function<PostgresConnection, T> action, CancellationToken cancellation) {
    try (WorkerLease worker = leaseWorker(false, cancellation)) {
      try {
        return action.apply(worker.takeConnection());
      } catch (QueryException failure) {
        worker.throwIfAborted();
        throw PostgresSnapshot.classifyFailure(failure);
      }
    }
  }

  @Override
  public List<ScannedPartition> listPartitions(
      SourceStatement statement,
      TableName parent,
      Function<SourceStatement, List<Batch>> executor) {
    return PartitionLister.listPartitions(statement, parent, executor);
  }

  @Override
  public Set<String> listScannedTables(
      SourceStatement statement, Function<SourceStatement, List<Batch>> executor) {
    return Maps.filterValues(
            PartitionLister.explainReads(statement, executor), isScanned -> isScanned)
        .keySet();
  }

  @Override
  public ProbeSample probeLoad(int clockReadCount, int paddingByteCount) {
    ProbeSample sample =
        sessionToken.await(LoadProbe.sendProbe(monitorControl, clockReadCount, paddingByteCount));
    if (paddingByteCount == 0) {
      recordRoundTrip(sample.roundTripSeconds());
    }
    return sample;
  }

  @Override
  public ServerInstance getInstance() {
    return loginState.instance();
  }

  @Override
  public LogPosition readLogPosition() {
    return LogQueries.readLogPosition(this::executeFallibleCommand);
  }

  @Override
  public boolean isInRecovery() {
    return loginState.isInRecovery();
  }

  @Override
  public RecoveryProgress readRecoveryProgress() {
    return LogQueries.readRecoveryProgress(this::executeFallibleCommand);
  }

  @Override
  public long readClockMillis() {
    return readControlRow("SELECT floor(1000 * extract(epoch FROM clock_timestamp()))").getLong(0);
  }

  @Override
  public List<Long> readDefinitionHashes(List<TableVersion> tables) {
    List<Long> hashes = new ArrayList<>();
    if (!hasManySessions || hasReadDefinitions || tables.isEmpty()) {
      collectHashes(tables, hashes);
    } else {
      FIRST_READS.runAction(server.formatEndpoint(), () -> collectHashes(tables, hashes));
      hasReadDefinitions = true;
    }
    return hashes;
  }

  private void collectHashes(List<TableVersion> tables, List<Long> hashes) {
    executeOnControl(
        tables.stream()
            .map(table ->
                TableState.createProofCommand(table)
                    .withResultListener(result -> {
                      TableState state = TableState.parseResult(result);
                      hashes.add(state == null ? 0 : state.definitionHash());
                    }))
            .toList(),
        sessionToken);
  }

  @Override
  public long readDependencyHash(TableName table, List<String> columnNames) {
    var hash = new AtomicLong();
    executeOnControl(
        List.of(
            DefinitionHash.createDependencyCommand(table, columnNames, 0)
                .withResultListener(result -> hash.set(result.getFirstRow().getLong(0)))),
        sessionToken);
    return hash.get();
  }

  @Override
  public long getSilenceNanos() {
    return monitorControl.getSilenceNanos();
  }

  @Override
  public double getConnectionShare(SourceStatement statement) {
    return canShareWorker(statement) ? 1.0 / Worker.MAX_PIPELINE_DEPTH : 1;
  }

  @Override
  public void updateBudgetSettings(ConnectionBudget.Settings settings) {
    poolSizer.updateSettings(settings);
  }

  @Override
  public void recordDemand(int statementCount) {
    latenessPolicy.recordDemand();
    poolSizer.recordDemand(statementCount);
  }

  @Override
  public int shrinkConnectionLimit() {
    return poolSizer.freezeLimit();
  }

  @Override
  public void updateOwnership(SourceDriver.Ownership ownership) {
    if (!ownership.equals(fence.getOwnership())) {
      fence.setOwnership(ownership);
      poolSizer.handleOwnershipChange();
    }
  }

  @Override
  public void startWatchdog(String successorRole) {
    List<Command> commands = fence.createWatchdogCommands(monitorProcessId, successorRole);
    Thread.startVirtualThread(() -> {
      while (!sessionToken.isCancelled()) {
        executeWatchdog(commands);
        Uninterruptibles.sleepUninterruptibly(IDLE_INTERVAL);
      }
    });
  }

  private void executeWatchdog(List<Command> commands) {
    try {
      Worker worker = workers.acquireWorker(false, sessionToken);
      try {
        worker.connection.executePipeline(commands);
      } finally {
        workers.releaseWorker(worker);
      }
    } catch (QueryException failure) {
      LOGGER.debug("the watchdog at server {} has ended: {}", server.name(), failure.getMessage());
    }
  }

  @Override
  public int getConnectionLimit() {
    return workers.getMaxSize();
  }

  @Override
  public int getBorrowableConnectionCount() {
    return poolSizer.getBorrowableCount();
  }

  @Override
  public double getRoundTripSeconds() {
    return roundTripSeconds;
  }

  @Override
  public SaturatedTransfer getSaturatedTransfer() {
    return statementMonitor.getSaturatedTransfer();
  }

  @Override
  public boolean isResponsive() {
    return !sessionToken.isCancelled() && monitorControl.getWaitNanos() < UNRESPONSIVE_NANOS;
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

  CancellationToken getSessionToken() {
    return sessionToken;
  }

  ServerConfig getServer() {
    return server;
  }

  /** Returns whether the statement's time at the server is a small part of a round trip. */
  boolean canShareWorker(SourceStatement statement) {

    return roundTripSeconds > FAR_ROUND_TRIP_SECONDS
        && !statement.isChunk()
        && statement.expectedCpuSeconds() < roundTripSeconds / Worker.MAX_PIPELINE_DEPTH
        && statement.countInputBytes() + statement.sql().length() < MAX_SHARING_BYTE_COUNT;
  }

  /** Returns whether the connections pass through a pooler. */
  boolean isPooled() {
    return monitorControl.isPooled();
  }

  /** See {@link ConnectionBudget.Settings#hasManySessions}; as of the login. */
  boolean hasManySessions() {
    return hasManySessions;
  }

  boolean isFar() {
    return roundTripSeconds > FAR_ROUND_TRIP_SECONDS;
  }

  boolean hasSpareWorker() {
    return workers.hasSpareWorker();
  }

  WorkerLease leaseWorker(boolean canShare, CancellationToken cancellation) {
    Worker worker = workers.acquireWorker(canShare, cancellation);
    return createLease(worker, /* keepsConnection= */ false, () -> workers.releaseWorker(worker));
  }

  /** {@code keepsConnection} is whether an aborted statement leaves the connection open. */
  WorkerLease createLease(Worker worker, boolean keepsConnection, Runnable onClose) {
    var lease =
        new WorkerLease(
            worker,
            keepsConnection ? () -> cancelStatement(worker) : null,
            closed -> {
              statementMonitor.removeLease(closed);
              onClose.run();
            });
    statementMonitor.addLease(lease);
    return lease;
  }

  HeldTransactionPool getHeldTransactions() {
    return heldTransactions;
  }

  Spool createSpool(String user) {
    return spoolFactory.createSpool(user);
  }

  /** Returns a worker for several statements. */
  Worker holdWorker(CancellationToken cancellation) {
    Worker worker = workers.acquireWorker(false, cancellation);
    statementMonitor.addHeldWorker(worker);
    return worker;
  }

  void releaseHeldWorker(Worker worker) {
    statementMonitor.removeHeldWorker(worker);
    workers.releaseWorker(worker);
  }

  TableCheck createTableCheck(List<TableVersion> tables, boolean isResultSmall) {
    return new TableCheck(tables, accessByTable, isResultSmall);
  }

  void recordOverflow(SourceStatement statement) {
    overflowedShapes.put(List.of(statement.tables(), statement.columnTypes()), true);
  }

  boolean hasOverflowed(SourceStatement statement) {
    return overflowedShapes
        .asMap()
        .containsKey(List.of(statement.tables(), statement.columnTypes()));
  }

  /** A foreign table behind a function is known only once a statement has read it. */
  boolean readsForeignTable(SourceStatement statement) {
    return statement.tables().stream()
        .anyMatch(table ->
            table.traits().readsForeignTable()
                || accessByTable.get(table.name()) == TableAccess.FOREIGN);
  }

  String formatSessionName(SourceStatement statement) {
    return fence.formatWorkerName(statement.queryId(), statement.user());
  }

  /** Runs {@code commands} as a worker's role, each in a new snapshot, in one round trip. */
  void executeOnControl(List<Command> commands, CancellationToken cancellation) {
    cancellation.await(submitOnControl(commands));
  }

  /** Like {@link #executeOnControl}, without waiting for the results. */
  CompletableFuture<CommandResult> submitOnControl(List<Command> commands) {
    List<Command> pipeline = new ArrayList<>(commands);
    pipeline.addFirst(Command.of("RESET ROLE"));
    pipeline.add(Command.of(Connector.LOGIN_ROLE_SQL));
    return monitorControl.submitCommands(pipeline);
  }

  private CommandResult executeFallibleCommand(Command command) {
    return sessionToken.await(monitorControl.submitFallibleCommand(command));
  }

  private CommandResult.Row readControlRow(String sql) {
    return sessionToken
        .await(monitorControl.submitCommand(Command.of(sql).withCaching()))
        .getFirstRow();
  }

  private CompletableFuture<CommandResult> cancelStatement(Worker worker) {
    return monitorControl.submitCommand(
        fence.createSignalCommand("pg_cancel_backend", worker.connection.getProcessId()));
  }

  /** The server may not have received the end of the connection. */
  void awaitBackendExit(int processId) {
    do {
      Uninterruptibles.sleepUninterruptibly(Connector.DISCONNECT_CHECK_INTERVAL);
    } while (monitorControl
        .submitCommand(fence.createSignalCommand("pg_terminate_backend", processId))
        .handle((result, failure) -> failure == null && !result.batches().isEmpty())
        .join());
  }

  /**
   * The heartbeat before proves that this gateway has not been fenced. The one after rules out a
   * crash recovery, which keeps the server instance but makes snapshot identifiers repeat.
   */
  private PostgresConnection openWorker() {
    double heartbeatSeconds = sessionToken.await(monitorControl.sendHeartbeat());
    PostgresConnection connection = connector.openWorker(fence.getWorkerName());
    lostWorkerDetector.addConnection(connection);
    if (heartbeatSeconds > FAR_ROUND_TRIP_SECONDS) {
      connection.enableTrailingSync();
    }
    try {
      CompletableFuture<Double> heartbeat = monitorControl.sendHeartbeat();
      connection.executePipeline(StatementPipeline.createWarmUpCommands(), sessionToken);
      sessionToken.await(heartbeat);
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  /** The heartbeats prove what those of {@link #openWorker} do. */
  PostgresConnection openSecondControl() {
    sessionToken.await(monitorControl.sendHeartbeat());
    PostgresConnection connection = connector.openControl(fence.getControlName());
    connection.setTimeoutExtender(this::shouldExtendTimeout);
    try {
      sessionToken.await(monitorControl.sendHeartbeat());
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  private boolean shouldExtendTimeout() {
    return latenessPolicy.shouldExtendTimeout(monitorControl.getSilenceNanos());
  }

  /** A firewall or proxy drops all idle connections alike, and each would cost another timeout. */
  private void handleLostWorker() {
    LOGGER.warn("a connection to server {} was lost silently", server.name());
    workers.discardIdleWorkers();
  }

  private void maintainConnections() {
    long loginCheckNanos = System.nanoTime();
    while (!sessionToken.isCancelled()) {
      List<ControlConnection> controls =
          Stream.concat(exporters.findSecondControl().stream(), Stream.of(monitorControl)).toList();
      if (System.nanoTime() - loginCheckNanos > LOGIN_STATE_INTERVAL_NANOS) {
        loginCheckNanos = System.nanoTime();
        var _ = controls.getFirst().submitCommand(loginVerifier.createCheckCommand());
      }
      heldTransactions.updateLimits(workers.getAvailableSize());
      heldTransactions.sendKeepalives();
      statementMonitor.sampleStatements(roundTripSeconds);
      statementMonitor.checkHeldWorkers();
      lostWorkerDetector.checkConnections();
      for (ControlConnection control : controls) {
        if (control.getIdleNanos()
            > (control.equals(monitorControl) ? HEARTBEAT_NANOS : KEEPALIVE_NANOS)) {
          var _ = control.sendHeartbeat().thenAccept(this::recordRoundTrip);
        }
      }
      workers.warmPool();
      if (statementMonitor.awaitWork(IDLE_INTERVAL)) {
        Uninterruptibles.sleepUninterruptibly(MAINTENANCE_INTERVAL);
      }
    }
  }

  /** Follows the minimum, because a busy server delays its answers without being farther away. */
  private synchronized void recordRoundTrip(double seconds) {
    roundTripSeconds = Math.min(seconds, 1.05 * roundTripSeconds + 1e-5);
  }
}

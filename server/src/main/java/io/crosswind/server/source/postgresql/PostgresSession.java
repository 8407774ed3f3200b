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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the connections of a {@link ServerSession} and keeps them alive. */
final class PostgresSession implements ServerSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSession.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(1_500);
  private static final Duration LOGIN_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_WATCHDOG_DELAY = Duration.ofSeconds(2);
  private static final long HEARTBEAT_NANOS = Duration.ofSeconds(3).toNanos();

  /** The server ends a control connection that is idle for the silence timeout. */
  private static final long KEEPALIVE_NANOS = Connector.SILENCE_TIMEOUT.toNanos() / 2;

  private static final long LOGIN_STATE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long UNRESPONSIVE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_SHARING_BYTE_COUNT = 16 * 1024;

  private final ServerConfig server;
  private final BackendManager backends;
  private final ControlReader controlReader;
  private final LoginVerifier loginVerifier;
  private final Fence fence;
  private final CancellationToken sessionToken;
  private final ControlConnection monitorControl;
  private final LatenessPolicy latenessPolicy;
  private final ExporterPool exporters;
  private final StatementMonitor statementMonitor;
  private final LostWorkerDetector lostWorkerDetector;
  private final PoolerPauseDetector pauseDetector;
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
    monitorControl = new ControlConnection(first, sessionToken);
    latenessPolicy = new LatenessPolicy(connector.server().url().hosts().getFirst());
    controlReader = new ControlReader(server, monitorControl, hasManySessions, sessionToken);
    BackendSampler.SharingKey sharingKey =
        hasManySessions
            ? new BackendSampler.SharingKey(
                loginState.instance(), server.formatEndpoint(), server.url().user())
            : null;
    lostWorkerDetector =
        new LostWorkerDetector(monitorControl, sharingKey, stallTimeout, this::handleLostWorker);
    backends =
        new BackendManager(
            connector, fence, monitorControl, latenessPolicy, lostWorkerDetector, sessionToken);
    first.setTimeoutExtender(backends::shouldExtendTimeout);
    pauseDetector =
        new PoolerPauseDetector(
            loginVerifier, monitorControl, this::getRoundTripSeconds, sessionToken);
    workers =
        new WorkerPool(
            backends::openWorker,
            backends::openLoginCheck,
            backends::awaitBackendExit,
            pauseDetector::isPaused,
            sessionToken);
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
              connector.withLoginVerifier(verifier),
              verifier,
              fence,
              spoolFactory,
              poolOptions,
              stallTimeout,
              sessionToken);
      session.poolSizer.start();
      Duration loginInterval =
          LoginVerifier.computeLoginInterval(
              poolOptions.settings().sessionCount(), session.isPooled());
      Thread.startVirtualThread(() -> session.maintainConnections(loginInterval.toNanos()));
      return session;
    } catch (RuntimeException failure) {
      sessionToken.cancel(QueryError.fromThrowable(failure));
      throw failure;
    }
  }

  @Override
  public Snapshot acquireSnapshot(long notBeforeNanos, boolean isSingleStatement) {
    loginVerifier.throwIfUnverified(workers::requestLogin);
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
    loginVerifier.throwIfUnverified(workers::requestLogin);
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
    return controlReader.readLogPosition();
  }

  @Override
  public boolean isInRecovery() {
    return loginState.isInRecovery();
  }

  @Override
  public RecoveryProgress readRecoveryProgress() {
    return controlReader.readRecoveryProgress();
  }

  @Override
  public long readClockMillis() {
    return controlReader.readClockMillis();
  }

  @Override
  public List<Long> readDefinitionHashes(List<TableVersion> tables) {
    loginVerifier.throwIfUnverified(workers::requestLogin);
    return controlReader.readDefinitionHashes(tables);
  }

  @Override
  public long readDependencyHash(TableName table, List<String> columnNames) {
    return controlReader.readDependencyHash(table, columnNames);
  }

  @Override
  public long getSilenceNanos() {
    return monitorControl.getSilenceNanos();
  }

  @Override
  public boolean hasUnreadResponse() {
    return monitorControl.hasUnreadResponse();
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
    List<Command> commands =
        fence.createWatchdogCommands(monitorControl.getProcessId(), successorRole);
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
        // The watchdog ends only the sessions that exist when it finds the successor. A later one
        // ends with its idle timeout.
        long endNanos = System.nanoTime() + MAX_WATCHDOG_DELAY.toNanos();
        while (workers.hasLoginInFlight() && System.nanoTime() - endNanos < 0) {
          Uninterruptibles.sleepUninterruptibly(LOGIN_POLL_INTERVAL);
        }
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

    return roundTripSeconds > BackendManager.FAR_ROUND_TRIP_SECONDS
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
    return roundTripSeconds > BackendManager.FAR_ROUND_TRIP_SECONDS;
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
            keepsConnection ? () -> backends.cancelStatement(worker) : null,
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

  TableCheck createTableCheck(SourceStatement statement, boolean isResultSmall) {
    return new TableCheck(statement.tables(), statement.partitions(), accessByTable, isResultSmall);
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

  void executeOnControl(List<Command> commands, CancellationToken cancellation) {
    controlReader.executeOnControl(commands, cancellation);
  }

  CompletableFuture<CommandResult> submitOnControl(List<Command> commands) {
    return controlReader.submitOnControl(commands);
  }

  void awaitBackendExit(int processId) {
    backends.awaitBackendExit(processId);
  }

  PostgresConnection openSecondControl() {
    return backends.openSecondControl();
  }

  /** A firewall or proxy drops all idle connections alike, and each would cost another timeout. */
  private void handleLostWorker() {
    LOGGER.warn("a connection to server {} was lost silently", server.name());
    workers.discardIdleWorkers();
  }

  private void maintainConnections(long loginIntervalNanos) {
    long loginCheckNanos = System.nanoTime();
    long loginRequestNanos = loginCheckNanos;
    while (!sessionToken.isCancelled()) {
      List<ControlConnection> controls =
          Stream.concat(exporters.findSecondControl().stream(), Stream.of(monitorControl)).toList();
      if (System.nanoTime() - loginCheckNanos > LOGIN_STATE_INTERVAL_NANOS) {
        loginCheckNanos = System.nanoTime();
        var _ = controls.getFirst().submitCommands(loginVerifier.createCheckCommands());
      }
      if (Math.min(loginVerifier.getLoginAgeNanos(), System.nanoTime() - loginRequestNanos)
          > loginIntervalNanos) {
        loginRequestNanos = System.nanoTime();
        workers.requestLogin();
      }
      if (isPooled()) {
        pauseDetector.releaseBackends(workers);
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

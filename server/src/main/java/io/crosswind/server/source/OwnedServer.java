package io.crosswind.server.source;

import io.crosswind.planner.cost.StatementParts;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.DrainRate;
import io.crosswind.server.scheduling.SlotScheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server for as long as this node is its gateway or standby gateway, or finishes its queries:
 * its role, leases and slots.
 */
final class OwnedServer implements Reconnector.Listener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnedServer.class);
  private static final String SYSTEM_USER = "";
  private static final int MIN_CONNECTIONS_WITH_RESERVE = 8;
  private static final Duration RESERVED_CONNECTION_DELAY = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(2);

  /** A previous role keeps its session only if that leaves this many connections to the new one. */
  private static final int MIN_SUCCESSOR_CONNECTION_COUNT = 8;

  /** Coordinators that have not learned of a move yet send stages to the previous gateway. */
  private static final Duration RETIREMENT_DELAY = Duration.ofSeconds(2);

  /** What this node is for the server. A retired one only finishes its leases. */
  enum Role {
    GATEWAY,
    STANDBY,
    RETIRED
  }

  /** The node's side of the server's sessions. */
  interface Owner {
    SourceDriver.Ownership describeOwnership(Role role, long epoch);

    ServerSession openSession(
        ServerConfig server, SourceDriver.Ownership ownership, ConnectionBudget.Settings settings);

    /**
     * Called repeatedly once {@link OwnedServer#hasRetired} is true, until the server is closed.
     */
    void handleRetirement();
  }

  private record Assignment(Role role, long epoch) {}

  private volatile ServerConfig config;
  private volatile ConnectionBudget.Settings budgetSettings;
  private volatile Assignment assignment;
  private volatile long lastUseNanos = System.nanoTime() - RETIREMENT_DELAY.toNanos();
  private final AtomicBoolean isDiskStarted = new AtomicBoolean();
  private final Owner owner;
  private final Reconnector reconnector;
  private final LagMonitor lagMonitor;

  private final SlotScheduler scheduler = new SlotScheduler(System::nanoTime);

  private final CancellationToken shutdown = new CancellationToken();
  private final ServerDisk disk;
  private final BorrowingLimiter borrowingLimiter;
  private final ScanMerger merger = new ScanMerger();
  private final Semaphore reservedConnection = new Semaphore(1);

  private final AtomicInteger leaseCount = new AtomicInteger();
  private final AtomicBoolean hasNewLease = new AtomicBoolean();
  private final Sleeper supervisorSleeper = new Sleeper();

  /** The server under its previous role, while that finishes its leases. */
  private volatile @Nullable OwnedServer predecessor;

  /** Whether this object has been replaced, and closes with its last lease or its session. */
  private volatile boolean isDraining;

  private volatile double windowByteCount;

  OwnedServer(
      ServerConfig config,
      ConnectionBudget.Settings budgetSettings,
      Role role,
      long epoch,
      Owner owner,
      LoginStallDetector stallDetector,
      LagTracker lagTracker,
      DoubleSupplier maxLagSeconds) {
    this.config = config;
    this.budgetSettings = budgetSettings;
    assignment = new Assignment(role, epoch);
    this.owner = owner;
    reconnector = new Reconnector(config.name(), stallDetector, shutdown);
    lagMonitor = new LagMonitor(config, reconnector, lagTracker, maxLagSeconds, shutdown);
    disk = new ServerDisk(config.name(), this::readStorage, shutdown);
    borrowingLimiter = new BorrowingLimiter(config.formatEndpoint());
  }

  void start() {
    Thread.startVirtualThread(() -> reconnector.maintainSession(this));
    startDiskIfGateway();
    Thread.startVirtualThread(lagMonitor::trackLag);
  }

  private void startDiskIfGateway() {
    if (isGateway() && !isDiskStarted.getAndSet(true)) {
      disk.start();
    }
  }

  /** Keeps the session and its leases, and has it read its ownership again. */
  void assignRole(Role role, long epoch) {
    if (isGateway()) {
      lastUseNanos = System.nanoTime();
    }
    assignment = new Assignment(role, epoch);
    startDiskIfGateway();
    supervisorSleeper.wakeUp();
  }

  @Override
  public boolean isGateway() {
    return assignment.role() == Role.GATEWAY;
  }

  /** Returns whether no query needs the session of a retired server any longer. */
  boolean hasRetired() {
    return assignment.role() == Role.RETIRED
        && (findSession().filter(opened -> opened.findFailure().isEmpty()).isEmpty()
            || (leaseCount.get() == 0
                && findPredecessor().isEmpty()
                && System.nanoTime() - lastUseNanos > RETIREMENT_DELAY.toNanos()));
  }

  private SourceDriver.Ownership describeOwnership() {
    Assignment current = assignment;
    return owner.describeOwnership(current.role(), current.epoch());
  }

  ServerConfig getConfig() {
    return config;
  }

  /**
   * Returns false if {@code newConfig} needs a new session, so that this object must be replaced.
   */
  boolean tryApplyConfig(ServerConfig newConfig, ConnectionBudget.Settings newSettings) {
    if (!newConfig.equals(config.withMaxConnections(newConfig.maxConnections()))) {
      return false;
    }
    config = newConfig;
    if (!newSettings.equals(budgetSettings)) {
      budgetSettings = newSettings;
      reconnector.requestAttempt();
      supervisorSleeper.wakeUp();
    }
    return true;
  }

  /**
   * Lets the leases of {@code previous} finish on its session, if that has another role in the same
   * database and {@code max_connections} suffices for both. A session of the same role would be
   * fenced. Must precede {@link #start}. Returns false if the caller must close {@code previous}.
   */
  boolean tryDrainPredecessor(OwnedServer previous) {
    Optional<ServerSession> previousSession = previous.findSession();
    if (previousSession.isEmpty()
        || previous.leaseCount.get() == 0
        || previous.getEpoch() != getEpoch()
        || previous.findPredecessor().isPresent()
        || !previous.config.url().formatAddress().equals(config.url().formatAddress())
        || previous.config.url().user().equals(config.url().user())) {
      return false;
    }
    int connectionCount = previousSession.get().shrinkConnectionLimit();
    if (budgetSettings.getMaxSessionConnections() - connectionCount
        < MIN_SUCCESSOR_CONNECTION_COUNT) {
      return false;
    }
    previous.isDraining = true;
    previousSession.get().startWatchdog(config.url().user());
    previousSession.get().onClose(previous::close);
    predecessor = previous;
    return true;
  }

  boolean isDraining() {
    return isDraining && !shutdown.isCancelled();
  }

  void addLease() {
    hasNewLease.set(true);
    if (leaseCount.incrementAndGet() == 1) {
      supervisorSleeper.wakeUp();
    }
  }

  void removeLease() {
    lastUseNanos = System.nanoTime();
    leaseCount.decrementAndGet();
  }

  private Optional<OwnedServer> findPredecessor() {
    return Optional.ofNullable(predecessor).filter(OwnedServer::isDraining);
  }

  private void closePredecessor() {
    findPredecessor().ifPresent(OwnedServer::close);
  }

  long getEpoch() {
    return assignment.epoch();
  }

  ScanMerger getMerger() {
    return merger;
  }

  ServerDisk getDisk() {
    return disk;
  }

  StatementParts getPath() {
    return new StatementParts(getRoundTripSeconds(), windowByteCount);
  }

  void setWindowByteCount(double byteCount) {
    windowByteCount = byteCount;
  }

  double getRoundTripSeconds() {
    return findSession().map(ServerSession::getRoundTripSeconds).orElse(0.0);
  }

  /** Returns whether the statements of one snapshot are known to run one after the other. */
  boolean hasSerialSnapshots() {
    return findSession().filter(opened -> !opened.canShareSnapshots()).isPresent();
  }

  /** See {@link SlotScheduler#reserveParts}. */
  int reserveParts(int maxPartCount) {
    return maxPartCount < 2 || hasSerialSnapshots() ? 1 : scheduler.reserveParts(maxPartCount);
  }

  /** Waits for a slot for work that belongs to no query. */
  <T> T runInSlot(
      double idleSeconds, Function<ServerSession, T> action, CancellationToken cancellation) {
    try (var slot = scheduler.requestSlot(SYSTEM_USER, idleSeconds, 1, System.nanoTime())) {
      while (!cancellation.await(
          slot.granted
              .copy()
              .completeOnTimeout(
                  false, RESERVED_CONNECTION_DELAY.toMillis(), TimeUnit.MILLISECONDS))) {
        if (findSession().filter(OwnedServer::hasReservedConnection).isPresent()
            && reservedConnection.tryAcquire()) {
          try {
            slot.close();
            return action.apply(awaitSession(cancellation));
          } finally {
            reservedConnection.release();
          }
        }
      }
      return action.apply(awaitSession(cancellation));
    }
  }

  /** Queries of other sources may wait for an import, so statements leave it one connection. */
  private static boolean hasReservedConnection(ServerSession opened) {
    return opened.getConnectionLimit() >= MIN_CONNECTIONS_WITH_RESERVE;
  }

  private <T> T readStorage(Function<StorageReader, T> action) {
    return runInSlot(0, opened -> opened.readStorage(action, shutdown), shutdown);
  }

  SlotScheduler getScheduler() {
    return scheduler;
  }

  double getLagSeconds() {
    return lagMonitor.getLagSeconds();
  }

  void reportLogPositionFailure(QueryException failure) {
    lagMonitor.reportLogPositionFailure(failure);
  }

  boolean isLagging() {
    return lagMonitor.isLagging();
  }

  void throwIfLagging() {
    lagMonitor.throwIfLagging();
  }

  ServerSession awaitSession(CancellationToken cancellation) {
    return reconnector.awaitSession(cancellation);
  }

  ServerSession awaitSessionForQuery(CancellationToken cancellation) {
    return reconnector.awaitSessionForQuery(cancellation);
  }

  ServerSession awaitResponsiveSession() {
    return reconnector.awaitResponsiveSession();
  }

  Optional<ServerSession> findSession() {
    return reconnector.findSession();
  }

  boolean isBusy() {
    return leaseCount.get() + scheduler.getRunningCount() + scheduler.getQueuedCount() > 0;
  }

  boolean isConnecting() {
    return reconnector.isConnecting();
  }

  boolean hasSessionYoungerThan(Duration age) {
    return reconnector.hasSessionYoungerThan(age);
  }

  boolean hasConnectionFailed() {
    return reconnector.hasConnectionFailed();
  }

  ServerActivity getActivity() {
    boolean isReachable = findSession().map(ServerSession::isResponsive).orElse(false);
    return new ServerActivity(
        config.name(),
        config.source(),
        isReachable,
        scheduler.predictSlotLimit(
            findSession().map(ServerSession::getBorrowableConnectionCount).orElse(0)),
        scheduler.getRunningCount(),
        scheduler.getQueuedCount(),
        getDrainRate(),
        getLagSeconds(),
        findSession().map(ServerSession::getSaturatedTransfer).orElse(SaturatedTransfer.NONE),
        disk.getSchedule().getState(),
        hasSerialSnapshots());
  }

  @Override
  public void close() {
    shutdown.cancel(SourceErrors.createUnreachableError("the server's gateway has changed"));
    closePredecessor();
  }

  /** A query that waits for a transaction at a replica can move to the primary instead. */
  private DrainRate getDrainRate() {
    DrainRate rate = scheduler.getDrainRate();
    double stallSeconds =
        config.isReplica()
            ? 0
            : findSession().map(ServerSession::getReservationStallSeconds).orElse(0.0);
    return new DrainRate(
        rate.slowdown(),
        rate.statementSeconds(),
        Math.max(rate.stallSeconds(), stallSeconds),
        rate.longStallSeconds());
  }

  private void updateLimits(ServerSession opened) {
    scheduler.updateConnections(
        opened.getConnectionLimit() - (hasReservedConnection(opened) ? 1 : 0),
        opened.getRoundTripSeconds());
    disk.getSchedule().setConnectionLimit(scheduler.getLongConnectionLimit());
    disk.getSchedule()
        .updateServer(
            scheduler.getSlotLimit(), scheduler.getQueuedCount(), opened.getRoundTripSeconds());
  }

  @Override
  public ServerSession openSession() {
    return owner.openSession(config, describeOwnership(), budgetSettings);
  }

  @Override
  public void prepareSession(ServerSession opened) {
    if (isGateway()) {
      LOGGER.info("connected to server {} at epoch {}", config.name(), getEpoch());
    } else {
      LOGGER.info("standing by for server {}", config.name());
    }
    lagMonitor.measureInitialLag(opened);
    updateLimits(opened);
  }

  /** New queries must not wait for the longest one of the previous role. */
  @Override
  public void handleBudgetRefusal() {
    closePredecessor();
  }

  @Override
  public void superviseSession(ServerSession opened) {
    lagMonitor.handleSessionStart();
    opened.onClose(supervisorSleeper::wakeUp);
    while (opened.findFailure().isEmpty()) {
      boolean isWoken = supervisorSleeper.sleep(isBusy() ? POLL_INTERVAL : IDLE_POLL_INTERVAL);
      if (isDraining && leaseCount.get() == 0) {
        close();
      }
      predecessor = findPredecessor().orElse(null);
      opened.updateBudgetSettings(budgetSettings);
      opened.updateOwnership(describeOwnership());
      if (hasRetired()) {
        owner.handleRetirement();
      }
      if (hasNewLease.getAndSet(false) || leaseCount.get() > 0) {
        // Among many databases, a login for each lookup would cost more than the lookup.
        boolean countsRunning =
            !budgetSettings.hasManySessions()
                || (!isWoken
                    && (disk.getSchedule().hasScans()
                        || (scheduler.getQueuedCount() > 0
                            && borrowingLimiter.tryBorrow(System.nanoTime() / 1e9))));
        opened.recordDemand(
            countsRunning ? scheduler.getRunningCount() + scheduler.getQueuedCount() : 0);
      }
      updateLimits(opened);
    }
    // A gateway that has fenced this session cannot terminate those of another role.
    closePredecessor();
    lagMonitor.handleSessionEnd();
  }

  @Override
  public void handleSessionLoss(String cause) {
    if (isDraining) {
      // The session's own callback can come too late to prevent a login as the previous role.
      close();
    } else if (hasRetired()) {
      owner.handleRetirement();
    } else if (!shutdown.isCancelled() && isGateway()) {
      LOGGER.warn("lost server {}: {}", config.name(), cause);
    }
  }
}

package io.crosswind.server.source;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.cost.StatementParts;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.DrainRate;
import io.crosswind.server.scheduling.SlotScheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server for as long as this node is its gateway or standby gateway, or finishes its queries:
 * reconnects, and tracks replica lag.
 */
final class OwnedServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnedServer.class);
  private static final String SYSTEM_USER = "";
  private static final int MIN_CONNECTIONS_WITH_RESERVE = 8;
  private static final Duration RESERVED_CONNECTION_DELAY = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(2);
  private static final Duration MIN_PING_TIMEOUT = Duration.ofMillis(200);
  private static final Duration SESSION_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int POLLS_PER_PING = 150;

  /** A shorter outage may be a restart, for which queries wait, even if no node can connect. */
  private static final Duration LASTING_OUTAGE = Duration.ofSeconds(10);

  /** A session can outlast this much silence for its running statements, but takes no new ones. */
  private static final Duration MAX_SILENCE_FOR_NEW_WORK = Duration.ofSeconds(15);

  private static final double MAX_LAG_INTERVAL_SECONDS = 1;

  /** A primary has no lag, so its thread wakes only for a new session, or to notice a shutdown. */
  private static final Duration PRIMARY_LAG_INTERVAL = Duration.ofSeconds(30);

  /** How long a query waits for a new connection in a lasting outage, apart from round trips. */
  private static final Duration LAST_ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

  /** The round trips of two control connections with TLS and SCRAM. */
  private static final int CONNECT_ROUND_TRIP_COUNT = 20;

  /** A previous role keeps its session only if that leaves this many connections to the new one. */
  private static final int MIN_SUCCESSOR_CONNECTION_COUNT = 8;

  /** A session that the connection budget has refused costs the server a login for each attempt. */
  private static final Duration MAX_BUDGET_RETRY_DELAY = Duration.ofSeconds(30);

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
  private final LoginStallDetector stallDetector;
  private final LagTracker lagTracker;
  private final DoubleSupplier maxLagSeconds;

  private final SlotScheduler scheduler = new SlotScheduler(System::nanoTime);

  private final CancellationToken shutdown = new CancellationToken();
  private final ServerDisk disk;
  private final BorrowingLimiter borrowingLimiter;
  private final ScanMerger merger = new ScanMerger();
  private final Semaphore reservedConnection = new Semaphore(1);

  /** Pending during the first attempt after a loss; failed while further attempts go on. */
  private volatile CompletableFuture<ServerSession> session = new CompletableFuture<>();

  /** The outcome of the next connection attempt that starts. */
  private final AtomicReference<CompletableFuture<ServerSession>> nextAttempt =
      new AtomicReference<>(new CompletableFuture<>());

  private final AtomicReference<String> logPositionFailureCause = new AtomicReference<>("");
  private final AtomicInteger leaseCount = new AtomicInteger();
  private final AtomicBoolean hasNewLease = new AtomicBoolean();
  private final Sleeper supervisorSleeper = new Sleeper();
  private final Sleeper lagSleeper = new Sleeper();

  /** The server under its previous role, while that finishes its leases. */
  private volatile @Nullable OwnedServer predecessor;

  /** Whether this object has been replaced, and closes with its last lease or its session. */
  private volatile boolean isDraining;

  private volatile boolean isAttemptRequested;
  private volatile boolean isOutageLasting;

  /** Whether the server itself has refused the last attempt, and no later one has started. */
  private volatile boolean wasAttemptRejected;

  private volatile long sessionStartNanos = System.nanoTime();
  private volatile double lastRoundTripSeconds = 0.2;
  private volatile double windowByteCount;
  private volatile String outageCause = "";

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
    this.stallDetector = stallDetector;
    disk = new ServerDisk(config.name(), this::readStorage, shutdown);
    borrowingLimiter = new BorrowingLimiter(config.formatEndpoint());
    this.lagTracker = lagTracker;
    this.maxLagSeconds = maxLagSeconds;
  }

  void start() {
    Thread.startVirtualThread(this::maintainSession);
    startDiskIfGateway();
    Thread.startVirtualThread(this::trackLag);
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

  boolean isGateway() {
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
      isAttemptRequested = true;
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
    return config.isReplica() || findSession().filter(ServerSession::isInRecovery).isPresent()
        ? lagTracker.lag.getLagSeconds()
        : 0;
  }

  /** Warns once for each cause. The loss of the session has its own warning. */
  void reportLogPositionFailure(QueryException failure) {
    String cause = failure.getError().message();
    if (findSession().filter(ServerSession::isResponsive).isPresent()
        && !cause.equals(logPositionFailureCause.getAndSet(cause))) {
      LOGGER.warn(
          "cannot read the log position of server {}, which a replica's lag needs: {}",
          config.name(),
          cause);
    }
  }

  boolean isLagging() {
    return getLagSeconds() > maxLagSeconds.getAsDouble();
  }

  void throwIfLagging() {
    double lagSeconds = getLagSeconds();
    if (lagSeconds > maxLagSeconds.getAsDouble()) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE,
              Double.isInfinite(lagSeconds)
                  ? lagTracker
                      .findCollationMismatch()
                      .orElse(
                          "the replica's lag is unknown: it does not follow a reachable primary")
                  : "the replica was last proven current %.1f s ago; the limit is %.1f s"
                      .formatted(lagSeconds, maxLagSeconds.getAsDouble())));
    }
  }

  /** Waits for a connection attempt only if the previous one succeeded. */
  ServerSession awaitSession(CancellationToken cancellation) {
    ServerSession current = cancellation.await(session);
    if (current.findFailure().isPresent()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.multipliedBy(2));
      return cancellation.await(session);
    }
    return current;
  }

  /**
   * Like {@link #awaitSession}, but in an outage that retries are unlikely to outlast, it makes one
   * new attempt and fails for good.
   */
  ServerSession awaitSessionForQuery(CancellationToken cancellation) {
    if (findSession()
        .filter(opened -> opened.getSilenceNanos() > MAX_SILENCE_FOR_NEW_WORK.toNanos())
        .filter(opened -> !opened.isResponsive() && opened.findFailure().isEmpty())
        .isPresent()) {
      throw new QueryException(
          SourceErrors.createUnreachableError("the server does not answer")
              .withKind(QueryError.Kind.PERMANENT));
    }
    if (!isOutageLasting) {
      return awaitSession(cancellation);
    }
    CompletableFuture<ServerSession> attempt =
        requireNonNull(nextAttempt.get())
            .copy()
            .orTimeout(
                LAST_ATTEMPT_TIMEOUT.toMillis()
                    + (long) (CONNECT_ROUND_TRIP_COUNT * lastRoundTripSeconds * 1e3),
                TimeUnit.MILLISECONDS)
            .exceptionallyCompose(_ ->
                CompletableFuture.failedFuture(
                    new QueryException(SourceErrors.createUnreachableError(outageCause))));
    isAttemptRequested = true;
    try {
      return isOutageLasting ? cancellation.await(attempt) : awaitSession(cancellation);
    } catch (QueryException failure) {
      throw shutdown.isCancelled() || !isOutageLasting
          ? failure
          : new QueryException(failure.getError().withKind(QueryError.Kind.PERMANENT), failure);
    }
  }

  /**
   * Returns a responsive session. It throws only for a ping or a connection attempt that began
   * after this call, never for an earlier failure.
   */
  ServerSession awaitResponsiveSession() {
    CompletableFuture<ServerSession> attempt = requireNonNull(nextAttempt.get());

    for (int pollCount = 0; ; pollCount++) {
      Optional<ServerSession> current = findSession().filter(ServerSession::isResponsive);
      if (current.isPresent()) {
        stallDetector.clearStall();
        return current.get();
      }

      shutdown.throwIfCancelled();
      if (attempt.isCompletedExceptionally()
          || (pollCount % POLLS_PER_PING == 0
              && !wasAttemptRejected
              && !stallDetector.pingServer(
                  MIN_PING_TIMEOUT.plusMillis((long) (lastRoundTripSeconds * 1e3))))) {
        throw new QueryException(SourceErrors.createUnreachableError("the server does not answer"));
      }
      attempt =
          attempt.state() == Future.State.SUCCESS ? requireNonNull(nextAttempt.get()) : attempt;
      isAttemptRequested = true;
      Uninterruptibles.sleepUninterruptibly(SESSION_POLL_INTERVAL);
    }
  }

  Optional<ServerSession> findSession() {
    CompletableFuture<ServerSession> current = session;
    return current.state() == Future.State.SUCCESS
        ? Optional.of(current.resultNow())
        : Optional.empty();
  }

  boolean isBusy() {
    return leaseCount.get() + scheduler.getRunningCount() + scheduler.getQueuedCount() > 0;
  }

  /** Returns whether the first attempt, or the first after a loss, has not ended. */
  boolean isConnecting() {
    return !session.isDone();
  }

  boolean hasSessionYoungerThan(Duration age) {
    return findSession().isPresent() && System.nanoTime() - sessionStartNanos < age.toNanos();
  }

  boolean hasConnectionFailed() {
    return session.isCompletedExceptionally();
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
        disk.getSchedule().getState());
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

  private void maintainSession() {
    Duration delay = MIN_RECONNECT_DELAY;
    long outageStartNanos = System.nanoTime();
    while (!shutdown.isCancelled()) {
      long attemptStartNanos = System.nanoTime();
      isAttemptRequested = false;
      wasAttemptRejected = false;
      CompletableFuture<ServerSession> attempt = nextAttempt.getAndSet(new CompletableFuture<>());
      try (ServerSession opened = owner.openSession(config, describeOwnership(), budgetSettings);
          var _ = shutdown.onCancel(opened::close)) {
        if (isGateway()) {
          LOGGER.info("connected to server {} at epoch {}", config.name(), getEpoch());
        } else {
          LOGGER.info("standing by for server {}", config.name());
        }
        delay = MIN_RECONNECT_DELAY;
        publishSession(opened);
        attempt.complete(opened);
        nextAttempt.getAndSet(new CompletableFuture<>()).complete(opened);
        stallDetector.clearStall();
        superviseSession(opened);
        outageStartNanos = System.nanoTime() - opened.getSilenceNanos();
      } catch (RuntimeException failure) {
        QueryError error = QueryError.fromThrowable(failure);
        if (!hasConnectionFailed() && isGateway()) {
          LOGGER.warn("server {} is unreachable: {}", config.name(), error.message());
        } else if (!hasConnectionFailed()) {
          LOGGER.info("cannot stand by for server {}: {}", config.name(), error.message());
        }
        publishFailure(error.message());
        boolean isOverBudget = error.sqlState().equals(SqlState.CONFIGURATION_LIMIT_EXCEEDED);
        if (isOverBudget) {
          // New queries must not wait for the longest one of the previous role.
          closePredecessor();
        }
        // Classes 28 and 3D are a rejected login and an unknown database.
        // A fenced gateway has reached the server, and a retry will use its successor.
        isOutageLasting =
            isOverBudget
                || error.sqlState().matches("(28|3D).*")
                || (error.cause() != QueryError.Cause.NO_REACHABLE_SERVER
                    && System.nanoTime() - outageStartNanos > LASTING_OUTAGE.toNanos());
        wasAttemptRejected = !error.sqlState().startsWith("08");
        if (System.nanoTime() - attemptStartNanos < LAST_ATTEMPT_TIMEOUT.toNanos()) {
          stallDetector.clearStall();
        }
        attempt.completeExceptionally(failure);
        awaitNextAttempt(delay);
        delay =
            Collections.min(
                List.of(
                    delay.multipliedBy(2),
                    isOverBudget || !isGateway() ? MAX_BUDGET_RETRY_DELAY : MAX_RECONNECT_DELAY));
      }
    }
    publishFailure("the server's gateway has changed");
    requireNonNull(nextAttempt.get()).cancel(false);
  }

  private void awaitNextAttempt(Duration delay) {
    long startNanos = System.nanoTime();
    do {
      Uninterruptibles.sleepUninterruptibly(MIN_RECONNECT_DELAY);
    } while (!isAttemptRequested && System.nanoTime() - startNanos < delay.toNanos());
  }

  private void updateLimits(ServerSession opened) {
    scheduler.updateConnections(
        opened.getConnectionLimit() - (hasReservedConnection(opened) ? 1 : 0),
        opened.getRoundTripSeconds());
    disk.getSchedule()
        .updateServer(
            scheduler.getSlotLimit(), scheduler.getQueuedCount(), opened.getRoundTripSeconds());
  }

  private void publishSession(ServerSession opened) {
    if (!config.isReplica() && opened.isInRecovery()) {
      lagTracker.measureOwnLag(opened);
    }
    updateLimits(opened);
    sessionStartNanos = System.nanoTime();
    session.complete(opened);
    session = CompletableFuture.completedFuture(opened);
    isOutageLasting = false;
    lagSleeper.wakeUp();
  }

  /** Returns once {@code opened} has closed. */
  private void superviseSession(ServerSession opened) {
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
    lagTracker.lag.reset();
    lastRoundTripSeconds = opened.getRoundTripSeconds();
    outageCause = opened.findFailure().orElseThrow().message();
    isOutageLasting = opened.getSilenceNanos() > LASTING_OUTAGE.toNanos();
    session = new CompletableFuture<>();
    if (hasRetired()) {
      owner.handleRetirement();
    } else if (!shutdown.isCancelled() && isGateway()) {
      LOGGER.warn("lost server {}: {}", config.name(), outageCause);
    }
  }

  private void publishFailure(String cause) {
    outageCause = cause;
    var failure = new QueryException(SourceErrors.createUnreachableError(cause));
    session.completeExceptionally(failure);
    session = CompletableFuture.failedFuture(failure);
  }

  /**
   * The lag grows between measurements, so several are made within the limit, and more in a new
   * session, which has no proof yet.
   */
  private void trackLag() {
    while (!shutdown.isCancelled()) {
      try {
        if (config.isReplica()) {
          lagTracker.measureLag(() -> awaitSession(shutdown));
        } else {
          findSession().filter(ServerSession::isInRecovery).ifPresent(lagTracker::measureOwnLag);
        }
      } catch (QueryException failure) {
        reportLogPositionFailure(failure);
      }
      if (!config.isReplica() && findSession().filter(ServerSession::isInRecovery).isEmpty()) {
        lagSleeper.sleep(PRIMARY_LAG_INTERVAL);
        continue;
      }
      double sessionSeconds = (double) (System.nanoTime() - sessionStartNanos) / 1e9;
      double intervalSeconds =
          Math.min(
              MAX_LAG_INTERVAL_SECONDS, Math.min(maxLagSeconds.getAsDouble(), sessionSeconds) / 4);
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(Math.max(POLL_INTERVAL.toMillis(), (long) (intervalSeconds * 1e3))));
    }
  }
}

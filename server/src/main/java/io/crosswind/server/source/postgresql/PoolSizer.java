package io.crosswind.server.source.postgresql;

import static io.crosswind.server.scheduling.ConnectionBudget.MIN_SESSION_CONNECTION_COUNT;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.ConnectionBudget.Claim;
import io.crosswind.server.source.SourceDriver.Mode;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session's connections within its share of the server's {@link ConnectionBudget}, and
 * releases idle ones. The limit falls at once, but rises only after the {@link BudgetLedger} has
 * confirmed the reservation. No statement waits for the ledger while it has a connection to use.
 */
final class PoolSizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PoolSizer.class);

  /** A session that has only its guaranteed share owes nothing, except to a new session. */
  private static final Duration SETTLED_INTERVAL = Duration.ofSeconds(4);

  private static final Duration BORROWING_INTERVAL = Duration.ofMillis(250);

  /** Sessions start together, and one that spells the address differently is not expected. */
  private static final long STARTUP_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long a peak of demand counts, so that the gaps of a burst close no connection. */
  private static final long DEMAND_RETENTION_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long ROTATION_RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  /** From this guaranteed share on, a session with queries always has two control connections. */
  private static final int MIN_CONNECTIONS_WITH_SECOND_CONTROL = 5;

  /** From this limit on, it has the second while a transaction holds back vacuum. */
  private static final int MIN_CONNECTIONS_WITH_ROTATION = 4;

  /** A login to a far server takes about a second, so its pool stays warm this much longer. */
  private static final int FAR_IDLE_TIMEOUT_FACTOR = 15;

  private static final int NEAR_WARM_COUNT = 4;
  private static final int NEAR_IDLE_COUNT = 1;
  private static final int FAR_IDLE_COUNT = 4;
  private static final int MAX_DEMAND_COUNT = 10_000;

  /**
   * @param clusterId identifies the sessions that share the budget
   * @param idleTimeout how long a near server's unused connections stay open
   */
  record Options(long clusterId, ConnectionBudget.Settings settings, Duration idleTimeout) {}

  private final PostgresSession session;
  private final BudgetLedger ledger;
  private final WorkerPool workers;
  private final ExporterPool exporters;
  private final Duration idleTimeout;
  private final CancellationToken sessionToken;
  private final long startNanos = System.nanoTime();
  private final Sleeper sleeper = new Sleeper();

  private ConnectionBudget budget;
  private int connectionLimit = MIN_SESSION_CONNECTION_COUNT;

  /** See {@link BudgetLedger.Reading}. */
  private int siblingCount;

  private int peakStatementCount;
  private long peakNanos = System.nanoTime();
  private long lastQueryNanos = System.nanoTime();
  private long lastRotationNanos = System.nanoTime() - ROTATION_RETENTION_NANOS;
  private @Nullable ConnectionBudget fullDemandBudget;
  private int fullDemandTargetCount;
  private boolean needsSecondControl;
  private String lastWarning = "";

  /** Whether the session only finishes its queries, within a limit that no longer changes. */
  private boolean isFrozen;

  PoolSizer(
      PostgresSession session,
      BudgetLedger ledger,
      WorkerPool workers,
      ExporterPool exporters,
      Options options,
      CancellationToken sessionToken) {
    this.session = session;
    this.ledger = ledger;
    this.workers = workers;
    this.exporters = exporters;
    idleTimeout = options.idleTimeout();
    this.sessionToken = sessionToken;
    budget = new ConnectionBudget(0, session.canShareSnapshots(), options.settings(), 0, List.of());
  }

  /** Takes the session's first share. Throws if the budget cannot serve another session. */
  void start() {
    ConnectionBudget.Settings settings = getBudget().settings();
    // The only session of a server needs no second round trip.
    var claim =
        new Claim(
            settings.sessionCount() == 1 && ledger.getMode() != Mode.STANDBY
                ? settings.getMaxSessionConnections()
                : MIN_SESSION_CONNECTION_COUNT,
            0,
            settings.maxConnections());
    exchangeClaims(claim);
    checkStandbyRoom();
    if (isBelowTarget()) {
      exchangeClaims(createClaim());
    }
    resizeControls();
    Thread.startVirtualThread(this::followBudget);
  }

  private synchronized void checkStandbyRoom() {
    if (ledger.getMode() == Mode.STANDBY
        && siblingCount + budget.getStandbyCount() > budget.getSourceLimit()) {
      throw createStandbyRefusal();
    }
  }

  private static QueryException createStandbyRefusal() {
    return new QueryException(
        SourceErrors.createTransientError(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "the server's connection budget has no room for a standby gateway"));
  }

  /** Applies a new mode or epoch, or a change of the protected nodes. Does not wait. */
  void handleOwnershipChange() {
    sleeper.wakeUp();
  }

  synchronized void updateSettings(ConnectionBudget.Settings settings) {
    if (!settings.equals(budget.settings())) {
      budget = budget.withOwnState(settings, budget.ownDemandCount());
      sleeper.wakeUp();
    }
  }

  /** See {@link io.crosswind.server.source.ServerSession#recordDemand}. */
  synchronized void recordDemand(int statementCount) {
    long nowNanos = System.nanoTime();
    boolean wasIdle = isIdle();
    lastQueryNanos = nowNanos;
    if (statementCount >= peakStatementCount || nowNanos - peakNanos > DEMAND_RETENTION_NANOS) {
      boolean hasRisen = statementCount > peakStatementCount;
      peakStatementCount = statementCount;
      peakNanos = nowNanos;
      if (hasRisen && isBelowTarget()) {
        sleeper.wakeUp();
      }
    }
    if (wasIdle || (!isRotating() && exporters.isRotationDue())) {
      sleeper.wakeUp();
    }
  }

  /** Returns the workers that the session would borrow in addition, if it had the demand. */
  synchronized int getBorrowableCount() {
    ConnectionBudget full = budget.withOwnState(budget.settings(), MAX_DEMAND_COUNT);
    // A target visits every claim. Without a standby gateway, it depends only on the budget.
    if (!full.equals(fullDemandBudget) || full.getStandbyCount() > 0) {
      fullDemandBudget = full;
      fullDemandTargetCount = computeTargetCount(full);
    }
    return isFrozen ? 0 : Math.max(0, fullDemandTargetCount - connectionLimit);
  }

  /** See {@link io.crosswind.server.source.ServerSession#shrinkConnectionLimit}. */
  synchronized int freezeLimit() {
    isFrozen = true;
    workers.shrinkMaxSize();
    connectionLimit = exporters.countControls() + workers.getMaxSize();
    sleeper.wakeUp();
    return connectionLimit;
  }

  private void followBudget() {
    try {
      while (!sessionToken.isCancelled()) {
        ledger.fenceSiblings(getBudget().getStandbyCount() > 0);
        Claim claim = createClaim();
        exchangeClaims(claim);
        resizeControls();
        sleeper.sleep(chooseInterval(claim));
      }
    } catch (RuntimeException failure) {
      sessionToken.cancel(QueryError.fromThrowable(failure));
    }
  }

  /** Lowers the limit to the target, and returns the claim that would raise it to the target. */
  private synchronized Claim createClaim() {
    if (exporters.isRotationDue()) {
      lastRotationNanos = System.nanoTime();
    }
    updateDemand();
    applyLimit(0);
    int reservedCount = Math.max(connectionLimit, countConnections());
    if (!isFrozen) {
      reservedCount =
          Math.max(
              reservedCount, Math.min(computeTargetCount(budget), budget.getUnreservedCount()));
    }
    return new Claim(reservedCount, budget.ownDemandCount(), budget.settings().maxConnections());
  }

  private void exchangeClaims(Claim claim) {
    applyReading(claim, sessionToken.await(ledger.exchangeClaims(claim)));
  }

  private synchronized void applyReading(Claim claim, BudgetLedger.Reading reading) {
    budget =
        new ConnectionBudget(
            reading.serverMaxConnections(),
            budget.allowsLending(),
            budget.settings(),
            budget.ownDemandCount(),
            reading.otherClaims());
    siblingCount = reading.siblingCount();
    if (ledger.getMode() == Mode.STANDBY && budget.getStandbyCount() == 0) {
      throw createStandbyRefusal();
    }
    if (reading.rank() >= budget.getMaxSessionCount()) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.CONFIGURATION_LIMIT_EXCEEDED,
              budget.formatShortage(
                  Math.max(budget.settings().sessionCount(), reading.otherClaims().size() + 1))));
    }
    Optional<String> warning = budget.findLimitWarning();
    if (warning.isPresent() && !warning.get().equals(lastWarning)) {
      LOGGER.warn("server {}: {}", session.getServer().name(), warning.get());
    }
    lastWarning = warning.orElse("");
    applyLimit(Math.min(claim.reservedCount(), budget.getUnreservedCount()));
  }

  /** A demoted gateway keeps what its remaining statements use. */
  private int computeTargetCount(ConnectionBudget current) {
    int standbyCount = current.getStandbyCount();
    if (standbyCount == 0 || ledger.getMode() == Mode.SOLE_GATEWAY) {
      return current.getTargetCount();
    }
    int targetCount =
        ledger.getMode() == Mode.STANDBY
            ? Math.max(
                standbyCount,
                Ints.min(connectionLimit, current.ownDemandCount(), current.getTargetCount()))
            : current.getGatewayTargetCount(siblingCount);
    return Math.max(MIN_SESSION_CONNECTION_COUNT, targetCount);
  }

  /** {@code confirmedCount} is how far the ledger allows the limit to rise. */
  private void applyLimit(int confirmedCount) {
    if (isFrozen) {
      return;
    }
    connectionLimit =
        Math.min(computeTargetCount(budget), Math.max(connectionLimit, confirmedCount));
    int guaranteedCount = budget.getGuaranteedCount();
    boolean hasPermanentControl =
        session.canShareSnapshots()
            && !budget.settings().hasManySessions()
            && guaranteedCount >= MIN_CONNECTIONS_WITH_SECOND_CONTROL
            && connectionLimit >= MIN_CONNECTIONS_WITH_SECOND_CONTROL;
    boolean reservesControl =
        (hasPermanentControl || isRotating()) && connectionLimit >= MIN_CONNECTIONS_WITH_ROTATION;
    boolean isIdle = isIdle();
    needsSecondControl = reservesControl && !isIdle;
    int workerCount =
        Math.max(1, connectionLimit - (reservesControl ? 2 : exporters.countControls()));
    int guaranteedWorkerCount = guaranteedCount - (hasPermanentControl ? 2 : 1);
    int spareLimit = Math.min(workerCount, guaranteedWorkerCount);
    if (isIdle || budget.settings().hasManySessions()) {
      spareLimit = Math.min(spareLimit, session.isFar() ? FAR_IDLE_COUNT : NEAR_IDLE_COUNT);
    }
    workers.resizePool(
        new WorkerPool.Sizes(
            workerCount,
            spareLimit,
            session.isFar() ? spareLimit : Math.min(spareLimit, NEAR_WARM_COUNT)));
    workers.closeIdleWorkers(idleTimeout);
    session.getHeldTransactions().setMaxWorkerCount(guaranteedWorkerCount);
    session.getHeldTransactions().updateLimits(workers.getAvailableSize());
  }

  /** Blocks for a login or a backend's exit, and so runs outside the lock. */
  private void resizeControls() {
    boolean shouldOpen;
    boolean shouldClose;
    synchronized (this) {
      shouldOpen =
          !isFrozen && needsSecondControl && workers.countConnections() + 2 <= connectionLimit;
      shouldClose = !isFrozen && !needsSecondControl;
    }
    if (shouldOpen) {
      exporters.openSecondControl();
    } else if (shouldClose) {
      exporters.closeSecondControl();
    }
  }

  /**
   * Scans get half of the slots, and there are no more slots than workers. So the demand must be
   * more than twice the statements, or a scan would never cause the pool to grow.
   */
  private void updateDemand() {
    if (System.nanoTime() - peakNanos > DEMAND_RETENTION_NANOS) {
      peakStatementCount = 0;
    }
    int workerCount = peakStatementCount == 0 ? 1 : 2 * peakStatementCount + 2;
    int demandCount = isRotating() ? Math.max(2, workerCount) + 2 : workerCount + 1;
    budget =
        budget.withOwnState(
            budget.settings(),
            isFrozen ? connectionLimit : Math.min(demandCount, MAX_DEMAND_COUNT));
  }

  private synchronized boolean isBelowTarget() {
    updateDemand();
    return !isFrozen && connectionLimit < computeTargetCount(budget);
  }

  /** Each reading has a row for every session, so their cost would otherwise be quadratic. */
  private synchronized Duration chooseInterval(Claim claim) {
    int factor =
        Math.ceilDiv(budget.settings().sessionCount(), ConnectionBudget.MANY_SESSION_COUNT);
    return isSettled(claim)
        ? SETTLED_INTERVAL.multipliedBy(factor)
        : Comparators.min(SETTLED_INTERVAL, BORROWING_INTERVAL.multipliedBy(factor));
  }

  private boolean isSettled(Claim claim) {
    return (budget.settings().hasManySessions() || System.nanoTime() - startNanos > STARTUP_NANOS)
        && !isBelowTarget()
        && (ledger.getMode() == Mode.STANDBY ? connectionLimit : siblingCount)
            <= budget.getStandbyCount()
        && claim.reservedCount() <= budget.getGuaranteedCount()
        && connectionLimit == claim.reservedCount();
  }

  private synchronized ConnectionBudget getBudget() {
    return budget;
  }

  private boolean isRotating() {
    return System.nanoTime() - lastRotationNanos < ROTATION_RETENTION_NANOS;
  }

  private boolean isIdle() {
    return System.nanoTime() - lastQueryNanos
        > idleTimeout.toNanos() * (session.isFar() ? FAR_IDLE_TIMEOUT_FACTOR : 1);
  }

  private int countConnections() {
    return exporters.countControls() + workers.countConnections();
  }
}

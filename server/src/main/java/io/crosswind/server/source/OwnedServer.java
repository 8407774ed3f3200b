package io.crosswind.server.source;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.SlotScheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server for as long as this node is its gateway: reconnects, and tracks replica lag. */
final class OwnedServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(OwnedServer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(2);
  private static final Duration LASTING_OUTAGE = Duration.ofSeconds(10);
  private static final Duration LAG_INTERVAL = Duration.ofSeconds(1);

  private final ServerConfig config;
  private final long epoch;
  private final Supplier<ServerSession> connector;
  private final Supplier<ServerSession.PrimaryState> primaryStateReader;
  private final SlotScheduler scheduler = new SlotScheduler(System::nanoTime);
  private final ScanMerger merger;
  private final CancellationToken shutdown = new CancellationToken();

  /** Pending during the first attempt after a loss; failed while further attempts go on. */
  private volatile CompletableFuture<ServerSession> session = new CompletableFuture<>();

  /** The outcome of the next connection attempt that starts. */
  private final AtomicReference<CompletableFuture<ServerSession>> nextAttempt =
      new AtomicReference<>(new CompletableFuture<>());

  private volatile boolean isAttemptRequested;
  private volatile boolean isOutageLasting;
  private volatile double lagSeconds;

  /** When the position that {@code lagSeconds} refers to was read. */
  private volatile long lagReferenceNanos = System.nanoTime();

  OwnedServer(
      ServerConfig config,
      long epoch,
      Supplier<ServerSession> connector,
      Supplier<ServerSession.PrimaryState> primaryStateReader) {
    this.config = config;
    this.epoch = epoch;
    merger = new ScanMerger(config.name());
    this.connector = connector;
    this.primaryStateReader = primaryStateReader;
  }

  void start() {
    Thread.startVirtualThread(this::maintainSession);
    if (config.isReplica()) {
      Thread.startVirtualThread(this::trackLag);
    }
  }

  ServerConfig getConfig() {
    return config;
  }

  long getEpoch() {
    return epoch;
  }

  ScanMerger getMerger() {
    return merger;
  }

  SlotScheduler getScheduler() {
    return scheduler;
  }

  /** A measurement that is overdue counts as lag, because replay may have stopped since. */
  double getLagSeconds() {
    long overdueNanos = System.nanoTime() - lagReferenceNanos - 2 * LAG_INTERVAL.toNanos();
    return config.isReplica() ? lagSeconds + (double) Math.max(0, overdueNanos) / 1e9 : 0;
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
    if (!isOutageLasting) {
      return awaitSession(cancellation);
    }
    CompletableFuture<ServerSession> attempt =
        requireNonNull(nextAttempt.get())
            .copy()
            .orTimeout(LASTING_OUTAGE.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(_ -> session);
    isAttemptRequested = true;
    try {
      return isOutageLasting ? cancellation.await(attempt) : awaitSession(cancellation);
    } catch (QueryException failure) {
      throw shutdown.isCancelled()
          ? failure
          : new QueryException(failure.getError().withKind(QueryError.Kind.PERMANENT), failure);
    }
  }

  Optional<ServerSession> findSession() {
    CompletableFuture<ServerSession> current = session;
    return current.state() == Future.State.SUCCESS
        ? Optional.of(current.resultNow())
        : Optional.empty();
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
        scheduler.getSlotLimit(),
        scheduler.getRunningCount(),
        scheduler.getQueuedCount(),
        scheduler.getDrainSlowdown(),
        getLagSeconds(),
        findSession().map(ServerSession::getSaturatedTransfer).orElse(SaturatedTransfer.NONE));
  }

  @Override
  public void close() {
    shutdown.cancel(SourceErrors.createUnreachableError("the server's gateway has changed"));
  }

  private void maintainSession() {
    Duration delay = MIN_RECONNECT_DELAY;
    long outageStartNanos = System.nanoTime();
    while (!shutdown.isCancelled()) {
      isAttemptRequested = false;
      CompletableFuture<ServerSession> attempt = nextAttempt.getAndSet(new CompletableFuture<>());
      try (ServerSession opened = connector.get();
          var _ = shutdown.onCancel(opened::close)) {
        logger.info("connected to server {} at epoch {}", config.name(), epoch);
        delay = MIN_RECONNECT_DELAY;
        publishSession(opened);
        attempt.complete(opened);
        nextAttempt.getAndSet(new CompletableFuture<>()).complete(opened);
        superviseSession(opened);
        outageStartNanos = System.nanoTime();
      } catch (RuntimeException failure) {
        QueryError error = QueryError.fromThrowable(failure);
        if (!hasConnectionFailed()) {
          logger.warn("server {} is unreachable: {}", config.name(), error.message());
        }
        publishFailure(error.message());
        // Classes 28 and 3D are a rejected login and an unknown database.
        isOutageLasting =
            error.sqlState().matches("(28|3D).*")
                || System.nanoTime() - outageStartNanos > LASTING_OUTAGE.toNanos();
        attempt.completeExceptionally(failure);
        awaitNextAttempt(delay);
        delay = Collections.min(List.of(delay.multipliedBy(2), MAX_RECONNECT_DELAY));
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

  private void publishSession(ServerSession opened) {
    scheduler.updateConnections(opened.getConnectionLimit(), opened.getRoundTripSeconds());
    session.complete(opened);
    session = CompletableFuture.completedFuture(opened);
    isOutageLasting = false;
  }

  /** Returns once {@code opened} has closed. */
  private void superviseSession(ServerSession opened) {
    while (opened.findFailure().isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      scheduler.updateConnections(opened.getConnectionLimit(), opened.getRoundTripSeconds());
    }
    session = new CompletableFuture<>();
    if (!shutdown.isCancelled()) {
      logger.warn(
          "lost server {}: {}", config.name(), opened.findFailure().orElseThrow().message());
    }
  }

  private void publishFailure(String cause) {
    var failure = new QueryException(SourceErrors.createUnreachableError(cause));
    session.completeExceptionally(failure);
    session = CompletableFuture.failedFuture(failure);
  }

  /**
   * Compares the replica with the primary's log position of one interval ago. The age of the newest
   * replayed transaction overstates the lag after an idle period, so the time since the replica was
   * last seen caught up caps it.
   */
  private void trackLag() {
    ServerSession.PrimaryState primary = new ServerSession.PrimaryState(null, false);
    Long caughtUpNanos = null;
    long primaryReadNanos = 0;
    while (!shutdown.isCancelled()) {
      try {
        double ageSeconds = awaitSession(shutdown).measureLagSeconds(primary);
        long nowNanos = System.nanoTime();
        if (ageSeconds <= 0) {
          caughtUpNanos = nowNanos;
        }
        lagSeconds =
            Math.max(
                0,
                caughtUpNanos == null
                    ? ageSeconds
                    : Math.min(ageSeconds, (nowNanos - caughtUpNanos) / 1e9));
        lagReferenceNanos = primary.logPosition() == null ? nowNanos : primaryReadNanos;
      } catch (QueryException failure) {
        logger.debug("cannot measure the lag of replica {}", config.name(), failure);
      }
      primaryReadNanos = System.nanoTime();
      primary = primaryStateReader.get();
      Uninterruptibles.sleepUninterruptibly(LAG_INTERVAL);
    }
  }
}

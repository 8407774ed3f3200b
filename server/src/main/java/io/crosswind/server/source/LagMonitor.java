package io.crosswind.server.source;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps measuring the lag of an {@link OwnedServer}, and compares it with the limit. */
final class LagMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LagMonitor.class);
  private static final Duration MIN_LAG_INTERVAL = Duration.ofMillis(100);
  private static final double MAX_LAG_INTERVAL_SECONDS = 1;

  /** A primary has no lag, so its thread wakes only for a new session, or to notice a shutdown. */
  private static final Duration PRIMARY_LAG_INTERVAL = Duration.ofSeconds(30);

  private static final String IDLE_PRIMARY_HINT =
      "; if its primary is idle, make that the source's url and list this server under replicas";

  private final String serverName;
  private final boolean isReplica;
  private final Reconnector reconnector;
  private final LagTracker lagTracker;
  private final DoubleSupplier maxLagSeconds;
  private final CancellationToken shutdown;
  private final AtomicReference<String> logPositionFailureCause = new AtomicReference<>("");
  private final Sleeper lagSleeper = new Sleeper();

  LagMonitor(
      ServerConfig config,
      Reconnector reconnector,
      LagTracker lagTracker,
      DoubleSupplier maxLagSeconds,
      CancellationToken shutdown) {
    serverName = config.name();
    isReplica = config.isReplica();
    this.reconnector = reconnector;
    this.lagTracker = lagTracker;
    this.maxLagSeconds = maxLagSeconds;
    this.shutdown = shutdown;
  }

  /** Must precede the first query of {@code opened}. */
  void measureInitialLag(ServerSession opened) {
    if (!isReplica && opened.isInRecovery()) {
      lagTracker.measureOwnLag(opened);
    }
  }

  void handleSessionStart() {
    lagSleeper.wakeUp();
  }

  void handleSessionEnd() {
    lagTracker.lag.reset();
  }

  double getLagSeconds() {
    return isReplica || reconnector.findSession().filter(ServerSession::isInRecovery).isPresent()
        ? lagTracker.lag.getLagSeconds()
        : 0;
  }

  /** Warns once for each cause. The loss of the session has its own warning. */
  void reportLogPositionFailure(QueryException failure) {
    String cause = failure.getError().message();
    if (reconnector.findSession().filter(ServerSession::isResponsive).isPresent()
        && !cause.equals(logPositionFailureCause.getAndSet(cause))) {
      LOGGER.warn(
          "cannot read the log position of server {}, which a replica's lag needs: {}",
          serverName,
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
                          .formatted(lagSeconds, maxLagSeconds.getAsDouble())
                      + (isReplica ? "" : IDLE_PRIMARY_HINT)));
    }
  }

  /**
   * The lag grows between measurements, so several are made within the limit, and more in a new
   * session, which has no proof yet.
   */
  void trackLag() {
    while (!shutdown.isCancelled()) {
      try {
        if (isReplica) {
          lagTracker.measureLag(() -> reconnector.awaitSession(shutdown));
        } else {
          reconnector
              .findSession()
              .filter(ServerSession::isInRecovery)
              .ifPresent(lagTracker::measureOwnLag);
        }
      } catch (QueryException failure) {
        reportLogPositionFailure(failure);
      }
      if (!isReplica && reconnector.findSession().filter(ServerSession::isInRecovery).isEmpty()) {
        lagSleeper.sleep(PRIMARY_LAG_INTERVAL);
        continue;
      }
      double sessionSeconds = (double) reconnector.getSessionAgeNanos() / 1e9;
      double intervalSeconds =
          Math.min(
              MAX_LAG_INTERVAL_SECONDS, Math.min(maxLagSeconds.getAsDouble(), sessionSeconds) / 4);
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(Math.max(MIN_LAG_INTERVAL.toMillis(), (long) (intervalSeconds * 1e3))));
    }
  }
}

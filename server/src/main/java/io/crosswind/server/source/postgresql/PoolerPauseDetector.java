package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/**
 * Releases a session's backends while its pooler assigns none to a new connection. PgBouncer's
 * {@code PAUSE} queues every client until all backends are released, which pinned ones never are.
 *
 * <p>A full pool queues logins too, and might never return a released backend. Only a pause also
 * closes the other clients' backends, so nothing is released while the database has one. The
 * workers are then closed, each after its statement, and the session only if logins are still
 * queued. See journal/bugs/bug-pooler-pause.md.
 *
 * <p>Thread safety: one thread calls {@link #releaseBackends}.
 */
final class PoolerPauseDetector {
  private static final Duration MAX_LOGIN_DURATION = Duration.ofSeconds(3);

  /** Those of a login with TLS and SCRAM, and of the pooler's own login. */
  private static final int LOGIN_ROUND_TRIP_COUNT = 15;

  /**
   * Whether the server has room, and no other client of the database or role may have come through
   * the pooler. Another role's type and address are null without {@code pg_read_all_stats}.
   */
  private static final String IS_ALONE_SQL =
      """
      SELECT NOT (%s) AND NOT EXISTS (SELECT FROM pg_stat_activity
        WHERE (datname = current_database() OR usename = session_user) AND usesysid IS NOT NULL
          AND NOT starts_with(application_name, 'crosswind ')
          AND (backend_type IS NULL
            OR (backend_type = 'client backend' AND client_addr IS NOT DISTINCT FROM inet_client_addr())))\
      """
          .formatted(LoginVerifier.IS_FULL_SQL);

  private final LoginVerifier loginVerifier;
  private final ControlConnection control;
  private final DoubleSupplier roundTripSeconds;
  private final CancellationToken sessionToken;
  private CompletableFuture<Boolean> pendingAnswer = CompletableFuture.completedFuture(false);
  private volatile boolean isAlone;
  private long lastWorkerNanos = System.nanoTime();

  PoolerPauseDetector(
      LoginVerifier loginVerifier,
      ControlConnection control,
      DoubleSupplier roundTripSeconds,
      CancellationToken sessionToken) {
    this.loginVerifier = loginVerifier;
    this.control = control;
    this.roundTripSeconds = roundTripSeconds;
    this.sessionToken = sessionToken;
  }

  boolean isPaused() {
    return isAlone && isLoginQueued();
  }

  /** Called periodically behind a pooler. */
  void releaseBackends(WorkerPool workers) {
    if (!isLoginQueued()) {
      isAlone = false;
      pendingAnswer = CompletableFuture.completedFuture(false);
    } else if (pendingAnswer.isDone()) {
      isAlone = pendingAnswer.exceptionally(_ -> false).join();
      pendingAnswer =
          control
              .submitCommand(Command.of(IS_ALONE_SQL))
              .thenApply(result -> result.getFirstRow().getBoolean(0));
    }
    if (!isPaused()) {
      lastWorkerNanos = System.nanoTime();
    } else if (!workers.isEmpty()) {
      lastWorkerNanos = System.nanoTime();
      workers.discardIdleWorkers();
    } else if (exceedsLoginDuration(System.nanoTime() - lastWorkerNanos)) {
      sessionToken.cancel(
          SourceErrors.createTransientError(
              SqlState.CONNECTION_FAILURE,
              "the pooler assigns no backend to a new connection, as during PAUSE"));
    }
  }

  private boolean isLoginQueued() {
    return exceedsLoginDuration(loginVerifier.getUnansweredNanos());
  }

  private boolean exceedsLoginDuration(long nanos) {
    return nanos
        > MAX_LOGIN_DURATION.toNanos()
            + LOGIN_ROUND_TRIP_COUNT * roundTripSeconds.getAsDouble() * 1e9;
  }
}

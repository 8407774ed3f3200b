package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * Releases a session's backends while its pooler assigns none to a new connection. PgBouncer's
 * {@code PAUSE} queues every client until all backends are released, which pinned ones never are.
 *
 * <p>A full pool queues logins too, but only until a worker is closed. So the workers are closed
 * first, each after its statement, and the session only if logins are still queued then. See
 * journal/source-poolers.md.
 *
 * <p>Thread safety: one thread calls {@link #releaseBackends}.
 */
final class PoolerPauseDetector {
  private static final Duration MAX_LOGIN_DURATION = Duration.ofSeconds(3);

  /** Those of a login with TLS and SCRAM, and of the pooler's own login. */
  private static final int LOGIN_ROUND_TRIP_COUNT = 15;

  private final LoginVerifier loginVerifier;
  private final DoubleSupplier roundTripSeconds;
  private final CancellationToken sessionToken;
  private long lastWorkerNanos = System.nanoTime();

  PoolerPauseDetector(
      LoginVerifier loginVerifier,
      DoubleSupplier roundTripSeconds,
      CancellationToken sessionToken) {
    this.loginVerifier = loginVerifier;
    this.roundTripSeconds = roundTripSeconds;
    this.sessionToken = sessionToken;
  }

  boolean isLoginQueued() {
    return exceedsLoginDuration(loginVerifier.getUnansweredNanos());
  }

  /** Called periodically. */
  void releaseBackends(WorkerPool workers) {
    if (!isLoginQueued()) {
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

  private boolean exceedsLoginDuration(long nanos) {
    return nanos
        > MAX_LOGIN_DURATION.toNanos()
            + LOGIN_ROUND_TRIP_COUNT * roundTripSeconds.getAsDouble() * 1e9;
  }
}

package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Closes a session unless all its connections have the {@link LoginState} of the first. See
 * journal/source-server-instance.md. Thread-safe.
 */
final class LoginVerifier {
  /** Only a new connection can see that a pooler is paused, which blocks its other clients. */
  static final Duration POOLED_LOGIN_INTERVAL = Duration.ofSeconds(5);

  private static final Duration MIN_LOGIN_INTERVAL = Duration.ofSeconds(20);
  private static final Duration LOGIN_INTERVAL_PER_DATABASE = Duration.ofMillis(250);

  private static final Duration MAX_FAILURE_DURATION = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** The start of the backend is null if the session acts as another role. */
  private static final String BACKEND_START_SQL =
      """
      SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint,
        (SELECT (extract(epoch FROM backend_start) * 1000000)::bigint FROM pg_stat_get_activity(pg_backend_pid()))\
      """;

  /** Whether the server, database or role is near its limit, given that logins also count. */
  static final String IS_FULL_SQL =
      """
      SELECT (count(*) + 2 >= 0.9 * (current_setting('max_connections')::int
            - current_setting('superuser_reserved_connections')::int
            - coalesce(current_setting('reserved_connections', true)::int, 0))
        OR count(*) FILTER (WHERE datname = current_database()) + 2 >= (
          SELECT 0.9 * datconnlimit FROM pg_database WHERE datname = current_database() AND datconnlimit >= 0)
        OR count(*) FILTER (WHERE usename = session_user) + 2 >= (
          SELECT 0.9 * rolconnlimit FROM pg_roles WHERE rolname = session_user AND rolconnlimit >= 0)) IS TRUE
      FROM pg_stat_activity WHERE datid IS NOT NULL\
      """;

  private final InstanceHistory history;
  private final CancellationToken sessionToken;
  private volatile @Nullable LoginState firstState;
  private volatile long lastLoginNanos = System.nanoTime();

  /** When the first of the logins failed that no successful one has followed. */
  private @Nullable Long firstFailureNanos;

  /** When the first of the logins began that have had no answer. */
  private @Nullable Long firstUnansweredNanos;

  private boolean wasLimitExceeded;
  private volatile @Nullable QueryError lastingFailure;
  private volatile long lastRequestNanos = System.nanoTime();

  /** {@code history} outlives the session. */
  LoginVerifier(InstanceHistory history, CancellationToken sessionToken) {
    this.history = history;
    this.sessionToken = sessionToken;
  }

  /**
   * Returns how often a session logs in, because open connections cannot see that an address has
   * moved.
   */
  static Duration computeLoginInterval(int databaseCount, boolean isPooled) {
    return Comparators.max(
        isPooled ? POOLED_LOGIN_INTERVAL : MIN_LOGIN_INTERVAL,
        LOGIN_INTERVAL_PER_DATABASE.multipliedBy(databaseCount));
  }

  /** Requires that a login has been verified. */
  LoginState getState() {
    return requireNonNull(firstState);
  }

  /** Throws unless the session can use a new connection that has {@code state}. */
  synchronized void verifyLogin(LoginState state) {
    // A slow login at the previous server must not count as a return to it.
    sessionToken.throwIfCancelled();
    if (history.recordLogin(state.instance())) {
      closeSession(
          "the URL reaches several servers in turn, as through a load balancer; use the host and"
              + " port of one server, and list its standbys under replicas");
    } else if (firstState == null) {
      firstState = state;
    } else {
      compareState(state);
    }
    sessionToken.throwIfCancelled();
    lastLoginNanos = System.nanoTime();
    firstUnansweredNanos = null;
    clearFailures();
  }

  private synchronized void clearFailures() {
    firstFailureNanos = null;
    lastingFailure = null;
    wasLimitExceeded = false;
  }

  synchronized void recordLoginStart() {
    if (firstUnansweredNanos == null) {
      firstUnansweredNanos = System.nanoTime();
    }
  }

  /** Returns for how long logins have been pending or have timed out, or else 0. */
  synchronized long getUnansweredNanos() {
    return firstUnansweredNanos == null ? 0 : System.nanoTime() - firstUnansweredNanos;
  }

  /** Records a login that has failed with {@code error} after {@code duration}. */
  synchronized void recordFailure(QueryError error, Duration duration) {
    if (duration.compareTo(Connector.ANSWER_TIMEOUT) < 0) {
      firstUnansweredNanos = null;
    }
    wasLimitExceeded = error.sqlState().equals(SqlState.TOO_MANY_CONNECTIONS);
    if (firstFailureNanos == null) {
      firstFailureNanos = System.nanoTime();
    } else if (System.nanoTime() - firstFailureNanos > MAX_FAILURE_DURATION.toNanos()) {
      lastingFailure = error;
    }
  }

  /**
   * Requests another login and throws while logins keep failing, since a failure does not show
   * which server has answered.
   */
  void throwIfUnverified(Runnable loginRequester) {
    QueryError failure = lastingFailure;
    if (failure != null) {
      if (System.nanoTime() - lastRequestNanos > RETRY_INTERVAL.toNanos()) {
        lastRequestNanos = System.nanoTime();
        loginRequester.run();
      }
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.CONNECTION_FAILURE,
              "every login has failed for over %d s, so the open connections may be those of a replaced server: %s"
                  .formatted(MAX_FAILURE_DURATION.toSeconds(), failure.message())));
    }
  }

  long getLoginAgeNanos() {
    return System.nanoTime() - lastLoginNanos;
  }

  /**
   * Returns a command for a verified connection. A backend reads the settings of {@code role} only
   * at its start, so it calls {@code onOutdated} if that preceded the first sight of the current
   * ones.
   */
  Command createAgeCommand(String role, Runnable onOutdated) {
    return Command.of(BACKEND_START_SQL)
        .withResultListener(result -> {
          CommandResult.Row row = result.getFirstRow();
          long firstSeenMicros = history.recordSettings(role, getState(), row.getLong(0));
          if (row.getNullableString(1) != null && row.getLong(1) < firstSeenMicros) {
            onOutdated.run();
          }
        });
  }

  /**
   * Returns commands that repeat the comparison on an open connection. They also discount logins
   * that have failed for a connection limit which the connected server has reached.
   */
  synchronized List<Command> createCheckCommands() {
    Command comparison =
        LoginState.createCommand()
            .withResultListener(result -> compareState(LoginState.parseResult(result)));
    return wasLimitExceeded
        ? List.of(
            comparison,
            Command.of(IS_FULL_SQL)
                .withResultListener(result -> {
                  if (result.getFirstRow().getBoolean(0)) {
                    clearFailures();
                  }
                }))
        : List.of(comparison);
  }

  private void compareState(LoginState state) {
    if (!state.instance().equals(getState().instance())) {
      closeSession(
          "a new connection has reached another server instance: the server has restarted, or its"
              + " address has moved");
    } else if (state.databaseOid() != getState().databaseOid()) {
      closeSession("a new connection has reached another database");
    } else if (!state.equals(getState())) {
      closeSession("the role's settings have changed, or the server was promoted");
    }
  }

  private void closeSession(String message) {
    sessionToken.cancel(SourceErrors.createTransientError(SqlState.SERIALIZATION_FAILURE, message));
  }
}

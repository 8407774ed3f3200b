package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.source.SourceErrors;
import org.jspecify.annotations.Nullable;

/**
 * Closes a session unless all its connections have the {@link LoginState} of the first. See
 * journal/source-server-instance.md. Thread-safe.
 */
final class LoginVerifier {
  private final InstanceHistory history;
  private final CancellationToken sessionToken;
  private volatile @Nullable LoginState firstState;

  /** {@code history} outlives the session. */
  LoginVerifier(InstanceHistory history, CancellationToken sessionToken) {
    this.history = history;
    this.sessionToken = sessionToken;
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
  }

  /** Returns a command that repeats the comparison on an open connection. */
  Command createCheckCommand() {
    return LoginState.createCommand()
        .withResultListener(result -> compareState(LoginState.parseResult(result)));
  }

  private void compareState(LoginState state) {
    if (!state.instance().equals(getState().instance())) {
      closeSession(
          "a new connection has reached another server instance: the server has restarted, or its"
              + " address has moved");
    } else if (!state.equals(getState())) {
      closeSession("the role's settings have changed, or the server was promoted");
    }
  }

  private void closeSession(String message) {
    sessionToken.cancel(SourceErrors.createTransientError(SqlState.SERIALIZATION_FAILURE, message));
  }
}

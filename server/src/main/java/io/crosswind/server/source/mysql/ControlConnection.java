package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.source.SourceErrors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** The connection for a session's short statements, whose loss closes the session. Thread-safe. */
final class ControlConnection {
  private final MySqlConnection connection;
  private final CancellationToken sessionToken;
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private volatile long answerNanos = System.nanoTime();
  private volatile long requestNanos;
  private volatile boolean isWaiting;

  ControlConnection(MySqlConnection connection, CancellationToken sessionToken) {
    this.connection = connection;
    this.sessionToken = sessionToken;
  }

  long getId() {
    return connection.getId();
  }

  /** Runs {@code action} after the earlier ones, also if the session has closed. */
  <T> T executeAction(Function<MySqlConnection, T> action) {
    lock.lock();
    try {
      requestNanos = System.nanoTime();
      isWaiting = true;
      return action.apply(connection);
    } catch (QueryException failure) {
      if (connection.isClosed()) {
        sessionToken.cancel(
            SourceErrors.createTransientError(
                SqlState.CONNECTION_FAILURE, failure.getError().message()));
      }
      throw failure;
    } finally {
      answerNanos = connection.isClosed() ? answerNanos : System.nanoTime();
      isWaiting = false;
      lock.unlock();
    }
  }

  /** Ends the statement of the connection {@code id}, or all of it. Ignores any failure. */
  void killWorker(long id, boolean keepsConnection) {
    try {
      var _ =
          executeAction(control ->
              control.executeQuery((keepsConnection ? "KILL QUERY " : "KILL CONNECTION ") + id));
    } catch (QueryException _) {
      // The connection has ended, or the next gateway ends it.
    }
  }

  long getSilenceNanos() {
    return System.nanoTime() - answerNanos;
  }

  /** Returns for how long the current action has run, or 0. */
  long getWaitNanos() {
    return isWaiting ? System.nanoTime() - requestNanos : 0;
  }
}

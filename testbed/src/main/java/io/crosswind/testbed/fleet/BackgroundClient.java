package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;

/** A source's own traffic: one superuser session that repeats an action and reconnects on error. */
public final class BackgroundClient implements AutoCloseable {
  /** One transaction, or any other unit of work. The connection starts in auto-commit mode. */
  public interface Action {
    void execute(Connection connection) throws SQLException;
  }

  /** Uses about 50 ms of CPU time and no memory or I/O. */
  static final String CPU_BOUND_SQL =
      "SELECT count(*) FROM (SELECT generate_series(1, 1500000)) AS series";

  private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);

  private volatile boolean isClosed;

  private BackgroundClient(SourceServer server, Action action, LongUnaryOperator pauseNanos) {
    Thread.ofVirtual().start(() -> repeatAction(server, action, pauseNanos));
  }

  static BackgroundClient startAtRate(SourceServer server, double actionsPerSecond, Action action) {
    checkArgument(actionsPerSecond > 0, "rate must be positive, got %s", actionsPerSecond);
    long intervalNanos = (long) (1e9 / actionsPerSecond);
    return new BackgroundClient(server, action, elapsedNanos -> intervalNanos - elapsedNanos);
  }

  /** Starts a client that has {@code sql} running for {@code busyFraction} of the time. */
  static BackgroundClient startBusyClient(SourceServer server, String sql, double busyFraction) {
    return new BackgroundClient(
        server,
        connection -> {
          try (var statement = connection.createStatement()) {
            statement.execute(sql);
          }
        },
        elapsedNanos -> (long) (elapsedNanos * (1 / busyFraction - 1)));
  }

  private void repeatAction(SourceServer server, Action action, LongUnaryOperator pauseNanos) {
    while (!isClosed) {
      try (Connection connection = server.openAdminConnection()) {
        while (!isClosed) {
          long startNanos = System.nanoTime();
          action.execute(connection);
          LockSupport.parkNanos(pauseNanos.applyAsLong(System.nanoTime() - startNanos));
        }
      } catch (SQLException _) {
        LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
      }
    }
  }

  /** Stops the client. An action in progress still completes. */
  @Override
  public void close() {
    isClosed = true;
  }
}

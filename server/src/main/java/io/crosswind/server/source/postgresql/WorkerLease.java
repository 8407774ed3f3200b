package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The use of one worker connection, which other threads may abort.
 *
 * <p>Aborting closes the socket, and the backend notices within {@link
 * Connector#DISCONNECT_CHECK_INTERVAL}. Unlike a cancel request, that cannot overtake the statement
 * and miss it, or arrive late and hit the next one.
 */
final class WorkerLease implements AutoCloseable {
  private final PostgresConnection connection;
  private final Consumer<WorkerLease> onClose;
  private final long startNanos = System.nanoTime();
  private @Nullable QueryError abortReason;
  private boolean isClosed;
  private int sampleCount;
  private int blockedSampleCount;

  WorkerLease(PostgresConnection connection, Consumer<WorkerLease> onClose) {
    this.connection = connection;
    this.onClose = onClose;
  }

  PostgresConnection getConnection() {
    return connection;
  }

  long getAgeNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Closes the connection, unless it has already gone back to the pool. */
  synchronized void abortStatement(QueryError reason) {
    if (!isClosed && abortReason == null) {
      abortReason = reason;
      connection.close();
    }
  }

  synchronized void throwIfAborted() {
    if (abortReason != null) {
      throw new QueryException(abortReason);
    }
  }

  synchronized void recordSample(boolean isBlockedOnSocket) {
    sampleCount++;
    blockedSampleCount += isBlockedOnSocket ? 1 : 0;
  }

  /** Returns the fraction of samples in which the backend waited for the network. */
  synchronized double getBlockedFraction() {
    return (double) blockedSampleCount / Math.max(1, sampleCount);
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    onClose.accept(this);
  }
}

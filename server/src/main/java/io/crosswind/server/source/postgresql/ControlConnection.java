package io.crosswind.server.source.postgresql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.UrgentThreads;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A connection that many threads share without waiting for each other's round trips. It counts the
 * transactions that it starts, because their number is part of a snapshot identifier.
 */
final class ControlConnection {
  private static final int MAX_PENDING_COUNT = 10_000;

  /** Every query of the cluster may wait for a proof that one of these threads receives. */
  private static final Executor RECEIVERS = UrgentThreads.createExecutor("source-control-", 256);

  private final PostgresConnection connection;
  private final CancellationToken sessionToken;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private volatile @Nullable Request currentRequest;
  private volatile long lastSendNanos = System.nanoTime();
  private volatile long lastAnswerNanos = System.nanoTime();
  private long transactionCount;
  private boolean isInTransaction;

  /** {@code isFallible} is whether an error of the commands leaves the session open. */
  private record Request(
      List<Command> commands,
      long sendNanos,
      CompletableFuture<List<CommandResult>> results,
      boolean isFallible) {}

  /** Any failure cancels {@code sessionToken}, and its cancellation closes this connection. */
  ControlConnection(PostgresConnection connection, CancellationToken sessionToken) {
    this.connection = connection;
    this.sessionToken = sessionToken;
    sessionToken.onCancel(() -> {
      connection.close();
      requests.add(new Request(List.of(), 0, new CompletableFuture<>(), false));
    });
    RECEIVERS.execute(this::receiveResults);
  }

  /**
   * Runs {@code command} in a subtransaction of the open transaction, or else in one of its own.
   */
  CompletableFuture<CommandResult> submitCommand(Command command) {
    return submitCommands(List.of(command));
  }

  /** Like {@link #submitCommand}, with no other command in between. Returns the last result. */
  synchronized CompletableFuture<CommandResult> submitCommands(List<Command> commands) {
    if (!isInTransaction) {
      transactionCount++;
      return sendCommands(commands.toArray(Command[]::new)).thenApply(List::getLast);
    }
    // The transaction would otherwise keep its locks on catalogs, and its first view of
    // pg_stat_activity.
    List<Command> pipeline = new ArrayList<>();
    pipeline.add(Command.of("SAVEPOINT request").withCaching());
    pipeline.add(Command.of("SELECT pg_stat_clear_snapshot()").withCaching());
    pipeline.addAll(commands);
    int resultIndex = pipeline.size() - 1;
    pipeline.add(Command.of("ROLLBACK TO request").withCaching());
    pipeline.add(Command.of("RELEASE request").withCaching());
    return sendCommands(pipeline.toArray(Command[]::new))
        .thenApply(results -> results.get(resultIndex));
  }

  /** Like {@link #submitCommand}, but an error of {@code command} fails only its own result. */
  synchronized CompletableFuture<CommandResult> submitFallibleCommand(Command command) {
    if (!isInTransaction) {
      transactionCount++;
      return sendRequest(List.of(command), /* isFallible= */ true).thenApply(List::getLast);
    }
    // An error skips the rest of its pipeline, so the rollback needs one of its own.
    var _ =
        sendCommands(
            Command.of("SAVEPOINT request").withCaching(),
            Command.of("SELECT pg_stat_clear_snapshot()").withCaching());
    CompletableFuture<List<CommandResult>> results =
        sendRequest(List.of(command), /* isFallible= */ true);
    var _ =
        sendCommands(
            Command.of("ROLLBACK TO request").withCaching(),
            Command.of("RELEASE request").withCaching());
    return results.thenApply(List::getLast);
  }

  /** Runs {@code command} in the open transaction, and begins one if there is none. */
  synchronized CompletableFuture<CommandResult> submitInTransaction(Command command) {
    if (isInTransaction) {
      return sendCommands(command).thenApply(List::getLast);
    }
    isInTransaction = true;
    transactionCount++;
    return sendCommands(Command.of("BEGIN"), command).thenApply(List::getLast);
  }

  /** Unlike {@link #submitCommand}, keeps the effect of {@code command} on a session's settings. */
  synchronized CompletableFuture<CommandResult> submitSetting(Command command) {
    return isInTransaction ? submitInTransaction(command) : submitCommand(command);
  }

  synchronized void commitTransaction() {
    isInTransaction = false;
    var _ = sendCommands(Command.of("COMMIT"));
  }

  /** Returns false if the connection starts transactions that this object does not count. */
  boolean hasExactTransactionCount() {
    return !connection.isPinned();
  }

  int getProcessId() {
    return connection.getProcessId();
  }

  boolean isPooled() {
    return connection.isPinned();
  }

  /** Returns the number of the newest transaction. */
  synchronized long getTransactionCount() {
    return transactionCount;
  }

  /** Makes a round trip that starts no transaction, and returns its duration in seconds. */
  synchronized CompletableFuture<Double> sendHeartbeat() {
    long startNanos = System.nanoTime();
    return sendCommands().thenApply(_ -> (System.nanoTime() - startNanos) / 1e9);
  }

  long getIdleNanos() {
    return System.nanoTime() - lastSendNanos;
  }

  /** Returns the time since the server's last answer. */
  long getSilenceNanos() {
    return System.nanoTime() - lastAnswerNanos;
  }

  boolean hasUnreadResponse() {
    return connection.hasUnreadBytes();
  }

  /** Returns the age of the oldest unanswered request, or 0. */
  long getWaitNanos() {
    Request request = currentRequest;
    return request == null ? 0 : System.nanoTime() - request.sendNanos();
  }

  private CompletableFuture<List<CommandResult>> sendCommands(Command... commands) {
    return sendRequest(List.of(commands), /* isFallible= */ false);
  }

  private CompletableFuture<List<CommandResult>> sendRequest(
      List<Command> commands, boolean isFallible) {
    lastSendNanos = System.nanoTime();
    var request = new Request(commands, lastSendNanos, new CompletableFuture<>(), isFallible);
    try {
      sessionToken.throwIfCancelled();
      if (requests.size() >= MAX_PENDING_COUNT) {
        throw new QueryException(
            SqlState.CONNECTION_FAILURE,
            "%d control requests are unanswered".formatted(MAX_PENDING_COUNT));
      }
      requests.add(request);
      connection.sendPipeline(request.commands());
    } catch (QueryException failure) {
      failRequest(request, failure);
    }
    return request.results();
  }

  private void receiveResults() {
    while (!sessionToken.isCancelled()) {
      Request request = Uninterruptibles.takeUninterruptibly(requests);
      currentRequest = request;
      try {
        request.results().complete(connection.receivePipeline(request.commands()));
        lastAnswerNanos = System.nanoTime();
      } catch (RuntimeException failure) {
        if (request.isFallible() && connection.isOpen()) {
          lastAnswerNanos = System.nanoTime();
          request.results().completeExceptionally(failure);
        } else {
          failRequest(request, failure);
        }
      }
      currentRequest = null;
    }
    synchronized (this) {
      requests.forEach(request ->
          failRequest(
              request, new QueryException(SqlState.CONNECTION_FAILURE, "the session has closed")));
    }
  }

  private void failRequest(Request request, RuntimeException failure) {
    sessionToken.cancel(QueryError.fromThrowable(failure).withKind(QueryError.Kind.TRANSIENT));
    request
        .results()
        .completeExceptionally(new QueryException(sessionToken.findReason().orElseThrow()));
  }
}

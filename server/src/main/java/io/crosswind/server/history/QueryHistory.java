package io.crosswind.server.history;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.cluster.querylog.FinishedQueryBuffer;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.local.LocalDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records, copies and loads the history of one node, each minute and before a query reads it. */
public final class QueryHistory implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMinutes(1);
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(10);
  private static final String IO_ERROR = "58030";
  private static final long RETRY_AFTER_MILLIS = 5_000;

  private final Supplier<ClusterConfig> config;
  private final FinishedQueryBuffer buffer;
  private final HistoryStore store;
  private final HistoryTables tables;
  private final HistoryReplicator replicator;
  private final PeriodicTask recording;
  private final PeriodicTask updates;
  private final Object recordingLock = new Object();

  /** Completes after an update that has not started yet; null while no query waits for one. */
  private @Nullable CompletableFuture<Boolean> nextUpdate;

  private volatile boolean isStarted;

  /** The history takes at most a tenth of the file system of {@code directory}. */
  public QueryHistory(
      Supplier<ClusterConfig> config,
      Path directory,
      FinishedQueryBuffer buffer,
      Exchange exchange,
      Membership membership,
      LocalDatabase database)
      throws IOException {
    this.config = config;
    this.buffer = buffer;
    long maxMb =
        Files.getFileStore(Files.createDirectories(directory)).getTotalSpace() / (10 << 20);
    store =
        new HistoryStore(
            directory,
            () -> config.get().limits().history().limitSize(maxMb),
            InstantSource.system());
    tables = new HistoryTables(store, database);
    replicator = new HistoryReplicator(store, exchange, membership, this::recordQueries);
    recording =
        new PeriodicTask(
            "history-recording", Duration.ZERO, INTERVAL, buffer::isDue, this::recordQueries);
    buffer.setDueListener(recording::endIdleWait);
    updates =
        new PeriodicTask(
            "history-updates", Duration.ZERO, INTERVAL, this::hasWaiter, this::runUpdate);
  }

  /**
   * Blocks until {@link HistoryTables} have each query that the log's leader knows as finished, and
   * returns the time before which entries have expired. Throws SQLSTATE 57P03 if they may lack one.
   */
  public Instant awaitCurrentTables() {
    CompletableFuture<Boolean> update = requestUpdate();
    updates.endIdleWait();
    if (!new CancellationToken()
        .await(Timeouts.completeOnTimeout(update.copy(), false, UPDATE_TIMEOUT))) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.CANNOT_CONNECT_NOW,
              "this node's copy of the query history is incomplete: it is still being loaded, or the query log's leader does not answer",
              RETRY_AFTER_MILLIS));
    }
    return store.computeExpiryTime();
  }

  /** What is not yet recorded is replayed from the query log, or copied, at the next start. */
  @Override
  public void close() {
    recording.close();
    updates.close();
  }

  private synchronized CompletableFuture<Boolean> requestUpdate() {
    if (nextUpdate == null) {
      nextUpdate = new CompletableFuture<>();
    }
    return nextUpdate;
  }

  private synchronized boolean hasWaiter() {
    return nextUpdate != null;
  }

  private synchronized Optional<CompletableFuture<Boolean>> takeWaiter() {
    Optional<CompletableFuture<Boolean>> waiter = Optional.ofNullable(nextUpdate);
    nextUpdate = null;
    return waiter;
  }

  private void runUpdate() {
    Optional<CompletableFuture<Boolean>> waiter = takeWaiter();
    if (!isStarted && waiter.isEmpty()) {
      // The first run precedes the start of the exchange and of the private PostgreSQL.
      isStarted = true;
      return;
    }
    try {
      recordQueries();
      boolean isComplete = updateTables(waiter.isPresent());
      waiter.ifPresent(update -> update.complete(isComplete));
    } catch (RuntimeException failure) {
      waiter.ifPresent(update -> update.completeExceptionally(failure));
      throw failure;
    }
  }

  private boolean updateTables(boolean isCurrent) {
    try {
      boolean hasLeaderEntries = replicator.copyMissingBlocks(isCurrent);
      // A block that turns out to be damaged is copied by the next update.
      return tables.updateTables() && hasLeaderEntries;
    } catch (IOException failure) {
      throw createWriteError(failure);
    }
  }

  /** After a failed write, the lost range is copied from another voter. */
  private void recordQueries() {
    synchronized (recordingLock) {
      List<FinishedQueryBuffer.Run> runs = buffer.takeRuns();
      Map<String, String> sourcesByServer = new HashMap<>();
      config
          .get()
          .listServers()
          .forEach(server -> sourcesByServer.put(server.name(), server.source()));
      try {
        store.deleteExpiredSegments();
        for (FinishedQueryBuffer.Run run : runs) {
          store.addEntries(
              new IndexRange(run.logId(), run.startIndex(), run.endIndex()),
              run.queries().stream()
                  .map(query ->
                      HistoryEntry.create(query.logIndex(), query.expandReport(), sourcesByServer))
                  .toList());
        }
      } catch (IOException failure) {
        throw createWriteError(failure);
      }
    }
  }

  private static QueryException createWriteError(IOException failure) {
    return new QueryException(IO_ERROR, "cannot write the query history: " + failure);
  }
}

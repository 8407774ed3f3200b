package io.crosswind.server.history;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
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
import io.crosswind.server.history.HistoryReplicator.CopyResult;
import io.crosswind.server.local.LocalDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records, copies and loads the history of one node, each minute and before a query reads it. It
 * also records before each snapshot of the query log, and copies right after the start.
 */
public final class QueryHistory implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMinutes(1);
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(200);

  /** A first copy that finds nothing to copy takes less, so health checks need not fail for it. */
  private static final Duration FIRST_COPY_TIMEOUT = Duration.ofSeconds(1);

  private static final CopyResult INCOMPLETE = new CopyResult(false, false);
  private static final String IO_ERROR = "58030";
  private static final long RETRY_AFTER_MILLIS = 5_000;

  private final Supplier<ClusterConfig> config;
  private final FinishedQueryBuffer buffer;
  private final HistoryStore store;
  private final HistoryTables tables;
  private final HistoryReplicator replicator;
  private final Membership membership;
  private final PeriodicTask firstCopying;
  private final PeriodicTask recording;
  private final PeriodicTask updates;

  /** The first copy since the start, or since a snapshot replaced entries of the log. */
  private volatile CompletableFuture<Boolean> firstCopy = new CompletableFuture<>();

  /** Taken from the buffer and not yet stored. It is the lock of the recording. */
  private final Queue<FinishedQueryBuffer.Run> pendingRuns = new ArrayDeque<>();

  /** Keeps two threads from copying the same blocks. */
  private final Object copyLock = new Object();

  private volatile boolean hasRecordingFailed;

  /** Completes after an update that has not started yet; null while no query waits for one. */
  private @Nullable CompletableFuture<CopyResult> nextUpdate;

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
    this.membership = membership;
    long maxMb =
        Files.getFileStore(Files.createDirectories(directory)).getTotalSpace() / (10 << 20);
    store =
        new HistoryStore(
            directory,
            () -> config.get().limits().history().limitSize(maxMb),
            InstantSource.system(),
            System::nanoTime);
    tables = new HistoryTables(store, database);
    replicator = new HistoryReplicator(store, exchange, membership, this::recordOrThrow);
    buffer.setRecorder(this::recordQueries);
    firstCopying =
        new PeriodicTask(
            "history-first-copy",
            COPY_RETRY_DELAY,
            Duration.ofDays(1),
            () -> !firstCopy.isDone(),
            this::tryFirstCopy);
    buffer.setGapListener(this::requireNewCopy);
    recording =
        new PeriodicTask(
            "history-recording",
            Duration.ZERO,
            INTERVAL,
            () -> buffer.isDue() && !hasRecordingFailed,
            this::recordOrThrow);
    buffer.setDueListener(recording::endIdleWait);
    updates =
        new PeriodicTask(
            "history-updates", Duration.ZERO, INTERVAL, this::hasWaiter, this::runUpdate);
  }

  /**
   * Blocks until {@link HistoryTables} have each query that the log's leader knows as finished and
   * each entry of a live node, and returns the time before which entries have expired. Throws
   * SQLSTATE 57P03 if they may lack one.
   */
  public Instant awaitCurrentTables() {
    long deadlineNanos = System.nanoTime() + UPDATE_TIMEOUT.toNanos();
    CopyResult result = awaitUpdate(deadlineNanos);
    // A node that has just failed counts as live until the failure detector suspects it.
    while (result.hasLeaderEntries()
        && !result.hasAllEntries()
        && deadlineNanos - System.nanoTime() > COPY_RETRY_DELAY.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(COPY_RETRY_DELAY);
      result = awaitUpdate(deadlineNanos);
    }
    if (!result.hasAllEntries()) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.CANNOT_CONNECT_NOW,
              "this node's copy of the query history is incomplete: it is still being loaded, or the query log's leader or another live node does not answer",
              RETRY_AFTER_MILLIS));
    }
    return store.computeExpiryTime();
  }

  /**
   * Returns whether this process has once had all entries of the live nodes, so that an operator
   * may erase one of them. Blocks for up to a second.
   */
  public boolean awaitFirstCopy() {
    return new CancellationToken()
        .await(Timeouts.completeOnTimeout(firstCopy.copy(), false, FIRST_COPY_TIMEOUT));
  }

  /** Repeats the last recording if it has failed. */
  public void retryFailedRecording() throws IOException {
    if (hasRecordingFailed) {
      recordQueries();
    }
  }

  /** While a thread holds this monitor, the node answers no call for its entries. */
  @VisibleForTesting
  public Object getStoreLock() {
    return store;
  }

  /** The query log's last snapshot, which follows this, still records the buffered queries. */
  @Override
  public void close() {
    firstCopying.close();
    replicator.stopCopying();
    recording.close();
    updates.close();
  }

  private CopyResult awaitUpdate(long deadlineNanos) {
    CompletableFuture<CopyResult> update = requestUpdate();
    updates.endIdleWait();
    Duration timeout = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    return new CancellationToken()
        .await(Timeouts.completeOnTimeout(update.copy(), INCOMPLETE, timeout));
  }

  private synchronized CompletableFuture<CopyResult> requestUpdate() {
    if (nextUpdate == null) {
      nextUpdate = new CompletableFuture<>();
    }
    return nextUpdate;
  }

  private synchronized boolean hasWaiter() {
    return nextUpdate != null;
  }

  private synchronized Optional<CompletableFuture<CopyResult>> takeWaiter() {
    Optional<CompletableFuture<CopyResult>> waiter = Optional.ofNullable(nextUpdate);
    nextUpdate = null;
    return waiter;
  }

  private void runUpdate() {
    Optional<CompletableFuture<CopyResult>> waiter = takeWaiter();
    if (!isStarted && waiter.isEmpty()) {
      // The first run precedes the start of the exchange and of the private PostgreSQL.
      isStarted = true;
      return;
    }
    try {
      recordOrThrow();
      CopyResult result = updateTables(waiter.isPresent());
      waiter.ifPresent(update -> update.complete(result));
    } catch (RuntimeException failure) {
      waiter.ifPresent(update -> update.completeExceptionally(failure));
      throw failure;
    }
  }

  private CopyResult updateTables(boolean isCurrent) {
    CopyResult result = copyMissingBlocks(isCurrent);
    // A block that turns out to be damaged is copied by the next update.
    return tables.updateTables() ? result : INCOMPLETE;
  }

  /** A voter waits for its log, because it never applies the entries that a snapshot replaces. */
  private void tryFirstCopy() {
    CompletableFuture<Boolean> pendingCopy = firstCopy;
    if (!pendingCopy.isDone()
        && !hasRecordingFailed
        && membership.findLeader().isPresent()
        && !membership.isCopyingLog()
        && copyMissingBlocks(true).hasAllEntries()) {
      pendingCopy.complete(true);
    }
  }

  private void requireNewCopy() {
    var copy = new CompletableFuture<Boolean>();
    var _ = copy.thenAccept(firstCopy::complete);
    firstCopy = copy;
    firstCopying.endIdleWait();
  }

  private CopyResult copyMissingBlocks(boolean isCurrent) {
    synchronized (copyLock) {
      try {
        return replicator.copyMissingBlocks(isCurrent);
      } catch (IOException failure) {
        hasRecordingFailed = true;
        throw createWriteError(failure);
      }
    }
  }

  private void recordOrThrow() {
    try {
      recordQueries();
    } catch (IOException failure) {
      throw createWriteError(failure);
    }
  }

  /** What a failed write did not store is kept for the next call. */
  private void recordQueries() throws IOException {
    synchronized (pendingRuns) {
      try {
        store.deleteExpiredSegments();
        storePendingRuns();
        pendingRuns.addAll(buffer.takeRuns());
        storePendingRuns();
        hasRecordingFailed = false;
      } catch (IOException failure) {
        hasRecordingFailed = true;
        throw failure;
      }
    }
  }

  private void storePendingRuns() throws IOException {
    Map<String, String> sourcesByServer = new HashMap<>();
    config
        .get()
        .listServers()
        .forEach(server -> sourcesByServer.put(server.name(), server.source()));
    for (FinishedQueryBuffer.Run run; (run = pendingRuns.peek()) != null; pendingRuns.remove()) {
      var range = new IndexRange(run.writerId(), run.startIndex(), run.endIndex());
      List<HistoryEntry> entries =
          run.queries().stream()
              .map(query ->
                  HistoryEntry.create(query.logIndex(), query.expandReport(), sourcesByServer))
              .toList();
      if (run.mayBeStored()) {
        store.addUnstoredEntries(range, entries);
      } else {
        store.addEntries(range, entries);
      }
    }
  }

  private static QueryException createWriteError(IOException failure) {
    return new QueryException(IO_ERROR, "cannot write the query history: " + failure);
  }
}

package io.crosswind.server.source;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.LoadBalancingPolicy;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.scheduling.QueuedWork;
import io.crosswind.server.scheduling.SlotScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's snapshot of one server. It is taken when the first statement gets a slot, so queued
 * work holds nothing at the server, and it is never replaced.
 */
public final class SnapshotLease implements AutoCloseable {
  private final Supplier<OwnedServer> serverFinder;

  private final Set<LoadBalancingPolicy> policies;
  private final long openNanos = System.nanoTime();
  private boolean isSingleStatement;
  private ServerSession.@Nullable Snapshot snapshot;

  private boolean isClosed;
  private volatile long queryStartNanos = openNanos;
  private @Nullable QueuedWork queuedWork;
  private long firstQueuedNanos;

  /** Whether a statement has got a slot, so that the lease can no longer be suspended. */
  private boolean isBound;

  /** Incomplete while the lease is suspended. */
  private volatile CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);

  SnapshotLease(
      Supplier<OwnedServer> serverFinder,
      boolean isSingleStatement,
      Set<LoadBalancingPolicy> policies) {

    this.policies = policies;
    this.serverFinder = serverFinder;
    this.isSingleStatement = isSingleStatement;
  }

  /**
   * Waits for a slot, tells {@code listener} and streams the rows to {@code output}, which must not
   * wait for a consumer. Concurrent calls read the same snapshot.
   */
  public SourceTiming execute(
      SourceStatement statement,
      StatementListener listener,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    OwnedServer server = serverFinder.get();
    Operation.Chunking chunking = statement.chunking();
    if (chunking != null
        && chunking.fixedBoundaries().isEmpty()
        && server.getDisk().isSingleChunk(statement)) {
      return execute(statement.withWholeRange(), listener, output, cancellation);
    }
    addQueuedWork(
        statement,
        chunking == null
            ? server.getDisk().predictIdleSeconds(statement)
            : Operation.Chunking.CHUNK_SECONDS);
    if (chunking != null) {
      return new ChunkedScan(server, statement, chunking, listener)
          .executeChunks(openParallelStatements(server, listener, output, cancellation));
    }

    List<SourceStatement> parts =
        StatementSplitter.splitStatement(
            statement,
            server.getRoundTripSeconds(),
            server.getScheduler().getFreeConnectionCount());
    return parts.size() == 1
        ? executePart(server, statement, listener, output, cancellation)
        : executeParts(parts, openParallelStatements(server, listener, output, cancellation));
  }

  /** Queues later statements as those of a query that arrived {@code ageNanos} before the lease. */
  public void setQueryAge(long ageNanos) {
    queryStartNanos = openNanos - ageNanos;
  }

  /** Returns whether the lease is open and none of its statements has got a slot. */
  public synchronized boolean isUnbound() {
    return !isBound && !isClosed;
  }

  /** Returns the work of an unbound lease that has waited {@code minWaitSeconds} for a slot. */
  public synchronized Optional<QueuedWork> findQueuedWork(double minWaitSeconds) {
    long nowNanos = System.nanoTime();
    return Optional.ofNullable(queuedWork)
        .filter(_ -> isUnbound() && (nowNanos - firstQueuedNanos) / 1e9 >= minWaitSeconds)
        .map(work -> work.withAgeSeconds((nowNanos - queryStartNanos) / 1e9));
  }

  /**
   * Starts no statement for {@code timeout} and returns true, unless one has already got a slot.
   */
  public synchronized boolean suspendIfUnbound(Duration timeout) {
    if (isUnbound()) {
      resumption =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
    return isUnbound();
  }

  /** Returns the report, which is present once a statement has produced a row or finished. */
  public synchronized Optional<SnapshotReport> findReport() {
    return snapshot == null ? Optional.empty() : snapshot.findReport();
  }

  @Override
  public synchronized void close() {
    if (!isClosed && snapshot != null) {
      snapshot.close();
    }
    isClosed = true;
  }

  private synchronized ParallelStatements openParallelStatements(
      OwnedServer server,
      StatementListener listener,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    isSingleStatement &= snapshot != null;
    return new ParallelStatements(
        (part, partListener, partOutput, token) ->
            executePart(server, part, partListener, partOutput, token),
        listener,
        output,
        cancellation);
  }

  /** Returns the timing of the slowest part. */
  private static SourceTiming executeParts(
      List<SourceStatement> parts, ParallelStatements statements) {
    List<SourceTiming> timings = new ArrayList<>();
    try (statements) {
      parts.forEach(part -> statements.startStatement(part, timings::add));
    }
    return Collections.max(
        timings,
        Comparator.comparingDouble(timing -> timing.queueSeconds() + timing.executionSeconds()));
  }

  private SourceTiming executePart(
      OwnedServer server,
      SourceStatement statement,
      StatementListener listener,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    long startNanos = System.nanoTime();
    AtomicBoolean isInOutput = new AtomicBoolean();
    Consumer<Batch> trackedOutput =
        batch -> {
          isInOutput.set(true);
          output.accept(batch);
          isInOutput.set(false);
        };
    try {
      SourceTiming timing = executeInSlot(server, statement, listener, trackedOutput, cancellation);
      double queueSeconds = (System.nanoTime() - startNanos) / 1e9 - timing.executionSeconds();
      return new SourceTiming(
          queueSeconds,
          timing.executionSeconds(),
          timing.networkSeconds(),
          timing.storageSeconds());
    } catch (QueryException failure) {
      cancellation.throwIfCancelled();
      if (isInOutput.get()) {
        throw failure;
      }
      throw new QueryException(
          SourceErrors.nameSource(server.getConfig(), failure.getError()), failure);
    }
  }

  private SourceTiming executeInSlot(
      OwnedServer server,
      SourceStatement statement,
      StatementListener listener,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    try (var slot = awaitSlot(server, statement, cancellation);
        var _ = server.getDisk().registerStatement(statement)) {
      ServerSession.Snapshot current = getSnapshot(server, server.awaitSession(cancellation));
      listener.markRunning();
      SourceTiming timing = current.executeStatement(statement, listener, output, cancellation);
      slot.markFinished(1);
      return timing;
    }
  }

  /**
   * Waits for a slot. A suspended lease returns its slot, and asks again with the same priority
   * when it resumes.
   */
  private SlotScheduler.Slot awaitSlot(
      OwnedServer server, SourceStatement statement, CancellationToken cancellation) {

    while (true) {
      SlotScheduler.Slot slot =
          server
              .getScheduler()
              .requestSlot(
                  statement.user(),
                  server.getDisk().predictIdleSeconds(statement),
                  server.awaitSessionForQuery(cancellation).getConnectionShare(statement),
                  queryStartNanos);
      try {
        cancellation.await(slot.granted);
      } catch (RuntimeException failure) {
        slot.close();
        throw failure;
      }
      if (tryBind()) {
        return slot;
      }
      slot.close();
      cancellation.await(resumption);
    }
  }

  /** Returns false while the lease is suspended. */
  private synchronized boolean tryBind() {
    isBound |= resumption.isDone();
    return isBound;
  }

  private synchronized void addQueuedWork(SourceStatement statement, double statementSeconds) {
    double idleSeconds = statementSeconds;
    double byteCount = statement.expectedByteCount();
    if (queuedWork == null) {
      firstQueuedNanos = System.nanoTime();
    } else {
      idleSeconds = Math.min(idleSeconds, queuedWork.idleSeconds());
      byteCount += queuedWork.byteCount();
    }
    queuedWork = new QueuedWork(statement.user(), idleSeconds, byteCount, 0);
  }

  private synchronized ServerSession.Snapshot getSnapshot(
      OwnedServer server, ServerSession session) {
    if (isClosed || (isSingleStatement && snapshot != null)) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE, "the snapshot has been released"));
    }
    if (snapshot == null) {
      server.throwIfLagging();
      snapshot =
          session.acquireSnapshot(
              policies.contains(LoadBalancingPolicy.SHARED_SNAPSHOTS)
                  ? openNanos
                  : System.nanoTime(),
              isSingleStatement);
    }
    return snapshot;
  }
}

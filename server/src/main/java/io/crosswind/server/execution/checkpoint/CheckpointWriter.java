package io.crosswind.server.execution.checkpoint;

import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.EncodedBatch;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.scheduling.PageRange;
import io.crosswind.server.source.ResumableOutput.ChunkRecorder;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SnapshotLease;
import io.crosswind.server.source.SourceStatement;
import io.crosswind.server.telemetry.Telemetry;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Copies the finished chunks and statements of one lease to the standby gateway. No statement waits
 * for it: rows that exceed a budget are omitted, and would be read again. Thread-safe.
 */
final class CheckpointWriter {
  /** Less work is repeated after a failure, so a short query sends nothing. */
  private static final Duration MIN_WORK_TIME = Duration.ofSeconds(2);

  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** The rows of a statement without chunks are referenced before it is known to be long. */
  private static final long MAX_UNCHUNKED_BYTE_COUNT = 256 << 10;

  /** Limits the size of one update. */
  private static final long MAX_QUEUED_BYTE_COUNT = 64 << 20;

  /** {@code memoryBudget} and {@code sharesByNode} belong to all writers of the node. */
  record Services(
      Exchange exchange,
      Membership membership,
      Telemetry telemetry,
      ByteBudget memoryBudget,
      Map<String, LinkShare> sharesByNode) {}

  /** Rows that await their update. */
  private record QueuedPart(
      StatementRecorder statement, List<PageRange> ranges, RowBuffer rows, boolean isLast) {}

  private final CheckpointOwner owner;
  private final SnapshotLease lease;
  private final Services services;
  private final CancellationToken executionToken;
  private final long startNanos = System.nanoTime();
  private final List<QueuedPart> queuedParts = new ArrayList<>();

  /** The buffers that have reserved memory, which includes those of failed chunks. */
  private final Set<RowBuffer> buffers = new HashSet<>();

  private long reservedByteCount;
  private int statementCount;
  private boolean hasStarted;
  private boolean hasStopped;
  private volatile boolean isLeftToSuccessor;

  // Confined to the thread that sends.
  private final Set<StatementRecorder> namedStatements = new HashSet<>();
  private @Nullable String standbyNode;
  private long checkpointId;
  private int sequenceNumber;

  /** References the batches of one part, unless they exceed the memory budget. */
  private final class RowBuffer {
    final List<Batch> batches = new ArrayList<>();
    long byteCount;
    private long heapByteCount;
    private boolean isReleased;

    void addBatch(Batch batch) {
      synchronized (CheckpointWriter.this) {
        byteCount += batch.getByteCount();
        if (isReleased
            || hasStopped
            || reservedByteCount > MAX_QUEUED_BYTE_COUNT
            || !services.memoryBudget().tryReserve(batch.getHeapByteCount())) {
          releaseBatches();
          return;
        }
        heapByteCount += batch.getHeapByteCount();
        reservedByteCount += batch.getHeapByteCount();
        batches.add(batch);
        buffers.add(this);
      }
    }

    void releaseBatches() {
      synchronized (CheckpointWriter.this) {
        services.memoryBudget().release(heapByteCount);
        reservedByteCount -= heapByteCount;
        heapByteCount = 0;
        batches.clear();
        buffers.remove(this);
        isReleased = true;
      }
    }
  }

  /** Records one statement. The calls of its methods do not overlap. */
  final class StatementRecorder {
    private final int number;
    private final SourceStatement statement;
    private final List<Batch> unchunkedBatches = new ArrayList<>();
    private long unchunkedByteCount;
    private boolean isChunked;

    /** Whether the checkpoint lacks any of the rows so far. */
    private volatile boolean hasOmittedRows;

    private StatementRecorder(int number, SourceStatement statement) {
      this.number = number;
      this.statement = statement;
    }

    void addUnchunkedBatch(Batch batch) {
      if (isChunked || hasOmittedRows) {
        return;
      }
      unchunkedByteCount += batch.getHeapByteCount();
      unchunkedBatches.add(batch);
      if (unchunkedByteCount > MAX_UNCHUNKED_BYTE_COUNT) {
        hasOmittedRows = true;
        unchunkedBatches.clear();
      }
    }

    void markChunked(boolean hasRestoredRows) {
      isChunked = true;
      hasOmittedRows = hasRestoredRows;
      startSending();
    }

    ChunkRecorder startChunk() {
      var rows = new RowBuffer();
      return new ChunkRecorder() {
        @Override
        public void accept(Batch batch) {
          rows.addBatch(batch);
        }

        @Override
        public void finishChunk(List<PageRange> ranges) {
          queuePart(new QueuedPart(StatementRecorder.this, ranges, rows, /* isLast= */ false));
        }
      };
    }

    void finishStatement() {
      if (!hasOmittedRows && (isChunked || isLong())) {
        startSending();
        var rows = new RowBuffer();
        unchunkedBatches.forEach(rows::addBatch);
        queuePart(new QueuedPart(this, List.of(), rows, /* isLast= */ true));
      }
      unchunkedBatches.clear();
    }
  }

  CheckpointWriter(
      CheckpointOwner owner,
      SnapshotLease lease,
      Services services,
      CancellationToken executionToken) {
    this.owner = owner;
    this.lease = lease;
    this.services = services;
    this.executionToken = executionToken;
  }

  synchronized StatementRecorder addStatement(SourceStatement statement) {
    return new StatementRecorder(statementCount++, statement);
  }

  /**
   * Stops without a release, because this node has lost the server and the standby may not have.
   */
  void leaveToSuccessor() {
    isLeftToSuccessor = true;
  }

  private boolean isLong() {
    return System.nanoTime() - startNanos >= MIN_WORK_TIME.toNanos();
  }

  private synchronized void startSending() {
    if (!hasStarted) {
      hasStarted = true;
      Thread.startVirtualThread(this::sendUpdates);
    }
  }

  private void queuePart(QueuedPart part) {
    boolean isAdmitted =
        lease
                .findSnapshot()
                .filter(each -> each.isReproducible(part.statement.statement))
                .isPresent()
            && services
                .membership()
                .findOtherConnectedNode(owner.server())
                .filter(node -> offerBytes(node, part.rows.byteCount))
                .isPresent();
    synchronized (this) {
      if (isAdmitted && !part.rows.isReleased && !hasStopped) {
        queuedParts.add(part);
      } else {
        omitPart(part);
      }
    }
  }

  private boolean offerBytes(String node, long byteCount) {
    ClusterState state = services.telemetry().getCostModel().getState();
    return services
        .sharesByNode()
        .computeIfAbsent(node, _ -> new LinkShare())
        .offerBytes(
            (double) byteCount * state.compressionRatio(),
            state.getLink(services.membership().getLocalNode(), node).bytesPerSecond(),
            (double) System.nanoTime() / 1e9);
  }

  private static void omitPart(QueuedPart part) {
    part.statement.hasOmittedRows = true;
    part.rows.releaseBatches();
  }

  private void sendUpdates() {
    var sleeper = new Sleeper();
    try (var _ = executionToken.onCancel(sleeper::wakeUp)) {
      sleeper.sleep(
          MIN_WORK_TIME.minusNanos(
              Math.min(MIN_WORK_TIME.toNanos(), System.nanoTime() - startNanos)));
      while (!executionToken.isCancelled() && !isLeftToSuccessor) {
        sleeper.sleep(trySendUpdate() ? UPDATE_INTERVAL : RETRY_DELAY);
      }
      // A node that shuts down releases the executions that its successor is about to retry.
      if (!isLeftToSuccessor
          && !services.membership().isDraining(services.membership().getLocalNode())) {
        releaseCheckpoint();
      }
    } finally {
      synchronized (this) {
        hasStopped = true;
        queuedParts.clear();
        List.copyOf(buffers).forEach(RowBuffer::releaseBatches);
      }
    }
  }

  /** After a failure, the next update begins a new checkpoint. */
  private boolean trySendUpdate() {
    List<QueuedPart> parts;
    synchronized (this) {
      parts = List.copyOf(queuedParts);
      queuedParts.clear();
    }
    if (standbyNode == null && !parts.isEmpty()) {
      standbyNode = services.membership().findOtherConnectedNode(owner.server()).orElse(null);
      checkpointId = ThreadLocalRandom.current().nextLong();
      sequenceNumber = 0;
    }
    if (standbyNode == null ? parts.isEmpty() : isAccepted(standbyNode, parts)) {
      return true;
    }
    parts.forEach(CheckpointWriter::omitPart);
    namedStatements.forEach(statement -> statement.hasOmittedRows = true);
    namedStatements.clear();
    releaseCheckpoint();
    return false;
  }

  private boolean isAccepted(String node, List<QueuedPart> parts) {
    SnapshotReport report = lease.findReport().orElseThrow();
    String identifier =
        lease
            .findSnapshot()
            .flatMap(ServerSession.Snapshot::findExport)
            .map(ServerSession.ExportedSnapshot::identifier)
            .orElse(null);
    // A failed statement closes the lease too, but then the standby must keep the snapshot.
    if (isLeftToSuccessor || executionToken.isCancelled()) {
      return true;
    }
    var update =
        new CheckpointUpdate(
            checkpointId,
            sequenceNumber++,
            owner,
            report,
            identifier,
            parts.stream().map(part -> encodePart(part, node)).toList());
    try {
      return new CancellationToken()
          .await(services.exchange().call(node, update, Boolean.class, UPDATE_TIMEOUT));
    } catch (QueryException _) {
      return false;
    }
  }

  private CheckpointUpdate.Part encodePart(QueuedPart part, String node) {
    int level = services.telemetry().chooseCompressionLevel(node);
    List<EncodedBatch> batches =
        part.rows.batches.stream().map(batch -> EncodedBatch.encode(batch, level)).toList();
    part.rows.releaseBatches();
    Metrics.counter("crosswind.source.checkpoint.bytes")
        .increment((double) batches.stream().mapToLong(batch -> batch.bytes().length).sum());
    return new CheckpointUpdate.Part(
        part.statement.number,
        namedStatements.add(part.statement) ? StatementKey.of(part.statement.statement) : null,
        part.ranges,
        batches,
        part.isLast && !part.statement.hasOmittedRows);
  }

  private void releaseCheckpoint() {
    if (standbyNode != null) {
      services
          .exchange()
          .send(standbyNode, new CheckpointUpdate.Release(checkpointId), Exchange.Priority.CONTROL);
      standbyNode = null;
    }
  }
}

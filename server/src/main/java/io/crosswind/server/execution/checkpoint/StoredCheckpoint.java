package io.crosswind.server.execution.checkpoint;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.EncodedBatch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.scheduling.PageRange;
import io.crosswind.server.source.ServerSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One site's checkpoint at the standby gateway. Thread-safe. */
final class StoredCheckpoint implements AutoCloseable {
  /** The rows of one statement so far. Whoever takes them must close them. */
  final class Statement implements AutoCloseable {
    final StatementKey key;
    final Spool rows = spoolFactory.createDiskSpool(owner.user(), new SpoolScope());
    final List<PageRange> ranges = new ArrayList<>();
    boolean isComplete;
    private long byteCount;

    private Statement(StatementKey key) {
      this.key = key;
    }

    @Override
    public void close() {
      rows.close();
      diskBudget.release(byteCount);
      byteCount = 0;
    }
  }

  final CheckpointOwner owner;
  final SnapshotReport report;
  private final SpoolFactory spoolFactory;
  private final ByteBudget diskBudget;
  private final Map<Integer, Statement> statements = new HashMap<>();
  private ServerSession.@Nullable Snapshot snapshot;
  private int nextSequenceNumber;
  private boolean isClaimed;
  private volatile long updateNanos = System.nanoTime();

  StoredCheckpoint(CheckpointUpdate first, SpoolFactory spoolFactory, ByteBudget diskBudget) {
    owner = first.owner();
    report = first.report();
    this.spoolFactory = spoolFactory;
    this.diskBudget = diskBudget;
  }

  /** After an exception, the checkpoint may hold a part of a chunk, and has closed itself. */
  synchronized void applyUpdate(CheckpointUpdate update) {
    if (isClaimed) {
      throw new QueryException(SqlState.SERIALIZATION_FAILURE, "the checkpoint has been released");
    }
    try {
      if (update.sequenceNumber() != nextSequenceNumber++) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "the checkpoint lacks the updates before number " + update.sequenceNumber());
      }
      update.parts().forEach(this::appendPart);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    updateNanos = System.nanoTime();
    if (update.snapshotIdentifier() == null) {
      takeSnapshot().ifPresent(ServerSession.Snapshot::close);
    }
  }

  private void appendPart(CheckpointUpdate.Part part) {
    Statement statement =
        statements.computeIfAbsent(
            part.statementNumber(), _ -> new Statement(Objects.requireNonNull(part.key())));
    for (EncodedBatch batch : part.batches()) {
      if (!diskBudget.tryReserve(batch.bytes().length)) {
        throw new QueryException(
            SqlState.DISK_FULL,
            "checkpoints exceed their %d bytes of spill space"
                .formatted(diskBudget.getMaxByteCount()));
      }
      statement.byteCount += batch.bytes().length;
      statement.rows.appendEncoded(batch);
    }
    statement.ranges.addAll(part.ranges());
    statement.isComplete = part.isComplete();
  }

  synchronized boolean hasSnapshot() {
    return snapshot != null;
  }

  /** Closes {@code imported} if the checkpoint no longer needs it. */
  synchronized void holdSnapshot(ServerSession.Snapshot imported) {
    if (isClaimed || snapshot != null) {
      imported.close();
    } else {
      snapshot = imported;
    }
  }

  /** Ends the updates. Returns false if the checkpoint was already claimed or closed. */
  synchronized boolean tryClaim() {
    boolean wasClaimed = isClaimed;
    isClaimed = true;
    return !wasClaimed;
  }

  synchronized Optional<ServerSession.Snapshot> takeSnapshot() {
    Optional<ServerSession.Snapshot> taken = Optional.ofNullable(snapshot);
    snapshot = null;
    return taken;
  }

  /** A plan switch can run a statement twice. Their ranges overlap, so only one run is taken. */
  synchronized Optional<Statement> takeStatement(StatementKey key) {
    Optional<Statement> best =
        statements.values().stream()
            .filter(statement -> statement.key.equals(key))
            .max(
                Comparator.comparing((Statement statement) -> statement.isComplete)
                    .thenComparingInt(statement -> statement.ranges.size()));
    best.ifPresent(statement -> {
      statements.values().remove(statement);
      statement.rows.finish();
    });
    return best;
  }

  long getUpdateNanos() {
    return updateNanos;
  }

  @Override
  public synchronized void close() {
    isClaimed = true;
    takeSnapshot().ifPresent(ServerSession.Snapshot::close);
    statements.values().forEach(Statement::close);
    statements.clear();
  }
}

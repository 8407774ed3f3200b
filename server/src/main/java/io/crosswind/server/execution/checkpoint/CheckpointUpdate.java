package io.crosswind.server.execution.checkpoint;

import io.crosswind.server.batch.EncodedBatch;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.scheduling.PageRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends one site's checkpoint at a standby gateway, and keeps it from expiring.
 *
 * @param sequenceNumber counts from 0 for each {@code checkpointId}
 * @param snapshotIdentifier null if the snapshot was not exported, or has been released
 */
record CheckpointUpdate(
    long checkpointId,
    int sequenceNumber,
    CheckpointOwner owner,
    SnapshotReport report,
    @Nullable String snapshotIdentifier,
    List<Part> parts) {
  /**
   * The rows of one statement in {@code ranges}.
   *
   * @param key null if an earlier part has named the statement
   * @param isComplete whether the parts so far are the statement's whole result
   */
  record Part(
      int statementNumber,
      @Nullable StatementKey key,
      List<PageRange> ranges,
      List<EncodedBatch> batches,
      boolean isComplete) {}

  /** Discards a checkpoint. */
  record Release(long checkpointId) {}
}

package io.crosswind.server.execution.stream;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.query.SnapshotReport;
import java.util.List;
import java.util.Map;

/** Consecutive encoded batches of one stream. The last chunk also has snapshots behind the rows. */
public record StreamChunk(
    long executionId,
    int streamId,
    int sequence,
    boolean isLast,
    List<byte[]> batches,
    Map<Site, SnapshotReport> snapshots) {
  /** Identifies a chunk. Sent back as a message, it is the chunk's acknowledgement. */
  public record Id(long executionId, int streamId, int sequence) {}

  public Id getId() {
    return new Id(executionId, streamId, sequence);
  }

  int getWireByteCount() {
    return batches.stream().mapToInt(batch -> batch.length).sum();
  }
}

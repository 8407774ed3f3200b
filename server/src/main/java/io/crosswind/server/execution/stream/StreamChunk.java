package io.crosswind.server.execution.stream;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.batch.EncodedBatch;
import io.crosswind.server.query.SnapshotReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive encoded batches of one stream. The last chunk also has snapshots behind the rows.
 *
 * @param routeChange set on each chunk that is sent after the stream has left its first route
 */
public record StreamChunk(
    long executionId,
    int streamId,
    int sequence,
    boolean isLast,
    List<EncodedBatch> batches,
    Map<Site, SnapshotReport> snapshots,
    @Nullable RouteChange routeChange) {
  /** Identifies a chunk. Sent back as a message, it is the chunk's acknowledgement. */
  public record Id(long executionId, int streamId, int sequence) {}

  public Id getId() {
    return new Id(executionId, streamId, sequence);
  }

  StreamChunk withRouteChange(@Nullable RouteChange change) {
    return new StreamChunk(executionId, streamId, sequence, isLast, batches, snapshots, change);
  }

  int getWireByteCount() {
    return batches.stream().mapToInt(batch -> batch.bytes().length).sum();
  }
}

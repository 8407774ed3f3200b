package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Projection;
import io.crosswind.server.execution.stream.StreamStatus;
import io.crosswind.server.execution.worker.Assignment;

/** The coordinator's record of one stream, as its receiver last reported it. */
final class StreamEntry {
  final int id;
  final StageEntry producer;
  final Projection projection;
  final String targetNode;
  private StreamStatus status;

  StreamEntry(int id, StageEntry producer, Projection projection, String targetNode) {
    this.id = id;
    this.producer = producer;
    this.projection = projection;
    this.targetNode = targetNode;
    status = new StreamStatus(id, 0, 0, false, 0, null);
  }

  /** {@code clockOffsetNanos} is the receiver's clock minus the coordinator's. */
  void applyStatus(StreamStatus newStatus, long clockOffsetNanos) {
    if (!status.isComplete()) {
      status =
          new StreamStatus(
              id,
              newStatus.textByteCount(),
              newStatus.wireByteCount(),
              newStatus.isComplete(),
              newStatus.lastChunkNanos() - clockOffsetNanos,
              newStatus.routeChange(),
              newStatus.lastRelay());
    }
  }

  StreamStatus getStatus() {
    return status;
  }

  boolean isComplete() {
    return status.isComplete();
  }

  boolean isRemote() {
    return !targetNode.equals(producer.stage.site().node());
  }

  ExecutionProgress.Transfer toTransfer() {
    return new ExecutionProgress.Transfer(
        projection, targetNode, status.textByteCount(), status.isComplete());
  }

  Assignment.TransferTask toTask(long targetExecutionId) {
    return new Assignment.TransferTask(
        id, producer.number, projection, targetNode, targetExecutionId);
  }
}

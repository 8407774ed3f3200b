package io.crosswind.server.execution.stream;

import java.util.List;

/** Consecutive encoded batches of one stream. */
public record StreamChunk(
    long executionId, int streamId, int sequence, boolean isLast, List<byte[]> batches) {
  /** Identifies a chunk. Sent back as a message, it is the chunk's acknowledgement. */
  public record Id(long executionId, int streamId, int sequence) {}

  public Id getId() {
    return new Id(executionId, streamId, sequence);
  }

  int getWireByteCount() {
    return batches.stream().mapToInt(batch -> batch.length).sum();
  }
}

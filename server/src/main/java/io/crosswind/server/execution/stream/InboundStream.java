package io.crosswind.server.execution.stream;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The receiving end of a stream. */
public final class InboundStream {
  private final int streamId;
  private final Spool spool;
  private final Map<Integer, DecodedChunk> earlyChunks = new HashMap<>();
  private int nextSequence;
  private long wireByteCount;
  private long lastChunkNanos;
  private boolean isComplete;
  private volatile @Nullable RouteChange routeChange;

  private record DecodedChunk(List<Batch> batches, boolean isLast, int wireByteCount) {}

  public InboundStream(int streamId, Spool spool) {
    this.streamId = streamId;
    this.spool = spool;
  }

  public Spool getSpool() {
    return spool;
  }

  /** Accepts chunks in any order and any number of times. A failure reaches the spool's readers. */
  public void receiveChunk(StreamChunk chunk) {
    if (routeChange == null) {
      routeChange = chunk.routeChange();
    }
    try {
      List<Batch> batches = chunk.batches().stream().map(BatchCodec::decodeBatch).toList();
      appendInOrder(
          chunk.sequence(), new DecodedChunk(batches, chunk.isLast(), chunk.getWireByteCount()));
    } catch (RuntimeException | OutOfMemoryError failure) {
      spool.fail(QueryError.fromThrowable(failure));
    }
  }

  /** Receives a stream whose producer is on this node. */
  public void receiveAll(BatchSource source) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      spool.append(batch);
    }
    spool.finish();
  }

  public synchronized StreamStatus getStatus() {
    isComplete |= spool.isFinished();
    return new StreamStatus(
        streamId, spool.getByteCount(), wireByteCount, isComplete, lastChunkNanos, routeChange);
  }

  /** Frees the rows. The status stays as it was. */
  public synchronized void close() {
    isComplete |= spool.isFinished();
    spool.close();
  }

  private synchronized void appendInOrder(int sequence, DecodedChunk chunk) {
    if (sequence < nextSequence) {
      return;
    }
    earlyChunks.put(sequence, chunk);
    for (DecodedChunk next = earlyChunks.remove(nextSequence);
        next != null;
        next = earlyChunks.remove(nextSequence)) {
      nextSequence++;
      wireByteCount += next.wireByteCount();
      lastChunkNanos = System.nanoTime();
      next.batches().forEach(spool::append);
      if (next.isLast()) {
        spool.finish();
      }
    }
  }
}

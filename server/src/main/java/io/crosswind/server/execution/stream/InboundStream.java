package io.crosswind.server.execution.stream;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.EncodedBatch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The receiving end of a stream. */
public final class InboundStream {
  /** Chunks this close to the next one are decoded in parallel. Later ones wait compressed. */
  private static final int MAX_DECODE_AHEAD_COUNT = 8;

  /** The rest of a longer stream stays encoded until it is read, in about a tenth of the memory. */
  private static final long MAX_DECODED_BYTE_COUNT = 4 << 20;

  private final int streamId;
  private final Spool spool;

  /** Also the lock that orders appends, which {@link #getStatus} does not wait for. */
  private final Map<Integer, EarlyChunk> earlyChunks = new HashMap<>();

  private final List<EncodedBatch> fragments = new ArrayList<>();
  private volatile int nextSequence;
  private long wireByteCount;
  private long lastChunkNanos;
  private boolean isComplete;
  private volatile @Nullable RouteChange routeChange;
  private volatile @Nullable String lastRelay;

  private record EarlyChunk(StreamChunk chunk, @Nullable List<Batch> decodedBatches) {}

  public InboundStream(int streamId, Spool spool) {
    this.streamId = streamId;
    this.spool = spool;
  }

  public Spool getSpool() {
    return spool;
  }

  /** Accepts chunks in any order and any number of times. A failure reaches the spool's readers. */
  public void receiveChunk(StreamChunk chunk) {
    if (!chunk.isBackup()) {
      lastRelay = chunk.relay();
    }
    if (routeChange == null) {
      routeChange = chunk.routeChange();
    }
    try {
      boolean isNeededSoon =
          chunk.content() == StreamChunk.Content.WHOLE_BATCHES
              && chunk.sequence() < nextSequence + MAX_DECODE_AHEAD_COUNT
              && spool.getByteCount() < MAX_DECODED_BYTE_COUNT;
      appendInOrder(new EarlyChunk(chunk, isNeededSoon ? decodeBatches(chunk) : null));
    } catch (RuntimeException | Error failure) {
      spool.fail(QueryError.fromThrowable(failure));
    }
  }

  /** Receives a stream whose producer is on this node. */
  public void receiveAll(BatchSource source, CancellationToken cancellation) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      spool.append(batch);
      spool.awaitDemand(cancellation);
    }
    spool.finish();
  }

  public synchronized StreamStatus getStatus() {
    isComplete |= spool.isFinished();
    return new StreamStatus(
        streamId,
        spool.getByteCount(),
        wireByteCount,
        isComplete,
        lastChunkNanos,
        routeChange,
        lastRelay);
  }

  /** Frees the rows. The status stays as it was. */
  public synchronized void close() {
    isComplete |= spool.isFinished();
    spool.close();
  }

  private void appendInOrder(EarlyChunk received) {
    synchronized (earlyChunks) {
      if (received.chunk().sequence() >= nextSequence) {
        earlyChunks.put(received.chunk().sequence(), received);
      }
      for (EarlyChunk next = earlyChunks.remove(nextSequence);
          next != null;
          next = earlyChunks.remove(nextSequence)) {
        StreamChunk chunk = next.chunk();
        recordArrival(chunk);
        List<Batch> decodedBatches = next.decodedBatches();
        if (chunk.content() != StreamChunk.Content.WHOLE_BATCHES) {
          fragments.addAll(chunk.batches());
          if (chunk.content() == StreamChunk.Content.LAST_FRAGMENT) {
            spool.appendEncoded(StreamChunk.joinFragments(fragments));
            fragments.clear();
          }
        } else if (decodedBatches == null) {
          chunk.batches().forEach(spool::appendEncoded);
        } else {
          decodedBatches.forEach(spool::append);
        }
        if (chunk.isLast()) {
          spool.finish();
        }
      }
    }
  }

  private synchronized void recordArrival(StreamChunk chunk) {
    nextSequence = chunk.sequence() + 1;
    wireByteCount += chunk.getWireByteCount();
    lastChunkNanos = System.nanoTime();
  }

  private static List<Batch> decodeBatches(StreamChunk chunk) {
    return chunk.batches().stream().map(EncodedBatch::decode).toList();
  }
}

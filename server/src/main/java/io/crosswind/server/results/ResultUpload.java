package io.crosswind.server.results;

import com.google.common.util.concurrent.AtomicLongMap;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Copies one result file to one node. The file may still be growing. Not thread-safe. */
final class ResultUpload {
  /** The {@code fileByteCount} of every chunk but the last. */
  static final long UNKNOWN_BYTE_COUNT = Long.MAX_VALUE;

  private static final int CHUNK_BYTE_COUNT = 512 << 10;
  private static final int MAX_IN_FLIGHT_CHUNK_COUNT = 8;
  private static final long WINDOW_BYTE_COUNT = (long) CHUNK_BYTE_COUNT * MAX_IN_FLIGHT_CHUNK_COUNT;
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAX_TRANSFER_SECONDS = 300;
  static final long MIN_BYTES_PER_SECOND = 50_000;

  /** Chunks arrive in any order, and the one that completes the file publishes it. */
  record Chunk(
      String name,
      long transferId,
      long offset,
      byte[] bytes,
      long fileByteCount,
      long ageMillis) {}

  /** Makes the receiver delete an unfinished copy. The response is true. */
  record Abort(String name, long transferId) {}

  private final Exchange exchange;
  private final String node;
  private final String name;
  private final FileChannel file;
  private final AtomicLongMap<String> pendingByteCounts;
  private final boolean isQueueAwaited;
  private final long transferId = ThreadLocalRandom.current().nextLong();
  private final Deque<CompletableFuture<Boolean>> inFlight = new ArrayDeque<>();
  private long sentByteCount;

  /**
   * All uploads share {@code pendingByteCounts}, the bytes of unanswered chunks by node. A chunk's
   * timeout includes them if {@code isQueueAwaited}.
   */
  ResultUpload(
      Exchange exchange,
      String node,
      String name,
      FileChannel file,
      AtomicLongMap<String> pendingByteCounts,
      boolean isQueueAwaited) {
    this.isQueueAwaited = isQueueAwaited;
    this.pendingByteCounts = pendingByteCounts;
    this.exchange = exchange;
    this.node = node;
    this.name = name;
    this.file = file;
  }

  /**
   * Returns whether {@link #sendFullChunks} has anything to send of a new upload of {@code file}.
   */
  static boolean hasFullChunk(FileChannel file) throws IOException {
    return file.size() > CHUNK_BYTE_COUNT;
  }

  /** Sends what the file holds, except for at least one byte that stays for {@link #finish}. */
  void sendFullChunks(Duration age) throws IOException {
    while (file.size() - sentByteCount > CHUNK_BYTE_COUNT) {
      sendChunk(CHUNK_BYTE_COUNT, UNKNOWN_BYTE_COUNT, age);
    }
  }

  /** Sends the rest of the complete file, and returns the node once it has synced its copy. */
  String finish(Duration age) throws IOException {
    sendFullChunks(age);
    sendChunk((int) (file.size() - sentByteCount), file.size(), age);
    boolean isPublished = false;
    for (CompletableFuture<Boolean> confirmation : inFlight) {
      isPublished |= new CancellationToken().await(confirmation);
    }
    if (!isPublished) {
      throw new QueryException(
          SqlState.CONNECTION_FAILURE, "node %s lost a part of the copy".formatted(node));
    }
    return node;
  }

  /**
   * Has an unfinished copy deleted, once no chunk can create it again. Does not block. If the node
   * is unreachable, its own timeout deletes the copy.
   */
  void abort() {
    var _ =
        CompletableFuture.allOf(inFlight.toArray(CompletableFuture<?>[]::new))
            .whenCompleteAsync(
                (_, _) -> {
                  var _ =
                      exchange.call(node, new Abort(name, transferId), Boolean.class, BASE_TIMEOUT);
                },
                Thread::startVirtualThread);
  }

  private void sendChunk(int byteCount, long fileByteCount, Duration age) throws IOException {
    // Uploads to one node share a window, but each may have one chunk in flight.
    while (inFlight.size() == MAX_IN_FLIGHT_CHUNK_COUNT
        || (!inFlight.isEmpty() && pendingByteCounts.get(node) >= WINDOW_BYTE_COUNT)) {
      new CancellationToken().await(inFlight.remove());
    }
    // The link's queue is FIFO, so this chunk also waits for those of other uploads.
    long queuedByteCount =
        Math.max(
            isQueueAwaited ? pendingByteCounts.get(node) + byteCount : 0,
            Math.min(file.size(), WINDOW_BYTE_COUNT));
    Duration timeout =
        BASE_TIMEOUT.plusSeconds(
            Math.min(queuedByteCount / MIN_BYTES_PER_SECOND, MAX_TRANSFER_SECONDS));
    byte[] bytes = ResultFile.readBytes(file, sentByteCount, byteCount);
    var chunk = new Chunk(name, transferId, sentByteCount, bytes, fileByteCount, age.toMillis());
    CompletableFuture<Boolean> response = exchange.call(node, chunk, Boolean.class, timeout);
    pendingByteCounts.addAndGet(node, byteCount);
    var _ = response.whenComplete((_, _) -> pendingByteCounts.addAndGet(node, -byteCount));
    inFlight.add(response);
    sentByteCount += byteCount;
  }
}

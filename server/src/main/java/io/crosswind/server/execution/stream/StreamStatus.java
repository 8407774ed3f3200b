package io.crosswind.server.execution.stream;

import org.jspecify.annotations.Nullable;

/**
 * What has arrived of a stream. {@code lastChunkNanos} is the receiver's {@code System.nanoTime()}.
 */
public record StreamStatus(
    int streamId,
    long textByteCount,
    long wireByteCount,
    boolean isComplete,
    long lastChunkNanos,
    @Nullable RouteChange routeChange,
    @Nullable String lastRelay) {
  public StreamStatus(
      int streamId,
      long textByteCount,
      long wireByteCount,
      boolean isComplete,
      long lastChunkNanos,
      @Nullable RouteChange routeChange) {
    this(streamId, textByteCount, wireByteCount, isComplete, lastChunkNanos, routeChange, null);
  }
}

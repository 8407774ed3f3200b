package io.crosswind.server.execution.stream;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes may be unacknowledged on one route to a node. The size follows what the route
 * delivers in its target delay, so the queue is as short in time on a slow link as on a fast one.
 * Guarded by the {@link SendWindow}.
 */
final class RouteWindow {
  private static final long MIN_BYTE_COUNT = 2 * StreamChunk.MAX_BYTE_COUNT;

  /** The exchange holds a second copy of what is queued, and there is a window for each node. */
  private static final long MAX_BYTE_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, 64 << 20);

  /** A direct link is assumed to be fast. A relay doubles the bytes, so it must prove its rate. */
  private static final long INITIAL_DIRECT_BYTE_COUNT = 2 << 20;

  private static final long INITIAL_RELAY_BYTE_COUNT = 4 * StreamChunk.MAX_BYTE_COUNT;

  /** Covers delayed acknowledgements and the receiver's decoding. */
  private static final long DELAY_MARGIN_NANOS = Duration.ofMillis(150).toNanos();

  /** A route that has been idle for this long may have changed, and loses its larger window. */
  private static final long IDLE_RESTART_NANOS = Duration.ofSeconds(2).toNanos();

  /** After this long, a route that was slow is tried again. */
  private static final long SLOW_SAMPLE_EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

  final @Nullable String relay;
  private long limitByteCount;
  private long inFlightByteCount;
  private long deliveredByteCount;
  private long targetDelayNanos;
  private long progressNanos;
  private long deliveryNanos;
  private long newestDeliveredSendNanos;
  private double bytesPerSecond;
  private @Nullable Long slowSampleNanos;

  RouteWindow(@Nullable String relay, long nowNanos) {
    this.relay = relay;
    limitByteCount = getInitialByteCount();
    newestDeliveredSendNanos = nowNanos;
    deliveryNanos = nowNanos;
  }

  /** Short streams get twice the window, so that they do not wait for long ones. */
  boolean hasRoom(boolean isShortStream) {
    return inFlightByteCount < (isShortStream ? 2 : 1) * limitByteCount;
  }

  /** Returns the bytes delivered so far, for {@link #recordDelivery}. */
  long recordSend(int byteCount, long roundTripNanos, long nowNanos) {
    if (inFlightByteCount == 0) {
      if (nowNanos - deliveryNanos > IDLE_RESTART_NANOS) {
        limitByteCount = Math.min(limitByteCount, getInitialByteCount());
        bytesPerSecond = 0;
      }
      progressNanos = nowNanos;
    }
    // Two round trips leave TCP the time to repair a loss.
    targetDelayNanos = 2 * roundTripNanos + DELAY_MARGIN_NANOS;
    inFlightByteCount += byteCount;
    return deliveredByteCount;
  }

  long getInFlightByteCount() {
    return inFlightByteCount;
  }

  void releaseBytes(int byteCount) {
    inFlightByteCount -= byteCount;
  }

  /**
   * A late chunk shrinks the window by at most twice its size, so one delayed chunk costs little.
   */
  void recordDelivery(int byteCount, long sentNanos, long deliveredBeforeByteCount, long nowNanos) {
    deliveredByteCount += byteCount;
    deliveryNanos = nowNanos;
    progressNanos = nowNanos;
    newestDeliveredSendNanos = Math.max(newestDeliveredSendNanos, sentNanos);
    long elapsedNanos = Math.max(1, nowNanos - sentNanos);
    double sampleRate =
        (double) (deliveredByteCount - deliveredBeforeByteCount) * 1e9 / (double) elapsedNanos;
    bytesPerSecond = bytesPerSecond == 0 ? sampleRate : (bytesPerSecond + sampleRate) / 2;
    long sampleByteCount = (long) (sampleRate * (double) targetDelayNanos / 1e9);
    boolean isLate = elapsedNanos > targetDelayNanos;
    limitByteCount =
        Math.clamp(
            Math.max(sampleByteCount, limitByteCount - (isLate ? 2L * byteCount : 0)),
            MIN_BYTE_COUNT,
            MAX_BYTE_COUNT);
    if (isLate && limitByteCount == MIN_BYTE_COUNT) {
      slowSampleNanos = nowNanos;
    } else if (limitByteCount > MIN_BYTE_COUNT) {
      slowSampleNanos = null;
    }
  }

  /** Returns whether the route has recently been late even with the smallest window. */
  boolean isSlow(long nowNanos) {
    return slowSampleNanos != null && nowNanos - slowSampleNanos < SLOW_SAMPLE_EXPIRY_NANOS;
  }

  /** Returns whether this route is delivering at least half of what {@code other} has delivered. */
  boolean keepsUpWith(RouteWindow other, long nowNanos) {
    double minRate = other.bytesPerSecond / 2;
    return bytesPerSecond > minRate
        && (inFlightByteCount == 0
            || (double) getStallNanos(nowNanos) / 1e9 * minRate < StreamChunk.MAX_BYTE_COUNT);
  }

  /** Returns whether a chunk that was sent after {@code sentNanos} has been acknowledged. */
  boolean hasOvertaken(long sentNanos) {
    return newestDeliveredSendNanos > sentNanos;
  }

  long getTargetDelayNanos() {
    return targetDelayNanos;
  }

  /** Returns the time since the last acknowledgement, or since the route was last idle. */
  long getStallNanos(long nowNanos) {
    return nowNanos - progressNanos;
  }

  private long getInitialByteCount() {
    return relay == null ? INITIAL_DIRECT_BYTE_COUNT : INITIAL_RELAY_BYTE_COUNT;
  }
}

package io.crosswind.server.execution.stream;

import io.crosswind.server.concurrent.CancellationToken;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged chunks of all streams to one node.
 *
 * <p>The window is a floor plus the bytes acknowledged in the last two round trips. That keeps the
 * link full, and keeps little data queued behind a link that collapses. Short streams have a higher
 * floor, so that they do not wait for long ones.
 */
final class SendWindow {
  private static final long LONG_STREAM_FLOOR_BYTES = 2 << 20;
  private static final long SHORT_STREAM_FLOOR_BYTES = 8 << 20;

  /** The exchange sends chunks up to this size apart from the bulk queues. */
  private static final int MAX_SMALL_CHUNK_BYTES = 11 * 1024;

  private static final long REROUTE_DELAY_NANOS = Duration.ofMillis(250).toNanos();
  private static final long RESEND_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_BACKOFF_EXPONENT = 2;
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** A route that has delivered nothing for this long has failed, even if it is fixed. */
  private static final long ROUTE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** The paths of one stream to the target node. A null relay is the direct link. */
  interface Link {
    void sendChunk(StreamChunk chunk, @Nullable String relay);

    /** Returns whether the first hop towards {@code relay} has missed a heartbeat. */
    boolean isSilent(@Nullable String relay);

    void handleFailure();

    /** Returns the node that a chunk of this size would pass through now, or null. */
    @Nullable String findRelay(long byteCount);
  }

  /** One stream's part of the window. */
  static final class Flow {
    private final Link link;
    private final CancellationToken cancellation;
    private boolean hasSent;
    private @Nullable String firstRelay;
    private @Nullable RouteChange routeChange;

    Flow(Link link, CancellationToken cancellation) {
      this.link = link;
      this.cancellation = cancellation;
    }
  }

  private final LongSupplier nanoClock;
  private final Map<StreamChunk.Id, PendingChunk> unacknowledged = new LinkedHashMap<>();
  private final Deque<PendingChunk> waitingShortChunks = new ArrayDeque<>();
  private final Deque<PendingChunk> waitingLongChunks = new ArrayDeque<>();
  private final Deque<Acknowledgement> recentAcknowledgements = new ArrayDeque<>();
  private long unacknowledgedByteCount;
  private long recentByteCount;
  private long minRoundTripNanos = RESEND_DELAY_NANOS;
  private long lastProgressNanos;
  private long newestAcknowledgedSendNanos;

  private record Acknowledgement(long nanos, int byteCount, @Nullable String relay) {}

  private static final class PendingChunk {
    final StreamChunk chunk;
    final int byteCount;
    final Flow flow;
    final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    long firstSentNanos;
    long sentNanos;
    int sendCount;
    @Nullable String relay;

    PendingChunk(StreamChunk chunk, Flow flow) {
      this.chunk = chunk;
      byteCount = chunk.getWireByteCount();
      this.flow = flow;
    }
  }

  SendWindow(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    newestAcknowledgedSendNanos = nanoClock.getAsLong();
  }

  /** Returns a future that completes when the chunk has been sent for the first time. */
  synchronized CompletableFuture<Boolean> sendChunk(
      StreamChunk chunk, boolean isShortStream, Flow flow) {
    PendingChunk pending = new PendingChunk(chunk, flow);
    (isShortStream ? waitingShortChunks : waitingLongChunks).add(pending);
    admitChunks();
    return pending.admission;
  }

  synchronized void acknowledgeChunk(StreamChunk.Id id) {
    PendingChunk pending = unacknowledged.remove(id);
    if (pending == null) {
      return;
    }
    lastProgressNanos = nanoClock.getAsLong();
    unacknowledgedByteCount -= pending.byteCount;
    if (pending.sendCount == 1) {
      minRoundTripNanos = Math.min(minRoundTripNanos, lastProgressNanos - pending.sentNanos);
      if (pending.byteCount > MAX_SMALL_CHUNK_BYTES) {
        newestAcknowledgedSendNanos = pending.sentNanos;
      }
    }
    recentAcknowledgements.add(
        new Acknowledgement(lastProgressNanos, pending.byteCount, pending.relay));
    recentByteCount += pending.byteCount;
    admitChunks();
  }

  /** Returns whether an execution has unacknowledged chunks and the target has long been silent. */
  synchronized boolean isStalled(long executionId) {
    return nanoClock.getAsLong() - lastProgressNanos > STALL_TIMEOUT_NANOS
        && unacknowledged.keySet().stream().anyMatch(id -> id.executionId() == executionId);
  }

  /** Also forgets the chunks of executions that have been released. */
  synchronized void resendOverdueChunks() {
    forgetOldAcknowledgements();
    Map<@Nullable String, Long> spareByteCounts = new HashMap<>();
    recentAcknowledgements.forEach(
        each -> spareByteCounts.merge(each.relay(), 2L * each.byteCount(), Long::sum));
    for (Iterator<PendingChunk> iterator = unacknowledged.values().iterator();
        iterator.hasNext(); ) {
      PendingChunk pending = iterator.next();
      if (pending.flow.cancellation.isCancelled()) {
        iterator.remove();
        unacknowledgedByteCount -= pending.byteCount;
      } else if (isOverdue(
          pending,
          spareByteCounts.merge(pending.relay, (long) -pending.byteCount, Long::sum) >= 0)) {
        transmitChunk(pending);
      }
    }
    admitChunks();
  }

  /**
   * TCP loses a chunk only with its connection, and a second copy would slow a link that is merely
   * congested. So a chunk is overdue only if its route has changed, if the target is silent, or if
   * it should have overtaken a chunk that has been acknowledged.
   *
   * @param isDraining whether the chunk's route, at its recent rate, delivers it within four round
   *     trips
   */
  private boolean isOverdue(PendingChunk pending, boolean isDraining) {
    long nowNanos = nanoClock.getAsLong();
    long ageNanos = nowNanos - pending.sentNanos;
    int backoffExponent = Math.min(pending.sendCount - 1, MAX_BACKOFF_EXPONENT);
    Link link = pending.flow.link;
    if (nowNanos - pending.firstSentNanos > ROUTE_TIMEOUT_NANOS) {
      link.handleFailure();
    }
    if (((!isDraining && ageNanos > (REROUTE_DELAY_NANOS + minRoundTripNanos) << backoffExponent)
            || (pending.sendCount <= MAX_BACKOFF_EXPONENT && link.isSilent(pending.relay)))
        && !Objects.equals(pending.relay, link.findRelay(pending.byteCount))) {
      return true;
    }
    // The first acknowledgement through a new relay is lost if the way back has not moved yet.
    if (pending.relay != null
        && Math.min(ageNanos, nowNanos - lastProgressNanos)
            > (REROUTE_DELAY_NANOS + 2 * minRoundTripNanos) << backoffExponent) {
      return true;
    }
    long delayNanos = RESEND_DELAY_NANOS << backoffExponent;
    return ageNanos > delayNanos
        && (pending.byteCount <= MAX_SMALL_CHUNK_BYTES
            || nowNanos - lastProgressNanos > 3 * delayNanos
            || newestAcknowledgedSendNanos - pending.sentNanos > delayNanos
            || ageNanos > STALL_TIMEOUT_NANOS);
  }

  private void forgetOldAcknowledgements() {
    long nowNanos = nanoClock.getAsLong();
    while (!recentAcknowledgements.isEmpty()
        && nowNanos - recentAcknowledgements.element().nanos() > 2 * minRoundTripNanos) {
      recentByteCount -= recentAcknowledgements.remove().byteCount();
    }
  }

  private void admitChunks() {
    forgetOldAcknowledgements();
    admitChunks(waitingShortChunks, SHORT_STREAM_FLOOR_BYTES + recentByteCount);
    admitChunks(waitingLongChunks, LONG_STREAM_FLOOR_BYTES + recentByteCount);
  }

  private void admitChunks(Deque<PendingChunk> waitingChunks, long windowByteCount) {
    while (!waitingChunks.isEmpty() && unacknowledgedByteCount < windowByteCount) {
      PendingChunk pending = waitingChunks.remove();
      if (pending.flow.cancellation.isCancelled()) {
        continue;
      }
      if (unacknowledged.isEmpty()) {
        lastProgressNanos = nanoClock.getAsLong();
      }
      unacknowledged.put(pending.chunk.getId(), pending);
      unacknowledgedByteCount += pending.byteCount;
      transmitChunk(pending);
      pending.admission.complete(true);
    }
  }

  private void transmitChunk(PendingChunk pending) {
    pending.sentNanos = nanoClock.getAsLong();
    if (pending.sendCount++ == 0) {
      pending.firstSentNanos = pending.sentNanos;
    }
    Flow flow = pending.flow;
    pending.relay = flow.link.findRelay(pending.byteCount);
    recordRoute(flow, pending);
    flow.link.sendChunk(pending.chunk.withRouteChange(flow.routeChange), pending.relay);
  }

  /** A short last chunk may take another route for its size alone, which is no change. */
  private void recordRoute(Flow flow, PendingChunk pending) {
    if (!flow.hasSent) {
      flow.hasSent = true;
      flow.firstRelay = pending.relay;
    } else if ((flow.routeChange == null || (pending.sendCount > 1 && !flow.routeChange.isResend()))
        && !Objects.equals(pending.relay, flow.firstRelay)
        && (pending.sendCount > 1 || !pending.chunk.isLast())) {
      flow.routeChange =
          new RouteChange(
              pending.relay,
              minRoundTripNanos == RESEND_DELAY_NANOS ? 0 : minRoundTripNanos,
              pending.sentNanos - unacknowledged.values().iterator().next().firstSentNanos,
              pending.sendCount > 1);
    }
  }
}

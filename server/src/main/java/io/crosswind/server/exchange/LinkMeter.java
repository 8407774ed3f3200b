package io.crosswind.server.exchange;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures one link from acknowledgements and TCP's counters. Confined to the event loop. */
final class LinkMeter {
  private static final long LOSS_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** {@code laneIndexes} has each lane that was given a part of the envelope. */
  private record PendingAck(
      long byteCount, long sendNanos, Transmission transmission, BitSet laneIndexes) {}

  private final String node;
  private final Map<Long, PendingAck> pendingAcks = new LinkedHashMap<>();
  private long lastAckId;
  private long unackedByteCount;
  private long progressNanos;
  private long lastLossNanos;
  private long segmentCount;
  private long retransmittedSegmentCount;
  private long controlByteCount;
  private long bulkByteCount;
  private long pollNanos = System.nanoTime();
  private volatile long bulkAckNanos = pollNanos;
  private double bulkBytesPerSecond;

  LinkMeter(String node) {
    this.node = node;
  }

  /** Returns the ID under which the peer will acknowledge the envelope. */
  long recordSend(int byteCount, Transmission transmission) {
    long nowNanos = System.nanoTime();
    if (pendingAcks.isEmpty()) {
      progressNanos = nowNanos;
    }
    pendingAcks.put(
        ++lastAckId, new PendingAck(byteCount, nowNanos, transmission, new BitSet(Lane.COUNT)));
    unackedByteCount += byteCount;
    return lastAckId;
  }

  void recordLane(long ackId, int laneIndex) {
    PendingAck pending = pendingAcks.get(ackId);
    if (pending != null) {
      pending.laneIndexes().set(laneIndex);
    }
  }

  void recordAck(long ackId, LinkObserver observer) {
    PendingAck pending = pendingAcks.remove(ackId);
    if (pending != null) {
      pending.transmission().markDelivered();
      progressNanos = System.nanoTime();
      unackedByteCount -= pending.byteCount();
      observer.recordDelivery(
          node, pending.byteCount(), unackedByteCount, progressNanos - pending.sendNanos());
    }
  }

  /**
   * Marks the envelopes of the closed lane {@code laneIndex} as lost. The control lane carries the
   * acknowledgements of all envelopes.
   */
  void clearPendingAcks(int laneIndex) {
    for (PendingAck pending : pendingAcks.values()) {
      if (pending.transmission().getState() == Transmission.State.SENDING
          && (laneIndex == Lane.CONTROL || pending.laneIndexes().get(laneIndex))) {
        pending.transmission().markLost();
      }
    }
    removeLostAcks();
  }

  private void removeLostAcks() {
    pendingAcks
        .values()
        .removeIf(pending -> pending.transmission().getState() == Transmission.State.LOST);
    unackedByteCount = pendingAcks.values().stream().mapToLong(PendingAck::byteCount).sum();
  }

  /** Returns whether a connection that carries only small messages has retransmitted recently. */
  boolean isLossy() {
    return lastLossNanos != 0 && System.nanoTime() - lastLossNanos < LOSS_MEMORY_NANOS;
  }

  /** Returns the time since TCP last acknowledged bytes of a bulk connection. Thread-safe. */
  long getBulkSilenceNanos() {
    return System.nanoTime() - bulkAckNanos;
  }

  long getUnackedByteCount() {
    return unackedByteCount;
  }

  /** Returns the goodput of the bulk connections between the last two polls. */
  double getBulkBytesPerSecond() {
    return bulkBytesPerSecond;
  }

  LinkCounters pollCounters(@Nullable Lane[] lanes, int bulkLaneCount, long silentNanos) {
    removeLostAcks();
    long congestionWindowByteCount = 0;
    long pacingBytesPerSecond = 0;
    long ackedByteCount = 0;
    for (int index = 0; index < lanes.length; index++) {
      Lane lane = lanes[index];
      TcpSocket.Statistics increase =
          lane == null ? TcpSocket.Statistics.ZERO : lane.pollStatistics();
      segmentCount += increase.dataSegmentCount();
      retransmittedSegmentCount += increase.retransmittedSegmentCount();
      if (Lane.isControl(index)) {
        controlByteCount += increase.wireByteCount();
      } else {
        bulkByteCount += increase.wireByteCount();
        ackedByteCount += increase.ackedByteCount();
      }
      if (index < Lane.FIRST_BULK) {
        lastLossNanos =
            increase.retransmittedSegmentCount() > 0 ? System.nanoTime() : lastLossNanos;
      } else if (index < Lane.FIRST_BULK + bulkLaneCount) {
        congestionWindowByteCount += increase.congestionWindowByteCount();
        pacingBytesPerSecond += increase.pacingBytesPerSecond();
      }
    }
    long nowNanos = System.nanoTime();
    bulkBytesPerSecond = ackedByteCount * 1e9 / (nowNanos - pollNanos);
    pollNanos = nowNanos;
    if (ackedByteCount > 0) {
      bulkAckNanos = nowNanos;
    }
    Lane control = lanes[Lane.CONTROL];
    return new LinkCounters(
        control != null,
        control != null && control.usesBbr(),
        silentNanos,
        unackedByteCount,
        pendingAcks.values().stream().mapToLong(PendingAck::byteCount).findFirst().orElse(0),
        pendingAcks.isEmpty() ? 0 : System.nanoTime() - progressNanos,
        segmentCount,
        retransmittedSegmentCount,
        congestionWindowByteCount,
        pacingBytesPerSecond,
        controlByteCount,
        bulkByteCount);
  }
}

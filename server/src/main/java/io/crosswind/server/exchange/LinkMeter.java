package io.crosswind.server.exchange;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures one link from acknowledgements and TCP's counters. Confined to the event loop. */
final class LinkMeter {
  private static final long LOSS_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** {@code connectionIndexes} has each connection that was given a part of the envelope. */
  private record PendingAck(
      long byteCount, long sendNanos, Transmission transmission, BitSet connectionIndexes) {}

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
        ++lastAckId,
        new PendingAck(byteCount, nowNanos, transmission, new BitSet(LinkConnection.COUNT)));
    unackedByteCount += byteCount;
    return lastAckId;
  }

  void recordConnection(long ackId, int connectionIndex) {
    PendingAck pending = pendingAcks.get(ackId);
    if (pending != null) {
      pending.connectionIndexes().set(connectionIndex);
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
   * Marks the envelopes of the closed connection {@code connectionIndex} as lost. The control
   * connection carries the acknowledgements of all envelopes.
   */
  void clearPendingAcks(int connectionIndex) {
    for (PendingAck pending : pendingAcks.values()) {
      if (pending.transmission().getState() == Transmission.State.SENDING
          && (connectionIndex == LinkConnection.CONTROL
              || pending.connectionIndexes().get(connectionIndex))) {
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

  LinkCounters pollCounters(
      @Nullable LinkConnection[] connections, int bulkConnectionCount, long silentNanos) {
    removeLostAcks();
    long congestionWindowByteCount = 0;
    long pacingBytesPerSecond = 0;
    long ackedByteCount = 0;
    for (int index = 0; index < connections.length; index++) {
      LinkConnection connection = connections[index];
      TcpSocket.Statistics increase =
          connection == null ? TcpSocket.Statistics.ZERO : connection.pollStatistics();
      segmentCount += increase.dataSegmentCount();
      retransmittedSegmentCount += increase.retransmittedSegmentCount();
      if (LinkConnection.isControl(index)) {
        controlByteCount += increase.wireByteCount();
      } else {
        bulkByteCount += increase.wireByteCount();
        ackedByteCount += increase.ackedByteCount();
      }
      if (index < LinkConnection.FIRST_BULK) {
        lastLossNanos =
            increase.retransmittedSegmentCount() > 0 ? System.nanoTime() : lastLossNanos;
      } else if (index < LinkConnection.FIRST_BULK + bulkConnectionCount) {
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
    LinkConnection control = connections[LinkConnection.CONTROL];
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

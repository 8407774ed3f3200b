package io.crosswind.testbed.wan;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The packets in flight on one directed link: random loss, then a drop-tail bottleneck with a
 * buffer of one round-trip time, then propagation delay. One thread enqueues and dequeues without
 * allocating; any thread may set the conditions and read the counters.
 */
final class LinkQueue {
  /** Receives a packet that is due. */
  interface PacketSink {
    void deliverPacket(int siteIndex, long address, int length);
  }

  // A ring entry is: delivery time (8 bytes), length (4), destination site index (4), packet.
  private static final int LENGTH_OFFSET = 8;
  private static final int SITE_OFFSET = 12;
  private static final int HEADER_BYTES = 16;
  private static final double MIN_BUFFER_MILLIS = 20;
  private static final double NANOS_PER_MILLI = 1e6;

  private final Link link;
  private final MemorySegment ring;
  private final RandomGenerator random;
  private final AtomicLong deliveredBytes = new AtomicLong();
  private final AtomicLong deliveredPackets = new AtomicLong();
  private final AtomicLong droppedPackets = new AtomicLong();
  private volatile LinkConditions conditions;
  private long readOffset;
  private long writeOffset;

  /** The end of the entries that precede a wrap-around, or 0 if the entries are contiguous. */
  private long wrapOffset;

  private long transmitterIdleNanos = Long.MIN_VALUE;

  LinkQueue(Link link, LinkConditions conditions, MemorySegment ring, RandomGenerator random) {
    this.link = link;
    this.conditions = conditions;
    this.ring = ring;
    this.random = random;
  }

  void setConditions(LinkConditions value) {
    conditions = value;
  }

  LinkCounters readCounters() {
    return new LinkCounters(
        link, deliveredBytes.get(), deliveredPackets.get(), droppedPackets.get());
  }

  void countDroppedPacket() {
    droppedPackets.incrementAndGet();
  }

  /** Copies the first {@code length} bytes of {@code packet} into the queue, or drops them. */
  void enqueuePacket(MemorySegment packet, int length, int siteIndex, long nowNanos) {
    LinkConditions current = conditions;
    long startNanos = Math.max(nowNanos, transmitterIdleNanos);
    double bufferNanos = Math.max(MIN_BUFFER_MILLIS, current.rttMillis()) * NANOS_PER_MILLI;
    if (random.nextDouble(100) < current.lossPercent()
        || (double) (startNanos - nowNanos) > bufferNanos
        || !reserveSpace(computeEntryBytes(length))) {
      countDroppedPacket();
      return;
    }
    transmitterIdleNanos = startNanos + (long) (length * 8_000.0 / current.megabitsPerSecond());
    double delayMillis = (current.rttMillis() + random.nextDouble() * current.jitterMillis()) / 2;
    ring.set(JAVA_LONG, writeOffset, transmitterIdleNanos + (long) (delayMillis * NANOS_PER_MILLI));
    ring.set(JAVA_INT, writeOffset + LENGTH_OFFSET, length);
    ring.set(JAVA_INT, writeOffset + SITE_OFFSET, siteIndex);
    MemorySegment.copy(packet, 0, ring, writeOffset + HEADER_BYTES, length);
    writeOffset += computeEntryBytes(length);
  }

  /**
   * Delivers due packets in order of arrival, so neither jitter nor a falling delay reorders them.
   *
   * @return when the next packet is due, or {@code Long.MAX_VALUE} if the queue is empty
   */
  long deliverDuePackets(long nowNanos, PacketSink sink) {
    while (readOffset != writeOffset) {
      long dueNanos = ring.get(JAVA_LONG, readOffset);
      if (dueNanos > nowNanos) {
        return dueNanos;
      }
      int length = ring.get(JAVA_INT, readOffset + LENGTH_OFFSET);
      int siteIndex = ring.get(JAVA_INT, readOffset + SITE_OFFSET);
      sink.deliverPacket(siteIndex, ring.address() + readOffset + HEADER_BYTES, length);
      deliveredBytes.addAndGet(length);
      deliveredPackets.incrementAndGet();
      readOffset += computeEntryBytes(length);
      if (readOffset == wrapOffset) {
        readOffset = 0;
        wrapOffset = 0;
      }
    }
    // Rewinding keeps the resident memory of a lightly used link small.
    readOffset = 0;
    writeOffset = 0;
    return Long.MAX_VALUE;
  }

  private boolean reserveSpace(long entryBytes) {
    if (wrapOffset != 0) {
      return writeOffset + entryBytes < readOffset;
    }
    if (writeOffset + entryBytes <= ring.byteSize()) {
      return true;
    }
    if (entryBytes >= readOffset) {
      return false;
    }
    wrapOffset = writeOffset;
    writeOffset = 0;
    return true;
  }

  private static long computeEntryBytes(int packetLength) {
    return (HEADER_BYTES + packetLength + 7L) & -8L;
  }
}

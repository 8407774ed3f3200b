package io.crosswind.testbed.wan;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * The thread that carries all packets sent from one region. It alone uses the queues of the
 * region's outgoing links, so the loop takes no lock and allocates nothing.
 */
final class RegionForwarder implements Runnable {
  // struct pollfd: descriptor (4 bytes), requested events (2), returned events (2).
  private static final long POLL_ENTRY_BYTES = 8;
  private static final int EVENTS_OFFSET = 4;
  private static final int RETURNED_EVENTS_OFFSET = 6;
  private static final short POLLIN = 1;
  private static final int IPV4_DESTINATION_OFFSET = 16;
  private static final long MAX_WAIT_NANOS = 999_999_999;

  /** Bounds how long one busy sender delays the delivery of due packets. */
  private static final int MAX_READS_PER_POLL = 32;

  private final int[] descriptorBySite;
  private final LinkQueue[] queues;
  private final LinkQueue[] queueByDestinationSite;
  private final int[] senderIndexes;
  private final AtomicIntegerArray blockedPairs;
  private final MemorySegment pollEntries;
  private final MemorySegment timeout = Arena.global().allocate(JAVA_LONG, 2);
  private final MemorySegment packet = Arena.global().allocate(SiteNamespace.IN_REGION_MTU);
  private final LinkQueue.PacketSink sink;

  /**
   * Creates the forwarder of {@code region}.
   *
   * @param queuesByDestinationSite the queue from this region to each of {@code namespaces}
   * @param blockedPairs nonzero at {@code senderIndex * siteCount + receiverIndex} if partitioned
   */
  RegionForwarder(
      String region,
      List<SiteNamespace> namespaces,
      List<LinkQueue> queuesByDestinationSite,
      AtomicIntegerArray blockedPairs) {
    this.blockedPairs = blockedPairs;
    descriptorBySite = namespaces.stream().mapToInt(SiteNamespace::getTunDescriptor).toArray();
    queueByDestinationSite = queuesByDestinationSite.toArray(LinkQueue[]::new);
    queues = queuesByDestinationSite.stream().distinct().toArray(LinkQueue[]::new);
    senderIndexes =
        IntStream.range(0, namespaces.size())
            .filter(index -> namespaces.get(index).getSite().region().equals(region))
            .toArray();
    pollEntries = Arena.global().allocate(JAVA_LONG, senderIndexes.length);
    for (int entry = 0; entry < senderIndexes.length; entry++) {
      pollEntries.set(JAVA_INT, entry * POLL_ENTRY_BYTES, descriptorBySite[senderIndexes[entry]]);
      pollEntries.set(JAVA_SHORT, entry * POLL_ENTRY_BYTES + EVENTS_OFFSET, POLLIN);
    }
    sink =
        (siteIndex, address, length) ->
            Libc.writePacket(descriptorBySite[siteIndex], address, length);
  }

  @Override
  public void run() {
    Libc.prioritizeCurrentThread();
    while (true) {
      forwardReadyPackets();
    }
  }

  private void forwardReadyPackets() {
    long nowNanos = System.nanoTime();
    long nextDueNanos = nowNanos + MAX_WAIT_NANOS;
    for (LinkQueue queue : queues) {
      nextDueNanos = Math.min(nextDueNanos, queue.deliverDuePackets(nowNanos, sink));
    }
    timeout.setAtIndex(JAVA_LONG, 1, Math.max(0, nextDueNanos - System.nanoTime()));
    Libc.pollDescriptors(pollEntries, senderIndexes.length, timeout);
    for (int entry = 0; entry < senderIndexes.length; entry++) {
      if (pollEntries.get(JAVA_SHORT, entry * POLL_ENTRY_BYTES + RETURNED_EVENTS_OFFSET) != 0) {
        readPackets(senderIndexes[entry]);
      }
    }
  }

  private void readPackets(int senderIndex) {
    int siteCount = descriptorBySite.length;
    for (int readCount = 0; readCount < MAX_READS_PER_POLL; readCount++) {
      int length = Libc.readPacket(descriptorBySite[senderIndex], packet);
      if (length < 0) {
        return;
      }
      int receiverIndex =
          Byte.toUnsignedInt(
              packet.get(JAVA_BYTE, IPV4_DESTINATION_OFFSET + SiteNamespace.SITE_OCTET_INDEX));
      boolean isIpv4 = packet.get(JAVA_BYTE, 0) >> 4 == 4;
      if (!isIpv4 || receiverIndex >= siteCount) {
        continue;
      }
      LinkQueue queue = queueByDestinationSite[receiverIndex];
      if (blockedPairs.get(senderIndex * siteCount + receiverIndex) == 0) {
        queue.enqueuePacket(packet, length, receiverIndex, System.nanoTime());
      } else {
        queue.countDroppedPacket();
      }
    }
  }
}

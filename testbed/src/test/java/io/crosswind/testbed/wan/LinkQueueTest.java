package io.crosswind.testbed.wan;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LinkQueueTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  @Example
  void delaysByHalfTheRttPlusTransmissionTime() {
    var link = new FakeLink(new LinkConditions(100, 0, 0, 8), 10_000);
    link.sendPacket(1000, 0);

    assertThat(link.deliverPackets(51 * NANOS_PER_MILLI - 1)).isEqualTo(51 * NANOS_PER_MILLI);
    assertThat(link.deliveredSequences).isEmpty();
    assertThat(link.deliverPackets(51 * NANOS_PER_MILLI)).isEqualTo(Long.MAX_VALUE);
    assertThat(link.deliveredSequences).containsExactly(0);
  }

  @Example
  void capsThroughputAndDropsTheExcess() {
    var link = new FakeLink(new LinkConditions(0, 0, 0, 8), 1_000_000);
    for (long nowNanos = 0; nowNanos <= 1000 * NANOS_PER_MILLI; nowNanos += NANOS_PER_MILLI / 4) {
      link.sendPacket(1000, nowNanos);
      link.deliverPackets(nowNanos);
    }

    assertThat(link.queue.readCounters().deliveredBytes()).isEqualTo(1_000_000);
    assertThat(link.queue.readCounters().droppedPackets()).isCloseTo(2980, within(2L));
  }

  @Example
  void dropsTheConfiguredShareOfPackets() {
    var link = new FakeLink(new LinkConditions(0, 0, 5, 1000), 10_000);
    for (long nowNanos = 0; link.sentCount < 20_000; nowNanos += NANOS_PER_MILLI) {
      link.sendPacket(100, nowNanos);
      link.deliverPackets(nowNanos);
    }

    assertThat(link.queue.readCounters().droppedPackets()).isCloseTo(1000, within(100L));
  }

  @Property(tries = 200, seed = "1")
  void deliversIntactPacketsInOrderWhileTheRingWrapsAndTheDelayChanges(
      @ForAll long seed, @ForAll @IntRange(min = 1000, max = 40_000) int ringBytes) {
    var random = new SplittableRandom(seed);
    var conditions = new LinkConditions(10, 10, 0, 100);
    var link = new FakeLink(conditions, ringBytes);
    for (long nowNanos = 0; link.sentCount < 500; nowNanos += random.nextLong(NANOS_PER_MILLI)) {
      link.queue.setConditions(conditions.withRttMillis(random.nextInt(20)));
      link.sendPacket(random.nextInt(8, 1500), nowNanos);
      link.deliverPackets(nowNanos);
    }
    link.deliverPackets(Long.MAX_VALUE);

    assertThat(link.deliveredSequences).isNotEmpty().isSorted().doesNotHaveDuplicates();
    assertThat(link.deliveredSequences.size() + link.queue.readCounters().droppedPackets())
        .isEqualTo(link.sentCount);
  }

  /** Sends packets that start and end with their sequence number, and checks both on delivery. */
  private static final class FakeLink {
    final List<Integer> deliveredSequences = new ArrayList<>();
    final MemorySegment ring;
    final LinkQueue queue;
    int sentCount;

    FakeLink(LinkConditions conditions, int ringBytes) {
      ring = Arena.ofAuto().allocate(ringBytes, Long.BYTES);
      queue = new LinkQueue(new Link("a", "b"), conditions, ring, new SplittableRandom(1));
    }

    void sendPacket(int length, long nowNanos) {
      var packet = MemorySegment.ofArray(new byte[length]);
      packet.set(JAVA_INT.withByteAlignment(1), 0, sentCount);
      packet.set(JAVA_INT.withByteAlignment(1), length - 4L, sentCount);
      queue.enqueuePacket(packet, length, sentCount++, nowNanos);
    }

    long deliverPackets(long nowNanos) {
      return queue.deliverDuePackets(
          nowNanos,
          (sequence, address, length) -> {
            MemorySegment packet = ring.asSlice(address - ring.address(), length);
            assertThat(packet.get(JAVA_INT.withByteAlignment(1), 0)).isEqualTo(sequence);
            assertThat(packet.get(JAVA_INT.withByteAlignment(1), length - 4L)).isEqualTo(sequence);
            deliveredSequences.add(sequence);
          });
    }
  }
}

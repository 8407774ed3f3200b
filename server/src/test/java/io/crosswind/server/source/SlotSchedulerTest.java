package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.source.SlotScheduler.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SlotSchedulerTest {
  private static final double SHORT_SECONDS = 0.002;
  private static final double LONG_SECONDS = 5;

  private final AtomicLong clock = new AtomicLong();
  private final SlotScheduler scheduler = new SlotScheduler(clock::get);

  @Test
  void shortStatementDoesNotWaitBehindLongOnes() {
    scheduler.updateConnections(17, 0);
    assertThat(requestSlots("a", LONG_SECONDS, 20))
        .filteredOn(SlotSchedulerTest::isGranted)
        .hasSize(6);
    assertThat(requestSlots("a", SHORT_SECONDS, 1)).allMatch(SlotSchedulerTest::isGranted);
  }

  @Test
  void otherUserOvertakesALongQueue() {
    scheduler.updateConnections(2, 0);
    List<Slot> heavy = requestSlots("heavy", SHORT_SECONDS, 500);
    clock.addAndGet(1000);
    Slot light = requestSlots("light", SHORT_SECONDS, 1).getFirst();
    heavy.getFirst().close();
    assertThat(isGranted(light)).isTrue();
  }

  @Test
  void underestimatedStatementsLeaveRoomForOtherUsers() {
    scheduler.updateConnections(17, 0);
    requestSlots("runaway", SHORT_SECONDS, 100);
    for (int second = 0; second < 20; second++) {
      clock.addAndGet(2_000_000_000L);
      scheduler.updateConnections(17, 0);
    }
    assertThat(requestSlots("other", SHORT_SECONDS, 1)).allMatch(SlotSchedulerTest::isGranted);
  }

  @Test
  void roundTripsInFlightDoNotCountAsLoad() {
    scheduler.setSlotLimit(2);
    scheduler.updateConnections(17, 0.18);
    assertThat(requestSlots("a", SHORT_SECONDS, 50))
        .filteredOn(SlotSchedulerTest::isGranted)
        .hasSize(17);
  }

  @Property(seed = "1", tries = 200)
  void grantsEveryRequestWithinTheConnectionLimit(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 20) int connectionLimit) {
    var random = new Random(seed);
    scheduler.updateConnections(connectionLimit, random.nextDouble(0.2));
    List<Slot> slots = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      slots.addAll(
          requestSlots(
              "user" + random.nextInt(4), random.nextBoolean() ? SHORT_SECONDS : LONG_SECONDS, 1));
    }
    while (!slots.isEmpty()) {
      scheduler.setSlotLimit(random.nextInt(10));
      clock.addAndGet(random.nextInt(1_000_000_000));
      List<Slot> running = slots.stream().filter(SlotSchedulerTest::isGranted).toList();
      assertThat(running).hasSizeBetween(1, connectionLimit);
      List<Slot> candidates = random.nextInt(5) == 0 ? slots : running;
      Slot closed = candidates.get(random.nextInt(candidates.size()));
      slots.remove(closed);
      closed.close();
    }
    assertThat(scheduler.getQueuedCount() + scheduler.getRunningCount()).isZero();
  }

  private List<Slot> requestSlots(String user, double idleSeconds, int count) {
    return Stream.generate(() -> scheduler.requestSlot(user, idleSeconds, 1, clock.get()))
        .limit(count)
        .toList();
  }

  private static boolean isGranted(Slot slot) {
    return slot.granted.isDone();
  }
}

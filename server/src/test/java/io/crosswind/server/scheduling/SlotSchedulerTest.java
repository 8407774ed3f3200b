package io.crosswind.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crosswind.server.scheduling.SlotScheduler.Slot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aChunkWaitsOnlyForAConnectionAndCountsAgainstTheLimit() {
    scheduler.updateConnections(7, 0);
    List<Slot> statements = requestSlots("a", LONG_SECONDS, 20);
    Slot first = scheduler.requestChunkSlot("a", 0.25);
    Slot second = scheduler.requestChunkSlot("b", 0.25);
    assertThat(isGranted(first)).isTrue();
    assertThat(isGranted(second)).isFalse();

    statements.getFirst().close();
    assertThat(isGranted(second)).isTrue();
    statements.get(1).close();
    assertThat(isGranted(statements.get(6))).isFalse();
  }

  @Test
  void anotherUsersBriefStatementStartsAfterTheLimitHasFallenFarBelowTheRunningOnes() {
    scheduler.updateConnections(17, 0);
    scheduler.setSlotLimit(12);
    assertThat(requestSlots("a", 1e4, 8)).allMatch(SlotSchedulerTest::isGranted);
    scheduler.setSlotLimit(3);
    clock.addAndGet(Duration.ofSeconds(2).toNanos());

    assertThat(requestSlots("b", 1e4, 1)).noneMatch(SlotSchedulerTest::isGranted);
    assertThat(requestSlots("c", 0.2, 1)).allMatch(SlotSchedulerTest::isGranted);
  }

  @Test
  void lookupsOvertakeAnOldQueueWithAtMostHalfOfTheWork() {
    scheduler.updateConnections(1, 0);
    List<Slot> scans = requestSlots("a", 0.0105, 100);
    clock.addAndGet(Duration.ofSeconds(10).toNanos());
    List<Slot> lookups = requestSlots("a", SHORT_SECONDS, 6);

    scans.getFirst().close();
    for (Slot lookup : lookups.subList(0, 5)) {
      assertThat(isGranted(lookup)).isTrue();
      lookup.close();
    }
    assertThat(isGranted(lookups.getLast())).isFalse();
    assertThat(isGranted(scans.get(1))).isTrue();
  }

  @Test
  void measuresTheDrainRateOnlyBehindAQueue() {
    scheduler.updateConnections(2, 0);
    for (int index = 0; index < 20; index++) {
      finishSlot(requestSlots("a", 0.01, 1).getFirst(), 30);
    }
    assertThat(scheduler.getDrainRate().slowdown()).isZero();

    requestSlots("a", 0.01, 60).subList(0, 50).forEach(slot -> finishSlot(slot, 30));
    assertThat(scheduler.getDrainRate().slowdown()).isCloseTo(3, within(0.1));

    clock.addAndGet(Duration.ofMinutes(1).toNanos());
    scheduler.updateConnections(2, 0);
    assertThat(scheduler.getDrainRate().slowdown()).isZero();
  }

  @Test
  void idleServerAcceptsOneTransferForEachFreeSlot() {
    scheduler.updateConnections(3, 0);

    assertThat(countAcceptedTransfers(5)).isEqualTo(3);
  }

  @Test
  void busyServerAcceptsOneOlderTransferForEachCompletion() {
    scheduler.updateConnections(2, 0);
    List<Slot> slots = requestSlots("a", SHORT_SECONDS, 10);
    clock.addAndGet(Duration.ofMillis(900).toNanos());
    assertThat(countAcceptedTransfers(5)).isZero();

    slots.subList(0, 2).forEach(slot -> finishSlot(slot, 1));
    assertThat(countAcceptedTransfers(0.5)).isZero();
    assertThat(countAcceptedTransfers(5)).isEqualTo(2);
  }

  private long countAcceptedTransfers(double ageSeconds) {
    return Stream.generate(() -> new QueuedWork("a", SHORT_SECONDS, 0, ageSeconds))
        .limit(100)
        .filter(scheduler::acceptTransfer)
        .count();
  }

  private void finishSlot(Slot slot, long elapsedMillis) {
    clock.addAndGet(Duration.ofMillis(elapsedMillis).toNanos());
    slot.markFinished();
    slot.close();
  }

  @Test
  void endlessStatementsHoldUpNeitherAnotherUserNorABriefStatement() {
    scheduler.setSlotLimit(4);
    scheduler.updateConnections(17, 0);
    List<Slot> endless = requestSlots("runaway", 1e6, 10);
    Slot brief = requestSlots("runaway", 0.2, 1).getFirst();
    List<Slot> others = requestSlots("other", LONG_SECONDS, 2);
    assertThat(isGranted(brief) || isGranted(others.getFirst())).isFalse();

    clock.addAndGet(Duration.ofSeconds(2).toNanos());
    scheduler.updateConnections(17, 0);
    assertThat(others).map(SlotSchedulerTest::isGranted).containsExactly(true, false);
    clock.addAndGet(Duration.ofSeconds(2).toNanos());
    scheduler.updateConnections(17, 0);
    assertThat(isGranted(brief)).isTrue();
    assertThat(endless).filteredOn(SlotSchedulerTest::isGranted).hasSize(3);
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

  @Test
  void statementsThatWaitForThePathHoldUpNoShortOne() {
    scheduler.setSlotLimit(2);
    scheduler.updateConnections(17, 0.18);
    List<Slot> transfers = requestSlots("a", SHORT_SECONDS, 8);
    clock.addAndGet(Duration.ofSeconds(2).toNanos());
    Slot waiting = requestSlots("a", SHORT_SECONDS, 1).getFirst();
    assertThat(isGranted(waiting)).isFalse();

    transfers.forEach(slot -> slot.recordSample(true));
    scheduler.updateConnections(17, 0.18);

    assertThat(isGranted(waiting)).isTrue();
    assertThat(requestSlots("a", LONG_SECONDS, 1)).noneMatch(SlotSchedulerTest::isGranted);
    assertThat(requestSlots("a", SHORT_SECONDS, 20))
        .filteredOn(SlotSchedulerTest::isGranted)
        .hasSize(7);
  }

  @Test
  void lookupsPassTheirUsersChunksUntilTheyTurnOutLong() {
    scheduler.setSlotLimit(2);
    scheduler.updateConnections(17, 0.18);
    Stream.generate(() -> scheduler.requestChunkSlot("a", 0.25))
        .limit(4)
        .forEach(slot -> assertThat(isGranted(slot)).isTrue());

    for (int count = 0; count < 2; count++) {
      assertThat(isGranted(scheduler.requestSlot("a", SHORT_SECONDS, 0.125, clock.get()))).isTrue();
    }
    clock.addAndGet(Duration.ofSeconds(2).toNanos());
    assertThat(isGranted(scheduler.requestSlot("a", SHORT_SECONDS, 0.125, clock.get()))).isFalse();
  }

  @Test
  void statementsThatSplitAtOnceLeaveConnectionsFree() {
    scheduler.updateConnections(16, 0.18);

    assertThat(scheduler.reserveParts(8)).isEqualTo(8);
    assertThat(scheduler.reserveParts(8)).isEqualTo(4);
    requestSlots("a", SHORT_SECONDS, 12).forEach(Slot::close);
    assertThat(scheduler.reserveParts(8)).isEqualTo(8);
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

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void underestimatedStatementsLeaveAConnectionOrAreReportedAsAStall(int userCount) {
    var nanos = new AtomicLong();
    var slots = new SlotScheduler(nanos::get);
    slots.setSlotLimit(6);
    for (int index = 0; index < 20; index++) {
      var _ = slots.requestSlot("user" + index % userCount, 0.01, 1, 0);
    }
    for (int tick = 0; tick < 200; tick++) {
      slots.updateConnections(12, 0);
      nanos.addAndGet(Duration.ofMillis(100).toNanos());
    }

    assertThat(slots.getDrainRate().stallSeconds()).isEqualTo(userCount == 2 ? 0 : 20);
    assertThat(slots.requestSlot("other", 0.01, 1, nanos.get()).granted.isDone())
        .isEqualTo(userCount == 2);
  }

  @Test
  void mediumStatementBehindEndlessOnesStartsOrIsReportedAsAStall() {
    var nanos = new AtomicLong();
    var slots = new SlotScheduler(nanos::get);
    slots.setSlotLimit(6);
    for (int index = 0; index < 11; index++) {
      var _ = slots.requestSlot("user" + index, 0.2, 1, 0);
    }
    SlotScheduler.Slot medium = slots.requestSlot("other", 0.2, 1, 0);
    for (int tick = 0; tick < 300; tick++) {
      slots.updateConnections(12, 0);
      nanos.addAndGet(Duration.ofMillis(100).toNanos());
    }

    assertThat(medium.granted.isDone() || slots.getDrainRate().longStallSeconds() > 0).isTrue();
    try (var lookup = slots.requestSlot("lookup", 0.01, 1, nanos.get())) {
      assertThat(lookup.granted).isDone();
    }
    assertThat(slots.getDrainRate().stallSeconds()).isZero();
    assertThat(slots.getDrainRate().longStallSeconds()).isGreaterThan(20);
  }
}

package io.crosswind.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the schedule against a simulated device and cores, in steps of 1 ms. */
class ScanScheduleTest {
  private static final TableName TABLE = new TableName("public", "t");
  private static final long PAGE_COUNT = 300_000;
  private static final double PAGE_SECONDS = 31e-6;
  private static final double PASS_SECONDS = PAGE_COUNT * PAGE_SECONDS;

  private record Event(double seconds, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::seconds));
  private double nowSeconds;
  private final ScanSchedule schedule = new ScanSchedule(() -> nowSeconds);
  private final List<Client> clients = new ArrayList<>();
  private long readPageCount;
  private List<ScanLayout.Heap> partitions = List.of();
  private boolean hasOtherSession;
  private boolean isReading;

  // The transactions a second of an always busy session whose waits are hidden; negative for none.
  private double hiddenIdleRate = -1;
  private double hiddenReadRate;
  private double transactionCount;
  private double lastReadEndSeconds;

  private final class Client {
    final List<PageRange> ranges = new ArrayList<>();
    final ScanSchedule.Scan scan;
    final double startSeconds = nowSeconds;
    final double pageSeconds;
    Optional<CompletableFuture<ScanSchedule.Chunk>> request;
    double seconds = Double.NaN;

    Client(TableName table, long pageCount, double cpuSeconds, int maxChunkCount) {
      pageSeconds = cpuSeconds / (double) pageCount;
      scan =
          schedule.addScan(
              new Operation.Chunking(table, pageCount, maxChunkCount, List.of()),
              partitions,
              "user" + clients.size() % 3,
              1);
      request = scan.requestChunk();
    }

    void startChunks() {
      while (request.isPresent() && request.get().isDone()) {
        ScanSchedule.Chunk chunk = request.get().join();
        ranges.add(chunk.range);
        double chunkSeconds = pageSeconds * (double) chunk.range.pageCount();
        events.add(new Event(nowSeconds + chunkSeconds, () -> finishChunk(chunk, chunkSeconds)));
        request = scan.requestChunk();
      }
    }

    void finishChunk(ScanSchedule.Chunk chunk, double chunkSeconds) {
      chunk.finish(chunkSeconds);
      if (scan.getFinishedFraction() == 1) {
        seconds = nowSeconds - startSeconds;
        scan.close();
      }
    }
  }

  @BeforeEach
  void sampleUncachedTable() {
    schedule.updateServer(8, 0, 0);
    schedule.updateDisk(disk -> disk.recordCacheSample(TABLE, PAGE_COUNT, List.of(1e-3), true));
  }

  @Test
  void laterScansJoinTheRunningPassAndWrapAround() {
    for (int index = 0; index < 10; index++) {
      addScanAt(index, TABLE, PAGE_COUNT, 2, 1_000);
    }
    runUntilIdle();
    assertThat(clients).allMatch(client -> client.seconds < 1.05 * PASS_SECONDS);
    assertThat(readPageCount * PAGE_SECONDS).isLessThan(9 + 1.05 * PASS_SECONDS);
    assertThat(clients.getLast().ranges.getFirst().isLast()).isFalse();
  }

  @Test
  void scansOfTheSamePartitionsShareOnePassAndReadEachPageOnce() {
    long[] pageCounts = {100_000, 1, 199_000, 999};
    partitions =
        IntStream.range(0, pageCounts.length)
            .mapToObj(index ->
                new ScanLayout.Heap(new TableName("public", "p" + index), pageCounts[index]))
            .toList();
    for (int index = 0; index < 5; index++) {
      addScanAt(2 * index, TABLE, PAGE_COUNT, 2, 1_000);
    }
    runUntilIdle();

    for (Client client : clients) {
      assertThat(client.seconds).isLessThan(1.05 * PASS_SECONDS);
      for (ScanLayout.Heap heap : partitions) {
        assertThat(
                countPages(
                    client.ranges.stream()
                        .filter(range -> range.table().equals(heap.table()))
                        .toList()))
            .isEqualTo(heap.pageCount());
      }
    }
  }

  @Test
  void aCpuBoundScanUsesSeveralCoresAndDoesNotHoldUpOthers() {
    addScanAt(0, TABLE, PAGE_COUNT, 400, 1_000);
    addScanAt(1, TABLE, PAGE_COUNT, 1, 1_000);
    runUntilIdle();
    assertThat(clients.getFirst().seconds).isLessThan(400.0 / 4 * 1.1);
    assertThat(clients.getLast().seconds).isLessThan(2.5 * PASS_SECONDS);
  }

  @Test
  void laterArrivalsAtMostDoubleTheTimeInArrivalOrder() {
    schedule.updateServer(2, 0, 0);
    for (int index = 0; index < 100; index++) {
      addScanAt(0.1 * index, new TableName("public", "cached"), 5_000, 1, 1_000);
    }
    runUntilIdle();

    for (int index = 0; index < clients.size(); index++) {
      assertThat(clients.get(index).seconds).isLessThan(2.2 * (index + 1) + 1);
    }
  }

  @Test
  void shortScansOfOneUserRunInArrivalOrder() {
    schedule.updateServer(2, 0, 0);
    for (int index = 0; index < 30; index++) {
      addScanAt(0.001 * index, new TableName("public", "cached"), 5_000, 1, 1_000);
    }
    runUntilIdle();

    // Three users take turns, so the scans end three at a time.
    for (int index = 0; index < clients.size(); index++) {
      assertThat(clients.get(index).seconds).isLessThan(index + 5);
    }
  }

  @Test
  void usesLessThanHalfOfTheDeviceWhileItDelaysOtherSessions() {
    hasOtherSession = true;
    addScanAt(0, TABLE, PAGE_COUNT, 1, 1_000);
    runUntilIdle();
    assertThat(clients.getFirst().seconds).isBetween(2.1 * PASS_SECONDS, 2.6 * PASS_SECONDS);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1000, 950, false", "1000, 30, true"})
  void yieldsToAHiddenSessionOnlyIfReadsSlowItDown(
      double idleRate, double readRate, boolean isYieldExpected) {
    hiddenIdleRate = idleRate;
    hiddenReadRate = readRate;
    addScanAt(0, new TableName("public", "large"), 10 * PAGE_COUNT, 1, 1_000);
    runUntilIdle();

    assertThat(clients.getFirst().seconds / (10 * PASS_SECONDS))
        .isCloseTo(isYieldExpected ? 2.5 : 1, within(0.15));
  }

  @Test
  void keepsToFewChunksIfEachRepeatsMuchWork() {
    addScanAt(0, TABLE, PAGE_COUNT, 1, 3);
    runUntilIdle();
    assertThat(clients.getFirst().ranges).hasSize(3);
    assertThat(readPageCount).isZero();
  }

  @Test
  void pausesForIndexReadsButDoesNotStarve() {
    addScanAt(0, TABLE, PAGE_COUNT, 1, 1_000);
    try (var _ = schedule.registerStatement(1e6)) {
      runUntilIdle();
    }
    assertThat(clients.getFirst().seconds).isBetween(8 * PASS_SECONDS, 12 * PASS_SECONDS);
  }

  @Test
  void theChunksOfEveryScanPartitionItsTable() {
    var random = new Random(1);
    for (int index = 0; index < 200; index++) {
      int tableIndex = random.nextInt(5);
      addScanAt(
          random.nextDouble(100),
          new TableName("public", "t" + tableIndex),
          random.nextLong(1, 2 + (long) Math.pow(15, tableIndex)),
          Math.exp(random.nextDouble(-6, 2)),
          1 << random.nextInt(12));
      boolean isCached = random.nextBoolean();
      events.add(
          new Event(
              random.nextDouble(100),
              () ->
                  schedule.updateDisk(disk ->
                      disk.recordCacheSample(
                          new TableName("public", "t4"),
                          40_000,
                          List.of(isCached ? 0 : 1e-3),
                          true))));
    }
    runUntilIdle();
    for (Client client : clients) {
      assertThat(countPages(client.ranges)).isPositive();
    }
  }

  /** Also asserts that {@code ranges} partition their heap. */
  private static long countPages(List<PageRange> ranges) {
    List<PageRange> sorted =
        ranges.stream().sorted(Comparator.comparingLong(PageRange::firstPage)).toList();
    long nextPage = 0;
    for (PageRange range : sorted) {
      assertThat(range.firstPage()).isEqualTo(nextPage);
      assertThat(range.isLast()).isEqualTo(range.equals(sorted.getLast()));
      nextPage += range.pageCount();
    }
    return nextPage;
  }

  private void addScanAt(
      double seconds, TableName table, long pageCount, double cpuSeconds, int maxChunkCount) {
    events.add(
        new Event(
            seconds, () -> clients.add(new Client(table, pageCount, cpuSeconds, maxChunkCount))));
  }

  private void runUntilIdle() {
    for (; !events.isEmpty() || schedule.hasScans(); nowSeconds += 0.001) {
      assertThat(nowSeconds).isLessThan(1_000);
      while (!events.isEmpty() && events.peek().seconds() <= nowSeconds) {
        events.remove().action().run();
      }
      clients.forEach(Client::startChunks);
      schedule.pollRead().ifPresent(this::startRead);
    }
  }

  private ReadSample.Sessions sampleSessions(boolean isWaiting) {
    return new ReadSample.Sessions(
        isWaiting, hiddenIdleRate < 0 ? Map.of() : Map.of(1L, (long) transactionCount));
  }

  private void startRead(ScanSchedule.Read read) {
    assertThat(isReading).isFalse();
    isReading = true;
    transactionCount += hiddenIdleRate * (nowSeconds - lastReadEndSeconds);
    ReadSample.Sessions before = sampleSessions(false);
    readPageCount += read.range.pageCount();
    double seconds = (double) read.range.pageCount() * PAGE_SECONDS;
    events.add(
        new Event(
            nowSeconds + seconds,
            () -> {
              isReading = false;
              transactionCount += hiddenReadRate * seconds;
              lastReadEndSeconds = nowSeconds;
              read.finish(new ReadSample(seconds, before, sampleSessions(hasOtherSession)));
            }));
  }
}

package io.crosswind.testbed.disk;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.benchmark.Percentiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The experiments of {@link DiskCommand}. The first of {@code sources} holds orders. */
record DiskExperiments(
    ArchiveClient client, List<SourceTraffic> sources, int orderCount, Duration duration) {
  private static final String SCAN = "unindexed_filter";
  private static final String DAY = "day_by_carrier";
  private static final String MONTH = "month_balance";
  private static final int DAYS_PER_MONTH_QUERY = 5;
  private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(30);
  private static final int SLOWDOWN_CLIENT_COUNT = 3;

  /** The templates of 200 analysts' queries. */
  private static final ImmutableMultiset<String> MIX =
      ImmutableMultiset.<String>builder()
          .addCopies("order_lookup", 90)
          .addCopies("customer_history", 50)
          .addCopies(DAY, 44)
          .addCopies(MONTH, 14)
          .add(SCAN, "segment_revenue")
          .build();

  void runOverlappingScans(List<Integer> scanCounts, Duration interval) {
    for (int scanCount : scanCounts) {
      List<CompletableFuture<ArchiveClient.Sample>> scans = new ArrayList<>();
      for (int index = 0; index < scanCount; index++) {
        Uninterruptibles.sleepUninterruptibly(index == 0 ? Duration.ZERO : interval);
        scans.add(client.submitQuery(SCAN));
      }
      client.printSummary(
          "%d scans, %d s apart".formatted(scanCount, interval.toSeconds()), joinSamples(scans));
    }
  }

  void runQueriesBesideScan() {
    client.printSummary("Idle sources", runDaysAndMonths(() -> {}));
    List<CompletableFuture<ArchiveClient.Sample>> scans = new ArrayList<>();
    List<ArchiveClient.Sample> samples =
        runDaysAndMonths(() -> {
          if (scans.isEmpty() || scans.getLast().isDone()) {
            scans.add(client.submitQuery(SCAN));
          }
        });
    samples.addAll(joinSamples(scans));
    client.printSummary("Beside a scan", samples);
  }

  void runLookupsBesideScans(List<Integer> scanCounts) {
    printLookups(
        "idle",
        CompletableFuture.runAsync(
            () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5))));
    printLookups(
        "beside a plain scan",
        CompletableFuture.runAsync(() -> sources.getFirst().scanOrders(Duration.ofSeconds(20))));
    for (int scanCount : scanCounts) {
      var scans = Stream.generate(() -> client.submitQuery(SCAN)).limit(scanCount).toList();
      printLookups(
          "beside %d scans".formatted(scanCount),
          CompletableFuture.anyOf(scans.toArray(CompletableFuture[]::new)));
      client.printSummary("Those scans", joinSamples(scans));
    }
  }

  /** If {@code isShifting}, one random source at a time has three I/O-bound clients. */
  void runMix(double queriesPerHour, boolean isShifting, RandomGenerator random) {
    List<String> templates = new ArrayList<>(MIX);
    Collections.shuffle(templates, random);
    List<CompletableFuture<ArchiveClient.Sample>> samples = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Duration start = Duration.ZERO;
          isShifting && start.compareTo(duration) < 0;
          start = start.plus(SLOWDOWN_DURATION)) {
        SourceTraffic source = sources.get(random.nextInt(sources.size()));
        Duration delay = start;
        for (int index = 0; index < SLOWDOWN_CLIENT_COUNT; index++) {
          threads.execute(() -> {
            Uninterruptibles.sleepUninterruptibly(delay);
            source.loadDevice(SLOWDOWN_DURATION);
          });
        }
      }
      for (double seconds = 0;
          seconds < (double) duration.toSeconds();
          seconds += random.nextExponential() * 3600 / queriesPerHour) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofNanos(startNanos + (long) (seconds * 1e9) - System.nanoTime()));
        samples.add(client.submitQuery(templates.get(samples.size() % templates.size())));
      }
    }
    client.printSummary(
        "%.0f queries an hour, %s".formatted(queriesPerHour, isShifting ? "shifting" : "steady"),
        joinSamples(samples));
  }

  private List<ArchiveClient.Sample> runDaysAndMonths(Runnable beforeQuery) {
    List<ArchiveClient.Sample> samples = new ArrayList<>();
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < duration.toNanos(); ) {
      beforeQuery.run();
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      boolean isMonth = samples.size() % (DAYS_PER_MONTH_QUERY + 1) == DAYS_PER_MONTH_QUERY;
      samples.add(client.submitQuery(isMonth ? MONTH : DAY).join());
    }
    return samples;
  }

  private void printLookups(String condition, CompletableFuture<?> end) {
    List<Double> millis = sources.getFirst().timeLookups(orderCount, end::isDone);
    System.out.printf(
        "The source's own lookups, %s: %d, p50 %.2f ms, p90 %.2f ms, p99 %.2f ms%n",
        condition,
        millis.size(),
        Percentiles.computePercentile(50, millis, value -> value),
        Percentiles.computePercentile(90, millis, value -> value),
        Percentiles.computePercentile(99, millis, value -> value));
  }

  private static List<ArchiveClient.Sample> joinSamples(
      List<CompletableFuture<ArchiveClient.Sample>> futures) {
    return futures.stream().map(CompletableFuture::join).toList();
  }
}

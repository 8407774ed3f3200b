package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Parallel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the cluster's capacity, then offers multiples of it from all nodes. Goodput is relative
 * to the peak: the highest of all goodputs, and of the capacities before and after the overloads,
 * but at most the offered rate.
 */
record OverloadExperiment(Session session) {
  private static final int CAPACITY_CLIENT_COUNT = 100;
  private static final int RETRYING_CLIENT_COUNT = 20;

  /** A client gives up after this many refusals that follow the overload's end. */
  private static final int MAX_LATE_REFUSAL_COUNT = 2;

  static final Pattern RETRY_HINT = Pattern.compile("retry_after_ms=(\\d+)");
  private static final Pattern ERROR_DETAILS = Pattern.compile("(?s)^ERROR: | \"[^\"]*\"|[:\n].*");
  static final double MAX_QUEUE_MILLIS = 10_000;
  static final double RECOVERY_DELAY_SECONDS = 10;
  private static final double RECOVERY_SECONDS = 5;

  void measureOverload(double seconds, List<Integer> multiples) {
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    System.out.println("without load: " + Session.formatSummary(session.warmUp(RECOVERY_SECONDS)));
    // The first run at full load lets the JVMs compile.
    measureCapacity(nodes, seconds / 2);
    double capacity = measureCapacity(nodes, seconds);
    System.out.printf("capacity %.1f queries/s%n", capacity);
    Map<Integer, Double> goodputsByMultiple = new LinkedHashMap<>();
    // Each accepted query holds a connection while it waits.
    session.openConnections((int) (1.5 * capacity * MAX_QUEUE_MILLIS / 1000 / nodes.size()));
    for (int multiple : multiples) {
      Trace trace = session.generateTrace(Scenario.STEADY, seconds, 3600 * capacity * multiple);
      double startSeconds = session.readSeconds();
      CompletableFuture<List<Integer>> attemptCounts = startRetryingClients(startSeconds, seconds);
      CompletableFuture<List<Session.Execution>> recovery =
          startRecoveryProbes(startSeconds + seconds);
      CompletableFuture<Double> busyCoreCount = startSourceCpuMeter(startSeconds, seconds);
      List<Session.Execution> executions = session.runTrace(nodes, trace);
      double goodput = computeGoodput(executions, startSeconds, seconds);
      goodputsByMultiple.put(multiple, goodput);
      printOverload(multiple, executions, goodput, startSeconds + seconds / 3);
      System.out.printf("  the busiest source server used %.2f cores%n", busyCoreCount.join());
      System.out.println(
          "  attempts of clients that honor the hint (0: not answered): " + attemptCounts.join());
      System.out.println(
          "  from 10 s after the last arrival: " + Session.formatSummary(recovery.join()));
    }
    double finalCapacity = measureCapacity(nodes, seconds);
    double peak =
        Stream.concat(Stream.of(capacity, finalCapacity), goodputsByMultiple.values().stream())
            .max(Double::compare)
            .orElseThrow();
    System.out.printf(
        "capacity afterwards %.1f queries/s; peak %.1f; goodput in percent of the peak: %s%n",
        finalCapacity,
        peak,
        Maps.toMap(
            multiples,
            multiple ->
                Math.round(
                    100
                        * goodputsByMultiple.getOrDefault(multiple, 0.0)
                        / Math.min(peak, multiple * capacity))));
  }

  private double measureCapacity(List<CrosswindNode> nodes, double seconds) {
    double startSeconds = session.readSeconds();
    return computeGoodput(
        session.runClosedLoop(nodes, CAPACITY_CLIENT_COUNT, seconds, session::drawQuery),
        startSeconds,
        seconds);
  }

  /** Measures over the interval of {@link #computeGoodput}. */
  private CompletableFuture<Double> startSourceCpuMeter(double startSeconds, double seconds) {
    return CompletableFuture.supplyAsync(
        () -> {
          session.sleepUntil(startSeconds + seconds / 3);
          Map<PostgresServer, Double> startCpuSeconds =
              Maps.toMap(session.getFleet().getServers(), PostgresServer::readCpuSeconds);
          session.sleepUntil(startSeconds + seconds);
          return computePercentile(
                  100,
                  startCpuSeconds.entrySet(),
                  start -> start.getKey().readCpuSeconds() - start.getValue())
              / (seconds * 2 / 3);
        },
        Thread::startVirtualThread);
  }

  private CompletableFuture<List<Session.Execution>> startRecoveryProbes(double endSeconds) {
    return CompletableFuture.supplyAsync(
        () -> {
          session.sleepUntil(endSeconds + RECOVERY_DELAY_SECONDS);
          return session.warmUp(RECOVERY_SECONDS);
        },
        Thread::startVirtualThread);
  }

  /** Starts clients, evenly spread over the overload, that resubmit when the hint tells them to. */
  private CompletableFuture<List<Integer>> startRetryingClients(
      double startSeconds, double seconds) {
    return CompletableFuture.supplyAsync(
        () -> {
          var attemptCounts = new ConcurrentLinkedQueue<Integer>();
          Parallel.runForEach(
              IntStream.range(0, RETRYING_CLIENT_COUNT).boxed().toList(),
              index -> {
                session.sleepUntil(startSeconds + seconds * (index + 0.5) / RETRYING_CLIENT_COUNT);
                attemptCounts.add(retryQuery(startSeconds + seconds));
              });
          return List.copyOf(attemptCounts);
        },
        Thread::startVirtualThread);
  }

  private int retryQuery(double endSeconds) {
    int lateRefusalCount = 0;
    for (int attemptCount = 1; ; attemptCount++) {
      lateRefusalCount += session.readSeconds() > endSeconds ? 1 : 0;
      QueryOutcome outcome =
          session.executeQuery(session.getHomeNode(), session.drawQuery()).outcome();
      if (!(outcome instanceof QueryOutcome.Failed failed)) {
        return attemptCount;
      }
      Matcher hint = RETRY_HINT.matcher(failed.message());
      if (!hint.find() || lateRefusalCount == MAX_LATE_REFUSAL_COUNT) {
        return 0;
      }
      session.sleepUntil(session.readSeconds() + Double.parseDouble(hint.group(1)) / 1000);
    }
  }

  private void printOverload(
      int multiple, List<Session.Execution> executions, double goodput, double settledSeconds) {
    List<Session.Execution> refused =
        executions.stream().filter(Session.Execution::isRefused).toList();
    // The clients are in the home region, so other nodes' refusals include a WAN round trip.
    List<Session.Execution> refusedAtHome =
        refused.stream()
            .filter(execution -> execution.node().equals(session.getHomeNode()))
            .toList();
    List<QueryOutcome.Timing> timings =
        executions.stream().map(Session.Execution::findTiming).filter(Objects::nonNull).toList();
    long timelyCount =
        timings.stream()
            .filter(
                timing -> timing.actualMillis() <= MAX_QUEUE_MILLIS + 2 * timing.estimatedMillis())
            .count();
    System.out.printf(
        "%2dx: goodput %.1f queries/s; %d answered (p99 %.1f s), %d failed; %.1f%% of accepted within the bound;"
            + " %d refused, p50 %.0f ms, p99 %.0f ms (%.0f ms after the first third)%n",
        multiple,
        goodput,
        timings.size(),
        computePercentile(99, timings, QueryOutcome.Timing::actualMillis) / 1000,
        executions.size() - refused.size() - timings.size(),
        100.0 * (double) timelyCount / (executions.size() - refused.size()),
        refused.size(),
        1000 * computePercentile(50, refusedAtHome, Session.Execution::seconds),
        1000 * computePercentile(99, refusedAtHome, Session.Execution::seconds),
        1000
            * computePercentile(
                99,
                refusedAtHome.stream()
                    .filter(execution -> execution.startSeconds() > settledSeconds)
                    .toList(),
                Session.Execution::seconds));
    System.out.println("  causes: " + countErrors(executions));
  }

  /** Counts the error messages, without their names and numbers. */
  static ImmutableMultiset<String> countErrors(List<Session.Execution> executions) {
    return executions.stream()
        .map(Session.Execution::outcome)
        .flatMap(outcome ->
            outcome instanceof QueryOutcome.Failed failed
                ? Stream.of(failed.message())
                : Stream.empty())
        .map(message -> ERROR_DETAILS.matcher(message).replaceAll(""))
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  /**
   * Returns the answers per second in the last two thirds of an interval, once queues have formed.
   */
  static double computeGoodput(
      List<Session.Execution> executions, double startSeconds, double seconds) {
    return (double)
            executions.stream()
                .filter(execution -> execution.findTiming() != null)
                .mapToDouble(execution -> execution.getEndSeconds() - startSeconds)
                .filter(endSeconds -> endSeconds > seconds / 3 && endSeconds <= seconds)
                .count()
        / (seconds * 2 / 3);
  }
}

package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.crosswind.testbed.benchmark.Disturbance;
import io.crosswind.testbed.benchmark.DisturbancePlayer;
import io.crosswind.testbed.process.Parallel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Keeps 200 queries in flight from all nodes on the most used source with a replica, slows its
 * primary four times halfway through, and prints the primary's share of each second's queries.
 */
record HerdingExperiment(Session session) {
  private static final int CLIENT_COUNT = 200;
  private static final int SETTLING_SECONDS = 3;

  void measureShares(int seconds) {
    String source = findMostUsedSource();
    double startSeconds = session.readSeconds();
    List<Session.Execution> executions;
    var slowdown =
        new Disturbance(seconds / 2.0, seconds, new Disturbance.SourceSlowdown(source, 4));
    try (var _ = new DisturbancePlayer(session.getFleet(), List.of(slowdown))) {
      executions =
          session.runClosedLoop(
              session.getFleet().getNodes(), CLIENT_COUNT, seconds, session::drawQuery);
    }
    List<Session.Execution> answered =
        executions.stream().filter(execution -> execution.findTiming() != null).toList();
    int[] primaryCounts = new int[seconds + 1];
    int[] totalCounts = new int[seconds + 1];
    // A report comes from its coordinator, which may be a WAN round trip away.
    var reports = new ConcurrentHashMap<Session.Execution, JsonNode>();
    Parallel.runForEach(
        Lists.partition(answered, 1 + answered.size() / 50),
        group ->
            group.forEach(execution -> reports.put(execution, session.fetchReport(execution))));
    for (Session.Execution execution : answered) {
      int second = Math.min(seconds, (int) (execution.startSeconds() - startSeconds));
      for (JsonNode snapshot : requireNonNull(reports.get(execution)).path("snapshots")) {
        if (snapshot.path("source").asText().equals(source)) {
          totalCounts[second]++;
          primaryCounts[second] += snapshot.path("server").asText().equals(source) ? 1 : 0;
        }
      }
    }
    List<Long> percents =
        IntStream.range(0, seconds)
            .mapToObj(second ->
                Math.round(100.0 * primaryCounts[second] / Math.max(1, totalCounts[second])))
            .toList();
    System.out.printf(
        "%d of %d queries answered, %.0f/s, p50 %.2f s, p99 %.2f s%nshare of %s each second: %s%n",
        answered.size(),
        executions.size(),
        (double) answered.size() / seconds,
        computePercentile(50, answered, Session.Execution::seconds),
        computePercentile(99, answered, Session.Execution::seconds),
        source,
        percents);
    printSpread("before the slowdown", percents.subList(SETTLING_SECONDS, seconds / 2));
    printSpread("from 3 s after it", percents.subList(seconds / 2 + SETTLING_SECONDS, seconds));
  }

  private static void printSpread(String label, List<Long> percents) {
    double median = computePercentile(50, percents, Long::doubleValue);
    System.out.printf(
        "  %s: median %.0f%%, %d of %d seconds within 10 points, largest distance %.0f%n",
        label,
        median,
        percents.stream().filter(percent -> Math.abs(percent - median) <= 10).count(),
        percents.size(),
        computePercentile(100, percents, percent -> Math.abs(percent - median)));
  }

  private String findMostUsedSource() {
    Map<String, Double> millisBySource = new HashMap<>();
    for (Session.Execution execution : session.warmUp(3)) {
      if (execution.findTiming() != null) {
        for (JsonNode stage : session.fetchReport(execution).path("stages")) {
          millisBySource.merge(
              stage.path("site").asText(), stage.path("source_ms").asDouble(), Double::sum);
        }
      }
    }
    return Collections.max(
            session.getWorkload().sources(),
            Comparator.comparingDouble(source -> millisBySource.getOrDefault(source.name(), 0.0)))
        .name();
  }
}

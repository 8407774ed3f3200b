package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.crosswind.testbed.benchmark.Disturbance;
import io.crosswind.testbed.benchmark.DisturbancePlayer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps 200 queries in flight from all nodes, slows the primary of the most used source four times
 * halfway through, and plots which server answered the queries that were submitted in each second.
 */
record HerdingExperiment(Session session, int seconds) {
  private static final int CLIENT_COUNT = 200;
  private static final int SETTLING_SECONDS = 3;

  /** Clients go on for this long after the last measured second, so that the queues stay full. */
  private static final int TAIL_SECONDS = 6;

  void comparePolicies(List<Policy> policies, Path plotFile) throws IOException {
    String source =
        Collections.max(
                session.measureWork(session.warmUp(3)).entrySet(), Map.Entry.comparingByValue())
            .getKey();
    var plot = new SharePlot(seconds, seconds / 2);
    for (Policy policy : policies) {
      policy.applyTo(session);
      measureShares(source, policy, plot);
    }
    plot.writeFile(plotFile);
    System.out.println("plot: " + plotFile);
  }

  private void measureShares(String source, Policy policy, SharePlot plot) {
    double startSeconds = session.readSeconds();
    int stepSecond = seconds / 2;
    List<Session.Execution> executions;
    var slowdown =
        new Disturbance(
            stepSecond, seconds + TAIL_SECONDS, new Disturbance.SourceSlowdown(source, 4));
    try (var _ = new DisturbancePlayer(session.getFleet(), List.of(slowdown))) {
      executions =
          session.runClosedLoop(
              session.getFleet().getNodes(),
              CLIENT_COUNT,
              seconds + TAIL_SECONDS,
              session::drawQuery);
    }
    Map<Session.Execution, JsonNode> reports = session.fetchReports(executions);
    Map<String, List<Long>> percentsByServer = computeShares(reports, source, startSeconds);
    List<Long> percents = percentsByServer.getOrDefault(source, Collections.nCopies(seconds, 0L));
    double p99Seconds = computePercentile(99, reports.keySet(), Session.Execution::seconds);
    double endSeconds = startSeconds + seconds;
    double goodput =
        (double) reports.keySet().stream().filter(each -> each.getEndSeconds() < endSeconds).count()
            / seconds;
    System.out.printf(
        "  %d of %d queries answered, %.1f/s, p50 %.2f s, p99 %.2f s, %.2f switches per query%n"
            + "  share of %s each second: %s%n",
        reports.size(),
        executions.size(),
        goodput,
        computePercentile(50, reports.keySet(), Session.Execution::seconds),
        p99Seconds,
        reports.values().stream()
            .mapToInt(report -> report.path("plan_switches").asInt())
            .average()
            .orElse(0),
        source,
        percents);
    // A query that is submitted shortly before the slowdown is still queued when it begins.
    int firstAffectedSecond =
        (int) (stepSecond - computePercentile(50, reports.keySet(), Session.Execution::seconds));
    printSpread(
        "before the slowdown",
        percents.subList(SETTLING_SECONDS, Math.max(SETTLING_SECONDS, firstAffectedSecond)));
    printSpread("from 3 s after it", percents.subList(stepSecond + SETTLING_SECONDS, seconds));
    plot.addPanel(
        "%s: %.0f queries/s, p99 %.1f s".formatted(policy.getTitle(), goodput, p99Seconds),
        percentsByServer);
  }

  private Map<String, List<Long>> computeShares(
      Map<Session.Execution, JsonNode> reports, String source, double startSeconds) {
    List<TreeMultiset<String>> serversBySecond =
        Stream.generate(TreeMultiset::<String>create).limit(seconds).toList();
    reports.forEach((execution, report) -> {
      int second = (int) (execution.startSeconds() - startSeconds);
      for (JsonNode snapshot : report.path("snapshots")) {
        if (second < seconds && snapshot.path("source").asText().equals(source)) {
          serversBySecond.get(second).add(snapshot.path("server").asText());
        }
      }
    });
    Map<String, List<Long>> percentsByServer = new TreeMap<>();
    for (Multiset<String> usedServers : serversBySecond) {
      for (String name : usedServers.elementSet()) {
        percentsByServer.computeIfAbsent(
            name,
            _ ->
                serversBySecond.stream()
                    .map(each -> Math.round(100.0 * each.count(name) / Math.max(1, each.size())))
                    .toList());
      }
    }
    return percentsByServer;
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
}

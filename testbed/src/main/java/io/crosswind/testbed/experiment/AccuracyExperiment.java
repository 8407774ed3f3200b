package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.testbed.benchmark.EstimateAccuracy;
import io.crosswind.testbed.benchmark.EstimateAccuracy.Sample;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.client.QueryOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;

/** Compares the acknowledged estimates with two simpler predictors on the same queries. */
final class AccuracyExperiment {
  private static final int MEDIAN_WINDOW = 31;
  private static final double RATIO_GAIN = 0.3;

  private final Session session;
  private final Path outputDirectory;
  private final Map<String, List<Double>> millisByTemplate = new HashMap<>();
  private final Map<String, Double> idleMillisByTemplate = new HashMap<>();
  private final Map<String, Double> ratiosBySource = new HashMap<>();

  /** The warm-up gives the simpler predictors their history and each template's idle time. */
  AccuracyExperiment(Session session, Path outputDirectory, List<Session.Execution> warmup) {
    this.session = session;
    this.outputDirectory = outputDirectory;
    for (Session.Execution execution : warmup) {
      QueryOutcome.Timing timing = execution.findTiming();
      if (timing != null) {
        getHistory(execution).add(timing.actualMillis());
      }
    }
    millisByTemplate.forEach(
        (template, history) -> idleMillisByTemplate.put(template, computeRunningMedian(history)));
  }

  /** Runs each template once. The cluster must not have seen any of them. */
  static void measureUnseenTemplates(Session session, Path outputDirectory) throws IOException {
    List<Session.Execution> executions =
        session.getWorkload().createOneQueryPerTemplate(1).stream()
            .filter(query -> session.getWorkload().getTemplate(query.templateName()).weight() > 0)
            .map(query -> session.executeQuery(session.getHomeNode(), query))
            .toList();
    new AccuracyExperiment(session, outputDirectory, List.of()).evaluate("unseen", executions);
  }

  void measureScenario(Scenario scenario, double seconds, double queriesPerHour)
      throws IOException {
    Trace trace = session.generateTrace(scenario, seconds, queriesPerHour);
    evaluate(
        scenario.name().toLowerCase(Locale.ROOT),
        session.runTrace(List.of(session.getHomeNode()), trace));
  }

  private void evaluate(String label, List<Session.Execution> executions) throws IOException {
    List<Sample> estimates = new ArrayList<>();
    List<Sample> medians = new ArrayList<>();
    List<Sample> ratios = new ArrayList<>();
    List<Map<String, Object>> records = new ArrayList<>();
    int coveredCount = 0;
    // A predictor learns from a query only once it has ended.
    var runningQueries = new PriorityQueue<Map.Entry<Double, Runnable>>(Map.Entry.comparingByKey());
    for (Session.Execution execution : executions) {
      QueryOutcome.Timing timing = execution.findTiming();
      if (timing == null) {
        continue;
      }
      while (!runningQueries.isEmpty()
          && runningQueries.element().getKey() < execution.startSeconds()) {
        runningQueries.remove().getValue().run();
      }
      JsonNode report = session.fetchReport(execution);
      records.add(
          Map.of(
              "template", execution.query().templateName(),
              "start_s", execution.startSeconds(),
              "report", report));
      double actualMillis = timing.actualMillis();
      estimates.add(new Sample(timing.estimatedMillis(), actualMillis));
      coveredCount += actualMillis <= report.path("estimated_p90_ms").asDouble() ? 1 : 0;
      Double idleMillis = idleMillisByTemplate.get(execution.query().templateName());
      if (idleMillis != null) {
        List<String> sources = report.path("snapshots").findValuesAsText("source");
        medians.add(new Sample(computeRunningMedian(getHistory(execution)), actualMillis));
        ratios.add(new Sample(idleMillis * computeMeanRatio(sources), actualMillis));
        runningQueries.add(
            Map.entry(
                execution.startSeconds() + execution.seconds(),
                () -> {
                  getHistory(execution).add(actualMillis);
                  sources.forEach(source -> updateRatio(source, actualMillis / idleMillis));
                }));
      }
    }
    new ObjectMapper().writeValue(outputDirectory.resolve(label + ".json").toFile(), records);
    System.out.printf(
        "%s: %d of %d queries succeeded; the p90 bound covered %.1f%%%n",
        label, estimates.size(), executions.size(), 100.0 * coveredCount / estimates.size());
    printAccuracy("Crosswind", estimates);
    printAccuracy("running median per template", medians);
    printAccuracy("one ratio per source", ratios);
  }

  private static void printAccuracy(String predictor, List<Sample> samples) {
    if (!samples.isEmpty()) {
      EstimateAccuracy accuracy = EstimateAccuracy.summarizeSamples(samples);
      System.out.printf(
          "  %-28s median error %.1f%%, p95 ratio %.2f, %d over 10x%n",
          predictor,
          100 * accuracy.medianError(),
          accuracy.p95Ratio(),
          accuracy.tenfoldOverrunCount());
    }
  }

  private List<Double> getHistory(Session.Execution execution) {
    return millisByTemplate.computeIfAbsent(
        execution.query().templateName(), _ -> new ArrayList<>());
  }

  private static double computeRunningMedian(List<Double> history) {
    return computePercentile(
        50,
        history.subList(Math.max(0, history.size() - MEDIAN_WINDOW), history.size()),
        Double::doubleValue);
  }

  private double computeMeanRatio(List<String> sources) {
    return sources.stream()
        .mapToDouble(source -> ratiosBySource.getOrDefault(source, 1.0))
        .average()
        .orElse(1);
  }

  private void updateRatio(String source, double ratio) {
    double previous = ratiosBySource.getOrDefault(source, 1.0);
    ratiosBySource.put(source, previous * Math.pow(ratio / previous, RATIO_GAIN));
  }
}

package io.crosswind.testbed.benchmark;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.google.common.collect.Lists;
import io.crosswind.testbed.benchmark.QueryRecord.Status;
import io.crosswind.testbed.benchmark.Trace.Phase;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Prints benchmark results as text. */
record ReportPrinter(PrintStream output) {
  private static final int MAX_PROBLEM_COUNT = 8;
  private static final double DEFAULT_MAX_QUEUE_SECONDS = 10;

  void printTemplates(RunResult result) {
    output.printf(
        "%n%-30s %5s %8s %8s %8s %6s %8s %9s %9s %9s%n",
        "template",
        "count",
        "p50_ms",
        "max_ms",
        "ideal_ms",
        "ratio",
        "est_err",
        "wan_kB",
        "source_ms",
        "engine_ms");
    QueryRecord.groupByTemplate(result.queries())
        .forEach((template, queries) -> {
          double median = computePercentile(50, queries, QueryRecord::computeScoredSeconds);
          double ideal = computePercentile(50, queries, QueryRecord::idealSeconds);
          output.printf(
              "%-30s %5d %8.0f %8.0f %8.0f %6.1f %7.0f%%%s%n",
              template,
              queries.size(),
              median * 1e3,
              computePercentile(100, queries, QueryRecord::computeScoredSeconds) * 1e3,
              ideal * 1e3,
              median / ideal,
              EstimateAccuracy.evaluateEstimates(queries).medianError() * 100,
              formatUsage(result, template));
        });
    if (!result.usageByTemplate().isEmpty()) {
      output.printf("%-79s%s%n", TraceRunner.IDLE_NAME, formatUsage(result, TraceRunner.IDLE_NAME));
    }
  }

  /** Prints each template's median bounds, and the median of latency divided by the roofline. */
  void printRooflines(RunResult result) {
    output.printf(
        "%n%-30s %10s %8s %8s %8s %8s %8s %8s %8s %6s%n",
        "roofline, ms",
        "round_trip",
        "link",
        "disk",
        "source",
        "node",
        "total",
        "postgres",
        "actual",
        "ratio");
    QueryRecord.groupByTemplate(selectByStatus(result.queries(), Status.CORRECT))
        .forEach((template, queries) -> {
          List<Roofline> rooflines = queries.stream().map(QueryRecord::roofline).toList();
          output.printf(
              "%-30s %10.0f %8.1f %8.1f %8.1f %8.1f %8.0f %8.0f %8.0f %6.1f%n",
              template,
              1e3 * computePercentile(50, rooflines, Roofline::roundTripSeconds),
              1e3 * computePercentile(50, rooflines, Roofline::linkSeconds),
              1e3 * computePercentile(50, rooflines, Roofline::diskSeconds),
              1e3 * computePercentile(50, rooflines, Roofline::sourceSeconds),
              1e3 * computePercentile(50, rooflines, Roofline::nodeSeconds),
              1e3 * computePercentile(50, rooflines, Roofline::computeSeconds),
              1e3 * computePercentile(50, queries, QueryRecord::referenceSeconds),
              1e3 * computePercentile(50, queries, QueryRecord::latencySeconds),
              computePercentile(
                  50,
                  queries,
                  query -> query.latencySeconds() / query.roofline().computeSeconds()));
        });
  }

  private static String formatUsage(RunResult result, String template) {
    ResourceUsage usage = result.usageByTemplate().get(template);
    return usage == null
        ? ""
        : " %9.1f %9.0f %9.0f"
            .formatted(
                usage.wanBytes() / 1e3,
                usage.sourceCpuSeconds() * 1e3,
                usage.engineCpuSeconds() * 1e3);
  }

  void printSummary(RunResult result) {
    List<QueryRecord> queries = result.queries();
    output.printf("%n== %s: %d queries%n", result.formatName(), queries.size());
    queries.stream()
        .filter(query -> query.problem() != null)
        .limit(MAX_PROBLEM_COUNT)
        .forEach(query ->
            output.printf("%s %s: %.300s%n", query.status(), query.template(), query.problem()));
    output.printf(
        "wrong %d, failed %d, refused %d, plan switches %d%n",
        selectByStatus(queries, Status.WRONG).size(),
        selectByStatus(queries, Status.FAILED).size(),
        selectByStatus(queries, Status.REFUSED).size(),
        queries.stream()
            .mapToInt(query -> query.timing() != null ? query.timing().planSwitchCount() : 0)
            .sum());
    ResourceUsage usage = result.usage();
    output.printf(
        "WAN %.1f MB, source CPU %.1f s, engine CPU %.1f s, in %.0f s%n",
        usage.wanBytes() / 1e6,
        usage.sourceCpuSeconds(),
        usage.engineCpuSeconds(),
        usage.elapsedSeconds());
    if (result.estimateAccuracy().sampleCount() > 0) {
      printAccuracy("estimate", result.estimateAccuracy());
      printAccuracy("running median", result.runningMedianAccuracy());
    }
    for (Phase phase : List.of(Phase.BURST, Phase.CLIFF, Phase.RECOVERY)) {
      List<QueryRecord> phaseQueries = selectQueries(queries, query -> query.phase() == phase);
      if (!phaseQueries.isEmpty()) {
        output.printf("%s: %s%n", phase, formatLatency(phaseQueries));
        if (phase == Phase.BURST) {
          formatClasses(phaseQueries).forEach(output::println);
          printOutsideBursts(queries, phaseQueries);
        }
      }
    }
    if (result.scenario() == Scenario.OVERLOAD) {
      printOverload(result);
    }
    output.printf(
        "ideal: p50 %.3f s, p99 %.3f s, p99 slowdown %.2f%n",
        computePercentile(50, queries, QueryRecord::idealSeconds),
        computePercentile(99, queries, QueryRecord::idealSeconds),
        computePercentile(99, queries, QueryRecord::computeIdealSlowdown));
    formatClasses(queries).forEach(output::println);
    printMainNumber(result);
  }

  private void printOutsideBursts(List<QueryRecord> queries, List<QueryRecord> burstQueries) {
    var burstSeconds = new TreeSet<>(Lists.transform(burstQueries, QueryRecord::arrivalSeconds));
    List<QueryRecord> outside =
        selectQueries(
            queries,
            query -> {
              Double lastBurstSeconds = burstSeconds.floor(query.arrivalSeconds());
              return lastBurstSeconds == null
                  || query.arrivalSeconds() - lastBurstSeconds > DEFAULT_MAX_QUEUE_SECONDS;
            });
    output.printf(
        "Over %.0f s after a burst: %s%n", DEFAULT_MAX_QUEUE_SECONDS, formatLatency(outside));
    formatClasses(outside).forEach(output::println);
  }

  /** Returns a table with a line for all queries, for each class, and for first and later runs. */
  static List<String> formatClasses(List<QueryRecord> queries) {
    var groups = new LinkedHashMap<String, List<QueryRecord>>();
    groups.put("all", queries);
    QueryRecord.groupByTemplate(queries)
        .forEach((template, members) -> {
          if (template.contains(".")) {
            groups
                .computeIfAbsent(
                    template.substring(0, template.indexOf('.')), _ -> new ArrayList<>())
                .addAll(members);
          }
        });
    if (queries.stream().anyMatch(QueryRecord::isFirstRun)) {
      groups.put("first run", selectQueries(queries, QueryRecord::isFirstRun));
      groups.put("later run", selectQueries(queries, query -> !query.isFirstRun()));
    }
    var lines = new ArrayList<String>();
    lines.add(
        "class        count  bad   p50_s   p99_s  slowdown_p50   p90    p99  roofline_x est_err");
    groups.forEach((name, members) ->
        lines.add(
            "%-12s %5d %4d %7.3f %7.2f %13.2f %5.2f %6.2f %11.1f %6.0f%%"
                .formatted(
                    name,
                    members.size(),
                    members.size() - selectByStatus(members, Status.CORRECT).size(),
                    computePercentile(50, members, QueryRecord::computeScoredSeconds),
                    computePercentile(99, members, QueryRecord::computeScoredSeconds),
                    computePercentile(50, members, QueryRecord::computeSlowdown),
                    computePercentile(90, members, QueryRecord::computeSlowdown),
                    computePercentile(99, members, QueryRecord::computeSlowdown),
                    computePercentile(
                        50,
                        members,
                        query -> query.computeScoredSeconds() / query.roofline().computeSeconds()),
                    EstimateAccuracy.evaluateEstimates(members).medianError() * 100)));
    return lines;
  }

  /** Prints one line that ends with the p99 slowdown. Overload scores only accepted queries. */
  void printMainNumber(RunResult result) {
    List<QueryRecord> queries =
        selectQueries(
            result.queries(),
            query -> result.scenario() != Scenario.OVERLOAD || query.status() != Status.REFUSED);
    output.printf("%s: %s%n", result.formatName(), formatLatency(queries));
  }

  private void printOverload(RunResult result) {
    List<QueryRecord> queries =
        selectQueries(result.queries(), query -> query.phase() == Phase.OVERLOAD);
    List<QueryRecord> answered = selectByStatus(queries, Status.CORRECT);
    List<QueryRecord> refused = selectByStatus(queries, Status.REFUSED);
    double overloadSeconds = computePercentile(100, queries, QueryRecord::arrivalSeconds);
    long completedCount =
        answered.stream()
            .filter(query -> query.arrivalSeconds() + query.latencySeconds() <= overloadSeconds)
            .count();
    long timelyCount =
        answered.stream()
            .filter(query ->
                query.timing() != null
                    && query.latencySeconds()
                        <= DEFAULT_MAX_QUEUE_SECONDS + 2 * query.timing().estimatedMillis() / 1e3)
            .count();
    output.printf(
        "OVERLOAD: offered %.1f/s, goodput %.1f/s, refusal p99 %.3f s,"
            + " %.1f%% of accepted queries within 10 s plus twice their estimate%n",
        queries.size() / overloadSeconds / result.seeds().size(),
        completedCount / overloadSeconds / result.seeds().size(),
        computePercentile(99, refused, QueryRecord::latencySeconds),
        100.0 * timelyCount / (queries.size() - refused.size()));
  }

  private void printAccuracy(String predictorName, EstimateAccuracy accuracy) {
    output.printf(
        "%s: median error %.1f%%, p95 ratio %.2f, %d of %d more than 10x over%n",
        predictorName,
        accuracy.medianError() * 100,
        accuracy.p95Ratio(),
        accuracy.tenfoldOverrunCount(),
        accuracy.sampleCount());
  }

  private static String formatLatency(List<QueryRecord> queries) {
    return "%d queries, p50 %.3f s, p99 %.3f s, max %.3f s, p99 slowdown %.2f"
        .formatted(
            queries.size(),
            computePercentile(50, queries, QueryRecord::computeScoredSeconds),
            computePercentile(99, queries, QueryRecord::computeScoredSeconds),
            computePercentile(100, queries, QueryRecord::computeScoredSeconds),
            computePercentile(99, queries, QueryRecord::computeSlowdown));
  }

  private static List<QueryRecord> selectByStatus(List<QueryRecord> queries, Status status) {
    return selectQueries(queries, query -> query.status() == status);
  }

  private static List<QueryRecord> selectQueries(
      List<QueryRecord> queries, Predicate<QueryRecord> predicate) {
    return queries.stream().filter(predicate).toList();
  }
}

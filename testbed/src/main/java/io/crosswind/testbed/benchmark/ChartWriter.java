package io.crosswind.testbed.benchmark;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes the CSV files that {@link PlotCommand} draws. */
final class ChartWriter {
  private static final List<Integer> PERCENTS = List.of(10, 25, 50, 75, 90, 95, 98, 99, 100);

  private ChartWriter() {}

  /** Writes the slowdown percentiles, and each template's median and roofline in milliseconds. */
  static void writeCharts(RunResult result, Path outputDirectory) throws IOException {
    List<QueryRecord> accepted =
        result.queries().stream()
            .filter(query -> query.status() != QueryRecord.Status.REFUSED)
            .toList();
    if (accepted.isEmpty()) {
      return;
    }
    var slowdowns = new ChartTable();
    for (int percent : PERCENTS) {
      slowdowns.putValue(
          result.engine(),
          "p" + percent,
          computePercentile(percent, result.queries(), QueryRecord::computeSlowdown));
      slowdowns.putValue(
          "ideal",
          "p" + percent,
          computePercentile(percent, accepted, QueryRecord::computeIdealSlowdown));
    }
    slowdowns.writeFile(outputDirectory.resolve(result.formatName() + "-slowdown.csv"));
    var medians = new ChartTable();
    QueryRecord.groupByTemplate(accepted)
        .forEach((template, queries) -> {
          medians.putValue(
              result.engine(),
              template,
              1e3 * computePercentile(50, queries, QueryRecord::computeScoredSeconds));
          medians.putValue(
              "roofline",
              template,
              1e3 * computePercentile(50, queries, query -> query.roofline().computeSeconds()));
        });
    medians.writeFile(outputDirectory.resolve(result.formatName() + "-templates.csv"));
  }
}

package io.crosswind.testbed.benchmark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import java.util.List;
import java.util.stream.IntStream;

/** Compares the same queries under static plans, adaptive plans and an oracle's plans. */
record AdaptationGain(
    List<QueryRecord> staticQueries,
    List<QueryRecord> adaptiveQueries,
    List<QueryRecord> oracleQueries) {
  private static final double MIN_LONG_QUERY_SECONDS = 1;

  /** The oracle must beat the static plan by this ratio for the best plan to count as changed. */
  private static final double CHANGED_PLAN_RATIO = 1.5;

  AdaptationGain {
    checkArgument(
        listSql(staticQueries).equals(listSql(adaptiveQueries))
            && listSql(staticQueries).equals(listSql(oracleQueries)),
        "the static, adaptive and oracle records must be of the same traces, in the same order");
  }

  String formatSummary() {
    double staticTail = computeSlowdown(99, staticQueries);
    double adaptiveTail = computeSlowdown(99, adaptiveQueries);
    double oracleTail = computeSlowdown(99, oracleQueries);
    List<Double> speedups =
        IntStream.range(0, staticQueries.size())
            .filter(index ->
                getSeconds(staticQueries, index)
                    >= Math.max(
                        MIN_LONG_QUERY_SECONDS,
                        CHANGED_PLAN_RATIO * getSeconds(oracleQueries, index)))
            .mapToObj(
                index -> getSeconds(staticQueries, index) / getSeconds(adaptiveQueries, index))
            .toList();
    return formatSlowdowns("static", staticQueries)
        + formatSlowdowns("adaptive", adaptiveQueries)
        + formatSlowdowns("oracle", oracleQueries)
        + ("%d queries; at p99, adaptive is %.2fx the oracle and takes %.0f%% of its gain%n"
                + "%d of a second or more have a better plan: adaptive is %.2fx faster at the median%n")
            .formatted(
                staticQueries.size(),
                adaptiveTail / oracleTail,
                100 * (staticTail - adaptiveTail) / (staticTail - oracleTail),
                speedups.size(),
                computePercentile(50, speedups, Double::doubleValue));
  }

  private static String formatSlowdowns(String label, List<QueryRecord> queries) {
    return "%-8s slowdown p50 %.2f, p90 %.2f, p95 %.2f, p99 %.2f%n"
        .formatted(
            label,
            computeSlowdown(50, queries),
            computeSlowdown(90, queries),
            computeSlowdown(95, queries),
            computeSlowdown(99, queries));
  }

  private static double computeSlowdown(int percentile, List<QueryRecord> queries) {
    return computePercentile(percentile, queries, QueryRecord::computeSlowdown);
  }

  private static double getSeconds(List<QueryRecord> queries, int index) {
    return queries.get(index).computeScoredSeconds();
  }

  private static List<String> listSql(List<QueryRecord> queries) {
    return queries.stream().map(QueryRecord::sql).toList();
  }
}

package io.crosswind.testbed.switching;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import java.io.IOException;
import java.net.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The counters of plan reviews, switches and abandoned work, summed over a fleet's nodes. */
public record AdaptationMetrics(Map<String, Double> valuesBySeries) {
  private static final String REVIEW_BUCKET = "crosswind_plan_review_seconds_bucket{le=\"";
  private static final String SWITCH_KIND = "crosswind_plan_switch_kinds_total{kind=\"";

  /** Reads no node that requires a login. */
  public static AdaptationMetrics readMetrics(Fleet fleet) throws IOException {
    Map<String, Double> values = new TreeMap<>();
    for (CrosswindNode node : fleet.getNodes()) {
      if (node.isRunning() && node.getHttpUri().getScheme().equals("http")) {
        var connection =
            node.getHttpUri().resolve("/metrics").toURL().openConnection(Proxy.NO_PROXY);
        try (var body = connection.getInputStream()) {
          new String(body.readAllBytes(), UTF_8)
              .lines()
              .filter(
                  line -> line.startsWith("crosswind_plan_") || line.startsWith("crosswind_stage_"))
              .forEach(line -> {
                int split = line.lastIndexOf(' ');
                values.merge(
                    line.substring(0, split), Double.valueOf(line.substring(split)), Double::sum);
              });
        }
      }
    }
    return new AdaptationMetrics(values);
  }

  /** Prints what has been counted since {@code start}, unless the engine has no such counters. */
  public void printIncrease(AdaptationMetrics start) {
    if (valuesBySeries.isEmpty()) {
      return;
    }
    Map<String, Double> increases = new TreeMap<>(valuesBySeries);
    increases.replaceAll((series, value) -> value - start.valuesBySeries.getOrDefault(series, 0.0));
    Map<String, Long> switchCounts = new TreeMap<>();
    selectSeries(increases, SWITCH_KIND)
        .forEach((kind, count) -> switchCounts.put(kind, Math.round(count)));
    System.out.printf(
        "switches %s; abandoned %.2f%% of bytes, %.2f%% of source time%n",
        switchCounts,
        computeAbandonedPercent(increases, "crosswind_stage_sent_bytes_total"),
        computeAbandonedPercent(increases, "crosswind_stage_source_seconds_total"));
    double reviewCount = increases.getOrDefault("crosswind_plan_review_seconds_count", 0.0);
    if (reviewCount > 0) {
      Map<String, Double> buckets = selectSeries(increases, REVIEW_BUCKET);
      System.out.printf(
          "%.0f reviews: mean %.2f ms, p99 under %.1f ms%n",
          reviewCount,
          1e3 * increases.getOrDefault("crosswind_plan_review_seconds_sum", 0.0) / reviewCount,
          1e3 * findUpperBound(buckets, 0.99 * reviewCount));
    }
  }

  /** Returns the values of the series that start with {@code prefix}, by their one label. */
  private static Map<String, Double> selectSeries(Map<String, Double> values, String prefix) {
    Map<String, Double> valuesByLabel = new HashMap<>();
    values.forEach((series, value) -> {
      if (series.startsWith(prefix)) {
        valuesByLabel.put(series.substring(prefix.length(), series.lastIndexOf('"')), value);
      }
    });
    return valuesByLabel;
  }

  private static double findUpperBound(Map<String, Double> cumulativeCounts, double rank) {
    return cumulativeCounts.entrySet().stream()
        .filter(bucket -> bucket.getValue() >= rank)
        .mapToDouble(bucket -> Double.parseDouble(bucket.getKey().replace("Inf", "Infinity")))
        .min()
        .orElseThrow();
  }

  private static double computeAbandonedPercent(Map<String, Double> values, String name) {
    double abandoned = values.getOrDefault(name + "{use=\"abandoned\"}", 0.0);
    double used = values.getOrDefault(name + "{use=\"used\"}", 0.0);
    return abandoned == 0 ? 0 : 100 * abandoned / (abandoned + used);
  }
}

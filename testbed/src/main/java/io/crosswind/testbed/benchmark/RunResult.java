package io.crosswind.testbed.benchmark;

import com.google.common.base.Joiner;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The record of one engine in one scenario, as it is stored in JSON.
 *
 * @param seeds the seeds of the traces whose queries are pooled here
 * @param runningMedianAccuracy the accuracy of a per-template running median, for comparison
 */
record RunResult(
    int formatVersion,
    String engine,
    Scenario scenario,
    List<Long> seeds,
    TraceGenerator.Parameters parameters,
    ResourceUsage usage,
    Map<String, ResourceUsage> usageByTemplate,
    EstimateAccuracy estimateAccuracy,
    EstimateAccuracy runningMedianAccuracy,
    List<QueryRecord> queries) {
  static final int FORMAT_VERSION = 2;

  String formatName() {
    return "%s-%s-seed%s"
        .formatted(engine, scenario.name().toLowerCase(Locale.ROOT), Joiner.on('+').join(seeds));
  }
}

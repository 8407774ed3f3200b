package io.crosswind.testbed.benchmark;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.crosswind.testbed.client.QueryOutcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One measured and checked query.
 *
 * @param isFirstRun whether the engine had never been sent a query of this shape
 * @param referenceSeconds its time on the idle reference; 0 for a refused query, which is not run
 *     there
 * @param idealSeconds {@code referenceSeconds} plus one round trip to the farthest region it needs
 * @param problem the error message or the difference from the reference's answer
 */
record QueryRecord(
    String template,
    Trace.Phase phase,
    boolean isFirstRun,
    double arrivalSeconds,
    Status status,
    double latencySeconds,
    double referenceSeconds,
    double idealSeconds,
    Roofline roofline,
    QueryOutcome.@Nullable Timing timing,
    @Nullable String problem,
    String sql) {
  enum Status {
    CORRECT,
    WRONG,
    REFUSED,
    FAILED
  }

  static Map<String, List<QueryRecord>> groupByTemplate(List<QueryRecord> queries) {
    return queries.stream().collect(groupingBy(QueryRecord::template, TreeMap::new, toList()));
  }

  /** Returns the latency, or the timeout for a query without a correct answer. */
  double computeScoredSeconds() {
    return status == Status.CORRECT ? latencySeconds : Slowdown.TIMEOUT_SECONDS;
  }

  double computeSlowdown() {
    return Slowdown.computeSlowdown(computeScoredSeconds(), referenceSeconds);
  }

  double computeIdealSlowdown() {
    return Slowdown.computeSlowdown(idealSeconds, referenceSeconds);
  }
}

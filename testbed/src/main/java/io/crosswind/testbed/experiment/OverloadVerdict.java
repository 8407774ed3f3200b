package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.client.QueryOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The criteria that one cell of {@link OverloadCommand} has violated. */
final class OverloadVerdict {
  private static final double MAX_LATE_FRACTION = 0.01;
  private static final double MAX_MEDIAN_ESTIMATE_ERROR = 0.3;

  /** A cluster must not meet the latency bound by refusing nearly everything. */
  private static final double MIN_GOODPUT_FRACTION = 0.5;

  private final List<String> violations = new ArrayList<>();

  /** Returns whether an accepted query failed, or exceeded the bound as its client timed it. */
  static boolean isLate(Session.Execution execution) {
    QueryOutcome.Timing timing = execution.findTiming();
    return timing == null
        ? !execution.isRefused()
        : 1000 * execution.seconds()
            > OverloadExperiment.MAX_QUEUE_MILLIS + 2 * timing.estimatedMillis();
  }

  static List<QueryOutcome.Timing> listTimings(List<Session.Execution> executions) {
    return executions.stream().map(Session.Execution::findTiming).filter(Objects::nonNull).toList();
  }

  static double computeMedianEstimateError(List<Session.Execution> executions) {
    return computePercentile(
        50,
        listTimings(executions),
        timing -> Math.abs(timing.estimatedMillis() / timing.actualMillis() - 1));
  }

  OverloadVerdict checkOverload(List<Session.Execution> executions, double goodputFraction) {
    List<Session.Execution> accepted =
        executions.stream().filter(execution -> !execution.isRefused()).toList();
    checkCondition(
        executions.stream()
            .filter(Session.Execution::isRefused)
            .allMatch(refusal ->
                OverloadExperiment.RETRY_HINT.matcher(refusal.outcome().toString()).find()),
        "a refusal has no retry hint");
    checkCondition(listTimings(accepted).size() == accepted.size(), "an accepted query failed");
    checkCondition(
        (double) accepted.stream().filter(OverloadVerdict::isLate).count()
            <= MAX_LATE_FRACTION * accepted.size(),
        "over 1% of the accepted queries were late");
    return checkCondition(
        goodputFraction >= MIN_GOODPUT_FRACTION, "goodput is below half of the capacity");
  }

  OverloadVerdict checkAllAnswered(List<Session.Execution> executions, String phase) {
    return checkCondition(
        listTimings(executions).size() == executions.size(),
        "a query was refused or failed " + phase);
  }

  OverloadVerdict checkEstimates(List<Session.Execution> executions) {
    return checkCondition(
        computeMedianEstimateError(executions) < MAX_MEDIAN_ESTIMATE_ERROR,
        "the median estimate error is 30% or more");
  }

  OverloadVerdict checkCondition(boolean isMet, String violation) {
    if (!isMet) {
      violations.add(violation);
    }
    return this;
  }

  boolean hasPassed() {
    return violations.isEmpty();
  }

  @Override
  public String toString() {
    return hasPassed() ? "PASS" : "FAIL (" + String.join("; ", violations) + ")";
  }
}

package io.crosswind.planner.cost;

import java.util.Map;

/**
 * The predicted remainder of a plan. Times are in seconds from now.
 *
 * @param seconds the median time until the last row reaches the coordinator
 * @param queueSeconds the part of {@code seconds} spent behind other queries
 * @param objectiveSeconds what the optimizer minimizes: {@code seconds} with the tail weighted in,
 *     plus the delay that the plan imposes on other queries
 */
public record Prediction(
    double seconds,
    double p90Seconds,
    double queueSeconds,
    double objectiveSeconds,
    Map<Long, StagePrediction> stages) {
  /** {@code transferSeconds} is the longest transfer of the stage's output after it finishes. */
  public record StagePrediction(
      double startSeconds, double queueSeconds, double executionSeconds, double transferSeconds) {
    public double computeFinishSeconds() {
      return startSeconds + queueSeconds + executionSeconds;
    }
  }
}

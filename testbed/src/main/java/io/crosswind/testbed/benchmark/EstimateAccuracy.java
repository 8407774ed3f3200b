package io.crosswind.testbed.benchmark;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.crosswind.testbed.client.QueryOutcome;
import java.util.ArrayList;
import java.util.List;

/**
 * How well predicted times matched the actual times that the engine reported.
 *
 * @param medianError median of {@code abs(predicted - actual) / actual}
 * @param p95Ratio 95th percentile of the larger of the two times divided by the smaller
 * @param tenfoldOverrunCount queries that took more than 10 times their prediction
 */
public record EstimateAccuracy(
    int sampleCount, double medianError, double p95Ratio, long tenfoldOverrunCount) {
  private static final int RUNNING_MEDIAN_WINDOW = 31;

  /** One prediction and its outcome. */
  public record Sample(double predictedMillis, double actualMillis) {
    double computeOverrun() {
      return Math.max(1, actualMillis) / Math.max(1, predictedMillis);
    }
  }

  /** Evaluates the engine's own estimates. */
  static EstimateAccuracy evaluateEstimates(List<QueryRecord> records) {
    var samples = new ArrayList<Sample>();
    for (QueryRecord query : records) {
      QueryOutcome.Timing timing = query.timing();
      if (timing != null) {
        samples.add(new Sample(timing.estimatedMillis(), timing.actualMillis()));
      }
    }
    return summarizeSamples(samples);
  }

  /** Evaluates a predictor that returns the median of its template's 31 previous actual times. */
  static EstimateAccuracy evaluateRunningMedian(List<Execution> warmup, List<QueryRecord> records) {
    ListMultimap<String, Double> history = ArrayListMultimap.create();
    for (Execution execution : warmup) {
      if (execution.outcome() instanceof QueryOutcome.Succeeded(_, QueryOutcome.Timing timing)
          && timing != null) {
        history.put(execution.arrival().query().templateName(), timing.actualMillis());
      }
    }
    var samples = new ArrayList<Sample>();
    for (QueryRecord query : records) {
      QueryOutcome.Timing timing = query.timing();
      if (timing != null) {
        List<Double> times = history.get(query.template());
        if (!times.isEmpty()) {
          List<Double> window =
              times.subList(Math.max(0, times.size() - RUNNING_MEDIAN_WINDOW), times.size());
          samples.add(
              new Sample(
                  computePercentile(50, window, Double::doubleValue), timing.actualMillis()));
        }
        times.add(timing.actualMillis());
      }
    }
    return summarizeSamples(samples);
  }

  public static EstimateAccuracy summarizeSamples(List<Sample> samples) {
    return new EstimateAccuracy(
        samples.size(),
        computePercentile(50, samples, sample -> Math.abs(1 / sample.computeOverrun() - 1)),
        computePercentile(
            95, samples, sample -> Math.max(sample.computeOverrun(), 1 / sample.computeOverrun())),
        samples.stream().filter(sample -> sample.computeOverrun() > 10).count());
  }
}

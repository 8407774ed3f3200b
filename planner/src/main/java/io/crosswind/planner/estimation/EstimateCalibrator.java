package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Turns a plan's prediction into the estimate of the whole query. It adds the commit that rows wait
 * for, and multiplies by the median error of recent predictions of a similar length that were made
 * at a similar concurrency. That covers the coordinator's own work and queues, which no model has.
 */
public final class EstimateCalibrator {
  /** An older query is waiting for its sources, and adds little to the coordinator's queue. */
  private static final double RECENT_SECONDS = 5;

  /** Levels of concurrency begin at this many recent unfinished queries, and at its powers. */
  private static final int LEVEL_RATIO = 5;

  /**
   * The levels from this one on share their samples, and keep them only while the burst lasts. The
   * next burst has other queries and another size. See journal/cost-burst-estimates.md.
   */
  private static final int BURST_LEVEL = 2;

  /** A burst's first queries to finish are its fastest, so a window must span most of one. */
  private static final int WINDOW_SAMPLE_COUNT = 101;

  /** The number of samples at which half of the observed error is applied. */
  private static final double PRIOR_SAMPLE_COUNT = 3;

  /**
   * At the lowest level. A larger error is that of one query's stages, and says nothing about
   * another's.
   */
  private static final double MAX_CORRECTION_SECONDS = 2;

  private static final double PRIOR_P90_RATIO = 1.15;
  private static final double MIN_MODEL_SECONDS = 0.003;

  /** {@code lengthExponent} is the binary exponent of the predicted seconds. */
  private record Bucket(int concurrencyLevel, int lengthExponent) {}

  private final Map<Bucket, SampleWindow> logErrorsByBucket = new HashMap<>();
  private final SampleWindow commitSeconds = new SampleWindow(9);
  private final SequencedMap<QueryEstimate, Double> startSecondsByQuery = new LinkedHashMap<>();
  private double lastBurstSeconds;
  private boolean hasCommitted;
  private int deferredQueryCount;

  /**
   * Adds {@code countChange} to the queries that wait for admission. No concurrency level includes
   * them, so no sample is taken while there are any.
   */
  public void addDeferredQueries(int countChange) {
    deferredQueryCount += countChange;
  }

  /** The first commit loads classes and opens files, so its time is not typical. */
  public void recordCommit(double seconds) {
    if (hasCommitted && deferredQueryCount == 0 && computeConcurrencyLevel() == 0) {
      commitSeconds.addSample(seconds);
    }
    hasCommitted = true;
  }

  /** Records that the query with {@code estimate} was accepted. */
  public void recordStart(double nowSeconds, QueryEstimate estimate) {
    startSecondsByQuery.put(estimate, nowSeconds);
  }

  /** A stored result ends with a copy that takes about as long as a commit. */
  public QueryEstimate estimateQuery(
      double nowSeconds, Prediction prediction, double elapsedSeconds, boolean isStored) {
    while (!startSecondsByQuery.isEmpty()
        && nowSeconds - startSecondsByQuery.firstEntry().getValue() > RECENT_SECONDS) {
      startSecondsByQuery.pollFirstEntry();
    }
    double commit = commitSeconds.computeQuantile(0.5, 0);
    double modelSeconds =
        Math.max(prediction.seconds(), commit) + (isStored ? commit : 0) + MIN_MODEL_SECONDS;
    int concurrencyLevel = computeConcurrencyLevel();
    if (concurrencyLevel >= BURST_LEVEL) {
      if (nowSeconds - lastBurstSeconds > RECENT_SECONDS) {
        logErrorsByBucket.keySet().removeIf(bucket -> bucket.concurrencyLevel() == BURST_LEVEL);
      }
      lastBurstSeconds = nowSeconds;
    }
    SampleWindow logErrors = getLogErrors(concurrencyLevel, modelSeconds);
    double weight = logErrors.getSampleCount() / (logErrors.getSampleCount() + PRIOR_SAMPLE_COUNT);
    double maxCorrectionSeconds = MAX_CORRECTION_SECONDS * Math.pow(LEVEL_RATIO, concurrencyLevel);
    double seconds =
        Math.clamp(
            modelSeconds * Math.exp(weight * logErrors.computeQuantile(0.5, 0)),
            modelSeconds - maxCorrectionSeconds,
            modelSeconds + maxCorrectionSeconds);
    double priorP90Seconds =
        PRIOR_P90_RATIO * (modelSeconds + prediction.p90Seconds() - prediction.seconds());
    double p90Seconds =
        Math.max(
            seconds,
            weight * modelSeconds * Math.exp(logErrors.computeQuantile(0.9, 0))
                + (1 - weight) * priorP90Seconds);
    return new QueryEstimate(
        elapsedSeconds + seconds,
        elapsedSeconds + p90Seconds,
        elapsedSeconds,
        modelSeconds,
        concurrencyLevel);
  }

  public void recordQuery(QueryEstimate estimate, double actualSeconds) {
    startSecondsByQuery.remove(estimate);
    // Otherwise a burst that began after this query delayed it.
    if (deferredQueryCount == 0
        && (estimate.concurrencyLevel() > 0 || computeConcurrencyLevel() == 0)) {
      double remainingSeconds = Math.max(1e-4, actualSeconds - estimate.elapsedSeconds());
      getLogErrors(estimate.concurrencyLevel(), estimate.modelSeconds())
          .addSample(Math.log(remainingSeconds / estimate.modelSeconds()));
    }
  }

  private SampleWindow getLogErrors(int concurrencyLevel, double modelSeconds) {
    return logErrorsByBucket.computeIfAbsent(
        new Bucket(Math.min(concurrencyLevel, BURST_LEVEL), Math.getExponent(modelSeconds)),
        _ -> new SampleWindow(WINDOW_SAMPLE_COUNT));
  }

  private int computeConcurrencyLevel() {
    return (int) (Math.log(Math.max(1, startSecondsByQuery.size())) / Math.log(LEVEL_RATIO));
  }
}

package io.crosswind.planner.estimation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns a plan's prediction into the estimate of the whole query, and corrects what the three
 * models leave out: the commit that rows wait for, the coordinator's overhead, and each plan
 * shape's remaining bias. The p90 bound is conformal: it scales the models' spread by the 90th
 * percentile of recent errors.
 *
 * <p>Overhead and errors are kept apart for each level of concurrency. Otherwise one burst would
 * replace the whole history, and inflate the estimates of the queries after it.
 */
public final class EstimateCalibrator {
  private static final int MAX_PLAN_SHAPE_COUNT = 10_000;
  private static final double DEFAULT_OVERHEAD_SECONDS = 0.003;
  private static final double MIN_LOG_SPREAD = 0.08;

  /** The number of samples at which half of a shape's observed bias is applied. */
  private static final double BIAS_PRIOR_WEIGHT = 2;

  /** The number of recent unfinished queries from which each level above the lowest begins. */
  private static final int[] LEVEL_QUERY_COUNTS = {6, 24, 96, 384};

  /** An older query is waiting for its sources, and adds little to the coordinator's queue. */
  private static final double RECENT_SECONDS = 5;

  private static final int MIN_SAMPLE_COUNT = 10;

  /** Below the median, because the relative error of an overestimate has no bound. */
  private static final double BURST_QUANTILE = 0.35;

  /**
   * The history of one level of concurrency. A burst delays a long plan more than a short one, but
   * not in proportion, so {@code burstFactors} are times over the square root of the prediction.
   */
  private record Level(SampleWindow commitSeconds, SampleWindow burstFactors, SampleWindow scores) {
    /** A burst's first queries to finish are its fastest, so its window must span a whole one. */
    static Level create() {
      return new Level(new SampleWindow(9), new SampleWindow(301), new SampleWindow(200));
    }
  }

  private final List<Level> levels =
      Stream.generate(Level::create).limit(LEVEL_QUERY_COUNTS.length + 1).toList();
  private final SampleWindow overheadSeconds = new SampleWindow(41);
  private final SequencedMap<QueryEstimate, Double> startSecondsByQuery = new LinkedHashMap<>();
  private final Cache<Long, SampleWindow> logErrorsByShape =
      Caffeine.newBuilder().maximumSize(MAX_PLAN_SHAPE_COUNT).executor(Runnable::run).build();

  private boolean hasCommitted;

  /** The first commit loads classes and opens files, so its time is not typical. */
  public void recordCommit(double seconds) {
    if (hasCommitted) {
      levels.get(findLevelIndex()).commitSeconds().addSample(seconds);
    }
    hasCommitted = true;
  }

  /** Records that the query with {@code estimate} was accepted. */
  public void recordStart(double nowSeconds, QueryEstimate estimate) {
    startSecondsByQuery.put(estimate, nowSeconds);
  }

  /** A stored result is copied to a second node, which takes about as long as a commit. */
  public QueryEstimate estimateQuery(
      double nowSeconds,
      Plan plan,
      Prediction prediction,
      double elapsedSeconds,
      boolean isStored) {
    while (!startSecondsByQuery.isEmpty()
        && nowSeconds - startSecondsByQuery.firstEntry().getValue() > RECENT_SECONDS) {
      startSecondsByQuery.pollFirstEntry();
    }
    int levelIndex = findLevelIndex();
    Level level = levels.get(levelIndex);
    long planShape = computePlanShape(plan) + (isStored ? 1 : 0);
    double commit =
        level
            .commitSeconds()
            .computeQuantile(0.5, levels.getFirst().commitSeconds().computeQuantile(0.5, 0));
    double modelSeconds = Math.max(prediction.seconds(), commit) + (isStored ? commit : 0) + 1e-3;
    double remainingSeconds = modelSeconds + getBaseOverheadSeconds();
    SampleWindow logErrors = logErrorsByShape.getIfPresent(planShape);
    double logSpread =
        Math.log1p(Math.max(0, prediction.p90Seconds() - prediction.seconds()) / remainingSeconds);
    if (logErrors != null) {
      double weight = logErrors.getSampleCount() / (logErrors.getSampleCount() + BIAS_PRIOR_WEIGHT);
      double median = logErrors.computeQuantile(0.5, 0);
      remainingSeconds *= Math.exp(weight * median);
      logSpread += weight / 2 * (logErrors.computeQuantile(0.9, 0) - median - logSpread);
    }
    if (levelIndex > 0) {
      // Without a history, the wait for analysis and planning indicates that of the later steps.
      remainingSeconds =
          level.burstFactors().getSampleCount() < MIN_SAMPLE_COUNT
              ? remainingSeconds + elapsedSeconds
              : Math.max(
                  modelSeconds,
                  Math.sqrt(modelSeconds)
                      * level.burstFactors().computeQuantile(BURST_QUANTILE, 0));
    }
    logSpread += MIN_LOG_SPREAD;
    double score =
        level.scores().getSampleCount() < MIN_SAMPLE_COUNT
            ? 1.5
            : Math.max(0, level.scores().computeQuantile(0.9, 1));
    return new QueryEstimate(
        elapsedSeconds + remainingSeconds,
        elapsedSeconds + remainingSeconds * Math.exp(Math.min(3, score * logSpread)),
        planShape,
        elapsedSeconds,
        modelSeconds,
        logSpread,
        levelIndex);
  }

  public void recordQuery(QueryEstimate estimate, double actualSeconds) {
    double remainingSeconds = Math.max(1e-4, actualSeconds - estimate.elapsedSeconds());
    startSecondsByQuery.remove(estimate);
    Level level = levels.get(estimate.concurrencyLevel());
    level
        .scores()
        .addSample(
            Math.log(remainingSeconds / (estimate.seconds() - estimate.elapsedSeconds()))
                / estimate.logSpread());
    if (estimate.concurrencyLevel() > 0) {
      level.burstFactors().addSample(remainingSeconds / Math.sqrt(estimate.modelSeconds()));
    } else if (findLevelIndex() == 0) { // Otherwise a burst that began after this query delayed it.
      overheadSeconds.addSample(remainingSeconds - estimate.modelSeconds());
      logErrorsByShape
          .get(estimate.planShape(), _ -> new SampleWindow(15))
          .addSample(
              Math.log(remainingSeconds / (estimate.modelSeconds() + getBaseOverheadSeconds())));
    }
  }

  private int findLevelIndex() {
    return (int)
        IntStream.of(LEVEL_QUERY_COUNTS)
            .filter(count -> startSecondsByQuery.size() >= count)
            .count();
  }

  private double getBaseOverheadSeconds() {
    return Math.clamp(overheadSeconds.computeQuantile(0.5, DEFAULT_OVERHEAD_SECONDS), 0, 0.05);
  }

  /** Hashes the set of stage shapes, so that the partitions and chunks that run do not matter. */
  private static long computePlanShape(Plan plan) {
    return 2 * plan.stages().stream().mapToLong(stage -> stage.work().shape()).distinct().sum();
  }
}

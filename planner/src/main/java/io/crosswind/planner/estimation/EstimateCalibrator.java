package io.crosswind.planner.estimation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.plan.Plan;

/**
 * Turns a plan's prediction into the estimate of the whole query, and corrects what the three
 * models leave out: the commit that rows wait for, the coordinator's overhead, and each plan
 * shape's remaining bias. The p90 bound is conformal: it scales the models' spread by the 90th
 * percentile of recent errors.
 */
public final class EstimateCalibrator {
  private static final int MAX_PLAN_SHAPE_COUNT = 10_000;
  private static final double DEFAULT_OVERHEAD_SECONDS = 0.003;
  private static final double MIN_LOG_SPREAD = 0.08;

  /** The number of samples at which half of a shape's observed bias is applied. */
  private static final double BIAS_PRIOR_WEIGHT = 2;

  private final SampleWindow commitSeconds = new SampleWindow(9);
  private final SampleWindow overheadSeconds = new SampleWindow(101);
  private final SampleWindow scores = new SampleWindow(200);
  private final Cache<Long, SampleWindow> logErrorsByShape =
      Caffeine.newBuilder().maximumSize(MAX_PLAN_SHAPE_COUNT).executor(Runnable::run).build();

  public void recordCommit(double seconds) {
    commitSeconds.addSample(seconds);
  }

  /** A stored result is copied to a second node, which takes about as long as a commit. */
  public QueryEstimate estimateQuery(
      Plan plan, Prediction prediction, double elapsedSeconds, boolean isStored) {
    long planShape = computePlanShape(plan) + (isStored ? 1 : 0);
    double commit = commitSeconds.computeQuantile(0.5, 0);
    double modelSeconds = Math.max(prediction.seconds(), commit) + (isStored ? commit : 0) + 1e-3;
    double remainingSeconds = modelSeconds + getOverheadSeconds();
    SampleWindow logErrors = logErrorsByShape.getIfPresent(planShape);
    double logSpread =
        Math.log1p(Math.max(0, prediction.p90Seconds() - prediction.seconds()) / remainingSeconds);
    if (logErrors != null) {
      double weight = logErrors.getSampleCount() / (logErrors.getSampleCount() + BIAS_PRIOR_WEIGHT);
      double median = logErrors.computeQuantile(0.5, 0);
      remainingSeconds *= Math.exp(weight * median);
      logSpread += weight / 2 * (logErrors.computeQuantile(0.9, 0) - median - logSpread);
    }
    logSpread += MIN_LOG_SPREAD;
    double score = scores.getSampleCount() < 10 ? 1.5 : Math.max(0, scores.computeQuantile(0.9, 1));
    return new QueryEstimate(
        elapsedSeconds + remainingSeconds,
        elapsedSeconds + remainingSeconds * Math.exp(Math.min(3, score * logSpread)),
        planShape,
        elapsedSeconds,
        modelSeconds,
        logSpread);
  }

  public void recordQuery(QueryEstimate estimate, double actualSeconds) {
    double remainingSeconds = Math.max(1e-4, actualSeconds - estimate.elapsedSeconds());
    logErrorsByShape
        .get(estimate.planShape(), _ -> new SampleWindow(15))
        .addSample(Math.log(remainingSeconds / (estimate.modelSeconds() + getOverheadSeconds())));
    overheadSeconds.addSample(remainingSeconds - estimate.modelSeconds());
    scores.addSample(
        Math.log(remainingSeconds / (estimate.seconds() - estimate.elapsedSeconds()))
            / estimate.logSpread());
  }

  private double getOverheadSeconds() {
    return Math.clamp(overheadSeconds.computeQuantile(0.5, DEFAULT_OVERHEAD_SECONDS), 0, 0.05);
  }

  /** Hashes the set of stage shapes, so that the partitions and chunks that run do not matter. */
  private static long computePlanShape(Plan plan) {
    return 2 * plan.stages().stream().mapToLong(stage -> stage.work().shape()).distinct().sum();
  }
}

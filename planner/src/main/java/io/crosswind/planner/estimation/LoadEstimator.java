package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.LoadState;

/**
 * Estimates the load of one server from gap probes and from the residuals of finished stages.
 *
 * <p>A probe next to {@code n} of our stages and {@code b} other processes on {@code c} cores is
 * {@code max(1, (b + n + 1) / c)} times slower than its CPU time. Subtracting {@code n / c} leaves
 * the background load, so our own stages are not counted twice. Because {@code b >= 0}, each probe
 * also shows that {@code c >= (n + 1) / slowdown}.
 */
public final class LoadEstimator {
  private static final double VARIANCE_PER_SECOND = 0.003;
  private static final double PROBE_LOG_DEVIATION = 0.14;
  private static final double MAX_LOG_DEVIATION = 0.7;

  /**
   * Slowdown that probes do not confirm fades, so that a server which plans avoid is tried again.
   */
  private static final double RESIDUAL_HALF_LIFE_SECONDS = 15;

  /** Smaller residuals are more likely errors of the work model than contention. */
  private static final double MIN_LOG_RESIDUAL = Math.log(1.6);

  /**
   * Stage times are divided by the work factor before the work model learns them, so an unbounded
   * factor would let one absurd estimate corrupt every shape at the server.
   */
  private static final double MAX_LOG_RESIDUAL = Math.log(16);

  private static final double MAX_LOG_SPEEDUP = Math.log(1.5);
  private static final double MAX_LOG_SPEED_FACTOR = Math.log(3);
  private static final double MAX_SLOWDOWN = 200;
  private static final double MAX_UNLOADED_SLOWDOWN = 1.5;
  private static final double SPEED_LEARNING_RATE = 0.01;

  private final StepFilter logSlowdown = new StepFilter(0, VARIANCE_PER_SECOND);
  private final StepFilter logResidual = new StepFilter(0, VARIANCE_PER_SECOND);
  private final SampleWindow coreCountBounds = new SampleWindow(32);
  private final double minCoreCount;
  private double logSpeedFactor;
  private double residualSeconds;
  private double probeSeconds = Double.NEGATIVE_INFINITY;
  private long changeCount;
  private boolean isCoreCountConfirmed;

  /** {@code minCoreCount} is the core count if it is known, and otherwise 1. */
  public LoadEstimator(double minCoreCount) {
    this.minCoreCount = minCoreCount;
    logResidual.reset(0, 0, 0.01);
  }

  /**
   * Records a probe and returns whether it confirms a step.
   *
   * @param slowdown the probe's elapsed time divided by its CPU time
   * @param ownStageCount the mean number of our processes that were runnable during the probe
   */
  public boolean recordProbe(double nowSeconds, double slowdown, double ownStageCount) {
    probeSeconds = nowSeconds;
    double priorSlowdown = Math.exp(logSlowdown.getMean());
    double coreCountBound = (ownStageCount + 1) / slowdown;
    // Beside background load the bound is far below the core count, and would displace better ones.
    if (ownStageCount >= getCoreCount() - 0.5
        && (priorSlowdown < MAX_UNLOADED_SLOWDOWN || coreCountBound > getCoreCount())) {
      isCoreCountConfirmed = coreCountBound < getCoreCount() + 0.7;
      coreCountBounds.addSample(coreCountBound);
    }
    double ownSlowdown = ownStageCount / getCoreCount();
    double backgroundSlowdown = Math.clamp(slowdown - ownSlowdown, 1, MAX_SLOWDOWN);
    // A deviation relative to the sample alone would give the high samples more weight.
    double deviation =
        PROBE_LOG_DEVIATION
            * (1
                + (slowdown < MAX_UNLOADED_SLOWDOWN ? 0 : ownSlowdown)
                    / Math.sqrt(priorSlowdown * backgroundSlowdown));
    boolean isStep =
        logSlowdown.addSample(nowSeconds, Math.log(backgroundSlowdown), deviation, true);
    if (isStep) {
      // The stages that were slow before the probe are now explained by CPU contention.
      logResidual.reset(nowSeconds, 0, 0.01);
      changeCount++;
    }
    return isStep;
  }

  /**
   * Records how a stage's time differed from its expected work under the probed CPU contention.
   *
   * @param logRatio the logarithm of actual over predicted time, with the work factor included
   */
  public void recordResidual(double nowSeconds, double logRatio, double deviation) {
    double appliedLogResidual = getLogResidual(nowSeconds);
    double decayedMean = logResidual.getMean() * computeResidualDecay(nowSeconds);
    if (Math.abs(decayedMean - logResidual.getMean()) > 0.1) {
      logResidual.reset(nowSeconds, decayedMean, logResidual.getVariance(nowSeconds));
    }
    residualSeconds = nowSeconds;
    double sample = Math.clamp(logRatio + appliedLogResidual, -MAX_LOG_SPEEDUP, MAX_LOG_RESIDUAL);
    if (logResidual.addSample(nowSeconds, sample, deviation, false)) {
      changeCount++;
    }
    logSpeedFactor =
        Math.clamp(
            logSpeedFactor
                + SPEED_LEARNING_RATE * (Math.clamp(sample, -0.5, 0.5) - 0.1 * logSpeedFactor),
            -MAX_LOG_SPEED_FACTOR,
            MAX_LOG_SPEED_FACTOR);
  }

  public LoadState getState(double nowSeconds, int slotCount, Backlog backlog) {
    double coreCount = getCoreCount();
    double slowdown = Math.exp(logSlowdown.getMean());
    // A slowdown of 1 says only that a core was free; the background is then taken to be idle.
    double backgroundProcessCount =
        slowdown > 1.15 ? slowdown * coreCount - 1 : Math.max(0, slowdown - 1);
    return new LoadState(
        coreCount,
        backgroundProcessCount,
        Math.exp(logSpeedFactor + getLogResidual(nowSeconds)),
        slotCount,
        backlog,
        Math.min(MAX_LOG_DEVIATION, Math.sqrt(logSlowdown.getVariance(nowSeconds))));
  }

  /** Returns the slowdown of a single stage that CPU contention and recent residuals explain. */
  public double getSlowdown(double nowSeconds) {
    return Math.exp(logSlowdown.getMean() + getLogResidual(nowSeconds));
  }

  /**
   * Returns how many stages may run at once: enough to fill the cores, and to notice if there are
   * more than estimated, but fewer while the server's own traffic needs them.
   */
  public int chooseSlotLimit(double nowSeconds) {
    return (int)
        (getSlowdown(nowSeconds) > MAX_UNLOADED_SLOWDOWN
            ? getCoreCount() + 2
            : 2 * getCoreCount() + 2);
  }

  /** Returns whether a probe beside {@code ownStageCount} stages could raise the core count. */
  boolean mayHaveMoreCores(double ownStageCount) {
    return !isCoreCountConfirmed
        && ownStageCount > getCoreCount() + 0.5
        && Math.exp(logSlowdown.getMean()) < MAX_UNLOADED_SLOWDOWN;
  }

  public double getProbeAgeSeconds(double nowSeconds) {
    return nowSeconds - probeSeconds;
  }

  public boolean isStepSuspected() {
    return logSlowdown.isStepSuspected();
  }

  public long getChangeCount() {
    return changeCount;
  }

  private double getCoreCount() {
    return coreCountBounds.getSampleCount() < 2
        ? minCoreCount
        : Math.max(minCoreCount, Math.floor(coreCountBounds.computeQuantile(0.75, 1) + 0.3));
  }

  private double getLogResidual(double nowSeconds) {
    double mean = logResidual.getMean() * computeResidualDecay(nowSeconds);
    return mean < MIN_LOG_RESIDUAL ? 0 : mean;
  }

  private double computeResidualDecay(double nowSeconds) {
    return Math.pow(0.5, Math.max(0, nowSeconds - residualSeconds) / RESIDUAL_HALF_LIFE_SECONDS);
  }
}

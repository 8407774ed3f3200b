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
  /** Activity samples find most steps between two gap probes, and so only the rest count. */
  private static final double MEAN_EPISODE_SECONDS = 120;

  /** One probe shows a step, while one slow stage more likely had more work than expected. */
  private static final double PROBE_OUTLIER_LIKELIHOOD = 1e-6;

  private static final double STAGE_OUTLIER_LIKELIHOOD = 0.02;
  private static final double PROBE_LOG_DEVIATION = 0.14;
  private static final double MAX_LOG_DEVIATION = 0.7;

  /**
   * Slowdown that probes do not confirm fades, so that a server which plans avoid is tried again.
   */
  private static final double RESIDUAL_EPISODE_SECONDS = 20;

  /** Smaller residuals are more likely errors of the work model than contention. */
  private static final double MIN_LOG_RESIDUAL = Math.log(1.6);

  /**
   * Stage times are divided by the work factor before the work model learns them, so an unbounded
   * factor would let one absurd estimate corrupt every shape at the server.
   */
  private static final double MAX_RESIDUAL = 16;

  private static final double MAX_SPEEDUP = 1.5;
  private static final double MAX_LOG_SPEED_FACTOR = Math.log(3);
  private static final double MAX_SLOWDOWN = 200;
  public static final double MAX_UNLOADED_SLOWDOWN = 1.5;
  private static final double SPEED_LEARNING_RATE = 0.01;
  private static final int CORE_SAMPLE_COUNT = 32;

  private final StateFilter probedSlowdown =
      new StateFilter(1 / MAX_SPEEDUP, 1, MAX_SLOWDOWN, MEAN_EPISODE_SECONDS);
  private final StateFilter residual =
      new StateFilter(1 / MAX_SPEEDUP, 1, MAX_RESIDUAL, RESIDUAL_EPISODE_SECONDS);
  private SampleWindow coreCountBounds = new SampleWindow(CORE_SAMPLE_COUNT);
  private final double minCoreCount;
  private double logSpeedFactor;
  private double lastSlowdown = 1;
  private boolean isCoreCountConfirmed;
  private boolean wasCoreCountContradicted;
  private boolean hasBusySessions = true;

  /** {@code minCoreCount} is the core count if it is known, and otherwise 1. */
  public LoadEstimator(double minCoreCount) {
    this.minCoreCount = minCoreCount;
  }

  /**
   * Records a probe and returns whether it confirms a step.
   *
   * @param slowdown the probe's elapsed time divided by its CPU time
   * @param ownStageCount the mean number of our processes that were runnable during the probe
   */
  public boolean recordProbe(double nowSeconds, double slowdown, double ownStageCount) {
    double priorSlowdown = lastSlowdown;
    double coreCountBound = (ownStageCount + 1) / slowdown;
    // Statements that use no core, such as stopped ones, have made the count too high.
    boolean contradictsCoreCount =
        !hasBusySessions
            && ownStageCount >= 1
            && slowdown > MAX_UNLOADED_SLOWDOWN
            && getCoreCount() > minCoreCount
            && coreCountBound < 0.7 * getCoreCount();
    if (contradictsCoreCount && wasCoreCountContradicted) {
      coreCountBounds = new SampleWindow(CORE_SAMPLE_COUNT);
      isCoreCountConfirmed = false;
      // The wrong count has made our own stages look like background load.
      probedSlowdown.addStepHint(nowSeconds, 1);
    }
    wasCoreCountContradicted = contradictsCoreCount;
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
    long changeCount = probedSlowdown.getChangeCount();
    probedSlowdown.addSample(nowSeconds, backgroundSlowdown, deviation, PROBE_OUTLIER_LIKELIHOOD);
    lastSlowdown = Math.max(1, probedSlowdown.getValue(nowSeconds));
    boolean isStep = probedSlowdown.getChangeCount() != changeCount;
    if (isStep) {
      // The stages that were slow before the probe are now explained by CPU contention.
      residual.addStepHint(nowSeconds, 1);
    }
    return isStep;
  }

  /** Without other sessions, a probe that our stages delay shows that there are no more cores. */
  void setHasBusySessions(boolean hasSessions) {
    hasBusySessions = hasSessions;
  }

  /**
   * Records how a stage's time differed from its expected work under the probed CPU contention.
   *
   * @param logRatio the logarithm of actual over predicted time, with the work factor included
   */
  public void recordResidual(double nowSeconds, double logRatio, double deviation) {
    double sample =
        Math.clamp(
            logRatio + getLogResidual(nowSeconds), -Math.log(MAX_SPEEDUP), Math.log(MAX_RESIDUAL));
    residual.addSample(nowSeconds, Math.exp(sample), deviation, STAGE_OUTLIER_LIKELIHOOD);
    logSpeedFactor =
        Math.clamp(
            logSpeedFactor
                + SPEED_LEARNING_RATE * (Math.clamp(sample, -0.5, 0.5) - 0.1 * logSpeedFactor),
            -MAX_LOG_SPEED_FACTOR,
            MAX_LOG_SPEED_FACTOR);
  }

  public LoadState getState(double nowSeconds, int slotCount, Backlog backlog) {
    double coreCount = getCoreCount();
    double slowdown = lastSlowdown;
    // A slowdown of 1 says only that a core was free; the background is then taken to be idle.
    double backgroundProcessCount =
        slowdown > 1.15 ? slowdown * coreCount - 1 : Math.max(0, slowdown - 1);
    return new LoadState(
        coreCount,
        backgroundProcessCount,
        Math.exp(logSpeedFactor + getLogResidual(nowSeconds)),
        slotCount,
        backlog,
        Math.min(MAX_LOG_DEVIATION, probedSlowdown.getLogDeviation(nowSeconds)));
  }

  /** Returns the slowdown of a single stage that CPU contention and recent residuals explain. */
  public double getSlowdown(double nowSeconds) {
    return lastSlowdown * Math.exp(getLogResidual(nowSeconds));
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
        && lastSlowdown < MAX_UNLOADED_SLOWDOWN;
  }

  public double getProbeAgeSeconds(double nowSeconds) {
    return probedSlowdown.getAgeSeconds(nowSeconds);
  }

  public long getChangeCount() {
    return probedSlowdown.getChangeCount() + residual.getChangeCount();
  }

  private double getCoreCount() {
    return coreCountBounds.getSampleCount() < 2
        ? minCoreCount
        : Math.max(minCoreCount, Math.floor(coreCountBounds.computeQuantile(0.75, 1) + 0.3));
  }

  private double getLogResidual(double nowSeconds) {
    double logValue = Math.log(residual.getValue(nowSeconds));
    return logValue < MIN_LOG_RESIDUAL ? 0 : logValue;
  }
}

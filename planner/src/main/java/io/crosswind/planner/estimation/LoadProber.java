package io.crosswind.planner.estimation;

/**
 * Decides when to probe a server, within a budget of its CPU time.
 *
 * <p>A gap probe measures contention but needs several scheduler time slices, so the budget allows
 * one only every few seconds. An activity sample, which counts other sessions' running statements,
 * is cheap but inexact. Activity samples run often, and a change in their count triggers a gap
 * probe.
 */
public final class LoadProber {
  /** What to run at the server. */
  public enum ProbeKind {
    NONE,
    ACTIVITY,
    GAP
  }

  /** The CPU time of one gap probe. */
  public static final double GAP_PROBE_SECONDS = 0.012;

  private static final double CPU_BUDGET_FRACTION = 0.005;

  /** The part of the budget that only a change of the activity may spend. */
  private static final int RESERVED_PROBE_COUNT = 2;

  private static final double ACTIVITY_INTERVAL_SECONDS = 0.5;

  /** The interval while a long stage runs, which a switch can still move away from new load. */
  private static final double LONG_STAGE_ACTIVITY_INTERVAL_SECONDS = 0.15;

  private static final double GAP_INTERVAL_SECONDS = 4;

  /**
   * A server without a stage for this long is probed rarely, unless an activity sample shows a
   * change.
   */
  private static final double UNUSED_SECONDS = 60;

  private static final double UNUSED_GAP_INTERVAL_SECONDS = 20;

  private final LoadEstimator load;
  private final TokenBucket budget = new TokenBucket(5 * GAP_PROBE_SECONDS);
  private double lastProbeSeconds = Double.NEGATIVE_INFINITY;
  private double lastUseSeconds = Double.NEGATIVE_INFINITY;
  private double explainedBusyCount;
  private int previousBusyCount;
  private boolean isGapProbeRequested;
  private boolean hasActivityChanged;
  private boolean hasUnconfirmedChange;
  private long activityChangeCount;
  private boolean hasLongStage;

  /** When the last probe found the explained count, and when the next one did not. */
  private double lastUnchangedSeconds = Double.NEGATIVE_INFINITY;

  private double firstChangedSeconds = Double.POSITIVE_INFINITY;

  public LoadProber(LoadEstimator load) {
    this.load = load;
  }

  /** {@code minIntervalSeconds} is the interval that keeps probes within the link's budget. */
  public ProbeKind chooseProbe(double nowSeconds, double minIntervalSeconds) {
    double balance = budget.refillTokens(nowSeconds, CPU_BUDGET_FRACTION);
    double idleSeconds = nowSeconds - lastProbeSeconds;
    ProbeKind kind = ProbeKind.NONE;
    if (idleSeconds >= minIntervalSeconds) {
      // The first probe of a step may have begun before it, and one sample can be a third off.
      boolean isRepeatDue =
          hasUnconfirmedChange
              && load.getProbeAgeSeconds(nowSeconds) >= ACTIVITY_INTERVAL_SECONDS
              && balance >= 2 * GAP_PROBE_SECONDS;
      boolean isUnused = nowSeconds - lastUseSeconds > UNUSED_SECONDS;
      boolean isDue =
          load.getProbeAgeSeconds(nowSeconds)
              >= (isUnused ? UNUSED_GAP_INTERVAL_SECONDS : GAP_INTERVAL_SECONDS);
      double minBalance =
          hasActivityChanged ? GAP_PROBE_SECONDS : (1 + RESERVED_PROBE_COUNT) * GAP_PROBE_SECONDS;
      if (isRepeatDue
          || ((hasActivityChanged || isDue || isGapProbeRequested) && balance >= minBalance)) {
        kind = ProbeKind.GAP;
      } else if (idleSeconds
          >= (hasLongStage ? LONG_STAGE_ACTIVITY_INTERVAL_SECONDS : ACTIVITY_INTERVAL_SECONDS)) {
        kind = ProbeKind.ACTIVITY;
      }
    }
    recordProbeStart(nowSeconds, kind);
    return kind;
  }

  /** Counts a probe whose result this prober will get, as one of another database of the server. */
  public void recordProbeStart(double nowSeconds, ProbeKind kind) {
    if (kind == ProbeKind.GAP) {
      isGapProbeRequested = false;
      hasActivityChanged = false;
      hasUnconfirmedChange = false;
      // Each new database probes once, which must not leave the others in debt.
      budget.spendTokens(
          Math.min(GAP_PROBE_SECONDS, budget.refillTokens(nowSeconds, CPU_BUDGET_FRACTION)));
    }
    lastProbeSeconds = kind == ProbeKind.NONE ? lastProbeSeconds : nowSeconds;
  }

  /** Records the number of other sessions that a probe of either kind found busy. */
  void recordBusyCount(ProbeKind kind, int busyCount) {
    boolean isChanged = Math.abs(computeLogChange(busyCount)) > Math.log(1.3);
    activityChangeCount += isChanged ? 1 : 0;
    if (isChanged && kind == ProbeKind.ACTIVITY) {
      firstChangedSeconds = Math.min(firstChangedSeconds, lastProbeSeconds);
    } else {
      lastUnchangedSeconds = lastProbeSeconds;
      firstChangedSeconds = Double.POSITIVE_INFINITY;
    }
    if (kind == ProbeKind.GAP) {
      hasUnconfirmedChange = Math.abs(computeLogChange(busyCount)) > Math.log(1.9);
      explainedBusyCount = busyCount;
    } else {
      // Short transactions make single counts noisy: a small change must be seen twice.
      double change = computeLogChange(busyCount);
      double previousChange = computeLogChange(previousBusyCount);
      hasActivityChanged |=
          Math.abs(change) > Math.log(2.9)
              || (change * previousChange > 0
                  && Math.min(Math.abs(change), Math.abs(previousChange)) > Math.log(1.3));
    }
    previousBusyCount = busyCount;
  }

  /** Delays the first gap probe, because another database of the server has had one. */
  public void exhaustBudget(double nowSeconds) {
    budget.spendTokens(budget.refillTokens(nowSeconds, CPU_BUDGET_FRACTION));
  }

  /** Returns whether the count of busy sessions has changed since the last gap probe. */
  public boolean hasActivityChanged() {
    return hasActivityChanged;
  }

  /** Returns the busy sessions at the last gap probe. */
  double getExplainedBusyCount() {
    return explainedBusyCount;
  }

  /** Counts the probes whose number of busy sessions differed from that at the last gap probe. */
  long getActivityChangeCount() {
    return activityChangeCount;
  }

  /** Returns when the step that the running gap probe finds has most likely happened. */
  double estimateStepSeconds() {
    return (lastUnchangedSeconds + Math.min(firstChangedSeconds, lastProbeSeconds)) / 2;
  }

  void setHasLongStage(boolean isLongStageRunning) {
    hasLongStage = isLongStageRunning;
  }

  void recordUse(double nowSeconds) {
    lastUseSeconds = nowSeconds;
  }

  /** Asks for a gap probe as soon as the budget allows, because a stage was unexpectedly slow. */
  public void requestGapProbe() {
    isGapProbeRequested = true;
  }

  private double computeLogChange(int busyCount) {
    return Math.log((busyCount + 1) / (explainedBusyCount + 1));
  }
}

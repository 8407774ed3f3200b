package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;

/**
 * Limits the source work that a node's hedges waste to a fraction of what its queries need. A hedge
 * may start while the balance is positive, and is refunded what it did not waste. Thread-safe.
 */
public final class HedgeBudget {
  private static final double WASTE_FRACTION = 0.01;
  private static final double MAX_BALANCE_SECONDS = 2;
  private static final double MAX_OVERDRAFT_SECONDS = 10;
  private static final double MIN_STALL_SECONDS = 10;

  private double balanceSeconds = MAX_BALANCE_SECONDS;

  /** Credits a share of the work that a query's first plan needs at the sources. */
  void recordPlan(Plan plan) {
    double idleSeconds = 0;
    for (Stage stage : plan.stages()) {
      idleSeconds += stage.site() instanceof Site.Server ? stage.work().expected().cpuSeconds() : 0;
    }
    refundWork(WASTE_FRACTION * idleSeconds);
  }

  /**
   * A query that has run for {@code elapsedSeconds}, far beyond its work, may overdraw the balance.
   */
  synchronized boolean tryChargeWork(double idleSeconds, double elapsedSeconds) {
    boolean isStalled = elapsedSeconds > 2 * idleSeconds + MIN_STALL_SECONDS;
    if (balanceSeconds <= (isStalled ? -MAX_OVERDRAFT_SECONDS : 0)) {
      return false;
    }
    balanceSeconds -= idleSeconds;
    return true;
  }

  synchronized void refundWork(double idleSeconds) {
    balanceSeconds = Math.min(MAX_BALANCE_SECONDS, balanceSeconds + idleSeconds);
  }
}

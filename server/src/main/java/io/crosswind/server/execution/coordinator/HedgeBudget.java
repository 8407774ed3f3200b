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

  private double balanceSeconds = MAX_BALANCE_SECONDS;

  /** Credits a share of the work that a query's first plan needs at the sources. */
  void recordPlan(Plan plan) {
    double idleSeconds = 0;
    for (Stage stage : plan.stages()) {
      idleSeconds +=
          stage.site() instanceof Site.Server ? stage.work().expected().idleSeconds() : 0;
    }
    refundWork(WASTE_FRACTION * idleSeconds);
  }

  synchronized boolean tryChargeWork(double idleSeconds) {
    if (balanceSeconds <= 0) {
      return false;
    }
    balanceSeconds -= idleSeconds;
    return true;
  }

  synchronized void refundWork(double idleSeconds) {
    balanceSeconds = Math.min(MAX_BALANCE_SECONDS, balanceSeconds + idleSeconds);
  }
}

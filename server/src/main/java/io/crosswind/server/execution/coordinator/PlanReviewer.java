package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Plan;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Gives an execution's {@link Replanner} its clock, its observations and a core. Not thread-safe.
 */
final class PlanReviewer {
  private static final Timer REVIEW_TIME =
      Timer.builder("crosswind.plan.review")
          .description("Time to review a running plan, with the search for a better one")
          .publishPercentileHistogram()
          .register(Metrics.globalRegistry);

  private final PlannedQuery query;
  private final StageGraph graph;
  private final CoordinatorServices services;
  private final Replanner replanner;
  private final long startNanos = System.nanoTime();

  PlanReviewer(PlannedQuery query, StageGraph graph, CoordinatorServices services) {
    this.query = query;
    this.graph = graph;
    this.services = services;
    replanner =
        new Replanner(query.planSpace(), query.random(), query.request().options().forceSwitches());
  }

  void expectRemainder(Prediction prediction) {
    replanner.expectRemainder(prediction, getElapsedSeconds());
  }

  void observeStage(StageEntry entry) {
    replanner.observeStage(entry.stage, entry.getReportedProgress());
  }

  /** Returns the switch to make at this safe point. Costs a few comparisons unless one is due. */
  Optional<PlanSwitch> findSwitch(Plan plan) {
    if (!query.allowsSwitches(services.config().get().planner())
        || !replanner.isReviewDue(services.telemetry().getChangeCount(), getElapsedSeconds())) {
      return Optional.empty();
    }
    return query.request().options().forceSwitches()
        ? reviewPlan(plan)
        : PlanningGate.tryRunReview(() -> reviewPlan(plan));
  }

  private Optional<PlanSwitch> reviewPlan(Plan plan) {
    long nowNanos = System.nanoTime();
    try {
      return replanner.reviewPlan(
          plan,
          graph.getProgress(nowNanos),
          services.admission().getPlanningModel(services.config().get().planner()),
          getElapsedSeconds());
    } catch (QueryException noPlan) {
      // No new plan exists while a source is unreachable, but the running one may not need it
      // again.
      return Optional.empty();
    } finally {
      REVIEW_TIME.record(System.nanoTime() - nowNanos, TimeUnit.NANOSECONDS);
    }
  }

  private double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}

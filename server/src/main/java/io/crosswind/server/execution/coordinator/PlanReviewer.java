package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.ForcedRace;
import io.crosswind.planner.adaptive.FormRacer;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.server.execution.coordinator.PlanningGate.ReviewPurpose;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an execution's {@link Replanner} its clock, its observations and a core. Not thread-safe.
 */
final class PlanReviewer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlanReviewer.class);
  private static final Timer REVIEW_TIME =
      Timer.builder("crosswind.plan.review")
          .description("Time to review a running plan, with the search for a better one")
          .publishPercentileHistogram()
          .register(Metrics.globalRegistry);

  /**
   * A query that only waits for a slot is reviewed this rarely. Late binding moves it between
   * copies, and reviews of hundreds of queued queries took half of an overloaded node's CPU.
   */
  private static final double QUEUED_REVIEW_INTERVAL_SECONDS = 4;

  /** While this node's threads wait for a core, that explains an overrun for this long. */
  private static final double MAX_STARVATION_SECONDS = 5;

  private static final int MAX_FORCED_RACE_COUNT = 2;

  private final PlannedQuery query;
  private final StageGraph graph;
  private final RunningPlan runningPlan;
  private final HedgeRace hedgeRace;
  private final CoordinatorServices services;
  private final Replanner replanner;
  private final FormRacer formRacer;
  private final long startNanos = System.nanoTime();
  private double nextQueuedReviewSeconds;
  private boolean hasFailedSearch;
  private int forcedRaceCount;

  PlanReviewer(
      PlannedQuery query,
      StageGraph graph,
      RunningPlan runningPlan,
      HedgeRace hedgeRace,
      CoordinatorServices services) {
    this.runningPlan = runningPlan;
    this.hedgeRace = hedgeRace;
    this.query = query;
    this.graph = graph;
    this.services = services;
    replanner =
        new Replanner(query.planSpace(), query.random(), query.request().options().forceSwitches());
    formRacer = new FormRacer(query.planSpace());
  }

  void expectRemainder(Prediction prediction) {
    replanner.getSchedule().expectRemainder(prediction, getElapsedSeconds());
  }

  void observeStage(StageEntry entry) {
    replanner.getSchedule().observeStage(entry.stage, entry.getReportedProgress());
  }

  /**
   * Returns a task that teaches the work model what the stages have shown, unless the plan was
   * forced. Unless {@code isRequired}, it is skipped while planning needs the cores.
   */
  Runnable prepareLearning(boolean isRequired) {
    Plan plan = runningPlan.getPlan();
    ExecutionProgress progress = graph.getProgress(System.nanoTime());
    PlannerOptions options = query.request().options();
    return () -> {
      try {
        if (!options.assumedConditions().isEmpty()) {
          query
              .planSpace()
              .measureWork(plan, services.telemetry().getCostModel(), progress, () -> 0)
              .forEach(PlannedQuery.getPrivateWorkModel(query.request(), services)::recordSample);
        }
        if (!options.allowsLearning()) {
          return;
        }
        Supplier<Optional<List<WorkModel.Sample>>> measurement =
            () ->
                Optional.of(
                    query
                        .planSpace()
                        .measureWork(
                            plan,
                            services.telemetry().getCostModel(),
                            progress,
                            isRequired ? () -> 0 : query.random()));
        (isRequired
                ? measurement.get()
                : PlanningGate.tryRunReview(ReviewPurpose.LEARNING, measurement))
            .ifPresent(services.telemetry()::recordWork);
      } catch (QueryException noPlan) {
        // A source has become unreachable, and its stages' times would mislead anyway.
      }
    };
  }

  /**
   * Returns the switch to make at this safe point. It may start a hedge instead. Costs a few
   * comparisons unless a review is due.
   */
  Optional<PlanSwitch> findSwitch() {
    if (hasFailedSearch
        || !replanner
            .getSchedule()
            .isReviewDue(query.getChangeCount(services), getElapsedSeconds())) {
      return Optional.empty();
    }
    if (query.request().options().forceSwitches()) {
      return reviewPlan();
    }
    // On saturated cores every query is late, and a switch only adds transfers.
    if (services.admission().hasSaturatedNode() && !replanner.getSchedule().hasRowViolation()) {
      return Optional.empty();
    }
    return getElapsedSeconds() < nextQueuedReviewSeconds && isOnlyQueued()
        ? Optional.empty()
        : PlanningGate.tryRunReview(
            replanner.getSchedule().hasRowViolation()
                ? ReviewPurpose.ROW_VIOLATION
                : ReviewPurpose.TIMING,
            this::reviewPlan);
  }

  /** Returns whether a stage waits for a slot at a server, and no stage runs. */
  private boolean isOnlyQueued() {
    boolean hasQueuedStage = false;
    for (StageEntry entry : graph.listPlanStages()) {
      StageProgress.State state = entry.getReportedProgress().state();
      if (state == StageProgress.State.RUNNING) {
        return false;
      }
      hasQueuedStage |=
          state == StageProgress.State.QUEUED && entry.stage.site() instanceof Site.Server;
    }
    return hasQueuedStage;
  }

  private Optional<PlanSwitch> reviewPlan() {
    long nowNanos = System.nanoTime();
    nextQueuedReviewSeconds =
        isOnlyQueued() ? getElapsedSeconds() + QUEUED_REVIEW_INTERVAL_SECONDS : 0;
    ExecutionProgress progress = graph.getProgress(nowNanos);
    CostModel costModel = PlannedQuery.getCostModel(query.request(), services);
    if (runningPlan.hasFixedShape()) {
      replanner.pinStages(runningPlan.getPinnedStageIds());
    }
    Optional<PlanSwitch> planSwitch = searchPlans(progress, costModel);

    REVIEW_TIME.record(System.nanoTime() - nowNanos, TimeUnit.NANOSECONDS);
    return planSwitch;
  }

  private Optional<PlanSwitch> searchPlans(ExecutionProgress progress, CostModel costModel) {
    try {
      Plan plan = runningPlan.getPlan();
      if (tryStartForcedRace(progress, costModel)) {
        return Optional.empty();
      }
      Optional<PlanSwitch> planSwitch =
          replanner
              .reviewPlan(plan, progress, costModel, getElapsedSeconds(), hedgeRace::tryStart)
              .filter(
                  found -> !runningPlan.hasFixedShape() || runningPlan.allowsMove(found.plan()));
      if (planSwitch.isEmpty()
          && !hedgeRace.isRunning()
          && (getElapsedSeconds() > MAX_STARVATION_SECONDS
              || !services.telemetry().isCpuSaturated())) {
        formRacer.reviewStatements(
            plan,
            runningPlan.hasFixedShape(),
            progress,
            costModel,
            getElapsedSeconds(),
            hedgeRace::tryStart);
      }
      return planSwitch;
    } catch (QueryException noPlan) {
      // No new plan exists while a source is unreachable, but the running one may not need it
      // again.
      return Optional.empty();
    } catch (RuntimeException failure) {
      // A race that has begun may be half dispatched, and a forced plan is there to show defects.
      if (hedgeRace.isRunning() || query.request().options().isTestPlan()) {
        throw failure;
      }
      LOGGER.error("the search for another plan failed; the query keeps its plan", failure);
      hasFailedSearch = true;
      return Optional.empty();
    }
  }

  private boolean tryStartForcedRace(ExecutionProgress progress, CostModel costModel) {
    return query.request().options().isForced(ForcedMechanism.RACES)
        && forcedRaceCount++ < MAX_FORCED_RACE_COUNT
        && ForcedRace.drawRace(
                query.planSpace(),
                runningPlan.getPlan(),
                runningPlan.hasFixedShape(),
                progress,
                costModel,
                query.random())
            .filter(hedgeRace::tryStart)
            .isPresent();
  }

  private double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}

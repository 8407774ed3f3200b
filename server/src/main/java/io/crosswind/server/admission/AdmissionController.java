package io.crosswind.server.admission;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.server.config.HerdRemedy;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.config.PlannerConfig;
import io.crosswind.server.telemetry.Telemetry;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Decides, from the wait at the resources that a plan needs, whether a query is acknowledged. */
public final class AdmissionController {
  private static final double MIN_RETRY_SECONDS = 0.5;
  private static final double MAX_RETRY_SECONDS = 60;

  private final Telemetry telemetry;
  private final Supplier<LimitsConfig> limits;
  private final UserLedger ledger = new UserLedger();
  private final RefusalCache refusals;
  private final StaleCostModel staleModel;
  private final CoordinatorLoad coordinatorLoad;

  public AdmissionController(Telemetry telemetry, Supplier<LimitsConfig> limits) {
    this(telemetry, limits, System::nanoTime);
  }

  AdmissionController(Telemetry telemetry, Supplier<LimitsConfig> limits, LongSupplier nanoClock) {
    this.telemetry = telemetry;
    this.limits = limits;
    staleModel = new StaleCostModel(telemetry);
    refusals = new RefusalCache(nanoClock);
    coordinatorLoad = new CoordinatorLoad(nanoClock, telemetry::isCpuSaturated);
  }

  /** Returns the model by which plans are chosen and reviewed. */
  public CostModel getPlanningModel(PlannerConfig config) {
    return config.herdRemedies().contains(HerdRemedy.LIVE_BACKLOG)
        ? telemetry.getCostModel()
        : staleModel.getModel();
  }

  /** Analyzes or plans {@code sql}, unless it can be refused without that work. */
  public <T> T prepareQuery(String user, String sql, Supplier<T> preparation) {
    int queryCount = ledger.getQueryCount();
    int userQueryCount = ledger.getQueryCount(user);
    if (coordinatorLoad.isOverloaded(queryCount, userQueryCount, getMaxQueueSeconds())) {
      throw createRefusal(
          "this node is overloaded: it has %d unfinished queries, %d of them of user \"%s\""
              .formatted(queryCount, userQueryCount, user),
          getMaxQueueSeconds() / 2);
    }
    refusals
        .findRefusal(user, sql)
        .ifPresent(refusal -> {
          throw createRefusal(refusal.message(), refusal.drainSeconds());
        });
    return coordinatorLoad.runPreparation(preparation);
  }

  /** Returns the query's reservation, or throws a refusal with SQLSTATE 53000. */
  public Reservation admitQuery(String user, String sql, Plan plan) {
    refusals.recordPlan(user, sql, plan);
    double maxQueueSeconds = getMaxQueueSeconds();
    ClusterCostModel model = telemetry.getCostModel();
    WaitPredictor.Wait wait =
        new WaitPredictor(model, ledger, user, maxQueueSeconds).findLongestWait(plan).orElse(null);
    if (wait != null && wait.seconds() > maxQueueSeconds) {
      String message =
          "%s is overloaded: the predicted wait is %.0f ms, and max_queue_ms is %.0f"
              .formatted(
                  wait.resource().formatName(), wait.seconds() * 1000, maxQueueSeconds * 1000);
      double drainSeconds = wait.seconds() - maxQueueSeconds / 2;
      refusals.recordRefusal(user, sql, wait, maxQueueSeconds, message, drainSeconds);
      throw createRefusal(message, drainSeconds);
    }
    return createReservation(user, plan, model.getCoordinatorNode());
  }

  /** Charges a query that is already acknowledged, and therefore never refuses it. */
  public Reservation reserveQuery(String user, Plan plan) {
    return createReservation(user, plan, telemetry.getCostModel().getCoordinatorNode());
  }

  private Reservation createReservation(String user, Plan plan, String coordinatorNode) {
    var reservation =
        new Reservation(
            telemetry, ledger, user, coordinatorNode, coordinatorLoad::recordCompletion);
    reservation.updatePlan(plan);
    return reservation;
  }

  private double getMaxQueueSeconds() {
    return (double) limits.get().maxQueueMs() / 1000;
  }

  /**
   * The hint is spread over one to three times {@code drainSeconds}, so that retries do not herd.
   */
  private static QueryException createRefusal(String message, double drainSeconds) {
    double retrySeconds =
        Math.clamp(drainSeconds, MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
            * ThreadLocalRandom.current().nextDouble(1, 3);
    return new QueryException(
        QueryError.ofRefusal(
            SqlState.INSUFFICIENT_RESOURCES, message, Math.round(retrySeconds * 1000)));
  }
}

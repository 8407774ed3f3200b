package io.crosswind.server.admission;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.server.config.HerdRemedy;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.config.PlannerConfig;
import io.crosswind.server.telemetry.Telemetry;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides, from the wait at the resources that a plan needs, whether a query is acknowledged. */
public final class AdmissionController {
  private static final double MIN_RETRY_SECONDS = 0.5;
  private static final double MAX_RETRY_SECONDS = 60;
  private static final long MIN_TURN_TIMEOUT_MILLIS = 1_000;

  /** The fractions of {@code max_queue_ms} for which a refusal is reused. */
  private static final double MIN_CACHED_FRACTION = 0.05;

  private static final double MAX_CACHED_FRACTION = 0.15;

  private final Telemetry telemetry;
  private final LongSupplier nanoClock;
  private final OverloadTracker overloads;
  private final Supplier<LimitsConfig> limits;
  private final UserLedger ledger = new UserLedger();
  private final RefusalCache refusals;
  private final StaleCostModel staleModel;
  private final CoordinatorLoad coordinatorLoad;

  /** {@code isPartitionValue} tells whether a text is a declared value of a partition column. */
  public AdmissionController(
      Telemetry telemetry, Supplier<LimitsConfig> limits, Predicate<String> isPartitionValue) {
    this(telemetry, limits, isPartitionValue, System::nanoTime);
  }

  AdmissionController(
      Telemetry telemetry,
      Supplier<LimitsConfig> limits,
      Predicate<String> isPartitionValue,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    overloads = new OverloadTracker(nanoClock);
    this.telemetry = telemetry;
    this.limits = limits;
    staleModel = new StaleCostModel(telemetry);
    refusals = new RefusalCache(nanoClock, isPartitionValue);
    coordinatorLoad = new CoordinatorLoad(ledger, nanoClock, telemetry::isCpuSaturated);
  }

  /** Returns the model by which plans are chosen and reviewed. */
  public CostModel getPlanningModel(PlannerConfig config) {
    return config.herdRemedies().contains(HerdRemedy.LIVE_BACKLOG)
        ? telemetry.getCostModel()
        : staleModel.getModel();
  }

  /** Analyzes {@code sql}, unless it can be refused without that work. */
  public <T> T runAnalysis(String user, String sql, Supplier<T> analysis) {
    if (coordinatorLoad.isQueueFull(user, getMaxQueueSeconds())) {
      throw refuseForCoordinator(user);
    }
    return prepareQuery(user, sql, analysis);
  }

  /**
   * Plans {@code sql} in the turn of {@code user}. It may be refused again, because a prepared
   * statement is planned long after its analysis.
   */
  public <T> T runPlanning(String user, String sql, Supplier<T> planning) {
    return prepareQuery(
        user,
        sql,
        () -> {
          try (var turn = coordinatorLoad.getQueue().requestTurn(user)) {
            // The queue was short enough at entry, and a late refusal is worse than a late answer.
            long timeoutMillis = Math.max(MIN_TURN_TIMEOUT_MILLIS, 2 * limits.get().maxQueueMs());
            if (!turn.granted
                .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
                .join()) {
              throw refuseForCoordinator(user);
            }
            return planning.get();
          }
        });
  }

  private QueryException refuseForCoordinator(String user) {
    coordinatorLoad.recordRefusal();
    return createRefusal(
        "this node is overloaded: it has %d unfinished queries, %d of them of user \"%s\""
            .formatted(coordinatorLoad.countQueries(), coordinatorLoad.countQueries(user), user),
        getMaxQueueSeconds() / 2);
  }

  private <T> T prepareQuery(String user, String sql, Supplier<T> preparation) {
    if (coordinatorLoad.isOverloaded(user, getMaxQueueSeconds())) {
      throw refuseForCoordinator(user);
    }
    RefusalCache.Refusal refusal = refusals.findRefusal(user, sql).orElse(null);
    if (refusal == null) {
      return coordinatorLoad.runPreparation(preparation);
    }
    if (refusal.expiryNanos() - nanoClock.getAsLong() > 0 || !refusal.trialPermit().tryAcquire()) {
      throw createRefusal(refusal.message(), refusal.drainSeconds());
    }
    try {
      return coordinatorLoad.runPreparation(preparation);
    } finally {
      refusal.trialPermit().release();
    }
  }

  /** Returns the query's reservation, or throws a refusal with SQLSTATE 53000. */
  public Reservation admitQuery(String user, String sql, Plan plan) {
    ClusterCostModel model = telemetry.getCostModel();
    double maxQueueSeconds = getMaxQueueSeconds();
    List<WaitPredictor.Wait> waits =
        new WaitPredictor(model, telemetry, ledger, user, maxQueueSeconds).listWaits(plan);
    refusals.recordPlan(sql, plan);
    for (WaitPredictor.Wait wait : waits) {
      double maxWaitSeconds = overloads.getMaxWaitSeconds(wait.resource(), maxQueueSeconds);
      if (wait.seconds() > maxWaitSeconds) {
        throw refuseQuery(user, sql, wait, maxWaitSeconds);
      }
    }
    return createReservation(user, plan);
  }

  private QueryException refuseQuery(
      String user, String sql, WaitPredictor.Wait wait, double maxWaitSeconds) {
    double maxQueueSeconds = getMaxQueueSeconds();
    long overloadEndNanos = overloads.recordRefusal(wait.resource(), maxQueueSeconds);
    String message =
        "%s is overloaded: the predicted wait is %.0f ms, and max_queue_ms is %.0f%s"
            .formatted(
                wait.resource().formatName(),
                wait.seconds() * 1000,
                maxQueueSeconds * 1000,
                maxWaitSeconds < maxQueueSeconds
                    ? ", or half of that while an overload lasts"
                    : "");
    double drainSeconds = wait.seconds() / 2;
    if (wait.resource() instanceof Resource.SiteResource(Site.Server server)) {
      double seconds =
          Math.clamp(
              wait.seconds() - maxWaitSeconds,
              MIN_CACHED_FRACTION * maxQueueSeconds,
              MAX_CACHED_FRACTION * maxQueueSeconds);
      // A user who has no unfinished query goes first, so no other user would wait less.
      refusals.recordRefusal(
          ledger.getQueryCount(user) > 0 ? user : null,
          sql,
          server.source(),
          new RefusalCache.Refusal(
              message,
              drainSeconds,
              nanoClock.getAsLong() + (long) (seconds * 1e9),
              overloadEndNanos,
              new Semaphore(1)));
    }
    return createRefusal(message, drainSeconds);
  }

  /** Charges a query that is already acknowledged, and therefore never refuses it. */
  public Reservation reserveQuery(String user, Plan plan) {
    return createReservation(user, plan);
  }

  private Reservation createReservation(String user, Plan plan) {
    var reservation = new Reservation(telemetry, ledger, user, coordinatorLoad::recordCompletion);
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

package io.crosswind.server.admission;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.telemetry.Telemetry;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Decides, from a plan's predicted wait, whether a query is acknowledged or refused. */
public final class AdmissionController {
  /** Bounds the memory and threads of one coordinator, whatever the predictions say. */
  static final int MAX_QUERY_COUNT = 4000;

  /** A user may exceed this many queries only while the node is below half of its limit. */
  private static final int MAX_USER_QUERY_COUNT_WHEN_BUSY = 100;

  /**
   * The fraction of {@code max_queue_ms} that is left to other users when one user owns the whole
   * backlog of a site.
   */
  private static final double OTHER_USERS_QUEUE_FRACTION = 0.25;

  private static final double MIN_RETRY_SECONDS = 0.5;
  private static final double MAX_RETRY_SECONDS = 60;

  private final Telemetry telemetry;
  private final Supplier<LimitsConfig> limits;
  private final UserLedger ledger = new UserLedger();

  public AdmissionController(Telemetry telemetry, Supplier<LimitsConfig> limits) {
    this.telemetry = telemetry;
    this.limits = limits;
  }

  /** Throws the refusal that needs no plan, so that it costs no analysis. */
  public void checkUser(String user) {
    int queryCount = ledger.getQueryCount();
    int userQueryCount = ledger.getQueryCount(user);
    if (queryCount >= MAX_QUERY_COUNT
        || (queryCount >= MAX_QUERY_COUNT / 2
            && userQueryCount >= MAX_USER_QUERY_COUNT_WHEN_BUSY)) {
      throw createRefusal(
          "this node has %d unfinished queries, %d of them of user \"%s\""
              .formatted(queryCount, userQueryCount, user),
          getMaxQueueSeconds() / 2);
    }
  }

  /** Returns the query's reservation, or throws a refusal with SQLSTATE 53000. */
  public Reservation admitQuery(String user, Plan plan, Prediction prediction) {
    checkUser(user);
    double maxQueueSeconds = getMaxQueueSeconds();
    if (prediction.queueSeconds() > maxQueueSeconds * (1 - OTHER_USERS_QUEUE_FRACTION)) {
      String site = findBottleneck(plan, prediction);
      double allowedSeconds =
          maxQueueSeconds * (1 - OTHER_USERS_QUEUE_FRACTION * ledger.computeWorkShare(user, site));
      if (prediction.queueSeconds() > allowedSeconds) {
        throw createRefusal(
            "\"%s\" is overloaded: the predicted wait is %.0f ms, and user \"%s\" may wait %.0f ms (max_queue_ms is %.0f)"
                .formatted(
                    site,
                    prediction.queueSeconds() * 1000,
                    user,
                    allowedSeconds * 1000,
                    maxQueueSeconds * 1000),
            prediction.queueSeconds() - allowedSeconds / 2);
      }
    }
    return reserveQuery(user, plan);
  }

  /** Charges a query that is already acknowledged, and therefore never refuses it. */
  public Reservation reserveQuery(String user, Plan plan) {
    var reservation = new Reservation(telemetry, ledger.openQuery(user));
    reservation.updatePlan(plan);
    return reservation;
  }

  private double getMaxQueueSeconds() {
    return (double) limits.get().maxQueueMs() / 1000;
  }

  private static String findBottleneck(Plan plan, Prediction prediction) {
    return Collections.max(
            plan.stages(),
            Comparator.comparingDouble(
                stage -> requireNonNull(prediction.stages().get(stage.id())).queueSeconds()))
        .site()
        .getName();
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

package io.crosswind.server.admission;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.config.LoadBalancingPolicy;
import io.crosswind.server.config.PlannerConfig;
import io.crosswind.server.telemetry.Telemetry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides, from the wait at the resources that a plan needs, whether a query is acknowledged. */
public final class AdmissionController {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionController.class);
  private static final double MIN_RETRY_SECONDS = 0.5;
  private static final double MAX_RETRY_SECONDS = 60;

  private final Telemetry telemetry;
  private final LongSupplier nanoClock;
  private final Function<String, SiteStalls> stallsByNode;
  private final Supplier<LimitsConfig> limits;
  private final UserUsageTracker usageTracker;
  private final LinkBacklogs remoteBacklogs;
  private final Map<Object, DelayController> controllers = new ConcurrentHashMap<>();
  private final StaleCostModel staleModel;
  private final CoordinatorQueue coordinator;

  public AdmissionController(Telemetry telemetry, Supplier<LimitsConfig> limits) {
    this(telemetry, limits, _ -> SiteStalls.NONE);
  }

  public AdmissionController(
      Telemetry telemetry,
      Supplier<LimitsConfig> limits,
      Function<String, SiteStalls> stallsByNode) {
    this(telemetry, limits, stallsByNode, System::nanoTime);
  }

  AdmissionController(
      Telemetry telemetry,
      Supplier<LimitsConfig> limits,
      Function<String, SiteStalls> stallsByNode,
      LongSupplier nanoClock) {
    this.stallsByNode = stallsByNode;
    this.nanoClock = nanoClock;
    usageTracker = new UserUsageTracker(nanoClock);
    remoteBacklogs = new LinkBacklogs(nanoClock);
    this.telemetry = telemetry;
    this.limits = limits;
    staleModel = new StaleCostModel(telemetry);
    coordinator = new CoordinatorQueue(usageTracker, nanoClock, telemetry::isCpuSaturated);
  }

  /** Returns the model by which plans are chosen and reviewed. */
  public CostModel getPlanningModel(PlannerConfig config) {
    return config.loadBalancingPolicies().contains(LoadBalancingPolicy.LIVE_BACKLOG)
        ? telemetry.getCostModel()
        : staleModel.getModel();
  }

  /** Returns the query's reservation, or throws a refusal with SQLSTATE 53000. */
  public Reservation admitQuery(String user, Plan plan) {
    return admitQuery(user, plan, /* isStored= */ false);
  }

  /** If {@code isStored}, the query also copies its result to another node. */
  public Reservation admitQuery(String user, Plan plan, boolean isStored) {
    double maxQueueSeconds = getMaxQueueSeconds();
    var predictor =
        new WaitPredictor(
            telemetry.getCostModel(),
            telemetry,
            stallsByNode,
            usageTracker,
            remoteBacklogs,
            resource -> getController(resource).isOverloaded(),
            user,
            maxQueueSeconds);
    double linkWaitSeconds = 0;
    for (WaitPredictor.Wait wait : predictor.listWaits(plan, isStored)) {
      DelayController controller = getController(wait.resource());
      boolean wasOverloaded = controller.isOverloaded();
      if (!controller.tryAdmit(wait.seconds(), maxQueueSeconds)) {
        if (!wasOverloaded && wait.resource() instanceof Resource.SiteResource(Site site)) {
          logOverload(wait, predictor.model().getLoad(site));
        }
        throw createRefusal(
            "%s is overloaded: the predicted wait is %.0f ms, and max_queue_ms is %.0f%s"
                .formatted(
                    wait.resource().formatName(),
                    wait.seconds() * 1000,
                    maxQueueSeconds * 1000,
                    wait.seconds() <= maxQueueSeconds
                        ? ", or half of that while an overload lasts"
                        : ""),
            wait.seconds() / 2);
      }
      if (wait.resource() instanceof Resource.LinkResource) {
        linkWaitSeconds = Math.max(linkWaitSeconds, wait.seconds());
      }
    }
    return reserveQuery(user, plan, isStored, linkWaitSeconds);
  }

  /** Charges a query that is already acknowledged, and therefore never refuses it. */
  public Reservation reserveQuery(String user, Plan plan) {
    return reserveQuery(user, plan, /* isStored= */ false, /* linkWaitSeconds= */ 0);
  }

  /** Returns the number of this node's executions that have unfinished stages. */
  public int countRunningQueries() {
    return usageTracker.getRunningQueryCount();
  }

  /** Counts a query whose work another reservation has charged. */
  public Reservation countQuery(String user) {
    return new Reservation(
        telemetry, usageTracker, user, /* isStored= */ false, /* linkWaitSeconds= */ 0);
  }

  private Reservation reserveQuery(
      String user, Plan plan, boolean isStored, double linkWaitSeconds) {
    var reservation = new Reservation(telemetry, usageTracker, user, isStored, linkWaitSeconds);
    reservation.updatePlan(plan);
    return reservation;
  }

  /** Returns whether several large queries compete for this node's saturated cores. */
  public boolean isSaturatedByLargeQueries() {
    return telemetry.isCpuSaturated()
        && usageTracker.getMedianAgeSeconds(WaitPredictor.MIN_SAMPLE_COUNT) > 0;
  }

  /** Plans a statement that {@link #admitAnalysis} has admitted. A refusal now would come late. */
  public <T> T runPlanning(String user, Supplier<T> planning) {
    return coordinator.runPreparation(user, planning);
  }

  /** Analyzes a statement, unless this node is overloaded. */
  public <T> T admitAnalysis(String user, Supplier<T> preparation) {
    if (!coordinator.tryAdmit(user, getMaxQueueSeconds())) {
      throw createRefusal(
          "this node is overloaded: it has %d unfinished queries, %d of them of user \"%s\""
              .formatted(coordinator.countQueries(), coordinator.countQueries(user), user),
          getMaxQueueSeconds() / 2);
    }
    return coordinator.runPreparation(user, preparation);
  }

  LinkBacklogs.Report createLinkReport() {
    return usageTracker.createLinkReport();
  }

  void applyLinkReport(String node, LinkBacklogs.Report report) {
    remoteBacklogs.applyReport(node, report);
  }

  private static void logOverload(WaitPredictor.Wait wait, LoadState load) {
    LOGGER.info(
        "{} is overloaded: predicted wait {} ms, slowdown {} with work factor {}, {} scans, {}",
        wait.resource().formatName(),
        Math.round(wait.seconds() * 1000),
        (float) load.computeSlowdown(1),
        (float) load.workFactor(),
        load.storage().disk().scans().running().size(),
        load.backlog());
  }

  /** The copies of a source fill together, because a plan takes the one with the shortest queue. */
  private DelayController getController(Resource resource) {
    return controllers.computeIfAbsent(
        resource instanceof Resource.SiteResource(Site.Server server) ? server.source() : resource,
        _ -> new DelayController(nanoClock));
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

package io.crosswind.server.admission;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.cost.ClusterCostModel;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides, from the wait at the resources that a plan needs, whether a query is acknowledged. */
public final class AdmissionController {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionController.class);
  private static final double MIN_RETRY_SECONDS = 0.5;
  private static final double MAX_RETRY_SECONDS = 60;

  /** A query that was admitted before its planning is refused only if it has become much worse. */
  private static final double PREADMITTED_LIMIT_FACTOR = 1.5;

  /** After this time, a client has waited too long for a refusal to be of use. */
  private static final Duration MAX_REFUSAL_DELAY = Duration.ofMillis(200);

  /** Such a query is refused only beyond this multiple of {@code max_queue_ms}. */
  public static final int LATE_LIMIT_FACTOR = 3;

  /** A query whose work turns out to exceed the expected by this factor is judged as a new one. */
  private static final double MAX_WORK_RATIO = 3;

  static final Duration MAX_REPORT_AGE = Duration.ofSeconds(3);

  /** A shorter stall is within the noise of a busy site. */
  private static final double MIN_STALL_SECONDS = 1;

  private final Telemetry telemetry;
  private final LongSupplier nanoClock;
  private final Supplier<SiteStalls> localStalls;
  private final Supplier<LimitsConfig> limits;
  private final QueryCounts counts = new QueryCounts();
  private final QueryQueue queue;
  private final Reservation.Services reservationServices;
  private final ShapeDemands shapeDemands;
  private final Cache<String, QueueReport> reportsByNode;
  private final Map<Object, DelayController> controllers = new ConcurrentHashMap<>();
  private final StaleCostModel staleModel;
  private final CoordinatorQueue coordinator;
  private final GroupQuotas groupQuotas;
  private volatile boolean hasLocalStall;

  /** Which wait refuses a query. */
  private enum Limit {
    NORMAL,
    PREADMITTED,
    LATE
  }

  /** The wait at one resource, of which {@code queueSeconds} precede the query's start. */
  private record Wait(Resource resource, double seconds, double queueSeconds) {}

  /** The admission of a query that is being planned. It must be closed after the planning. */
  public final class Preadmission implements AutoCloseable {
    private final String user;
    private final long shape;
    private final long arrivalNanos;
    private final CompletableFuture<Boolean> ownPlan = new CompletableFuture<>();
    private final Optional<CompletableFuture<Boolean>> sample;
    private @Nullable Ticket ticket;

    /** The most work among the plans by which the query was admitted. */
    private double maxExpectedSeconds;

    private Preadmission(String user, long shape, long arrivalNanos, @Nullable Ticket ticket) {
      this.user = user;
      this.shape = shape;
      this.arrivalNanos = arrivalNanos;
      this.ticket = ticket;
      maxExpectedSeconds =
          shapeDemands.listDemands(shape).stream()
              .mapToDouble(QueryDemand::sumSiteSeconds)
              .max()
              .orElse(0);
      sample = ticket == null ? shapeDemands.joinSample(shape, ownPlan) : Optional.empty();
    }

    /** Returns the end of another query's planning, after which a new preadmission knows more. */
    @SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity.
    public Optional<CompletableFuture<Boolean>> findPendingPlan() {
      return sample.filter(plan -> !plan.equals(ownPlan)).map(CompletableFuture::copy);
    }

    /** Returns false if the decision on this query waits for its own plan. */
    public boolean isAdmitted() {
      return ticket != null;
    }

    /**
     * Returns the query's reservation, or throws a refusal with SQLSTATE 53000.
     *
     * @param isStored whether the query also copies its result to another node
     * @param isTypical whether other constants would need the same sources as {@code plan}
     */
    public Reservation admitPlan(
        Plan plan, double predictedSeconds, boolean isStored, boolean isTypical) {
      QueryDemand demand = recordDemand(plan, predictedSeconds, isStored, isTypical);
      List<Wait> waits = listWaits(user, demand, /* countsPlanning= */ false);
      refuseIfOverloaded(findExcessiveWait(waits, getLimit(demand)));
      var reservation = new Reservation(reservationServices, user, summarizeWaits(waits));
      reservation.submitDemand(plan, isStored, demand, /* mayWait= */ true);
      return reservation;
    }

    /** Like {@link #admitPlan}, for a query that will wait and be planned again. */
    public void admitUnmeasuredPlan(
        Plan plan, double predictedSeconds, boolean isStored, boolean isTypical) {
      QueryDemand demand = recordDemand(plan, predictedSeconds, isStored, isTypical);
      if (ticket == null) {
        refuseIfOverloaded(
            findExcessiveWait(listWaits(user, demand, /* countsPlanning= */ true), Limit.NORMAL));
        ticket = queue.addPlanningQuery(user, demand);
        maxExpectedSeconds = demand.sumSiteSeconds();
      }
    }

    @Override
    public void close() {
      if (ticket != null) {
        queue.removeQuery(ticket);
      }
      if (sample.equals(Optional.of(ownPlan)) && !ownPlan.isDone()) {
        shapeDemands.finishSample(shape);
      }
    }

    private QueryDemand recordDemand(
        Plan plan, double predictedSeconds, boolean isStored, boolean isTypical) {
      QueryDemand demand =
          Reservation.createDemand(plan, isStored, reservationServices)
              .limitLatency(predictedSeconds);
      if (isTypical) {
        shapeDemands.recordDemand(shape, plan, demand);
      } else {
        shapeDemands.clearDemands(shape);
      }
      return demand;
    }

    private Limit getLimit(QueryDemand demand) {
      if (ticket == null || isUnderestimated(demand)) {
        return Limit.NORMAL;
      }
      return nanoClock.getAsLong() - arrivalNanos > MAX_REFUSAL_DELAY.toNanos()
          ? Limit.LATE
          : Limit.PREADMITTED;
    }

    /** One large plan may be due to its constants, but a measurement changes all recent plans. */
    private boolean isUnderestimated(QueryDemand planned) {
      return Stream.concat(Stream.of(planned), shapeDemands.listDemands(shape).stream())
          .allMatch(each -> each.sumSiteSeconds() > MAX_WORK_RATIO * maxExpectedSeconds);
    }
  }

  public AdmissionController(
      Telemetry telemetry, Supplier<LimitsConfig> limits, Supplier<SiteStalls> localStalls) {
    this(telemetry, limits, localStalls, System::nanoTime);
  }

  AdmissionController(
      Telemetry telemetry,
      Supplier<LimitsConfig> limits,
      Supplier<SiteStalls> localStalls,
      LongSupplier nanoClock) {
    this.localStalls = localStalls;
    this.nanoClock = nanoClock;
    this.telemetry = telemetry;
    this.limits = limits;
    queue = new QueryQueue(nanoClock, this::getMaxQueueSeconds);
    reservationServices =
        new Reservation.Services(telemetry, queue, counts, this::getMaxQueueSeconds);
    shapeDemands = new ShapeDemands(nanoClock);
    reportsByNode =
        Caffeine.newBuilder()
            .ticker(nanoClock::getAsLong)
            .expireAfterWrite(MAX_REPORT_AGE)
            .executor(Runnable::run)
            .build();
    groupQuotas = new GroupQuotas(limits, reportsByNode.asMap().values());
    staleModel = new StaleCostModel(telemetry);
    coordinator = new CoordinatorQueue(counts, nanoClock, telemetry::isCpuSaturated);
  }

  public GroupQuotas getGroupQuotas() {
    return groupQuotas;
  }

  /** Returns the model by which plans are chosen and reviewed. */
  public CostModel getPlanningModel(PlannerConfig config) {
    return config.loadBalancingPolicies().contains(LoadBalancingPolicy.LIVE_BACKLOG)
        ? telemetry.getCostModel()
        : staleModel.getModel();
  }

  /** Counts a query while {@code wait} delays its planning. */
  public <T> T runWait(String user, Supplier<T> wait) {
    return coordinator.runWait(user, wait);
  }

  public Preadmission preadmitQuery(String user, long shape) {
    return preadmitQuery(user, shape, nanoClock.getAsLong());
  }

  /**
   * Decides on a query before its planning, by the recent plans of its shape and the queries that
   * are planned before it. Refuses it if each of enough such plans would be refused.
   */
  public Preadmission preadmitQuery(String user, long shape, long arrivalNanos) {
    Optional<Wait> excessiveWait = Optional.empty();
    List<QueryDemand> demands = shapeDemands.takeDemands(shape);
    for (QueryDemand demand : demands) {
      excessiveWait =
          findExcessiveWait(listWaits(user, demand, /* countsPlanning= */ true), Limit.NORMAL);
      if (excessiveWait.isEmpty()) {
        return new Preadmission(user, shape, arrivalNanos, queue.addPlanningQuery(user, demand));
      }
    }
    if (demands.size() == ShapeDemands.PLAN_COUNT) {
      refuseIfOverloaded(excessiveWait);
    }
    return new Preadmission(user, shape, arrivalNanos, null);
  }

  /**
   * Admits a query that reads the result of an equal query's {@code plan}, or throws a refusal with
   * SQLSTATE 53000.
   */
  public Reservation admitReader(String user, Plan plan, boolean isStored) {
    return admitReader(user, Demand.estimateResultByteCount(plan), isStored);
  }

  /** Like the other overload, for a result of {@code byteCount} bytes as text. */
  public Reservation admitReader(String user, double byteCount, boolean isStored) {
    ClusterCostModel model = telemetry.getCostModel();
    QueryDemand demand =
        QueryDemand.create(
            Demand.listDeliveryDemands(byteCount, isStored, model), model, getMaxQueueSeconds());
    List<Wait> waits =
        listWaits(user, demand, /* countsPlanning= */ false).stream()
            .map(wait -> new Wait(wait.resource(), wait.seconds() - wait.queueSeconds(), 0))
            .toList();
    refuseIfOverloaded(findExcessiveWait(waits, Limit.NORMAL));
    var reservation = new Reservation(reservationServices, user, summarizeWaits(waits));
    reservation.submitDemand(null, isStored, demand, /* mayWait= */ false);
    return reservation;
  }

  /** Charges a query that is already acknowledged, and therefore neither refuses nor queues it. */
  public Reservation reserveQuery(String user, Plan plan, boolean isStored) {
    Reservation reservation = countQuery(user);
    reservation.submitDemand(
        plan,
        isStored,
        Reservation.createDemand(plan, isStored, reservationServices),
        /* mayWait= */ false);
    return reservation;
  }

  /** Returns the number of this node's executions that have unfinished stages. */
  public int countRunningQueries() {
    return counts.getRunningQueryCount();
  }

  /** Counts a query that has no work to charge. */
  public Reservation countQuery(String user) {
    return new Reservation(reservationServices, user, Reservation.Waits.NONE);
  }

  /** Returns whether the queries of this coordinator need more than the cores of a node. */
  public boolean hasSaturatedNode() {
    return queue.hasSaturatedNode();
  }

  /** Plans a statement that {@link #admitAnalysis} has admitted. A refusal now would come late. */
  public <T> T runPlanning(String user, Supplier<T> planning) {
    return coordinator.runPlanning(user, planning);
  }

  /** Analyzes a statement, unless this node is overloaded. */
  public <T> T admitAnalysis(String user, Supplier<T> preparation) {
    if (!coordinator.tryAdmit(user, getMaxQueueSeconds())) {
      throw createRefusal(
          "this node is overloaded: it has %d unfinished queries, %d of them of user \"%s\""
              .formatted(coordinator.countQueries(), coordinator.countQueries(user), user),
          getMaxQueueSeconds() / 2);
    }
    return coordinator.runAnalysis(user, preparation);
  }

  /** Runs the timers of the queue, and returns this node's report. Call this periodically. */
  QueueReport pollQueues() {
    SiteStalls stalls = readLocalStalls();
    hasLocalStall = stalls.getMaxSeconds() > 0;
    // An idle node builds no model.
    ClusterCostModel model = counts.getQueryCount() == 0 ? null : telemetry.getCostModel();
    return new QueueReport(
        queue.pollQueues(
            reportsByNode.asMap().values().stream()
                .flatMap(report -> report.entries().stream())
                .toList(),
            demand -> model != null && demand.hasContendedNode(model),
            demand -> model != null && demand.isIdleAtNodes(model)),
        stalls,
        groupQuotas.getLocalCounts());
  }

  void applyReport(String node, QueueReport report) {
    reportsByNode.put(node, report);
  }

  private SiteStalls readLocalStalls() {
    SiteStalls stalls = localStalls.get();
    return stalls.getMaxSeconds() < MIN_STALL_SECONDS ? SiteStalls.NONE : stalls;
  }

  /** The wait is the time in the queue, plus the delay from the work that has started. */
  private List<Wait> listWaits(String user, QueryDemand demand, boolean countsPlanning) {
    ClusterCostModel model = telemetry.getCostModel();
    var ownerWaits =
        new OwnerWaits(
            model,
            telemetry,
            node ->
                hasLocalStall && node.equals(model.getCoordinatorNode())
                    ? readLocalStalls()
                    : requireNonNullElse(reportsByNode.getIfPresent(node), QueueReport.EMPTY)
                        .stalls(),
            queue,
            user,
            getMaxQueueSeconds());
    Map<Resource, Double> ownerSeconds = new HashMap<>();
    demand
        .demands()
        .forEach(each ->
            ownerSeconds.merge(each.resource(), ownerWaits.predictSeconds(each), Math::max));
    Map<Resource, QueryQueue.Delay> delays =
        demand.charges().isEmpty()
            ? Map.of()
            : queue.predictDelays(user, demand, _ -> countsPlanning);
    List<Wait> waits = new ArrayList<>();
    ownerSeconds.forEach((resource, seconds) -> {
      QueryQueue.Delay delay = delays.getOrDefault(resource, new QueryQueue.Delay(0, 0));
      double predictedSeconds = delay.queueSeconds() + Math.max(delay.sharingSeconds(), seconds);
      double measuredSeconds =
          demand.isSignificantAt(resource) && isBusy(resource, model)
              ? queue.measureWaitSeconds(resource)
              : 0;
      waits.add(
          new Wait(resource, Math.max(predictedSeconds, measuredSeconds), delay.queueSeconds()));
    });
    return waits;
  }

  /** At any other resource, overdue queries are blocked elsewhere, as by a lock. */
  private boolean isBusy(Resource resource, ClusterCostModel model) {
    return getController(resource).isOverloaded()
        || (resource instanceof Resource.SiteResource(Site.Node node)
            && node.node().equals(model.getCoordinatorNode())
            && telemetry.isCpuSaturated());
  }

  private static Reservation.Waits summarizeWaits(List<Wait> waits) {
    double startSeconds = 0;
    double linkSeconds = 0;
    for (Wait wait : waits) {
      if (!wait.resource().isServer()) {
        startSeconds = Math.max(startSeconds, wait.queueSeconds());
      }
      if (wait.resource() instanceof Resource.LinkResource) {
        linkSeconds = Math.max(linkSeconds, wait.seconds() - wait.queueSeconds());
      }
    }
    return new Reservation.Waits(startSeconds, linkSeconds);
  }

  /** Returns the longest wait above its resource's limit. */
  private Optional<Wait> findExcessiveWait(List<Wait> waits, Limit limit) {
    double maxQueueSeconds = getMaxQueueSeconds();
    if (DelayController.isUnlimited(maxQueueSeconds)) {
      return Optional.empty();
    }
    return waits.stream()
        .filter(wait -> wait.seconds() > getLimitSeconds(wait.resource(), limit, maxQueueSeconds))
        .max(Comparator.comparingDouble(Wait::seconds));
  }

  private double getLimitSeconds(Resource resource, Limit limit, double maxQueueSeconds) {
    double seconds = getController(resource).getLimitSeconds(maxQueueSeconds);
    return switch (limit) {
      case NORMAL -> seconds;
      case PREADMITTED -> Math.min(maxQueueSeconds, PREADMITTED_LIMIT_FACTOR * seconds);
      case LATE -> LATE_LIMIT_FACTOR * maxQueueSeconds;
    };
  }

  private void refuseIfOverloaded(Optional<Wait> excessiveWait) {
    if (excessiveWait.isEmpty()) {
      return;
    }
    Wait wait = excessiveWait.get();
    double maxQueueSeconds = getMaxQueueSeconds();
    DelayController controller = getController(wait.resource());
    if (!controller.isOverloaded() && wait.resource() instanceof Resource.SiteResource(Site site)) {
      logOverload(wait, telemetry.getCostModel().getLoad(site));
    }
    controller.recordRefusal(maxQueueSeconds);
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

  private static void logOverload(Wait wait, LoadState load) {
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
  static QueryException createRefusal(String message, double drainSeconds) {
    double retrySeconds =
        Math.clamp(drainSeconds, MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
            * ThreadLocalRandom.current().nextDouble(1, 3);
    return new QueryException(
        QueryError.ofRefusal(
            SqlState.INSUFFICIENT_RESOURCES, message, Math.round(retrySeconds * 1000)));
  }
}

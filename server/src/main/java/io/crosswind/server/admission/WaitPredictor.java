package io.crosswind.server.admission;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.scheduling.SlotScheduler;
import io.crosswind.server.telemetry.Telemetry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Predicts how long one user's new query would wait behind other queries at each resource. */
record WaitPredictor(
    ClusterCostModel model,
    Telemetry telemetry,
    Function<String, SiteStalls> stallsByNode,
    UserUsageTracker usageTracker,
    LinkBacklogs remoteBacklogs,
    Predicate<Resource> isOverloaded,
    String user,
    double maxQueueSeconds) {
  /**
   * Only the start of a stage, this fraction of {@code max_queue_ms}, counts. That a long stage
   * then shares its site is a slower execution, which the estimate covers, and not a wait.
   */
  private static final double START_FRACTION = 0.2;

  /** A query whose stages produce more than this overtakes others neither at nodes nor on links. */
  private static final double MIN_LARGE_BYTE_COUNT = 4e6;

  /** A large query waits for up to this much of each earlier stage, and runs beside the rest. */
  private static final double MAX_TURN_SECONDS = 0.5;

  private static final double MIN_BUSY_SLOWDOWN = 2;

  /**
   * Statements that have far exceeded their estimates are expected to run this many times longer.
   */
  private static final double STALL_WAIT_FACTOR = 5;

  /** The estimate does not cover the sharing of a link by the copies of results. */
  private static final double COPY_START_FRACTION = 0.5;

  private static final double MAX_SAMPLE_IDLE_SECONDS = 2;
  static final int MIN_SAMPLE_COUNT = 4;

  /** Less work at a node or link delays no other query. */
  private static final double MIN_COMPETING_IDLE_SECONDS = 0.005;

  /** Work that is older than this many times {@code max_queue_ms} was underestimated. */
  private static final double MAX_SAMPLE_AGE_FACTOR = 2;

  record Wait(Resource resource, double seconds) {}

  /** Returns whether the query is large, and yet so short that its age is nearly all waiting. */
  static boolean isWaitSample(Plan plan) {
    return isLarge(plan)
        && plan.stages().stream().mapToDouble(stage -> stage.work().expected().cpuSeconds()).sum()
            <= MAX_SAMPLE_IDLE_SECONDS;
  }

  private static boolean isLarge(Plan plan) {
    return plan.stages().stream().mapToDouble(stage -> stage.work().expected().byteCount()).sum()
        >= MIN_LARGE_BYTE_COUNT;
  }

  /**
   * Returns the waits, longest first. Queues serve by the query's arrival, so waits in sequence
   * overlap.
   */
  List<Wait> listWaits(Plan plan, boolean isStored) {
    Map<Resource, Double> amounts = new HashMap<>();
    Map<Resource, Demand> largestTransfers = new HashMap<>();
    List<Demand> demands = Demand.listDemands(plan, model);
    for (Demand demand : demands) {
      if (demand.link() == null) {
        amounts.merge(demand.resource(), demand.amount(), Math::max);
      } else {
        largestTransfers.merge(
            demand.resource(),
            demand,
            BinaryOperator.maxBy(Comparator.comparingDouble(Demand::amount)));
      }
    }
    boolean isLarge = isLarge(plan);
    List<Wait> waits = new ArrayList<>();
    largestTransfers
        .values()
        .forEach(transfer -> waits.add(predictLinkWait(transfer, START_FRACTION)));
    amounts.forEach(
        (resource, amount) -> waits.add(new Wait(resource, predictWait(resource, amount, false))));
    plan.stages().stream()
        .flatMap(stage -> Stream.of(predictScanWait(stage), predictStallWait(stage, isLarge)))
        .filter(wait -> wait.seconds() > 0)
        .forEach(waits::add);
    demands.stream()
        .filter(demand -> demand.computeIdleSeconds() >= MIN_COMPETING_IDLE_SECONDS)
        .map(Demand::resource)
        .filter(resource -> !(resource instanceof Resource.SiteResource(Site.Server _)))
        .distinct()
        .filter(isOverloaded)
        .forEach(resource -> waits.add(measureOverloadWait(resource)));
    if (isStored) {
      Demand.findCopyDemand(plan, model)
          .map(copy -> predictLinkWait(copy, COPY_START_FRACTION))
          .ifPresent(waits::add);
    }
    if (isLarge) {
      waits.add(predictLargeQueryWait(plan, amounts));
      waits.add(measureLargeQueryWait());
    }
    return waits.stream().sorted(Comparator.comparingDouble(Wait::seconds).reversed()).toList();
  }

  /**
   * A large query waits for the whole backlog of its sources, and then for that of the nodes which
   * its rows pass through. The sum is attributed to the site with the longer wait.
   */
  private Wait predictLargeQueryWait(Plan plan, Map<Resource, Double> amounts) {
    var coordinator = new Resource.SiteResource(new Site.Node(model.getCoordinatorNode(), 0));
    var serverWait = new Wait(coordinator, 0);
    Wait nodeWait = chooseLongerWait(serverWait, coordinator.site(), amounts);
    for (Site site :
        plan.stages().stream().map(stage -> stage.site().withGeneration(0)).distinct().toList()) {
      nodeWait = chooseLongerWait(nodeWait, new Site.Node(site.node(), 0), amounts);
      if (site instanceof Site.Server) {
        serverWait = chooseLongerWait(serverWait, site, amounts);
      }
    }
    return new Wait(
        (serverWait.seconds() > nodeWait.seconds() ? serverWait : nodeWait).resource(),
        serverWait.seconds() + nodeWait.seconds());
  }

  /** Corrects a prediction that is too low. A running query is halfway through on average. */
  private Wait measureLargeQueryWait() {
    var coordinator = new Site.Node(model.getCoordinatorNode(), 0);
    return new Wait(
        new Resource.SiteResource(coordinator),
        isBusy(model.getLoad(coordinator))
            ? 2 * usageTracker.getMedianAgeSeconds(MIN_SAMPLE_COUNT)
            : 0);
  }

  /**
   * Unlike a gateway, nodes and links do not serve in order of arrival. During an overload, cheap
   * queries must therefore not keep overtaking those that have waited long.
   */
  private Wait measureOverloadWait(Resource resource) {
    return new Wait(
        resource,
        usageTracker.listAgeSeconds(resource, MAX_SAMPLE_IDLE_SECONDS).stream()
            .filter(seconds -> seconds <= MAX_SAMPLE_AGE_FACTOR * maxQueueSeconds)
            .findFirst()
            .orElse(0.0));
  }

  private boolean isBusy(LoadState nodeLoad) {
    return telemetry.isCpuSaturated() || nodeLoad.computeSlowdown(1) >= MIN_BUSY_SLOWDOWN;
  }

  private Wait predictStallWait(Stage stage, boolean isLarge) {
    SiteStalls stalls = stallsByNode.apply(stage.site().node());
    LoadState load = model.getLoad(stage.site());
    // The chunks of a scan may use the reserved connections.
    boolean isLong =
        stage.work().expected().cpuSeconds() > SlotScheduler.MAX_SHORT_IDLE_SECONDS
            && load.findScheduledScan(stage.work().expected()).isEmpty();
    double stallSeconds;
    if (stage.site() instanceof Site.Server server) {
      stallSeconds =
          model.listServers(server.source()).stream()
              .mapToDouble(
                  copy -> stallsByNode.apply(copy.node()).getServerSeconds(copy.server(), isLong))
              .min()
              .orElse(0);
    } else if (stage.operation() instanceof Operation.LocalSql) {
      stallSeconds = stalls.getPostgresSeconds(isLong);
    } else {
      stallSeconds = isLarge || isLong ? stalls.javaSeconds() : 0;
    }
    return new Wait(
        new Resource.SiteResource(stage.site().withGeneration(0)),
        STALL_WAIT_FACTOR * stallSeconds);
  }

  private Wait chooseLongerWait(Wait wait, Site site, Map<Resource, Double> amounts) {
    var resource = new Resource.SiteResource(site);
    double seconds = predictWait(resource, amounts.getOrDefault(resource, 0.0), true);
    return seconds > wait.seconds() ? new Wait(resource, seconds) : wait;
  }

  /**
   * Scans are no backlog to other statements, but share the device and cores, with users in turn.
   */
  private Wait predictScanWait(Stage stage) {
    var resource = new Resource.SiteResource(stage.site().withGeneration(0));
    LoadState load = model.getLoad(stage.site());
    double delaySeconds =
        load.predictScanDelaySeconds(stage.work().expected(), START_FRACTION * maxQueueSeconds);
    if (delaySeconds == 0) {
      return new Wait(resource, 0);
    }
    UserUsageTracker.Usage usage = usageTracker.getUsage(user, resource, 1);
    double turnCount =
        (usage.ownBacklog().countStages() + 1)
            * (usage.otherUserCount() + 1)
            * model.listNodes().size();
    return new Wait(
        resource,
        delaySeconds
            * Math.min(1, turnCount / Math.max(1, load.storage().disk().scans().running().size())));
  }

  private double predictWait(Resource resource, double amount, boolean isLarge) {
    return switch (resource) {
      // A queued statement moves to the copy that would start it first.
      case Resource.SiteResource(Site.Server server) ->
          model.listServers(server.source()).stream()
              .mapToDouble(
                  copy -> predictSiteWait(new Resource.SiteResource(copy), copy, amount, isLarge))
              .min()
              .orElseGet(() -> predictSiteWait(resource, server, amount, isLarge));
      case Resource.SiteResource(Site site) -> predictSiteWait(resource, site, amount, isLarge);
      case Resource.LinkResource _ ->
          throw new IllegalArgumentException("expected a site, got " + resource);
      // Small queries overtake transfers, and a large one counts them in the node's backlog.
      case Resource.TransferResource _ -> 0;
    };
  }

  /**
   * A gateway serves users in turn, so a user waits for no more than the user's own backlog, slowed
   * by the number of users. Other coordinators are assumed to have as many users as this one.
   */
  private double predictSiteWait(
      Resource resource, Site site, double idleSeconds, boolean isLarge) {
    LoadState load = model.getLoad(site);
    if (isLarge && site instanceof Site.Node) {
      load = addTransferBacklog(load, site.node());
    }
    double waitSeconds =
        computeWait(load, isLarge ? Math.max(idleSeconds, MAX_TURN_SECONDS) : idleSeconds);
    if (waitSeconds <= DelayController.OVERLOAD_WAIT_FRACTION * maxQueueSeconds
        || !(site instanceof Site.Server server)) {
      return waitSeconds;
    }
    UserUsageTracker.Usage usage = usageTracker.getUsage(user, resource, 1);
    double userCount = (usage.otherUserCount() + 1.0) * model.listNodes().size();
    List<Backlog.Group> competitors = new ArrayList<>();
    double meanSeconds = load.backlog().sumIdleSeconds() / load.backlog().countStages();
    double turnSeconds =
        isLarge ? Math.max(idleSeconds, Math.min(meanSeconds, MAX_TURN_SECONDS)) : idleSeconds;
    competitors.add(new Backlog.Group(userCount - 1, turnSeconds));
    for (Backlog.Group group : usage.ownBacklog().groups()) {
      competitors.add(new Backlog.Group(group.stageCount() * userCount, group.idleSeconds()));
    }
    Backlog backlog = new Backlog(competitors).scaleStageCounts(telemetry.getBacklogFactor(server));
    return Math.min(waitSeconds, computeWait(load.withBacklog(backlog), turnSeconds));
  }

  /**
   * While the cores are idle, transfers wait for sources or links. Only this coordinator's are
   * known, so they are scaled by its share of the nodes' stages.
   */
  private LoadState addTransferBacklog(LoadState load, String node) {
    if (!isBusy(load)) {
      return load;
    }
    double totalCount = 0;
    double ownCount = 0;
    for (String name : model.listNodes()) {
      var site = new Site.Node(name, 0);
      totalCount += model.getLoad(site).backlog().countStages();
      ownCount +=
          usageTracker
              .getUsage(user, new Resource.SiteResource(site), 1)
              .totalBacklog()
              .countStages();
    }
    double factor = Math.clamp(totalCount / Math.max(1, ownCount), 1, model.listNodes().size());
    Backlog transfers =
        usageTracker.getUsage(user, new Resource.TransferResource(node), 1).totalBacklog();
    return load.withBacklog(load.backlog().addBacklog(transfers.scaleStageCounts(factor)));
  }

  /** The sender reports only its send window; the coordinators know the rest of the backlog. */
  private Wait predictLinkWait(Demand transfer, double startFraction) {
    LinkState link = Objects.requireNonNull(transfer.link());
    double secondsPerByte = 1 / link.bytesPerSecond();
    Backlog backlog =
        usageTracker
            .getUsage(user, transfer.resource(), secondsPerByte)
            .totalBacklog()
            .addBacklog(remoteBacklogs.getBacklog(transfer.resource(), secondsPerByte));
    return new Wait(
        transfer.resource(),
        Math.max(
            link.queuedByteCount() * secondsPerByte,
            computeWait(
                LoadState.of(1, 1, 1).withBacklog(backlog),
                transfer.amount() * secondsPerByte,
                startFraction)));
  }

  private double computeWait(LoadState load, double idleSeconds) {
    return computeWait(load, idleSeconds, START_FRACTION);
  }

  private double computeWait(LoadState load, double idleSeconds, double startFraction) {
    double slowdown = load.computeSlowdown(1);
    double startSeconds = Math.min(idleSeconds, startFraction * maxQueueSeconds / slowdown);
    return load.predictSeconds(startSeconds) - startSeconds * slowdown;
  }
}

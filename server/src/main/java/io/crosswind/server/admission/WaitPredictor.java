package io.crosswind.server.admission;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.Route;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.telemetry.Telemetry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Predicts how long one user's new query would wait behind other queries at each resource. */
record WaitPredictor(
    ClusterCostModel model,
    Telemetry telemetry,
    UserLedger ledger,
    String user,
    double maxQueueSeconds) {
  /**
   * Only the start of a stage, this fraction of {@code max_queue_ms}, counts. That a long stage
   * then shares its site is a slower execution, which the estimate covers, and not a wait.
   */
  private static final double START_FRACTION = 0.2;

  record Wait(Resource resource, double seconds) {}

  /**
   * Returns the waits, longest first. Queues serve by the query's arrival, so waits in sequence
   * overlap.
   */
  List<Wait> listWaits(Plan plan) {
    Map<Resource, Double> amounts = new HashMap<>();
    for (Demand demand : Demand.listDemands(plan, model)) {
      amounts.merge(demand.resource(), demand.amount(), Math::max);
    }
    return Stream.concat(
            amounts.entrySet().stream()
                .map(entry ->
                    new Wait(entry.getKey(), predictWait(entry.getKey(), entry.getValue()))),
            plan.stages().stream().map(this::predictScanWait).filter(wait -> wait.seconds() > 0))
        .sorted(Comparator.comparingDouble(Wait::seconds).reversed())
        .toList();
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
    UserLedger.Usage usage = ledger.getUsage(user, resource, 1);
    double turnCount =
        (usage.ownBacklog().countStages() + 1)
            * (usage.otherUserCount() + 1)
            * model.listNodes().size();
    return new Wait(
        resource,
        delaySeconds
            * Math.min(1, turnCount / Math.max(1, load.storage().disk().scans().running().size())));
  }

  private double predictWait(Resource resource, double amount) {
    return switch (resource) {
      // A queued statement moves to the copy that would start it first.
      case Resource.SiteResource(Site.Server server) ->
          model.listServers(server.source()).stream()
              .mapToDouble(copy -> predictSiteWait(new Resource.SiteResource(copy), copy, amount))
              .min()
              .orElseGet(() -> predictSiteWait(resource, server, amount));
      case Resource.SiteResource(Site site) -> predictSiteWait(resource, site, amount);
      case Resource.LinkResource link -> predictLinkWait(link, amount);
    };
  }

  /**
   * A gateway serves users in turn, so a user waits for no more than the user's own backlog, slowed
   * by the number of users. Other coordinators are assumed to have as many users as this one.
   */
  private double predictSiteWait(Resource resource, Site site, double idleSeconds) {
    LoadState load = model.getLoad(site);
    double waitSeconds = computeWait(load, idleSeconds);
    if (waitSeconds <= DelayController.OVERLOAD_WAIT_FRACTION * maxQueueSeconds
        || !(site instanceof Site.Server server)) {
      return waitSeconds;
    }
    UserLedger.Usage usage = ledger.getUsage(user, resource, 1);
    double userCount = (usage.otherUserCount() + 1.0) * model.listNodes().size();
    List<Backlog.Group> competitors = new ArrayList<>();
    competitors.add(new Backlog.Group(userCount - 1, idleSeconds));
    for (Backlog.Group group : usage.ownBacklog().groups()) {
      competitors.add(new Backlog.Group(group.stageCount() * userCount, group.idleSeconds()));
    }
    Backlog backlog = new Backlog(competitors).scaleStageCounts(telemetry.getBacklogFactor(server));
    return Math.min(waitSeconds, computeWait(load.withBacklog(backlog), idleSeconds));
  }

  /** The sender reports only its send window; the rest of the backlog is this coordinator's own. */
  private double predictLinkWait(Resource.LinkResource resource, double textByteCount) {
    ClusterState state = model.getState();
    LinkState link =
        Route.chooseRoute(
                state,
                resource.fromNode(),
                resource.toNode(),
                textByteCount * state.compressionRatio())
            .link();
    double secondsPerByte = state.compressionRatio() / link.bytesPerSecond();
    Backlog backlog = ledger.getUsage(user, resource, secondsPerByte).totalBacklog();
    return Math.max(
        link.queuedByteCount() / link.bytesPerSecond(),
        computeWait(LoadState.of(1, 1, 1).withBacklog(backlog), textByteCount * secondsPerByte));
  }

  private double computeWait(LoadState load, double idleSeconds) {
    double slowdown = load.computeSlowdown(1);
    double startSeconds = Math.min(idleSeconds, START_FRACTION * maxQueueSeconds / slowdown);
    return load.predictSeconds(startSeconds) - startSeconds * slowdown;
  }
}

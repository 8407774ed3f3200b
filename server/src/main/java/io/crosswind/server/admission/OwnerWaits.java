package io.crosswind.server.admission;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.scheduling.SlotScheduler;
import io.crosswind.server.telemetry.Telemetry;
import java.util.List;
import java.util.function.Function;

/** Reads the wait of one user's demand from what the owner of its resource has published. */
record OwnerWaits(
    ClusterCostModel model,
    Telemetry telemetry,
    Function<String, SiteStalls> stallsByNode,
    QueryQueue queue,
    String user,
    double maxQueueSeconds) {
  /**
   * Statements that have far exceeded their estimates are expected to run this many times longer.
   */
  private static final double STALL_WAIT_FACTOR = 5;

  double predictSeconds(Demand demand) {
    if (demand.link() != null) {
      return demand.link().queuedByteCount() / demand.link().bytesPerSecond();
    }
    if (demand.work() == null || !(demand.resource() instanceof Resource.SiteResource(Site site))) {
      return 0;
    }
    WorkEstimate.Work work = demand.work();
    // A queued statement moves to the copy that would start it first.
    List<? extends Site> copies =
        site instanceof Site.Server server ? model.listServers(server.source()) : List.of(site);
    return Math.max(
        predictScanSeconds(site, work),
        copies.stream()
            .mapToDouble(copy ->
                Math.max(
                    predictBacklogSeconds(copy, demand.amount()),
                    STALL_WAIT_FACTOR * getStallSeconds(copy, work, demand.isPostgres())))
            .min()
            .orElse(0));
  }

  private double getStallSeconds(Site site, WorkEstimate.Work work, boolean isPostgres) {
    SiteStalls stalls = stallsByNode.apply(site.node());
    // The chunks of a scan may use the reserved connections.
    boolean isLong =
        work.cpuSeconds() > SlotScheduler.MAX_SHORT_IDLE_SECONDS
            && model.getLoad(site).findScheduledScan(work).isEmpty();
    if (site instanceof Site.Server server) {
      return stalls.getServerSeconds(server.server(), isLong);
    }
    if (isPostgres) {
      return stalls.getPostgresSeconds(isLong);
    }
    return isLong ? stalls.javaSeconds() : 0;
  }

  /**
   * Scans are no backlog to other statements, but share the device and cores, with users in turn.
   */
  private double predictScanSeconds(Site site, WorkEstimate.Work work) {
    LoadState load = model.getLoad(site);
    double delaySeconds = load.predictScanDelaySeconds(work, getStartSeconds());
    if (delaySeconds == 0) {
      return 0;
    }
    WorkQueue.UserShare share = queue.getUserShare(user, new Resource.SiteResource(site));
    double turnCount = (share.ownBacklog().countStages() + 1) * countUsers(share);
    return delaySeconds
        * Math.min(1, turnCount / Math.max(1, load.storage().disk().scans().running().size()));
  }

  /** A gateway serves users in turn, so a user waits for no more than each user's equal share. */
  private double predictBacklogSeconds(Site site, double idleSeconds) {
    LoadState load = model.getLoad(site);
    double waitSeconds = computeWait(load, idleSeconds);
    if (waitSeconds <= DelayController.OVERLOAD_WAIT_FRACTION * maxQueueSeconds
        || !(site instanceof Site.Server server)) {
      return waitSeconds;
    }
    WorkQueue.UserShare share = queue.getUserShare(user, new Resource.SiteResource(site));
    double userCount = countUsers(share);
    Backlog backlog =
        share
            .ownBacklog()
            .scaleStageCounts(userCount)
            .addBacklog(Backlog.of(Math.max(userCount - 1, 1e-9), idleSeconds))
            .scaleStageCounts(telemetry.getBacklogFactor(server));
    return Math.min(waitSeconds, computeWait(load.withBacklog(backlog), idleSeconds));
  }

  /** Other coordinators are assumed to have as many users as this one. */
  private double countUsers(WorkQueue.UserShare share) {
    return (share.otherUserCount() + 1.0) * model.listNodes().size();
  }

  private double computeWait(LoadState load, double idleSeconds) {
    double slowdown = load.computeSlowdown(1);
    double startSeconds = Math.min(idleSeconds, getStartSeconds() / slowdown);
    return load.predictSeconds(startSeconds) - startSeconds * slowdown;
  }

  private double getStartSeconds() {
    return QueryDemand.MAX_CHARGE_FRACTION * maxQueueSeconds;
  }
}

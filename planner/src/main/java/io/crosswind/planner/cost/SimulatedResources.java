package io.crosswind.planner.cost;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sites and links of one plan simulation, loaded with the work of other queries. */
final class SimulatedResources {
  /** The delay that one second of work is expected to impose on traffic that arrives later. */
  private static final double SOURCE_SECOND_PRICE = 0.15;

  private static final double MAX_LOCAL_ROUND_TRIP_SECONDS = 0.01;
  private static final double NODE_SECOND_PRICE = 0.05;
  private static final double LINK_SECOND_PRICE = 0.15;

  /** {@code load} excludes the simulated query's own stages. */
  record SiteResource(SharedResource processor, LoadState load) {}

  /**
   * Nodes and servers of one region share the link to another region.
   *
   * @param route a relay node or a local server, whose bytes have a pipe of their own
   */
  private record RegionPair(String fromRegion, String toRegion, @Nullable String route) {}

  private final ClusterCostModel model;
  private final ListMultimap<Site, ExecutionProgress.DispatchedStage> dispatchedBySite;
  private final EventQueue events;
  private final Map<Site, SiteResource> sites = new HashMap<>();
  private final Map<RegionPair, SharedResource> pipes = new HashMap<>();
  private final Map<Site, SharedResource> scanDevices = new HashMap<>();
  private final Map<Site, SharedResource> scanCores = new HashMap<>();
  private double imposedDelaySeconds;
  private double lossRiskSeconds;

  SimulatedResources(ClusterCostModel model, ExecutionProgress progress, EventQueue events) {
    this.model = model;
    dispatchedBySite =
        Multimaps.index(progress.stages().values(), each -> each.stage().site().withGeneration(0));
    this.events = events;
  }

  SiteResource getSite(Site site) {
    return sites.computeIfAbsent(site, this::createSite);
  }

  /** Starts a stage on its site and charges the delay that it imposes on other queries. */
  void runStage(Site site, WorkEstimate.Work work, Runnable onFinish) {
    SiteResource resource = getSite(site);
    LoadState load = resource.load();
    PageReads scan = load.findScheduledScan(work).orElse(null);
    if (scan != null) {
      runScan(site, ScanCost.estimate(load, work, scan), onFinish);
      imposedDelaySeconds +=
          SOURCE_SECOND_PRICE
              * Math.max(work.cpuSeconds(), load.storage().disk().predictReadSeconds(scan));
      return;
    }
    double idleSeconds = load.computeTypicalSeconds(work);
    double unsharedSeconds = idleSeconds * load.computeSlowdown(1);
    imposedDelaySeconds += ScanCost.predictBypassSeconds(load, work);
    // Under processor sharing, a stage delays the backlog by as much as the backlog delays it.
    imposedDelaySeconds +=
        load.predictSeconds(idleSeconds)
            - unsharedSeconds
            + unsharedSeconds
                * (site instanceof Site.Server ? SOURCE_SECOND_PRICE : NODE_SECOND_PRICE);
    resource.processor().addTask(idleSeconds, 1, onFinish);
  }

  private void runScan(Site site, ScanCost cost, Runnable onFinish) {
    int[] pendingCount = {2};
    Runnable onPartFinish =
        () -> {
          if (--pendingCount[0] == 0) {
            onFinish.run();
          }
        };
    scanDevices
        .computeIfAbsent(site, _ -> createScanResource(cost.competingReadSeconds()))
        .addTask(cost.readSeconds(), 1, onPartFinish);
    scanCores
        .computeIfAbsent(site, _ -> createScanResource(cost.competingCpuSeconds()))
        .addTask(cost.cpuSeconds(), 1, onPartFinish);
  }

  private SharedResource createScanResource(List<Double> competingSeconds) {
    var resource = new SharedResource(events, taskCount -> taskCount);
    competingSeconds.forEach(seconds -> resource.addTask(seconds, 1, () -> {}));
    return resource;
  }

  SimulatedFlow createNodeFlow(
      String fromNode, String toNode, Route route, double textByteCount, Runnable onDelivery) {
    return createFlow(
        new RegionPair(model.getRegion(fromNode), model.getRegion(toNode), route.relayNode()),
        route.link(),
        model.computeWireByteCount(textByteCount),
        Math.min(textByteCount, 1e6) / ClusterCostModel.CODEC_BYTES_PER_SECOND,
        onDelivery);
  }

  /** Returns the flow of a statement's rows from a server to its gateway. */
  SimulatedFlow createServerFlow(Site.Server site, double protocolByteCount, Runnable onDelivery) {
    ClusterState.ServerState server = model.getServer(site);
    // A local path's rate is what one server has reached beside the others, not their common limit.
    boolean isLocal =
        server.region().equals(model.getRegion(site.node()))
            && server.path().roundTripSeconds() < MAX_LOCAL_ROUND_TRIP_SECONDS;
    return createFlow(
        new RegionPair(
            server.region(), model.getRegion(site.node()), isLocal ? site.server() : null),
        server.path(),
        protocolByteCount,
        0,
        onDelivery);
  }

  double getImposedDelaySeconds() {
    return imposedDelaySeconds + lossRiskSeconds;
  }

  private SimulatedFlow createFlow(
      RegionPair regions,
      LinkState link,
      double byteCount,
      double codecSeconds,
      Runnable onDelivery) {
    SharedResource pipe = pipes.computeIfAbsent(regions, _ -> createPipe(link));
    imposedDelaySeconds +=
        (LINK_SECOND_PRICE * byteCount + Math.min(byteCount, link.queuedByteCount()))
            / link.bytesPerSecond();
    // Losses in several flows overlap, so together they cost at most the longest round trip.
    double riskSeconds = link.predictLossRiskSeconds(byteCount);
    if (riskSeconds > 0) {
      lossRiskSeconds += riskSeconds * Math.max(0, 1 - lossRiskSeconds / link.roundTripSeconds());
    }
    return new SimulatedFlow(
        events,
        pipe,
        link,
        byteCount,
        codecSeconds + link.predictLatencySeconds(byteCount),
        onDelivery);
  }

  private SharedResource createPipe(LinkState link) {
    var pipe = new SharedResource(events, taskCount -> taskCount);
    if (link.queuedByteCount() > 0) {
      // Queued bytes leave first. Many short tasks take almost the whole link until they finish.
      double taskCount = 1000;
      pipe.addTask(link.queuedByteCount() / link.bytesPerSecond() / taskCount, taskCount, () -> {});
    }
    return pipe;
  }

  /**
   * Returns the other queries' stages that can delay this query. A gateway starts stages by their
   * query's arrival, so those that have arrived since this query's stages did are behind it.
   */
  private Backlog findBacklogAhead(Site site, LoadState load) {
    Backlog backlog = load.backlog();
    double waitedSeconds = 0;
    boolean hasRunningStage = false;
    boolean hasUnstartedStage = false;
    for (ExecutionProgress.DispatchedStage dispatched :
        dispatchedBySite.get(site.withGeneration(0))) {
      StageProgress stage = dispatched.progress();
      WorkEstimate.Work work = dispatched.stage().work().expected();
      if (!stage.state().isFinal() && load.findScheduledScan(work).isEmpty()) {
        backlog = backlog.removeStage(load.computeIdleSeconds(work));
        waitedSeconds = Math.max(waitedSeconds, stage.queueSeconds());
        hasRunningStage |= stage.state() == StageProgress.State.RUNNING;
        hasUnstartedStage |= stage.state() != StageProgress.State.RUNNING;
      }
    }
    double stageCount = backlog.countStages();
    if (stageCount < load.slotCount() || !(hasRunningStage || hasUnstartedStage)) {
      return backlog;
    }
    double queuedFraction =
        hasUnstartedStage
            ? 1 - waitedSeconds / (load.withBacklog(backlog).predictDrainSeconds() + 1e-9)
            : 0;
    double fraction = Math.max(queuedFraction, Math.max(1, load.slotCount() - 1) / stageCount);
    return new Backlog(
        backlog.groups().stream()
            .map(group -> new Backlog.Group(group.stageCount() * fraction, group.idleSeconds()))
            .toList());
  }

  /** The query's own scans are either part of the simulated plan, or cancelled by it. */
  private LoadState removeOwnScans(Site site, LoadState load) {
    LoadState others = load;
    for (ExecutionProgress.DispatchedStage dispatched :
        dispatchedBySite.get(site.withGeneration(0))) {
      WorkEstimate.Work work = dispatched.stage().work().expected();
      PageReads scan = work.findChunkedScan().orElse(null);
      if (scan != null && !dispatched.progress().state().isFinal()) {

        others =
            others.removeScan(
                scan.table(),
                work.cpuSeconds() * (1 - RemainingWork.getFinishedFraction(dispatched.progress())));
      }
    }
    return others;
  }

  private SiteResource createSite(Site site) {
    LoadState load = removeOwnScans(site, model.getLoad(site));
    Backlog backlog = findBacklogAhead(site, load);
    var processor = new SharedResource(events, load::computeSlowdown);
    if (Double.isFinite(load.forecast().persistenceSeconds())) {
      events.scheduleAfter(
          load.forecast().persistenceSeconds() - events.getNowSeconds(),
          () -> processor.setSecondsPerUnit(load::computeLaterSlowdown));
    }
    for (Backlog.Group group : backlog.groups()) {
      processor.addTask(group.idleSeconds(), group.stageCount(), () -> {});
    }
    return new SiteResource(processor, load.withBacklog(backlog));
  }
}

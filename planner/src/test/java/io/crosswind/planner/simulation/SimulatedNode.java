package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.EventQueue;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.estimation.ClusterView;
import io.crosswind.planner.estimation.DeliverySampler;
import io.crosswind.planner.estimation.EstimateCalibrator;
import io.crosswind.planner.estimation.LinkEstimator;
import io.crosswind.planner.estimation.LoadProber;
import io.crosswind.planner.estimation.ProbeScheduler;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.ReportScheduler;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One node's real estimators, fed by the simulated sites and links as a running node feeds them.
 */
final class SimulatedNode {
  static final double TICK_SECONDS = 0.05;

  private static final int CORE_COUNT = 8;
  private static final int TICKS_PER_HEARTBEAT = 5;
  private static final double PROBE_LOG_NOISE = 0.12;
  private static final double MESSAGE_BYTE_COUNT = 256 << 10;

  /** A site of this node, with the truth and the estimator side by side. */
  record OwnedSite(SimulatedSite truth, SiteMonitor monitor) {}

  private static final class Peer {
    final DeliverySampler sampler = new DeliverySampler();
    final LinkEstimator estimator = sampler.getLink();
    final ProbeScheduler prober = ProbeScheduler.createForLink();
    final ReportScheduler scheduler = new ReportScheduler();
    double unackedByteCount;
    double progressSeconds;
    long changeCount;
  }

  private final String name;
  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final WorkModel workModel = new WorkModel();
  private final ClusterView view = new ClusterView();
  private final EstimateCalibrator calibrator = new EstimateCalibrator();
  private final Map<Site, OwnedSite> sites = new LinkedHashMap<>();
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private long tickCount;

  SimulatedNode(String name, SimulatedCluster cluster) {
    this.name = name;
    this.cluster = cluster;
    events = cluster.getEvents();
    addSite(new Site.Node(name, 0), CORE_COUNT);
  }

  void addSite(Site site, int coreCount) {
    var monitor = new SiteMonitor(site instanceof Site.Node ? coreCount : 1);

    sites.put(site, new OwnedSite(new SimulatedSite(events, coreCount), monitor));
  }

  /** The true work follows the estimates, so only their deviations are learned. */
  void recordWork(List<WorkModel.Sample> samples) {
    samples.stream()
        .map(sample -> new WorkModel.Sample(sample.quantity(), 0, 0, sample.weight()))
        .flatMap(sample -> workModel.recordSample(sample).stream())
        .forEach(
            correction -> peers.values().forEach(peer -> peer.scheduler.addCorrection(correction)));
  }

  void addPeer(String peer) {
    peers.put(peer, new Peer());
  }

  OwnedSite getSite(Site site) {
    return sites.get(site.withGeneration(0));
  }

  /** Returns the change points of this node's models plus those that the others have reported. */
  long getChangeCount() {
    return cluster.isOracle()
        ? cluster.getTrueChangeCount()
        : countLocalChanges() + peers.values().stream().mapToLong(peer -> peer.changeCount).sum();
  }

  ClusterView getView() {
    return view;
  }

  EstimateCalibrator getCalibrator() {
    return calibrator;
  }

  ClusterCostModel getCostModel() {
    if (cluster.getPolicy().reportIntervalSeconds() <= TICK_SECONDS) {
      view.applyReports(events.getNowSeconds(), name, listReports());
    }
    ClusterState state =
        view.buildState(
                events.getNowSeconds(),
                cluster.getRegionsByNode(),
                cluster.listPlacements(),
                !cluster.getPolicy().hasLiveCosts())
            .build();
    return new ClusterCostModel(
        name,
        cluster.isOracle() ? cluster.getTrueConditions().applyTo(state, 0) : state,
        workModel);
  }

  /** Sends bytes in acknowledged messages, which the link estimator sees. */
  void sendBulk(String toNode, double byteCount, Runnable onArrival) {
    peers.get(toNode).prober.recordUse(events.getNowSeconds());
    sendMessages(toNode, byteCount, onArrival);
  }

  private void sendMessages(String toNode, double byteCount, Runnable onArrival) {
    Peer peer = peers.get(toNode);
    double sendSeconds = events.getNowSeconds();
    peer.progressSeconds = peer.unackedByteCount == 0 ? sendSeconds : peer.progressSeconds;
    for (double remaining = Math.ceil(byteCount); remaining > 0; remaining -= MESSAGE_BYTE_COUNT) {
      double size = Math.min(remaining, MESSAGE_BYTE_COUNT);
      boolean isLast = remaining <= MESSAGE_BYTE_COUNT;
      peer.unackedByteCount += size;
      cluster
          .getLink(name, toNode)
          .sendBulk(
              size,
              () -> {
                cluster.getLink(toNode, name).sendControl(() -> recordAck(peer, size, sendSeconds));
                if (isLast) {
                  onArrival.run();
                }
              });
    }
  }

  void runTick() {
    double nowSeconds = events.getNowSeconds();
    sites.values().forEach(site -> probeSite(nowSeconds, site));
    peers.forEach((toNode, peer) -> probeLink(nowSeconds, toNode, peer));
    if (tickCount++ % Math.round(cluster.getPolicy().reportIntervalSeconds() / TICK_SECONDS) == 0) {
      List<Report> reports = listReports();
      view.applyReports(nowSeconds, name, reports);
      peers.forEach((toNode, peer) -> sendReports(nowSeconds, toNode, peer, reports));
    }
    events.scheduleAfter(TICK_SECONDS, this::runTick);
  }

  private void recordAck(Peer peer, double byteCount, double sendSeconds) {
    peer.unackedByteCount -= byteCount;
    peer.progressSeconds = events.getNowSeconds();
    peer.sampler.recordDelivery(
        events.getNowSeconds(),
        byteCount,
        events.getNowSeconds() - sendSeconds,
        peer.unackedByteCount);
  }

  private void probeSite(double nowSeconds, OwnedSite site) {
    SiteMonitor monitor = site.monitor();
    monitor.checkStages(nowSeconds);
    LoadProber.ProbeKind kind = monitor.getProber().chooseProbe(nowSeconds, 0);
    if (kind != LoadProber.ProbeKind.NONE) {
      monitor.recordBusyCount(nowSeconds, kind, site.truth().getBusyBackendCount());
    }
    if (kind == LoadProber.ProbeKind.GAP) {
      int runningCount = site.truth().getRunningCount();
      double slowdown = site.truth().computeSlowdown(runningCount + 1);
      double noise = cluster.getRandom().nextGaussian(0, slowdown > 1 ? PROBE_LOG_NOISE : 0.02);
      monitor.recordProbe(nowSeconds, Math.max(1, slowdown * Math.exp(noise)), runningCount);
      site.truth().setSlotCount(monitor.getLoad().chooseSlotLimit(nowSeconds));
    }
  }

  private void probeLink(double nowSeconds, String toNode, Peer peer) {
    SimulatedLink link = cluster.getLink(name, toNode);
    if (tickCount % TICKS_PER_HEARTBEAT == 0) {
      peer.sampler.recordRoundTrip(
          nowSeconds, link.drawDelaySeconds() + cluster.getLink(toNode, name).drawDelaySeconds());
      peer.sampler.recordSenderState(
          nowSeconds,
          peer.unackedByteCount,
          Math.min(peer.unackedByteCount, MESSAGE_BYTE_COUNT),
          nowSeconds - peer.progressSeconds,
          Double.POSITIVE_INFINITY);
    }
    int byteCount = peer.prober.chooseProbe(nowSeconds, peer.estimator);
    if (byteCount > 0) {
      peer.sampler.recordProbe(nowSeconds, byteCount, /* allowsRestart= */ false);
      sendMessages(toNode, byteCount, () -> {});
    }
  }

  private void sendReports(double nowSeconds, String toNode, Peer peer, List<Report> reports) {
    SimulatedNode receiver = cluster.getNode(toNode);
    peer.scheduler
        .chooseUpdate(
            nowSeconds,
            peer.estimator.getState(nowSeconds).bytesPerSecond(),
            countLocalChanges(),
            reports)
        .ifPresent(update ->
            cluster.getLink(name, toNode).sendControl(() -> receiver.applyUpdate(name, update)));
  }

  private void applyUpdate(String fromNode, ReportScheduler.Update update) {
    update.corrections().forEach(workModel::mergeCorrection);
    peers.get(fromNode).changeCount = update.changeCount();
    view.applyReports(events.getNowSeconds(), fromNode, update.reports());
  }

  private long countLocalChanges() {
    long count = 0;
    for (OwnedSite site : sites.values()) {
      count += site.monitor().getChangeCount();
    }
    for (Peer peer : peers.values()) {
      count += peer.estimator.getChangeCount();
    }
    return count;
  }

  private List<Report> listReports() {
    double nowSeconds = events.getNowSeconds();
    List<Report> reports = new ArrayList<>();
    if (cluster.getPolicy().hasLiveCosts() || nowSeconds < SimulatedCluster.STARTUP_SECONDS) {
      peers.forEach((toNode, peer) ->
          reports.add(new Report.LinkReport(toNode, peer.estimator.getState(nowSeconds), 0, 0)));
    }
    sites.forEach((site, owned) -> {
      LoadState load = owned.monitor().getState(nowSeconds, owned.truth().getSlotCount());
      reports.add(
          site instanceof Site.Server server
              ? new Report.ServerReport(
                  server.server(),
                  load,
                  SimulatedCluster.SERVER_PATH,
                  false,
                  1,
                  0,
                  0,
                  0,
                  1,
                  false,
                  0)
              : new Report.NodeReport(load));
    });
    return reports;
  }
}

package io.crosswind.server.balancing;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.scheduling.QueuedWork;
import io.crosswind.server.source.SnapshotLease;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.telemetry.Telemetry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Shows the oldest leases that wait at this gateway's servers to the other copies of their source.
 * A copy accepts those that it would start next, and their coordinators get a {@link RebindOffer}.
 */
public final class ReplicaBalancer implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(1);

  /** How long an offer stays open beyond the round trip to the coordinator. */
  private static final Duration OFFER_TIMEOUT = Duration.ofMillis(500);

  /** A move must gain this much, so that two equally long queues exchange nothing. */
  private static final double MIN_GAIN_SECONDS = 0.05;

  /**
   * It must also gain this fraction of the wait, so that moves do not chase the noise of long
   * queues.
   */
  private static final double MIN_GAIN_FRACTION = 0.25;

  private static final int MIN_CANDIDATE_COUNT = 4;
  private static final int MAX_CANDIDATE_COUNT = 64;

  /** Asks which {@code candidates} the server would start next. */
  public record TransferInquiry(String server, List<QueuedWork> candidates) {}

  /** The candidates that the server accepts. */
  public record TransferAnswer(List<Integer> indexes) {}

  private record WatchedLease(
      SnapshotLease lease, Site.Server site, String coordinator, long executionId) {}

  private record Candidate(WatchedLease watched, QueuedWork work) {}

  private record ServerPair(String server, String targetServer) {}

  private final Supplier<ClusterConfig> config;
  private final Exchange exchange;
  private final Telemetry telemetry;
  private final Set<WatchedLease> leases = ConcurrentHashMap.newKeySet();
  private final Set<ServerPair> pendingInquiries = ConcurrentHashMap.newKeySet();
  private final Map<ServerPair, Integer> lastAcceptedCounts = new ConcurrentHashMap<>();
  private final PeriodicTask pollTask;

  /** Registers with {@code exchange}, which must not have been started. */
  public ReplicaBalancer(
      Supplier<ClusterConfig> config,
      Exchange exchange,
      SourceGateway gateway,
      Telemetry telemetry) {
    this.config = config;
    this.exchange = exchange;
    this.telemetry = telemetry;
    exchange.registerCallHandler(
        TransferInquiry.class,
        (_, inquiry) ->
            new TransferAnswer(gateway.acceptTransfers(inquiry.server(), inquiry.candidates())));
    pollTask =
        new PeriodicTask(
            "replica-balancer",
            POLL_INTERVAL,
            Duration.ofMinutes(1),
            () -> !leases.isEmpty(),
            this::pollLeases);
  }

  /** Considers {@code lease} for a move until it has a snapshot, is closed or has been offered. */
  public void watchLease(
      SnapshotLease lease, Site.Server site, String coordinator, long executionId) {
    ClusterConfig currentConfig = config.get();
    if (currentConfig.planner().allowsLateBinding()
        && currentConfig
            .findSource(site.source())
            .filter(source -> source.servers().size() > 1)
            .isPresent()) {
      leases.add(new WatchedLease(lease, site, coordinator, executionId));
      pollTask.endIdleWait();
    }
  }

  @Override
  public void close() {
    pollTask.close();
  }

  private void pollLeases() {
    leases.removeIf(watched -> !watched.lease().isUnbound());
    Map<Site, List<Candidate>> candidatesBySite = new HashMap<>();
    for (WatchedLease watched : leases) {
      watched
          .lease()
          .findQueuedWork(MIN_GAIN_SECONDS)
          .ifPresent(work ->
              candidatesBySite
                  .computeIfAbsent(watched.site().withGeneration(0), _ -> new ArrayList<>())
                  .add(new Candidate(watched, work)));
    }
    if (candidatesBySite.isEmpty()) {
      return;
    }
    ClusterCostModel model = telemetry.getCostModel();
    for (List<Candidate> candidates : candidatesBySite.values()) {
      candidates.sort(
          Comparator.comparingDouble(candidate -> -candidate.work().getOverdueSeconds()));
      Site.Server site = candidates.getFirst().watched().site();
      for (Site.Server target : model.listServers(site.source())) {
        var pair = new ServerPair(site.server(), target.server());
        if (!target.server().equals(site.server()) && !pendingInquiries.contains(pair)) {
          sendInquiry(model, pair, target, candidates);
        }
      }
    }
  }

  /** A candidate competes at {@code target} as if it had arrived later by the cost of its move. */
  private void sendInquiry(
      ClusterCostModel model, ServerPair pair, Site.Server target, List<Candidate> queue) {
    List<Candidate> candidates =
        queue.stream()
            .limit(MAX_CANDIDATE_COUNT)
            .map(candidate ->
                new Candidate(
                    candidate.watched(),
                    candidate
                        .work()
                        .withAgeSeconds(
                            (1 - MIN_GAIN_FRACTION) * candidate.work().ageSeconds()
                                - predictMoveCost(model, candidate, target))))
            .filter(candidate -> candidate.work().ageSeconds() > 0)
            .sorted(Comparator.comparingDouble(candidate -> -candidate.work().getOverdueSeconds()))
            .limit(MIN_CANDIDATE_COUNT + 2L * lastAcceptedCounts.getOrDefault(pair, 0))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    pendingInquiries.add(pair);
    var inquiry =
        new TransferInquiry(target.server(), candidates.stream().map(Candidate::work).toList());
    var _ =
        exchange
            .call(target.node(), inquiry, TransferAnswer.class, INQUIRY_TIMEOUT)
            .thenAccept(answer -> {
              lastAcceptedCounts.put(pair, answer.indexes().size());
              answer
                  .indexes()
                  .forEach(index -> sendOffer(model, candidates.get(index).watched(), target));
            })
            .whenComplete((_, _) -> pendingInquiries.remove(pair));
  }

  private void sendOffer(ClusterCostModel model, WatchedLease watched, Site.Server target) {
    double roundTripSeconds =
        2 * model.predictTransferSeconds(watched.site().node(), watched.coordinator(), 0);
    if (leases.remove(watched)
        && watched
            .lease()
            .suspendIfUnbound(OFFER_TIMEOUT.plusMillis((long) (roundTripSeconds * 1e3)))) {
      exchange.send(
          watched.coordinator(),
          new RebindOffer(watched.executionId(), watched.site(), target),
          Exchange.Priority.CONTROL);
    }
  }

  /**
   * Returns how much earlier a lease must start at {@code target} to finish sooner. The consumers
   * stay where they are, so its rows are charged with the way back to this node.
   */
  private static double predictMoveCost(
      ClusterCostModel model, Candidate candidate, Site.Server target) {
    Site.Server site = candidate.watched().site();
    String coordinator = candidate.watched().coordinator();
    QueuedWork work = candidate.work();
    double seconds =
        model.predictTransferSeconds(site.node(), coordinator, 0)
            + model.predictTransferSeconds(coordinator, target.node(), 0)
            + model.predictTransferSeconds(target.node(), site.node(), work.byteCount())
            + predictRunSeconds(model, target, work)
            - predictRunSeconds(model, site, work);
    return MIN_GAIN_SECONDS + Math.max(0, seconds);
  }

  /** Returns the time from the grant of a slot until the last row has reached the gateway. */
  private static double predictRunSeconds(
      ClusterCostModel model, Site.Server server, QueuedWork work) {
    LoadState load = model.getLoad(server);
    return work.idleSeconds()
            * load.computeSlowdown(Math.min(load.slotCount(), load.backlog().countStages() + 1))
        + model.predictStageSeconds(server, new WorkEstimate.Work(0, work.byteCount(), 0), 0);
  }
}

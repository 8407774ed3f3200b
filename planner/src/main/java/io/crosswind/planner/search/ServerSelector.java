package io.crosswind.planner.search;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.UnreachableSource;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Chooses the one server that an attempt reads for each source. */
final class ServerSelector {
  /** Servers within this fraction of the best are all likely, so that queries do not herd. */
  private static final double TIE_FRACTION = 0.1;

  /** A busy server gets no share once it would take this many times as long as the best. */
  private static final double MAX_TIME_RATIO = 3;

  /**
   * Is added to both times. A queue varies by about this much as its statements start and end, and
   * the gateways correct such differences.
   */
  private static final double DAMPING_SECONDS = 1;

  /** The statements that a plan sends to one source, and their total work. */
  private record SourceWork(Work work, int statementCount) {}

  private static final SourceWork NOMINAL_WORK = new SourceWork(new Work(100, 5_000, 0.01), 2);

  private final CostModel costModel;
  private final RandomGenerator random;

  /** The point in [0, 1) that selects among queued servers; 0 selects the best. */
  private final double drawPoint;

  private boolean hasDrawn;
  private final Map<String, List<Site.Server>> candidatesBySource = new LinkedHashMap<>();
  private final Map<String, Site.Server> serversInUse = new HashMap<>();
  private final Map<Site.Server, Double> tieBreakers = new HashMap<>();

  /** Throws a connection failure if one of {@code sources} has no server. */
  ServerSelector(
      Set<String> sources,
      CostModel costModel,
      ExecutionProgress progress,
      RandomGenerator random) {
    this.costModel = costModel;
    this.random = random;
    drawPoint = progress.stages().isEmpty() ? random.nextDouble() : 0;
    Map<Site.Server, Double> finishedSeconds = new HashMap<>();
    for (DispatchedStage stage : progress.stages().values()) {
      if (stage.stage().site().withGeneration(0) instanceof Site.Server server
          && !progress.excludedServers().contains(server.server())) {
        double seconds =
            finishedSeconds.merge(server, stage.progress().executionSeconds(), Double::sum);
        serversInUse.merge(
            server.source(),
            server,
            (old, _) -> seconds > finishedSeconds.getOrDefault(old, 0.0) ? server : old);
      }
    }
    for (String source : sources) {
      List<Site.Server> all = costModel.listServers(source);
      List<Site.Server> candidates =
          progress.excludedServers().isEmpty()
              ? all
              : all.stream()
                  .filter(each -> !progress.excludedServers().contains(each.server()))
                  .toList();
      if (candidates.isEmpty()) {
        candidates = all.isEmpty() ? Stream.ofNullable(serversInUse.get(source)).toList() : all;
      }
      if (candidates.isEmpty()) {
        throw new QueryException(UnreachableSource.createError(source));
      }
      candidatesBySource.put(source, candidates);
    }
  }

  /** Keeps the servers that are in use, and takes the nearest for the other sources. */
  Map<String, Site.Server> chooseInitialServers() {
    Map<String, Site.Server> servers = new HashMap<>();
    candidatesBySource.forEach((source, candidates) -> {
      Site.Server inUse = serversInUse.get(source);
      servers.put(
          source,
          inUse != null && candidates.contains(inUse)
              ? inUse
              : chooseServer(candidates, NOMINAL_WORK));
    });
    return servers;
  }

  /** Takes the server that is best for the work that {@code plan} gives each source. */
  Map<String, Site.Server> chooseServersForPlan(Plan plan) {
    Map<String, SourceWork> workBySource = new HashMap<>();
    for (Stage stage : plan.stages()) {
      if (stage.site() instanceof Site.Server server) {
        workBySource.merge(
            server.source(),
            new SourceWork(stage.work().expected(), 1),
            ServerSelector::addSourceWork);
      }
    }

    Map<String, Site.Server> servers = new HashMap<>();
    candidatesBySource.forEach((source, candidates) ->
        servers.put(
            source, drawServer(candidates, workBySource.getOrDefault(source, NOMINAL_WORK))));
    return servers;
  }

  /**
   * Returns whether {@link #chooseServersForPlan} has spread the load instead of taking the best.
   */
  boolean hasDrawn() {
    return hasDrawn;
  }

  Map<String, Site.Server> chooseRandomServers() {
    Map<String, Site.Server> servers = new HashMap<>();
    candidatesBySource.forEach((source, candidates) ->
        servers.put(source, candidates.get(random.nextInt(candidates.size()))));
    return servers;
  }

  private static SourceWork addSourceWork(SourceWork first, SourceWork second) {
    return new SourceWork(
        addWork(first.work(), second.work()), first.statementCount() + second.statementCount());
  }

  private static Work addWork(Work first, Work second) {
    return new Work(
        first.rowCount() + second.rowCount(),
        first.byteCount() + second.byteCount(),
        first.cpuSeconds() + second.cpuSeconds(),
        Stream.concat(first.pageReads().stream(), second.pageReads().stream()).toList());
  }

  private Site.Server chooseServer(List<Site.Server> candidates, SourceWork work) {
    return candidates.size() == 1
        ? candidates.getFirst()
        : Collections.min(
            candidates, Comparator.comparingDouble(server -> scoreServer(server, work)));
  }

  /**
   * Takes the best server, unless that is busy and one is saturated. An error of a few percent in a
   * predicted wait would then send all queries to one server for a while. Each server instead gets
   * a share in proportion to its capacity, which is reduced the longer its wait is. A query that
   * has started leaves the choice to the gateways.
   */
  private Site.Server drawServer(List<Site.Server> candidates, SourceWork sourceWork) {
    Work work = sourceWork.work();
    Site.Server best = chooseServer(candidates, sourceWork);
    if (candidates.size() == 1) {
      return best;
    }
    Site.Server inUse = serversInUse.get(best.source());
    if (inUse != null && candidates.contains(inUse) && costModel.getLoad(best).isSaturated()) {
      return inUse;
    }
    double maxWaitSeconds =
        candidates.stream()
            .map(costModel::getLoad)
            .filter(LoadState::isSaturated)
            .mapToDouble(load ->
                load.predictSeconds(work) - load.withBacklog(Backlog.EMPTY).predictSeconds(work))
            .max()
            .orElse(0);
    if (drawPoint == 0
        || maxWaitSeconds <= 0
        || costModel.getLoad(best).backlog().countStages() < 1) {
      return best;
    }
    double bestSeconds = predictSeconds(best, sourceWork);
    hasDrawn = true;
    double[] weights = new double[candidates.size()];
    for (int index = 0; index < weights.length; index++) {
      Site.Server server = candidates.get(index);
      LoadState load = costModel.getLoad(server);
      boolean isTooFar =
          predictTransferSeconds(server, work) - predictTransferSeconds(best, work)
              > maxWaitSeconds / 2;
      double timeRatio =
          (predictSeconds(server, sourceWork) + DAMPING_SECONDS) / (bestSeconds + DAMPING_SECONDS);
      weights[index] =
          isTooFar
              ? 0
              : load.slotCount()
                  / load.computeSlowdown(load.slotCount())
                  * Math.max(0, MAX_TIME_RATIO - timeRatio);
    }
    double remainder = drawPoint * Arrays.stream(weights).sum();
    for (int index = 0; index < weights.length; index++) {
      remainder -= weights[index];
      if (remainder < 0) {
        return candidates.get(index);
      }
    }
    return best;
  }

  /** Returns the round trip of a statement that does no work. */
  private double predictTransferSeconds(Site.Server server, Work work) {
    return predictRoundTripSeconds(
        costModel, server, new Work(work.rowCount(), work.byteCount(), 0));
  }

  /** Returns the time from the dispatch of {@code work} until the coordinator has its rows. */
  static double predictRoundTripSeconds(CostModel costModel, Site.Server server, Work work) {
    String coordinator = costModel.getCoordinatorNode();
    return costModel.predictTransferSeconds(coordinator, server.node(), 0)
        + costModel.predictStageSeconds(server, work, 0)
        + costModel.predictTransferSeconds(server.node(), coordinator, work.byteCount());
  }

  private double predictSeconds(Site.Server server, SourceWork work) {
    return predictRoundTripSeconds(costModel, server, work.work())
        + costModel.predictSerialDelaySeconds(server, work.statementCount());
  }

  private double scoreServer(Site.Server server, SourceWork work) {
    return predictSeconds(server, work)
        * tieBreakers.computeIfAbsent(server, _ -> 1 + TIE_FRACTION * random.nextDouble());
  }
}

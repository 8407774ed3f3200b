package io.crosswind.planner.cost;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Conditions that one query is told instead of the measured ones. A test that supplies the true
 * ones gets the plans and routes of an oracle. Times count from the query's start, and of two
 * entries that have begun, the later in its list applies. See journal/cost-oracle.md.
 */
public record AssumedConditions(List<ServerCondition> servers, List<LinkCondition> links) {
  public static final AssumedConditions NONE = new AssumedConditions(List.of(), List.of());

  private static final double LOG_DEVIATION = 0.1;

  /** From {@code afterMs} on, the server's own traffic slows a stage {@code slowdown} times. */
  public record ServerCondition(double afterMs, String name, double slowdown) {
    public ServerCondition {
      checkArgument(
          slowdown >= 1 && slowdown <= 1e3, "slowdown must be 1 to 1000, got %s", slowdown);
    }
  }

  /** The state of one direction of a link from {@code afterMs} on. */
  public record LinkCondition(
      double afterMs, String fromRegion, String toRegion, double rttMs, double mbitS, double loss) {
    public LinkCondition {
      checkArgument(rttMs >= 0.01 && rttMs <= 6e4, "rtt_ms must be 0.01 to 60000, got %s", rttMs);
      checkArgument(mbitS >= 0.01 && mbitS <= 1e6, "mbit_s must be 0.01 to 1000000, got %s", mbitS);
      checkArgument(loss >= 0 && loss <= 1, "loss must be 0 to 1, got %s", loss);
    }
  }

  public boolean isEmpty() {
    return servers.isEmpty() && links.isEmpty();
  }

  /** Returns a number that increases whenever an entry begins. */
  public long countChanges(double elapsedSeconds) {
    return servers.stream().filter(each -> each.afterMs() <= 1e3 * elapsedSeconds).count()
        + links.stream().filter(each -> each.afterMs() <= 1e3 * elapsedSeconds).count();
  }

  /** Returns {@code measured} with the assumed values. Queues and TCP's state stay as measured. */
  public ClusterState applyTo(ClusterState measured, double elapsedSeconds) {
    Map<String, Double> slowdowns = new HashMap<>();
    servers.stream()
        .filter(each -> each.afterMs() <= 1e3 * elapsedSeconds)
        .forEach(each -> slowdowns.put(each.name(), each.slowdown()));
    Map<List<String>, LinkCondition> linksByRegions = new HashMap<>();
    links.stream()
        .filter(each -> each.afterMs() <= 1e3 * elapsedSeconds)
        .forEach(each -> linksByRegions.put(List.of(each.fromRegion(), each.toRegion()), each));

    Map<String, ClusterState.ServerState> newServers = new LinkedHashMap<>();
    measured
        .servers()
        .forEach((name, server) -> {
          Double slowdown = slowdowns.get(name);
          LinkCondition path =
              linksByRegions.get(
                  List.of(server.region(), getRegion(measured, server.site().node())));
          newServers.put(
              name,
              new ClusterState.ServerState(
                  server.site(),
                  server.region(),
                  slowdown == null ? server.load() : applySlowdown(server.load(), slowdown),
                  path == null ? server.path() : applyCondition(server.path(), path),
                  server.hasSerialSnapshots()));
        });
    Map<String, Map<String, LinkState>> newLinks = new HashMap<>();
    measured
        .links()
        .forEach((from, outgoingLinks) ->
            outgoingLinks.forEach((to, link) -> {
              LinkCondition condition =
                  linksByRegions.get(List.of(getRegion(measured, from), getRegion(measured, to)));
              newLinks
                  .computeIfAbsent(from, _ -> new HashMap<>())
                  .put(to, condition == null ? link : applyCondition(link, condition));
            }));
    return new ClusterState(
        measured.nodes(), ServerStates.copyOf(newServers), newLinks, measured.compressionRatio());
  }

  private static String getRegion(ClusterState state, String node) {
    ClusterState.NodeState nodeState = state.nodes().get(node);
    return nodeState == null ? node : nodeState.region();
  }

  private static LoadState applySlowdown(LoadState load, double slowdown) {
    return new LoadState(
        load.coreCount(),
        LoadState.of(load.coreCount(), load.slotCount(), slowdown).backgroundProcessCount(),
        load.workFactor(),
        load.slotCount(),
        load.backlog(),
        LOG_DEVIATION,
        load.storage(),
        LoadForecast.CONSTANT);
  }

  private static LinkState applyCondition(LinkState link, LinkCondition condition) {
    double bytesPerSecond = condition.mbitS() * 1e6 / 8;
    return new LinkState(
        link.isUp() && condition.loss() < 1,
        condition.rttMs() / 1e3,
        bytesPerSecond,
        Math.min(link.initialBytesPerSecond(), bytesPerSecond),
        condition.loss(),
        link.queuedByteCount(),
        LOG_DEVIATION,
        link.isPaced());
  }
}

package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.cost.EventQueue;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.estimation.ClusterView;
import io.crosswind.planner.plan.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Five regions with one node each, and the servers that a scenario adds. */
final class SimulatedCluster {
  static final List<String> NODES = List.of("us-east", "us-west", "eu", "sa", "apac");
  static final double LINK_BYTES_PER_SECOND = 12.5e6;
  static final LinkState SERVER_PATH = LinkState.of(0.002, 1e9);
  static final double STARTUP_SECONDS = 10;

  private static final double[][] ROUND_TRIP_MILLIS = {
    {0, 65, 80, 120, 180},
    {65, 0, 140, 170, 110},
    {80, 140, 0, 180, 160},
    {120, 170, 180, 0, 180},
    {180, 110, 160, 180, 0}
  };

  /**
   * How coordinators choose among plans.
   *
   * @param reportIntervalSeconds how often gateways may report
   * @param tieLogDeviation the noise by which candidates' costs are multiplied
   */
  record Policy(
      boolean hasLiveCosts,
      double reportIntervalSeconds,
      boolean hasReservations,
      double tieLogDeviation) {
    static final Policy DEFAULT = new Policy(true, SimulatedNode.TICK_SECONDS, true, 0.1);
  }

  private final EventQueue events = new EventQueue();
  private final RandomGenerator random;
  private final Policy policy;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private final Map<String, String> regionsByNode = new LinkedHashMap<>();
  private final Map<String, Map<String, SimulatedLink>> links = new HashMap<>();
  private final List<ClusterView.ServerPlacement> placements = new ArrayList<>();
  private boolean isOracle;
  private long trueChangeCount;
  private AssumedConditions trueConditions = AssumedConditions.NONE;

  SimulatedCluster(long seed, Policy policy) {
    random = new SplittableRandom(seed);
    this.policy = policy;
    for (int from = 0; from < NODES.size(); from++) {
      String name = NODES.get(from);
      var node = new SimulatedNode(name, this);
      nodes.put(name, node);
      regionsByNode.put(name, name);
      links.put(name, new HashMap<>());
      for (int to = 0; to < NODES.size(); to++) {
        if (to != from) {
          node.addPeer(NODES.get(to));
          double delaySeconds = ROUND_TRIP_MILLIS[from][to] / 2000;
          links
              .get(name)
              .put(
                  NODES.get(to),
                  new SimulatedLink(events, random, delaySeconds, LINK_BYTES_PER_SECOND));
        }
      }
      events.scheduleAfter(random.nextDouble(SimulatedNode.TICK_SECONDS), node::runTick);
    }
  }

  Site.Server addServer(String source, String server, String node, int coreCount) {
    var site = new Site.Server(source, server, node, 0);
    getNode(node).addSite(site, coreCount);
    placements.add(new ClusterView.ServerPlacement(site, node));
    return site;
  }

  void setOracle(boolean value) {
    isOracle = value;
  }

  boolean isOracle() {
    return isOracle;
  }

  /** Schedules a change of a server's load or of a link, of which an oracle learns at once. */
  void scheduleChange(double delaySeconds, Runnable change) {
    events.scheduleAfter(
        delaySeconds,
        () -> {
          change.run();
          trueChangeCount++;
          trueConditions = readTrueConditions();
        });
  }

  long getTrueChangeCount() {
    return trueChangeCount;
  }

  AssumedConditions getTrueConditions() {
    return trueConditions;
  }

  private AssumedConditions readTrueConditions() {
    List<AssumedConditions.LinkCondition> linkConditions = new ArrayList<>();
    links.forEach((from, outgoingLinks) ->
        outgoingLinks.forEach((to, link) ->
            linkConditions.add(
                new AssumedConditions.LinkCondition(
                    0,
                    from,
                    to,
                    2e3 * link.getMeanDelaySeconds(),
                    link.getBytesPerSecond() * 8 / 1e6,
                    0))));
    return new AssumedConditions(
        placements.stream()
            .map(each ->
                new AssumedConditions.ServerCondition(
                    0, each.site().server(), getSite(each.site()).computeSlowdown(1)))
            .toList(),
        linkConditions);
  }

  void runFor(double seconds) {
    double endSeconds = events.getNowSeconds() + seconds;
    events.runUntil(() -> events.getNowSeconds() >= endSeconds);
  }

  /** Runs {@code action} at {@code toNode} after a control message's delay. */
  void sendControl(String fromNode, String toNode, Runnable action) {
    if (fromNode.equals(toNode)) {
      events.scheduleAfter(0, action);
    } else {
      getLink(fromNode, toNode).sendControl(action);
    }
  }

  SimulatedSite getSite(Site site) {
    return getNode(site.node()).getSite(site).truth();
  }

  SimulatedLink getLink(String fromNode, String toNode) {
    return links.get(fromNode).get(toNode);
  }

  SimulatedNode getNode(String name) {
    return nodes.get(name);
  }

  EventQueue getEvents() {
    return events;
  }

  RandomGenerator getRandom() {
    return random;
  }

  Policy getPolicy() {
    return policy;
  }

  Map<String, String> getRegionsByNode() {
    return regionsByNode;
  }

  List<ClusterView.ServerPlacement> listPlacements() {
    return placements;
  }
}

package io.crosswind.planner.optimizer;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.optimizer.step.FragmentGraph;
import io.crosswind.planner.optimizer.step.PartitionSkew;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Groups a fragment's servers, so that a search takes time by regions and not by partitions. */
final class ServerGroups {
  /** Servers behind one node count as one if their times are within about this factor. */
  private static final double SPEED_CLASS_RATIO = 1.6;

  /** A step takes time quadratic in the groups, so beyond this a region counts as one node. */
  private static final int MAX_NODE_GROUP_COUNT = 12;

  private static final Work NOMINAL_WORK = new Work(100, 5_000, 0.02);

  private final Map<Site.Server, Double> nominalSeconds = new HashMap<>();
  private final IdentityHashMap<List<String>, List<Group>> groupsBySources =
      new IdentityHashMap<>();
  private final IdentityHashMap<FragmentGraph.Vertex, List<Group>> skewedGroups =
      new IdentityHashMap<>();
  private final CostModel costModel;
  private final Map<String, Site.Server> servers;

  /**
   * The similarly fast servers of a fragment behind one node, or in one region. {@code share} is
   * their fraction of its output.
   */
  record Group(Site.Server slowestServer, double share, double nodeShare) {}

  ServerGroups(CostModel costModel, Map<String, Site.Server> servers) {
    this.costModel = costModel;
    this.servers = servers;
  }

  List<Group> listGroups(FragmentGraph.Vertex vertex) {
    List<String> sources = vertex.fragment().sources();
    PartitionSkew skew = vertex.findSkew();
    return skew == null
        ? groupsBySources.computeIfAbsent(sources, _ -> groupServers(sources, _ -> 1))
        : skewedGroups.computeIfAbsent(vertex, _ -> groupServers(sources, skew::getShare));
  }

  private List<Group> groupServers(List<String> sources, ToDoubleFunction<String> sizeFunction) {
    List<Site.Server> all =
        sources.stream().map(source -> Objects.requireNonNull(servers.get(source))).toList();
    Collection<List<Site.Server>> groups = groupBySpeed(all, Site.Server::node);
    if (groups.size() > MAX_NODE_GROUP_COUNT) {
      groups = groupBySpeed(all, server -> costModel.getRegion(server.node()));
    }
    Map<String, Double> sizesByNode = new HashMap<>();
    double totalSize = sources.stream().mapToDouble(sizeFunction).sum();
    for (Site.Server server : all) {
      sizesByNode.merge(server.node(), sizeFunction.applyAsDouble(server.source()), Double::sum);
    }
    List<Group> result = new ArrayList<>();
    for (List<Site.Server> members : groups) {
      Site.Server slowest =
          Collections.max(members, Comparator.comparingDouble(this::predictNominalSeconds));
      double size = members.stream().map(Site.Server::source).mapToDouble(sizeFunction).sum();
      double nodeSize = sizesByNode.getOrDefault(slowest.node(), 0.0);
      result.add(new Group(slowest, size / totalSize, nodeSize / totalSize));
    }
    return result;
  }

  private Collection<List<Site.Server>> groupBySpeed(
      List<Site.Server> all, Function<Site.Server, String> locationFunction) {
    Map<Map.Entry<String, Long>, List<Site.Server>> groups = new LinkedHashMap<>();
    for (Site.Server server : all) {
      long speedClass =
          Math.round(Math.log(predictNominalSeconds(server)) / Math.log(SPEED_CLASS_RATIO));
      groups
          .computeIfAbsent(
              Map.entry(locationFunction.apply(server), speedClass), _ -> new ArrayList<>())
          .add(server);
    }
    return groups.values();
  }

  private double predictNominalSeconds(Site.Server server) {
    return nominalSeconds.computeIfAbsent(
        server, _ -> costModel.predictStageSeconds(server, NOMINAL_WORK, 0));
  }
}

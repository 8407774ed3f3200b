package io.crosswind.testbed.fleet;

import io.crosswind.testbed.wan.Site;
import io.crosswind.testbed.wan.Topology;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where the Crosswind nodes run. */
public enum Layout {
  /** One node in each region. */
  REGIONAL,
  /** {@link #REGIONAL} with a second voter in the home region, where commits then complete. */
  NEAR_QUORUM,
  /** Three nodes in the home region. */
  CENTRAL,
  /** One node in the home region. */
  SINGLE_NODE;

  /** Returns one site per node, named by the node's ID. */
  List<Site> listNodeSites(Topology topology) {
    return switch (this) {
      case REGIONAL ->
          topology.regions().stream().map(region -> new Site(region + "-1", region)).toList();
      case NEAR_QUORUM ->
          Stream.concat(
                  listSitesInRegion(topology.getHomeRegion(), 2).stream(),
                  REGIONAL.listNodeSites(topology).stream())
              .distinct()
              .toList();
      case CENTRAL -> listSitesInRegion(topology.getHomeRegion(), 3);
      case SINGLE_NODE -> listSitesInRegion(topology.getHomeRegion(), 1);
    };
  }

  private static List<Site> listSitesInRegion(String region, int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(number -> new Site(region + "-" + number, region))
        .toList();
  }
}

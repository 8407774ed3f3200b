package io.crosswind.testbed.faults;

import com.google.common.collect.Maps;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The faults of the network. Several may be in effect at once. Thread-safe. */
final class NetworkFaults {
  private static final double SLOW_MEGABITS_PER_SECOND = 2;

  private record Block(List<Site> senders, List<Site> receivers) {}

  private final Network network;
  private final List<Site> nodeSites;
  private final List<Block> activeBlocks = new ArrayList<>();

  NetworkFaults(Fleet fleet) {
    network = fleet.getNetwork();
    nodeSites = fleet.getNodes().stream().map(CrosswindNode::getSite).toList();
  }

  /** Returns the other node's site for a fault between two nodes, and otherwise {@code site}. */
  Site drawPeer(Fault fault, Site site, RandomGenerator random) {
    return fault == Fault.SPLIT_PAIR || fault == Fault.LOSSY_LINK
        ? FaultInjector.drawItem(random, excludeSites(nodeSites, List.of(site)))
        : site;
  }

  /** Returns the action that undoes the fault. {@code peer} comes from {@link #drawPeer}. */
  Runnable applyFault(Fault fault, Site site, Site peer, RandomGenerator random) {
    List<Site> self = List.of(site);
    List<Site> peers = excludeSites(nodeSites, self);
    List<Site> region = network.getSitesInRegion(site.region());
    return switch (fault) {
      case ISOLATE_NODE -> partitionSites(self, excludeSites(network.getSites(), self));
      case DROP_OUTGOING -> blockTraffic(List.of(new Block(self, peers)));
      case DROP_INCOMING -> blockTraffic(List.of(new Block(peers, self)));
      case SPLIT_PAIR -> partitionSites(self, List.of(peer));
      case PARTITION_REGION -> partitionSites(region, excludeSites(network.getSites(), region));
      case CUT_GATEWAY -> partitionSites(self, List.of(Site.ofDatabases(site.region())));
      case LOSSY_LINK ->
          changeLinks(
              List.of(new Link(site.region(), peer.region())),
              normal -> normal.withLossPercent(20).withJitterMillis(200));
      case SLOW_LINKS -> slowLinks(random.nextInt(2));
      default -> throw new IllegalArgumentException(fault + " is not a fault of the network");
    };
  }

  /** Slows every link between two regions, and returns the action that restores them. */
  Runnable slowLinks(double lossPercent) {
    List<String> regions = network.getTopology().regions();
    return changeLinks(
        regions.stream()
            .flatMap(from -> regions.stream().map(to -> new Link(from, to)))
            .filter(Link::crossesRegions)
            .toList(),
        normal ->
            normal.withMegabitsPerSecond(SLOW_MEGABITS_PER_SECOND).withLossPercent(lossPercent));
  }

  private Runnable changeLinks(List<Link> links, UnaryOperator<LinkConditions> change) {
    Map<Link, LinkConditions> normal = Maps.toMap(links, network.getTopology()::getConditions);
    normal.forEach((link, conditions) -> network.setDirectedLink(link, change.apply(conditions)));
    return () -> normal.forEach(network::setDirectedLink);
  }

  private Runnable partitionSites(List<Site> firstSide, List<Site> secondSide) {
    return blockTraffic(
        List.of(new Block(firstSide, secondSide), new Block(secondSide, firstSide)));
  }

  private synchronized Runnable blockTraffic(List<Block> blocks) {
    activeBlocks.addAll(blocks);
    blocks.forEach(block -> network.blockTraffic(block.senders(), block.receivers()));
    return () -> removeBlocks(blocks);
  }

  private synchronized void removeBlocks(List<Block> blocks) {
    blocks.forEach(activeBlocks::remove);
    network.healPartitions();
    activeBlocks.forEach(block -> network.blockTraffic(block.senders(), block.receivers()));
  }

  private static List<Site> excludeSites(List<Site> sites, List<Site> excluded) {
    return sites.stream().filter(site -> !excluded.contains(site)).toList();
  }
}

package io.crosswind.testbed.wan;

import java.util.Collection;
import java.util.List;

/** The network between the sites of a testbed. */
public interface Network {
  /** Returns false if all sites share the host's loopback, where conditions cannot be changed. */
  boolean isSimulated();

  List<Site> getSites();

  /** Returns the IPv4 address at which the other sites reach {@code site}. */
  String getAddress(Site site);

  /** Returns a command that runs {@code command} in the namespace of {@code site}. */
  List<String> wrapCommand(Site site, List<String> command);

  /**
   * Returns a port on the host's 127.0.0.1 that leads to {@code port} of {@code serverSite}. Its
   * traffic crosses the network from {@code clientSite}, or no link if the two sites are equal.
   */
  int exposePort(Site clientSite, Site serverSite, int port);

  /** Returns the current conditions. */
  Topology getTopology();

  void setDirectedLink(Link link, LinkConditions conditions);

  /** Drops all packets from {@code senders} to {@code receivers}, until {@link #healPartitions}. */
  void blockTraffic(Collection<Site> senders, Collection<Site> receivers);

  void healPartitions();

  /** Returns the counters of every directed link, or an empty list if not simulated. */
  List<LinkCounters> readCounters();

  /** Sets both directions between two regions. */
  default void setLink(String firstRegion, String secondRegion, LinkConditions conditions) {
    var link = new Link(firstRegion, secondRegion);
    setDirectedLink(link, conditions);
    setDirectedLink(link.reverse(), conditions);
  }

  /** Drops all packets between two groups of sites, in both directions. */
  default void partitionSites(Collection<Site> firstSide, Collection<Site> secondSide) {
    blockTraffic(firstSide, secondSide);
    blockTraffic(secondSide, firstSide);
  }

  default List<Site> getSitesInRegion(String region) {
    return getSites().stream().filter(site -> site.region().equals(region)).toList();
  }

  /** Returns the bytes delivered between different regions so far. */
  default long readWanBytes() {
    return readCounters().stream()
        .filter(counters -> counters.link().crossesRegions())
        .mapToLong(LinkCounters::deliveredBytes)
        .sum();
  }
}

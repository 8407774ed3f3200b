package io.crosswind.testbed.wan;

import io.crosswind.testbed.process.TestbedException;
import java.util.Collection;
import java.util.List;

/** Puts all sites on the host's loopback interface, without delay. */
public final class LoopbackNetwork implements Network {
  private final Topology topology;
  private final List<Site> sites;

  public LoopbackNetwork(Topology topology, List<Site> sites) {
    this.topology = topology;
    this.sites = List.copyOf(sites);
  }

  @Override
  public boolean isSimulated() {
    return false;
  }

  @Override
  public List<Site> getSites() {
    return sites;
  }

  @Override
  public String getAddress(Site site) {
    return "127.0.0.1";
  }

  @Override
  public List<String> wrapCommand(Site site, List<String> command) {
    return command;
  }

  @Override
  public int exposePort(Site clientSite, Site serverSite, int port) {
    return port;
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public void setDirectedLink(Link link, LinkConditions conditions) {
    throw new TestbedException("cannot change a link: the testbed runs without the WAN");
  }

  @Override
  public void blockTraffic(Collection<Site> senders, Collection<Site> receivers) {
    throw new TestbedException("cannot partition: the testbed runs without the WAN");
  }

  @Override
  public void healPartitions() {}

  @Override
  public List<LinkCounters> readCounters() {
    return List.of();
  }
}

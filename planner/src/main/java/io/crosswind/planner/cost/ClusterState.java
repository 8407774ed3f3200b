package io.crosswind.planner.cost;

import io.crosswind.planner.plan.Site;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The live nodes, the reachable source servers and the links at one instant.
 *
 * @param nodes by name, in a deterministic order
 * @param servers by server name, in a deterministic order
 * @param links by sending node, then by receiving node; a missing link is unmeasured
 * @param compressionRatio bytes on the wire between nodes per byte of text
 */
public record ClusterState(
    Map<String, NodeState> nodes,
    ServerStates servers,
    Map<String, Map<String, LinkState>> links,
    double compressionRatio) {
  /** The ratio assumed until batches have been compressed. */
  public static final double DEFAULT_COMPRESSION_RATIO = 0.35;

  /**
   * A live node.
   *
   * @param spoolByteCount the encoded rows that one user can hold in its memory and on its disk; 0
   *     if unknown
   */
  public record NodeState(String region, LoadState load, long spoolByteCount) {}

  /**
   * A source's server.
   *
   * @param path leads from the server to its gateway and carries uncompressed rows
   * @param hasSerialSnapshots whether the server cannot share a snapshot between connections, as a
   *     standby cannot. A query's statements then run undivided and one at a time, and if there are
   *     several, each is followed by a round trip for its check.
   */
  public record ServerState(
      Site.Server site, String region, LoadState load, LinkState path, boolean hasSerialSnapshots) {
    public ServerState(Site.Server site, String region, LoadState load, LinkState path) {
      this(site, region, load, path, false);
    }
  }

  public static Builder builder() {
    return new Builder();
  }

  public ClusterState withServers(ServerStates newServers) {
    return new ClusterState(nodes, newServers, links, compressionRatio);
  }

  /** Returns the same nodes, servers and links without any other work. */
  ClusterState withoutLoad() {
    Builder idle = builder().setCompressionRatio(compressionRatio);
    nodes.forEach((name, node) ->
        idle.addNode(name, node.region(), toIdle(node.load()), node.spoolByteCount()));
    servers.forEach((_, server) ->
        idle.addServer(
            new ServerState(
                server.site(),
                server.region(),
                toIdle(server.load()),
                server.path().withoutQueue(),
                server.hasSerialSnapshots())));
    links.forEach((from, outgoingLinks) ->
        outgoingLinks.forEach((to, link) -> idle.addLink(from, to, link.withoutQueue())));
    return idle.build();
  }

  private static LoadState toIdle(LoadState load) {
    return LoadState.of(load.coreCount(), load.slotCount(), 1);
  }

  public LinkState getLink(String fromNode, String toNode) {
    return links.getOrDefault(fromNode, Map.of()).getOrDefault(toNode, LinkState.UNMEASURED);
  }

  /** Collects a state. A later call for the same node, server or link replaces the earlier one. */
  public static final class Builder {
    private final Map<String, NodeState> nodes = new LinkedHashMap<>();
    private final Map<String, ServerState> servers = new LinkedHashMap<>();
    private final Map<String, Map<String, LinkState>> links = new HashMap<>();
    private double compressionRatio = DEFAULT_COMPRESSION_RATIO;

    private Builder() {}

    public Builder addNode(String node, String region, LoadState load) {
      return addNode(node, region, load, 0);
    }

    public Builder addNode(String node, String region, LoadState load, long spoolByteCount) {
      nodes.put(node, new NodeState(region, load, spoolByteCount));
      return this;
    }

    public Builder addServer(Site.Server site, String region, LoadState load, LinkState path) {
      return addServer(new ServerState(site, region, load, path));
    }

    public Builder addServer(ServerState server) {
      servers.put(server.site().server(), server);
      return this;
    }

    public Builder addLink(String fromNode, String toNode, LinkState link) {
      links.computeIfAbsent(fromNode, _ -> new HashMap<>()).put(toNode, link);
      return this;
    }

    public Builder addSymmetricLink(String firstNode, String secondNode, LinkState link) {
      return addLink(firstNode, secondNode, link).addLink(secondNode, firstNode, link);
    }

    public Builder setCompressionRatio(double newCompressionRatio) {
      compressionRatio = newCompressionRatio;
      return this;
    }

    /** Returns a state that is independent of later calls. */
    public ClusterState build() {
      Map<String, Map<String, LinkState>> linkCopies = new HashMap<>();
      links.forEach((node, outgoingLinks) -> linkCopies.put(node, Map.copyOf(outgoingLinks)));
      return new ClusterState(
          new LinkedHashMap<>(nodes), ServerStates.copyOf(servers), linkCopies, compressionRatio);
    }
  }
}

package io.crosswind.server.source;

import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import java.util.List;
import java.util.Optional;

/** A membership in which one node, set by the test, is the gateway of every server. */
public class FakeMembership implements Membership {
  private final ClusterConfig config;
  private final String localNode;
  private final String gateway;
  private final long epoch;
  private final long logId;

  /** Each test configuration has its own ports, and stands for one cluster. */
  public FakeMembership(ClusterConfig config, String localNode, String gateway, long epoch) {
    this(config, localNode, gateway, epoch, config.getNode("n0").httpPort());
  }

  public FakeMembership(
      ClusterConfig config, String localNode, String gateway, long epoch, long logId) {
    this.logId = logId;
    this.config = config;
    this.localNode = localNode;
    this.gateway = gateway;
    this.epoch = epoch;
  }

  @Override
  public String getLocalNode() {
    return localNode;
  }

  @Override
  public long getIncarnation(String node) {
    return 1;
  }

  @Override
  public boolean isAlive(String node) {
    return true;
  }

  @Override
  public boolean isDraining(String node) {
    return false;
  }

  @Override
  public boolean hasDiskProblem() {
    return false;
  }

  @Override
  public Optional<String> findDrainReason() {
    return Optional.empty();
  }

  @Override
  public List<NodeConfig> listNodes() {
    return config.nodes();
  }

  @Override
  public Optional<String> findLeader() {
    return Optional.of(gateway);
  }

  @Override
  public Optional<String> findGateway(String server) {
    return Optional.of(gateway);
  }

  @Override
  public long getLogId() {
    return logId;
  }

  @Override
  public long getGatewayEpoch(String server) {
    return epoch;
  }

  @Override
  public void addListener(Runnable listener) {}

  @Override
  public int getRttMillis(String node) {
    return 0;
  }
}

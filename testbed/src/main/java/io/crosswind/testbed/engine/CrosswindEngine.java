package io.crosswind.testbed.engine;

import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A Crosswind cluster. Clients connect round-robin to the nodes in the home region. */
final class CrosswindEngine implements Engine {
  private static final int MAX_CONNECTION_COUNT = 2_000;

  private final Fleet fleet;
  private final List<CrosswindNode> coordinators;
  private final AtomicInteger connectionCount = new AtomicInteger();

  CrosswindEngine(Fleet fleet, ClusterSpec cluster) {
    this.fleet = fleet;
    fleet.startCluster(cluster);
    String homeRegion = fleet.getSpec().topology().getHomeRegion();
    coordinators =
        fleet.getNodes().stream()
            .filter(node -> node.getSite().region().equals(homeRegion))
            .toList();
  }

  @Override
  public Connection openConnection() throws SQLException {
    return coordinators
        .get(connectionCount.getAndIncrement() % coordinators.size())
        .openConnection();
  }

  @Override
  public int getMaxConnectionCount() {
    return MAX_CONNECTION_COUNT;
  }

  @Override
  public double readCpuSeconds() {
    return fleet.getNodes().stream().mapToDouble(CrosswindNode::readCpuSeconds).sum();
  }

  @Override
  public void close() {
    fleet.stopCluster();
  }
}

package io.crosswind.server.cluster;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.cluster.querylog.QueryLog;
import io.crosswind.server.cluster.querylog.SavedQuery;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.StageReport;
import io.crosswind.server.results.ReplicatedResultStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Nodes with an exchange, a query log and a result store, in this process on loopback. */
public final class TestCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  public record TestNode(TcpExchange exchange, Cluster cluster, ReplicatedResultStore results) {}

  private final Path directory;
  private final Map<String, TestNode> nodes = new ConcurrentHashMap<>();
  private final List<SavedQuery> takeovers = new CopyOnWriteArrayList<>();
  private ClusterConfig config;

  public TestCluster(Path directory, ClusterConfig config) {
    this.directory = directory;
    updateConfig(config);
    config.nodes().forEach(node -> startNode(node.id()));
    awaitQuorum();
  }

  public static SavedQuery createQuery(String id, String node, String idempotencyKey) {
    return new SavedQuery(
        createReport(id, node, 1, QueryState.QUEUED),
        SessionSettings.createDefault("UTC"),
        true,
        idempotencyKey,
        List.of(),
        List.of(),
        0);
  }

  public static QueryReport createReport(String id, String node, int attempt, QueryState state) {
    StageReport stage =
        new StageReport(
            1,
            "crm",
            node,
            "SELECT 2",
            List.of(),
            "finished",
            1,
            1,
            1,
            1,
            0,
            0,
            1,
            0,
            9,
            true,
            null,
            null,
            0,
            1,
            "crm",
            0);
    return new QueryReport(
        id,
        "analyst",
        "SELECT 1",
        1,
        state,
        node,
        attempt,
        5,
        9,
        null,
        0,
        null,
        List.of(),
        List.of(stage),
        List.of(),
        0,
        List.of());
  }

  public TestNode getNode(String id) {
    return nodes.get(id);
  }

  public QueryLog getLog(String id) {
    return getNode(id).cluster().getQueryLog();
  }

  public List<SavedQuery> listTakeovers() {
    return takeovers;
  }

  public void updateConfig(ClusterConfig newConfig) {
    config = newConfig;
    nodes.values().forEach(node -> node.cluster().updateConfig(newConfig));
  }

  public void startNode(String id) {
    startNodeWithConfig(id, config);
  }

  public void startNodeWithConfig(String id, ClusterConfig nodeConfig) {
    TcpExchange exchange = new TcpExchange(nodeConfig, id);
    Cluster cluster = new Cluster(nodeConfig, id, directory.resolve(id), exchange);
    cluster.getQueryLog().onTakeover(takeovers::add);
    var results =
        new ReplicatedResultStore(
            nodeConfig, directory.resolve(id, "results"), exchange, cluster.getMembership());
    results.watchQueryLog(cluster.getQueryLog());
    nodes.put(id, new TestNode(exchange, cluster, results));
    exchange.start();
    cluster.start();
  }

  public void stopNode(String id) {
    TestNode node = nodes.remove(id);
    node.exchange().close();
    node.results().close();
    node.cluster().close();
  }

  public void eraseDisk(String id) throws IOException {
    MoreFiles.deleteRecursively(directory.resolve(id), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Waits until every running node sees a leader and exactly the running nodes. */
  public void awaitQuorum() {
    await()
        .atMost(TIMEOUT)
        .until(() -> nodes.values().stream().map(TestNode::cluster).allMatch(this::isSettled));
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }

  private boolean isSettled(Cluster cluster) {
    return cluster.findLeader().isPresent()
        && cluster.getQueryLog().hasQuorum()
        && config.nodes().stream()
            .allMatch(
                node -> cluster.getMembership().isAlive(node.id()) == nodes.containsKey(node.id()));
  }
}

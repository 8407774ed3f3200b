package io.crosswind.planner.cost;

import com.google.common.collect.Lists;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The cost model of one coordinator over a {@link ClusterState} and a {@link WorkModel}. */
public final class ClusterCostModel implements CostModel {
  /** The rate at which one core encodes, compresses and decodes text. */
  static final double CODEC_BYTES_PER_SECOND = 150e6;

  /** The bytes of a message or statement apart from its rows. */
  static final double MESSAGE_BYTE_COUNT = 400;

  private static final LoadState UNKNOWN_LOAD = LoadState.of(1, 1, 30);

  /** Even the last rows of a statement do not arrive from a server that has left the cluster. */
  private static final LinkState UNREACHABLE_PATH =
      LinkState.of(60, LinkState.UNMEASURED.bytesPerSecond());

  private final String coordinatorNode;
  private final ClusterState state;
  private final WorkModel workModel;
  private final List<String> nodes;
  private final Map<RouteKey, Route> routes = new ConcurrentHashMap<>();
  private final Map<String, List<Site.Server>> serversBySource = new ConcurrentHashMap<>();

  public ClusterCostModel(String coordinatorNode, ClusterState state, WorkModel workModel) {
    this.coordinatorNode = coordinatorNode;
    this.state = state;
    this.workModel = workModel;
    nodes = List.copyOf(state.nodes().keySet());
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns the model of the same cluster without any other work. */
  public ClusterCostModel withoutLoad() {
    return new ClusterCostModel(coordinatorNode, state.withoutLoad(), workModel);
  }

  @Override
  public String getCoordinatorNode() {
    return coordinatorNode;
  }

  @Override
  public List<String> listNodes() {
    return nodes;
  }

  @Override
  public String getRegion(String node) {
    ClusterState.NodeState nodeState = state.nodes().get(node);
    return nodeState == null ? node : nodeState.region();
  }

  @Override
  public List<Site.Server> listServers(String source) {
    return serversBySource.computeIfAbsent(
        source,
        _ ->
            state.servers().listServers(source).stream()
                .map(ClusterState.ServerState::site)
                .toList());
  }

  @Override
  public boolean isReachable(Site.Server server) {
    return getServer(server).path().isUp();
  }

  @Override
  public WorkModel getWorkModel() {
    return workModel;
  }

  @Override
  public double predictStageSeconds(Site site, WorkEstimate.Work work, double inputByteCount) {
    double executionSeconds = getLoad(site).predictSeconds(work);
    if (!(site instanceof Site.Server server)) {
      return executionSeconds;
    }
    LinkState path = getServer(server).path();
    return executionSeconds
        + path.predictSeconds(MESSAGE_BYTE_COUNT + inputByteCount)
        + path.predictSeconds(
            ResultFormat.computeByteCount(
                work.rowCount(), work.byteCount(), path.roundTripSeconds()));
  }

  @Override
  public double predictSerialDelaySeconds(Site.Server site, int statementCount) {
    ClusterState.ServerState server = getServer(site);
    return server.hasSerialSnapshots() && statementCount > 1
        ? statementCount * server.path().roundTripSeconds()
        : 0;
  }

  @Override
  public double estimateSentByteCount(Site site, List<ValueType> types, double textByteCount) {
    return site instanceof Site.Server server
        ? ResultFormat.computeInputByteCount(
            Lists.transform(types, VectorType::of),
            textByteCount,
            getServer(server).path().roundTripSeconds())
        : textByteCount;
  }

  @Override
  public double estimatePackingSeconds(Site site, double valueCount) {
    return site instanceof Site.Server server
        ? ResultFormat.estimatePackingSeconds(
            valueCount, getServer(server).path().roundTripSeconds())
        : 0;
  }

  @Override
  public double predictTransferSeconds(String fromNode, String toNode, double byteCount) {
    if (fromNode.equals(toNode)) {
      return 0;
    }
    double wireByteCount = computeWireByteCount(byteCount);
    return byteCount / CODEC_BYTES_PER_SECOND
        + findRoute(fromNode, toNode, wireByteCount).link().predictSeconds(wireByteCount);
  }

  @Override
  public Prediction predictPlan(Plan plan, ExecutionProgress progress) {
    return new PlanSimulator(this, progress).simulatePlan(plan);
  }

  /** Returns a site's load. A site that has left the cluster is so slow that plans avoid it. */
  @Override
  public LoadState getLoad(Site site) {
    return switch (site) {
      case Site.Server server -> getServer(server).load();
      case Site.Node node -> {
        ClusterState.NodeState nodeState = state.nodes().get(node.node());
        yield nodeState == null ? UNKNOWN_LOAD : nodeState.load();
      }
    };
  }

  @Override
  public double getSpoolByteCount(String node) {
    ClusterState.NodeState nodeState = state.nodes().get(node);
    return nodeState == null || nodeState.spoolByteCount() == 0
        ? Double.POSITIVE_INFINITY
        : (double) nodeState.spoolByteCount();
  }

  @Override
  public double getCompressionRatio() {
    return state.compressionRatio();
  }

  ClusterState.ServerState getServer(Site.Server site) {
    ClusterState.ServerState server = state.servers().get(site.server());
    return server != null
        ? server
        : new ClusterState.ServerState(site, site.server(), UNKNOWN_LOAD, UNREACHABLE_PATH);
  }

  /** Returns the size of text after it is encoded and compressed for another node. */
  double computeWireByteCount(double textByteCount) {
    return MESSAGE_BYTE_COUNT + textByteCount * state.compressionRatio();
  }

  /** A search asks for the same routes thousands of times, and each tries every node as a relay. */
  private Route findRoute(String fromNode, String toNode, double wireByteCount) {
    return routes.computeIfAbsent(
        new RouteKey(fromNode, toNode, Math.getExponent(wireByteCount)),
        key ->
            Route.chooseRoute(state, fromNode, toNode, Math.scalb(1.5, key.byteCountExponent())));
  }

  private record RouteKey(String fromNode, String toNode, int byteCountExponent) {}
}

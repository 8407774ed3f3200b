package io.crosswind.server.execution.stream;

import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.Route;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.SerialExecutors;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.telemetry.Telemetry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Creates outbound streams, and keeps one send window for each target node. */
public final class StreamSender {
  /** A chunk whose acknowledgement is discarded is sent again. */
  private static final int MAX_QUEUED_ACKNOWLEDGEMENT_COUNT = 100_000;

  private final String localNode;
  private final Exchange exchange;
  private final Telemetry telemetry;
  private final Supplier<ClusterConfig> config;
  private final Map<String, SendWindow> windows = new ConcurrentHashMap<>();

  public StreamSender(
      String localNode, Exchange exchange, Telemetry telemetry, Supplier<ClusterConfig> config) {
    this.localNode = localNode;
    this.config = config;
    this.exchange = exchange;
    this.telemetry = telemetry;
    Executor executor =
        SerialExecutors.createExecutor("stream-acks", MAX_QUEUED_ACKNOWLEDGEMENT_COUNT);
    exchange.registerHandler(
        StreamChunk.Ack.class,
        (node, ack) -> executor.execute(() -> getWindow(node).acknowledgeChunk(ack)));
  }

  /** Must be called several times a second. */
  public void resendOverdueChunks() {
    windows.values().forEach(SendWindow::resendOverdueChunks);
  }

  /** The times of {@code assumed} count from {@code startNanos}. */
  public OutboundStream createStream(
      long executionId,
      int streamId,
      String targetNode,
      AssumedConditions assumed,
      long startNanos,
      CancellationToken cancellation) {
    return new OutboundStream(
        executionId,
        streamId,
        targetNode,
        getWindow(targetNode),
        new StreamRoute(
            exchange,
            targetNode,
            config.get().planner(),
            new BackupRouter(telemetry::getRecentState, localNode, targetNode),
            assumed.isEmpty() ? null : createRouter(assumed, startNanos)),
        telemetry,
        cancellation);
  }

  private Exchange.Router createRouter(AssumedConditions assumed, long startNanos) {
    return (node, byteCount) -> {
      ClusterCostModel model = telemetry.getCostModel();
      ClusterState state =
          assumed.applyTo(model.getState(), (System.nanoTime() - startNanos) / 1e9);
      return Route.chooseRoute(state, model.getCoordinatorNode(), node, (double) byteCount)
          .relayNode();
    };
  }

  private SendWindow getWindow(String node) {
    return windows.computeIfAbsent(node, _ -> new SendWindow(System::nanoTime));
  }
}

package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.server.cluster.Membership;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.Release;
import io.crosswind.server.execution.worker.WorkerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each node's assignment for one execution equal to the current plan, and notices the nodes
 * that have lost it. Not thread-safe.
 */
final class Dispatcher {
  private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(600).toNanos();

  /** A worker reports every 2 s; after this much silence it is asked again. */
  private static final long POLL_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long LOST_SILENCE_NANOS = Duration.ofSeconds(15).toNanos();

  private final long executionId;
  private final Assignment.QueryContext context;
  private final CoordinatorServices services;
  private final String localNode;
  private final long startNanos = System.nanoTime();
  private final Map<String, WorkerState> workers = new LinkedHashMap<>();

  private static final class WorkerState {
    final long incarnation;
    final long firstSentNanos = System.nanoTime();
    List<Assignment.StageTask> stages = List.of();
    List<Assignment.TransferTask> transfers = List.of();
    int version;
    int reportedVersion;
    long sentNanos;
    @Nullable String relay;
    long heardNanos = firstSentNanos;
    long clockOffsetNanos;
    boolean isLost;

    WorkerState(long incarnation) {
      this.incarnation = incarnation;
    }
  }

  Dispatcher(long executionId, Assignment.QueryContext context, CoordinatorServices services) {
    this.executionId = executionId;
    this.context = context;
    this.services = services;
    localNode = services.membership().getLocalNode();
  }

  /**
   * Sends each node its part of the current plan, if that has changed. Returns false, and sends
   * nothing, if the plan uses a process that was given up and may still hold older assignments.
   */
  boolean dispatchPlan(StageGraph graph, Catalog catalog, boolean isPlanForced) {
    Map<String, List<Assignment.StageTask>> stagesByNode = new HashMap<>();
    graph
        .listActiveStages()
        .forEach(entry ->
            stagesByNode
                .computeIfAbsent(entry.stage.site().node(), _ -> new ArrayList<>())
                .add(entry.toTask(catalog, isPlanForced)));
    Map<String, List<Assignment.TransferTask>> transfersByNode = new HashMap<>();
    graph
        .listNeededStreams()
        .forEach(stream ->
            transfersByNode
                .computeIfAbsent(stream.producer.stage.site().node(), _ -> new ArrayList<>())
                .add(stream.toTask()));
    stagesByNode.putIfAbsent(localNode, List.of());
    for (String node : stagesByNode.keySet()) {
      long incarnation = services.membership().getIncarnation(node);
      WorkerState worker = workers.get(node);
      if (worker == null || (worker.isLost && worker.incarnation != incarnation)) {
        workers.put(node, new WorkerState(incarnation));
      } else if (worker.isLost) {
        return false;
      }
    }
    // The local node is last, because its assignment is applied on this thread.
    for (String node :
        workers.keySet().stream().sorted(Comparator.comparing(localNode::equals)).toList()) {
      WorkerState worker = Objects.requireNonNull(workers.get(node));
      List<Assignment.StageTask> stages = stagesByNode.getOrDefault(node, List.of());
      List<Assignment.TransferTask> transfers = transfersByNode.getOrDefault(node, List.of());
      if (!worker.isLost
          && (worker.version == 0
              || !stages.equals(worker.stages)
              || !transfers.equals(worker.transfers))) {
        worker.stages = stages;
        worker.transfers = transfers;
        worker.version++;
        sendAssignment(node, worker);
      }
    }
    return true;
  }

  /** Returns the worker's clock minus this node's, or empty if the report must be ignored. */
  OptionalLong recordReport(String node, WorkerReport report, long receivedNanos) {
    WorkerState worker = workers.get(node);
    if (worker == null || worker.isLost) {
      return OptionalLong.empty();
    }
    if (worker.reportedVersion == 0 && !node.equals(localNode)) {
      worker.clockOffsetNanos =
          (report.assignmentNanos() - worker.firstSentNanos) / 2
              + (report.sentNanos() - receivedNanos) / 2;
    }
    worker.reportedVersion = Math.max(worker.reportedVersion, report.version());
    worker.heardNanos = receivedNanos;
    return OptionalLong.of(worker.clockOffsetNanos);
  }

  /** Repeats unconfirmed assignments, and returns the nodes that died, restarted or went silent. */
  List<String> checkWorkers() {
    long nowNanos = System.nanoTime();
    Membership membership = services.membership();
    List<String> failedNodes = new ArrayList<>();
    workers.forEach((node, worker) -> {
      if (worker.isLost || node.equals(localNode)) {
        return;
      }
      long silenceNanos = nowNanos - worker.heardNanos;
      if (!membership.isAlive(node)
          || membership.getIncarnation(node) != worker.incarnation
          || silenceNanos > LOST_SILENCE_NANOS) {
        failedNodes.add(node);
      } else if ((worker.reportedVersion < worker.version || silenceNanos > POLL_SILENCE_NANOS)
          && (nowNanos - worker.sentNanos > RESEND_INTERVAL_NANOS + silenceNanos / 4
              || hasLeftSilentRoute(node, worker))) {
        sendAssignment(node, worker);
      }
    });
    return failedNodes;
  }

  /** Gives up a node. Returns false if it already was given up or never had an assignment. */
  boolean markLost(String node) {
    WorkerState worker = workers.get(node);
    if (worker == null || worker.isLost) {
      return false;
    }
    worker.isLost = true;
    return true;
  }

  List<String> listLostNodes() {
    return workers.entrySet().stream()
        .filter(entry -> entry.getValue().isLost)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A worker that misses this message reports again, and is released in response. */
  void releaseWorkers() {
    for (String node : workers.keySet()) {
      if (node.equals(localNode)) {
        services.worker().releaseExecution(executionId);
      } else {
        services.exchange().send(node, new Release(executionId), Exchange.Priority.BACKGROUND);
      }
    }
  }

  /** Returns whether the last assignment was probably lost, and another route is now in use. */
  private boolean hasLeftSilentRoute(String node, WorkerState worker) {
    Exchange exchange = services.exchange();
    return exchange.isLinkSilent(worker.relay == null ? node : worker.relay)
        && !Objects.equals(worker.relay, exchange.findRelay(node, 0));
  }

  private void sendAssignment(String node, WorkerState worker) {
    worker.relay = services.exchange().findRelay(node, 0);
    worker.sentNanos = System.nanoTime();
    Assignment assignment =
        new Assignment(
            executionId,
            worker.version,
            services.membership().getIncarnation(localNode),
            worker.incarnation,
            worker.reportedVersion > 0,
            context,
            worker.stages,
            worker.transfers,
            worker.sentNanos - startNanos);
    if (node.equals(localNode)) {
      services.worker().applyAssignment(localNode, assignment);
    } else {
      services.exchange().send(node, assignment, Exchange.Priority.URGENT);
    }
  }
}

package io.crosswind.server.admission;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.ResultFormat;
import io.crosswind.planner.cost.Route;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The work that a plan needs from one resource, until the stage {@code stageId} has ended.
 *
 * @param amount idle seconds at a site, or bytes on the wire of a link
 * @param link the state of the path if {@code resource} is a link
 * @param work the work of the stage if it runs at {@code resource}
 * @param isPostgres whether that stage runs in a node's private PostgreSQL
 */
record Demand(
    long stageId,
    Resource resource,
    double amount,
    @Nullable LinkState link,
    WorkEstimate.@Nullable Work work,
    boolean isPostgres) {
  /** The stage ID of the result's transfer, which ends with the query. */
  static final long RESULT_ID = 0;

  /** The stage ID of a stored result's second copy, which is a query's last demand. */
  static final long COPY_ID = -1;

  /** Smaller transfers overtake the queue of a link. */
  private static final double MIN_QUEUED_BYTE_COUNT = 30_000;

  /** At each end of a transfer. No stage's work includes it. See journal/bugs/bug-K18.md. */
  private static final double TRANSFER_CPU_SECONDS_PER_BYTE = 15e-9;

  private Demand(long stageId, Resource resource, double amount, @Nullable LinkState link) {
    this(stageId, resource, amount, link, null, false);
  }

  /** Returns whether this is a statement that mostly waits for its server's disk. */
  boolean isDiskBound(ClusterCostModel model) {
    if (work == null || !(resource instanceof Resource.SiteResource(Site.Server server))) {
      return false;
    }
    ClusterState.ServerState state = model.getState().servers().get(server.server());
    return state != null
        && work.pageReads().stream()
                .mapToDouble(state.load().storage().disk()::predictReadSeconds)
                .sum()
            > work.cpuSeconds();
  }

  boolean isDelivery() {
    return stageId == RESULT_ID || stageId == COPY_ID;
  }

  /** Returns the time for which this demand alone would occupy its resource. */
  double computeIdleSeconds() {
    return link == null ? amount : amount / link.bytesPerSecond();
  }

  static List<Demand> listDemands(Plan plan, ClusterCostModel model) {
    Map<Long, Stage> stages = new HashMap<>();
    List<Demand> demands = new ArrayList<>();
    for (Stage stage : plan.stages()) {
      stages.put(stage.id(), stage);
      demands.add(
          new Demand(
              stage.id(),
              new Resource.SiteResource(stage.site().withGeneration(0)),
              model.getLoad(stage.site()).computeSlotSeconds(stage.work().expected()),
              null,
              stage.work().expected(),
              stage.operation() instanceof Operation.LocalSql));
      for (Input input : stage.inputs()) {
        addTransfers(demands, stages, input, stage.id(), stage.site().node(), model);
      }
      addServerTransfers(demands, stages, stage, model);
      addTransferCpu(demands, stages, stage);
    }
    addTransfers(demands, stages, plan.result(), RESULT_ID, model.getCoordinatorNode(), model);
    return demands;
  }

  static double estimateResultByteCount(Plan plan) {
    return plan.stages().stream()
        .filter(stage -> plan.result().producerIds().contains(stage.id()))
        .mapToDouble(stage -> estimateByteCount(stage, plan.result()))
        .sum();
  }

  /** Returns what each reader of a result of {@code byteCount} needs, whatever produced it. */
  static List<Demand> listDeliveryDemands(
      double byteCount, boolean isStored, ClusterCostModel model) {
    List<Demand> demands = new ArrayList<>();
    if (byteCount >= MIN_QUEUED_BYTE_COUNT) {
      demands.add(createTransferCpu(RESULT_ID, model.getCoordinatorNode(), byteCount));
      if (isStored) {
        findCopyDemand(byteCount, model).ifPresent(demands::add);
      }
    }
    return demands;
  }

  /**
   * Returns the transfer of a stored result's second copy, to the nearest node of another region.
   */
  private static Optional<Demand> findCopyDemand(double byteCount, ClusterCostModel model) {
    ClusterState state = model.getState();
    String coordinator = model.getCoordinatorNode();
    Function<String, String> regionOf = node -> requireNonNull(state.nodes().get(node)).region();
    return model.listNodes().stream()
        .filter(node -> !node.equals(coordinator))
        .min(
            Comparator.<String, Boolean>comparing(
                    node -> regionOf.apply(node).equals(regionOf.apply(coordinator)))
                .thenComparingDouble(node -> state.getLink(coordinator, node).roundTripSeconds()))
        .map(node -> createNodeTransfer(COPY_ID, coordinator, node, byteCount, model));
  }

  private static void addTransfers(
      List<Demand> demands,
      Map<Long, Stage> stages,
      Input input,
      long consumerId,
      String toNode,
      ClusterCostModel model) {
    for (long producerId : input.producerIds()) {
      Stage producer = requireNonNull(stages.get(producerId));
      double byteCount = estimateByteCount(producer, input);
      if (byteCount >= MIN_QUEUED_BYTE_COUNT && !producer.site().node().equals(toNode)) {
        demands.add(
            createNodeTransfer(consumerId, producer.site().node(), toNode, byteCount, model));
      }
    }
  }

  private static Demand createNodeTransfer(
      long stageId, String fromNode, String toNode, double textByteCount, ClusterCostModel model) {
    double byteCount = textByteCount * model.getState().compressionRatio();
    String fromRegion = model.getRegion(fromNode);
    String toRegion = model.getRegion(toNode);
    return new Demand(
        stageId,
        fromRegion.equals(toRegion)
            ? new Resource.LinkResource(fromNode, toNode)
            : new Resource.LinkResource(fromRegion, toRegion),
        byteCount,
        Route.chooseRoute(model.getState(), fromNode, toNode, byteCount).link());
  }

  /** Adds the parameters and rows of a statement whose gateway is in another region. */
  private static void addServerTransfers(
      List<Demand> demands, Map<Long, Stage> stages, Stage stage, ClusterCostModel model) {
    ClusterState.ServerState server =
        stage.site() instanceof Site.Server site
            ? model.getState().servers().get(site.server())
            : null;
    String gatewayRegion = model.getRegion(stage.site().node());
    if (server == null || server.region().equals(gatewayRegion)) {
      return;
    }
    double inputByteCount = 0;
    for (Input input : stage.inputs()) {
      for (long producerId : input.producerIds()) {
        inputByteCount += estimateByteCount(requireNonNull(stages.get(producerId)), input);
      }
    }
    // Packing shrinks numbers, but not text.
    double outputByteCount =
        Math.max(
            stage.work().expected().byteCount(),
            ResultFormat.computeByteCount(
                stage.work().expected().rowCount(),
                stage.work().expected().byteCount(),
                server.path().roundTripSeconds()));
    // The estimate of an idle path decays to a default, at which an overload would be admitted.
    LinkState path = server.path().limitToSaturatedRate();
    Map.of(
            new Resource.LinkResource(gatewayRegion, server.region()), inputByteCount,
            new Resource.LinkResource(server.region(), gatewayRegion), outputByteCount)
        .forEach((link, byteCount) -> {
          // No priority lets a small result overtake others on this path.
          if (byteCount > 0) {
            demands.add(new Demand(stage.id(), link, byteCount, path));
          }
        });
  }

  private static void addTransferCpu(
      List<Demand> demands, Map<Long, Stage> stages, Stage consumer) {
    for (Input input : consumer.inputs()) {
      for (long producerId : input.producerIds()) {
        Stage producer = requireNonNull(stages.get(producerId));
        double byteCount = estimateByteCount(producer, input);
        if (byteCount >= MIN_QUEUED_BYTE_COUNT) {
          demands.add(createTransferCpu(consumer.id(), producer.site().node(), byteCount));
          demands.add(createTransferCpu(consumer.id(), consumer.site().node(), byteCount));
        }
      }
    }
  }

  private static Demand createTransferCpu(long stageId, String node, double byteCount) {
    return new Demand(
        stageId,
        new Resource.SiteResource(new Site.Node(node, 0)),
        byteCount * TRANSFER_CPU_SECONDS_PER_BYTE,
        null);
  }

  private static double estimateByteCount(Stage producer, Input input) {
    return producer.work().expected().byteCount()
        * input.projection().estimateByteFraction(producer.columnCount());
  }
}

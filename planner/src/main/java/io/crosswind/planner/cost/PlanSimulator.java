package io.crosswind.planner.cost;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the remainder of one plan with a discrete-event simulation. Stages share their sites and
 * transfers share their links, with each other and with the backlog of other queries.
 *
 * <p>Next to each time, the simulation carries a margin of one standard deviation along the slowest
 * path, so that an uncertain stage beside the critical path also counts.
 */
final class PlanSimulator {
  /** The time in which a node hands a message or a finished stage to the next thread. */
  private static final double HANDOFF_SECONDS = 0.0003;

  private static final double PLAN_BYTE_COUNT = 1200;
  private static final double MAX_KEY_BYTE_COUNT = 12;
  private static final double P90_DEVIATION_COUNT = 1.28;
  private static final double TAIL_WEIGHT = 0.2;

  /** The transfer of one projection to one node, which all consumers on that node share. */
  private static final class Output {
    final Projection projection;
    final String targetNode;
    final double byteCount;
    final List<SimulatedStage> consumers = new ArrayList<>(2);
    @Nullable SimulatedFlow flow;

    Output(Projection projection, String targetNode, double byteCount) {
      this.projection = projection;
      this.targetNode = targetNode;
      this.byteCount = byteCount;
    }
  }

  /** A stage, or the client if {@code stage} is null. Times are seconds from now. */
  private static final class SimulatedStage {
    final @Nullable Stage stage;
    final StageProgress progress;
    final List<Output> outputs = new ArrayList<>(2);
    WorkEstimate.Work work = new WorkEstimate.Work(0, 0, 0);
    boolean isEmpty;
    int pendingInputCount = 1;
    double inputByteCount;
    double startSeconds;
    double finishSeconds;
    double deliverySeconds;
    double queueSeconds;
    double pathQueueSeconds;
    double upperBoundSeconds;

    SimulatedStage(@Nullable Stage stage, StageProgress progress) {
      this.stage = stage;
      this.progress = progress;
    }
  }

  private final ClusterCostModel model;
  private final ExecutionProgress progress;
  private final EventQueue events = new EventQueue();
  private final SimulatedResources resources;
  private final Map<Long, SimulatedStage> stages = new HashMap<>();
  private final Map<String, Double> dispatchSecondsByNode = new HashMap<>();

  /** Has each server with serial snapshots once for each of its stages. */
  private final Multiset<Site.Server> serialServers = HashMultiset.create();

  /** The running statement of each of them, and then those that wait for it. */
  private final Map<Site.Server, Deque<Runnable>> serialQueues = new HashMap<>();

  PlanSimulator(ClusterCostModel model, ExecutionProgress progress) {
    this.model = model;
    this.progress = progress;
    resources = new SimulatedResources(model, progress, events);
  }

  Prediction simulatePlan(Plan plan) {
    plan.stages().forEach(this::addStage);
    var client = new SimulatedStage(null, StageProgress.DISPATCHED);
    connectInput(plan.result(), client, model.getCoordinatorNode());
    events.scheduleAfter(0, () -> completeInput(client));
    events.runUntil(() -> client.pendingInputCount == 0);

    Map<Long, Prediction.StagePrediction> stagePredictions = HashMap.newHashMap(stages.size());
    stages.forEach((id, simulated) -> stagePredictions.put(id, toStagePrediction(simulated)));
    double seconds = events.getNowSeconds();
    double marginSeconds = Math.max(0, client.upperBoundSeconds - seconds);
    return new Prediction(
        seconds,
        seconds + P90_DEVIATION_COUNT * marginSeconds,
        client.pathQueueSeconds,
        seconds + TAIL_WEIGHT * marginSeconds + resources.getImposedDelaySeconds(),
        stagePredictions);
  }

  private static Prediction.StagePrediction toStagePrediction(SimulatedStage simulated) {
    return new Prediction.StagePrediction(
        simulated.startSeconds,
        simulated.queueSeconds,
        Math.max(0, simulated.finishSeconds - simulated.startSeconds - simulated.queueSeconds),
        Math.max(0, simulated.deliverySeconds - simulated.finishSeconds));
  }

  private void addStage(Stage stage) {
    ExecutionProgress.DispatchedStage dispatched = progress.stages().get(stage.id());
    var simulated =
        new SimulatedStage(
            stage, dispatched == null ? StageProgress.DISPATCHED : dispatched.progress());
    stages.put(stage.id(), simulated);
    if (stage.site() instanceof Site.Server server
        && model.getServer(server).hasSerialSnapshots()) {
      serialServers.add(server);
    }
    simulated.work =
        dispatched == null
            ? stage.work().expected()
            : RemainingWork.estimateWork(
                stage,
                simulated.progress,
                RemainingWork.getAttainedSeconds(model, stage, simulated.progress));
    StageProgress.State state = simulated.progress.state();
    List<Input> emptyInputs = listEmptyRequiredInputs(stage);
    simulated.isEmpty =
        state == StageProgress.State.FINISHED
            ? simulated.progress.rowCount() == 0
            : !emptyInputs.isEmpty();
    if (simulated.isEmpty) {
      simulated.work = new WorkEstimate.Work(0, 0, 0);
    }
    // An operator runs while its inputs arrive, and cannot end before them.
    if (state == StageProgress.State.WAITING
        || (state == StageProgress.State.RUNNING && !isSqlStage(stage))) {
      for (Input input : emptyInputs.isEmpty() ? stage.inputs() : emptyInputs) {
        connectInput(input, simulated, stage.site().node());
      }
      simulated.pendingInputCount -= emptyInputs.isEmpty() ? countSkippedProducers(stage) : 0;
    }
    double delaySeconds = dispatched == null ? getDispatchSeconds(stage.site().node()) : 0;
    events.scheduleAfter(delaySeconds, () -> completeInput(simulated));
  }

  private static boolean isSqlStage(Stage stage) {
    return stage.operation() instanceof Operation.SourceSql
        || stage.operation() instanceof Operation.LocalSql;
  }

  /** A stage whose required input has ended without rows waits for no other, and does not run. */
  private List<Input> listEmptyRequiredInputs(Stage stage) {
    return progress.stages().isEmpty()
        ? List.of()
        : IntStream.range(0, stage.inputs().size())
            .filter(stage::isInputRequired)
            .mapToObj(stage.inputs()::get)
            .filter(input ->
                input.producerIds().stream().allMatch(id -> requireNonNull(stages.get(id)).isEmpty))
            .toList();
  }

  /**
   * Returns how many of its last producers a stage does not wait for in the median case, if each
   * key of a partition union, or the first row of an input, is in a random partition.
   */
  private int countSkippedProducers(Stage stage) {
    if (stage.operation() instanceof Operation.Evaluate evaluation) {
      return listFirstRowInputs(evaluation.relation()).stream()
          .mapToInt(index -> stage.inputs().get(index).producerIds().size() / 2)
          .sum();
    }
    if (!(stage.operation() instanceof Operation.PartitionUnion)) {
      return 0;
    }
    double keyCount =
        stage.inputs().getFirst().producerIds().stream()
            .mapToDouble(id -> requireNonNull(stages.get(id)).work.rowCount())
            .sum();
    int producerCount =
        stage.inputs().stream().skip(1).mapToInt(input -> input.producerIds().size()).sum();
    return (int) (producerCount * (1 - Math.pow(0.5, 1 / Math.max(1, keyCount))));
  }

  /** Returns the indexes of the inputs of which {@code relation} reads only the first row. */
  private static List<Integer> listFirstRowInputs(Relation relation) {
    List<Integer> indexes = new ArrayList<>();
    Relations.visit(
        relation,
        operator -> {
          if (operator instanceof Relation.Limit limit
              && limit.input() instanceof Relation.Input input
              && limit.order().isEmpty()
              && Relations.findRowGoal(limit).orElse(0) == 1) {
            indexes.add(input.index());
          }
        });
    return indexes;
  }

  private double getDispatchSeconds(String node) {
    String coordinatorNode = model.getCoordinatorNode();
    if (node.equals(coordinatorNode)) {
      return 0;
    }
    return dispatchSecondsByNode.computeIfAbsent(
        node,
        _ -> {
          LinkState link =
              Route.chooseRoute(model.getState(), coordinatorNode, node, PLAN_BYTE_COUNT).link();
          return HANDOFF_SECONDS
              + link.predictLatencySeconds(PLAN_BYTE_COUNT)
              + PLAN_BYTE_COUNT / link.bytesPerSecond();
        });
  }

  private void connectInput(Input input, SimulatedStage consumer, String targetNode) {
    double byteCount = 0;
    for (long producerId : input.producerIds()) {
      Output output =
          findOrAddOutput(requireNonNull(stages.get(producerId)), input.projection(), targetNode);
      output.consumers.add(consumer);
      consumer.pendingInputCount++;
      byteCount += output.byteCount;
    }
    consumer.inputByteCount +=
        consumer.stage == null
            ? byteCount
            : model.estimateSentByteCount(consumer.stage.site(), input.types(), byteCount);
  }

  private static Output findOrAddOutput(
      SimulatedStage producer, Projection projection, String targetNode) {
    for (Output output : producer.outputs) {
      if (output.targetNode.equals(targetNode) && output.projection.equals(projection)) {
        return output;
      }
    }
    int columnCount = projection.columns().size();
    double byteCount =
        producer.work.byteCount()
            * projection.estimateByteFraction(requireNonNull(producer.stage).columnCount());
    if (projection.isKeySet()) {
      byteCount = Math.min(byteCount, producer.work.rowCount() * columnCount * MAX_KEY_BYTE_COUNT);
    }
    var output = new Output(projection, targetNode, byteCount);
    producer.outputs.add(output);
    return output;
  }

  private void completeInput(SimulatedStage simulated) {
    if (--simulated.pendingInputCount == 0 && simulated.stage != null) {
      startStage(simulated, simulated.stage);
    }
  }

  private void startStage(SimulatedStage simulated, Stage stage) {
    simulated.startSeconds = events.getNowSeconds();
    if (simulated.progress.state() == StageProgress.State.FINISHED) {
      startOutputs(simulated, stage);
      finishStage(simulated);
    } else if (stage.site() instanceof Site.Server server) {
      if (serialServers.contains(server)) {
        queueStatement(simulated, stage, server);
      } else {
        int partCount =
            StatementParts.ofPath(model.getServer(server).path())
                .countParts(stage, simulated.inputByteCount);
        startStatement(simulated, stage, server, partCount, () -> finishStage(simulated));
      }
    } else {
      events.scheduleAfter(
          HANDOFF_SECONDS, () -> executeStage(simulated, stage, () -> finishStage(simulated)));
    }
  }

  /** Runs the statement after the earlier ones of the query at {@code server}. */
  private void queueStatement(SimulatedStage simulated, Stage stage, Site.Server server) {
    Deque<Runnable> queue = serialQueues.computeIfAbsent(server, _ -> new ArrayDeque<>());
    int statementCount = serialServers.count(server);
    double checkSeconds = model.predictSerialDelaySeconds(server, statementCount) / statementCount;
    Runnable onChecked =
        () -> {
          queue.removeFirst();
          if (!queue.isEmpty()) {
            queue.getFirst().run();
          }
          finishStage(simulated);
        };
    queue.add(() ->
        startStatement(
            simulated, stage, server, 1, () -> events.scheduleAfter(checkSeconds, onChecked)));
    if (queue.size() == 1) {
      queue.getFirst().run();
    }
  }

  /** The path's state is that of one connection, and the parts of a statement run side by side. */
  private void startStatement(
      SimulatedStage simulated, Stage stage, Site.Server server, int partCount, Runnable onFinish) {
    boolean isRunning = simulated.progress.state() == StageProgress.State.RUNNING;
    LinkState path = model.getServer(server).path();
    SimulatedFlow rows =
        resources.createServerFlow(
            server,
            ResultFormat.computeByteCount(
                Math.max(0, simulated.work.rowCount() - (double) simulated.progress.rowCount())
                    / partCount,
                Math.max(0, simulated.work.byteCount() - (double) simulated.progress.byteCount())
                    / partCount,
                stage.columnTypes(),
                path.roundTripSeconds()),
            onFinish);
    double statementByteCount =
        ClusterCostModel.MESSAGE_BYTE_COUNT + simulated.inputByteCount / partCount;
    events.scheduleAfter(
        isRunning
            ? 0
            : HANDOFF_SECONDS
                + path.predictLatencySeconds(statementByteCount)
                + statementByteCount / path.bytesPerSecond(),
        () -> {
          rows.handleProducerStart();
          executeStage(simulated, stage, rows::handleProducerFinish);
        });
  }

  private void executeStage(SimulatedStage simulated, Stage stage, Runnable onFinish) {
    startOutputs(simulated, stage);
    LoadState load = resources.getSite(stage.site()).load();
    double executionStartSeconds = events.getNowSeconds();
    resources.runStage(
        stage.site(),
        simulated.work,
        () -> {
          double seconds = events.getNowSeconds() - executionStartSeconds;
          if (load.findScheduledScan(simulated.work).isEmpty()) {
            double idleSeconds = load.computeTypicalSeconds(simulated.work);
            simulated.queueSeconds =
                Math.max(
                    0,
                    Math.min(seconds, load.predictSeconds(idleSeconds))
                        - idleSeconds * load.computeSlowdown(1));
          }
          double logDeviation = Math.hypot(load.logDeviation(), stage.work().logDeviation());
          simulated.upperBoundSeconds =
              Math.max(simulated.upperBoundSeconds, simulated.startSeconds)
                  + seconds * Math.expm1(logDeviation);
          onFinish.run();
        });
  }

  private void startOutputs(SimulatedStage producer, Stage stage) {
    String fromNode = stage.site().node();
    for (Output output : producer.outputs) {
      ExecutionProgress.Transfer transfer = findTransfer(stage, output);
      if (output.targetNode.equals(fromNode) || (transfer != null && transfer.isComplete())) {
        continue;
      }
      double byteCount =
          Math.max(
              0,
              output.byteCount - (transfer == null ? 0 : (double) transfer.deliveredByteCount()));
      Route route =
          Route.chooseRoute(
              model.getState(), fromNode, output.targetNode, model.computeWireByteCount(byteCount));
      double marginSeconds =
          model.computeWireByteCount(byteCount)
              / route.link().bytesPerSecond()
              * Math.expm1(route.link().logDeviation());
      SimulatedFlow flow =
          resources.createNodeFlow(
              fromNode,
              output.targetNode,
              route,
              byteCount,
              () -> deliverOutput(producer, output, marginSeconds));
      output.flow = flow;
      if (transfer == null && progress.stages().containsKey(stage.id())) {
        // The producer's node first has to learn of the new consumer.
        events.scheduleAfter(
            getDispatchSeconds(fromNode) - events.getNowSeconds(), flow::handleProducerStart);
      } else {
        flow.handleProducerStart();
      }
    }
  }

  private ExecutionProgress.@Nullable Transfer findTransfer(Stage stage, Output output) {
    ExecutionProgress.DispatchedStage dispatched = progress.stages().get(stage.id());
    if (dispatched != null) {
      for (ExecutionProgress.Transfer transfer : dispatched.transfers()) {
        if (transfer.targetNode().equals(output.targetNode)
            && transfer.projection().equals(output.projection)) {
          return transfer;
        }
      }
    }
    return null;
  }

  private void finishStage(SimulatedStage simulated) {
    simulated.finishSeconds = events.getNowSeconds();
    simulated.upperBoundSeconds += simulated.finishSeconds - simulated.startSeconds;
    for (Output output : simulated.outputs) {
      if (output.flow == null) {
        deliverOutput(simulated, output, 0);
      } else {
        output.flow.handleProducerFinish();
      }
    }
  }

  private void deliverOutput(SimulatedStage producer, Output output, double marginSeconds) {
    producer.deliverySeconds = events.getNowSeconds();
    double upperBoundSeconds =
        Math.max(producer.upperBoundSeconds, producer.finishSeconds)
            + (producer.deliverySeconds - producer.finishSeconds)
            + marginSeconds;
    for (SimulatedStage consumer : output.consumers) {
      consumer.upperBoundSeconds = Math.max(consumer.upperBoundSeconds, upperBoundSeconds);
      // Inputs arrive in order of time, so the last assignment is that of the critical path.
      consumer.pathQueueSeconds = producer.pathQueueSeconds + producer.queueSeconds;
      completeInput(consumer);
    }
  }
}

package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.step.GatewayFilter;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Creates the stages of a step with a {@link GatewayFilter}: a filter on each node that has scanned
 * rows and, for a Bloom filter, a builder on each node that has keys.
 *
 * @param stages the plan's stages by ID, to which the new ones are added
 */
record GatewayFilterEmitter(Map<Long, Stage> stages, Step step, Step.Filtering filtering) {

  /** Returns the IDs of the filter stages. */
  List<Long> emitFilters(Input scannedRows, Input keys) {
    GatewayFilter filter = filtering.filter();
    Input keyInput = filter.isBloom() ? emitBloomBuilders(keys) : keys;
    int columnCount = scannedRows.types().size();
    Operation operation =
        filter.isBloom()
            ? new Operation.BloomProbe(filter.listFilteredColumns())
            : new Operation.HashJoin(
                Operation.JoinType.SEMI,
                filter.listFilteredColumns(),
                Projection.ofAllColumns(keys.types().size()).columns(),
                Projection.ofAllColumns(columnCount).columns());
    List<Long> stageIds = new ArrayList<>();
    splitByNode(scannedRows)
        .forEach((node, rows) -> {
          // The step's work is that of its largest partition.
          double size =
              step.rows().rowCount()
                  / step.expected().rowCount()
                  * countRows(rows)
                  / countRows(scannedRows);
          WorkEstimate work =
              new WorkEstimate(
                  step.shape(),
                  step.key(),
                  PlanEmitter.scaleWork(step.prior(), size),
                  PlanEmitter.scaleWork(step.expected(), size));
          stageIds.add(addStage(node, operation, List.of(rows, keyInput), columnCount, work));
        });
    return stageIds;
  }

  private Input emitBloomBuilders(Input keys) {
    List<Long> stageIds = new ArrayList<>();
    splitByNode(keys)
        .forEach((node, ownKeys) -> {
          double share = countRows(ownKeys) / countRows(keys);
          Work work =
              new Work(
                  1,
                  share * filtering.filter().computeSentByteCount(step),
                  WorkFormulas.estimateOperatorSeconds(0, countRows(ownKeys), 0, 0));
          stageIds.add(
              addStage(
                  node,
                  new Operation.BloomBuild(),
                  List.of(ownKeys),
                  1,
                  new WorkEstimate(~step.shape(), ~step.key(), work, work)));
        });
    return new Input(
        stageIds, Projection.ofAllColumns(1), List.of(ValueType.of("bytea")), false, List.of());
  }

  private Map<String, Input> splitByNode(Input input) {
    Map<String, List<Long>> producerIdsByNode = new LinkedHashMap<>();
    for (long id : input.producerIds()) {
      producerIdsByNode.computeIfAbsent(getStage(id).site().node(), _ -> new ArrayList<>()).add(id);
    }
    Map<String, Input> inputs = new LinkedHashMap<>();
    producerIdsByNode.forEach((node, ids) ->
        inputs.put(node, new Input(ids, input.projection(), input.types(), false, List.of())));
    return inputs;
  }

  private double countRows(Input input) {
    return input.producerIds().stream()
        .mapToDouble(id -> Math.max(0.01, getStage(id).work().expected().rowCount()))
        .sum();
  }

  private Stage getStage(long id) {
    return Objects.requireNonNull(stages.get(id));
  }

  private long addStage(
      String node, Operation operation, List<Input> inputs, int columnCount, WorkEstimate work) {
    Stage stage = Stage.create(new Site.Node(node, 0), operation, inputs, columnCount, work);
    stages.putIfAbsent(stage.id(), stage);
    return stage.id();
  }
}

package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.cost.WorkFormulas;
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
import java.util.stream.IntStream;

/**
 * Combines the small results of a gateway's statements in one stage, so that the number of streams
 * between nodes depends on the nodes and not on the partitions. See journal/scale-fan-out.md.
 */
final class GatewayUnions {
  /** A union costs about as much as two streams. */
  private static final int MIN_STATEMENT_COUNT = 3;

  /** A larger result is several messages anyway, and its copy would cost more than they do. */
  private static final double MAX_STATEMENT_BYTE_COUNT = 32e3;

  private static final long UNION_KEY = 3;

  private GatewayUnions() {}

  /**
   * Returns stages whose UNION ALL equals that of {@code stages}, which yield the dataset {@code
   * datasetKey} in columns of {@code types}.
   */
  static List<Stage> uniteStages(
      long datasetKey, List<Stage> stages, List<ValueType> types, Observations observations) {
    long logicalKey = Fingerprints.mix(datasetKey, UNION_KEY);
    if (stages.size() < MIN_STATEMENT_COUNT || !isUnited(stages, logicalKey, observations)) {
      return stages;
    }
    Map<String, List<Stage>> stagesByNode = new LinkedHashMap<>();
    stages.forEach(
        each -> stagesByNode.computeIfAbsent(each.site().node(), _ -> new ArrayList<>()).add(each));
    List<Stage> producers = new ArrayList<>();
    stagesByNode.forEach((node, own) -> {
      if (own.size() < MIN_STATEMENT_COUNT) {
        producers.addAll(own);
      } else {
        producers.add(createUnion(node, own, types, logicalKey));
      }
    });
    return producers;
  }

  /** Dispatched statements keep their form, because the IDs of their consumers depend on it. */
  private static boolean isUnited(List<Stage> stages, long logicalKey, Observations observations) {
    if (!stages.stream().allMatch(each -> each.site() instanceof Site.Server)) {
      return false;
    }
    if (observations.isDispatched(stages.getFirst().work().logicalKey())) {
      return observations.isDispatched(logicalKey);
    }
    return sumWork(stages).byteCount() <= MAX_STATEMENT_BYTE_COUNT * stages.size();
  }

  private static Stage createUnion(
      String node, List<Stage> stages, List<ValueType> types, long logicalKey) {
    List<Variable> columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> new Variable(index, types.get(index)))
            .toList();
    Work work = sumWork(stages);
    return Stage.create(
        new Site.Node(node, 0),
        new Operation.Evaluate(new Relation.Input(0, columns)),
        List.of(
            new Input(
                stages.stream().map(Stage::id).toList(),
                Projection.ofAllColumns(types.size()),
                types,
                false,
                List.of())),
        Math.max(1, types.size()),
        new WorkEstimate(logicalKey, work, 0));
  }

  private static Work sumWork(List<Stage> stages) {
    return new Work(
        stages.stream().mapToDouble(each -> each.work().expected().rowCount()).sum(),
        stages.stream().mapToDouble(each -> each.work().expected().byteCount()).sum(),
        WorkFormulas.OPERATOR_SECONDS);
  }
}

package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.DistinctCounts;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.step.PartitionSelector;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partial aggregates of the sources behind each gateway, before they cross a link. Sums,
 * counts and extremes are associative, so the final aggregation is unchanged.
 */
final class RegionalCombiner {
  /** Below this, a gateway's output crosses a link in about a millisecond. */
  private static final double MIN_BYTE_COUNT = 30_000;

  private static final double MAX_REMAINING_FRACTION = 0.7;

  private RegionalCombiner() {}

  /**
   * Returns {@code producers}, with those that are worth merging replaced by an aggregate of them.
   */
  static List<Stage> combineProducers(QueryContext context, Step step, List<Stage> producers) {
    Operation.Aggregate aggregate = producers.size() < 2 ? null : createAggregate(context, step);
    if (aggregate == null || PartitionSelector.findSelectiveFilter(step) != null) {
      return producers;
    }
    double combinationCount = 1;
    for (int column : aggregate.groupColumns()) {
      combinationCount *= step.rows().columns().get(column).distinctCount();
    }
    Map<String, List<Stage>> producersByNode =
        producers.stream()
            .collect(
                Collectors.groupingBy(
                    stage -> stage.site().node(), LinkedHashMap::new, Collectors.toList()));
    List<Stage> result = new ArrayList<>();
    for (List<Stage> members : producersByNode.values()) {
      double rowCount =
          members.stream().mapToDouble(stage -> stage.work().expected().rowCount()).sum();
      double groupCount =
          DistinctCounts.countRemainingValues(
              combinationCount,
              combinationCount * members.size(),
              rowCount / members.size() / combinationCount);
      boolean isWorthMerging =
          context.isRandom()
              ? members.getFirst().id() % 2 == 0
              : groupCount < MAX_REMAINING_FRACTION * rowCount
                  && rowCount * step.rows().getRowWidth() > MIN_BYTE_COUNT;
      result.addAll(
          members.size() > 1 && isWorthMerging
              ? List.of(createStage(step, aggregate, members, rowCount, groupCount))
              : members);
    }
    return result;
  }

  /** Returns null unless the step outputs byte-comparable keys, then exact partial aggregates. */
  private static Operation.@Nullable Aggregate createAggregate(QueryContext context, Step step) {
    if (!context.isEnabled(Rewrite.JAVA_OPERATORS)
        || !(step.getFragment().body() instanceof Select select)
        || select.grouping() == null
        || select.grouping().keys().isEmpty()
        || Collections.indexOfSubList(select.targets(), select.grouping().keys()) != 0) {
      return null;
    }
    List<ValueType> types = step.getFragment().types();
    int keyCount = select.grouping().keys().size();
    List<Operation.AggregateCall> calls = new ArrayList<>();
    for (int index = keyCount; index < types.size(); index++) {
      Operation.AggregateFunction function =
          switch (select.targets().get(index) instanceof Call call ? call.name() : "") {
            case "count", "sum" -> Operation.AggregateFunction.SUM;
            case "min" -> Operation.AggregateFunction.MIN;
            case "max" -> Operation.AggregateFunction.MAX;
            default -> null;
          };
      if (function == null || !Types.isExactNumber(types.get(index))) {
        return null;
      }
      calls.add(new Operation.AggregateCall(function, index));
    }
    return types.subList(0, keyCount).stream().allMatch(context.types::isByteComparable)
        ? new Operation.Aggregate(Projection.ofAllColumns(keyCount).columns(), calls)
        : null;
  }

  private static Stage createStage(
      Step step, Operation aggregate, List<Stage> members, double rowCount, double groupCount) {
    List<ValueType> types = step.getFragment().types();
    Input input =
        new Input(
            members.stream().map(Stage::id).toList(),
            Projection.ofAllColumns(types.size()),
            types,
            true,
            List.of());
    Work work =
        new Work(
            groupCount,
            groupCount * step.rows().getRowWidth(),
            WorkFormulas.estimateOperatorSeconds(groupCount, rowCount, groupCount, types.size()));
    return Stage.create(
        new Site.Node(members.getFirst().site().node(), 0),
        aggregate,
        List.of(input),
        types.size(),
        new WorkEstimate(~step.shape(), ~step.key(), work, work));
  }
}

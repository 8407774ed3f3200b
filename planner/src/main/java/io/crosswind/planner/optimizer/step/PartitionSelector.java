package io.crosswind.planner.optimizer.step;

import com.google.common.primitives.Longs;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.ByteEquality;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.optimizer.rewrite.PartitionPruner;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prunes partitions by run-time keys. All partitions are queried, because the keys are unknown when
 * the plan is dispatched, but a {@link Operation.PartitionUnion} in front of each consumer waits
 * only for those whose declared values include a key. The key filter leaves the others without
 * rows.
 */
public final class PartitionSelector {
  /** With more keys than this for each partition, nearly all partitions are selected. */
  private static final double MAX_KEYS_PER_PARTITION = 10;

  /** The filter of {@code keySourceId} is on the partition column of {@code table}. */
  public record PartitionFilter(int keySourceId, LogicalTable table, boolean isInteger) {}

  private record Selection(PartitionFilter filter, Input keys) {}

  private final Map<Long, Selection> selectionsByStep = new HashMap<>();
  private final Map<Long, Stage> stagesByOldId = new HashMap<>();
  private final Map<Long, Stage> stages = new LinkedHashMap<>();

  /** Returns the key filters of {@code fragment} that can exclude whole partitions. */
  static List<PartitionFilter> listPartitionFilters(QueryContext context, Fragment fragment) {
    if (fragment.sources().size() < 2
        || !context.isEnabled(Rewrite.PARTITION_PRUNING)
        || !(fragment.body() instanceof Select select)) {
      return List.of();
    }
    List<PartitionFilter> filters = new ArrayList<>();
    for (FromEntry entry : select.from()) {
      LogicalTable table =
          entry.relation() instanceof Table own && entry.isInner()
              ? context.getTable(own.name())
              : null;
      if (table == null || table.partitionColumn() == null) {
        continue;
      }
      Column column = new Column(entry.alias(), table.partitionColumn());
      ValueType type = context.types.getType(column);
      for (Expression conjunct : select.where()) {
        if (conjunct instanceof KeyFilter(var id, var operand)
            && PartitionPruner.isColumn(context.types, operand, column)
            && PartitionPruner.hasLiteralValues(context.types, type)
            && !Types.getBaseName(type).equals("bpchar")
            && ByteEquality.hasByteEquality(
                context.types,
                type,
                context.types.getType(
                    ByteEquality.removeLosslessCast(
                        context.types, context.listKeySources().get(id).expression())))
            && context.listKeySources().get(id).symbol().equals("=")
            && !context.listKeySources().get(id).keepsNulls()) {
          filters.add(new PartitionFilter(id, table, Types.isInteger(type.name())));
        }
      }
    }
    return filters;
  }

  /** Returns the filter with the fewest keys among those that {@code step} applies, if it helps. */
  public static @Nullable PartitionFilter findSelectiveFilter(Step step) {
    if (step.filtering() != null) {
      return null;
    }
    PartitionFilter best = null;
    double bestKeyCount = MAX_KEYS_PER_PARTITION * step.getFragment().sources().size();
    for (PartitionFilter filter : step.vertex().partitionFilters()) {
      Step.Keys keys = step.keys().get(filter.keySourceId());
      if (keys != null && keys.getValues().distinctCount() < bestKeyCount) {
        best = filter;
        bestKeyCount = keys.getValues().distinctCount();
      }
    }
    return best;
  }

  /** {@code keyInputs} returns the input of {@code plan} that has the given keys. */
  public Plan addPartitionUnions(
      Plan plan, Step root, String coordinator, Function<Step.Keys, Input> keyInputs) {
    for (Step step : root.listSteps()) {
      PartitionFilter filter = findSelectiveFilter(step);
      if (filter != null) {
        selectionsByStep.put(
            step.key(), new Selection(filter, keyInputs.apply(step.getKeys(filter.keySourceId()))));
      }
    }
    if (selectionsByStep.isEmpty()) {
      return plan;
    }
    for (Stage stage : plan.stages()) {
      List<Input> inputs =
          stage.inputs().stream().map(input -> redirectInput(input, stage.site().node())).toList();
      stagesByOldId.put(
          stage.id(),
          addStage(
              Stage.create(
                  stage.site(), stage.operation(), inputs, stage.columnCount(), stage.work())));
    }
    Input result = redirectInput(plan.result(), coordinator);
    return new Plan(List.copyOf(stages.values()), result);
  }

  private Stage addStage(Stage stage) {
    stages.putIfAbsent(stage.id(), stage);
    return stage;
  }

  private Input redirectInput(Input input, String consumerNode) {
    List<Stage> producers =
        input.producerIds().stream()
            .map(id -> Objects.requireNonNull(stagesByOldId.get(id)))
            .toList();
    Selection selection =
        producers.size() < 2
            ? null
            : selectionsByStep.get(producers.getFirst().work().logicalKey());
    if (selection == null
        || !producers.stream().allMatch(each -> each.site() instanceof Site.Server)) {
      return replaceProducers(input, producers, input.projection());
    }
    Map<String, List<Stage>> producersBySource = new LinkedHashMap<>();
    producers.forEach(each ->
        producersBySource
            .computeIfAbsent(((Site.Server) each.site()).source(), _ -> new ArrayList<>())
            .add(each));
    List<Input> inputs = new ArrayList<>(List.of(redirectInput(selection.keys(), consumerNode)));
    List<List<String>> valuesByInput = new ArrayList<>();
    for (Partition partition : selection.filter().table().partitions()) {
      List<Stage> own = producersBySource.get(partition.table().source());
      if (own != null) {
        inputs.add(replaceProducers(input, own, input.projection()));
        valuesByInput.add(
            selection.filter().isInteger()
                ? normalizeIntegers(partition.values())
                : partition.values());
      }
    }
    int columnCount = input.types().size();
    Stage union =
        addStage(
            Stage.create(
                new Site.Node(consumerNode, 0),
                new Operation.PartitionUnion(valuesByInput),
                inputs,
                columnCount,
                estimateWork(producers, columnCount)));
    return replaceProducers(input, List.of(union), Projection.ofAllColumns(columnCount));
  }

  private static Input replaceProducers(Input input, List<Stage> producers, Projection projection) {
    return new Input(
        producers.stream().map(Stage::id).toList(),
        projection,
        input.types(),
        input.isRequired(),
        input.lookupColumns());
  }

  /** Returns the values as PostgreSQL prints them, or none, which selects the partition always. */
  private static List<String> normalizeIntegers(List<String> values) {
    List<String> texts =
        values.stream().map(Longs::tryParse).filter(Objects::nonNull).map(String::valueOf).toList();
    return texts.size() == values.size() ? texts : List.of();
  }

  private static WorkEstimate estimateWork(List<Stage> producers, int columnCount) {
    Stage first = producers.getFirst();
    double rowCount =
        producers.stream().mapToDouble(each -> each.work().expected().rowCount()).sum();
    double byteCount =
        producers.stream().mapToDouble(each -> each.work().expected().byteCount()).sum();
    Work work =
        new Work(
            rowCount,
            byteCount * columnCount / first.columnCount(),
            WorkFormulas.estimateOperatorSeconds(0, 0, 0, 0));
    return new WorkEstimate(
        FragmentGraph.mixHashes(first.work().shape(), -columnCount),
        FragmentGraph.mixHashes(first.work().logicalKey(), -columnCount),
        work,
        work);
  }
}

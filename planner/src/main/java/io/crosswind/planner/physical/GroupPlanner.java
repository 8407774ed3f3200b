package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cardinality.OperatorEstimator;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.PartitionKey;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Places the operators that need all rows with equal keys in one stage: aggregates, windows,
 * DISTINCT ON, sorts and limits. Their partial steps run where the rows are.
 */
final class GroupPlanner {
  /** A step that keeps more than this fraction of its rows is not worth its time. */
  static final double MAX_KEPT_FRACTION = 0.5;

  /** A cheap step that keeps less than this fraction of its rows is always worth its time. */
  private static final double MAX_CERTAIN_KEPT_FRACTION = 0.01;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;

  /** How often the partial step runs before the rows meet. */
  private enum Reduction {
    IN_EACH_STAGE,
    NONE,
    IN_EACH_STAGE_AND_NODE,
    IN_EACH_NODE
  }

  private enum Destination {
    COORDINATOR,
    SAME_NODE,
    MAIN_NODE,
    ALL_NODES,
    /** All nodes, with the rows of one group divided among them. */
    ALL_NODES_SPLITTING_GROUPS
  }

  GroupPlanner(PlanBuilder builder) {
    this.builder = builder;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  Dataset planAggregate(Aggregate aggregate, Demand demand) {
    if (query.locator.isPartial(aggregate)) {
      Dataset input = builder.planRelation(aggregate.input(), demand.pushThrough(aggregate, 0));
      return dataflow.applyInPlace(input, aggregate, true);
    }
    Aggregate extremum =
        query
            .derive(aggregate, "extremum", () -> RowGoalPlanner.limitExtremum(query, aggregate))
            .orElse(null);
    if (extremum != null
        && builder.chooseFlag(
            query.getKey(aggregate, "extremum"),
            new RowGoalPlanner(builder, (Limit) extremum.input()).hasIndexedBatch())) {
      return planOperator(extremum, demand);
    }
    EagerAggregation eager =
        query
            .derive(
                aggregate, EagerAggregation.class, () -> EagerAggregation.find(query, aggregate))
            .orElse(null);
    if (eager != null
        && builder.choose(query.getKey(aggregate, "eager"), eager.listCosts(builder.estimator))
            == 1) {
      Dataset merged =
          planOperator(
              (Aggregate) eager.result().input(),
              Demand.of(KeyFilterPushdown.pushFilters(eager.result(), 0, demand.filters())));
      return builder.applyRowwise(merged, eager.result());
    }
    return planOperator(aggregate, demand);
  }

  Dataset planOperator(Relation operator, Demand demand) {
    return planSteps(operator, PartialSteps.split(query, operator).orElse(null), demand);
  }

  /** Plans {@code window} for the filter on its rank above it. */
  Dataset planRankLimit(Filter filter, Window window, Demand demand) {
    return planSteps(window, PartialSteps.split(query, filter).orElse(null), demand);
  }

  /** Removes most duplicates from the right input of a semi or anti join where they arise. */
  Dataset removeDuplicatesIfMany(Relation relation, Dataset input) {
    List<Variable> columns = relation.columns();
    if (columns.isEmpty()
        || !query.isEnabled(Rewrite.PARTIAL_AGGREGATION)
        || !columns.stream().map(Variable::type).allMatch(Types::hasIdentityEquality)) {
      return input;
    }
    var distinct = new Aggregate(relation, List.copyOf(columns), List.of(), List.of());
    double fraction =
        input.getEstimate().countGroups(columns, input.countParts()) / input.rowCount();
    return dataflow.canApplyAtSources(input, distinct)
            && builder.chooseFlag(query.getKey(relation, "distinct"), fraction <= MAX_KEPT_FRACTION)
        ? dataflow.applyInPlace(input, distinct, true)
        : input;
  }

  private Dataset planSteps(Relation operator, @Nullable PartialSteps steps, Demand demand) {
    Relation inputRelation = Relations.listInputs(operator).getFirst();
    List<KeyFilter> filters = KeyFilterPushdown.pushFilters(operator, 0, demand.filters());
    double fraction = 1;
    if (steps != null) {
      Estimate rows = builder.estimator.estimateRows(inputRelation, filters);
      int partCount = Math.max(1, rows.sourceShares().size());
      fraction =
          Math.min(
              1,
              OperatorEstimator.estimatePartial(steps.partial(), rows, partCount).rowCount()
                  / rows.rowCount());
    }
    Dataset input =
        builder.planRelation(
            inputRelation,
            new Demand(filters, fraction, DuplicateRemover.listDistinctColumns(query, operator)));
    if (operator instanceof Limit limit && limit.isBarrier() && limit.order().isEmpty()) {
      // No expression of the query may see the rows that a barrier hides, so they supply no keys.
      return dataflow.forgetOrigins(
          dataflow.applyInPlace(input, operator, !input.getProperties().isOrdered()));
    }
    return placeOperator(
        operator, input.getProperties().isOrdered() ? null : steps, input, demand.outputFraction());
  }

  Dataset placeOperator(
      Relation operator, @Nullable PartialSteps steps, Dataset input, double outputFraction) {
    boolean isComplete = input.isPartitionedBy(KeyFilterPushdown.listGroupKeys(operator));
    boolean isSmall = input.getEstimate().getByteCount() <= JoinPlacer.MAX_GATHERED_BYTES;
    boolean hasLongScan =
        input.getFragments().stream()
            .flatMap(each -> each.estimate().cost().reads().stream())
            .anyMatch(Cost.TableRead::isLongScan);
    boolean reducesJoin = steps != null && reducesJoinInPlace(steps, input);
    List<Supplier<@Nullable Dataset>> options = new ArrayList<>();
    options.add(() -> {
      if (isComplete && !isDivisionForced(operator, steps, input)) {
        return applyStep(input, operator, false);
      }
      Reduction reduction = reducesJoin ? Reduction.IN_EACH_NODE : Reduction.NONE;
      if (steps != null && dataflow.canApplyAtSources(input, steps.partial())) {
        reduction = Reduction.IN_EACH_STAGE;
      }
      return reduceAndMove(operator, steps, input, reduction, Destination.COORDINATOR);
    });
    boolean reducesAtSources = steps != null && isCheaperThanSending(steps, input);
    BitSet uncostedOptions = new BitSet();
    for (Reduction reduction : Reduction.values()) {
      for (Destination destination : Destination.values()) {
        uncostedOptions.set(
            options.size(),
            (reducesJoin && reduction == Reduction.NONE)
                || (reducesAtSources
                    && (reduction == Reduction.NONE || reduction == Reduction.IN_EACH_NODE))
                || !isWorthCosting(operator, steps, input, reduction, destination));
        options.add(() ->
            operator instanceof Window window
                    && reduction == Reduction.NONE
                    && destination == Destination.ALL_NODES_SPLITTING_GROUPS
                ? new WindowSplitPlanner(builder).planWindow(window, input, outputFraction)
                : reduceAndMove(operator, steps, input, reduction, destination));
      }
    }
    return builder.chooseDataset(
        query.getKey(operator, "placement"),
        options,
        index -> (!isSmall || hasLongScan) && !uncostedOptions.get(index),
        dataset ->
            dataflow
                .getTimeline()
                .scoreDataset(dataset, outputFraction, input.getSequenceNumber()));
  }

  /** Few of the random options have a partial step at the sources, so a test draws one apart. */
  private boolean isDivisionForced(Relation operator, @Nullable PartialSteps steps, Dataset input) {
    return query.request.options().isForced(ForcedMechanism.DIVIDED_STATEMENTS)
        && steps != null
        && dataflow.canApplyAtSources(input, steps.partial())
        && builder.choose(query.getKey(operator, "division"), 0, 0) == 1;
  }

  /**
   * Returns whether the sources can aggregate their rows to a few, in about the time that they
   * would take to send them. Only the time of a statement that unnoticed load has delayed could
   * then favor a plan without the step.
   */
  private boolean isCheaperThanSending(PartialSteps steps, Dataset input) {
    if (!(steps.partial() instanceof Aggregate aggregate)
        || !input.isOpenAtSources()
        || !dataflow.canApplyAtSources(input, aggregate)) {
      return false;
    }
    Estimate rows = input.getEstimate().withCost(Cost.ZERO);
    Estimate groups = OperatorEstimator.estimatePartial(aggregate, rows, input.countParts());
    return groups.rowCount() < MAX_CERTAIN_KEPT_FRACTION * rows.rowCount()
        && groups.cost().getSeconds() < rows.estimateFetchSeconds();
  }

  /**
   * Such a step costs little, and keeps a join with far more rows than expected from being spooled
   * and sent.
   */
  private static boolean reducesJoinInPlace(PartialSteps steps, Dataset input) {
    Relation partial = steps.partial();
    return !input.isShared()
        && input.getFragments().size() == 1
        && input.getFragments().getFirst().task()
            instanceof Task.Evaluation(var engine, var relation, _)
        && engine != Engine.SOURCE
        && Relations.contains(relation, Join.class::isInstance)
        && ((partial instanceof Aggregate aggregate && aggregate.keys().isEmpty())
            || partial instanceof Limit
            || OperatorEstimator.estimatePartial(partial, input.getEstimate(), input.countParts())
                    .rowCount()
                <= MAX_KEPT_FRACTION * input.rowCount());
  }

  /** Few rows do not repay a further hop to all nodes, and many groups need no splitting. */
  private static boolean isWorthCosting(
      Relation operator,
      @Nullable PartialSteps steps,
      Dataset input,
      Reduction reduction,
      Destination destination) {
    if (destination != Destination.ALL_NODES
        && destination != Destination.ALL_NODES_SPLITTING_GROUPS) {
      return true;
    }
    Estimate moved =
        reduction == Reduction.NONE || steps == null
            ? input.getEstimate()
            : OperatorEstimator.estimatePartial(
                steps.partial(), input.getEstimate(), input.countParts());
    return moved.getByteCount() > JoinPlacer.MAX_GATHERED_BYTES
        && (destination == Destination.ALL_NODES
            || moved.countGroups(KeyFilterPushdown.listGroupKeys(operator), 1)
                < WindowSplitPlanner.RANGE_COUNT / 2.0);
  }

  private @Nullable Dataset reduceAndMove(
      Relation operator,
      @Nullable PartialSteps steps,
      Dataset input,
      Reduction reduction,
      Destination destination) {
    if (reduction == Reduction.NONE) {
      return moveAndApply(operator, input, destination);
    }
    if (steps == null
        || (input.countParts() == 1
            && !input.isOpenAtSources()
            && destination != Destination.ALL_NODES
            && destination != Destination.ALL_NODES_SPLITTING_GROUPS)
        || (reduction != Reduction.IN_EACH_NODE
            && !dataflow.canApplyAtSources(input, steps.partial()))) {
      return null;
    }

    Relation inputRelation = Relations.listInputs(operator).getFirst();
    Dataset reduced =
        applyChain(
            reduction == Reduction.IN_EACH_NODE && input.isOpenAtSources()
                ? dataflow.openCopy(input, Routing.SAME_NODE)
                : input,
            steps.partial(),
            inputRelation);
    Relation merge = steps.finalOperator();
    PartialSteps again = null;
    if (reduction == Reduction.IN_EACH_STAGE_AND_NODE) {
      again = merge instanceof Window ? steps : PartialSteps.split(query, merge).orElse(null);
      if (again == null || reduced.getNodeShares().size() == reduced.countParts()) {
        return null;
      }
      reduced =
          applyChain(reduced.share(), again.partial(), Relations.listInputs(merge).getFirst());
      merge = again.finalOperator();
    }
    Dataset merged = moveAndApply(merge, reduced.share(), destination);
    for (PartialSteps each : again == null ? List.of(steps) : List.of(again, steps)) {
      if (merged != null && each.projection() != null) {
        merged = builder.applyRowwise(merged, each.projection());
      }
    }
    return merged;
  }

  /** Applies the operators from {@code bottom}, exclusive, up to {@code top}. */
  @SuppressWarnings("ReferenceEquality")
  private Dataset applyChain(Dataset input, Relation top, Relation bottom) {
    return top == bottom
        ? input
        : applyStep(applyChain(input, Relations.listInputs(top).getFirst(), bottom), top, true);
  }

  private Dataset applyStep(Dataset input, Relation operator, boolean isPartial) {
    Dataset result = dataflow.applyInPlace(input, operator, isPartial);
    if (!(operator instanceof Limit || operator instanceof Aggregate)
        || result.getFragments().size() > 1
        || !result.isOpenAtSources()) {
      return result;
    }
    Estimate rows = input.getFragments().getFirst().estimate();
    Cost cost = builder.estimator.estimateEarlyStop(operator, rows, input.countParts()).cost();

    return dataflow.reviseEstimate(result, each -> each.withCost(cost));
  }

  private @Nullable Dataset moveAndApply(
      Relation operator, Dataset input, Destination destination) {
    List<Variable> keys = KeyFilterPushdown.listGroupKeys(operator);
    Dataflow.Read read = new Dataflow.Read(input, Routing.ALL);
    List<Placement> placements = dataflow.placeAtCoordinator();
    switch (destination) {
      case COORDINATOR -> {}
      case SAME_NODE -> {
        placements = input.listNodePlacements();
        if (placements.size() == 1 || !input.isPartitionedBy(keys)) {
          return null;
        }
        read = new Dataflow.Read(input, Routing.SAME_NODE);
      }
      case MAIN_NODE -> {
        if (input.findMainNode().equals(placements.getFirst().node())) {
          return null;
        }
        placements = List.of(Placement.ofNode(input.findMainNode(), 1));
      }
      case ALL_NODES -> {
        List<Variable> hashKeys =
            keys.stream().filter(key -> query.javaSupport.canHash(key.type())).toList();
        placements = dataflow.placeOnAllNodes(operator);
        if (hashKeys.isEmpty() || placements.size() == 1 || input.getProperties().isOrdered()) {
          return null;
        }
        read = new Dataflow.Read(input, PartitionKey.ofHash(hashKeys));
      }
      case ALL_NODES_SPLITTING_GROUPS -> {
        return input.getProperties().isOrdered() ? null : splitGroups(operator, input);
      }
    }
    return dataflow.evaluate(operator, List.of(read), placements, false);
  }

  private @Nullable Dataset splitGroups(Relation operator, Dataset input) {
    return switch (operator) {
      case Sort sort -> new RangePartitioner(builder, sort, sort.order()).sortRanges(input);

      case Aggregate aggregate -> splitDistinctValues(aggregate, input);
      default -> null;
    };
  }

  private @Nullable Dataset splitDistinctValues(Aggregate aggregate, Dataset input) {
    PartialSteps steps = PartialSteps.splitByDistinctArgument(query, aggregate).orElse(null);
    List<Placement> placements = dataflow.placeOnAllNodes(aggregate);
    if (steps == null || placements.size() == 1) {
      return null;
    }
    var read =
        new Dataflow.Read(
            input,
            PartitionKey.ofHash(
                List.of(PartialSteps.findDistinctArgument(aggregate).orElseThrow())));
    Dataset parts = dataflow.evaluate(steps.partial(), List.of(read), placements, true);
    return builder.applyRowwise(
        dataflow.evaluate(
            steps.finalOperator(),
            List.of(new Dataflow.Read(parts, Routing.ALL)),
            dataflow.placeAtCoordinator(),
            false),
        requireNonNull(steps.projection()));
  }
}

package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.PartitionKey;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Partitioning;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides rows into ranges of a sort order, whose boundaries come from a sample at run time. */
final class RangePartitioner {
  /**
   * Each node's sample has this many rows for each range, which balances ranges within about a
   * fifth.
   */
  private static final int SAMPLE_ROWS_PER_RANGE = 32;

  private final LogicalQuery query;
  private final Dataflow dataflow;
  private final Relation operator;

  /** The leading keys that Java can order. Rows that are equal in them share a range. */
  private final List<SortKey> keys;

  RangePartitioner(PlanBuilder builder, Relation operator, List<SortKey> order) {
    query = builder.query;
    dataflow = builder.dataflow;
    this.operator = operator;
    Set<Variable> seen = new HashSet<>();
    keys =
        order.stream()
            .takeWhile(key -> query.javaSupport.isOrderKnown(key.variable().type()))
            .filter(key -> seen.add(key.variable()))
            .toList();
  }

  boolean hasKeys() {
    return !keys.isEmpty();
  }

  /** Returns the column of a row's range index, which ascends with the order. */
  Variable getRangeColumn() {
    return query.derive(operator, "range", () -> query.allocator.createVariable(Types.INTEGER));
  }

  /** Sorts each range in a stage of its own, and returns null if there would be only one. */
  @Nullable Dataset sortRanges(Dataset input) {
    List<Placement> placements = dataflow.placeOnAllNodes(operator);
    if (placements.size() == 1 || !hasKeys()) {
      return null;
    }
    var read =
        new Dataflow.Read(
            appendRanges(input, placements.size()),
            new PartitionKey(List.of(getRangeColumn()), Partitioning.Method.INDEX, List.of()));
    Dataset sorted = dataflow.evaluate(operator, List.of(read), placements, false);
    return dataflow.createDataset(
        dataflow.createFragment(
            new Task.Concatenation(new Operation.Concatenation(/* interleavesProducers= */ false)),
            List.of(dataflow.createFragmentInput(sorted, Routing.ALL)),
            dataflow.placeAtCoordinator(),
            sorted.getEstimate(),
            Fragment.UNLEARNED_SHAPE,
            Fingerprints.mix(sorted.getLogicalKey(), query.getKey(operator, "concatenation"))),
        new Dataset.Properties(true, List.of(), List.of()));
  }

  /**
   * Returns the rows of {@code input} with {@link #getRangeColumn}, on the nodes where they are.
   */
  Dataset appendRanges(Dataset input, int rangeCount) {
    Estimate rows = input.getEstimate();
    List<Variable> added =
        Stream.concat(keys.stream().map(SortKey::variable), Stream.of(getRangeColumn())).toList();
    Map<Variable, ValueCounts> restricted = new HashMap<>(rows.restricted());
    restricted.put(getRangeColumn(), ValueCounts.of(rangeCount, 2));
    var estimate =
        new Estimate(
            Stream.concat(rows.columns().stream(), Stream.of(getRangeColumn())).toList(),
            rows.rowCount(),
            restricted,
            rows.sourceShares(),
            Cost.ZERO.addSeconds(WorkFormulas.estimateSortSeconds(rows.rowCount(), rangeCount)),
            rows.statistics());
    return dataflow.createDataset(
        dataflow.createFragment(
            new Task.Selection(
                added,
                columns ->
                    new Operation.RangeAssignment(
                        keys.stream()
                            .map(key ->
                                new Operation.RangeKey(
                                    columns.indexOf(key.variable()),
                                    key.isDescending(),
                                    key.areNullsFirst()))
                            .toList(),
                        rangeCount)),
            List.of(
                dataflow.createFragmentInput(input, Routing.SAME_NODE),
                dataflow.createFragmentInput(sampleKeys(input, rangeCount), Routing.ALL)),
            input.listNodePlacements(),
            estimate,
            Fragment.UNLEARNED_SHAPE,
            Fingerprints.mix(input.getLogicalKey(), query.getKey(operator, "ranges"))),
        Dataset.Properties.NONE);
  }

  private Dataset sampleKeys(Dataset input, int rangeCount) {
    List<Variable> keyColumns = keys.stream().map(SortKey::variable).toList();
    Variable weight =
        query.derive(operator, "weight", () -> query.allocator.createVariable(Types.BIGINT));
    List<Placement> placements = input.listNodePlacements();
    int rowCount = SAMPLE_ROWS_PER_RANGE * rangeCount;
    return dataflow.createDataset(
        dataflow.createFragment(
            new Task.Summary(new Operation.RowSample(rowCount)),
            List.of(dataflow.createFragmentInput(input, keyColumns, Routing.SAME_NODE)),
            placements,
            input
                .getEstimate()
                .withRows(
                    Stream.concat(keyColumns.stream(), Stream.of(weight)).toList(),
                    Math.min(input.rowCount(), (double) rowCount * placements.size())),
            Fragment.UNLEARNED_SHAPE,
            Fingerprints.mix(input.getLogicalKey(), query.getKey(operator, "sample"))),
        Dataset.Properties.NONE);
  }
}

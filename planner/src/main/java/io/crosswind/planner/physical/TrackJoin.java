package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cardinality.OperatorEstimator;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Leaves each left row on its node. Each node publishes a summary of its left keys, and gets the
 * right rows that may match (Polychroniou et al., Track Join, 2014).
 */
final class TrackJoin {
  /** The size of a summary for each key that is not in a dense range. */
  private static final double SUMMARY_BYTES_PER_KEY = 1.5;

  /** The matches that are expected in other regions, if both inputs are partitioned by range. */
  private static final double REMOTE_MATCH_FRACTION = 0.05;

  private static final ValueType SUMMARY_TYPE = ValueType.of("bytea");

  private final Dataflow dataflow;
  private final VariableAllocator allocator;
  private final KeyedInputs inputs;
  private final Estimate leftRows;
  private final Estimate rightRows;
  private final boolean areMatchesRegional;

  TrackJoin(Dataflow dataflow, VariableAllocator allocator, KeyedInputs inputs) {
    this.dataflow = dataflow;
    this.allocator = allocator;
    this.inputs = inputs;
    leftRows = inputs.left().getEstimate();
    rightRows = inputs.right().getEstimate();
    areMatchesRegional =
        leftRows.isPartitionedByRange(inputs.leftKeys())
            && rightRows.isPartitionedByRange(inputs.rightKeys());
  }

  Dataset placeJoin(Join join) {
    List<Placement> placements = inputs.left().listNodePlacements();
    double keyCount = leftRows.countGroups(inputs.leftKeys(), placements.size());
    double matchCount =
        rightRows.rowCount()
            * keyCount
            / Math.max(
                leftRows.countGroups(inputs.leftKeys(), 1),
                rightRows.countGroups(inputs.rightKeys(), 1));
    List<Fragment> probes = new ArrayList<>();
    for (Placement target : placements) {
      Dataset summary = summarizeKeys(target.node(), keyCount * target.share());
      probes.add(probeKeys(summary, target.node(), matchCount * target.share()));
    }
    Dataset matches = dataflow.createDataset(probes, rightRows, Dataset.Properties.NONE);
    Dataset joined =
        dataflow.evaluate(
            join,
            List.of(
                new Dataflow.Read(
                    dataflow.openCopy(inputs.left(), Routing.SAME_NODE), Routing.SAME_NODE),
                new Dataflow.Read(matches, Routing.SAME_NODE)),
            placements,
            false);
    double rowCount =
        OperatorEstimator.estimateOperator(join, List.of(leftRows, rightRows)).rowCount();
    return dataflow.reviseEstimate(joined, estimate -> estimate.withRowCount(rowCount));
  }

  private Dataset summarizeKeys(String node, double keyCount) {
    Variable column = allocator.createVariable(SUMMARY_TYPE);
    double byteCount =
        keyCount * SUMMARY_BYTES_PER_KEY * (areMatchesRegional ? REMOTE_MATCH_FRACTION : 1);
    var estimate =
        new Estimate(
            List.of(column),
            1,
            // A summary does not compress, unlike the text that a link's time is predicted for.
            Map.of(column, ValueCounts.of(1, 3 * byteCount)),
            Map.of(),
            Cost.ZERO.addSeconds(WorkFormulas.estimateJoinSeconds(0, keyCount, 0)),
            leftRows.statistics());
    return dataflow.createDataset(
        dataflow.createFragment(
            new Task.Summary(new Operation.KeySummaryBuild()),
            List.of(
                dataflow.createFragmentInput(inputs.left(), inputs.leftKeys(), Routing.SAME_NODE)),
            List.of(Placement.ofNode(node, 1)),
            estimate,
            Fragment.UNLEARNED_SHAPE,
            Fingerprints.mix(inputs.left().getLogicalKey(), node.hashCode())),
        Dataset.Properties.NONE);
  }

  private Fragment probeKeys(Dataset summary, String target, double matchCount) {
    Map<String, Double> shares = inputs.right().getNodeShares();
    boolean isRegional = areMatchesRegional && shares.containsKey(target);
    List<Placement> placements = new ArrayList<>();
    shares.forEach((node, share) ->
        placements.add(
            new Placement(
                new Site.Node(node, 0),
                isRegional
                    ? share * REMOTE_MATCH_FRACTION
                        + (node.equals(target) ? 1 - REMOTE_MATCH_FRACTION : 0)
                    : share,
                target)));
    List<Variable> keys = inputs.rightKeys();
    return dataflow.createFragment(
        new Task.Selection(
            keys,
            columns ->
                new Operation.KeySummaryProbe(keys.stream().map(columns::indexOf).toList(), false)),
        List.of(
            dataflow.createFragmentInput(inputs.right(), Routing.SAME_NODE),
            dataflow.createFragmentInput(summary, Routing.ALL)),
        placements,
        rightRows
            .withRowCount(matchCount)
            .addSeconds(WorkFormulas.estimateJoinSeconds(0, matchCount, 0)),
        Fragment.UNLEARNED_SHAPE,
        Fingerprints.mix(inputs.right().getLogicalKey(), summary.getLogicalKey()));
  }
}

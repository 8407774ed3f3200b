package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.plan.Operation;
import java.util.ArrayList;
import java.util.List;

/** The guards of one plan. No row may reach the client before all that it needs have passed. */
final class Guards {
  private final Dataflow dataflow;
  private boolean hasGuard;
  private boolean hasConcatenation;

  Guards(Dataflow dataflow) {
    this.dataflow = dataflow;
  }

  /**
   * Returns {@code rows}, once {@code guard} has compared their count and that of {@code witness}.
   */
  Dataset addGuard(Operation.Guard guard, Dataset rows, Dataset witness) {
    hasGuard = true;
    return passRows(guard, rows, List.of(witness));
  }

  /**
   * Returns {@code rows} once their stage, which has a {@link
   * io.crosswind.planner.plan.GuardCondition}, has ended.
   */
  Dataset holdRows(Dataset rows) {
    hasGuard = true;
    return passRows(new Operation.Guard(0, 0, 0), rows, List.of());
  }

  /** Returns {@code rows} if {@code witness} has none. */
  Dataset requireEmpty(long guardId, Dataset rows, Dataset witness) {
    return addGuard(new Operation.Guard(guardId, Long.MAX_VALUE, 1), rows, witness);
  }

  /** Returns {@code rows} if none of {@code witnesses} has any. */
  Dataset requireAllEmpty(long guardId, Dataset rows, List<Dataset> witnesses) {
    return requireEmpty(
        guardId,
        rows,
        dataflow.createDataset(
            witnesses.stream().flatMap(each -> each.getFragments().stream()).toList(),
            witnesses.getFirst().getEstimate(),
            Dataset.Properties.NONE));
  }

  /** Records that a UNION ALL is ordered, although its first rows wait for no later branch. */
  void recordConcatenation() {
    hasConcatenation = true;
  }

  /**
   * A branch of a UNION ALL could otherwise stream to the client before another one's guard fails.
   */
  Dataset holdResult(Relation root, Dataset result) {
    return !hasGuard
            || !Relations.contains(root, SetOperation.class::isInstance)
            || (result.getProperties().isOrdered() && !hasConcatenation)
        ? result
        : holdRows(result);
  }

  private Dataset passRows(Operation.Guard guard, Dataset rows, List<Dataset> witnesses) {
    List<FragmentInput> fragmentInputs =
        new ArrayList<>(List.of(dataflow.createFragmentInput(rows, Routing.ALL)));
    witnesses.forEach(witness ->
        fragmentInputs.add(dataflow.createFragmentInput(witness, List.of(), Routing.ALL)));
    return dataflow.createDataset(
        dataflow.createFragment(
            new Task.Selection(List.of(), _ -> guard),
            fragmentInputs,
            dataflow.placeAtCoordinator(),
            rows.getEstimate(),
            Fragment.UNLEARNED_SHAPE,
            Fingerprints.mix(rows.getLogicalKey(), guard.id())),
        new Dataset.Properties(rows.getProperties().isOrdered(), List.of(), List.of()));
  }
}

package io.crosswind.planner.dataflow;

import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.plan.Site;
import java.util.List;

/**
 * One task at several sites. Its rows are the UNION ALL of theirs.
 *
 * @param estimate its rows, and its own work as PostgreSQL would do it
 * @param priorRowCount the rows that follow from its scans and inputs
 * @param shape identifies tasks that differ only in constants
 * @param logicalKey see {@link WorkEstimate#logicalKey}
 */
public record Fragment(
    Task task,
    List<FragmentInput> fragmentInputs,
    List<Placement> placements,
    Estimate estimate,
    double priorRowCount,
    long shape,
    long logicalKey) {
  /** The shape of a fragment whose stages measure no quantity. */
  public static final long UNLEARNED_SHAPE = Long.MIN_VALUE;

  public Fragment withTask(Task newTask, List<FragmentInput> newInputs) {
    return new Fragment(newTask, newInputs, placements, estimate, priorRowCount, shape, logicalKey);
  }

  public Engine engine() {
    return task instanceof Task.Evaluation evaluation ? evaluation.engine() : Engine.JAVA;
  }

  public List<String> listSources() {
    return placements.stream().map(each -> ((Site.Server) each.site()).source()).toList();
  }
}

package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Plans a sort or top-N of an {@link OrderedUnion} as the concatenation of its branches. They run
 * concurrently, and no row waits for a later branch. See journal/planner-union-order.md.
 */
final class OrderedUnionPlanner {
  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;

  OrderedUnionPlanner(PlanBuilder builder) {
    this.builder = builder;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  /** Returns null if {@code operator} has another form, or remains one statement at a source. */
  @Nullable Dataset planOperator(Relation operator) {
    if (!query.allowsNodeStages()) {
      return null;
    }
    return switch (operator) {
      case Project project -> planProjection(project);
      case Sort _, Limit _ -> planSort(operator);
      default -> null;
    };
  }

  /** The projection that removes the keys needs no stage, and must not join a source's sort. */
  private @Nullable Dataset planProjection(Project project) {
    if (!(project.input() instanceof Sort || project.input() instanceof Limit)
        || findUnion(project.input()).isEmpty()
        || PostgresPlanner.isRequired(project)) {
      return null;
    }
    Dataset rows = planSort(project.input());
    return rows == null || project.assignments().stream().allMatch(Assignment::isIdentity)
        ? rows
        : builder.applyRowwise(rows, project);
  }

  private Optional<OrderedUnion> findUnion(Relation sort) {
    return query.derive(sort, OrderedUnion.class, () -> OrderedUnion.find(sort, query.allocator));
  }

  private @Nullable Dataset planSort(Relation sort) {
    OrderedUnion union = findUnion(sort).orElse(null);
    // A source that has all tables of a WITH query also joins them.
    if (union == null
        || (query.locator.isLocal(sort)
            && (!union.commonTables().isEmpty()
                || !builder.chooseFlag(
                    query.getKey(sort, "concatenation"), isWorthSplitting(sort, union))))) {
      return null;
    }
    if (!union.commonTables().isEmpty()) {
      return builder.planRelation(
          query.derive(sort, With.class, () -> union.moveBelowCommonTables(sort)), Demand.ALL_ROWS);
    }
    SetOperation sorted = union.sortedBranches();
    List<Dataset> branches = new ArrayList<>();
    for (Relation branch : sorted.inputs()) {
      branches.add(builder.planRenamed(branch, Demand.ALL_ROWS, sorted.columns()));
    }
    builder.guards.recordConcatenation();
    Dataset rows = dataflow.concatenateBranches(sorted, branches);
    return sort instanceof Limit limit
        ? dataflow.evaluate(
            new Limit(sorted, List.of(), limit.offset(), limit.count(), false),
            List.of(new Dataflow.Read(rows, Routing.ALL)),
            dataflow.placeAtCoordinator(),
            /* isPartial= */ false)
        : rows;
  }

  /** Returns whether a union at one source is large, or its LIMIT does not need the last branch. */
  private boolean isWorthSplitting(Relation sort, OrderedUnion union) {
    List<Relation> branches = union.sortedBranches().inputs();
    double leadingRowCount =
        branches.subList(0, branches.size() - 1).stream()
            .mapToDouble(branch -> builder.estimator.estimateRows(branch).rowCount())
            .sum();
    return (sort instanceof Limit limit
            && leadingRowCount >= Relations.findRowGoal(limit).orElse(Long.MAX_VALUE))
        || builder.estimator.estimateRows(union.sortedBranches()).getByteCount()
            > JoinPlacer.MAX_GATHERED_BYTES;
  }
}

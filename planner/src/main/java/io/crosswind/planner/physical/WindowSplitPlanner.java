package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Routing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spreads a window with few partitions over all cores and nodes, as a {@link WindowSplit}. */
final class WindowSplitPlanner {
  /** Several ranges for each core balance the work, although they are placed by hash. */
  static final int RANGE_COUNT = 128;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;

  WindowSplitPlanner(PlanBuilder builder) {
    this.builder = builder;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  /** Returns null if the window cannot be split, or is the local part of a split. */
  @Nullable Dataset planWindow(Window window, Dataset input, double outputFraction) {
    var ranges = new RangePartitioner(builder, window, window.order());
    boolean isOrdered = !window.order().isEmpty();
    if (window.input() instanceof Relation.Input
        || input.getProperties().isOrdered()
        || (isOrdered && !ranges.hasKeys())
        || !window.partitionKeys().stream()
            .map(Variable::type)
            .allMatch(query.javaSupport::canHash)) {
      return null;
    }
    WindowSplit split =
        query
            .derive(
                window,
                WindowSplit.class,
                () ->
                    WindowSplit.split(
                        window, isOrdered ? ranges.getRangeColumn() : null, query.allocator))
            .orElse(null);
    if (split == null) {
      return null;
    }
    Dataset rows =
        (isOrdered
                ? ranges.appendRanges(input, RANGE_COUNT)
                : dataflow.openCopy(input, Routing.SAME_NODE))
            .share();
    Dataset carries =
        builder.groupPlanner.placeOperator(
            split.totals(), PartialSteps.split(query, split.totals()).orElse(null), rows, 1);
    for (Relation operator : split.carries()) {
      carries =
          dataflow.evaluate(
              operator,
              List.of(new Dataflow.Read(carries, Routing.ALL)),
              dataflow.placeAtCoordinator(),
              false);
    }
    // The totals reuse the variables of the rows, so the two must not be fused into one relation.
    carries.share();
    Dataset local =
        split.local() == null
            ? rows
            : builder.groupPlanner.placeOperator(split.local(), null, rows, outputFraction);
    Dataset joined =
        dataflow.evaluate(
            new Join(
                JoinKind.INNER,
                Dataflow.createPlaceholder(local),
                Dataflow.createPlaceholder(carries),
                Scalars.conjoin(split.conditions())),
            List.of(
                new Dataflow.Read(local, Routing.SAME_NODE),
                new Dataflow.Read(carries, Routing.ALL)),
            local.listNodePlacements(),
            false);
    return builder.applyRowwise(
        dataflow.reviseEstimate(joined, each -> each.withRowCount(input.rowCount())),
        Relations.extend(Dataflow.createPlaceholder(input), split.result()));
  }
}

package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cardinality.NarrowValues;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.rules.LateFetch;
import io.crosswind.planner.rules.NarrowingPushdown;
import io.crosswind.planner.rules.RuleTrace;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.SourceTable;
import java.util.ArrayList;
import java.util.List;

/** Applies the rules that keep wide values at their sources. See journal/planner-wide-values.md. */
final class WideColumns {
  /** The saving that repays a round trip and a second read. */
  private static final double MIN_SAVED_BYTE_COUNT = 2e6;

  private final LogicalQuery query;

  WideColumns(LogicalQuery query) {
    this.query = query;
  }

  Relation reduceTransfers(Relation plan) {
    if (!query.allowsNodeStages()) {
      return plan;
    }
    Relation reduced = plan;
    if (query.isEnabled(Rewrite.FILTER_PUSHDOWN)) {
      reduced =
          RuleTrace.NONE.applyRule(
              new NarrowingPushdown(
                  listWideColumns(plan),
                  this::isNarrowing,
                  query.locator::isLocal,
                  query.allocator),
              reduced);
    }
    if (query.isEnabled(Rewrite.TOP_N_PUSHDOWN) && query.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)) {
      reduced = RuleTrace.NONE.applyRule(new LateFetch(this::savesBytes, query.allocator), reduced);
    }
    return reduced;
  }

  private List<Variable> listWideColumns(Relation plan) {
    List<Variable> columns = new ArrayList<>();
    for (Scan scan : Relations.listScans(plan)) {
      SourceTable table =
          PartitionSummary.of(requireNonNull(query.request.catalog().tables().get(scan.table())))
              .largest();
      for (int index = 0; table != null && index < scan.columns().size(); index++) {
        ColumnStatistics statistics = table.columnStatistics().get(scan.columnNames().get(index));
        if ((isRandomPlan() && Types.mayHoldText(scan.columns().get(index).type()))
            || (statistics != null
                && statistics.averageWidthBytes() >= NarrowValues.MIN_WIDE_BYTE_COUNT)) {
          columns.add(scan.columns().get(index));
        }
      }
    }
    return columns;
  }

  private boolean isNarrowing(Scalar scalar) {
    return NarrowValues.estimateWidth(scalar).orElse(Double.POSITIVE_INFINITY)
            < NarrowValues.MIN_WIDE_BYTE_COUNT
        && query.canEvaluateEarly(scalar);
  }

  /**
   * Each source sends the skipped rows, and the second read returns the ties of the page's keys.
   */
  private boolean savesBytes(Limit limit) {
    long goal = Relations.findRowGoal(limit).orElse(0);
    if (goal == 0
        || query.locator.isLocal(limit)
        || !(limit.count() instanceof Constant(String countText, _) && countText != null)) {
      return false;
    }
    Estimate rows = query.estimator.estimateRows(limit.input());
    List<Variable> keys = limit.order().stream().map(SortKey::variable).toList();
    double sentRowCount =
        Math.min(rows.rowCount(), (double) goal * Math.max(1, rows.sourceShares().size()));
    double fetchedRowCount =
        Double.parseDouble(countText) + 2 * rows.rowCount() / rows.countGroups(keys, 1);
    double width = rows.estimateWidth(rows.columns());
    double oldByteCount = sentRowCount * width;
    double newByteCount = sentRowCount * rows.estimateWidth(keys) + fetchedRowCount * width;
    return isRandomPlan()
        || (oldByteCount - newByteCount > MIN_SAVED_BYTE_COUNT && oldByteCount > 4 * newByteCount);
  }

  /** Half of the random plans apply the rules wherever they are valid. */
  private boolean isRandomPlan() {
    return query.request.options().randomPlanSeed() % 2 != 0;
  }
}

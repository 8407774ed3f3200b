package io.crosswind.planner.physical;

import com.google.common.primitives.Longs;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Plans a sort or top-N of a UNION ALL whose first key is the index of the branch. It concatenates
 * the branches, so the first rows wait for no later branch. See journal/planner-union-order.md.
 */
record OrderedUnionPlanner(PlanBuilder builder) {
  /**
   * @param union has each branch in its own order, and with its own limit
   * @param limit the operator's limit over {@code union}, without sort keys; null for a sort
   */
  private record Concatenation(SetOperation union, @Nullable Limit limit) {}

  /** Returns null if {@code operator} has another form, or is to be planned as a sort. */
  @Nullable Dataset planOperator(Relation operator) {
    LogicalQuery query = builder.query;
    // Otherwise the projection that removes the keys would become one statement with the sort.
    if (operator instanceof Project project
        && !PostgresPlanner.isRequired(project)
        && query.locator.isLocal(project)) {
      Dataset rows = planOperator(project.input());
      return rows == null ? null : builder.applyRowwise(rows, project);
    }
    if (!(operator instanceof Sort || operator instanceof Limit)
        || !(Relations.listInputs(operator).getFirst() instanceof SetOperation union)
        || union.operator() != SetOperator.UNION_ALL
        || !query.allowsNodeStages()
        || PostgresPlanner.isRequired(operator)
        || PostgresPlanner.isRequired(union)) {
      return null;
    }
    Concatenation concatenation =
        query
            .derive(operator, Concatenation.class, () -> splitOperator(operator, union))
            .orElse(null);
    if (concatenation == null
        || !builder.chooseFlag(query.getKey(operator, "branches"), isPreferred(operator, union))) {
      return null;
    }
    SetOperation ordered = concatenation.union();
    List<Dataset> branches = new ArrayList<>();
    for (Relation branch : ordered.inputs()) {
      branches.add(builder.planRenamed(branch, Demand.ALL_ROWS, ordered.columns()));
    }
    builder.guards.recordConcatenation();
    Dataset rows = builder.dataflow.concatenateBranches(ordered, branches);
    return concatenation.limit() == null
        ? rows
        : builder.dataflow.evaluate(
            concatenation.limit(),
            List.of(new Dataflow.Read(rows, Routing.ALL)),
            builder.dataflow.placeAtCoordinator(),
            /* isPartial= */ false);
  }

  /** A small union at one source remains one statement, unless it would run needless branches. */
  private boolean isPreferred(Relation operator, SetOperation union) {
    if (operator instanceof Limit limit
        && (!builder.query.locator.isLocal(operator)
            || builder.estimator.estimateRows(union.inputs().getFirst()).rowCount()
                >= Relations.findRowGoal(limit).orElse(Long.MAX_VALUE))) {
      return true;
    }
    return builder.estimator.estimateRows(union).getByteCount() > JoinPlacer.MAX_GATHERED_BYTES;
  }

  private static Optional<Concatenation> splitOperator(Relation operator, SetOperation union) {
    Limit limit = operator instanceof Limit each ? each : null;
    List<SortKey> order = limit == null ? ((Sort) operator).order() : limit.order();
    if (order.isEmpty()
        || (limit != null && (limit.hasTies() || limit.isBarrier()))
        || !isBranchIndex(order.getFirst(), union)) {
      return Optional.empty();
    }
    OptionalLong rowGoal = limit == null ? OptionalLong.empty() : Relations.findRowGoal(limit);
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : union.inputs()) {
      List<SortKey> keys = new ArrayList<>();
      for (SortKey key : order) {
        Variable column = branch.columns().get(union.columns().indexOf(key.variable()));
        if (findConstant(branch, column) == null) {
          if (!column.type().equals(key.variable().type())) {
            return Optional.empty();
          }
          keys.add(new SortKey(column, key.isDescending(), key.areNullsFirst()));
        }
      }
      if (rowGoal.isPresent()) {
        Constant count = Constant.ofBigint(rowGoal.getAsLong());
        branches.add(new Limit(branch, keys, Limit.NO_OFFSET, count, false));
      } else {
        branches.add(keys.isEmpty() ? branch : new Sort(branch, keys));
      }
    }
    var ordered = new SetOperation(union.operator(), branches, union.columns());
    return Optional.of(
        new Concatenation(
            ordered,
            limit == null
                ? null
                : new Limit(ordered, List.of(), limit.offset(), limit.count(), false)));
  }

  /** Returns whether {@code key} is a constant in each branch, and ascends with the branches. */
  private static boolean isBranchIndex(SortKey key, SetOperation union) {
    if (key.isDescending() || !key.variable().type().equals(Types.BIGINT)) {
      return false;
    }
    int columnIndex = union.columns().indexOf(key.variable());
    long previousValue = Long.MIN_VALUE;
    for (Relation branch : union.inputs()) {
      Constant constant = findConstant(branch, branch.columns().get(columnIndex));
      Long value =
          constant == null || constant.text() == null ? null : Longs.tryParse(constant.text());
      if (value == null || value <= previousValue) {
        return false;
      }
      previousValue = value;
    }
    return true;
  }

  private static @Nullable Constant findConstant(Relation branch, Variable column) {
    if (branch instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.variable().equals(column) && assignment.value() instanceof Constant value) {
          return value;
        }
      }
    }
    return null;
  }
}

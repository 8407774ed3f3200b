package io.crosswind.planner.physical;

import com.google.common.primitives.Longs;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A UNION ALL under a sort or top-N whose first key is the index of the branch.
 *
 * @param commonTables the WITH queries between the sort and the union, outermost first
 * @param sortedBranches has each branch with the keys that vary in it, and the top-N's row goal
 */
record OrderedUnion(List<With> commonTables, SetOperation sortedBranches) {
  /** {@code sort} is a {@link Sort} or a {@link Limit}. */
  static Optional<OrderedUnion> find(Relation sort, VariableAllocator allocator) {
    List<SortKey> order = sort instanceof Limit limit ? limit.order() : ((Sort) sort).order();
    if (order.isEmpty()
        || !order.getFirst().variable().type().equals(Types.BIGINT)
        || (sort instanceof Limit limit && (limit.hasTies() || limit.isBarrier()))
        || PostgresPlanner.isRequired(sort)) {
      return Optional.empty();
    }
    List<With> commonTables = new ArrayList<>();
    Relation input = Relations.listInputs(sort).getFirst();
    while (input instanceof With with) {
      commonTables.add(with);
      input = with.body();
    }
    SetOperation union = liftUnion(input, allocator);
    if (union == null || !isBranchIndex(order.getFirst(), union)) {
      return Optional.empty();
    }
    OptionalLong rowGoal =
        sort instanceof Limit limit ? Relations.findRowGoal(limit) : OptionalLong.empty();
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
    return Optional.of(
        new OrderedUnion(
            commonTables, new SetOperation(SetOperator.UNION_ALL, branches, union.columns())));
  }

  /** Returns {@code sort} as the body of {@link #commonTables}, which must not be empty. */
  Relation moveBelowCommonTables(Relation sort) {
    Relation body = Relations.withInputs(sort, List.of(commonTables.getLast().body()));
    for (With with : commonTables.reversed()) {
      body = new With(with.tableId(), with.definition(), body);
    }
    return body;
  }

  /** Copies the row-wise operators above a UNION ALL into its branches; null if there is none. */
  private static @Nullable SetOperation liftUnion(Relation relation, VariableAllocator allocator) {
    if (relation instanceof SetOperation union) {
      return union.operator() == SetOperator.UNION_ALL && !PostgresPlanner.isRequired(union)
          ? union
          : null;
    }
    boolean isRowwise =
        relation instanceof Filter
            || (relation instanceof Project project && !project.returnsSets())
            || (relation instanceof Limit limit && limit.isBarrier() && limit.order().isEmpty());
    SetOperation union =
        isRowwise ? liftUnion(Relations.listInputs(relation).getFirst(), allocator) : null;
    if (union == null || PostgresPlanner.isRequired(relation)) {
      return null;
    }
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : union.inputs()) {
      Map<Variable, Scalar> branchColumns = new HashMap<>();
      for (int index = 0; index < union.columns().size(); index++) {
        branchColumns.put(union.columns().get(index), branch.columns().get(index));
      }
      branches.add(
          relation instanceof Project project
              ? new Project(
                  branch,
                  project.assignments().stream()
                      .map(each ->
                          new Assignment(
                              allocator.createVariable(each.variable().type()),
                              Scalars.substitute(each.value(), branchColumns)))
                      .toList(),
                  false)
              : Relations.mapScalars(
                  Relations.withInputs(relation, List.of(branch)),
                  scalar -> Scalars.substitute(scalar, branchColumns)));
    }
    return new SetOperation(SetOperator.UNION_ALL, branches, List.copyOf(relation.columns()));
  }

  /** Returns whether {@code key} is a constant in each branch, and ascends with the branches. */
  private static boolean isBranchIndex(SortKey key, SetOperation union) {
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
    return !key.isDescending();
  }

  private static @Nullable Constant findConstant(Relation relation, Variable column) {
    return switch (relation) {
      case Project project ->
          switch (project.assignments().get(project.columns().indexOf(column)).value()) {
            case Constant constant -> constant;
            case Variable input when project.input().columns().contains(input) ->
                findConstant(project.input(), input);
            default -> null;
          };
      case Filter _, Limit _, Sort _ ->
          findConstant(Relations.listInputs(relation).getFirst(), column);
      default -> null;
    };
  }
}

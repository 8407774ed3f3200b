package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.dataflow.Orderings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the UNION ALL whose order of branches is the order of a query's result. The partitions of a
 * table are one scan, so they have no such order.
 */
final class ResultUnions {
  private final Map<Integer, Relation> definitionsByTableId = new HashMap<>();

  ResultUnions(Relation query) {
    Relations.visit(
        query,
        operator -> {
          if (operator instanceof With with) {
            definitionsByTableId.put(with.tableId(), with.definition());
          }
        });
  }

  /**
   * Returns whether the analyzed {@code query} is a UNION ALL below at most WITH, LIMIT and select
   * lists.
   */
  boolean isTopLevelUnion(Relation query) {
    return switch (query) {
      case With with -> isTopLevelUnion(with.body());
      case Limit limit -> limit.order().isEmpty() && isTopLevelUnion(limit.input());
      case Project project -> !project.returnsSets() && isTopLevelUnion(project.input());
      case CommonTableScan scan -> {
        Relation definition = definitionsByTableId.get(scan.tableId());
        yield definition != null && isTopLevelUnion(definition);
      }
      default -> isUnionAll(query);
    };
  }

  /** Returns whether the rows of {@code relation} are in the order of a UNION ALL's. */
  boolean followsUnion(Relation relation) {
    return isUnionAll(findOrderOrigin(relation));
  }

  /** Returns whether {@code relation}, or a branch of the UNION ALL that it follows, is sorted. */
  boolean hasSortedBranch(Relation relation) {
    Relation origin = findOrderOrigin(relation);
    return isUnionAll(origin)
        ? Relations.listInputs(origin).stream().anyMatch(this::hasSortedBranch)
        : origin instanceof Sort
            || origin instanceof Limit
            || findOrderedInput(origin).filter(this::hasSortedBranch).isPresent();
  }

  /** Keeps the first {@code rowCount} rows of each branch, which include those of the whole. */
  Relation limitBranches(Relation relation, long rowCount) {
    if (isUnionAll(relation)
        || Relations.isBarrier(relation)
        || (relation instanceof Project project && !project.returnsSets())) {
      return Relations.mapInputs(relation, input -> limitBranches(input, rowCount));
    }
    Constant count = Constant.ofBigint(rowCount);
    return switch (relation) {
      case With(int id, var definition, var body) ->
          new With(id, definition, limitBranches(body, rowCount));
      case Sort(var input, var order) -> new Limit(input, order, Limit.NO_OFFSET, count, false);
      default ->
          followsUnion(relation)
              ? relation
              : new Limit(relation, List.of(), Limit.NO_OFFSET, count, false);
    };
  }

  /**
   * Returns the input whose order {@code operator} keeps, although it adds rows or numbers them.
   */
  private static Optional<Relation> findOrderedInput(Relation operator) {
    return Relations.listInputs(operator).stream()
        .findFirst()
        .filter(_ ->
            operator instanceof Join join
                ? Relations.isDependent(join)
                : !(operator instanceof Recursion) && Orderings.isOrdered(operator, true));
  }

  /** Skips the operators that keep the order of their input. */
  private Relation findOrderOrigin(Relation relation) {
    return switch (relation) {
      case Filter _, With _ -> findOrderOrigin(Relations.listInputs(relation).getLast());
      case Project project when !project.returnsSets() -> findOrderOrigin(project.input());
      case Limit limit when limit.order().isEmpty() -> findOrderOrigin(limit.input());
      case CommonTableScan scan -> {
        Relation definition = definitionsByTableId.get(scan.tableId());
        yield definition == null ? scan : findOrderOrigin(definition);
      }
      default -> relation;
    };
  }

  private static boolean isUnionAll(Relation operator) {
    return operator instanceof SetOperation union && union.operator() == SetOperator.UNION_ALL;
  }
}

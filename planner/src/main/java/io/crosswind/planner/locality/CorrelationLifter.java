package io.crosswind.planner.locality;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.transfer.JoinGraph;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites a correlated join to a filter on an independent one. The join then runs once, reduced by
 * the keys of all outer rows, and each evaluation searches its result.
 */
final class CorrelationLifter {
  private final List<Scalar> liftedConjuncts = new ArrayList<>();

  private CorrelationLifter() {}

  /**
   * Returns empty unless {@code join} has outer variables, and only in conditions that can move.
   */
  static Optional<Filter> liftCorrelation(Join join) {
    var lifter = new CorrelationLifter();
    Relation independent = lifter.removeCorrelation(join);
    return lifter.liftedConjuncts.isEmpty() || !Relations.listFreeVariables(independent).isEmpty()
        ? Optional.empty()
        : Optional.of(new Filter(independent, Scalars.conjoin(lifter.liftedConjuncts)));
  }

  private Relation removeCorrelation(Relation relation) {
    return switch (relation) {
      case Filter filter -> {
        Relation input = removeCorrelation(filter.input());
        yield Relations.filter(input, liftConjuncts(filter.condition(), filter.columns()));
      }
      case Join join when JoinGraph.isReorderable(join) ->
          new Join(
              JoinKind.INNER,
              removeCorrelation(join.left()),
              removeCorrelation(join.right()),
              Scalars.conjoin(liftConjuncts(join.condition(), join.columns())));
      case Join join when join.kind() != JoinKind.FULL ->
          new Join(join.kind(), removeCorrelation(join.left()), join.right(), join.condition());
      case Project project when !project.returnsSets() -> {
        int firstIndex = liftedConjuncts.size();
        Relation input = removeCorrelation(project.input());
        Set<Variable> needed =
            new LinkedHashSet<>(
                Scalars.listVariables(
                    Scalars.conjoin(liftedConjuncts.subList(firstIndex, liftedConjuncts.size()))));
        needed.retainAll(input.columns());
        needed.removeAll(project.columns());
        List<Assignment> assignments = new ArrayList<>(project.assignments());
        needed.forEach(variable -> assignments.add(new Assignment(variable, variable)));
        yield new Project(input, assignments, false);
      }
      default -> relation;
    };
  }

  /** Returns the conjuncts that stay. */
  private List<Scalar> liftConjuncts(Scalar condition, List<Variable> columns) {
    List<Scalar> remaining = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      boolean stays =
          columns.containsAll(Scalars.listVariables(conjunct)) || Scalars.isVolatile(conjunct);
      (stays ? remaining : liftedConjuncts).add(conjunct);
    }
    return remaining;
  }
}

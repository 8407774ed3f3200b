package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.rules.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Rewrites a join filtered by {@code p OR q} to the UNION ALL of the join filtered by {@code p} and
 * by {@code q AND p IS NOT TRUE}, if each branch then starts from a few rows. Each row is in the
 * branch of its first true operand.
 */
final class DisjunctionSplitter {
  private static final int MAX_BRANCH_COUNT = 6;
  private static final int MAX_COPIED_OPERATOR_COUNT = 60;

  /** A cheaper subtree does not repay the statements that the branches add. */
  private static final double MIN_SECONDS = 0.01;

  /** Each branch repeats the round trips of the join, which its estimated work omits. */
  private static final double MIN_GAIN_FACTOR = 4;

  private final LogicalQuery query;

  DisjunctionSplitter(LogicalQuery query) {
    this.query = query;
  }

  Relation splitDisjunctions(Relation relation) {
    if (!query.isEnabled(Rewrite.SEMI_JOIN_REDUCTION) || query.locator.isLocal(relation)) {
      return relation;
    }
    Scalar condition =
        switch (relation) {
          case Filter filter -> filter.condition();
          case Join join when join.kind() == JoinKind.INNER -> join.condition();
          default -> Constant.TRUE;
        };
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      if (conjunct instanceof Or && canCopy(relation)) {
        List<Scalar> operands = Scalars.listDisjuncts(conjunct);
        double seconds = query.estimator.estimateRows(relation).cost().getSeconds();
        if (operands.size() <= MAX_BRANCH_COUNT && seconds > MIN_SECONDS) {
          Relation union = createUnion(relation, conjunct, operands);
          // An estimate of the union itself would redefine the statistics of its columns.
          double branchSeconds =
              Relations.listInputs(union).stream()
                  .mapToDouble(branch -> query.estimator.estimateRows(branch).cost().getSeconds())
                  .sum();
          if (MIN_GAIN_FACTOR * branchSeconds < seconds) {
            return union;
          }
        }
      }
    }
    return Relations.mapChildren(relation, this::splitDisjunctions);
  }

  private boolean canCopy(Relation relation) {
    int[] operatorCount = {0};
    Relations.visit(relation, _ -> operatorCount[0]++);
    return operatorCount[0] <= MAX_COPIED_OPERATOR_COUNT
        && Determinism.isDeterministic(relation)
        && query.locator.listFreeTables(relation).isEmpty();
  }

  private Relation createUnion(Relation operator, Scalar disjunction, List<Scalar> operands) {
    List<Relation> branches = new ArrayList<>();
    List<Scalar> exclusions = new ArrayList<>();
    for (Scalar operand : operands) {
      List<Scalar> own = new ArrayList<>(exclusions);
      own.addAll(Scalars.listConjuncts(operand));
      Relation branch =
          Relations.mapScalars(
              operator,
              condition ->
                  Scalars.conjoin(
                      Stream.concat(
                              Scalars.listConjuncts(condition).stream()
                                  .filter(each -> !each.equals(disjunction)),
                              own.stream())
                          .toList()));
      branches.add(
          Normalizer.applyRules(
              Relations.copyWithNewVariables(branch, query.allocator),
              query.request,
              query.allocator));
      exclusions.add(Scalars.createIsNotTrue(operand));
    }
    return new SetOperation(SetOperator.UNION_ALL, branches, List.copyOf(operator.columns()));
  }
}

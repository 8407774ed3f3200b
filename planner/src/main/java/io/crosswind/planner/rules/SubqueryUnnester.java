package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns subqueries into joins, from the innermost outward, and decorrelates the joins. */
record SubqueryUnnester(
    Constraints constraints, VariableAllocator allocator, boolean allowsEarlyErrors) {
  Relation unnestSubqueries(Relation relation) {
    return Relations.rewrite(relation, this::unnestOperator);
  }

  private Relation unnestOperator(Relation operator) {
    if (operator instanceof Join join) {
      return decorrelateJoin(join).orElse(join);
    }
    if (!(operator instanceof Filter || operator instanceof Project)
        || !Relations.hasSubquery(operator)) {
      return operator;
    }
    // A join loses the order of its input, so the order is restored above it.
    Relation input = Relations.listInputs(operator).getFirst();
    List<SortKey> order =
        switch (input) {
          case Sort sort -> sort.order();
          case Limit limit -> limit.order();
          default -> List.of();
        };
    if (order.isEmpty() && isOrdered(input)) {
      return operator;
    }
    var joins = new JoinChain(input instanceof Sort sort ? sort.input() : input);
    Relation result =
        operator instanceof Filter filter
            ? joins.unnestConjuncts(filter.condition())
            : Relations.mapScalars(operator, each -> joins.unnestScalars(each, false, false));
    if (!joins.hasJoined) {
      return operator;
    }
    Relation joined = order.isEmpty() ? joins.relation : new Sort(joins.relation, order);
    return operator instanceof Filter
        ? Relations.project(joined, operator.columns())
        : Relations.withInputs(result, List.of(joined));
  }

  static boolean isOrdered(Relation relation) {
    return switch (relation) {
      case Sort _ -> true;
      case Limit limit -> !limit.order().isEmpty() || isOrdered(limit.input());
      case Filter filter -> isOrdered(filter.input());
      case Project project -> isOrdered(project.input());
      case With with -> isOrdered(with.body());
      default -> false;
    };
  }

  private Optional<Relation> decorrelateJoin(Join join) {
    return Relations.isDependent(join)
        ? new Decorrelator(join, constraints, allocator).decorrelateJoin(allowsEarlyErrors)
        : Optional.empty();
  }

  /** An input, with the joins that have been added to it. */
  private final class JoinChain {
    Relation relation;
    boolean hasJoined;

    JoinChain(Relation input) {
      relation = input;
    }

    Relation unnestConjuncts(Scalar condition) {
      Map<Boolean, List<Scalar>> conjuncts =
          Scalars.listConjuncts(condition).stream()
              .collect(Collectors.partitioningBy(Scalars::hasSubquery));
      relation = Relations.filter(relation, requireNonNull(conjuncts.get(false)));
      List<Scalar> remaining = new ArrayList<>();
      for (Scalar conjunct : requireNonNull(conjuncts.get(true))) {
        boolean isNegated = conjunct instanceof Not;
        Scalar operand = conjunct instanceof Not not ? not.operand() : conjunct;
        if (!(operand instanceof Subquery subquery && addSemiJoin(subquery, isNegated))) {
          remaining.add(conjunct);
        }
      }
      remaining.replaceAll(conjunct -> unnestScalars(conjunct, benefitsFromJoin(conjunct), false));
      relation = Relations.filter(relation, remaining);
      return relation;
    }

    /**
     * A source evaluates an uncorrelated subquery once. As an input of a join without an equality,
     * it would be repeated for each row of an underestimated outer input.
     */
    private boolean benefitsFromJoin(Scalar conjunct) {
      return (conjunct instanceof Scalar.Comparison comparison
              && comparison.comparator() == Scalar.Comparator.EQUAL)
          || constraints.joinsSources(new Filter(relation, conjunct));
    }

    private boolean addSemiJoin(Subquery subquery, boolean isNegated) {
      Scalar test = Objects.requireNonNullElse(subquery.test(), Constant.TRUE);
      boolean isExists = subquery.kind() == SubqueryKind.EXISTS;
      if ((!isExists && subquery.kind() != SubqueryKind.ANY)
          || Scalars.hasSubquery(test)
          || Scalars.isVolatile(test)
          || (isNegated && !isExists && canBeNull(test, subquery.relation()))) {
        return false;
      }
      Relation right =
          isExists ? removeRowCountOperators(subquery.relation()) : subquery.relation();
      JoinKind kind = isNegated ? JoinKind.ANTI : JoinKind.SEMI;
      var join = new Join(kind, relation, right, test);
      if (isExists
          && !Relations.isDependent(join)
          && Relations.listFreeVariables(right).isEmpty()) {
        right = new Limit(right, List.of(), Limit.NO_OFFSET, Constant.ofBigint(1), false);
        join = new Join(kind, relation, right, test);
      }
      relation = decorrelateJoin(join).orElse(join);
      hasJoined = true;
      return true;
    }

    /** NOT IN is an anti join only if no comparison is NULL. */
    private boolean canBeNull(Scalar test, Relation right) {
      Set<Variable> nonNull =
          Sets.union(
              constraints.listNonNullColumns(relation), constraints.listNonNullColumns(right));
      return Scalars.contains(
          test,
          node ->
              switch (node) {
                case And _, Or _, Comparison _ -> false;
                case Variable variable -> !nonNull.contains(variable);
                case Constant constant -> constant.text() == null;
                case Call call ->
                    call.routine().syntax() != Routine.Syntax.CAST
                        || !Types.isOrderedScalar(call.arguments().getFirst().type());
                default -> true;
              });
    }

    /** No source can evaluate this subquery for each outer row, so any join is better. */
    private Scalar unnestDistributed(Subquery subquery) {
      LateralForm form = LateralForm.create(subquery, allocator);
      Relation joined =
          form == null
              ? null
              : decorrelateJoin(new Join(form.kind(), relation, form.right(), Constant.TRUE))
                  .orElse(null);
      if (form == null || joined == null) {
        return subquery;
      }
      relation = joined;
      hasJoined = true;
      return form.value();
    }

    /** Replaces each subquery that is one aggregation with the columns of a join. */
    Scalar unnestScalars(Scalar scalar, boolean joinsUncorrelated, boolean isGuarded) {
      if (!(scalar instanceof Subquery subquery)) {
        boolean isConditional =
            scalar instanceof Or || scalar instanceof Case || scalar instanceof Coalesce;
        return Scalars.mapOperands(
            scalar,
            each ->
                unnestScalars(
                    each,
                    joinsUncorrelated && !isConditional,
                    isGuarded || Scalars.isGuardedOperand(scalar, each)));
      }
      Relation right = subquery.relation();
      if (isGuarded
          && (Decorrelator.needsGuard(right, /* allowsEarlyErrors= */ false)
              || Decorrelator.hasUncorrelatedValue(right))) {
        return scalar;
      }
      if (!Constraints.hasOneRow(right)
          && !Relations.listFreeVariables(right).isEmpty()
          && constraints.joinsSources(right)) {
        return unnestDistributed(subquery);
      }
      if (subquery.kind() != SubqueryKind.SCALAR
          || !Constraints.hasOneRow(right)
          || Relations.isVolatile(right)) {
        return scalar;
      }
      Scalar value = right.columns().getFirst();
      if (right instanceof Project project) {
        value = project.assignments().getFirst().value();
        right = project.input();
      }
      var join = new Join(JoinKind.INNER, relation, right, Constant.TRUE);
      Optional<Relation> joined =
          Relations.isDependent(join)
              ? decorrelateJoin(join)
              : Optional.<Relation>of(join)
                  .filter(_ ->
                      joinsUncorrelated
                          && !Decorrelator.needsGuard(join.right(), allowsEarlyErrors));
      if (joined.isEmpty() || !(right instanceof Aggregate)) {
        return scalar;
      }
      relation = joined.get();
      hasJoined = true;
      return value;
    }
  }

  /** Removes the top operators that do not decide whether there is a row. */
  static Relation removeRowCountOperators(Relation relation) {
    boolean isRemovable =
        switch (relation) {
          case Project project -> !project.returnsSets();
          case Sort _, DistinctOn _, Window _ -> true;
          case Aggregate aggregate ->
              !aggregate.keys().isEmpty() && aggregate.groupingSets().isEmpty();
          case Limit limit ->
              limit.offset().equals(Limit.NO_OFFSET)
                  && limit.count() instanceof Constant(String count, var _)
                  && count != null
                  && count.matches("[1-9]\\d*");
          default -> false;
        };
    return isRemovable
        ? removeRowCountOperators(Relations.listInputs(relation).getFirst())
        : relation;
  }
}

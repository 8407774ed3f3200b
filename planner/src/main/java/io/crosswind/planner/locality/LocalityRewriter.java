package io.crosswind.planner.locality;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.cardinality.RelationEstimator;
import io.crosswind.planner.rules.Decorrelator;
import io.crosswind.planner.transfer.JoinGraph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reshapes filters and joins, so that what the sources can evaluate together is one subtree. */
public final class LocalityRewriter {
  /**
   * A source joins two tables only if that yields at most this many times the larger one's rows.
   */
  private static final double MAX_EXPANSION_FACTOR = 2;

  private final Locator locator;
  private final RelationEstimator estimator;
  private final SubqueryValues subqueryValues;

  public LocalityRewriter(
      Locator locator,
      RelationEstimator estimator,
      VariableAllocator allocator,
      boolean allowsEarlyErrors) {
    this.locator = locator;
    this.estimator = estimator;
    subqueryValues = new SubqueryValues(allocator, allowsEarlyErrors);
  }

  /** The result has the same columns in the same order. */
  public Relation rewrite(Relation relation) {
    Relation rewritten = rewriteOperator(relation);
    return rewritten.columns().equals(relation.columns())
        ? rewritten
        : Relations.project(rewritten, relation.columns());
  }

  /** Returns whether an inner join is one member of the inner joins above it. */
  public boolean isCluster(Join join) {
    return !join.condition().equals(Constant.TRUE) && locator.isLocal(join);
  }

  /** Returns whether the sources evaluate {@code relation} whole, as one member of a join. */
  public boolean isStatement(Relation relation) {
    return (relation instanceof Join join && join.kind() == JoinKind.INNER)
        ? isCluster(join)
        : locator.isLocal(relation);
  }

  private Relation rewriteOperator(Relation relation) {
    if (locator.isLocal(relation)) {
      return relation;
    }
    Optional<Relation> keyed = subqueryValues.extractJoinKey(relation);
    if (keyed.isPresent()) {
      return rewriteOperator(keyed.get());
    }
    if (relation instanceof Join join
        && !Relations.listFreeVariables(join).isEmpty()
        && !Relations.isVolatile(join)) {
      Optional<Filter> lifted = CorrelationLifter.liftCorrelation(join);
      if (lifted.isPresent()) {
        return Relations.mapChildren(lifted.get(), this::rewrite);
      }
    }
    if (relation instanceof Join join
        && join.kind() == JoinKind.INNER
        && join.right() instanceof Join right
        && JoinGraph.isReorderable(right)
        && Relations.isDependent(join)
        && !Relations.isVolatile(join)) {
      Optional<Join> reassociated =
          extractIndependentMembers(join, JoinGraph.ofInnerJoins(right, _ -> false));
      if (reassociated.isPresent()) {
        return rewriteOperator(reassociated.get());
      }
    }
    if (relation instanceof Join join && JoinGraph.isReorderable(join)) {
      return clusterJoins(JoinGraph.ofInnerJoins(join, _ -> false));
    }
    Relation operator =
        relation instanceof SetOperation
                || relation instanceof With
                || relation instanceof Recursion
            ? Relations.mapChildren(relation, this::rewrite)
            : Relations.mapSubqueries(
                Relations.mapInputs(relation, this::rewriteOperator), this::rewrite);
    return switch (operator) {
      case Filter filter -> splitFilter(filter);
      case Join join when join.kind() != JoinKind.INNER && join.kind() != JoinKind.FULL ->
          sinkJoin(join, join.left()).orElse(join);
      default -> operator;
    };
  }

  /** Moves the members of a LATERAL join that do not use its left input above it. */
  private static Optional<Join> extractIndependentMembers(Join lateral, JoinGraph right) {
    Map<Boolean, List<Relation>> membersByIndependence =
        right.members().stream()
            .collect(
                Collectors.partitioningBy(member ->
                    Collections.disjoint(
                        Relations.listFreeVariables(member), lateral.left().columns())));
    List<Relation> independent = requireNonNull(membersByIndependence.get(true));
    if (independent.isEmpty()) {
      return Optional.empty();
    }
    Relation chain = lateral.left();
    for (Relation member :
        Iterables.concat(
            requireNonNull(membersByIndependence.get(false)),
            independent.subList(1, independent.size()))) {
      chain = new Join(JoinKind.INNER, chain, member, Constant.TRUE);
    }
    List<Scalar> conjuncts = new ArrayList<>(right.conjuncts());
    conjuncts.addAll(Scalars.listConjuncts(lateral.condition()));
    return Optional.of(
        new Join(JoinKind.INNER, chain, independent.getFirst(), Scalars.conjoin(conjuncts)));
  }

  /** Separates the conjuncts that the sources evaluate, and joins with the values of subqueries. */
  private Relation splitFilter(Filter filter) {
    if (locator.isLocal(filter)) {
      return filter;
    }
    List<Scalar> pushed = new ArrayList<>();
    List<Scalar> remaining = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(filter.condition())) {
      (locator.isLocal(new Filter(filter.input(), conjunct)) ? pushed : remaining).add(conjunct);
    }
    List<Scalar> earlier =
        filter.input() instanceof Filter(_, var condition)
            ? Scalars.listConjuncts(condition)
            : List.of();
    remaining.stream()
        .flatMap(conjunct -> locator.listImpliedConditions(filter.input(), conjunct).stream())
        .filter(implied -> !pushed.contains(implied) && !earlier.contains(implied))
        .forEach(pushed::add);
    Relation relation = Relations.filter(filter.input(), pushed);
    List<Scalar> residual = new ArrayList<>();
    for (Scalar conjunct : remaining) {
      Optional<Relation> joined = subqueryValues.joinValue(relation, conjunct);
      relation = joined.orElse(relation);
      if (joined.isEmpty()) {
        residual.add(conjunct);
      }
    }
    return residual.isEmpty() ? relation : new Filter(relation, Scalars.conjoin(residual));
  }

  /**
   * Moves a left, semi or anti join down to the local part of {@code left} that supplies its
   * columns. It commutes with the joins and filters that it passes, which never use its right side.
   */
  private Optional<Relation> sinkJoin(Join join, Relation left) {
    var moved = new Join(join.kind(), left, join.right(), join.condition());
    boolean isChain =
        left instanceof Join inner && inner.kind() == JoinKind.INNER && !isCluster(inner);
    if (!isChain && locator.isLocal(moved)) {
      return Optional.of(moved);
    }
    if (isStatement(left) || Relations.isVolatile(moved) || needsGuard(join)) {
      return Optional.empty();
    }
    Set<Variable> used = new HashSet<>(Scalars.listVariables(join.condition()));
    used.addAll(Relations.listFreeVariables(join.right()));
    used.retainAll(left.columns());
    List<Relation> inputs = Relations.listInputs(left);
    int passableCount =
        switch (left) {
          case Join inner when JoinGraph.isReorderable(inner) -> 2;
          case Join inner when inner.kind() != JoinKind.FULL -> 1;
          case Filter _ -> 1;
          default -> 0;
        };
    for (int index = 0; index < passableCount; index++) {
      if (!used.isEmpty() && inputs.get(index).columns().containsAll(used)) {
        int inputIndex = index;
        return sinkJoin(join, inputs.get(index))
            .map(sunk -> {
              List<Relation> newInputs = new ArrayList<>(inputs);
              newInputs.set(inputIndex, sunk);
              return Relations.withInputs(left, newInputs);
            });
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code join} may fail for a left row that an earlier operator removes. */
  private boolean needsGuard(Join join) {
    Relation matches =
        new Filter(
            Relations.isDependent(join) ? join.right() : Relation.Values.SINGLE_ROW,
            join.condition());
    return Decorrelator.needsGuard(matches, subqueryValues.allowsEarlyErrors());
  }

  /** Returns a chain of joins with all conditions at the top, over clusters and other members. */
  private Relation clusterJoins(JoinGraph graph) {
    List<Relation> members =
        new ArrayList<>(Lists.transform(graph.members(), this::rewriteOperator));
    List<Scalar> conjuncts = new ArrayList<>(graph.conjuncts());
    for (int first = 0; first < members.size(); first++) {
      for (int second = first + 1; second < members.size(); second++) {
        Optional<Join> cluster = findCluster(graph, members.get(first), members.get(second));
        if (cluster.isPresent()) {
          conjuncts.removeAll(Scalars.listConjuncts(cluster.get().condition()));
          members.set(first, cluster.get());
          members.remove(second);
          second = first;
        }
      }
    }
    if (members.size() == 1) {
      return conjuncts.isEmpty()
          ? members.getFirst()
          : new Filter(members.getFirst(), Scalars.conjoin(conjuncts));
    }
    // Keys pass through a correlated join only from left to right, by the conditions of each step.
    boolean isCorrelated =
        members.stream().anyMatch(each -> !Relations.listFreeVariables(each).isEmpty());
    Relation chain =
        members.remove(
            isCorrelated
                ? Iterables.indexOf(members, each -> !Relations.listFreeVariables(each).isEmpty())
                : 0);
    while (!members.isEmpty()) {
      List<Variable> columns = chain.columns();
      Relation next =
          members.remove(
              isCorrelated
                  ? Math.max(
                      0,
                      Iterables.indexOf(
                          members,
                          each -> !graph.listConditions(columns, each.columns()).isEmpty()))
                  : 0);
      List<Scalar> own =
          isCorrelated ? graph.listConditions(columns, next.columns()) : new ArrayList<>();
      conjuncts.removeAll(own);
      if (members.isEmpty()) {
        own.addAll(conjuncts);
      }
      chain = new Join(JoinKind.INNER, chain, next, Scalars.conjoin(own));
    }
    return chain;
  }

  private Optional<Join> findCluster(JoinGraph graph, Relation left, Relation right) {
    if (!locator.isLocal(left) && !locator.isLocal(right)) {
      return Optional.empty();
    }
    List<Scalar> conditions = graph.listConditions(left.columns(), right.columns());
    if (conditions.isEmpty()) {
      return Optional.empty();
    }
    List<String> sources =
        locator.findLocation(locator.isLocal(left) ? left : right).orElseThrow().sources();
    conditions.removeIf(
        each -> !locator.canEvaluate(new Filter(left, each), sources.subList(0, 1)));
    var join = new Join(JoinKind.INNER, left, right, Scalars.conjoin(conditions));
    if (!isCluster(join)) {
      return Optional.empty();
    }
    double largerRowCount =
        Math.max(estimator.estimateRows(left).rowCount(), estimator.estimateRows(right).rowCount());
    return estimator.estimateRows(join).rowCount() <= MAX_EXPANSION_FACTOR * largerRowCount
        ? Optional.of(join)
        : Optional.empty();
  }
}

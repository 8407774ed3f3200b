package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the subtrees from whose first rows a limit's rows follow. */
final class RowGoalDrivers {
  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Limit limit;
  private final List<Driver> drivers = new ArrayList<>();

  /**
   * A subtree whose first rows yield the limit's first rows.
   *
   * @param keys the values of a prefix of the limit's sort keys
   * @param needsTies whether a batch must have all rows that are equal to its last one
   * @param keepsEveryRow whether each of its rows yields at least one row of the limit's input
   */
  record Driver(Relation relation, List<Scalar> keys, boolean needsTies, boolean keepsEveryRow) {}

  private RowGoalDrivers(PlanBuilder builder, Limit limit) {
    this.builder = builder;
    this.limit = limit;
    query = builder.query;
  }

  static List<Driver> listDrivers(PlanBuilder builder, Limit limit) {
    var finder = new RowGoalDrivers(builder, limit);
    finder.collectDrivers(
        new Driver(
            limit.input(),
            limit.order().stream().<Scalar>map(SortKey::variable).toList(),
            limit.hasTies(),
            true),
        false);
    return finder.drivers;
  }

  /**
   * Walks down through the operators that yield a prefix of their rows from a prefix of an input.
   */
  private void collectDrivers(Driver parent, boolean hasPassedOperator) {
    Relation relation = parent.relation();
    List<Scalar> keys =
        parent.keys().stream()
            .takeWhile(key ->
                KeyFilter.isExpressionOf(key, relation.columns()) && query.canEvaluateEarly(key))
            .toList();
    if (keys.isEmpty() && !limit.order().isEmpty()) {
      return;
    }
    boolean needsTies = parent.needsTies() || keys.size() < parent.keys().size();
    boolean isJoinChain =
        relation instanceof Join join
            && join.kind() == JoinKind.INNER
            && !query.localityRewriter.isCluster(join);
    if (hasPassedOperator
        && !isJoinChain
        && query.listFreeVariables(relation).isEmpty()
        && relation.columns().stream().map(Variable::type).allMatch(Types::isTransportable)
        && query.locator.listFreeTables(relation).stream().allMatch(builder::hasCommonTable)) {
      drivers.add(new Driver(relation, keys, needsTies, parent.keepsEveryRow()));
    }
    if (query.localityRewriter.isStatement(relation)) {
      return;
    }
    switch (relation) {
      case Project project when !project.returnsSets() -> {
        Map<Variable, Scalar> values = KeyFilterPushdown.listPassableValues(project);
        List<Scalar> inputKeys =
            keys.stream()
                .takeWhile(key -> values.keySet().containsAll(Scalars.listVariables(key)))
                .map(key -> Scalars.substitute(key, values))
                .toList();
        collectDrivers(
            new Driver(
                project.input(),
                inputKeys,
                needsTies || inputKeys.size() < keys.size(),
                parent.keepsEveryRow()),
            hasPassedOperator || Relations.hasSubquery(project));
      }
      case Filter filter ->
          collectDrivers(new Driver(filter.input(), keys, needsTies, false), true);
      case Join join when join.kind() != JoinKind.FULL -> {
        boolean keepsEveryRow = parent.keepsEveryRow() && join.kind() == JoinKind.LEFT;
        collectDrivers(new Driver(join.left(), keys, needsTies, keepsEveryRow), true);
        if (JoinGraph.isReorderable(join)) {
          collectDrivers(new Driver(join.right(), keys, needsTies, false), true);
        }
      }
      case DistinctOn distinct -> collectGroupDrivers(distinct.input(), distinct.keys(), keys);
      case Aggregate aggregate
          when aggregate.groupingSets().isEmpty() && !aggregate.keys().isEmpty() -> {
        if (aggregate.calls().isEmpty()) {
          List<Scalar> ownKeys = keys.stream().takeWhile(Variable.class::isInstance).toList();
          collectDrivers(
              new Driver(
                  aggregate.input(), ownKeys, needsTies || ownKeys.size() < keys.size(), false),
              true);
        } else {
          collectGroupDrivers(aggregate.input(), aggregate.keys(), keys);
        }
      }
      default -> {}
    }
  }

  /** With its ties, a batch has each group whole or not at all. */
  private void collectGroupDrivers(
      Relation input, List<Variable> groupKeys, List<Scalar> sortKeys) {
    List<Scalar> keys =
        sortKeys.stream()
            .takeWhile(key -> key instanceof Variable variable && groupKeys.contains(variable))
            .toList();
    if (!keys.isEmpty()) {
      collectDrivers(new Driver(input, keys, true, false), true);
    }
  }
}

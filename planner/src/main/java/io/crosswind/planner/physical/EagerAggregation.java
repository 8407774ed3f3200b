package io.crosswind.planner.physical;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cardinality.OperatorEstimator;
import io.crosswind.planner.cardinality.RelationEstimator;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import io.crosswind.planner.transfer.Renaming;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An aggregate whose partial step runs below its joins, on the member that supplies its arguments
 * (Yan and Larson, 1995). That step groups by every column of the member that is used above it, so
 * each of its rows stands for rows that join and group alike.
 *
 * @param result the projection of the merging aggregate
 */
record EagerAggregation(Project result, Aggregate partial) {
  /** Returns the seconds without and with the partial step. */
  double[] listCosts(RelationEstimator estimator) {
    Estimate rows = estimator.estimateRows(partial.input());
    Estimate groups =
        OperatorEstimator.estimatePartial(partial, rows, Math.max(1, rows.sourceShares().size()));
    if (groups.rowCount() > GroupPlanner.MAX_KEPT_FRACTION * rows.rowCount()) {
      return new double[] {0, Chooser.UNCOSTED};
    }
    double joinedRowCount = estimator.estimateRows(((Aggregate) result.input()).input()).rowCount();
    double readFraction = Math.min(1, joinedRowCount / groups.rowCount());
    return new double[] {
      readFraction * rows.estimateFetchSeconds(), readFraction * groups.estimateFetchSeconds()
    };
  }

  static Optional<EagerAggregation> find(LogicalQuery query, Aggregate aggregate) {
    Project project =
        aggregate.input() instanceof Project own
            ? own
            : Renaming.renameColumns(aggregate.input(), aggregate.input().columns());
    Map<Variable, Scalar> values = KeyFilterPushdown.listPassableValues(project);
    if (!query.isEnabled(Rewrite.PARTIAL_AGGREGATION)
        || values.size() < project.assignments().size()
        || query.locator.isLocal(project.input())) {
      return Optional.empty();
    }
    Map<Relation, Boolean> members = new LinkedHashMap<>();
    collectMembers(query, project.input(), false, members);
    return members.entrySet().stream()
        .filter(member -> members.size() > 1 && query.locator.isLocal(member.getKey()))
        .max(comparingDouble(member -> query.estimator.estimateRows(member.getKey()).rowCount()))
        .flatMap(member ->
            pushBelowJoins(query, aggregate, project, values, member.getKey(), member.getValue()));
  }

  /** Maps each member whose rows all count to whether an outer join may replace them with NULLs. */
  private static void collectMembers(
      LogicalQuery query, Relation relation, boolean isNullable, Map<Relation, Boolean> members) {
    boolean isPassable =
        !query.localityRewriter.isStatement(relation)
            && Relations.listScalars(relation).stream().noneMatch(Scalars::isVolatile);

    if (isPassable && relation instanceof Filter filter) {
      collectMembers(query, filter.input(), isNullable, members);
    } else if (isPassable
        && relation instanceof Join join
        && !Relations.isDependent(join)
        && join.kind() != JoinKind.FULL) {
      collectMembers(query, join.left(), isNullable, members);
      if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT) {
        collectMembers(query, join.right(), isNullable || join.kind() == JoinKind.LEFT, members);
      } else {
        members.putIfAbsent(Values.SINGLE_ROW, true);
      }
    } else {
      members.put(relation, isNullable);
    }
  }

  private static Optional<EagerAggregation> pushBelowJoins(
      LogicalQuery query,
      Aggregate aggregate,
      Project project,
      Map<Variable, Scalar> values,
      Relation member,
      boolean isNullable) {
    List<Variable> columns = member.columns();
    Predicate<Scalar> isPushable =
        scalar -> {
          Scalar value = Scalars.substitute(scalar, values);
          return columns.containsAll(Scalars.listVariables(value))
              && query.canEvaluateEarly(value)
              && (!isNullable || value instanceof Variable);
        };
    var sums = new LinearSums(query.allocator, columns, values);
    List<AggregateCall> otherCalls = new ArrayList<>(aggregate.calls());
    otherCalls.removeIf(call -> !isNullable && sums.trySplit(call));
    PartialSteps.SplitCalls calls =
        PartialSteps.SplitCalls.split(
                query,
                new Aggregate(
                    aggregate.input(), aggregate.keys(), aggregate.groupingSets(), otherCalls),
                call ->
                    !call.isDistinct()
                        && !call.routine().equals(Routine.GROUPING)
                        && call.order().isEmpty()
                        && !(isNullable && (call.arguments().isEmpty() || call.filter() != null))
                        && call.arguments().stream().allMatch(isPushable)
                        && (call.filter() == null || isPushable.test(call.filter())))
            .map(split -> split.addCalls(sums.partialCalls, sums.mergeCalls, sums.finalValues))
            .orElse(null);
    if (calls == null) {
      return Optional.empty();
    }
    Set<Variable> usedAbove = new LinkedHashSet<>(aggregate.keys());
    usedAbove.addAll(calls.listKeptVariables());
    usedAbove.retainAll(values.keySet());
    Set<Variable> keys = new LinkedHashSet<>();
    List<Assignment> below = new ArrayList<>();
    List<Assignment> above = new ArrayList<>(sums.terms);
    for (Variable variable : usedAbove) {
      Scalar value = requireNonNull(values.get(variable));
      if (!isNullable
          && !(value instanceof Variable)
          && KeyFilter.isExpressionOf(value, columns)
          && query.canEvaluateEarly(value)) {
        below.add(new Assignment(variable, value));
        above.add(new Assignment(variable, variable));
        keys.add(variable);
      } else {
        above.add(new Assignment(variable, value));
        Scalars.listVariables(value).stream().filter(columns::contains).forEach(keys::add);
      }
    }
    collectJoinColumns(project.input(), member, keys);
    if (keys.isEmpty() || !keys.stream().map(Variable::type).allMatch(Types::hasIdentityEquality)) {
      return Optional.empty();
    }
    Aggregate inlined =
        (Aggregate)
            Relations.mapScalars(
                new Aggregate(member, List.of(), List.of(), calls.partialCalls()),
                each -> Scalars.substitute(each, values));
    var partial =
        new Aggregate(
            below.isEmpty() ? member : Relations.extend(member, below),
            List.copyOf(keys),
            List.of(),
            inlined.calls());
    query.locator.markPartial(partial);
    if (partial.columns().size() > PartialSteps.MAX_COLUMN_COUNT
        || !query.locator.isLocal(partial)) {
      return Optional.empty();
    }
    partial.calls().forEach(call -> above.add(new Assignment(call.variable(), call.variable())));
    Relation joined = Relations.replace(project.input(), member, partial);
    Aggregate merge = calls.createMerge(aggregate, new Project(joined, above, false));
    return Optional.of(new EagerAggregation(calls.createProjection(aggregate, merge), partial));
  }

  @SuppressWarnings("ReferenceEquality")
  private static void collectJoinColumns(Relation relation, Relation member, Set<Variable> keys) {
    if (relation != member) {
      Relations.listUsedVariables(relation).stream()
          .filter(member.columns()::contains)
          .forEach(keys::add);
      Relations.listInputs(relation).forEach(input -> collectJoinColumns(input, member, keys));
    }
  }
}

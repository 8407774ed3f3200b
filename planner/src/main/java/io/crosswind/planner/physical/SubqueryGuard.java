package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.dataflow.Dataset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plans a filter or projection without one of its uncorrelated subqueries, which PostgreSQL runs
 * only when a row needs its value. A guard passes the input if it has no such row; otherwise the
 * query is planned again with the subquery.
 */
final class SubqueryGuard {
  /** The assumed probability that no row reaches a subquery behind a condition. */
  private static final double UNUSED_PROBABILITY = 0.1;

  /** What a failed guard costs beyond the wait for its input. */
  private static final double REPLANNING_SECONDS = 0.2;

  /** Keeps planning linear in the length of a CASE or an OR. */
  private static final int MAX_CONDITION_COUNT = 20;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Relation operator;

  /** Each row for which PostgreSQL evaluates {@code subquery} satisfies {@code conditions}. */
  private record Use(Subquery subquery, List<Scalar> conditions) {}

  /**
   * Both relations read the operator's input as the common table {@code tableId}.
   *
   * @param witness one row that may need the subquery
   * @param remainder the operator, with a subquery that reads no table
   */
  private record Alternative(Use use, int tableId, Relation witness, Relation remainder) {}

  SubqueryGuard(PlanBuilder builder, Relation operator) {
    this.builder = builder;
    this.operator = operator;
    query = builder.query;
  }

  /** Returns empty if all subqueries are to run from the start. */
  Optional<Dataset> planOperator(Demand demand) {
    if (!(operator instanceof Filter || operator instanceof Project)) {
      return Optional.empty();
    }
    Relation input = Relations.listInputs(operator).getFirst();
    for (Alternative alternative :
        query.derive(operator, SubqueryGuard.class, () -> listAlternatives(input))) {
      long guardId = query.getKey(alternative.use().subquery().relation(), "unused");
      if (query.countGuardFailures(guardId) == 0
          && builder.choose(guardId, listCosts(alternative.use(), input, demand)) == 1) {
        CommonTablePlanner tables = builder.getCommonTables();
        Dataset rows =
            tables.defineTable(
                alternative.tableId(),
                builder.planRenamed(
                    input, Demand.of(demand.pushThrough(operator, 0).filters()), input.columns()));
        Dataset witness = builder.planRelation(alternative.witness(), Demand.ALL_ROWS);
        tables.defineTable(
            alternative.tableId(), builder.guards.requireEmpty(guardId, rows, witness));
        return Optional.of(builder.planRelation(alternative.remainder(), demand));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the seconds without and with the guard. Only the guard is valid after a data error, and
   * for a subquery that could take far longer than the rest of the query.
   */
  private double[] listCosts(Use use, Relation input, Demand demand) {
    if (!query.allowsEarlyErrors()) {
      return new double[] {Chooser.INVALID, 0};
    }
    double subquerySeconds =
        builder.estimator.estimateRows(use.subquery().relation()).estimateFetchSeconds();
    double inputSeconds =
        builder
            .estimator
            .estimateRows(input, demand.pushThrough(operator, 0).filters())
            .estimateFetchSeconds();
    double unguardedSeconds = UNUSED_PROBABILITY * subquerySeconds;
    double guardedSeconds = inputSeconds + REPLANNING_SECONDS;
    return new double[] {
      unguardedSeconds > guardedSeconds ? Chooser.INVALID : unguardedSeconds, guardedSeconds
    };
  }

  private List<Alternative> listAlternatives(Relation input) {
    if (!PostgresPlanner.isTransportable(input)
        || PostgresPlanner.isProduct(input)
        || input.columns().isEmpty()) {
      return List.of();
    }
    List<Use> uses = new ArrayList<>();
    Relations.listScalars(operator).forEach(scalar -> collectUses(scalar, List.of(), uses));
    // Without a condition only an empty input spares the subquery, and that cancels its stages.
    return uses.stream()
        .filter(use -> !use.conditions().isEmpty() || !query.allowsEarlyErrors())
        .filter(use ->
            uses.stream().filter(other -> other.subquery().equals(use.subquery())).count() == 1)
        .map(use -> createAlternative(use, input))
        .toList();
  }

  private Alternative createAlternative(Use use, Relation input) {
    var rows = new CommonTableScan(query.allocator.createTableId(), List.copyOf(input.columns()));
    return new Alternative(
        use,
        rows.tableId(),
        RowGoalPlanner.takeFirstRow(Relations.filter(rows, use.conditions())),
        Relations.mapScalars(
            Relations.withInputs(operator, List.of(rows)),
            scalar -> removeRows(scalar, use.subquery())));
  }

  /** A constant in place of the subquery would be folded, and could fail for no row. */
  private static Scalar removeRows(Scalar scalar, Subquery subquery) {
    return scalar.equals(subquery)
        ? new Subquery(
            subquery.kind(),
            Values.createEmpty(subquery.relation().columns()),
            subquery.test(),
            subquery.type())
        : Scalars.mapOperands(scalar, operand -> removeRows(operand, subquery));
  }

  private void collectUses(Scalar scalar, List<Scalar> conditions, List<Use> uses) {
    switch (scalar) {
      case Subquery subquery -> {
        if (query.listFreeVariables(subquery.relation()).isEmpty()
            && !Relations.listScans(subquery.relation()).isEmpty()) {
          uses.add(new Use(subquery, conditions));
        }
      }
      case Or(var operands) ->
          collectUntilDecided(operands, Scalars::createIsNotTrue, conditions, uses);
      case And(var operands) ->
          collectUntilDecided(
              operands, each -> Scalars.createIsNotTrue(new Not(each)), conditions, uses);
      case Coalesce(var operands, var _) ->
          collectUntilDecided(operands, each -> new NullTest(each, true), conditions, uses);
      case Case(var tests, var results, var _) -> {
        List<Scalar> reached = conditions;
        for (int index = 0; index < tests.size(); index++) {
          Scalar test = tests.get(index);
          collectUses(test, reached, uses);
          collectUses(results.get(index), addCondition(reached, test), uses);
          reached = addCondition(reached, Scalars.createIsNotTrue(test));
        }
        collectUses(results.getLast(), reached, uses);
      }
      default -> Scalars.listOperands(scalar).forEach(each -> collectUses(each, conditions, uses));
    }
  }

  /** {@code isUndecided} maps an operand to the condition under which the next one is evaluated. */
  private void collectUntilDecided(
      List<Scalar> operands,
      UnaryOperator<Scalar> isUndecided,
      List<Scalar> conditions,
      List<Use> uses) {
    List<Scalar> reached = conditions;
    for (Scalar operand : operands) {
      if (Scalars.hasSubquery(operand)) {
        collectUses(operand, reached, uses);
      }
      reached = addCondition(reached, isUndecided.apply(operand));
    }
  }

  /** Omits a condition that cannot be evaluated again, or apart from those that guard it. */
  private static List<Scalar> addCondition(List<Scalar> conditions, Scalar condition) {
    return conditions.size() >= MAX_CONDITION_COUNT
            || Scalars.hasSubquery(condition)
            || Scalars.isVolatile(condition)
            || Scalars.returnsSet(condition)
            || Scalars.canFail(condition)
        ? conditions
        : Stream.concat(conditions.stream(), Stream.of(condition)).toList();
  }
}

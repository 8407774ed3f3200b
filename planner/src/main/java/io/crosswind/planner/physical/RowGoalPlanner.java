package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.physical.RowGoalDrivers.Driver;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.request.Rewrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Plans a LIMIT over joins from a first batch of one member, in the limit's order. The batch's keys
 * reduce the other members. A guard passes the result if it has enough rows or the batch was the
 * whole member; otherwise the query is planned again with a larger batch.
 */
final class RowGoalPlanner {
  /** A batch is this many times what the expected match rate requires. */
  private static final double BATCH_MARGIN = 4;

  private static final double MIN_BATCH_ROW_COUNT = 50;
  private static final double BATCH_GROWTH_FACTOR = 16;
  private static final double MAX_SMALL_BATCH_ROW_COUNT = 2_000;
  private static final double MAX_SCANNED_BATCH_FRACTION = 0.01;

  /** What waiting for a batch costs, against fetching all members at once. */
  private static final double BATCH_SECONDS = 0.02;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Limit limit;
  private final long guardId;

  /**
   * @param batchRowCount 0 if the batch is certain to suffice
   * @param isPromising false if a batch that is expected to suffice would be most of the driver
   */
  private record Alternative(With input, long batchRowCount, boolean isPromising) {}

  RowGoalPlanner(PlanBuilder builder, Limit limit) {
    this.builder = builder;
    this.limit = limit;
    query = builder.query;
    guardId = query.getKey(limit, "guard");
  }

  static Relation takeFirstRow(Relation relation) {
    return new Limit(relation, List.of(), Limit.NO_OFFSET, Constant.ofBigint(1), false);
  }

  /** Returns an aggregate of one {@code min} or {@code max} over the first row in that order. */
  static Optional<Aggregate> limitExtremum(LogicalQuery query, Aggregate aggregate) {
    if (!aggregate.keys().isEmpty()
        || !aggregate.groupingSets().isEmpty()
        || aggregate.calls().size() != 1
        || !query.isEnabled(Rewrite.TOP_N_PUSHDOWN)
        || query.locator.isLocal(aggregate.input())) {
      return Optional.empty();
    }
    AggregateCall call = aggregate.calls().getFirst();
    boolean isMaximum = call.routine().name().equals("max");
    if ((isMaximum || call.routine().name().equals("min"))
        && call.routine().schema() == null
        && call.filter() == null
        && call.arguments().getFirst() instanceof Variable column
        && aggregate.input().columns().contains(column)
        && Types.isOrderedScalar(column.type())) {
      Relation rows =
          query.normalize(
              Relations.filter(aggregate.input(), List.of(new NullTest(column, false))));
      var first =
          new Limit(
              rows,
              List.of(new SortKey(column, isMaximum, isMaximum)),
              Limit.NO_OFFSET,
              Constant.ofBigint(1),
              false);
      return Optional.of(new Aggregate(first, List.of(), List.of(), aggregate.calls()));
    }
    return Optional.empty();
  }

  /** Returns whether the limit would be planned from a batch that an index supplies. */
  boolean hasIndexedBatch() {
    int failureCount = query.countGuardFailures(guardId);
    List<Alternative> alternatives = getAlternatives(failureCount);
    double[] costs = listCosts(alternatives, failureCount);
    return IntStream.range(1, costs.length)
        .anyMatch(index -> costs[index] < costs[0] && !scansTable(alternatives.get(index - 1)));
  }

  Dataset planLimit() {
    long goal = Relations.findRowGoal(limit).orElse(0);
    if (goal == 0
        || !query.isEnabled(Rewrite.TOP_N_PUSHDOWN)
        || query.locator.isLocal(limit.input())) {
      return builder.groupPlanner.planOperator(limit, Demand.ALL_ROWS);
    }
    int failureCount = query.countGuardFailures(guardId);
    List<Alternative> alternatives = getAlternatives(failureCount);
    int index = builder.choose(guardId + failureCount, listCosts(alternatives, failureCount));
    if (index == 0) {
      return builder.groupPlanner.planOperator(
          query.derive(limit, "branches", () -> limitBranches(goal)), Demand.ALL_ROWS);
    }
    Alternative alternative = alternatives.get(index - 1);
    With with = alternative.input();
    Dataset batch = builder.getCommonTables().defineTable(with.tableId(), with.definition());
    Dataset result =
        builder.groupPlanner.planOperator(
            query.derive(with, "limit", () -> Relations.withInputs(limit, List.of(with.body()))),
            Demand.ALL_ROWS);
    long count = Long.parseLong(requireNonNull(((Constant) limit.count()).text()));
    return alternative.batchRowCount() == 0
        ? result
        : builder.guards.addGuard(
            new Operation.Guard(guardId, count, alternative.batchRowCount()), result, batch);
  }

  private List<Alternative> getAlternatives(int failureCount) {
    return query.derive(
        limit,
        failureCount,
        () -> listAlternatives(Relations.findRowGoal(limit).orElseThrow(), failureCount));
  }

  /** The first cost is that of the plan without a batch. */
  private double[] listCosts(List<Alternative> alternatives, int failureCount) {
    double[] costs = new double[alternatives.size() + 1];
    costs[0] = estimateSeconds(limit.input());
    for (int index = 1; index < costs.length; index++) {
      Alternative alternative = alternatives.get(index - 1);
      double seconds =
          alternative.isPromising()
              ? (failureCount + 1) * (BATCH_SECONDS + estimateSeconds(alternative.input()))
              : Chooser.UNCOSTED;
      costs[index] = isTooRisky(alternative, failureCount) ? Chooser.INVALID : seconds;
    }
    return costs;
  }

  private boolean scansTable(Alternative alternative) {
    return builder.estimator.estimateRows(alternative.input().definition()).cost().reads().stream()
        .anyMatch(Cost.TableRead::isFullScan);
  }

  /**
   * Without an index for its order, each batch scans its table, so there is one attempt. A large
   * batch means that matches are rare, and then an error of their estimate makes the guard fail.
   */
  private boolean isTooRisky(Alternative alternative, int failureCount) {
    Relation batch = alternative.input().definition();
    return scansTable(alternative)
        && (failureCount > 0
            || (alternative.batchRowCount()
                > Math.max(
                    MAX_SMALL_BATCH_ROW_COUNT,
                    MAX_SCANNED_BATCH_FRACTION * builder.estimator.countLargestTable(batch))));
  }

  /** The rows of every scan cross a link, which costs a few times what finding them does. */
  private double estimateSeconds(Relation relation) {
    return 3 * builder.estimator.estimateRows(relation).cost().getSeconds();
  }

  /** Gives each branch of a UNION ALL its own limit, if the branch is more than a statement. */
  private Relation limitBranches(long goal) {
    if (!(limit.input() instanceof SetOperation(var operator, var branches, var columns))
        || operator != SetOperator.UNION_ALL) {
      return limit;
    }
    List<Relation> limited = new ArrayList<>();
    for (Relation branch : branches) {
      List<SortKey> order =
          limit.order().stream()
              .map(key ->
                  new SortKey(
                      branch.columns().get(columns.indexOf(key.variable())),
                      key.isDescending(),
                      key.areNullsFirst()))
              .toList();
      boolean hasSameOrder =
          IntStream.range(0, order.size())
              .allMatch(index ->
                  Types.hasSameBase(
                      order.get(index).variable().type(),
                      limit.order().get(index).variable().type()));
      limited.add(
          hasSameOrder
              ? new Limit(branch, order, Limit.NO_OFFSET, Constant.ofBigint(goal), limit.hasTies())
              : branch);
    }
    return Relations.withInputs(limit, List.of(new SetOperation(operator, limited, columns)));
  }

  private List<Alternative> listAlternatives(long goal, int failureCount) {

    double resultRowCount = builder.estimator.estimateRows(limit.input()).rowCount();
    List<Alternative> alternatives = new ArrayList<>();
    for (Driver driver : RowGoalDrivers.listDrivers(builder, limit)) {
      double driverRowCount = builder.estimator.estimateRows(driver.relation()).rowCount();
      double batchRowCount =
          Math.max(
                  MIN_BATCH_ROW_COUNT,
                  BATCH_MARGIN * (double) goal * Math.max(1, driverRowCount / resultRowCount))
              * Math.pow(BATCH_GROWTH_FACTOR, failureCount);
      if (driver.keepsEveryRow()) {
        alternatives.add(new Alternative(createBatchedInput(driver, goal), 0, true));
      } else if (batchRowCount < Integer.MAX_VALUE) {
        long size =
            (long)
                Math.min(
                    batchRowCount,
                    Math.max((double) goal, driverRowCount / 2)
                        * Math.pow(BATCH_GROWTH_FACTOR, failureCount));
        alternatives.add(
            new Alternative(
                createBatchedInput(driver, size), size, batchRowCount <= driverRowCount / 2));
      }
    }
    return alternatives;
  }

  private With createBatchedInput(Driver driver, long batchRowCount) {
    List<Assignment> computed = new ArrayList<>();
    List<SortKey> order = new ArrayList<>();
    for (Scalar key : driver.keys()) {
      Variable variable =
          key instanceof Variable own ? own : query.allocator.createVariable(key.type());
      if (!variable.equals(key)) {
        computed.add(new Assignment(variable, key));
      }
      SortKey original = limit.order().get(order.size());
      order.add(new SortKey(variable, original.isDescending(), original.areNullsFirst()));
    }
    Relation rows = driver.relation();
    var batch =
        new Limit(
            computed.isEmpty() ? rows : Relations.extend(rows, computed),
            order,
            Limit.NO_OFFSET,
            Constant.ofBigint(batchRowCount),
            driver.needsTies() && !order.isEmpty());
    int tableId = query.allocator.createVariable(Types.BOOLEAN).id();
    var scan = new CommonTableScan(tableId, List.copyOf(batch.columns()));
    return new With(tableId, batch, Relations.replace(limit.input(), rows, scan));
  }
}

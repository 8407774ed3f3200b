package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.FragmentInputAnalysis;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.rules.CommonTables;
import io.crosswind.planner.transfer.Renaming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Plans WITH queries: shared, copied into their readers, or unrolled if they are recursive. */
final class CommonTablePlanner {
  /** The iterations of a recursion's first plan. Each failure of its guard multiplies them. */
  private static final int FIRST_ITERATION_COUNT = 6;

  private static final int ITERATION_GROWTH_FACTOR = 4;
  private static final int MAX_ITERATION_COUNT = 100;

  /**
   * Keeps the estimates of late iterations, which are usually empty, from growing without bound.
   */
  private static final double MAX_ITERATION_GROWTH = 10;

  /** What the round trip of one iteration costs, against fetching the step's tables whole. */
  private static final double ITERATION_SECONDS = 0.02;

  /** A cheaper definition does not repay its copies. */
  private static final double MIN_COPIED_SECONDS = 0.01;

  private static final int MAX_COPIED_OPERATOR_COUNT = 100;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;
  private final Map<Integer, Dataset> tables = new HashMap<>();
  private final Set<Dataset> scannedTables = new HashSet<>();

  CommonTablePlanner(PlanBuilder builder) {
    this.builder = builder;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  boolean isDefined(int tableId) {
    return tables.containsKey(tableId);
  }

  Dataset defineTable(int tableId, Relation definition) {
    return defineTable(
        tableId, builder.planRenamed(definition, Demand.ALL_ROWS, definition.columns()));
  }

  Dataset defineTable(int tableId, Dataset rows) {
    Dataset table = rows.share();
    tables.put(tableId, table);
    builder.estimator.defineCommonTable(tableId, table.getEstimate());
    return table;
  }

  Dataset planWith(With with, Demand demand) {
    Relation copied = query.derive(with, "copied", () -> copyDefinition(with)).orElse(null);
    if (copied != null
        && builder.choose(
                query.getKey(with, "copy"),
                estimateSeconds(with, demand),
                estimateSeconds(copied, demand))
            == 1) {
      return builder.planRelation(copied, demand);
    }
    defineTable(with.tableId(), with.definition());
    return builder.planRelation(with.body(), demand);
  }

  Dataset planScan(CommonTableScan scan) {
    Dataset table = requireNonNull(tables.get(scan.tableId()));
    boolean isFirstScan = scannedTables.add(table);
    if (table.columns().equals(scan.columns())) {
      return table;
    }
    Relation renaming = Renaming.renameColumns(Dataflow.createPlaceholder(table), scan.columns());
    // Filters by one dataset are combined row by row, so only one scan's keys may be traced to it.
    return isFirstScan
        ? builder.applyRowwise(table, renaming)
        : dataflow.applyRowwise(table, renaming);
  }

  /**
   * Plans a fixed number of iterations, each reduced by the keys of the one before. A guard passes
   * their rows if the last one is empty.
   */
  Dataset planRecursion(Recursion recursion) {
    long guardId = query.getKey(recursion, "guard");
    int failureCount = query.countGuardFailures(guardId);
    int iterationCount =
        (int) (FIRST_ITERATION_COUNT * Math.pow(ITERATION_GROWTH_FACTOR, failureCount));
    double unrolledSeconds =
        builder.estimator.estimateRows(recursion).cost().getSeconds()
            + iterationCount * ITERATION_SECONDS;
    boolean canUnroll =
        iterationCount <= MAX_ITERATION_COUNT
            && query.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)
            && !Relations.isVolatile(recursion.step())
            && requiresWorkingTable(recursion)
            && Relations.contains(recursion.step(), Scan.class::isInstance)
            && !Relations.contains(
                recursion.step(), each -> each instanceof Limit || each instanceof Recursion);
    double wholeSeconds = builder.estimator.estimateTableScans(recursion.step());
    if (!canUnroll || builder.choose(guardId + failureCount, wholeSeconds, unrolledSeconds) == 0) {
      tables.remove(recursion.tableId());
      return new PostgresPlanner(builder).planOperator(recursion, List.of());
    }
    List<Dataset> iterations = new ArrayList<>();
    for (int index = 0; index <= iterationCount; index++) {
      Relation relation =
          index == 0
              ? recursion.base()
              : query.derive(
                  recursion,
                  index,
                  () -> Relations.copyWithNewVariables(recursion.step(), query.allocator));
      Dataset rows = planIteration(recursion, relation, iterations);
      if (index > 0) {
        double maxRowCount = MAX_ITERATION_GROWTH * Math.max(1, iterations.getFirst().rowCount());
        rows =
            dataflow.reviseEstimate(
                rows, each -> each.withRowCount(Math.min(each.rowCount(), maxRowCount)));
      }
      iterations.add(defineTable(recursion.tableId(), rows));
    }
    Dataset all = uniteIterations(iterations, recursion.columns());
    return builder.guards.requireEmpty(guardId, all, iterations.getLast());
  }

  /** Returns whether all iterations after an empty one are empty too. */
  private static boolean requiresWorkingTable(Recursion recursion) {
    Relation step =
        Relations.rewrite(
            recursion.step(),
            operator ->
                operator instanceof CommonTableScan(int id, var columns)
                    ? new Relation.Input(id, columns)
                    : operator);
    return FragmentInputAnalysis.listRequiredInputs(step).contains(recursion.tableId());
  }

  /**
   * One stage holds each iteration, so that an empty one ends all later ones at once. The {@link
   * KeyForwarder} replicates it at the gateways.
   */
  private Dataset planIteration(Recursion recursion, Relation relation, List<Dataset> earlier) {
    List<Variable> columns = createColumns(recursion.columns());
    Dataset rows = builder.planRenamed(relation, Demand.ALL_ROWS, columns);
    Relation input = Dataflow.createPlaceholder(rows);
    List<Dataflow.Read> reads = new ArrayList<>(List.of(new Dataflow.Read(rows, Routing.ALL)));
    Relation operator = Renaming.renameColumns(input, columns);
    if (recursion.isDistinct() && earlier.isEmpty()) {
      operator = new Aggregate(input, columns, List.of(), List.of());
    } else if (recursion.isDistinct()) {
      Dataset seen = uniteIterations(earlier, createColumns(columns));
      reads.add(new Dataflow.Read(seen, Routing.ALL));
      operator =
          new SetOperation(
              SetOperator.EXCEPT,
              List.of(input, Dataflow.createPlaceholder(seen)),
              createColumns(columns));
    }
    return dataflow.evaluate(operator, reads, dataflow.placeAtCoordinator(), false);
  }

  private Dataset uniteIterations(List<Dataset> iterations, List<Variable> columns) {
    return dataflow.evaluate(
        new SetOperation(
            SetOperator.UNION_ALL,
            iterations.stream().map(Dataflow::createPlaceholder).toList(),
            columns),
        iterations.stream().map(each -> new Dataflow.Read(each, Routing.ALL)).toList(),
        dataflow.placeAtCoordinator(),
        false);
  }

  private List<Variable> createColumns(List<Variable> columns) {
    return columns.stream().map(column -> query.allocator.createVariable(column.type())).toList();
  }

  private Optional<Relation> copyDefinition(With with) {
    int[] operatorCount = {0};
    Relations.visit(with, _ -> operatorCount[0]++);
    return query.isEnabled(Rewrite.SUBQUERY_FLATTENING)
            && operatorCount[0] <= MAX_COPIED_OPERATOR_COUNT
            && builder.estimator.estimateRows(with.definition()).cost().getSeconds()
                > MIN_COPIED_SECONDS
        ? CommonTables.inlineTable(with, query.allocator).map(query::normalize)
        : Optional.empty();
  }

  private double estimateSeconds(Relation relation, Demand demand) {
    return builder.estimator.estimateRows(relation, demand.filters()).cost().getSeconds();
  }
}

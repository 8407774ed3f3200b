package io.crosswind.planner.cardinality;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.cost.QueryCorrections;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import io.crosswind.planner.transfer.Renaming;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a subtree as one PostgreSQL would run it, with each input reduced by the inputs before
 * it. One instance serves one query. Not thread-safe.
 */
public final class RelationEstimator {
  /** Beyond this many operators, nested joins are estimated without their key filters. */
  private static final int MAX_FILTERED_OPERATOR_COUNT = 20_000;

  /**
   * A member with more scans is estimated under one set of key filters. Two at each level of a
   * chain would take exponential time. See journal/planning-time.md.
   */
  private static final int MAX_REESTIMATED_SCAN_COUNT = 5;

  private static final int DEFAULT_ITERATION_COUNT = 10;

  private final Catalog catalog;
  private final VariableStatistics statistics;
  private final IdentityHashMap<Relation, ScanModel> scanModels = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, JoinGraph> joinGraphs = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, Integer> scanCounts = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, Boolean> dependentJoins = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, Estimate> unfilteredEstimates = new IdentityHashMap<>();
  private final QueryCorrections corrections = new QueryCorrections();
  private final Map<Integer, Estimate> commonTables = new HashMap<>();
  private PagePrices prices = (_, _) -> 0;
  private @Nullable Object pricedConditions;
  private int filteredOperatorCount;
  private long estimateCount;

  public RelationEstimator(Catalog catalog) {
    this.catalog = catalog;
    statistics = new VariableStatistics(catalog);
  }

  /** Starts the estimates of one more plan, with {@code newPrices} as of {@code conditions}. */
  public void startPlan(Object conditions, PagePrices newPrices) {
    if (!conditions.equals(pricedConditions)) {
      unfilteredEstimates.clear();
    }
    pricedConditions = conditions;
    prices = newPrices;
    filteredOperatorCount = 0;
  }

  /** Returns the seconds to fetch each table of a subtree, with only its constant filters. */
  public double estimateTableScans(Relation relation) {
    if (relation instanceof Scan scan) {
      // Without its filter, the scan must not redefine the statistics of its variables.
      return new ScanModel(
              scan, List.of(), getTable(scan), new VariableStatistics(catalog), corrections)
          .estimateRows(List.of(), prices)
          .estimateFetchSeconds();
    }
    return relation instanceof Filter(Scan _, var _)
            && Relations.listFreeVariables(relation).isEmpty()
        ? estimateRows(relation).estimateFetchSeconds()
        : Relations.listChildren(relation).stream().mapToDouble(this::estimateTableScans).sum();
  }

  /** Returns how many operators have been estimated, which measures the planning effort. */
  public long getEstimateCount() {
    return estimateCount;
  }

  public QueryCorrections getCorrections() {
    return corrections;
  }

  /** See {@link QueryCorrections#applyMeasurements}. */
  public boolean applyMeasurements(Map<Long, QueryCorrections.Measurement> measurements) {
    unfilteredEstimates.clear();
    return corrections.applyMeasurements(measurements);
  }

  public void defineCommonTable(int tableId, Estimate estimate) {
    commonTables.put(tableId, estimate);
  }

  public Estimate estimateRows(Relation relation) {
    Estimate estimate = unfilteredEstimates.get(relation);
    if (estimate == null) {
      estimate = computeEstimate(relation, List.of());
      unfilteredEstimates.put(relation, estimate);
    }
    return estimate;
  }

  public Estimate estimateRows(Relation relation, List<KeyFilter> filters) {
    return filters.isEmpty() || ++filteredOperatorCount > MAX_FILTERED_OPERATOR_COUNT
        ? estimateRows(relation)
        : computeEstimate(relation, filters);
  }

  private Estimate computeEstimate(Relation relation, List<KeyFilter> filters) {
    estimateCount++;
    Estimate estimate =
        switch (relation) {
          case Scan _, Filter(Scan _, var _) ->
              getScanModel(relation).estimateRows(filters, prices);
          case Values values -> createEstimate(relation, values.rows().size());
          case TableFunction function ->
              createEstimate(relation, OperatorEstimator.countFunctionRows(function.item()));
          case Relation.Input _ -> createEstimate(relation, 1);
          case CommonTableScan scan -> estimateCommonTable(scan);
          case With with -> {
            Estimate definition = estimateRows(with.definition());
            defineCommonTable(with.tableId(), definition);
            Estimate body = estimateRows(with.body(), filters);
            yield body.withCost(body.cost().add(definition.cost()));
          }
          case Recursion recursion -> estimateRecursion(recursion);
          case Join join -> estimateJoin(join, filters);
          case Limit limit when limit.isBarrier() ->
              estimateRows(limit.input(), KeyFilterPushdown.pushFilters(limit, 0, filters));
          case Limit limit -> estimateEarlyStop(limit, estimateRows(limit.input()), 1);
          default -> estimateOperator(relation, filters);
        };
    return addSubqueries(relation, estimate);
  }

  private Estimate estimateOperator(Relation operator, List<KeyFilter> filters) {
    List<Estimate> inputs = new ArrayList<>();
    for (Relation input : Relations.listInputs(operator)) {
      inputs.add(
          estimateRows(input, KeyFilterPushdown.pushFilters(operator, inputs.size(), filters)));
    }
    return operator instanceof Aggregate
        ? estimateEarlyStop(operator, inputs.getFirst(), 1)
        : OperatorEstimator.estimateOperator(operator, inputs);
  }

  /** Returns the argument of an aggregate that only has {@code min} and {@code max} of it. */
  private static @Nullable Scalar findExtremumColumn(Aggregate aggregate) {
    return aggregate.keys().isEmpty()
            && !aggregate.calls().isEmpty()
            && aggregate.calls().stream()
                .allMatch(call -> Set.of("min", "max").contains(call.routine().name()))
        ? aggregate.calls().getFirst().arguments().getFirst()
        : null;
  }

  /** A correlated subquery runs for each row, and any other once. */
  private Estimate addSubqueries(Relation operator, Estimate estimate) {
    Cost cost = estimate.cost();
    for (Scalar scalar : Relations.listScalars(operator)) {
      for (Subquery subquery : Scalars.listSubqueries(scalar)) {
        Cost once = estimateRows(subquery.relation()).cost();
        boolean isCorrelated = !Relations.listFreeVariables(subquery.relation()).isEmpty();
        cost = cost.add(isCorrelated ? once.multiply(estimate.rowCount()) : once);
      }
    }
    return estimate.withCost(cost);
  }

  /**
   * Estimates a unary operator over each of {@code partCount} partitions at the sources. A limit,
   * and {@code min} and {@code max}, may read only the first rows.
   */
  public Estimate estimateEarlyStop(Relation operator, Estimate input, int partCount) {
    Estimate estimate = OperatorEstimator.estimatePartial(operator, input, partCount);
    double fraction = estimate.rowCount() / input.rowCount();
    Optional<Cost> cost =
        switch (operator) {
          case Limit limit when limit.order().isEmpty() ->
              Optional.of(input.cost().multiply(fraction)).filter(_ -> isPipelined(limit.input()));
          case Limit limit ->
              findOrderedScan(limit.input(), limit.order().getFirst().variable(), fraction);
          case Aggregate aggregate when findExtremumColumn(aggregate) instanceof Variable column ->
              findOrderedScan(aggregate.input(), column, fraction);
          default -> Optional.empty();
        };

    return cost.filter(each -> each.getSeconds() < estimate.cost().getSeconds())
        .map(estimate::withCost)
        .orElse(estimate);
  }

  private static boolean isPipelined(Relation relation) {
    return switch (relation) {
      case Aggregate _, Window _, DistinctOn _, Sort _ -> false;
      default -> Relations.listInputs(relation).stream().allMatch(RelationEstimator::isPipelined);
    };
  }

  /** Returns the cost of the first {@code fraction} of the rows in the order of an index. */
  private Optional<Cost> findOrderedScan(Relation relation, Variable column, double fraction) {
    return switch (relation) {
      case Scan _, Filter(Scan _, var _) ->
          getScanModel(relation).findOrderedScan(column, fraction, prices);
      case Filter filter -> findOrderedScan(filter.input(), column, fraction);
      case Project project ->
          KeyFilterPushdown.listPassableValues(project).get(column) instanceof Variable original
              ? findOrderedScan(project.input(), original, fraction)
              : Optional.empty();
      case Join join when join.kind() != JoinKind.FULL && isSingleSource(join) -> {
        boolean isLeft = join.left().columns().contains(column);
        Cost other = estimateRows(isLeft ? join.right() : join.left()).cost();
        yield findOrderedScan(isLeft ? join.left() : join.right(), column, fraction)
            .filter(_ -> isLeft || join.kind() == JoinKind.INNER)
            .map(cost -> cost.add(other.multiply(fraction)));
      }
      default -> Optional.empty();
    };
  }

  private boolean isSingleSource(Join join) {
    return estimateRows(join.left())
        .sourceShares()
        .keySet()
        .equals(estimateRows(join.right()).sourceShares().keySet());
  }

  private Estimate estimateJoin(Join join, List<KeyFilter> filters) {
    JoinGraph graph =
        joinGraphs.computeIfAbsent(
            join,
            _ ->
                JoinGraph.isReorderable(join)
                    ? JoinGraph.ofInnerJoins(join, _ -> false)
                    : JoinGraph.ofPair(join));
    if (JoinGraph.isReorderable(join)) {
      Estimate joined = estimateInnerJoins(graph, filters);
      return joined.withRows(join.columns(), joined.rowCount());
    }
    List<KeyFilter> leftFilters = graph.listInheritedFilters(0, filters);
    List<KeyFilter> rightFilters = graph.listInheritedFilters(1, filters);
    Estimate left = estimateRows(join.left(), leftFilters);
    Estimate right = estimateRows(join.right(), rightFilters);
    if (dependentJoins.computeIfAbsent(join, _ -> Relations.isDependent(join))) {
      Estimate joined =
          OperatorEstimator.estimateJoin(
              join.kind(),
              left,
              right.withCost(right.cost().multiply(Math.max(1, left.rowCount()))),
              join.condition());
      // Each evaluation of the right input has other values.
      return new Estimate(
          joined.columns(),
          joined.rowCount(),
          left.restricted(),
          joined.sourceShares(),
          joined.cost(),
          statistics);
    }

    if (graph.isReducible(0) && right.cost().getSeconds() < left.cost().getSeconds()) {
      left = reduceMember(graph, 0, leftFilters, left, right);
    } else if (graph.isReducible(1)) {
      right = reduceMember(graph, 1, rightFilters, right, left);
    }
    return OperatorEstimator.estimateJoin(join.kind(), left, right, join.condition());
  }

  /** Starts with the cheapest member, and always adds the cheapest one that has a condition. */
  private Estimate estimateInnerJoins(JoinGraph graph, List<KeyFilter> filters) {
    Map<Integer, Estimate> remaining = new TreeMap<>();
    for (int index = 0; index < graph.members().size(); index++) {
      remaining.put(
          index,
          estimateRows(graph.members().get(index), graph.listInheritedFilters(index, filters)));
    }
    int firstIndex =
        Collections.min(
                remaining.entrySet(), comparingDouble(each -> each.getValue().cost().getSeconds()))
            .getKey();
    Estimate joined = requireNonNull(remaining.remove(firstIndex));
    while (!remaining.isEmpty()) {
      int bestIndex = -1;
      Estimate best = null;
      boolean isBestConnected = false;
      for (Map.Entry<Integer, Estimate> entry : remaining.entrySet()) {
        int index = entry.getKey();
        List<Scalar> conditions =
            graph.listConditions(joined.columns(), entry.getValue().columns());
        if (conditions.isEmpty() && isBestConnected) {
          continue;
        }
        Estimate member =
            reduceMember(
                graph, index, graph.listInheritedFilters(index, filters), entry.getValue(), joined);
        Estimate next =
            OperatorEstimator.estimateJoin(
                JoinKind.INNER, joined, member, Scalars.conjoin(conditions));
        if (best == null
            || (!conditions.isEmpty() && !isBestConnected)
            || next.cost().getSeconds() < best.cost().getSeconds()) {
          bestIndex = index;
          best = next;
          isBestConnected = !conditions.isEmpty();
        }
      }
      remaining.remove(bestIndex);
      joined = requireNonNull(best);
    }
    return joined;
  }

  /** Returns a member as reduced by the keys of {@code other}, at the cheaper of both costs. */
  private Estimate reduceMember(
      JoinGraph graph, int index, List<KeyFilter> inherited, Estimate unreduced, Estimate other) {
    List<KeyFilter> filters = graph.deriveFilters(index, other, true);
    filters.removeIf(filter -> !filter.isEquality() && other.rowCount() > 1);
    Relation member = graph.members().get(index);
    if (filters.isEmpty()
        || (!inherited.isEmpty()
            && scanCounts.computeIfAbsent(member, _ -> Relations.listScans(member).size())
                > MAX_REESTIMATED_SCAN_COUNT)) {
      return unreduced;
    }
    filters.addAll(inherited);
    Estimate reduced = estimateRows(member, filters);
    return reduced.cost().getSeconds() < unreduced.cost().getSeconds()
        ? reduced
        : reduced.withCost(unreduced.cost());
  }

  private Estimate estimateRecursion(Recursion recursion) {
    Estimate base = estimateRows(recursion.base());
    defineCommonTable(recursion.tableId(), base);
    Estimate step = estimateRows(recursion.step());
    Estimate iterations =
        step.withRowCount(step.rowCount() * DEFAULT_ITERATION_COUNT)
            .withCost(step.cost().multiply(DEFAULT_ITERATION_COUNT));
    return OperatorEstimator.estimateOperator(
        new SetOperation(
            SetOperator.UNION_ALL,
            List.of(recursion.base(), recursion.step()),
            recursion.columns()),
        List.of(base, iterations));
  }

  private Estimate estimateCommonTable(CommonTableScan scan) {
    Estimate table = commonTables.get(scan.tableId());
    return table == null
        ? createEstimate(scan, 1)
        : OperatorEstimator.estimateOperator(
            Renaming.renameColumns(new Relation.Input(0, table.columns()), scan.columns()),
            List.of(table.withCost(Cost.ZERO)));
  }

  public Estimate createEstimate(Relation leaf, double rowCount) {
    return new Estimate(leaf.columns(), rowCount, Map.of(), Map.of(), Cost.ZERO, statistics);
  }

  private ScanModel getScanModel(Relation relation) {
    return scanModels.computeIfAbsent(
        relation,
        _ -> {
          Scan scan = (Scan) (relation instanceof Filter filter ? filter.input() : relation);
          return new ScanModel(
              scan,
              relation instanceof Filter filter
                  ? Scalars.listConjuncts(filter.condition())
                  : List.of(),
              getTable(scan),
              statistics,
              corrections);
        });
  }

  private LogicalTable getTable(Scan scan) {
    return requireNonNull(catalog.tables().get(scan.table()));
  }

  /** Returns the rows of the largest table that a subtree reads; infinite if it reads none. */
  public double countLargestTable(Relation relation) {
    List<Double> rowCounts = new ArrayList<>();
    for (Scan scan : Relations.listScans(relation)) {
      rowCounts.add(PartitionSummary.of(getTable(scan)).rowCount());
    }
    return rowCounts.isEmpty() ? Double.POSITIVE_INFINITY : Collections.max(rowCounts);
  }
}

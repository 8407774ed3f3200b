package io.crosswind.planner.physical;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.locality.Location;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.transfer.KeyFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Overlaps a statement with the long range scan that supplies its keys. If that table is stored in
 * the order of both its filter and its key, the first and last rows of the filter predict the keys'
 * range. One statement reads that range at once, and a second one later looks up the keys outside
 * it. The two are disjoint and complete for any prediction.
 */
final class KeyRangePrediction {
  private static final double MIN_CORRELATION = 0.9;

  /** The fraction of the keys outside the prediction, for each unit of correlation below 1. */
  private static final double MISSED_FRACTION_PER_DISORDER = 0.02;

  /** Rows that tie with the first or last one miss it even in a sorted table, on a few pages. */
  private static final double MISSED_KEYS_PER_PARTITION = 10;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;
  private final KeyFilter filter;
  private final Dataset source;
  private final Scan scan;
  private final Variable key;

  /** The column of {@code scan} whose {@code bounds} select the rows. */
  private final Variable orderColumn;

  private final List<Scalar> bounds;

  private KeyRangePrediction(
      PlanBuilder builder, KeyFilter filter, Scan scan, Variable orderColumn, List<Scalar> bounds) {
    this.builder = builder;
    this.filter = filter;
    this.scan = scan;
    this.orderColumn = orderColumn;
    this.bounds = bounds;
    query = builder.query;
    dataflow = builder.dataflow;
    source = (Dataset) filter.source();
    key = (Variable) filter.key();
  }

  /**
   * Returns empty unless {@code filter} equates an integer column of a plain scan with one of a
   * scan in its source statement, which may join and group it, and the latter scan has a bounded
   * column.
   */
  static Optional<KeyRangePrediction> find(
      PlanBuilder builder, Relation relation, KeyFilter filter) {
    Dataset source = (Dataset) filter.source();
    if (!filter.isEquality()
        || filter.keepsNulls()
        || source.getFragments().size() > 1
        || !builder.query.allowsNodeStages()
        || source.getNodeShares().size() > KeyPredicates.MAX_RANGE_COUNT
        || !(source.getFragments().getFirst().task()
            instanceof Task.Evaluation(var engine, var keyRelation, _))
        || engine != Engine.SOURCE
        || !isScannedInteger(relation, filter.target())
        || !Types.isInteger(filter.key().type())
        || !Determinism.isDeterministic(keyRelation)
        || !(findKeyScan(keyRelation, filter.key()) instanceof Filter(Scan scan, var condition))) {
      return Optional.empty();
    }
    Map<Variable, List<Scalar>> boundsByColumn = new LinkedHashMap<>();
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      if (conjunct instanceof Comparison(var comparator, Variable column, Scalar bound)
          && comparator != Comparator.NOT_EQUAL
          && Scalars.listVariables(bound).isEmpty()
          && !Scalars.isVolatile(bound)
          && !Scalars.contains(
              bound, node -> node instanceof Subquery || node instanceof InputArray)
          && builder.query.canEvaluateEarly(bound)
          && KeyPredicates.hasExtremes(column.type())) {
        boundsByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(conjunct);
      }
    }
    return boundsByColumn.entrySet().stream()
        .map(entry ->
            new KeyRangePrediction(builder, filter, scan, entry.getKey(), entry.getValue()))
        // A column with one value, such as a partition's, is also in perfect order.
        .max(
            comparing(KeyRangePrediction::isPromising)
                .thenComparingDouble(KeyRangePrediction::countOrderValues));
  }

  /**
   * Returns the filtered scan that defines {@code key}, unless a barrier hides some of its rows.
   */
  private static @Nullable Relation findKeyScan(Relation relation, Scalar key) {
    if (Relations.isBarrier(relation) || !relation.columns().contains(key)) {
      return null;
    }
    return relation instanceof Filter(Scan _, var _)
        ? relation
        : Relations.listInputs(relation).stream()
            .map(input -> findKeyScan(input, key))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Returns whether the prediction is likely to be right, and an index finds it. */
  boolean isPromising() {
    List<String> name = List.of(scan.columnNames().get(scan.columns().indexOf(orderColumn)));
    SourceTable table =
        requireNonNull(query.request.catalog().tables().get(scan.table()))
            .partitions()
            .get(scan.partitionIndexes().getFirst())
            .table();
    return getMinCorrelation() >= MIN_CORRELATION
        && table.indexes().stream().anyMatch(index -> index.columns().subList(0, 1).equals(name));
  }

  /** Returns the rows of {@code relation} that the filter passes, and possibly others. */
  Dataset planStatements(Relation relation, Location location) {
    Aggregate extremes = query.derive(relation, List.of(scan, key, bounds), this::createExtremes);
    Dataset range = predictRange(extremes).share();
    List<KeyFilter> predicted =
        createBounds(range.columns().getFirst(), range.columns().getLast(), range);
    var predicates = new KeyPredicates(builder, location);
    Dataset inside =
        builder.sourcePlanner.createStatement(
            predicates.insertFilters(relation, predicted),
            query.locator.listDivisibleScans(relation),
            location,
            predicates.listFragmentInputs(),
            builder.estimator.estimateRows(relation, createBounds(key, key, source)),
            Fingerprints.mix(query.getKey(relation, "predicted"), source.getLogicalKey()));

    // Each key is compared with each range, so equal ranges are merged here too.
    boolean isMerged = range.countParts() > 1;
    Dataset merged =
        isMerged
            ? dataflow
                .reviseEstimate(
                    KeyRanges.mergeRanges(
                        builder,
                        range,
                        extremes.calls(),
                        List.copyOf(source.getNodeShares().keySet())),
                    each ->
                        each.withRowCount(
                            source.getEstimate().isPartitionedByRange(List.of(key))
                                ? range.countParts()
                                : 1))
                .share()
            : range;
    Scalar isInside =
        Scalars.conjoin(
            createBounds(merged.columns().getFirst(), merged.columns().getLast(), merged).stream()
                .map(bound -> new Comparison(bound.comparator(), key, bound.key()))
                .toList());
    double missedKeyCount =
        MISSED_KEYS_PER_PARTITION * source.countParts()
            + MISSED_FRACTION_PER_DISORDER * (1 - getMinCorrelation()) * source.rowCount();
    Dataset missedKeys =
        dataflow.reviseEstimate(
            dataflow.evaluate(
                new Join(
                    JoinKind.ANTI,
                    Dataflow.createPlaceholder(source),
                    Dataflow.createPlaceholder(merged),
                    isInside),
                List.of(
                    new Dataflow.Read(source, Routing.SAME_NODE),
                    new Dataflow.Read(merged, isMerged ? Routing.SAME_NODE : Routing.ALL)),
                source.listNodePlacements(),
                false),
            each -> each.withRowCount(missedKeyCount));
    Dataset outside =
        builder.sourcePlanner.createStatement(
            relation,
            location,
            List.of(new KeyFilter(filter.target(), Comparator.EQUAL, key, missedKeys, false)));
    return dataflow.createDataset(
        List.of(inside.getFragments().getFirst(), outside.getFragments().getFirst()),
        inside.getEstimate(),
        Dataset.Properties.NONE);
  }

  /**
   * Returns ranges around the keys of each partition's first and last row. Each is in a stage of
   * its own, so a key filter keeps them apart.
   */
  private Dataset predictRange(Aggregate extremes) {
    Location location = query.locator.findLocation(scan).orElseThrow();
    Dataset ends =
        builder.sourcePlanner.createStatement(
            extremes.input(),
            location,
            List.of(),
            builder.estimator.createEstimate(extremes.input(), 2.0 * location.sources().size()),
            query.getKey(extremes, "statement"));
    return KeyPredicates.computeExtremes(dataflow, ends, extremes.calls());
  }

  private Aggregate createExtremes() {
    // PostgreSQL ignores the order of a column that equals a constant, and returns one row twice.
    List<Scalar> inequalities =
        bounds.stream()
            .flatMap(bound ->
                bound instanceof Comparison(var comparator, var column, var value)
                        && comparator == Comparator.EQUAL
                    ? Stream.of(Comparator.GREATER_OR_EQUAL, Comparator.LESS_OR_EQUAL)
                        .<Scalar>map(each -> new Comparison(each, column, value))
                    : Stream.of(bound))
            .toList();
    List<Relation> ends =
        Stream.of(false, true)
            .map(isLast ->
                new Limit(
                    Relations.filter(scan, inequalities),
                    List.of(new SortKey(orderColumn, isLast, isLast)),
                    Limit.NO_OFFSET,
                    Constant.ofBigint(1),
                    false))
            .map(row ->
                Relations.copyWithNewVariables(
                    Relations.project(row, List.of(key)), query.allocator))
            .toList();
    Variable end = query.allocator.createVariable(key.type());
    return new Aggregate(
        new SetOperation(SetOperator.UNION_ALL, ends, List.of(end)),
        List.of(),
        List.of(),
        Stream.of("min", "max")
            .map(name ->
                AggregateCall.of(
                    query.allocator.createVariable(key.type()),
                    Routine.ofFunction(name, key.type().name()),
                    end))
            .toList());
  }

  private List<KeyFilter> createBounds(Variable lower, Variable upper, Dataset rows) {
    return List.of(
        new KeyFilter(filter.target(), Comparator.GREATER_OR_EQUAL, lower, rows, false),
        new KeyFilter(filter.target(), Comparator.LESS_OR_EQUAL, upper, rows, false));
  }

  /**
   * Key filters on such a column always reach the scan, which makes the two statements disjoint.
   */
  private static boolean isScannedInteger(Relation relation, Scalar column) {
    Relation rows = skipProjections(relation);
    return (rows instanceof Filter filter ? filter.input() : rows) instanceof Scan scan
        && scan.columns().contains(column)
        && Types.isInteger(column.type())
        && Determinism.isDeterministic(relation)
        && !Relations.hasSubquery(rows);
  }

  /** Skips projections that only select columns. */
  private static Relation skipProjections(Relation relation) {
    return relation instanceof Project project
            && project.assignments().stream().allMatch(each -> each.value().equals(each.variable()))
        ? skipProjections(project.input())
        : relation;
  }

  static boolean isInStorageOrder(Dataset rows, Variable column) {
    return getCorrelation(rows, column) >= MIN_CORRELATION;
  }

  private double countOrderValues() {
    ColumnStatistics statistics = source.getEstimate().findColumnStatistics(orderColumn);
    return statistics == null ? 0 : statistics.distinctCount();
  }

  private double getMinCorrelation() {
    return Math.min(getCorrelation(source, orderColumn), getCorrelation(source, key));
  }

  private static double getCorrelation(Dataset rows, Variable column) {
    ColumnStatistics statistics = rows.getEstimate().findColumnStatistics(column);
    return statistics == null ? 0 : Math.abs(statistics.correlation());
  }
}

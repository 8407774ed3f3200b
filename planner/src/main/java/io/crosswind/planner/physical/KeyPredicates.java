package io.crosswind.planner.physical;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.FallibleVariables;
import io.crosswind.planner.algebra.InputArrays;
import io.crosswind.planner.algebra.Leakproofness;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dialect.Dialect.ParameterUse;
import io.crosswind.planner.locality.Location;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.transfer.CompositeKey;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import io.crosswind.planner.transfer.KeySource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes key filters into one statement, as conditions on its scans, and collects their inputs. */
final class KeyPredicates {
  /** More keys than this are joined if PostgreSQL would not hash their array. */
  private static final double MAX_UNHASHED_KEY_COUNT = 30;

  /** A dataset with more stages supplies one range for each node instead of for each stage. */
  static final int MAX_RANGE_COUNT = 32;

  private static final Set<String> TYPES_WITH_EXTREMES =
      Set.of(
          "numeric",
          "date",
          "interval",
          "timestamp with time zone",
          "timestamp without time zone",
          "real",
          "double precision");

  private final PlanBuilder builder;
  private final Dataflow dataflow;

  /** Where the statement runs. */
  private final Location location;

  private final List<FragmentInput> fragmentInputs = new ArrayList<>();
  private boolean hasCorrelatedJoin;

  KeyPredicates(PlanBuilder builder, Location location) {
    this.builder = builder;
    this.location = location;

    dataflow = builder.dataflow;
  }

  static boolean hasExtremes(ValueType type) {
    return Types.isInteger(type) || TYPES_WITH_EXTREMES.contains(Types.getBaseName(type));
  }

  /** Returns one row for each stage of {@code source}, or for each node if there are many. */
  static Dataset computeExtremes(Dataflow dataflow, Dataset source, List<AggregateCall> calls) {
    Dataset copy =
        dataflow.openCopy(
            source, source.countParts() > MAX_RANGE_COUNT ? Routing.SAME_NODE : Routing.SAME_INDEX);
    return dataflow.applyAtNodes(
        copy, new Aggregate(Dataflow.createPlaceholder(copy), List.of(), List.of(), calls));
  }

  /** Returns whether PostgreSQL cannot use a join's keys at the scans of {@code relation}. */
  static boolean blocksJoinKeys(Relation relation) {
    return Relations.contains(
        relation,
        each -> Relations.isBarrier(each) || !KeyFilterPushdown.listGroupKeys(each).isEmpty());
  }

  /** A partition column keeps its own array, which selects the partitions. */
  static List<CompositeKey> listCompositeKeys(
      LogicalQuery query, Location location, List<KeyFilter> filters) {
    return CompositeKey.listKeys(
        filters,
        filter ->
            !location.partitionKeys().containsAll(filter.listTargetVariables())
                && query.canSendValues(filter.key().type(), ParameterUse.ROWS, location.sources()));
  }

  List<FragmentInput> listFragmentInputs() {
    return fragmentInputs;
  }

  boolean hasCorrelatedJoin() {
    return hasCorrelatedJoin;
  }

  Relation insertFilters(Relation relation, List<KeyFilter> filters) {
    if (relation instanceof Scan || (relation instanceof Filter(Scan _, var _))) {
      return filters.isEmpty() ? relation : filterScan(relation, filters);
    }
    Relation lateral =
        relation instanceof Join join && builder.query.canCorrelate(location.sources())
            ? correlateJoin(join, filters)
            : null;
    if (lateral != null) {
      return lateral;
    }
    int[] inputIndex = {0};
    return Relations.mapInputs(
        relation,
        input ->
            insertFilters(
                input, KeyFilterPushdown.pushFilters(relation, inputIndex[0]++, filters)));
  }

  /**
   * PostgreSQL moves no join key below an aggregate, window or barrier. Returns the join with that
   * input evaluated for each row of the other, or null if that is not cheaper.
   */
  private @Nullable Relation correlateJoin(Join join, List<KeyFilter> filters) {
    JoinGraph graph = JoinGraph.ofPair(join);
    for (int index : JoinGraph.isReorderable(join) ? List.of(1, 0) : List.of(1)) {
      Relation inner = graph.members().get(index);
      Relation outer = graph.members().get(1 - index);
      if (!graph.isReducible(index) || !blocksJoinKeys(inner) || Relations.isVolatile(inner)) {
        continue;
      }
      List<KeyFilter> outerFilters = graph.listDirectFilters(1 - index, filters);
      Estimate outerRows = builder.estimator.estimateRows(outer, outerFilters);
      List<KeyFilter> keys = graph.deriveFilters(index, outerRows, true);
      keys.removeIf(each ->
          !each.isEquality()
              || each.keepsNulls()
              || !builder.query.canEvaluateEarly(each.target()));
      if (Relations.contains(inner, Relations::isBarrier)) {
        // Unlike a dataset's keys, these are evaluated where their filter is.
        Set<Variable> leakproofVariables = FallibleVariables.listLeakproofVariables(outer);
        keys.removeIf(each ->
            !Leakproofness.isLeakproof(each.key())
                || !leakproofVariables.containsAll(Scalars.listVariables(each.key())));
      }
      if (keys.isEmpty()) {
        continue;
      }
      double repetitionCount =
          outerRows.rowCount() / outerRows.countGroups(Lists.transform(keys, KeyFilter::key), 1);
      double seconds = builder.estimator.estimateRows(inner, keys).cost().getSeconds();
      List<KeyFilter> innerFilters = graph.listDirectFilters(index, filters);
      Cost whole = builder.estimator.estimateRows(inner, innerFilters).cost();
      if (builder.estimator.estimateRows(inner, keys).cost().reads().stream()
              .noneMatch(Cost.TableRead::isFullScan)
          && 2 * seconds * repetitionCount < whole.getSeconds()) {
        hasCorrelatedJoin = true;
        var lateral =
            new Join(
                join.kind(),
                insertFilters(outer, outerFilters),
                insertFilters(inner, keys),
                join.condition());
        return index == 1 ? lateral : Relations.project(lateral, join.columns());
      }
    }
    return null;
  }

  private Relation filterScan(Relation scan, List<KeyFilter> filters) {
    List<Scalar> conjuncts = new ArrayList<>();
    List<Join> semiJoins = new ArrayList<>();
    Map<KeySource, List<KeyFilter>> filtersBySource = new LinkedHashMap<>();
    for (KeyFilter filter : filters) {
      var comparison = new Comparison(filter.comparator(), filter.target(), filter.key());
      if (!(filter.source() instanceof Dataset)) {
        conjuncts.add(comparison);
      } else if (builder.query.canEvaluateEarly(filter.target())) {
        filtersBySource.computeIfAbsent(filter.source(), _ -> new ArrayList<>()).add(filter);
      }
    }
    filtersBySource.forEach((source, own) -> {
      List<KeyFilter> bounds = own.stream().filter(each -> !each.isEquality()).toList();
      if (!bounds.isEmpty()) {
        conjuncts.add(createRangePredicate((Dataset) source, bounds));
      }
      List<KeyFilter> keys = new ArrayList<>(own.stream().filter(KeyFilter::isEquality).toList());
      List<KeyFilter> joined =
          listCompositeKeys(builder.query, location, keys).stream()
              .map(CompositeKey::filters)
              .findFirst()
              .orElseGet(() -> keys.stream().filter(each -> needsJoin(scan, each)).toList());
      if (!joined.isEmpty()) {
        keys.removeAll(joined);
        semiJoins.add(createSemiJoin(scan, (Dataset) source, joined));
      }
      keys.forEach(each -> conjuncts.add(createArrayPredicate((Dataset) source, each)));
    });
    // PostgreSQL keeps the order of conditions that it thinks equally costly, whatever a function
    // costs.
    Relation filtered =
        scan instanceof Filter(var table, var condition)
            ? Relations.filter(Relations.filter(table, conjuncts), Scalars.listConjuncts(condition))
            : Relations.filter(scan, conjuncts);
    for (Join join : semiJoins) {
      filtered = new Join(JoinKind.SEMI, filtered, join.right(), join.condition());
    }
    return filtered;
  }

  /** PostgreSQL compares each scanned row with every element of an array of another type. */
  private boolean needsJoin(Relation scan, KeyFilter filter) {
    return !filter.keepsNulls()
        && !Types.hasSameBase(chooseElementType(filter), filter.target().type())
        && !Types.isString(filter.target().type())
        && filter.source().countValues(filter.key()).distinctCount() > MAX_UNHASHED_KEY_COUNT
        && builder.query.canSendValues(filter.key().type(), ParameterUse.ROWS, location.sources())
        && builder.estimator.estimateRows(scan, List.of(filter)).cost().reads().stream()
            .anyMatch(Cost.TableRead::isFullScan);
  }

  /** The text of an integer is also that of any wider one. */
  private static ValueType chooseElementType(KeyFilter filter) {
    ValueType targetType = filter.target().type();
    return Types.isWiderInteger(targetType, filter.key().type())
        ? targetType
        : Types.removeModifier(filter.key().type());
  }

  private Scalar createArrayPredicate(Dataset source, KeyFilter filter) {
    FragmentInput fragmentInput = addKeyInput(source, List.of(filter));
    var keys = new InputArray(fragmentInput.id(), 0, Types.arrayOf(chooseElementType(filter)));
    Scalar match = new ArrayComparison(Comparator.EQUAL, true, filter.target(), keys);
    if (!filter.keepsNulls()) {
      return match;
    }
    return new Or(
        List.of(match, new NullTest(filter.target(), true), InputArrays.createNullSearch(keys)));
  }

  private Join createSemiJoin(Relation scan, Dataset source, List<KeyFilter> filters) {
    FragmentInput fragmentInput = addKeyInput(source, filters);
    List<Variable> keys =
        fragmentInput.columns().stream()
            .map(each -> builder.query.allocator.createVariable(each.type()))
            .toList();
    return new Join(
        JoinKind.SEMI,
        scan,
        new Relation.Input(fragmentInput.id(), keys),
        Scalars.conjoin(
            IntStream.range(0, keys.size())
                .mapToObj(index ->
                    new Comparison(Comparator.EQUAL, filters.get(index).target(), keys.get(index)))
                .toList()));
  }

  /**
   * Each stage of {@code source} supplies one range, and each gateway merges those that overlap.
   * The source folds the subscripts when it plans, so it sees constant bounds, and drops the ranges
   * past the arrays' end.
   */
  private Scalar createRangePredicate(Dataset source, List<KeyFilter> bounds) {
    List<AggregateCall> calls = new ArrayList<>();
    for (KeyFilter bound : bounds) {
      boolean isUpper =
          bound.comparator() == Comparator.LESS || bound.comparator() == Comparator.LESS_OR_EQUAL;
      calls.add(KeyRanges.createExtremum(builder.query.allocator, bound.key(), isUpper));
    }
    Dataset extremes = computeExtremes(dataflow, source, calls);
    FragmentInput fragmentInput;
    if (extremes.countParts() > 1 && KeyRanges.canMerge(calls)) {
      Dataset merged =
          KeyRanges.mergeRanges(
              builder, extremes, calls, builder.sourcePlanner.listGateways(location));
      fragmentInput = dataflow.createKeyInput(merged, merged.columns(), Routing.SAME_NODE);
    } else {
      fragmentInput = dataflow.createKeyInput(extremes, extremes.columns());
    }
    fragmentInputs.add(fragmentInput);
    List<Scalar> ranges = new ArrayList<>();
    for (int subscript = 1; subscript <= extremes.countParts(); subscript++) {
      List<Scalar> comparisons = new ArrayList<>();
      for (int index = 0; index < bounds.size(); index++) {
        ValueType type = calls.get(index).variable().type();
        Scalar value =
            InputArrays.createElement(
                new InputArray(fragmentInput.id(), index, Types.arrayOf(type)), subscript);
        comparisons.add(
            new Comparison(bounds.get(index).comparator(), bounds.get(index).target(), value));
      }
      ranges.add(Scalars.conjoin(comparisons));
    }
    return Scalars.disjoin(ranges);
  }

  /** A node beside the producer computes the keys that are not columns. */
  private FragmentInput addKeyInput(Dataset source, List<KeyFilter> filters) {
    List<Variable> keys = new ArrayList<>();
    List<Assignment> assignments = new ArrayList<>();
    for (KeyFilter filter : filters) {
      Variable key =
          filter.key() instanceof Variable variable && !keys.contains(variable)
              ? variable
              : builder.query.allocator.createVariable(filter.key().type());
      keys.add(key);
      assignments.add(new Assignment(key, filter.key()));
    }
    Dataset producer = source;
    if (!source.columns().containsAll(keys)) {
      Dataset copy = dataflow.openCopy(source, Routing.SAME_NODE);
      producer =
          dataflow.applyAtNodes(
              copy, new Project(Dataflow.createPlaceholder(copy), assignments, false));
    }
    FragmentInput fragmentInput = dataflow.createKeyInput(producer, keys);
    fragmentInputs.add(fragmentInput);
    return fragmentInput;
  }
}

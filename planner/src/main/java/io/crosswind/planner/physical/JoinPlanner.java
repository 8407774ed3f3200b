package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cardinality.OperatorEstimator;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the members of a join. It always fetches the cheapest member next, given the keys of those
 * before it, and joins it with each group of earlier members that it has a condition with.
 */
final class JoinPlanner {
  /** Older inputs of a long chain are rarely the best source of keys. */
  private static final int MAX_ORIGIN_COUNT = 6;

  private static final double MAX_EXPANSION_FACTOR = 2;

  /** A join with fewer rows is made at once, however much it multiplies them. */
  private static final double MAX_EAGER_ROW_COUNT = 2_000;

  /** A member is selective if it keeps less than this fraction of its largest table. */
  private static final double MAX_SELECTIVE_FRACTION = 0.2;

  /**
   * Favors selective members: one that is fetched whole reduces no other, and may yet be reduced.
   */
  private static final double SELECTIVE_COST_FACTOR = 0.02;

  /** A member with more than this fraction of a join's rows is not expected to move to them. */
  private static final double MAX_MOVED_FRACTION = 0.1;

  /** A domain join that is this much slower than key filters scans a table for each value. */
  private static final double MAX_DOMAIN_EXCESS_SECONDS = 10;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Join join;
  private final Demand demand;
  private final JoinGraph graph;
  private final JoinPlacer placer;

  /** The {@link Demand#distinctColumns} of the join, if they also hold for its members. */
  private final @Nullable Set<Variable> distinctColumns;

  /** The members that have been fetched, by index. */
  private final Map<Integer, Dataset> planned = new HashMap<>();

  /** The joins of the members so far. */
  private final List<Dataset> components = new ArrayList<>();

  /**
   * The equalities that join the results of domain joins to their outer rows, and those that
   * replace conjuncts whose columns a {@link DistinctJoin} has dropped.
   */
  private final List<Scalar> derivedConditions = new ArrayList<>();

  /** The variables that the joins so far have made equal, as a disjoint-set forest. */
  private final Map<Variable, Variable> equalVariables = new HashMap<>();

  /** How to fetch a member: by key filters, or else by a join with the values of {@code outer}. */
  private record Access(
      double filteredSeconds, double domainSeconds, @Nullable Dataset outer, boolean isSelective) {
    double getSeconds() {
      return Math.min(filteredSeconds, domainSeconds);
    }
  }

  JoinPlanner(PlanBuilder builder, Join join, Demand demand) {
    this.builder = builder;
    this.join = join;
    this.demand = demand;
    query = builder.query;
    placer = new JoinPlacer(builder, List.of());
    distinctColumns = DuplicateRemover.isRepeatable(join) ? demand.distinctColumns() : null;
    graph =
        query.derive(
            join,
            JoinGraph.class,
            () ->
                JoinGraph.isReorderable(join)
                    ? JoinGraph.ofInnerJoins(join, query.localityRewriter::isCluster)
                    : JoinGraph.ofPair(join));
  }

  Dataset planJoin() {
    int memberCount = graph.members().size();
    boolean isReorderable = JoinGraph.isReorderable(join);
    for (int step = 0; step < memberCount; step++) {
      Map<Integer, Access> accesses = new HashMap<>();
      double[] costs = new double[memberCount];
      for (int index = 0; index < memberCount; index++) {
        costs[index] = Chooser.INVALID;
        if (!planned.containsKey(index) && (index == step || graph.isReducible(0))) {
          accesses.put(index, findAccess(index));
          costs[index] =
              accesses.get(index).getSeconds()
                  * (accesses.get(index).isSelective() ? SELECTIVE_COST_FACTOR : 1);
        }
      }
      int index = builder.choose(query.getKey(join, "order") + step, costs);
      Access access = requireNonNull(accesses.get(index));
      Dataset member = planMember(index, access);
      planned.put(index, member);
      accesses.remove(index);
      boolean isLargest =
          accesses.values().stream().allMatch(each -> each.getSeconds() < access.getSeconds());
      components.add(member);
      if (isReorderable) {
        joinComponents(step, isLargest ? demand.outputFraction() : 1);
      }
    }
    if (!isReorderable) {
      derivedConditions.addAll(graph.conjuncts());
      return placer.placeJoin(
          query.getKey(join, "placement"),
          join.kind(),
          requireNonNull(planned.get(0)),
          requireNonNull(planned.get(1)),
          derivedConditions,
          demand.outputFraction());
    }
    Dataset result = components.getFirst();

    List<Scalar> local = graph.listLocalConjuncts();
    return local.isEmpty()
        ? result
        : builder.applyRowwise(result, new Filter(join, Scalars.conjoin(local)));
  }

  private Access findAccess(int index) {
    Relation member = getMember(index);
    Estimate filtered = builder.estimator.estimateRows(member, listFilters(index, 0));
    double filteredSeconds =
        filtered.estimateFetchSeconds()
            * builder.observations.getRemainingFraction(query.getKey(member, "statement"));
    double maxSelectiveRowCount =
        MAX_SELECTIVE_FRACTION
            * query.derive(member, "size", () -> builder.estimator.countLargestTable(member));
    Access best =
        new Access(
            filteredSeconds,
            Chooser.INVALID,
            null,
            filtered.rowCount() <= maxSelectiveRowCount
                && (filtered.cost().reads().stream().noneMatch(Cost.TableRead::isFullScan)
                    || !Relations.contains(member, Aggregate.class::isInstance)));

    for (Dataset outer : graph.isReducible(index) ? components : List.<Dataset>of()) {
      double seconds =
          findCorrelatedMember(index, outer)
              .map(correlated -> new DomainJoin(builder, correlated, outer).estimateSeconds())
              .orElse(Chooser.INVALID);
      if (seconds < best.domainSeconds() && seconds < filteredSeconds + MAX_DOMAIN_EXCESS_SECONDS) {
        best =
            new Access(
                filteredSeconds,
                seconds,
                outer,
                best.isSelective() || seconds < MAX_SELECTIVE_FRACTION * filteredSeconds);
      }
    }
    return best;
  }

  private Dataset planMember(int index, Access access) {
    Relation member = getMember(index);
    Dataset outer = access.outer();
    long key = query.getKey(member, "access");
    if (outer != null
        && builder.choose(key, access.filteredSeconds(), access.domainSeconds()) == 1) {
      var domainJoin =
          new DomainJoin(builder, findCorrelatedMember(index, outer).orElseThrow(), outer);
      Dataset dataset = domainJoin.planJoin();
      derivedConditions.addAll(domainJoin.listConditions());
      return dataset;
    }
    boolean isExistenceTest = isExistenceTest(index);
    Set<Variable> usedColumns =
        isExistenceTest || distinctColumns == null
            ? null
            : DuplicateRemover.addVariables(distinctColumns, graph.conjuncts());
    Dataset dataset =
        builder.planRelation(
            member,
            new Demand(
                listFilters(index, MAX_ORIGIN_COUNT),
                index == 0 && !JoinGraph.isReorderable(join) ? demand.outputFraction() : 1,
                usedColumns));
    if (usedColumns != null) {
      return new DuplicateRemover(builder)
          .removeDuplicates(query.getKey(member, "duplicates"), dataset, usedColumns);
    }
    return isExistenceTest ? builder.groupPlanner.removeDuplicatesIfMany(member, dataset) : dataset;
  }

  /** Returns the conditions on the components and on the members that are not yet fetched. */
  private List<Scalar> listPendingConditions() {
    Set<Variable> otherColumns = new HashSet<>();
    components.forEach(each -> otherColumns.addAll(each.columns()));
    IntStream.range(0, graph.members().size())
        .filter(index -> !planned.containsKey(index))
        .forEach(index -> otherColumns.addAll(graph.members().get(index).columns()));
    List<Scalar> pending = new ArrayList<>(graph.conjuncts());
    pending.addAll(derivedConditions);
    pending.removeIf(each -> Collections.disjoint(Scalars.listVariables(each), otherColumns));
    return pending;
  }

  /** A semi or anti join without columns of its right side needs only one row of it. */
  private Relation getMember(int index) {
    Relation member = graph.members().get(index);
    return isExistenceTest(index)
            && Collections.disjoint(Scalars.listVariables(join.condition()), member.columns())
        ? query.derive(member, "first", () -> RowGoalPlanner.takeFirstRow(member))
        : member;
  }

  private boolean isExistenceTest(int index) {
    return index == 1 && (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI);
  }

  /**
   * Returns a local member filtered by its conditions with {@code outer}, if key filters cannot
   * express them, or if one match for each outer row suffices.
   */
  private Optional<Relation> findCorrelatedMember(int index, Dataset outer) {
    Relation member = graph.members().get(index);
    if ((index == 0 && join.kind() != JoinKind.INNER)
        || !query.locator.isLocal(member)
        || !Determinism.isDeterministic(member)) {
      return Optional.empty();
    }
    List<Scalar> conditions = graph.listConditions(outer.columns(), member.columns());
    boolean hasEquality =
        graph.deriveFilters(index, outer, true).stream().anyMatch(KeyFilter::isEquality);
    boolean needsOneRow = isExistenceTest(index) && conditions.size() == graph.conjuncts().size();
    if (conditions.isEmpty() || (hasEquality && !needsOneRow)) {
      return Optional.empty();
    }
    return Optional.of(
        query.derive(
            member,
            conditions,
            () -> {
              Relation filtered = query.normalize(Relations.filter(member, conditions));
              return needsOneRow ? RowGoalPlanner.takeFirstRow(filtered) : filtered;
            }));
  }

  private List<KeyFilter> listFilters(int index, int originCount) {
    List<KeyFilter> filters = graph.listInheritedFilters(index, demand.filters());
    for (Dataset component : graph.isReducible(index) ? components : List.<Dataset>of()) {
      List<KeyFilter> direct = graph.deriveFilters(index, component, true);
      filters.addAll(direct);
      for (KeyFilter filter : originCount > 0 ? direct : List.<KeyFilter>of()) {
        builder
            .lineage
            .listEarlierFilters(filter, component)
            .limit(originCount)
            .forEach(filters::add);
      }
    }

    return filters;
  }

  /**
   * Joins the pair with the smallest result, repeatedly. A product, or a join that multiplies its
   * rows, waits until all members are there, since a later one may offer a better way.
   */
  private void joinComponents(int step, double outputFraction) {
    boolean isLast = step == graph.members().size() - 1;
    while (components.size() > 1) {
      int count = components.size();
      // Option 0 is to wait, and any other is a pair's first index times count plus its second.
      double[] costs = new double[count * count];
      Arrays.fill(costs, Chooser.INVALID);
      costs[0] = isLast ? Chooser.INVALID : Chooser.UNCOSTED;
      for (int first = 0; first < count; first++) {
        for (int second = first + 1; second < count; second++) {
          costs[first * count + second] =
              estimateJoinSeconds(components.get(first), components.get(second), isLast);
        }
      }
      long key = Fingerprints.mix(query.getKey(join, "pair") + step, count);
      int pair = builder.choose(key, costs);
      if (pair == 0) {
        return;
      }
      Dataset second = components.remove(pair % count);
      Dataset first = components.remove(pair / count);
      components.add(
          joinPair(
              key + 1,
              first,
              second,
              areOthersSmall(Math.max(first.rowCount(), second.rowCount())) ? outputFraction : 1));
    }
  }

  /** {@code first} and {@code second} are no longer among the components. */
  private Dataset joinPair(long key, Dataset first, Dataset second, double outputFraction) {
    List<Scalar> conditions = removeImpliedEqualities(listConditions(first, second));
    if (distinctColumns == null) {
      return placer.placeJoin(key, JoinKind.INNER, first, second, conditions, outputFraction);
    }
    var join =
        new DistinctJoin(
            builder,
            DuplicateRemover.addVariables(distinctColumns, graph.listLocalConjuncts()),
            conditions,
            listPendingConditions());
    boolean isComplete = components.isEmpty() && planned.size() == graph.members().size();
    return join.placeJoin(key, first, second, outputFraction, isComplete, derivedConditions::add);
  }

  /**
   * A partial step follows a join where it runs only if the remaining members can move there too.
   */
  private boolean areOthersSmall(double rowCount) {
    return components.stream().allMatch(each -> each.rowCount() < MAX_MOVED_FRACTION * rowCount);
  }

  /**
   * Drops each equality that follows from the others and from earlier joins, which keeps keys
   * narrow.
   */
  private List<Scalar> removeImpliedEqualities(List<Scalar> conditions) {
    List<Scalar> kept = new ArrayList<>();
    for (Scalar condition : conditions) {
      if (condition instanceof Comparison(_, Variable left, Variable right)
          && JoinGraph.isTransitiveEquality(condition)
          && right.type().collation() == null
          && left.type().collation() == null) {
        Variable leftClass = findEqualityClass(left);
        Variable rightClass = findEqualityClass(right);
        if (leftClass.equals(rightClass)) {
          continue;
        }
        equalVariables.put(leftClass, rightClass);
      }
      kept.add(condition);
    }
    return kept;
  }

  private Variable findEqualityClass(Variable variable) {
    Variable parent = equalVariables.get(variable);
    return parent == null ? variable : findEqualityClass(parent);
  }

  private double estimateJoinSeconds(Dataset left, Dataset right, boolean isLast) {
    List<Scalar> conditions = listConditions(left, right);
    if (conditions.isEmpty()) {
      // Any join comes before a product, and a smaller product before a larger one.
      return isLast ? Chooser.UNCOSTED * (1 + left.rowCount() * right.rowCount()) : Chooser.INVALID;
    }
    double rowCount =
        OperatorEstimator.estimateJoin(
                JoinKind.INNER,
                left.getEstimate(),
                right.getEstimate(),
                Scalars.conjoin(conditions))
            .rowCount();
    return isLast
            || rowCount
                <= Math.max(
                    MAX_EAGER_ROW_COUNT,
                    MAX_EXPANSION_FACTOR * Math.max(left.rowCount(), right.rowCount()))
        ? WorkFormulas.estimateOutputSeconds(rowCount, 1)
        : Chooser.INVALID;
  }

  private List<Scalar> listConditions(Dataset left, Dataset right) {
    List<Scalar> conditions = graph.listConditions(left.columns(), right.columns());
    for (Scalar condition : derivedConditions) {
      Set<Variable> variables = Scalars.listVariables(condition);
      if (!Collections.disjoint(variables, left.columns())
          && !Collections.disjoint(variables, right.columns())) {
        conditions.add(condition);
      }
    }
    return conditions;
  }
}

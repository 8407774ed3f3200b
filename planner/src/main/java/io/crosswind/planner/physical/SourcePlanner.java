package io.crosswind.planner.physical;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.Orderings;
import io.crosswind.planner.dataflow.PartitionSelection;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.dataflow.Timeline;
import io.crosswind.planner.dialect.Dialect.ParameterUse;
import io.crosswind.planner.locality.Location;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a subtree that the sources evaluate, and chooses the key filters that it waits for. */
final class SourcePlanner {
  private static final int MAX_REDUCTION_COUNT = 3;

  /**
   * The wait that is accepted to halve a statement's work. A table that is read whole costs more as
   * it grows, and is exposed to every slowdown; see journal/optimizer.md.
   */
  private static final double SECONDS_PER_HALVING = 0.06;

  /**
   * For a small table, that wait is at most this many times the work of reading it whole. The wait
   * for fewer keys than the earliest ones is at most this many times the work that they save.
   */
  private static final double MAX_WAIT_RATIO = 3;

  /** A statement with this fraction of the work behind its keys adds nothing to that exposure. */
  private static final double NEGLIGIBLE_WORK_FRACTION = 0.02;

  /** A reduction that leaves more than this fraction of the rows and of the work is not costed. */
  private static final double MAX_REMAINING_FRACTION = 0.8;

  /** From this many keys on, their range is an alternative to the keys themselves. */
  private static final double MIN_RANGE_KEY_COUNT = 2_000;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;
  private final Map<String, Site.Server> servers;

  SourcePlanner(PlanBuilder builder, Map<String, Site.Server> servers) {
    this.builder = builder;
    this.servers = servers;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  /** Adds one reduction at a time, as long as that improves the statement's score. */
  Dataset planStatement(Relation relation, List<KeyFilter> filters) {
    Location location = query.locator.findLocation(relation).orElseThrow();
    int firstSequenceNumber = dataflow.getNextSequenceNumber();
    List<List<KeyFilter>> reductions = listReductions(filters, location);
    Timeline timeline = dataflow.getTimeline();
    // The rows are of no use before the keys' own rows arrive, whether or not they wait for them.
    ToDoubleFunction<List<KeyFilter>> arrivalSeconds =
        each -> timeline.predictDeliverySeconds((Dataset) each.getFirst().source());
    List<KeyFilter> earliest =
        reductions.stream().min(comparingDouble(arrivalSeconds)).orElse(null);
    double horizonSeconds = earliest == null ? 0 : arrivalSeconds.applyAsDouble(earliest);
    double negligibleSeconds = computeNegligibleWork(reductions);

    double secondsPerHalving =
        Math.min(
            SECONDS_PER_HALVING,
            MAX_WAIT_RATIO * builder.estimator.estimateRows(relation).estimateFetchSeconds());
    DoubleUnaryOperator exposure =
        workSeconds -> secondsPerHalving * DoubleMath.log2(1 + workSeconds / negligibleSeconds);
    Map<List<KeyFilter>, Dataset> statements = new HashMap<>();
    Function<List<KeyFilter>, Dataset> statementCache =
        each -> statements.computeIfAbsent(each, _ -> createStatement(relation, location, each));
    double earliestWorkSeconds =
        earliest == null || reductions.size() == 1
            ? 0
            : timeline
                .predictDelivery(statementCache.apply(earliest), 1, firstSequenceNumber)
                .workSeconds();
    ToDoubleFunction<Dataset> scorer =
        dataset -> {
          Timeline.Delivery delivery = timeline.predictDelivery(dataset, 1, firstSequenceNumber);
          double savedSeconds =
              PartitionSelection.predictSavedSeconds(
                  dataset, query.request.catalog(), builder.costModel);
          return Math.max(0, delivery.seconds() - savedSeconds - horizonSeconds)
              + Timeline.WORK_WEIGHT * delivery.workSeconds()
              + Math.max(
                  exposure.applyAsDouble(delivery.workSeconds()),
                  exposure.applyAsDouble(earliestWorkSeconds)
                      - MAX_WAIT_RATIO * Math.abs(earliestWorkSeconds - delivery.workSeconds()));
        };

    List<KeyFilter> applied = new ArrayList<>();
    Dataset best = createStatement(relation, location, List.of());

    for (int round = 0; round < MAX_REDUCTION_COUNT && !reductions.isEmpty(); round++) {
      Dataset current = best;
      Estimate currentEstimate = builder.estimator.estimateRows(relation, applied);
      var estimates = new IdentityHashMap<List<KeyFilter>, Estimate>();
      Function<List<KeyFilter>, Estimate> estimateCache =
          reduction ->
              estimates.computeIfAbsent(
                  reduction,
                  _ ->
                      builder.estimator.estimateRows(
                          relation, concatenateFilters(applied, reduction)));
      List<Supplier<@Nullable Dataset>> options = new ArrayList<>(List.of(() -> current));
      Map<Dataset, List<KeyFilter>> reductionsByOption = new HashMap<>();
      for (List<KeyFilter> reduction : reductions) {
        options.add(() -> {
          Dataset dataset = statementCache.apply(concatenateFilters(applied, reduction));
          reductionsByOption.put(dataset, reduction);
          return dataset;
        });
      }
      best =
          builder.chooseDataset(
              query.getKey(relation, "reduction") + round,
              options,
              index ->
                  location
                          .partitionKeys()
                          .containsAll(reductions.get(index - 1).getFirst().listTargetVariables())
                      || (isReduced(estimateCache.apply(reductions.get(index - 1)), currentEstimate)
                          && !isPartOfStrongerKey(
                              reductions.get(index - 1), reductions, estimateCache)),
              scorer);
      List<KeyFilter> chosen = reductionsByOption.get(best);
      if (chosen == null) {
        break;
      }
      applied.addAll(chosen);
      reductions.removeIf(other -> hasCommonTarget(other, chosen));
    }
    applied.forEach(filter -> ((Dataset) filter.source()).share());
    for (KeyFilter filter : filters) {
      Predicate<KeyFilter> isSameKey =
          each ->
              each.source().equals(filter.source())
                  && each.target().equals(filter.target())
                  && each.key().equals(filter.key());
      // A reduction that lost because it waits for its keys may still win with a predicted range.
      boolean isOnlyReduction =
          applied.isEmpty()
              ? reductions.stream().map(List::getFirst).anyMatch(isSameKey)
              : applied.stream().allMatch(isSameKey);
      KeyRangePrediction prediction =
          isOnlyReduction ? KeyRangePrediction.find(builder, relation, filter).orElse(null) : null;
      if (prediction != null) {
        Dataset reduced = best;
        Dataset chosen =
            builder.chooseDataset(
                query.getKey(relation, "prediction"),
                List.of(() -> reduced, () -> prediction.planStatements(relation, location)),
                _ -> filter.source().rowCount() >= MIN_RANGE_KEY_COUNT && prediction.isPromising(),
                scorer);
        if (!chosen.equals(reduced)) {
          ((Dataset) filter.source()).share();
        }
        return chosen;
      }
    }
    return best;
  }

  /** Creates a statement at the sources of {@code location}, without any key filter. */
  Dataset createStatement(
      Relation relation,
      Location location,
      List<FragmentInput> fragmentInputs,
      Estimate estimate,
      long logicalKey) {
    return createStatement(relation, List.of(), location, fragmentInputs, estimate, logicalKey);
  }

  /** Creates such a statement, which a gateway may divide by {@code divisibleScans}. */
  Dataset createStatement(
      Relation relation,
      List<Relation.Scan> divisibleScans,
      Location location,
      List<FragmentInput> fragmentInputs,
      Estimate estimate,
      long logicalKey) {
    return createDataset(
        new Task.Evaluation(Engine.SOURCE, relation, divisibleScans),
        fragmentInputs,
        location,
        estimate,
        Fingerprints.hashRelation(relation),
        logicalKey);
  }

  /** Returns the nodes through which a statement at {@code location} runs. */
  List<String> listGateways(Location location) {
    return location.sources().stream()
        .map(source -> requireNonNull(servers.get(source)).node())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the work below which a halving is worth no wait. */
  private double computeNegligibleWork(List<List<KeyFilter>> reductions) {
    double keySeconds =
        reductions.isEmpty()
            ? 0
            : dataflow
                .getTimeline()
                .predictDelivery((Dataset) reductions.getFirst().getFirst().source(), 1, 0)
                .workSeconds();
    return Math.max(WorkFormulas.STATEMENT_SECONDS, NEGLIGIBLE_WORK_FRACTION * keySeconds);
  }

  private static boolean isReduced(Estimate reduced, Estimate current) {
    return reduced.rowCount() < MAX_REMAINING_FRACTION * current.rowCount()
        || reduced.cost().getSeconds() < MAX_REMAINING_FRACTION * current.cost().getSeconds();
  }

  /**
   * One column of a composite key also passes the other tuples with its values, however many rows
   * those have, and rarely has an index of its own.
   */
  private static boolean isPartOfStrongerKey(
      List<KeyFilter> reduction,
      List<List<KeyFilter>> reductions,
      Function<List<KeyFilter>, Estimate> estimator) {
    return reductions.stream()
        .anyMatch(other ->
            other.size() > reduction.size()
                && other.containsAll(reduction)
                && isReduced(estimator.apply(other), estimator.apply(reduction)));
  }

  private static boolean hasCommonTarget(List<KeyFilter> first, List<KeyFilter> second) {
    return !Collections.disjoint(
        Lists.transform(first, KeyFilter::target), Lists.transform(second, KeyFilter::target));
  }

  /**
   * Returns each equality alone, each composite key, and the bounds that one dataset puts on one
   * target together.
   */
  private List<List<KeyFilter>> listReductions(List<KeyFilter> filters, Location location) {
    List<String> sources = location.sources();
    List<KeyFilter> equalities = new ArrayList<>();
    List<List<KeyFilter>> reductions = new ArrayList<>();
    Map<List<Object>, List<KeyFilter>> ranges = new LinkedHashMap<>();
    for (KeyFilter filter : filters) {
      if (!query.isEnabled(Rewrite.SEMI_JOIN_REDUCTION) || !canSend(filter, sources)) {
        continue;
      }
      boolean hasRange =
          query.allowsNodeStages()
              && KeyPredicates.hasExtremes(filter.key().type())
              && keepsKeyOrder(filter)
              && query.canSendValues(filter.key().type(), ParameterUse.BOUNDS, sources);
      ValueCounts keys = filter.source().countValues(filter.key());
      if (!filter.isEquality()) {
        if (hasRange) {
          ranges
              .computeIfAbsent(List.of(filter.source(), filter.target()), _ -> new ArrayList<>())
              .add(filter);
        }
        continue;
      }
      if (keys.distinctCount() * keys.widthBytes() < query.getMaxParameterBytes(sources)) {
        reductions.add(List.of(filter));
        equalities.add(filter);
      }
      if (hasRange && !filter.keepsNulls() && keys.distinctCount() >= MIN_RANGE_KEY_COUNT) {
        reductions.add(
            Stream.of(Comparator.GREATER_OR_EQUAL, Comparator.LESS_OR_EQUAL)
                .map(each ->
                    new KeyFilter(filter.target(), each, filter.key(), filter.source(), false))
                .toList());
      }
    }
    reductions.addAll(ranges.values());
    KeyPredicates.listCompositeKeys(query, location, equalities).stream()
        .filter(key -> key.countBytes() < query.getMaxParameterBytes(sources))
        .forEach(key -> reductions.add(key.filters()));
    return reductions;
  }

  /** Local times change their order as instants, in the hour that daylight saving time skips. */
  private static boolean keepsKeyOrder(KeyFilter filter) {
    return !(Types.hasSameBase(filter.key().type(), Types.TIMESTAMP)
        && Types.hasSameBase(filter.target().type(), Types.TIMESTAMPTZ));
  }

  private boolean canSend(KeyFilter filter, List<String> sources) {
    Scalar key = filter.key();
    var condition =
        new Comparison(filter.comparator(), filter.target(), new Variable(-1, key.type()));
    return (key instanceof Variable || (query.allowsNodeStages() && query.canEvaluateEarly(key)))
        && query.canEvaluateEarly(filter.target())
        && !Types.isArray(key.type())
        && query.canSendValues(key.type(), ParameterUse.KEYS, sources)
        && sources.stream().allMatch(source -> query.dialect.canEvaluate(condition, source));
  }

  Dataset createStatement(Relation relation, Location location, List<KeyFilter> filters) {
    var predicates = new KeyPredicates(builder, location);
    Relation reduced = predicates.insertFilters(relation, filters);
    long shape = query.getShape(relation);
    long logicalKey = query.getKey(relation, "statement");
    for (KeyFilter filter : filters) {
      long target = Fingerprints.hashRelation(new Filter(relation, filter.target()));
      shape = Fingerprints.mix(shape, target + filter.comparator().name().hashCode());
      logicalKey =
          Fingerprints.mix(logicalKey + shape, ((Dataset) filter.source()).getLogicalKey());
    }
    return createDataset(
        new Task.Evaluation(
            Engine.SOURCE,
            reduced,
            predicates.hasCorrelatedJoin()
                ? List.of()
                : query.locator.listDivisibleScans(relation)),
        predicates.listFragmentInputs(),
        location,
        builder.estimator.estimateRows(relation, filters),
        shape,
        logicalKey);
  }

  private Dataset createDataset(
      Task.Evaluation task,
      List<FragmentInput> fragmentInputs,
      Location location,
      Estimate estimate,
      long shape,
      long logicalKey) {
    List<String> sources = location.sources();
    double[] shares =
        sources.stream()
            .mapToDouble(each -> estimate.sourceShares().getOrDefault(each, 1.0 / sources.size()))
            .toArray();
    double totalShare = Arrays.stream(shares).sum();
    List<Placement> placements =
        IntStream.range(0, shares.length)
            .mapToObj(index ->
                new Placement(
                    requireNonNull(servers.get(sources.get(index))), shares[index] / totalShare))
            .toList();
    return dataflow.createDataset(
        dataflow.createFragment(task, fragmentInputs, placements, estimate, shape, logicalKey),
        new Dataset.Properties(
            placements.size() == 1 && Orderings.isOrdered(task.relation()),
            location.partitionKeys().stream().map(List::of).toList(),
            List.of()));
  }

  private static List<KeyFilter> concatenateFilters(List<KeyFilter> first, List<KeyFilter> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}

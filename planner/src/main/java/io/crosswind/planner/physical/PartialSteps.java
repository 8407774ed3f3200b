package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.dataflow.Orderings;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.Renaming;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator split so that {@code partial} may run apart on any parts of its input.
 *
 * @param partial a chain of operators over the original input
 * @param finalOperator runs on all results of {@code partial} that have equal keys
 * @param projection restores the original columns; null if {@code finalOperator} has them
 */
record PartialSteps(Relation partial, Relation finalOperator, @Nullable Project projection) {
  private static final Set<String> DUPLICATE_INSENSITIVE_AGGREGATES =
      Set.of("min", "max", "bool_and", "bool_or", "every", "GROUPING");
  private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");

  /** PostgreSQL's limit for a table, into which a stage may load the partial results. */
  static final int MAX_COLUMN_COUNT = 1600;

  /** Returns the original result, given the rows of {@link #partial}. */
  Relation complete(Relation partialRows) {
    Relation merged = Relations.withInputs(finalOperator, List.of(partialRows));
    return projection == null ? merged : Relations.withInputs(projection, List.of(merged));
  }

  static Optional<PartialSteps> split(LogicalQuery query, Relation operator) {
    if (Relations.hasSubquery(operator)) {
      return Optional.empty();
    }
    return query.derive(operator, PartialSteps.class, () -> createSteps(query, operator));
  }

  /**
   * Splits an aggregate whose DISTINCT calls have one argument, for parts with disjoint values of
   * {@link #findDistinctArgument}. One large group is then divided among all parts.
   */
  static Optional<PartialSteps> splitByDistinctArgument(LogicalQuery query, Aggregate aggregate) {
    return query.derive(
        aggregate,
        "distinct",
        () ->
            findDistinctArgument(aggregate)
                .filter(argument ->
                    query.javaSupport.canHash(argument.type())
                        && aggregate.groupingSets().isEmpty())
                .flatMap(_ -> SplitCalls.split(query, aggregate, _ -> true))
                .map(calls -> {
                  var partial =
                      new Aggregate(
                          aggregate.input(), aggregate.keys(), List.of(), calls.partialCalls());
                  Aggregate merge = calls.createMerge(aggregate, partial);
                  return new PartialSteps(partial, merge, calls.createProjection(aggregate, merge));
                }));
  }

  static boolean ignoresDuplicates(AggregateCall call) {
    return call.isDistinct()
        || (call.routine().schema() == null
            && DUPLICATE_INSENSITIVE_AGGREGATES.contains(call.routine().name()));
  }

  /** Returns the one column that all DISTINCT calls count or add. */
  static Optional<Variable> findDistinctArgument(Aggregate aggregate) {
    Set<List<Scalar>> arguments = new HashSet<>();
    for (AggregateCall call :
        aggregate.calls().stream().filter(AggregateCall::isDistinct).toList()) {
      String name = call.routine().name();
      if (!name.equals("count")
          && !((name.equals("sum") || name.equals("avg"))
              && Types.isInteger(call.arguments().getFirst().type()))) {
        return Optional.empty();
      }
      arguments.add(call.arguments());
    }
    return arguments.size() == 1
            && arguments.iterator().next().getFirst() instanceof Variable argument
        ? Optional.of(argument)
        : Optional.empty();
  }

  private static Optional<PartialSteps> createSteps(LogicalQuery query, Relation operator) {
    boolean keepsFirstRows = query.isEnabled(Rewrite.TOP_N_PUSHDOWN);
    return switch (operator) {
      case Aggregate aggregate when query.isEnabled(Rewrite.PARTIAL_AGGREGATION) ->
          splitAggregate(query, aggregate);
      case DistinctOn distinct when keepsFirstRows ->
          Optional.of(new PartialSteps(distinct, distinct, null));
      case Limit limit when keepsFirstRows ->
          Relations.findRowGoal(limit).stream()
              .mapToObj(goal ->
                  new Limit(
                      limit.input(),
                      limit.order(),
                      Limit.NO_OFFSET,
                      Constant.ofBigint(goal),
                      limit.hasTies()))
              .filter(_ -> !limit.order().isEmpty() || !Orderings.isOrdered(limit.input()))
              .map(partial -> new PartialSteps(partial, limit, null))
              .findFirst();
      case Filter(Window window, var condition) when keepsFirstRows && isRankLimit(operator) -> {
        List<Scalar> bounds =
            Scalars.listConjuncts(condition).stream()
                .flatMap(each -> findRankBound(window, each).stream())
                .toList();
        // A rank within a part is another value, which must not supply keys for the final rank.
        WindowCall call = window.calls().getFirst();
        Variable partialRank = query.allocator.createVariable(call.variable().type());
        Relation firstRows =
            new Filter(
                new Window(
                    window.input(),
                    window.partitionKeys(),
                    window.order(),
                    window.frame(),
                    List.of(new WindowCall(partialRank, call.routine(), List.of(), null))),
                Scalars.substitute(Scalars.conjoin(bounds), Map.of(call.variable(), partialRank)));
        yield Optional.of(
            new PartialSteps(
                Renaming.renameColumns(
                    firstRows, window.input().columns(), window.input().columns()),
                window,
                null));
      }
      default -> Optional.empty();
    };
  }

  /**
   * Returns whether {@code operator} keeps only the first ranks of a window. A row's rank among all
   * rows is at least its rank in a part, and depends only on rows that are kept too.
   */
  static boolean isRankLimit(Relation operator) {
    return operator instanceof Filter(Window window, var condition)
        && window.calls().size() == 1
        && RANK_FUNCTIONS.contains(window.calls().getFirst().routine().name())
        && Scalars.listConjuncts(condition).stream()
            .anyMatch(each -> findRankBound(window, each).isPresent());
  }

  private static Optional<Scalar> findRankBound(Window window, Scalar conjunct) {
    Variable rank = window.calls().getFirst().variable();
    return Scalars.findUpperBound(conjunct, rank)
        .map(bound -> new Comparison(Comparator.LESS_OR_EQUAL, rank, bound));
  }

  /** The columns of the calls that ignore duplicates and cannot be split become partial keys. */
  private static Optional<PartialSteps> splitAggregate(LogicalQuery query, Aggregate aggregate) {
    return SplitCalls.split(
            query,
            aggregate,
            call -> !call.isDistinct() && !call.routine().equals(Routine.GROUPING))
        .flatMap(calls -> {
          Set<Variable> keys = new LinkedHashSet<>(aggregate.keys());
          calls.listKeptVariables().stream()
              .filter(aggregate.input().columns()::contains)
              .forEach(keys::add);
          if (keys.stream().anyMatch(calls::distinguishesEqualValues)
              || keys.stream()
                  .anyMatch(
                      key -> !aggregate.keys().contains(key) && !Types.isOrderedScalar(key.type()))
              // One step can neither sort nor hash a key of each kind.
              || (!aggregate.groupingSets().isEmpty()
                  && keys.stream().map(Variable::type).anyMatch(Types::isOnlyHashable))) {
            return Optional.empty();
          }
          // Without keys, an empty part yields a row, which a kept call would aggregate.
          if (keys.isEmpty() && !calls.keptCalls().isEmpty()) {
            return Optional.empty();
          }
          var partial =
              new Aggregate(aggregate.input(), List.copyOf(keys), List.of(), calls.partialCalls());
          query.locator.markPartial(partial);
          Aggregate merge = calls.createMerge(aggregate, partial);
          return Optional.of(
              new PartialSteps(partial, merge, calls.createProjection(aggregate, merge)));
        });
  }

  /**
   * The calls of an aggregate, of which some have a partial step and the others ignore duplicates.
   *
   * @param finalValues the value of each split call's variable
   */
  record SplitCalls(
      List<AggregateCall> partialCalls,
      List<AggregateCall> mergeCalls,
      List<AggregateCall> keptCalls,
      Map<Variable, Scalar> finalValues) {
    /** Splits the calls that {@code isSplit} accepts. Returns empty if a call fits neither kind. */
    static Optional<SplitCalls> split(
        LogicalQuery query, Aggregate aggregate, Predicate<AggregateCall> isSplit) {
      List<AggregateCall> kept = aggregate.calls().stream().filter(isSplit.negate()).toList();
      if (Relations.listScalars(aggregate).stream().anyMatch(Scalars::isVolatile)
          || !kept.stream().allMatch(PartialSteps::ignoresDuplicates)) {
        return Optional.empty();
      }
      var splitter = new AggregateSplitter(query.allocator);
      Map<Variable, Scalar> finalValues = new HashMap<>();
      for (AggregateCall call : aggregate.calls().stream().filter(isSplit).toList()) {
        Optional<Scalar> value = splitter.splitCall(call);
        if (value.isEmpty()) {
          return Optional.empty();
        }
        finalValues.put(call.variable(), value.get());
      }
      return Optional.of(
              new SplitCalls(
                  splitter.listPartialCalls(), splitter.listMergeCalls(), kept, finalValues))
          .filter(calls ->
              aggregate.keys().size()
                      + calls.partialCalls().size()
                      + calls.listKeptVariables().size()
                  <= MAX_COLUMN_COUNT);
    }

    SplitCalls addCalls(
        List<AggregateCall> partial, List<AggregateCall> merge, Map<Variable, Scalar> values) {
      Map<Variable, Scalar> allValues = new HashMap<>(finalValues);
      allValues.putAll(values);
      return new SplitCalls(
          Stream.concat(partialCalls.stream(), partial.stream()).toList(),
          Stream.concat(mergeCalls.stream(), merge.stream()).toList(),
          keptCalls,
          allValues);
    }

    Set<Variable> listKeptVariables() {
      return Relations.listUsedVariables(
          new Aggregate(Values.SINGLE_ROW, List.of(), List.of(), keptCalls));
    }

    /** Returns whether a kept call may tell equal values of {@code variable} apart. */
    boolean distinguishesEqualValues(Variable variable) {
      Predicate<Scalar> readsVariable = each -> Scalars.listVariables(each).contains(variable);
      return !Types.hasIdentityEquality(variable.type())
          && keptCalls.stream()
              .anyMatch(call ->
                  (call.filter() != null && readsVariable.test(call.filter()))
                      || call.arguments().stream()
                          .filter(each -> !each.equals(variable))
                          .anyMatch(readsVariable));
    }

    Aggregate createMerge(Aggregate original, Relation input) {
      return new Aggregate(
          input,
          original.keys(),
          original.groupingSets(),
          Stream.concat(mergeCalls.stream(), keptCalls.stream()).toList());
    }

    Project createProjection(Aggregate original, Aggregate merge) {
      return new Project(
          merge,
          original.columns().stream()
              .map(each -> new Assignment(each, finalValues.getOrDefault(each, each)))
              .toList(),
          false);
    }
  }
}

package io.crosswind.planner.physical;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.Orderings;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Timeline;
import io.crosswind.planner.plan.GuardCondition;
import io.crosswind.planner.rules.ArrayJoins;
import io.crosswind.planner.rules.Decorrelator;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans an operator that only a private PostgreSQL evaluates: one with subqueries, a dependent
 * join, or one whose input cannot cross nodes. Its largest independent subtrees become inputs, each
 * reduced by the keys of the inputs before it.
 */
final class PostgresPlanner {
  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final List<FragmentInput> fragmentInputs = new ArrayList<>();

  /** The inputs so far, latest first. Each has every value, but NULL, that its columns take. */
  private final Deque<Dataset> inputs = new ArrayDeque<>();

  /** The inputs whose rows are exactly those that the enclosing operators evaluate subtrees for. */
  private final Set<Dataset> exactInputs = new HashSet<>();

  private final IdentityHashMap<Relation, Dataset> datasets = new IdentityHashMap<>();
  private boolean isBelowLimit;

  /**
   * Whether a condition, such as that of a CASE, keeps some outer rows from the current subtree.
   */
  private boolean isGuarded;

  private int subqueryDepth;

  PostgresPlanner(PlanBuilder builder) {
    this.builder = builder;
    query = builder.query;
  }

  static boolean isRequired(Relation operator) {
    return Relations.hasSubquery(operator)
        || (operator instanceof Filter filter && isProduct(filter.input()))
        || (operator instanceof Join join && Relations.isDependent(join))
        || mayStopRecursion(operator)
        || (operator instanceof Recursion && !isTransportable(operator))
        || !Relations.listInputs(operator).stream().allMatch(PostgresPlanner::isTransportable);
  }

  Dataset planOperator(Relation operator, List<KeyFilter> filters) {
    return evaluateLocally(operator, rewriteOperator(operator, filters), filters);
  }

  /** Plans a whole query as one stage over the sources' statements. */
  Dataset planRoot(Relation root) {
    return evaluateLocally(root, rewriteSubtree(root, List.of()), List.of());
  }

  private Dataset evaluateLocally(Relation original, Relation rewritten, List<KeyFilter> filters) {
    Estimate estimate = builder.estimator.estimateRows(original, filters);
    List<Relation> operands = Relations.listInputs(original);
    Dataset first = operands.isEmpty() ? null : datasets.get(operands.getFirst());
    if (first != null) {
      Estimate expected =
          builder.estimator.estimateRows(
              operands.getFirst(), KeyFilterPushdown.pushFilters(original, 0, filters));
      estimate =
          estimate.withRowCount(estimate.rowCount() * first.rowCount() / expected.rowCount());
    }
    double rowCount = estimate.rowCount() + inputs.stream().mapToDouble(Dataset::rowCount).sum();
    double seconds = WorkFormulas.estimateJoinSeconds(rowCount, rowCount, estimate.rowCount());
    Dataset result =
        builder.dataflow.evaluateAtCoordinator(
            rewritten,
            fragmentInputs,
            estimate.withCost(Cost.ZERO.addSeconds(seconds)),
            query.getKey(original, "local"));
    if (!GuardCondition.listGuardIds(rewritten).isEmpty()) {
      return builder.guards.holdRows(result);
    }
    return Relations.contains(rewritten, Relations::isBarrier)
        ? builder.dataflow.forgetOrigins(result)
        : result;
  }

  private Relation rewriteSubtree(Relation relation, List<KeyFilter> filters) {
    if (isInput(relation)) {
      Optional<Relation> replacement = findReplacement(relation, filters);
      if (replacement.isPresent()) {
        return replacement.get();
      }
      Dataset dataset = builder.planRelation(relation, Demand.of(filters));
      datasets.put(relation, dataset);
      return Relations.project(addInput(dataset), relation.columns());
    }
    Relation joined = query.listFreeVariables(relation).isEmpty() ? null : joinWithDomain(relation);
    return joined != null ? joined : rewriteOperator(relation, filters);
  }

  /**
   * Without a condition only an empty outer input spares a subquery, and that cancels its stages.
   */
  private Optional<Relation> findReplacement(Relation input, List<KeyFilter> filters) {
    if (!isGuarded && (subqueryDepth == 0 || query.allowsEarlyErrors())) {
      return Optional.empty();
    }
    double outerSeconds =
        inputs.isEmpty()
            ? 0
            : builder.dataflow.getTimeline().predictDeliverySeconds(inputs.getLast());
    return new SubqueryGuard(builder).findReplacement(input, filters, outerSeconds);
  }

  private boolean isInput(Relation relation) {
    if (!query.listFreeVariables(relation).isEmpty()
        || !isTransportable(relation)
        || isProduct(relation)
        || (isBelowLimit && streamsRecursion(relation))) {
      return false;
    }
    if (query.locator.isLocal(relation)) {
      return true;
    }

    return query.allowsNodeStages()
        && query.locator.listFreeTables(relation).stream().allMatch(builder::hasCommonTable)
        && !(relation instanceof Values values && values.columns().isEmpty());
  }

  private Relation addInput(Dataset dataset) {
    FragmentInput fragmentInput =
        builder.dataflow.createFragmentInput(dataset.share(), Routing.ALL);
    fragmentInputs.add(fragmentInput);
    dataset.getProperties().origins().reversed().forEach(inputs::addFirst);
    inputs.addFirst(dataset);
    return fragmentInput.toRelation();
  }

  private Relation rewriteOperator(Relation operator, List<KeyFilter> filters) {
    isBelowLimit |= mayStopRecursion(operator);
    int outerInputCount = inputs.size();
    List<Relation> rewritten = new ArrayList<>(Relations.listInputs(operator));
    boolean isReversed = operator instanceof Join join && startsFromRight(join, filters);
    for (int step = 0; step < rewritten.size(); step++) {
      int index = isReversed ? 1 - step : step;
      Relation input = rewritten.get(index);
      List<KeyFilter> own = new ArrayList<>();
      if (operator instanceof Join join) {
        JoinGraph graph = JoinGraph.ofPair(join);
        own.addAll(graph.listInheritedFilters(index, filters));
        if (graph.isReducible(index)) {
          own.addAll(deriveFilters(graph.conjuncts(), input));
        }
      } else {
        own.addAll(KeyFilterPushdown.pushFilters(operator, index, filters));
        if (operator instanceof Filter filter) {
          own.addAll(deriveFilters(Scalars.listConjuncts(filter.condition()), input));
        }
      }

      rewritten.set(index, rewriteSubtree(input, own));
      if (step == 0 && operator instanceof Join && !datasets.containsKey(input)) {
        evaluateForOuterRows(input, rewritten.get(index)).ifPresent(inputs::addFirst);
      }
      Dataset dataset = datasets.get(input);
      if (index == 0 && dataset != null && !isNullable(operator)) {
        exactInputs.add(dataset);
      }
    }
    Relation result =
        Relations.mapScalars(Relations.withInputs(operator, rewritten), this::rewriteSubqueries);
    Relations.listInputs(operator).stream().map(datasets::get).forEach(exactInputs::remove);
    // The rows that a barrier hides supply no keys or values to the expressions outside it.
    while (Relations.isBarrier(operator) && inputs.size() > outerInputCount) {
      inputs.removeFirst();
    }
    return result;
  }

  /** Returns whether only the right input has keys so far, and may reduce the left one. */
  private boolean startsFromRight(Join join, List<KeyFilter> filters) {
    JoinGraph graph = JoinGraph.ofPair(join);
    IntPredicate hasKeys =
        index ->
            !query.listFreeVariables(graph.members().get(index)).isEmpty()
                || !graph.listInheritedFilters(index, filters).isEmpty()
                || !deriveFilters(graph.conjuncts(), graph.members().get(index)).isEmpty();
    return graph.isReducible(0)
        && !Relations.isDependent(join)
        && !hasKeys.test(0)
        && hasKeys.test(1);
  }

  private static boolean isNullable(Relation operator) {
    return operator instanceof Aggregate aggregate && !aggregate.groupingSets().isEmpty();
  }

  private Scalar rewriteSubqueries(Scalar scalar) {
    if (!(scalar instanceof Subquery(var kind, var relation, var test, var type))) {
      boolean wasGuarded = isGuarded;
      Scalar rewritten =
          Scalars.mapOperands(
              scalar,
              operand -> {
                isGuarded = wasGuarded || Scalars.isGuardedOperand(scalar, operand);
                return rewriteSubqueries(operand);
              });
      isGuarded = wasGuarded;
      return rewritten;
    }
    List<KeyFilter> filters = new ArrayList<>();
    if (kind == SubqueryKind.ANY
        && test instanceof Comparison(var comparator, var left, var right)
        && comparator == Comparator.EQUAL) {
      // The result is NULL if no row matches and an operand is NULL, so those rows must stay.
      List<Scalar> nullSafe = List.of(new Comparison(Comparator.NOT_DISTINCT, left, right));
      filters.addAll(deriveFilters(nullSafe, relation));
    }
    Relation needed =
        kind == SubqueryKind.EXISTS
            ? query.derive(relation, "first", () -> RowGoalPlanner.takeFirstRow(relation))
            : relation;
    subqueryDepth++;
    Relation rewritten = rewriteSubtree(needed, filters);
    subqueryDepth--;
    return new Subquery(kind, rewritten, test == null ? null : rewriteSubqueries(test), type);
  }

  private List<KeyFilter> deriveFilters(List<Scalar> conjuncts, Relation target) {
    List<KeyFilter> filters = new ArrayList<>();
    for (Dataset input : inputs) {
      filters.addAll(
          KeyFilter.deriveFilters(conjuncts, target.columns(), input, exactInputs.contains(input)));
    }
    filters.removeIf(filter -> isGuarded && Scalars.canFailOnRow(filter.key()));
    for (Scalar conjunct : conjuncts) {
      if (ArrayJoins.isMembershipTest(conjunct)
          && conjunct instanceof ArrayComparison(var _, var _, var key, var array)
          && KeyFilter.isExpressionOf(key, target.columns())) {
        Relation elements =
            query.derive(
                target,
                array,
                () ->
                    ArrayJoins.appendElements(
                        Values.SINGLE_ROW,
                        array,
                        query.allocator.createVariable(Types.getElementType(array.type()))));
        List<Scalar> equality =
            List.of(new Comparison(Comparator.EQUAL, key, elements.columns().getFirst()));
        evaluateForOuterRows(elements, elements)
            .ifPresent(keys ->
                filters.addAll(KeyFilter.deriveFilters(equality, target.columns(), keys, false)));
      }
    }
    return filters;
  }

  /**
   * Returns the rows of a correlated subtree for all outer rows together, as a source of keys. It
   * is evaluated only if a statement waits for them.
   *
   * @param rewritten {@code subtree} over this stage's inputs
   */
  private Optional<Dataset> evaluateForOuterRows(Relation subtree, Relation rewritten) {
    Set<Variable> outerVariables = query.listFreeVariables(subtree);
    Dataset outer =
        inputs.stream()
            .filter(
                each -> exactInputs.contains(each) && each.columns().containsAll(outerVariables))
            .findFirst()
            .orElse(null);
    if (outer == null
        || outerVariables.isEmpty()
        || !query.allowsNodeStages()
        || !query.allowsEarlyErrors()
        || (isGuarded && (canFail(subtree) || Decorrelator.hasUncorrelatedValue(subtree)))
        || !isTransportable(subtree)
        || !Determinism.isDeterministic(subtree)
        || Relations.contains(
            rewritten, each -> each instanceof Recursion || each instanceof CommonTableScan)) {
      return Optional.empty();
    }
    FragmentInput outerInput =
        builder.dataflow.createFragmentInput(outer, List.copyOf(outerVariables), Routing.ALL);
    List<FragmentInput> ownInputs = new ArrayList<>(List.of(outerInput));
    fragmentInputs.stream()
        .filter(fragmentInput -> Relations.contains(rewritten, fragmentInput.toRelation()::equals))
        .forEach(ownInputs::add);
    Estimate once = builder.estimator.estimateRows(subtree);
    double rowCount = outer.rowCount() * once.rowCount();
    double seconds = WorkFormulas.estimateJoinSeconds(outer.rowCount(), rowCount, rowCount);
    Dataset rows =
        builder.dataflow.evaluateAtCoordinator(
            Relations.project(
                new Join(JoinKind.INNER, outerInput.toRelation(), rewritten, Constant.TRUE),
                subtree.columns()),
            ownInputs,
            builder
                .estimator
                .createEstimate(subtree, rowCount)
                .withCost(Cost.ZERO.addSeconds(seconds)),
            query.getKey(subtree, "keys"));
    return Optional.of(builder.dataflow.forgetOrigins(rows).share());
  }

  /** Returns a correlated subtree over the result of a {@link DomainJoin}, or null. */
  private @Nullable Relation joinWithDomain(Relation relation) {
    boolean isWhole = query.locator.isLocal(relation) && !Orderings.isOrdered(relation);
    PartialSteps steps = isWhole ? null : PartialSteps.split(query, relation).orElse(null);
    if ((!isWhole && (steps == null || relation instanceof Filter))
        || (isGuarded && Decorrelator.hasUncorrelatedValue(relation))) {
      return null;
    }
    Relation inner = steps == null ? relation : steps.partial();
    Timeline timeline = builder.dataflow.getTimeline();
    List<Dataset> outers = new ArrayList<>(inputs);
    outers.removeIf(outer -> !outer.columns().containsAll(query.listFreeVariables(inner)));
    if (canFail(inner)) {
      outers.removeIf(
          outer -> isGuarded || !query.allowsEarlyErrors() || !exactInputs.contains(outer));
    }
    outers.sort(
        comparingDouble(outer ->
            timeline.predictDeliverySeconds(outer)
                + new DomainJoin(builder, inner, outer).estimateSeconds()));
    for (Dataset outer : outers) {
      var domainJoin = new DomainJoin(builder, inner, outer);
      double seconds = domainJoin.estimateSeconds();
      if (seconds == Chooser.INVALID
          || !(exactInputs.contains(outer) || domainJoin.ignoresNulls())) {
        continue;
      }
      boolean isScan =
          builder.estimator.estimateRows(inner).cost().reads().stream()
              .anyMatch(Cost.TableRead::isFullScan);
      double wholeSeconds = builder.estimator.estimateTableScans(inner);
      if (builder.choose(
              query.getKey(relation, "domain"),
              wholeSeconds,
              isScan ? Math.max(seconds, wholeSeconds) : seconds)
          == 0) {
        return null;
      }
      Relation rows =
          Relations.project(
              new Filter(
                  addInput(domainJoin.planJoin()), Scalars.conjoin(domainJoin.listConditions())),
              inner.columns());
      return steps == null ? rows : steps.complete(rows);
    }
    return null;
  }

  private static boolean canFail(Relation subtree) {
    return Decorrelator.needsGuard(subtree, /* allowsEarlyErrors= */ false);
  }

  /** Its condition is above it, where only PostgreSQL's planner can make it a join's. */
  static boolean isProduct(Relation relation) {
    return relation instanceof Join join
        && join.kind() == JoinKind.INNER
        && join.condition().equals(Constant.TRUE);
  }

  private static boolean mayStopRecursion(Relation operator) {
    if (operator instanceof Relation.With(int id, var definition, var body)) {
      return streamsRecursion(definition)
          && Relations.contains(
              body,
              each ->
                  mayStopInput(
                      each,
                      input -> input instanceof CommonTableScan scan && scan.tableId() == id));
    }
    return mayStopInput(operator, Recursion.class::isInstance);
  }

  private static boolean mayStopInput(Relation operator, Predicate<Relation> isInput) {
    return operator instanceof Limit limit
        && limit.order().isEmpty()
        && !limit.isBarrier()
        && Relations.contains(limit, isInput);
  }

  /** Returns whether the subtree has a recursion that may end only because its reader stops. */
  private static boolean streamsRecursion(Relation relation) {
    return switch (relation) {
      case Recursion _ -> true;
      case Aggregate _, Relation.Sort _ -> false;
      case Limit limit when !limit.count().equals(Limit.NO_COUNT) -> false;
      default ->
          Relations.listChildren(relation).stream().anyMatch(PostgresPlanner::streamsRecursion);
    };
  }

  static boolean isTransportable(Relation relation) {
    // A table's own column has to leave its source. Java moves its text, whatever its type.
    return relation.columns().stream()
        .allMatch(column ->
            Types.isTransportable(column.type())
                || Relations.contains(
                    relation,
                    each -> each instanceof Relation.Scan && each.columns().contains(column)));
  }
}

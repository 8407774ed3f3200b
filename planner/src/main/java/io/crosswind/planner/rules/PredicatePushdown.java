package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.FallibleVariables;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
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
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.error.PlanningCancellation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves each conjunct to the lowest operator that has its variables. A volatile conjunct stays. One
 * that can fail passes only the operators that it passes in PostgreSQL.
 */
final class PredicatePushdown {
  private final PredicateInference inference;
  private final VariableAllocator allocator;
  private final boolean movesFallibleConditions;

  /** The variables of outer queries that a condition may take into a barrier. */
  private final Set<Variable> leakproofVariables;

  /** By table ID, the filter over each scan that has been reached. */
  private final Map<Integer, List<Filter>> tableFilters = new HashMap<>();

  PredicatePushdown(
      PredicateInference inference,
      VariableAllocator allocator,
      boolean movesFallibleConditions,
      Set<Variable> leakproofVariables) {
    this.leakproofVariables = leakproofVariables;
    this.inference = inference;
    this.allocator = allocator;
    this.movesFallibleConditions = movesFallibleConditions;
  }

  Relation pushPredicates(Relation relation) {
    return pushConjuncts(relation, List.of(), Set.of());
  }

  /**
   * Returns the rows of {@code original} that satisfy {@code conjuncts}, with the same columns.
   *
   * @param nonNull variables whose NULL makes an operator above discard the row
   */
  Relation pushConjuncts(Relation original, List<Scalar> conjuncts, Set<Variable> nonNull) {
    PlanningCancellation.throwIfCancelled();
    if (conjuncts.stream().anyMatch(Conditions::isNeverTrue)) {
      return Values.createEmpty(original.columns());
    }
    Relation relation = Relations.mapSubqueries(original, this::pushPredicates);
    return switch (relation) {
      case Filter filter -> pushFilter(filter, conjuncts, nonNull);
      case Join join ->
          new JoinPushdown(this, inference, allocator, join).pushConjuncts(conjuncts, nonNull);
      case Project project -> pushProject(project, conjuncts, nonNull);
      case Sort _ -> pushAccepted(relation, conjuncts, nonNull, _ -> true);
      case Limit limit ->
          pushAccepted(
              limit,
              conjuncts,
              Set.of(),
              each -> limit.isBarrier() && Barriers.canPass(each, limit, leakproofVariables));
      case Aggregate(var _, var keys, var sets, var _) -> {
        List<Variable> commonKeys = new ArrayList<>(keys);
        sets.forEach(commonKeys::retainAll);
        yield pushOnKeys(relation, commonKeys, conjuncts);
      }
      case Window window -> pushOnKeys(window, window.partitionKeys(), conjuncts);
      case DistinctOn distinct -> pushOnKeys(distinct, distinct.keys(), conjuncts);
      case SetOperation operation -> pushSetOperation(operation, conjuncts);
      case With(int id, var definition, var body) -> {
        Relation pushedBody = pushConjuncts(body, conjuncts, nonNull);
        yield new With(
            id,
            pushConjuncts(definition, combineTableFilters(id, definition), Set.of()),
            pushedBody);
      }
      case CommonTableScan scan -> {
        tableFilters
            .computeIfAbsent(scan.tableId(), _ -> new ArrayList<>())
            .add(new Filter(scan, Scalars.conjoin(conjuncts)));
        yield addFilter(scan, conjuncts);
      }
      case Scan _, Values _, TableFunction _, Input _, Recursion _ ->
          addFilter(Relations.mapInputs(relation, this::pushPredicates), conjuncts);
    };
  }

  /** {@code conjuncts} are not volatile, so equal ones are redundant. */
  static Relation addFilter(Relation relation, List<Scalar> conjuncts) {
    return Relations.filter(
        relation, conjuncts.size() < 2 ? conjuncts : new LinkedHashSet<>(conjuncts));
  }

  /** Returns whether {@code conjunct} may leave the operator that has it. */
  boolean isMovable(Scalar conjunct) {
    return !Scalars.isVolatile(conjunct) && (movesFallibleConditions || !isFallible(conjunct));
  }

  private static boolean isFallible(Scalar conjunct) {
    return Scalars.contains(
        conjunct, node -> !Scalars.hasSubquery(node) && Scalars.canFailOnRow(node));
  }

  /** The filter's own conjuncts come first, because they may guard those from above. */
  private Relation pushFilter(Filter filter, List<Scalar> conjuncts, Set<Variable> nonNull) {
    List<Scalar> moved = new ArrayList<>();
    List<Scalar> kept = new ArrayList<>();
    Conditions.listFactors(filter.condition())
        .forEach(each -> (isMovable(each) ? moved : kept).add(each));
    moved.addAll(conjuncts);
    Relation input = pushConjuncts(filter.input(), moved, nonNull);
    return Relations.filter(protectInput(input, kept), kept);
  }

  /**
   * Returns {@code input} in a barrier if one of {@code conjuncts} must see only its final rows.
   */
  Relation protectInput(Relation input, List<Scalar> conjuncts) {
    return !movesFallibleConditions
            && !(input instanceof Limit)
            && conjuncts.stream().anyMatch(PredicatePushdown::isFallible)
        ? Limit.createBarrier(input)
        : input;
  }

  private Relation pushProject(Project project, List<Scalar> conjuncts, Set<Variable> nonNull) {
    Map<Variable, Scalar> values = new HashMap<>();
    Set<Variable> nonNullInputs = new HashSet<>();
    for (Assignment assignment : project.assignments()) {
      if (!assignment.isIdentity()) {
        values.put(assignment.variable(), assignment.value());
      }
      if (nonNull.contains(assignment.variable())) {
        Scalars.listVariables(assignment.value()).stream()
            .filter(each -> Scalars.isStrictIn(assignment.value(), each))
            .forEach(nonNullInputs::add);
      }
    }
    List<Scalar> moved = new ArrayList<>();
    List<Scalar> kept = new ArrayList<>();
    for (Scalar conjunct : conjuncts) {
      Scalar rewritten = substituteValues(conjunct, values);
      if (rewritten != null && isMovable(rewritten)) {
        moved.addAll(Scalars.listConjuncts(rewritten));
      } else {
        kept.add(conjunct);
      }
    }
    return addFilter(
        Relations.mapInputs(project, input -> pushConjuncts(input, moved, nonNullInputs)), kept);
  }

  /** Returns null if a value must not be repeated, or if the result would be too large. */
  private static @Nullable Scalar substituteValues(Scalar conjunct, Map<Variable, Scalar> values) {
    List<Scalar> usedValues =
        Scalars.listVariables(conjunct).stream().map(values::get).filter(Objects::nonNull).toList();
    if (usedValues.isEmpty()) {
      return conjunct;
    }
    if (!usedValues.stream().allMatch(ProjectionMerger::isRepeatable)) {
      return null;
    }
    Scalar rewritten = ExpressionSimplifier.simplify(Scalars.substitute(conjunct, values));
    int growth = ProjectionMerger.measureSize(rewritten) - ProjectionMerger.measureSize(conjunct);
    boolean isSmall = ProjectionMerger.measureSize(rewritten) <= ProjectionMerger.MAX_MERGED_SIZE;
    boolean addsOneValue = growth < ProjectionMerger.measureSize(usedValues.getFirst());
    boolean growsSubquery =
        Scalars.hasSubquery(conjunct)
            && !usedValues.stream().allMatch(each -> Scalars.countNodes(each) == 1);
    return (isSmall || addsOneValue) && !growsSubquery ? rewritten : null;
  }

  /** A condition on the keys keeps or removes whole groups. */
  private Relation pushOnKeys(Relation operator, List<Variable> keys, List<Scalar> conjuncts) {
    Set<Variable> otherColumns = new HashSet<>(operator.columns());
    keys.forEach(otherColumns::remove);
    return pushAccepted(
        operator,
        conjuncts,
        Set.of(),
        each ->
            !keys.isEmpty()
                && !Conditions.readsAny(each, otherColumns)
                && !Scalars.hasSubquery(each)
                && Conditions.respectsEquality(each, keys::contains));
  }

  private Relation pushAccepted(
      Relation operator, List<Scalar> conjuncts, Set<Variable> nonNull, Predicate<Scalar> canPass) {
    List<Scalar> moved = new ArrayList<>();
    List<Scalar> kept = new ArrayList<>();
    conjuncts.forEach(each -> (canPass.test(each) ? moved : kept).add(each));
    return addFilter(
        Relations.mapInputs(operator, input -> pushConjuncts(input, moved, nonNull)), kept);
  }

  private Relation pushSetOperation(SetOperation operation, List<Scalar> conjuncts) {
    List<Scalar> moved = new ArrayList<>();
    List<Scalar> kept = new ArrayList<>();
    for (Scalar conjunct : conjuncts) {
      boolean canPass =
          operation.operator() == SetOperator.UNION_ALL
              ? !Scalars.hasSubquery(conjunct)
              : Conditions.respectsEquality(conjunct, operation.columns()::contains)
                  && isCopyableInto(conjunct, operation);
      (canPass ? moved : kept).add(conjunct);
    }
    return addFilter(
        Relations.mapInputs(
            operation,
            input -> pushConjuncts(input, renameColumns(moved, operation, input), Set.of())),
        kept);
  }

  /** Returns the OR of the filters of the table's scans, each of which keeps its own. */
  private List<Scalar> combineTableFilters(int tableId, Relation definition) {
    List<Scalar> terms = new ArrayList<>();
    for (Filter filter : tableFilters.getOrDefault(tableId, List.of())) {
      List<Scalar> conjuncts =
          Scalars.listConjuncts(filter.condition()).stream()
              .filter(each -> filter.columns().containsAll(Scalars.listVariables(each)))
              .filter(Conditions::isCopyable)
              .toList();
      List<Scalar> renamed = new ArrayList<>(renameColumns(conjuncts, filter, definition));
      renamed.removeIf(each -> !isCopyableInto(each, definition));
      if (renamed.isEmpty() || !inference.isEnabled()) {
        return List.of();
      }
      terms.add(Scalars.conjoin(renamed));
    }
    Scalar combined = Scalars.disjoin(new LinkedHashSet<>(terms));
    // The filters of a chain of shared tables would otherwise double with each table.
    boolean isBounded =
        !(combined instanceof Or)
            || ProjectionMerger.measureSize(combined) <= ProjectionMerger.MAX_MERGED_SIZE;
    return isBounded ? Conditions.listFactors(combined) : List.of();
  }

  /** Returns whether {@code conjunct} cannot fail, also after its variables become their values. */
  private static boolean isCopyableInto(Scalar conjunct, Relation relation) {
    return Conditions.isCopyable(conjunct)
        && !Conditions.readsAny(conjunct, FallibleVariables.listVariables(relation));
  }

  private static List<Scalar> renameColumns(List<Scalar> conjuncts, Relation from, Relation to) {
    if (conjuncts.isEmpty()) {
      return conjuncts;
    }
    Map<Variable, Variable> renaming = new HashMap<>();
    List<Variable> newColumns = to.columns();
    from.columns().forEach(column -> renaming.put(column, newColumns.get(renaming.size())));
    return conjuncts.stream().map(each -> Scalars.substitute(each, renaming)).toList();
  }
}

package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.dataflow.Orderings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a dependent join independent by moving the correlated conditions of its right input up into
 * the join. An operator that groups rows gets the inner operand of each equality as another key.
 *
 * <p>These are the cases of Neumann and Kemper's <i>Unnesting Arbitrary Queries</i> that need no
 * join with the distinct outer values. Physical planning adds that join for the others.
 */
public final class Decorrelator {
  private static final Set<String> COUNTS = Set.of("count", "regr_count");
  private static final Set<String> HYPOTHETICAL_AGGREGATES =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

  private final Join join;
  private final Constraints constraints;
  private final VariableAllocator allocator;
  private final Set<Variable> outerColumns;

  /**
   * A relation without correlation. Its rows that satisfy {@code conditions} are the original's.
   */
  private record Pulled(Relation relation, List<Scalar> conditions) {}

  /** The input of a grouping operator, with the keys that its {@code conditions} read. */
  private record Regrouped(Relation input, List<Variable> keys, List<Scalar> conditions) {}

  Decorrelator(Join join, Constraints constraints, VariableAllocator allocator) {
    this.constraints = constraints;
    this.join = join;
    this.allocator = allocator;
    outerColumns = new HashSet<>(join.left().columns());
  }

  /**
   * Returns whether the subtree may fail for a row that a correlated condition would remove. See
   * {@link Scalars#canEvaluateEarly}.
   */
  public static boolean needsGuard(Relation relation, boolean allowsEarlyErrors) {
    return Relations.contains(
        relation,
        operator ->
            Relations.listScalars(operator).stream()
                .anyMatch(scalar -> hasGuardedOperation(scalar, allowsEarlyErrors)));
  }

  /** If the subtree is evaluated ahead, such a value is computed although no row may need it. */
  public static boolean hasUncorrelatedValue(Relation relation) {
    return Relations.contains(
        relation,
        operator ->
            operator instanceof Aggregate
                && Constraints.hasOneRow(operator)
                && Relations.listFreeVariables(operator).isEmpty());
  }

  private static boolean hasGuardedOperation(Scalar scalar, boolean allowsEarlyErrors) {
    return Scalars.contains(
        scalar,
        node ->
            node instanceof Subquery subquery
                ? subquery.kind() == SubqueryKind.ROW
                    || (subquery.kind() == SubqueryKind.SCALAR
                        && !Constraints.hasOneRow(subquery.relation()))
                : !Scalars.hasSubquery(node) && !Scalars.canEvaluateEarly(node, allowsEarlyErrors));
  }

  /** Returns a relation with the join's columns, or empty if a correlation cannot move. */
  Optional<Relation> decorrelateJoin(boolean allowsEarlyErrors) {
    Relation right = join.right();
    if (Relations.isVolatile(right) || needsGuard(right, allowsEarlyErrors)) {
      return Optional.empty();
    }
    List<Scalar> conditions = new ArrayList<>(Scalars.listConjuncts(join.condition()));
    if (right instanceof Filter(Aggregate aggregate, var having)
        && Constraints.hasOneRow(aggregate)) {
      conditions.addAll(Scalars.listConjuncts(having));
      right = aggregate;
    }
    if (right instanceof Aggregate aggregate && Constraints.hasOneRow(aggregate)) {
      boolean filtersRows = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
      return Optional.ofNullable(filtersRows ? joinSingleRow(aggregate) : null)
          .map(joined -> Relations.project(Relations.filter(joined, conditions), join.columns()));
    }
    Pulled pulled = pullCorrelation(right);
    if (pulled == null) {
      return Optional.empty();
    }
    conditions.addAll(0, pulled.conditions());
    return Optional.of(
        Relations.project(
            new Join(join.kind(), join.left(), pulled.relation(), Scalars.conjoin(conditions)),
            join.columns()));
  }

  /** An outer row without a group gets the value of each call over no rows. */
  private @Nullable Relation joinSingleRow(Aggregate aggregate) {
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Routine routine = call.routine();
      if (routine.schema() != null || HYPOTHETICAL_AGGREGATES.contains(routine.name())) {
        return null;
      }
      if (COUNTS.contains(routine.name())) {
        Variable count = allocator.createVariable(Types.BIGINT);
        counts.add(
            new Assignment(
                call.variable(), new Coalesce(List.of(count, Constant.ofBigint(0)), Types.BIGINT)));
        calls.add(call.withVariable(count));
      } else {
        calls.add(call);
      }
    }
    Pulled pulled =
        pullThroughGroups(new Aggregate(aggregate.input(), List.of(), List.of(), calls));
    return pulled == null
        ? null
        : Relations.extend(
            new Join(
                JoinKind.LEFT,
                join.left(),
                pulled.relation(),
                Scalars.conjoin(pulled.conditions())),
            counts);
  }

  private @Nullable Pulled pullCorrelation(Relation relation) {
    if (Collections.disjoint(outerColumns, Relations.listFreeVariables(relation))) {
      return new Pulled(relation, List.of());
    }
    return switch (relation) {
      case Filter(var input, var condition) -> pullCondition(pullCorrelation(input), condition);
      case Project project -> isCorrelated(project) ? null : pullThroughProject(project);
      case Join nested -> pullThroughJoin(nested);
      case Aggregate aggregate
          when aggregate.keys().isEmpty() || !aggregate.groupingSets().isEmpty() ->
          null;
      case Aggregate _, Window _, DistinctOn _ -> pullThroughGroups(relation);
      // One source stops early under a LIMIT, but would rank all the rows of a key.
      case Limit limit when constraints.joinsSources(limit) -> pullThroughLimit(limit);
      case SetOperation operation -> pullThroughSetOperation(operation);
      default -> null;
    };
  }

  private boolean isCorrelated(Relation operator) {
    return !Collections.disjoint(outerColumns, Relations.listUsedVariables(operator));
  }

  private @Nullable Pulled pullCondition(@Nullable Pulled input, Scalar condition) {
    if (input == null) {
      return null;
    }
    List<Scalar> conditions = new ArrayList<>(input.conditions());
    List<Scalar> kept = new ArrayList<>();
    Scalars.listConjuncts(condition)
        .forEach(each -> (Conditions.readsAny(each, outerColumns) ? conditions : kept).add(each));
    if (input.relation() instanceof Join(var kind, var left, var right, var old)
        && kind == JoinKind.INNER) {
      kept.addAll(0, Scalars.listConjuncts(old));
      return new Pulled(new Join(kind, left, right, Scalars.conjoin(kept)), conditions);
    }
    return new Pulled(Relations.filter(input.relation(), kept), conditions);
  }

  private @Nullable Pulled pullThroughProject(Project project) {
    Pulled input = pullCorrelation(project.input());
    if (input == null) {
      return null;
    }
    Set<Variable> needed = Scalars.listVariables(Scalars.conjoin(input.conditions()));
    project.columns().forEach(needed::remove);
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    input.relation().columns().stream()
        .filter(needed::contains)
        .forEach(column -> assignments.add(Assignment.ofIdentity(column)));
    return new Pulled(
        new Project(input.relation(), assignments, project.returnsSets()), input.conditions());
  }

  private @Nullable Pulled pullThroughJoin(Join nested) {
    Pulled left = pullCorrelation(nested.left());
    Pulled right = pullCorrelation(nested.right());
    if (left == null || right == null || nested.kind() == JoinKind.FULL) {
      return null;
    }
    if (nested.kind() != JoinKind.INNER) {
      return isCorrelated(nested) || !right.conditions().isEmpty()
          ? null
          : new Pulled(
              new Join(nested.kind(), left.relation(), nested.right(), nested.condition()),
              left.conditions());
    }
    return pullCondition(
        new Pulled(
            new Join(JoinKind.INNER, left.relation(), right.relation(), Constant.TRUE),
            ImmutableList.copyOf(Iterables.concat(left.conditions(), right.conditions()))),
        nested.condition());
  }

  /** Keeps the first rows of each key by their rank. */
  private @Nullable Pulled pullThroughLimit(Limit limit) {
    Long offset = parseRowCount(limit.offset());
    Long count = parseRowCount(limit.count());
    if (offset == null || count == null || (limit.hasTies() && offset > 0)) {
      return null;
    }
    Variable rank = allocator.createVariable(Types.BIGINT);
    var call =
        new WindowCall(
            rank, Routine.ofFunction(limit.hasTies() ? "rank" : "row_number"), List.of(), null);
    Pulled ranked =
        pullThroughGroups(
            new Window(
                limit.input(), List.of(), limit.order(), WindowFrame.DEFAULT, List.of(call)));
    if (ranked == null) {
      return null;
    }
    List<Scalar> bounds = new ArrayList<>();
    bounds.add(new Comparison(Comparator.LESS_OR_EQUAL, rank, Constant.ofBigint(offset + count)));
    if (offset > 0) {
      bounds.add(new Comparison(Comparator.GREATER, rank, Constant.ofBigint(offset)));
    }
    return new Pulled(Relations.filter(ranked.relation(), bounds), ranked.conditions());
  }

  private static @Nullable Long parseRowCount(Scalar count) {
    return count instanceof Constant(String text, var _)
            && text != null
            && text.matches("\\d{1,18}")
        ? Long.valueOf(text)
        : null;
  }

  private @Nullable Pulled pullThroughGroups(Relation original) {
    Relation operator = original;
    if (needsInputOrder(original)
        && hasCorrelatedOrder(Relations.listInputs(original).getFirst())) {
      operator = SortKeyPropagator.addInputKeys(original, constraints, allocator);
      if (operator.equals(original)) {
        return null;
      }
    }
    List<Variable> keys =
        switch (operator) {
          case Aggregate aggregate -> aggregate.keys();
          case Window window -> window.partitionKeys();
          default -> ((DistinctOn) operator).keys();
        };
    Regrouped groups =
        isCorrelated(operator)
            ? null
            : regroupRows(pullCorrelation(Relations.listInputs(operator).getFirst()), keys);
    if (groups == null) {
      return null;
    }
    Relation regrouped =
        switch (operator) {
          case Aggregate old ->
              new Aggregate(groups.input(), groups.keys(), List.of(), old.calls());
          case Window old ->
              new Window(groups.input(), groups.keys(), old.order(), old.frame(), old.calls());
          default -> new DistinctOn(groups.input(), groups.keys(), ((DistinctOn) operator).order());
        };
    return new Pulled(regrouped, groups.conditions());
  }

  /** Returns whether {@link #pullThroughLimit} would remove the order of {@code input}. */
  private boolean hasCorrelatedOrder(Relation input) {
    return Orderings.isOrdered(input)
        && Relations.contains(
            input,
            each ->
                each instanceof Limit limit
                    && !limit.count().equals(Constant.ofBigint(1))
                    && !Collections.disjoint(outerColumns, Relations.listFreeVariables(limit)));
  }

  private static boolean needsInputOrder(Relation operator) {
    return switch (operator) {
      case Aggregate aggregate ->
          aggregate.calls().stream().anyMatch(SortKeyPropagator::observesOrder);
      case Window window
          when window.listFrames().equals(List.of(WindowFrame.DEFAULT))
              && window.calls().stream()
                  .noneMatch(call -> SortKeyPropagator.observesOrder(call.routine())) ->
          false;
      default -> Orderings.observesInputOrder(operator);
    };
  }

  private @Nullable Regrouped regroupRows(@Nullable Pulled input, List<Variable> oldKeys) {
    if (input == null) {
      return null;
    }
    Set<Variable> innerColumns = new HashSet<>(input.relation().columns());
    Set<Variable> keys = new LinkedHashSet<>(oldKeys);
    List<Assignment> computedKeys = new ArrayList<>();
    List<Scalar> conditions = new ArrayList<>();
    for (Scalar condition : input.conditions()) {
      if (!Conditions.readsAny(condition, Sets.difference(innerColumns, keys))
          && Conditions.respectsEquality(condition, keys::contains)) {
        conditions.add(condition);
        continue;
      }
      Comparison equality =
          Conditions.orientEquality(condition, innerColumns, outerColumns).orElse(null);
      if (equality == null || !Types.isOrderedScalar(equality.left().type())) {
        return null;
      }
      Scalar key = equality.left();
      if (!(key instanceof Variable)) {
        computedKeys.add(new Assignment(allocator.createVariable(key.type()), key));
        key = computedKeys.getLast().variable();
      }
      keys.add((Variable) key);
      conditions.add(new Comparison(Comparator.EQUAL, key, equality.right()));
    }
    return new Regrouped(
        Relations.extend(input.relation(), computedKeys), List.copyOf(keys), conditions);
  }

  /** Each input must equate the same outer values, whose inner operands become further columns. */
  private @Nullable Pulled pullThroughSetOperation(SetOperation operation) {
    Map<Scalar, Variable> keysByOuterValue = new LinkedHashMap<>();
    List<Relation> inputs = new ArrayList<>();
    for (Relation input : operation.inputs()) {
      Pulled pulled = pullCorrelation(input);
      Map<Scalar, Scalar> operands = pulled == null ? null : mapInnerOperands(pulled);
      if (pulled == null || operands == null) {
        return null;
      }
      if (inputs.isEmpty()) {
        operands.forEach((outer, inner) ->
            keysByOuterValue.put(
                outer, allocator.createVariable(Types.removeModifier(inner.type()))));
      }
      if (!operands.keySet().equals(keysByOuterValue.keySet())) {
        return null;
      }
      List<Assignment> assignments =
          new ArrayList<>(Lists.transform(input.columns(), Assignment::ofIdentity));
      for (Map.Entry<Scalar, Variable> key : keysByOuterValue.entrySet()) {
        Scalar inner = requireNonNull(operands.get(key.getKey()));
        if (!Types.hasSameBase(inner.type(), key.getValue().type())) {
          return null;
        }
        assignments.add(new Assignment(allocator.createVariable(inner.type()), inner));
      }
      inputs.add(new Project(pulled.relation(), assignments, false));
    }
    List<Scalar> conditions = new ArrayList<>();
    keysByOuterValue.forEach(
        (outer, key) -> conditions.add(new Comparison(Comparator.EQUAL, key, outer)));
    List<Variable> columns =
        ImmutableList.copyOf(Iterables.concat(operation.columns(), keysByOuterValue.values()));
    return new Pulled(new SetOperation(operation.operator(), inputs, columns), conditions);
  }

  /** Returns null unless each condition equates another outer value. */
  private @Nullable Map<Scalar, Scalar> mapInnerOperands(Pulled pulled) {
    Set<Variable> innerColumns = new HashSet<>(pulled.relation().columns());
    Map<Scalar, Scalar> operands = new LinkedHashMap<>();
    for (Scalar condition : pulled.conditions()) {
      Comparison equality =
          Conditions.orientEquality(condition, innerColumns, outerColumns).orElse(null);
      if (equality == null
          || !Types.isOrderedScalar(equality.left().type())
          || operands.put(equality.right(), equality.left()) != null) {
        return null;
      }
    }
    return operands;
  }
}

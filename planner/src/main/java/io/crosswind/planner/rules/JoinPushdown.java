package io.crosswind.planner.rules;

import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The part of {@link PredicatePushdown} for one join, with the simplification of outer joins. */
final class JoinPushdown {
  private final PredicatePushdown pushdown;
  private final PredicateInference inference;
  private final VariableAllocator allocator;
  private final Join join;
  private final Set<Variable> leftColumns;
  private final Set<Variable> rightColumns;
  private final List<Scalar> toLeft = new ArrayList<>();
  private final List<Scalar> toRight = new ArrayList<>();
  private final Set<Scalar> matching = new LinkedHashSet<>();
  private final List<Scalar> unmovable = new ArrayList<>();
  private final List<Scalar> above = new ArrayList<>();

  JoinPushdown(
      PredicatePushdown pushdown,
      PredicateInference inference,
      VariableAllocator allocator,
      Join join) {
    this.pushdown = pushdown;
    this.inference = inference;
    this.allocator = allocator;
    this.join = join;
    leftColumns = new HashSet<>(join.left().columns());
    rightColumns = new HashSet<>(join.right().columns());
  }

  /** See {@link PredicatePushdown#pushConjuncts}. */
  Relation pushConjuncts(List<Scalar> conjuncts, Set<Variable> nonNull) {
    JoinKind kind = join.kind();
    boolean needsLeft = kind != JoinKind.FULL || rejectsNullRow(conjuncts, nonNull, leftColumns);
    boolean isOuter = kind == JoinKind.LEFT || kind == JoinKind.FULL;
    if (isOuter && rejectsNullRow(conjuncts, nonNull, rightColumns)) {
      Join simpler =
          needsLeft
              ? new Join(JoinKind.INNER, join.left(), join.right(), join.condition())
              : new Join(JoinKind.LEFT, join.right(), join.left(), join.condition());
      return Relations.project(pushInto(simpler, conjuncts, nonNull), join.columns());
    }
    if (kind == JoinKind.FULL && needsLeft) {
      return pushInto(
          new Join(JoinKind.LEFT, join.left(), join.right(), join.condition()), conjuncts, nonNull);
    }
    if (kind == JoinKind.LEFT && conjuncts.stream().anyMatch(this::selectsUnmatchedRows)) {
      return pushIntoAntiJoin(conjuncts, nonNull);
    }
    distributeConjuncts(conjuncts);
    return rebuildJoin(nonNull);
  }

  private Relation pushInto(Join other, List<Scalar> conjuncts, Set<Variable> nonNull) {
    return new JoinPushdown(pushdown, inference, allocator, other)
        .pushConjuncts(conjuncts, nonNull);
  }

  private static boolean rejectsNullRow(
      List<Scalar> conjuncts, Set<Variable> nonNull, Set<Variable> columns) {
    return !Collections.disjoint(columns, nonNull)
        || conjuncts.stream().anyMatch(each -> Scalars.rejectsNulls(each, columns));
  }

  private boolean selectsUnmatchedRows(Scalar conjunct) {
    return conjunct instanceof NullTest(Variable column, boolean isNull)
        && isNull
        && rightColumns.contains(column)
        && Scalars.rejectsNulls(join.condition(), Set.of(column));
  }

  /** The right input's variables become NULL above the join, so the input gets new ones. */
  private Relation pushIntoAntiJoin(List<Scalar> conjuncts, Set<Variable> nonNull) {
    Map<Variable, Variable> renaming = new HashMap<>();
    join.right()
        .columns()
        .forEach(each -> renaming.put(each, allocator.createVariable(each.type())));
    var anti =
        new Join(
            JoinKind.ANTI,
            join.left(),
            Relations.renameVariables(join.right(), each -> renaming.getOrDefault(each, each)),
            Scalars.substitute(join.condition(), renaming));
    return pushdown.pushConjuncts(
        OperatorSimplifier.appendNulls(anti, join.right().columns()), conjuncts, nonNull);
  }

  private void distributeConjuncts(List<Scalar> conjuncts) {
    JoinKind kind = join.kind();
    boolean filtersLeft = kind == JoinKind.INNER || kind == JoinKind.SEMI;
    List<Scalar> premises = new ArrayList<>();
    for (Scalar conjunct : Conditions.listFactors(join.condition())) {
      if (kind == JoinKind.FULL || !pushdown.isMovable(conjunct)) {
        unmovable.add(conjunct);
      } else {
        premises.add(conjunct);
        placeCondition(conjunct, filtersLeft);
      }
    }
    for (Scalar conjunct : conjuncts) {
      if (kind == JoinKind.INNER) {
        placeCondition(conjunct, true);
      } else if (kind != JoinKind.FULL && !Conditions.readsAny(conjunct, rightColumns)) {
        toLeft.add(conjunct);
      } else {
        above.add(conjunct);
        addImpliedFilter(
            conjunct, kind == JoinKind.FULL ? new ArrayList<>() : toLeft, rightColumns);
      }
      List<Scalar> copies = inference.splitMergedColumn(conjunct, join.condition());
      if (copies.stream().anyMatch(this::readsOnlyLeft)
          && copies.stream().anyMatch(this::readsOnlyRight)) {
        copies.forEach(copy -> (readsOnlyLeft(copy) ? toLeft : toRight).add(copy));
      }
    }
    if (kind != JoinKind.FULL) {
      premises.addAll(toLeft);
      premises.addAll(toRight);
      premises.addAll(matching);
      for (Scalar derived :
          inference.deriveConditions(join, premises, Sets.union(leftColumns, rightColumns))) {
        if (Conditions.readsAny(derived, rightColumns)) {
          toRight.add(derived);
        } else if (filtersLeft) {
          toLeft.add(derived);
        }
      }
    }
  }

  private boolean readsOnlyLeft(Scalar conjunct) {
    return leftColumns.containsAll(Scalars.listVariables(conjunct))
        && Conditions.readsAny(conjunct, leftColumns);
  }

  private boolean readsOnlyRight(Scalar conjunct) {
    return rightColumns.containsAll(Scalars.listVariables(conjunct))
        && Conditions.readsAny(conjunct, rightColumns);
  }

  /** Places a conjunct that decides whether two rows match. */
  private void placeCondition(Scalar conjunct, boolean filtersLeft) {
    Set<Variable> variables = Scalars.listVariables(conjunct);
    if (filtersLeft && Collections.disjoint(rightColumns, variables)) {
      toLeft.add(conjunct);
    } else if (Collections.disjoint(leftColumns, variables)) {
      toRight.add(conjunct);
    } else {
      // A filter is where a subquery can become a join.
      boolean isFilter = join.kind() == JoinKind.INNER && Scalars.hasSubquery(conjunct);
      (isFilter ? above : matching).add(conjunct);
      addImpliedFilter(conjunct, toRight, leftColumns);
      if (filtersLeft) {
        addImpliedFilter(conjunct, toLeft, rightColumns);
      }
    }
  }

  private void addImpliedFilter(Scalar conjunct, List<Scalar> filters, Set<Variable> otherColumns) {
    if (conjunct instanceof Or or && inference.isEnabled()) {
      Conditions.findImpliedFilter(or, otherColumns).ifPresent(filters::add);
    }
  }

  private Relation rebuildJoin(Set<Variable> nonNull) {
    JoinKind kind = join.kind();
    unmovable.addAll(0, matching);
    Scalar condition = Scalars.conjoin(unmovable);
    Set<Variable> unmatchable = new HashSet<>(Constraints.listNullRejectedVariables(condition));
    Set<Variable> discarded = Sets.union(nonNull, unmatchable).immutableCopy();
    Set<Variable> leftNonNull =
        switch (kind) {
          case INNER, SEMI -> discarded;
          case LEFT, ANTI -> nonNull;
          case FULL -> Set.of();
        };
    Set<Variable> rightNonNull =
        switch (kind) {
          case INNER -> discarded;
          case LEFT, SEMI, ANTI -> unmatchable;
          case FULL -> Set.of();
        };
    Relation left = pushdown.pushConjuncts(join.left(), toLeft, leftNonNull);
    Relation right = pushdown.pushConjuncts(join.right(), toRight, rightNonNull);
    return PredicatePushdown.addFilter(
        new Join(kind, protectJoins(left), protectJoins(right), condition), above);
  }

  /**
   * Keeps this join from being reordered with the joins in {@code input}, if they may guard its
   * condition.
   */
  private Relation protectJoins(Relation input) {
    return unmovable.size() > matching.size() && Relations.contains(input, Join.class::isInstance)
        ? pushdown.protectInput(input, unmovable)
        : input;
  }
}

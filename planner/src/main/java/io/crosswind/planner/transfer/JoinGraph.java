package io.crosswind.planner.transfer;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The members of a tree of inner joins, or the two inputs of any join, and their conditions. */
public final class JoinGraph {
  private final JoinKind kind;
  private final List<Relation> members;
  private final List<List<Variable>> memberColumns;
  private final List<Scalar> conjuncts;

  /** For each conjunct, the members' columns that it reads. */
  private final List<List<Variable>> conjunctColumns = new ArrayList<>();

  /** Sets of expressions that the conjuncts make equal. */
  private final List<Set<Scalar>> equivalenceClasses = new ArrayList<>();

  /** The conjuncts, and the equalities that follow from them. */
  private final List<Scalar> impliedConjuncts;

  public JoinGraph(JoinKind kind, List<Relation> members, List<Scalar> conjuncts) {
    this.kind = kind;
    this.members = members;
    this.conjuncts = conjuncts;
    memberColumns = members.stream().map(member -> List.copyOf(member.columns())).toList();
    Set<Variable> allColumns = new HashSet<>();
    memberColumns.forEach(allColumns::addAll);
    for (Scalar conjunct : conjuncts) {
      conjunctColumns.add(
          Scalars.listVariables(conjunct).stream().filter(allColumns::contains).toList());
      addEquality(conjunct);
    }
    impliedConjuncts = new ArrayList<>(conjuncts);
    impliedConjuncts.removeIf(JoinGraph::isTransitiveEquality);
  }

  public static JoinGraph ofPair(Join join) {
    return new JoinGraph(
        join.kind(), List.of(join.left(), join.right()), Scalars.listConjuncts(join.condition()));
  }

  /** Flattens the independent inner joins from {@code root} down to those that are members. */
  public static JoinGraph ofInnerJoins(Join root, Predicate<Join> isMember) {
    List<Relation> members = new ArrayList<>();
    List<Scalar> conjuncts = new ArrayList<>();
    collectMembers(root, isMember, members, conjuncts);
    return new JoinGraph(JoinKind.INNER, members, conjuncts);
  }

  /** Returns whether the inputs of {@code join} may be joined in any order with other inputs. */
  public static boolean isReorderable(Join join) {
    return join.kind() == JoinKind.INNER
        && !Relations.isDependent(join)
        && !Scalars.isVolatile(join.condition())
        && !Scalars.hasSubquery(join.condition());
  }

  private static void collectMembers(
      Join join, Predicate<Join> isMember, List<Relation> members, List<Scalar> conjuncts) {
    for (Relation input : List.of(join.left(), join.right())) {
      if (input instanceof Join inner && isReorderable(inner) && !isMember.test(inner)) {
        collectMembers(inner, isMember, members, conjuncts);
      } else {
        members.add(input);
      }
    }
    conjuncts.addAll(Scalars.listConjuncts(join.condition()));
  }

  public List<Relation> members() {
    return members;
  }

  public List<Scalar> conjuncts() {
    return conjuncts;
  }

  /** Returns those of {@code filters} on the join's rows whose targets are in one member. */
  public List<KeyFilter> listDirectFilters(int memberIndex, List<KeyFilter> filters) {
    List<KeyFilter> direct = new ArrayList<>();
    for (KeyFilter filter : filters) {
      for (Scalar target : listPassableTargets(filter, memberIndex)) {
        if (KeyFilter.isExpressionOf(target, memberColumns.get(memberIndex))) {
          direct.add(filter.withTarget(target));
        }
      }
    }
    return direct;
  }

  /** Returns the direct filters of a member, and those of others that an equality carries to it. */
  public List<KeyFilter> listInheritedFilters(int memberIndex, List<KeyFilter> filters) {
    List<Variable> columns = memberColumns.get(memberIndex);
    List<KeyFilter> inherited = listDirectFilters(memberIndex, filters);
    for (KeyFilter filter : filters) {
      for (Scalar target : listPassableTargets(filter, memberIndex)) {
        if (!KeyFilter.isExpressionOf(target, columns)) {
          findEquivalenceClass(target).stream()
              .filter(other -> KeyFilter.isExpressionOf(other, columns))
              .map(filter::withTarget)
              .filter(carried -> !inherited.contains(carried))
              .forEach(inherited::add);
        }
      }
    }
    return inherited;
  }

  /** Returns whether the other members' rows may reduce the member at {@code memberIndex}. */
  public boolean isReducible(int memberIndex) {
    return kind == JoinKind.INNER
        || kind == JoinKind.SEMI
        || (kind != JoinKind.FULL && memberIndex == 1);
  }

  /** Returns the filters on a member by the rows of others. See {@link KeyFilter#deriveFilters}. */
  public List<KeyFilter> deriveFilters(int memberIndex, KeySource source, boolean isExact) {
    List<Variable> columns = memberColumns.get(memberIndex);
    List<Scalar> conditions = new ArrayList<>(impliedConjuncts);
    for (Set<Scalar> equal : equivalenceClasses) {
      findEquality(equal, columns, source.columns()).ifPresent(conditions::add);
    }
    return KeyFilter.deriveFilters(conditions, columns, source, isExact);
  }

  /** Returns the conditions of the join of two disjoint sets of members, given by their columns. */
  public List<Scalar> listConditions(List<Variable> left, List<Variable> right) {
    Set<Variable> leftSet = new HashSet<>(left);
    Set<Variable> rightSet = new HashSet<>(right);
    List<Scalar> conditions = new ArrayList<>();
    Set<Scalar> equatedOperands = new HashSet<>();
    for (int index = 0; index < conjuncts.size(); index++) {
      if (connectsSides(conjunctColumns.get(index), leftSet, rightSet)) {
        Scalar conjunct = conjuncts.get(index);
        conditions.add(conjunct);
        if (isTransitiveEquality(conjunct)) {
          equatedOperands.add(((Comparison) conjunct).left());
        }
      }
    }
    for (Set<Scalar> equal : equivalenceClasses) {
      // A class of two operands has only its own conjunct.
      if (equal.size() > 2 && Collections.disjoint(equal, equatedOperands)) {
        findEquality(equal, leftSet, rightSet).ifPresent(conditions::add);
      }
    }
    return conditions;
  }

  private static boolean connectsSides(
      List<Variable> columns, Set<Variable> left, Set<Variable> right) {
    int leftCount = 0;
    for (Variable column : columns) {
      if (left.contains(column)) {
        leftCount++;
      } else if (!right.contains(column)) {
        return false;
      }
    }
    return leftCount > 0 && leftCount < columns.size();
  }

  /** Returns the conjuncts that use one member or none, which no {@link #listConditions} has. */
  public List<Scalar> listLocalConjuncts() {
    return conjuncts.stream()
        .filter(conjunct -> {
          Set<Variable> variables = Scalars.listVariables(conjunct);
          return memberColumns.stream()
                  .filter(columns -> !Collections.disjoint(variables, columns))
                  .count()
              < 2;
        })
        .toList();
  }

  /**
   * Returns the expressions that may be filtered below the join in place of the filter's target.
   * Removing rows from a nullable side only turns them into NULLs, which must fail the filter too.
   * No such row may leave a barrier.
   */
  private List<Scalar> listPassableTargets(KeyFilter filter, int memberIndex) {
    if (filter.isInsideBarrier() && !kind.isMonotonic(memberIndex)) {
      return List.of();
    }
    Scalar target = filter.target();
    if (kind != JoinKind.FULL
        && (kind != JoinKind.LEFT || KeyFilter.isExpressionOf(target, memberColumns.getFirst()))) {
      return List.of(target);
    }
    if (filter.keepsNulls()) {
      return List.of();
    }
    if (kind == JoinKind.FULL
        && target instanceof Coalesce(var operands, var _)
        && operands.size() == 2
        && findEquivalenceClass(operands.getFirst()).contains(operands.getLast())
        && operands.stream().allMatch(this::isNullWithoutItsMember)
        && KeyFilter.isExpressionOf(operands.getFirst(), memberColumns.getFirst())
            != KeyFilter.isExpressionOf(operands.getLast(), memberColumns.getFirst())) {
      return operands;
    }
    return isNullWithoutItsMember(target) ? List.of(target) : List.of();
  }

  private boolean isNullWithoutItsMember(Scalar scalar) {
    return memberColumns.stream()
        .anyMatch(columns ->
            KeyFilter.isExpressionOf(scalar, columns)
                && Scalars.isStrictIn(scalar, Set.copyOf(columns)));
  }

  private static Optional<Scalar> findEquality(
      Set<Scalar> equal, Collection<Variable> left, Collection<Variable> right) {
    return findExpression(equal, left)
        .flatMap(first ->
            findExpression(equal, right)
                .map(second -> new Comparison(Comparator.EQUAL, first, second)));
  }

  private static Optional<Scalar> findExpression(Set<Scalar> equal, Collection<Variable> columns) {
    for (Scalar expression : equal) {
      if (KeyFilter.isExpressionOf(expression, columns)) {
        return Optional.of(expression);
      }
    }
    return Optional.empty();
  }

  private Set<Scalar> findEquivalenceClass(Scalar scalar) {
    for (Set<Scalar> equal : equivalenceClasses) {
      if (equal.contains(scalar)) {
        return equal;
      }
    }
    return Set.of();
  }

  private void addEquality(Scalar conjunct) {
    if (conjunct instanceof Comparison(var _, var left, var right)
        && isTransitiveEquality(conjunct)) {
      Set<Scalar> merged = new LinkedHashSet<>(findEquivalenceClass(left));
      merged.addAll(findEquivalenceClass(right));
      merged.addAll(List.of(left, right));
      equivalenceClasses.removeIf(equal -> equal.contains(left) || equal.contains(right));
      equivalenceClasses.add(merged);
    }
  }

  /** Comparisons of dates with timestamps are not transitive around a time zone transition. */
  public static boolean isTransitiveEquality(Scalar conjunct) {
    return conjunct instanceof Comparison(var comparator, var left, var right)
        && comparator == Comparator.EQUAL
        && (Types.hasSameBase(left.type(), right.type())
            || (Types.isInteger(left.type()) && Types.isInteger(right.type())))
        && !Scalars.isVolatile(conjunct)
        && !Scalars.hasSubquery(conjunct);
  }
}

package io.crosswind.planner.algebra;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traverses, builds and classifies scalar expressions. */
public final class Scalars {
  /** Starts the text of a template that is NULL if its first operand is. */
  public static final String STRICT_TEMPLATE_PREFIX = "pg_catalog.textcat((";

  private Scalars() {}

  /** Returns the direct operands. A subquery has none. */
  public static List<Scalar> listOperands(Scalar scalar) {
    return switch (scalar) {
      case Variable _, Constant _, Parameter _, InputArray _, Subquery _ -> List.of();
      case Call call -> call.arguments();
      case Comparison comparison -> List.of(comparison.left(), comparison.right());
      case ArrayComparison comparison -> List.of(comparison.left(), comparison.array());
      case ArrayConstructor array -> array.elements();
      case And and -> and.operands();
      case Or or -> or.operands();
      case Not not -> List.of(not.operand());
      case NullTest test -> List.of(test.operand());
      case Case choice ->
          ImmutableList.copyOf(Iterables.concat(choice.conditions(), choice.results()));
      case Coalesce coalesce -> coalesce.operands();
      case Template template -> template.operands();
    };
  }

  /** Returns {@code scalar} itself if {@code mapper} returns each operand itself. */
  public static Scalar mapOperands(Scalar scalar, UnaryOperator<Scalar> mapper) {
    List<Scalar> operands = listOperands(scalar);
    List<Scalar> mapped = mapList(operands, mapper);
    return isSame(mapped, operands) ? scalar : withOperands(scalar, mapped);
  }

  private static Scalar withOperands(Scalar scalar, List<Scalar> operands) {
    return switch (scalar) {
      case Variable _, Constant _, Parameter _, InputArray _, Subquery _ -> scalar;
      case Call call -> new Call(call.routine(), operands, call.type());
      case Comparison old -> new Comparison(old.comparator(), operands.get(0), operands.get(1));
      case ArrayComparison old ->
          new ArrayComparison(old.comparator(), old.isAny(), operands.get(0), operands.get(1));
      case ArrayConstructor array -> new ArrayConstructor(operands, array.type());
      case And _ -> new And(operands);
      case Or _ -> new Or(operands);
      case Not _ -> new Not(operands.getFirst());
      case NullTest test -> new NullTest(operands.getFirst(), test.isNull());
      case Case(var conditions, var _, var type) ->
          new Case(
              operands.subList(0, conditions.size()),
              operands.subList(conditions.size(), operands.size()),
              type);
      case Coalesce coalesce -> new Coalesce(operands, coalesce.type());
      case Template old -> new Template(old.texts(), operands, old.routines(), old.type());
    };
  }

  /** Returns {@code elements} itself if {@code mapper} returns each element itself. */
  static <T> List<T> mapList(List<T> elements, UnaryOperator<T> mapper) {
    List<T> mapped = null;
    for (int index = 0; index < elements.size(); index++) {
      T element = mapper.apply(elements.get(index));
      if (!isSame(element, elements.get(index))) {
        mapped = mapped == null ? new ArrayList<>(elements) : mapped;
        mapped.set(index, element);
      }
    }
    return mapped == null ? elements : mapped;
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(Object first, Object second) {
    return first == second;
  }

  /** Applies {@code rule} to every node from the bottom up, also inside subqueries. */
  public static Scalar rewrite(Scalar scalar, UnaryOperator<Scalar> rule) {
    if (scalar instanceof Subquery(var kind, var relation, var test, var type)) {
      return rule.apply(
          new Subquery(
              kind,
              Relations.rewriteScalars(relation, rule),
              test == null ? null : rewrite(test, rule),
              type));
    }
    return rule.apply(mapOperands(scalar, operand -> rewrite(operand, rule)));
  }

  /** Maps the relation of each subquery that is not inside another one's relation. */
  public static Scalar mapSubqueries(Scalar scalar, UnaryOperator<Relation> mapper) {
    if (scalar instanceof Subquery(var kind, var relation, var test, var type)) {
      return new Subquery(
          kind, mapper.apply(relation), test == null ? null : mapSubqueries(test, mapper), type);
    }
    return mapOperands(scalar, operand -> mapSubqueries(operand, mapper));
  }

  /** Replaces free variables, also inside subqueries. */
  public static Scalar substitute(Scalar scalar, Map<Variable, ? extends Scalar> values) {
    return values.isEmpty() ? scalar : rewrite(scalar, createSubstitution(values));
  }

  static UnaryOperator<Scalar> createSubstitution(Map<Variable, ? extends Scalar> values) {
    return node -> {
      Scalar value = node instanceof Variable variable ? values.get(variable) : null;
      return value == null ? node : value;
    };
  }

  /** Visits every node, and the tests of subqueries, but not their relations. */
  public static void visit(Scalar scalar, Consumer<Scalar> visitor) {
    visitor.accept(scalar);
    if (scalar instanceof Subquery subquery && subquery.test() != null) {
      visit(subquery.test(), visitor);
    }
    for (Scalar operand : listOperands(scalar)) {
      visit(operand, visitor);
    }
  }

  /** Searches the nodes that {@link #visit} reaches. */
  public static boolean contains(Scalar scalar, Predicate<Scalar> predicate) {
    if (predicate.test(scalar)) {
      return true;
    }
    if (scalar instanceof Subquery subquery) {
      return subquery.test() != null && contains(subquery.test(), predicate);
    }
    for (Scalar operand : listOperands(scalar)) {
      if (contains(operand, predicate)) {
        return true;
      }
    }
    return false;
  }

  /** Counts a subquery as one node. */
  public static int countNodes(Scalar scalar) {
    int count = 1;
    for (Scalar operand : listOperands(scalar)) {
      count += countNodes(operand);
    }
    return count;
  }

  /** Returns the subqueries that are not inside another one's relation. */
  public static List<Subquery> listSubqueries(Scalar scalar) {
    List<Subquery> subqueries = new ArrayList<>();
    visit(
        scalar,
        node -> {
          if (node instanceof Subquery subquery) {
            subqueries.add(subquery);
          }
        });
    return subqueries;
  }

  public static boolean hasSubquery(Scalar scalar) {
    return contains(scalar, Subquery.class::isInstance);
  }

  /** Returns the free variables, in order of appearance. */
  public static Set<Variable> listVariables(Scalar scalar) {
    Set<Variable> variables = new LinkedHashSet<>();
    collectVariables(scalar, variables);
    return variables;
  }

  /** Adds the free variables to {@code variables}. */
  public static void collectVariables(Scalar scalar, Collection<Variable> variables) {
    switch (scalar) {
      case Variable variable -> variables.add(variable);
      case Subquery(var _, var relation, var test, var _) -> {
        if (test != null) {
          Set<Variable> tested = listVariables(test);
          relation.columns().forEach(tested::remove);
          variables.addAll(tested);
        }
        variables.addAll(Relations.listFreeVariables(relation));
      }
      default -> {
        for (Scalar operand : listOperands(scalar)) {
          collectVariables(operand, variables);
        }
      }
    }
  }

  /** Returns the operands of nested ANDs; none for the constant true. */
  public static List<Scalar> listConjuncts(Scalar condition) {
    if (condition instanceof And(var operands)) {
      List<Scalar> conjuncts = new ArrayList<>();
      operands.forEach(operand -> conjuncts.addAll(listConjuncts(operand)));
      return conjuncts;
    }
    return condition.equals(Constant.TRUE) ? List.of() : List.of(condition);
  }

  /** Returns the operands of nested ORs. */
  public static List<Scalar> listDisjuncts(Scalar condition) {
    return condition instanceof Or(var operands)
        ? operands.stream().flatMap(operand -> listDisjuncts(operand).stream()).toList()
        : List.of(condition);
  }

  public static Scalar conjoin(Collection<? extends Scalar> conjuncts) {
    return conjuncts.size() > 1
        ? new And(List.copyOf(conjuncts))
        : conjuncts.isEmpty() ? Constant.TRUE : conjuncts.iterator().next();
  }

  public static Scalar disjoin(Collection<? extends Scalar> disjuncts) {
    return disjuncts.size() > 1
        ? new Or(List.copyOf(disjuncts))
        : disjuncts.isEmpty() ? Constant.FALSE : disjuncts.iterator().next();
  }

  /** Returns a constant that {@code variable} does not exceed where {@code conjunct} is true. */
  public static Optional<Constant> findUpperBound(Scalar conjunct, Variable variable) {
    if (conjunct instanceof Comparison(var comparator, Constant bound, Variable right)) {
      return findUpperBound(new Comparison(comparator.commute(), right, bound), variable);
    }
    return conjunct instanceof Comparison(var comparator, var left, Constant bound)
            && left.equals(variable)
            && Set.of(Comparator.EQUAL, Comparator.LESS, Comparator.LESS_OR_EQUAL)
                .contains(comparator)
        ? Optional.of(bound)
        : Optional.empty();
  }

  /** Returns {@code condition IS NOT TRUE}. */
  public static Scalar createIsNotTrue(Scalar condition) {
    return new Not(new Coalesce(List.of(condition, Constant.FALSE), Scalar.BOOLEAN));
  }

  /** Returns the routines that {@code node} itself calls. */
  public static List<Routine> listRoutines(Scalar node) {
    return switch (node) {
      case Call call -> List.of(call.routine());
      case Template template -> template.routines();
      default -> List.of();
    };
  }

  /** Returns whether two evaluations for one row may differ. It includes subqueries. */
  public static boolean isVolatile(Scalar scalar) {
    return contains(
        scalar,
        node ->
            node instanceof Subquery subquery
                ? Relations.isVolatile(subquery.relation())
                : callsRoutine(node, routine -> routine.volatility() == Volatility.VOLATILE));
  }

  public static boolean returnsSet(Scalar scalar) {
    return contains(scalar, node -> callsRoutine(node, Routine::returnsSet));
  }

  private static boolean callsRoutine(Scalar node, Predicate<Routine> predicate) {
    return node instanceof Call call
        ? predicate.test(call.routine())
        : node instanceof Template template && template.routines().stream().anyMatch(predicate);
  }

  /** Returns false only if {@code scalar} raises no error for any input. */
  public static boolean canFail(Scalar scalar) {
    return contains(scalar, node -> ErrorRisk.assessNode(node) != ErrorRisk.NONE);
  }

  /**
   * Returns whether {@code scalar} has an operation that queries commonly guard, such as a division
   * or a cast of text. Unlike {@link #canFail}, it ignores overflow.
   */
  public static boolean needsGuard(Scalar scalar) {
    return contains(
        scalar, node -> ErrorRisk.assessNode(node) == ErrorRisk.INVALID_INPUT && readsRows(node));
  }

  /**
   * Like {@link #canFail}, but ignores the operations on constants that every row reaches, which
   * fail for all rows or none.
   */
  public static boolean canFailOnRow(Scalar scalar) {
    if (!readsRows(scalar)) {
      return false;
    }
    return switch (scalar) {
      case And _, Or _, Case _, Coalesce _, Template _ -> canFailWhenReached(scalar);
      default ->
          ErrorRisk.assessNode(scalar) != ErrorRisk.NONE
              || listOperands(scalar).stream().anyMatch(Scalars::canFailOnRow);
    };
  }

  private static boolean canFailWhenReached(Scalar scalar) {
    return ErrorRisk.assessNode(scalar) == ErrorRisk.NONE
        ? listOperands(scalar).stream().anyMatch(Scalars::canFailWhenReached)
        : !Leakproofness.isLeakproof(scalar);
  }

  /** Returns whether {@code scalar} can fail if all of {@code variables} are NULL. */
  public static boolean canFailOnNulls(Scalar scalar, Set<Variable> variables) {
    return contains(
        scalar,
        node ->
            ErrorRisk.assessNode(node) != ErrorRisk.NONE
                && readsRows(node)
                && !isStrictIn(node, variables));
  }

  /**
   * Returns whether {@code scalar} may be evaluated for rows that a join will remove.
   *
   * @param allowsEarlyErrors whether the query would be retried after an overflow
   */
  public static boolean canEvaluateEarly(Scalar scalar, boolean allowsEarlyErrors) {
    return allowsEarlyErrors ? !needsGuard(scalar) : !canFailOnRow(scalar);
  }

  /**
   * Returns whether an earlier operand of {@code parent} can prevent the evaluation of {@code
   * operand}.
   */
  public static boolean isGuardedOperand(Scalar parent, Scalar operand) {
    boolean isConditional =
        parent instanceof Case
            || parent instanceof Coalesce
            || parent instanceof Or
            || parent instanceof And
            || parent instanceof Template;
    return isConditional
        && !isSame(
            operand,
            parent instanceof Case choice
                ? choice.conditions().getFirst()
                : listOperands(parent).getFirst());
  }

  private static boolean readsRows(Scalar scalar) {
    return contains(scalar, node -> node instanceof Variable || node instanceof Subquery);
  }

  /** Returns whether {@code scalar} is NULL if {@code variable} is. */
  public static boolean isStrictIn(Scalar scalar, Variable variable) {
    return isStrictIn(scalar, Set.of(variable));
  }

  /** Returns whether {@code scalar} is NULL if all of {@code variables} are. */
  public static boolean isStrictIn(Scalar scalar, Set<Variable> variables) {
    Predicate<Scalar> isStrict = operand -> isStrictIn(operand, variables);
    return switch (scalar) {
      case Variable variable -> variables.contains(variable);
      case Constant constant -> constant.text() == null;
      case Call call -> call.routine().isStrict() && call.arguments().stream().anyMatch(isStrict);
      case Comparison(var comparator, var left, var right) ->
          comparator != Comparator.NOT_DISTINCT && (isStrict.test(left) || isStrict.test(right));
      case ArrayComparison(var _, var _, var left, ArrayConstructor array) ->
          !array.elements().isEmpty() && isStrict.test(left);
      case ArrayComparison(var _, var _, var left, Constant(String array, var _)) ->
          !"{}".equals(array) && isStrict.test(left);
      case Not not -> isStrict.test(not.operand());
      case Template template ->
          template.texts().getFirst().startsWith(STRICT_TEMPLATE_PREFIX)
              && isStrict.test(template.operands().getFirst());
      case Case choice -> choice.results().stream().allMatch(isStrict);
      case And _, Or _, Coalesce _ -> listOperands(scalar).stream().allMatch(isStrict);
      default -> false;
    };
  }

  /** Returns whether {@code condition} is false or NULL if all of {@code variables} are NULL. */
  public static boolean rejectsNulls(Scalar condition, Set<Variable> variables) {
    return switch (condition) {
      case And and -> and.operands().stream().anyMatch(each -> rejectsNulls(each, variables));
      case Or or -> or.operands().stream().allMatch(each -> rejectsNulls(each, variables));
      case NullTest test -> !test.isNull() && isStrictIn(test.operand(), variables);
      case ArrayComparison comparison when comparison.isAny() ->
          isStrictIn(comparison.left(), variables) || isStrictIn(comparison.array(), variables);
      case Subquery(var kind, var _, var test, var _) ->
          kind == Scalar.SubqueryKind.ANY && test != null && rejectsNulls(test, variables);
      default -> isStrictIn(condition, variables);
    };
  }

  /**
   * Casts between number types, from {@code varchar} to {@code text}, or to the same type without
   * its modifier. Any other cast must be one that PostgreSQL makes through text.
   */
  public static Scalar createCast(Scalar operand, ValueType type) {
    if (operand.type().equals(type)) {
      return operand;
    }
    String source = Types.getBaseName(operand.type());
    String target = Types.getBaseName(type);
    String function = findNumberCastFunction(target);
    Routine routine;
    if (source.equals(target) || (source.equals("character varying") && target.equals("text"))) {
      routine = Routine.ofCast(Routine.BINARY_CAST, source, Volatility.IMMUTABLE);
    } else if (!function.isEmpty() && !findNumberCastFunction(source).isEmpty()) {
      routine = Routine.ofCast(function, source, Volatility.IMMUTABLE);
    } else {
      routine = Routine.ofCast(Routine.TEXT_CAST, source, Volatility.STABLE);
    }
    return new Call(routine, List.of(operand), type);
  }

  private static String findNumberCastFunction(String typeName) {
    return switch (typeName) {
      case "smallint" -> "int2";
      case "integer" -> "int4";
      case "bigint" -> "int8";
      case "real" -> "float4";
      case "double precision" -> "float8";
      case "numeric" -> "numeric";
      default -> "";
    };
  }
}

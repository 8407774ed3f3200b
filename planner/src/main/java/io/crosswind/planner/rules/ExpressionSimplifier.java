package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Folds constants and normalizes boolean expressions, under three-valued logic. */
final class ExpressionSimplifier {
  private static final Constant UNKNOWN = new Constant(null, Types.BOOLEAN);

  private ExpressionSimplifier() {}

  static Relation simplifyExpressions(Relation relation) {
    return Relations.rewriteScalars(relation, ExpressionSimplifier::simplifyNode);
  }

  /** It does not enter the relations of subqueries. */
  static Scalar simplify(Scalar scalar) {
    return simplifyNode(Scalars.mapOperands(scalar, ExpressionSimplifier::simplify));
  }

  /** The operands of {@code node} are already simplified. */
  private static Scalar simplifyNode(Scalar node) {
    return switch (node) {
      case Call call -> simplifyCall(call);
      case Comparison comparison -> simplifyComparison(comparison);
      case ArrayComparison(var comparator, var _, var left, ArrayConstructor(var elements, var _))
          when elements.size() == 1 ->
          simplifyComparison(new Comparison(comparator, left, elements.getFirst()));
      case ArrayComparison(
              var comparator,
              boolean isAny,
              var left,
              Subquery(var kind, var relation, var _, var _))
          when kind == SubqueryKind.ARRAY
              && !Types.isArray(relation.columns().getFirst().type())
              && !Scalars.returnsSet(left) ->
          simplifyNode(
              new Subquery(
                  isAny ? SubqueryKind.ANY : SubqueryKind.ALL,
                  relation,
                  new Comparison(comparator, left, relation.columns().getFirst()),
                  Types.BOOLEAN));
      case ArrayComparison(
              var comparator,
              boolean isAny,
              var left,
              Call(var routine, var arguments, var type))
          when routine.syntax() == Routine.Syntax.CAST
              && arguments.getFirst() instanceof Subquery array
              && array.kind() == SubqueryKind.ARRAY
              && type.equals(Types.arrayOf(Types.TEXT))
              && Types.removeModifier(Types.getElementType(array.type()))
                  .equals(ValueType.of("character varying")) ->
          // A comparison takes varchar as text.
          simplifyNode(new ArrayComparison(comparator, isAny, left, array));
      case And(var operands) -> simplifyJunction(operands, true);
      case Or(var operands) -> simplifyJunction(operands, false);
      case Not(var operand) -> negate(operand);
      case NullTest(Constant constant, boolean isNull) -> toConstant(isNull(constant) == isNull);
      case Case choice -> keepType(simplifyCase(choice), choice);
      case Coalesce(var operands, var _)
          when operands.getFirst() instanceof Constant first && !isNull(first) ->
          keepType(first, node);
      case Subquery(var kind, var relation, Scalar test, var type)
          when kind == SubqueryKind.ALL && test != null ->
          new Not(new Subquery(SubqueryKind.ANY, relation, negate(test), type));
      case Subquery(
              var kind,
              Project(var input, var assignments, boolean returnsSets),
              var _,
              var _)
          when kind == SubqueryKind.SCALAR
              && input.equals(Values.SINGLE_ROW)
              && !returnsSets
              && !RelativeTimeLiterals.isSubqueryReplacement(assignments.getFirst().value())
              && !Scalars.isVolatile(assignments.getFirst().value()) ->
          keepType(assignments.getFirst().value(), node);
      default -> node;
    };
  }

  private static Scalar keepType(Scalar simplified, Scalar original) {
    return Types.hasSameBase(simplified.type(), original.type()) ? simplified : original;
  }

  private static Scalar simplifyCall(Call call) {
    List<Scalar> arguments = call.arguments();
    Routine routine = call.routine();
    if (arguments.size() == 1
        && routine.implementation().equals(Routine.ARRAY_CAST)
        && arguments.getFirst() instanceof ArrayConstructor array) {
      return castElements(array, call);
    }
    if (arguments.isEmpty()
        || routine.returnsSet()
        || !arguments.stream().allMatch(Constant.class::isInstance)) {
      return call;
    }
    if (routine.isStrict()
        && arguments.stream().anyMatch(ExpressionSimplifier::isNull)
        && Types.isOrderedScalar(call.type())) {
      return new Constant(null, call.type());
    }
    return Objects.requireNonNullElse(ConstantEvaluator.evaluateCall(call), call);
  }

  private static Scalar castElements(ArrayConstructor array, Call cast) {
    List<Scalar> elements = new ArrayList<>();
    for (Scalar element : array.elements()) {
      Constant value =
          element instanceof Constant constant
              ? ConstantEvaluator.evaluateCast(constant, Types.getElementType(cast.type()))
              : null;
      if (value == null) {
        return cast;
      }
      elements.add(value);
    }
    return new ArrayConstructor(elements, cast.type());
  }

  /** It puts a constant on the right. */
  private static Scalar simplifyComparison(Comparison comparison) {
    Comparator comparator = comparison.comparator();
    Scalar left = comparison.left();
    Scalar right = comparison.right();
    if (left instanceof Constant && !(right instanceof Constant)) {
      return simplifyComparison(
          new Comparison(comparator.commute(), /* left= */ right, /* right= */ left));
    }
    if (!(right instanceof Constant constant) || Scalars.returnsSet(left)) {
      return comparison;
    }
    if (isNull(left) || isNull(right)) {
      return comparator == Comparator.NOT_DISTINCT
          ? simplifyNode(new NullTest(isNull(right) ? left : right, true))
          : UNKNOWN;
    }
    Boolean result =
        left instanceof Constant other
            ? ConstantEvaluator.compare(comparator, other, constant)
            : null;
    return result == null ? comparison : toConstant(result);
  }

  private static Scalar simplifyJunction(List<Scalar> operands, boolean isAnd) {
    List<Scalar> remaining = new ArrayList<>();
    for (Scalar operand : operands) {
      if (operand.equals(toConstant(!isAnd))) {
        return operand;
      }
      if (!operand.equals(toConstant(isAnd))) {
        remaining.addAll(isAnd ? Scalars.listConjuncts(operand) : Scalars.listDisjuncts(operand));
      }
    }
    return isAnd ? Scalars.conjoin(remaining) : Scalars.disjoin(remaining);
  }

  private static Scalar negate(Scalar operand) {
    return switch (operand) {
      case Constant constant ->
          isNull(constant) ? constant : toConstant(!constant.equals(Constant.TRUE));
      case Not(var inner) -> inner;
      case NullTest(var inner, boolean isNull) -> new NullTest(inner, !isNull);
      case And(var operands) -> simplifyJunction(negateAll(operands), false);
      case Or(var operands) -> simplifyJunction(negateAll(operands), true);
      case Comparison(var comparator, var left, var right) when comparator.negate() != null ->
          new Comparison(requireNonNull(comparator.negate()), left, right);
      case ArrayComparison(var comparator, boolean isAny, var left, var array) ->
          new ArrayComparison(requireNonNull(comparator.negate()), !isAny, left, array);
      default -> new Not(operand);
    };
  }

  private static List<Scalar> negateAll(List<Scalar> operands) {
    return operands.stream().map(ExpressionSimplifier::negate).toList();
  }

  private static Scalar simplifyCase(Case choice) {
    if (choice.conditions().stream().noneMatch(Constant.class::isInstance)) {
      return choice;
    }
    List<Scalar> conditions = new ArrayList<>();
    List<Scalar> results = new ArrayList<>();
    int index = 0;
    for (; index < choice.conditions().size(); index++) {
      Scalar condition = choice.conditions().get(index);
      if (condition.equals(Constant.TRUE)) {
        break;
      } else if (!(condition instanceof Constant)) {
        conditions.add(condition);
        results.add(choice.results().get(index));
      }
    }
    results.add(choice.results().get(index));
    // A dropped result may be the one that gives the CASE its collation.
    if (choice.type().collation() != null) {
      return choice;
    }
    return conditions.isEmpty() ? results.getFirst() : new Case(conditions, results, choice.type());
  }

  private static boolean isNull(Scalar scalar) {
    return scalar instanceof Constant constant && constant.text() == null;
  }

  private static Constant toConstant(boolean value) {
    return value ? Constant.TRUE : Constant.FALSE;
  }
}

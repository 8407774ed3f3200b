package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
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
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The allowlist of expressions that may be evaluated on the rows that a barrier hides. None raises
 * an error for any input. Constants are no exception: whether a failing operation on constants is
 * reached can depend on the row.
 */
public final class Leakproofness {
  private static final Pattern BOOLEAN_TEST =
      Pattern.compile("\\( IS (NOT )?(TRUE|FALSE|UNKNOWN)\\)");
  private static final Pattern SHORT_NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?");

  // Within these bounds, no sum of a time and offsets leaves the range of its type.
  private static final int MAX_TIME_NODE_COUNT = 9;
  private static final Pattern BOUNDED_TIME = Pattern.compile("[12]\\d{3}-[-+:. \\d]+");
  private static final Pattern BOUNDED_OFFSET =
      Pattern.compile(
          "-?\\d{1,5}|(\\d{1,3} years? ?)?(\\d{1,2} mons? ?)?(\\d{1,4} days? ?)?(\\d{2,4}:[:.\\d]+)?");
  private static final Pattern TRUNCATION_UNIT =
      Pattern.compile("second|minute|hour|day|week|month|quarter|year");
  private static final Set<ValueType> TIME_TYPES =
      Set.of(Types.DATE, Types.TIMESTAMP, Types.TIMESTAMPTZ);

  private Leakproofness() {}

  public static boolean isLeakproof(Scalar scalar) {
    return isLeakproofNode(scalar)
        ? Scalars.listOperands(scalar).stream().allMatch(Leakproofness::isLeakproof)
        : Scalars.countNodes(scalar) <= MAX_TIME_NODE_COUNT && isBoundedTime(scalar);
  }

  private static boolean isLeakproofNode(Scalar node) {
    return switch (node) {
      case Variable _, And _, Or _, Not _, NullTest _ -> true;
      // The constraints of a domain are checked when its literal is evaluated.
      case Constant _ -> !Types.isUserDefined(node.type());
      case Case _, Coalesce _ -> hasBuiltInCollation(node);
      case Comparison(var _, var left, var right) ->
          Types.isOrderedScalar(left.type())
              && Types.isOrderedScalar(right.type())
              && hasBuiltInCollation(node);
      case ArrayComparison(var _, var _, var left, var array) ->
          Types.isOrderedScalar(left.type())
              && Types.isOrderedScalar(Types.getElementType(array.type()))
              && hasBuiltInCollation(node);
      // An array of columns can exceed the size limit.
      case ArrayConstructor _ -> Scalars.listVariables(node).isEmpty();
      case Call call ->
          call.routine().schema() == null
              && (call.routine().isLeakproof() || isTotalCast(call))
              && hasBuiltInCollation(node);
      case Template template -> BOOLEAN_TEST.matcher(String.join("", template.texts())).matches();
      case Parameter _, InputArray _, Subquery _ -> false;
    };
  }

  /** Conflicting and nondeterministic collations raise errors only when a row is compared. */
  private static boolean hasBuiltInCollation(Scalar node) {
    List<String> collations =
        Scalars.listOperands(node).stream()
            .flatMap(operand -> Stream.ofNullable(operand.type().collation()))
            .distinct()
            .toList();
    return collations.isEmpty()
        || (collations.size() == 1 && collations.getFirst().startsWith("pg_catalog."));
  }

  private static boolean isTotalCast(Call call) {
    if (call.routine().syntax() != Routine.Syntax.CAST
        || Types.isArray(call.type()) != Types.isArray(call.arguments().getFirst().type())) {
      return false;
    }
    Scalar operand = call.arguments().getFirst();
    ValueType source = Types.getElementType(operand.type());
    ValueType target = Types.getElementType(call.type());
    boolean isSmallNumber =
        Types.isInteger(source)
            || (Types.isExactNumber(source) && matchesConstant(operand, SHORT_NUMBER));
    return (call.routine().implementation().equals(Routine.BINARY_CAST)
            && Types.isOrderedScalar(target))
        || (Types.isString(source) && target.name().equals("text"))
        || Types.isWiderInteger(target, source)
        || (isSmallNumber && (target.equals(Types.NUMERIC) || target.equals(Types.DOUBLE)));
  }

  /** Accepts expressions such as {@code now() - interval '7 days'}, once the clock is bound. */
  private static boolean isBoundedTime(Scalar scalar) {
    if (!TIME_TYPES.contains(scalar.type())) {
      return false;
    }
    if (!(scalar instanceof Call(var routine, var arguments, var _)) || routine.schema() != null) {
      return matchesConstant(scalar, BOUNDED_TIME);
    }
    if (routine.syntax() == Routine.Syntax.CAST) {
      return isBoundedTime(arguments.getFirst());
    }
    return arguments.size() == 2
        && switch (routine.name()) {
          case "+", "-" ->
              isBoundedTime(arguments.getFirst())
                  && matchesConstant(arguments.getLast(), BOUNDED_OFFSET);
          case "date_trunc" ->
              matchesConstant(arguments.getFirst(), TRUNCATION_UNIT)
                  && isBoundedTime(arguments.getLast());
          default -> false;
        };
  }

  private static boolean matchesConstant(Scalar scalar, Pattern pattern) {
    return scalar instanceof Constant(String text, var _)
        && text != null
        && pattern.matcher(text).matches();
  }
}

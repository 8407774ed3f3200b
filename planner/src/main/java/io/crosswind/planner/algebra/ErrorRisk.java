package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The inputs for which one expression node, not counting its operands, raises an error. */
enum ErrorRisk {
  NONE,
  /** Only values near the limits of their type, or all values if a constant is invalid. */
  OVERFLOW,
  /** Ordinary values, such as a zero divisor. */
  INVALID_INPUT;

  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          ("lower upper initcap btrim ltrim rtrim length char_length octet_length md5 left right"
                  + " strpos position reverse starts_with textcat textanycat anytextcat concat"
                  + " concat_ws isfinite floor ceil ceiling sign jsonb_object_field"
                  + " jsonb_object_field_text jsonb_array_element jsonb_array_element_text"
                  + " jsonb_extract_path jsonb_extract_path_text jsonb_contains jsonb_contained"
                  + " jsonb_exists jsonb_typeof cardinality array_length array_to_string"
                  + " translate ascii to_json to_jsonb num_nulls num_nonnulls"
                  + " jsonb_exists_any jsonb_exists_all network_sub network_subeq network_sup"
                  + " network_supeq range_contains_elem elem_contained_by_range range_overlaps overlaps")
              .split(" "));

  /** They fail if the type of the elements has no equality. */
  private static final Set<String> ARRAY_SEARCHES =
      Set.of("arrayoverlap", "arraycontains", "arraycontained");

  private static final Set<String> OVERFLOWING_NAMES =
      Set.of(
          ("+ - * || abs round trunc date date_trunc date_part extract to_char age timezone replace lpad rpad date_bin"
                  + " json_build_object jsonb_build_object jsonb_build_array json_build_array")
              .split(" "));
  private static final Set<String> PATTERN_OPERATORS = Set.of("~~", "!~~", "~~*", "!~~*");
  private static final Set<String> COMPARISON_OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");
  private static final Set<String> REGEX_OPERATORS = Set.of("~", "!~", "~*", "!~*");
  private static final Set<String> SUBSTRING_FUNCTIONS =
      Set.of("substr", "substring", "split_part");
  private static final Pattern POSITIVE_NUMBER = Pattern.compile("[1-9][0-9.]*");

  private static final Set<String> NUMERIC_ARITHMETIC =
      Set.of("numeric_add", "numeric_sub", "numeric_mul");

  /** A product of 32 numbers of 2,000 digits is within the 131,072 digits of {@code numeric}. */
  private static final int MAX_ARITHMETIC_DEPTH = 5;

  private static final int MAX_DECLARED_DIGIT_COUNT = 1000;

  static ErrorRisk assessNode(Scalar node) {
    return switch (node) {
      case Call call -> call.routine().isLeakproof() ? NONE : assessCall(call);
      case Template template ->
          template.routines().stream().allMatch(ErrorRisk::isTotal) ? NONE : INVALID_INPUT;
      case Subquery _ -> INVALID_INPUT;
      default -> NONE;
    };
  }

  private static boolean isTotal(Routine routine) {
    return routine.isLeakproof()
        || (routine.schema() == null && COMPARISON_OPERATORS.contains(routine.name()));
  }

  /** Returns whether {@code divisor} is {@code NULLIF(x, 0)}. */
  private static boolean excludesZero(Scalar divisor) {
    if (divisor instanceof Call cast && cast.routine().syntax() == Routine.Syntax.CAST) {
      return Types.isInteger(cast.arguments().getFirst().type())
          && excludesZero(cast.arguments().getFirst());
    }
    return divisor instanceof Template template
        && template.texts().getFirst().equals("NULLIF(")
        && template.operands().getLast() instanceof Constant zero
        && "0".equals(zero.text());
  }

  private static ErrorRisk assessCall(Call call) {
    Routine routine = call.routine();
    List<Scalar> arguments = call.arguments();
    if (routine.schema() != null || arguments.isEmpty()) {
      return INVALID_INPUT;
    }
    if (routine.syntax() == Routine.Syntax.CAST) {
      return assessCast(routine, arguments.getFirst().type(), call.type());
    }
    // Substring searches refuse a nondeterministic collation, which is always user-defined.
    String collation = arguments.getFirst().type().collation();
    if (collation != null && !collation.startsWith("pg_catalog.")) {
      return INVALID_INPUT;
    }
    String name = routine.name();
    if (TOTAL_FUNCTIONS.contains(routine.implementation())
        || isBoundedNumber(call, MAX_ARITHMETIC_DEPTH)
        || (ARRAY_SEARCHES.contains(routine.implementation())
            && Types.isOrderedScalar(Types.getElementType(arguments.getFirst().type())))
        || (PATTERN_OPERATORS.contains(name)
            && arguments.getLast() instanceof Constant(String pattern, var _)
            && pattern != null
            && !pattern.endsWith("\\"))
        || (SUBSTRING_FUNCTIONS.contains(name)
            && Types.isInteger(arguments.getLast().type())
            && isPositiveConstant(arguments.getLast()))) {
      return NONE;
    }
    if ((name.equals("/") || name.equals("%")) && isPositiveConstant(arguments.getLast())) {
      return Types.isExactNumber(call.type()) ? NONE : OVERFLOW;
    }
    if ((REGEX_OPERATORS.contains(name) && arguments.getLast() instanceof Constant)
        || (name.startsWith("regexp_")
            && arguments.stream().skip(1).allMatch(Constant.class::isInstance))
        || (name.equals("/") && excludesZero(arguments.getLast()))) {
      return OVERFLOW;
    }
    return OVERFLOWING_NAMES.contains(name) ? OVERFLOW : INVALID_INPUT;
  }

  private static ErrorRisk assessCast(Routine routine, ValueType source, ValueType target) {
    if (routine.implementation().equals(Routine.BINARY_CAST)
        || Types.isString(target)
        || Types.isWiderInteger(target, source)
        || (Types.isInteger(source)
            && (target.equals(Types.NUMERIC) || target.equals(Types.DOUBLE)))) {
      return NONE;
    }
    boolean isFromTime = source.equals(Types.DATE) || source.name().startsWith("timestamp");
    boolean isToTime = target.equals(Types.DATE) || target.name().startsWith("timestamp");
    return (isFromTime && isToTime)
            || (Types.isExactNumber(source)
                && (target.equals(Types.DOUBLE) || Types.isExactNumber(target)))
        ? OVERFLOW
        : INVALID_INPUT;
  }

  private static boolean isPositiveConstant(Scalar scalar) {
    return scalar instanceof Constant(String text, var type)
        && text != null
        && !Types.isString(type)
        && POSITIVE_NUMBER.matcher(text).matches();
  }

  /** Returns whether {@code scalar} adds and multiplies only numbers of a limited precision. */
  private static boolean isBoundedNumber(Scalar scalar, int depth) {
    return switch (scalar) {
      case Constant(var text, var _) ->
          text == null || (text.length() <= MAX_DECLARED_DIGIT_COUNT && text.matches("[-.0-9]+"));
      case Call call when NUMERIC_ARITHMETIC.contains(call.routine().implementation()) ->
          depth > 0
              && call.arguments().stream()
                  .allMatch(each -> hasDeclaredPrecision(each) || isBoundedNumber(each, depth - 1));
      default -> false;
    };
  }

  private static boolean hasDeclaredPrecision(Scalar number) {
    return number.type().name().startsWith("numeric(")
        || (number instanceof Call cast
            && cast.routine().syntax() == Routine.Syntax.CAST
            && Types.isInteger(cast.arguments().getFirst().type()));
  }
}

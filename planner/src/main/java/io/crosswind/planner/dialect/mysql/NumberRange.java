package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.schema.ValueType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What is known about the values of an exact number.
 *
 * @param magnitude no absolute value is above it
 * @param scale the fractional digits of every value
 */
record NumberRange(BigDecimal magnitude, int scale) {
  /** With these limits, a sum of 10^20 values fits the 65 digits of a {@code DECIMAL}. */
  private static final int MAX_PRECISION = 45;

  private static final int MAX_INTEGER_DIGIT_COUNT = 35;
  private static final int MAX_SCALE = 30;
  private static final Pattern NUMERIC_TYPE = Pattern.compile("numeric\\((\\d+),(\\d+)\\)");

  static boolean isNarrow(long precision, int scale) {
    return precision <= MAX_PRECISION
        && precision - scale <= MAX_INTEGER_DIGIT_COUNT
        && scale <= MAX_SCALE;
  }

  /**
   * Returns empty if the scale is unknown, or a step may overflow or round in either database. Each
   * constant in {@code scalar} must have a literal.
   */
  static Optional<NumberRange> find(Scalar scalar) {
    Optional<NumberRange> range =
        switch (scalar) {
          case Constant(String text, _) when text != null ->
              Optional.of(new BigDecimal(text))
                  .map(value -> new NumberRange(value.abs(), value.scale()));
          case Call call
              when call.routine().syntax() == Routine.Syntax.CAST
                  && ValueKind.of(call.arguments().getFirst().type()).isExactNumber() ->
              find(call.arguments().getFirst());
          case Call call when isArithmetic(call) -> findArithmetic(call);
          case Scalar.Case choice -> findCommon(choice.results());
          case Scalar.Coalesce coalesce -> findCommon(coalesce.operands());
          default -> findForType(scalar.type());
        };
    return range.filter(found -> isNarrow(found.getPrecision(), found.scale));
  }

  /** Returns whether both are exact numbers whose values are known to have one scale. */
  static boolean hasSameScale(Scalar left, Scalar right) {
    return ValueKind.of(left.type()).isExactNumber()
        && ValueKind.of(right.type()).isExactNumber()
        && find(left)
            .flatMap(first -> find(right).filter(second -> first.scale == second.scale))
            .isPresent();
  }

  static boolean isArithmetic(Call call) {
    return call.routine().syntax() == Routine.Syntax.OPERATOR
        && List.of("+", "-", "*").contains(call.routine().name())
        && call.arguments().size() == 2
        && call.arguments().stream().allMatch(each -> ValueKind.of(each.type()).isExactNumber());
  }

  int getPrecision() {
    return Math.max(1, magnitude.precision() - magnitude.scale()) + scale;
  }

  private static Optional<NumberRange> findArithmetic(Call call) {
    NumberRange left = find(call.arguments().getFirst()).orElse(null);
    NumberRange right = find(call.arguments().getLast()).orElse(null);
    if (left == null || right == null) {
      return Optional.empty();
    }
    NumberRange result =
        call.routine().name().equals("*")
            ? new NumberRange(left.magnitude.multiply(right.magnitude), left.scale + right.scale)
            : new NumberRange(
                left.magnitude.add(right.magnitude), Math.max(left.scale, right.scale));
    return findForType(call.type())
            .filter(limit -> result.magnitude.compareTo(limit.magnitude) >= 0)
            .isPresent()
        ? Optional.empty()
        : Optional.of(result);
  }

  /** MySQL gives all alternatives the largest scale among them, and PostgreSQL each its own. */
  private static Optional<NumberRange> findCommon(List<Scalar> alternatives) {
    NumberRange common = null;
    for (Scalar alternative : alternatives) {
      if (alternative instanceof Constant constant && constant.text() == null) {
        continue;
      }
      NumberRange range = find(alternative).orElse(null);
      if (range == null || (common != null && common.scale != range.scale)) {
        return Optional.empty();
      }
      common = common == null || range.magnitude.compareTo(common.magnitude) > 0 ? range : common;
    }
    return Optional.ofNullable(common);
  }

  private static Optional<NumberRange> findForType(ValueType type) {
    int bitCount = 16 << List.of("smallint", "integer", "bigint").indexOf(type.name());
    if (ValueKind.of(type) == ValueKind.INTEGER) {
      return Optional.of(new NumberRange(BigDecimal.TWO.pow(bitCount - 1), 0));
    }
    Matcher numeric = NUMERIC_TYPE.matcher(type.name());
    if (!numeric.matches()) {
      return Optional.empty();
    }
    int scale = Integer.parseInt(numeric.group(2));
    return Optional.of(
        new NumberRange(
            BigDecimal.TEN
                .pow(Integer.parseInt(numeric.group(1)))
                .subtract(BigDecimal.ONE)
                .movePointLeft(scale),
            scale));
  }
}

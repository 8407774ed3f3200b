package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates the operations on constants whose result in PostgreSQL is certain. */
final class ConstantEvaluator {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?");
  private static final Pattern DATE = Pattern.compile("[12]\\d{3}-\\d\\d-\\d\\d");
  private static final Map<String, Integer> INTEGER_BIT_COUNTS =
      Map.of("smallint", Short.SIZE, "integer", Integer.SIZE, "bigint", Long.SIZE);
  private static final int MAX_DAY_COUNT = 100_000;

  private ConstantEvaluator() {}

  /** Returns null if the result is not known here, or if PostgreSQL would raise an error. */
  static @Nullable Constant evaluateCall(
      Routine routine, List<Constant> arguments, ValueType type) {
    Constant first = arguments.getFirst();
    if (routine.syntax() == Routine.Syntax.CAST) {
      return evaluateCast(first, type);
    }
    if (routine.syntax() != Routine.Syntax.OPERATOR
        || routine.schema() != null
        || arguments.size() != 2) {
      return null;
    }
    BigDecimal left = parseNumber(first);
    BigDecimal right = parseNumber(arguments.getLast());
    if (right != null && isPlainDate(first) && type.equals(Types.DATE)) {
      long dayCount = routine.name().equals("-") ? -right.longValue() : right.longValue();
      return Math.abs(dayCount) > MAX_DAY_COUNT
          ? null
          : new Constant(LocalDate.parse(first.text()).plusDays(dayCount).toString(), type);
    }
    if (left == null || right == null) {
      return null;
    }
    return switch (routine.name()) {
      case "+" -> createNumber(left.add(right), type);
      case "-" -> createNumber(left.subtract(right), type);
      case "*" -> createNumber(left.multiply(right), type);
      default -> null;
    };
  }

  static @Nullable Constant evaluateCast(Constant operand, ValueType type) {
    BigDecimal number = parseNumber(operand);
    if (number != null) {
      return createNumber(number, type);
    }
    boolean isUnlimitedText = type.name().equals("text") || type.name().equals("character varying");
    if (isUnlimitedText && Types.isUnpaddedText(operand.type())) {
      return new Constant(operand.text(), type);
    }
    return isPlainDate(operand) && type.equals(Types.TIMESTAMP)
        ? new Constant(operand.text() + " 00:00:00", type)
        : null;
  }

  /** Compares two values that are not NULL. Returns null if the result is not known here. */
  static @Nullable Boolean compare(Comparator comparator, Constant left, Constant right) {
    String leftText = requireNonNull(left.text());
    String rightText = requireNonNull(right.text());
    BigDecimal leftNumber = parseNumber(left);
    BigDecimal rightNumber = parseNumber(right);
    int order;
    if (leftNumber != null && rightNumber != null) {
      order = leftNumber.compareTo(rightNumber);
    } else if (isPlainDate(left) && isPlainDate(right)) {
      order = leftText.compareTo(rightText);
    } else if (!Conditions.isEqualityTest(comparator)
        || !hasByteEquality(left)
        || !hasByteEquality(right)) {
      return null;
    } else if (Types.isUnpaddedText(left.type()) && Types.isUnpaddedText(right.type())) {
      order = leftText.equals(rightText) ? 0 : 1;
    } else if (isPadded(left) && isPadded(right)) {
      order = stripPadding(leftText).equals(stripPadding(rightText)) ? 0 : 1;
    } else {
      return null;
    }
    return switch (comparator) {
      case EQUAL, NOT_DISTINCT -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static boolean hasByteEquality(Constant constant) {
    return Types.hasIdentityEquality(new ValueType("text", constant.type().collation()));
  }

  private static boolean isPadded(Constant constant) {
    return Types.getBaseName(constant.type()).equals("bpchar");
  }

  private static String stripPadding(String text) {
    return com.google.common.base.CharMatcher.is(' ').trimTrailingFrom(text);
  }

  private static boolean isPlainDate(Constant constant) {
    return constant.type().equals(Types.DATE)
        && constant.text() != null
        && DATE.matcher(constant.text()).matches();
  }

  private static @Nullable BigDecimal parseNumber(Constant constant) {
    String text = constant.text();
    return text != null && Types.isExactNumber(constant.type()) && NUMBER.matcher(text).matches()
        ? new BigDecimal(text)
        : null;
  }

  private static @Nullable Constant createNumber(BigDecimal value, ValueType type) {
    Integer bitCount = INTEGER_BIT_COUNTS.get(type.name());
    boolean fits =
        bitCount == null
            ? type.equals(Types.NUMERIC)
            : value.scale() == 0 && value.unscaledValue().bitLength() < bitCount;
    return fits ? new Constant(value.toPlainString(), type) : null;
  }
}

package io.crosswind.planner.constant;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Routine.Syntax;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates constant expressions. Each value tells whether it is certainly PostgreSQL's. Rewrites
 * get only those values, and estimates also get the others.
 */
public final class ConstantEvaluator {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?");
  private static final Pattern DATE = Pattern.compile("[12]\\d{3}-\\d\\d-\\d\\d");
  private static final Map<String, Integer> INTEGER_BIT_COUNTS =
      Map.of("smallint", Short.SIZE, "integer", Integer.SIZE, "bigint", Long.SIZE);
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final Set<String> CAST_FUNCTIONS = Set.of("date", "timestamp", "timestamptz");
  private static final Set<Comparator> EQUALITY_TESTS =
      Set.of(Comparator.EQUAL, Comparator.NOT_EQUAL, Comparator.NOT_DISTINCT);
  private static final CharMatcher ARRAY_PUNCTUATION = CharMatcher.anyOf("{}\"");
  private static final CharMatcher PADDING = CharMatcher.is(' ');

  /**
   * @param magnitude in seconds for dates, timestamps and intervals; zero for text
   * @param isExact whether it is an exact number or a date, and PostgreSQL computes the same
   */
  private record Result(ValueScale scale, String text, BigDecimal magnitude, boolean isExact) {
    Result markInexact() {
      return new Result(scale, text, magnitude, false);
    }
  }

  private record Sum(Scalar base, double offset) {}

  private ConstantEvaluator() {}

  /** Returns null if the result is not known here, or if PostgreSQL would raise an error. */
  public static @Nullable Constant evaluateCall(Call call) {
    return call.routine().syntax() == Syntax.CAST
            && call.arguments().getFirst() instanceof Constant operand
        ? evaluateCast(operand, call.type())
        : createConstant(computeCall(call), call.type());
  }

  /** See {@link #evaluateCall}. */
  public static @Nullable Constant evaluateCast(Constant operand, ValueType type) {
    boolean isUnlimitedText = type.name().equals("text") || type.name().equals("character varying");
    return isUnlimitedText && Types.isUnpaddedText(operand.type())
        ? new Constant(operand.text(), type)
        : createConstant(computeCast(computeScalar(operand), type), type);
  }

  /** Compares two values that are not NULL. Returns null if the result is not known here. */
  public static @Nullable Boolean compare(Comparator comparator, Constant left, Constant right) {
    Result first = computeScalar(left);
    Result second = computeScalar(right);
    if (first == null || second == null) {
      return null;
    }
    int order;
    if (first.isExact() && second.isExact() && first.scale() == second.scale()) {
      order = first.magnitude().compareTo(second.magnitude());
    } else if (!EQUALITY_TESTS.contains(comparator)
        || !hasByteEquality(left)
        || !hasByteEquality(right)) {
      return null;
    } else if (Types.isUnpaddedText(left.type()) && Types.isUnpaddedText(right.type())) {
      order = first.text().compareTo(second.text());
    } else if (isPadded(left) && isPadded(right)) {
      order =
          PADDING.trimTrailingFrom(first.text()).compareTo(PADDING.trimTrailingFrom(second.text()));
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

  /** Returns null if {@code scalar} is NULL, not constant or beyond this evaluator. */
  public static @Nullable ApproximateValue estimateValue(Scalar scalar) {
    Result result = computeScalar(scalar);
    if (result == null) {
      return null;
    }
    double number =
        result.scale() == ValueScale.TEXT ? Double.NaN : result.magnitude().doubleValue();
    return Double.isInfinite(number)
        ? null
        : new ApproximateValue(result.scale(), result.text(), number);
  }

  /** Returns the elements of a constant array; null if they are unknown. */
  public static @Nullable List<Scalar> estimateElements(Scalar array) {
    return switch (array) {
      case Call call when call.routine().syntax() == Syntax.CAST ->
          estimateElements(call.arguments().getFirst());
      case ArrayConstructor constructor -> constructor.elements();
      case Constant(String text, ValueType type) when text != null && text.startsWith("{") -> {
        ValueType elementType = Types.getElementType(type);
        yield Lists.transform(
            Splitter.on(',').trimResults(ARRAY_PUNCTUATION).omitEmptyStrings().splitToList(text),
            element -> new Constant(element, elementType));
      }
      default -> null;
    };
  }

  /** Returns {@code first - second} if both add constants to one expression, and otherwise NaN. */
  public static double estimateDifference(Scalar first, Scalar second) {
    Sum left = splitSum(first);
    Sum right = splitSum(second);
    return left.base().equals(right.base()) ? left.offset() - right.offset() : Double.NaN;
  }

  private static Sum splitSum(Scalar scalar) {
    if (scalar instanceof Call(var routine, var arguments, var type)) {
      if (routine.syntax() == Syntax.CAST) {
        return splitSum(arguments.getFirst());
      }
      Result addend = arguments.size() == 2 ? computeScalar(arguments.getLast()) : null;
      if (addend != null && Set.of("+", "-").contains(routine.name())) {
        Sum inner = splitSum(arguments.getFirst());
        double offset = toAddend(addend, getScale(type)).doubleValue();
        return new Sum(
            inner.base(), inner.offset() + (routine.name().equals("+") ? offset : -offset));
      }
    }
    return new Sum(scalar, 0);
  }

  private static @Nullable Result computeScalar(Scalar scalar) {
    if (!(scalar instanceof Constant(String text, ValueType type)) || text == null) {
      return scalar instanceof Call call && !call.arguments().isEmpty() ? computeCall(call) : null;
    }
    ValueScale scale = ValueScale.ofType(type.name());
    if (Types.isExactNumber(type) && NUMBER.matcher(text).matches()) {
      return new Result(scale, text, new BigDecimal(text), true);
    }
    if (type.equals(Types.DATE) && DATE.matcher(text).matches()) {
      return parseDate(text);
    }
    if (scale == ValueScale.TEXT && !isInterval(type)) {
      return new Result(scale, text, BigDecimal.ZERO, false);
    }
    double number = isInterval(type) ? ValueScale.parseInterval(text) : scale.parseValue(text);
    return Double.isFinite(number)
        ? new Result(getScale(type), text, BigDecimal.valueOf(number), false)
        : null;
  }

  /** Returns null for an invalid date, which the text operand of a cast may be. */
  private static @Nullable Result parseDate(String text) {
    try {
      return new Result(ValueScale.TIME, text, toSeconds(LocalDate.parse(text)), true);
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  private static @Nullable Result computeCall(Call call) {
    Routine routine = call.routine();
    Result first = computeScalar(call.arguments().getFirst());
    boolean isBinary = call.arguments().size() == 2;
    Result second = isBinary && first != null ? computeScalar(call.arguments().getLast()) : null;
    Result result;
    if (routine.syntax() == Syntax.CAST || CAST_FUNCTIONS.contains(routine.name())) {
      result = computeCast(first, call.type());
    } else if (first == null || second == null) {
      return null;
    } else {
      result =
          switch (routine.name()) {
            case "||" -> computeScalar(new Constant(first.text() + second.text(), Types.TEXT));
            case "date_trunc" -> truncateTime(first.text().toLowerCase(Locale.ROOT), second);
            case "timezone" -> second;
            default -> computeArithmetic(routine.name(), first, second, getScale(call.type()));
          };
    }
    return result != null && (routine.syntax() == Syntax.FUNCTION || routine.schema() != null)
        ? result.markInexact()
        : result;
  }

  private static @Nullable Result computeCast(@Nullable Result operand, ValueType type) {
    if (operand == null) {
      return null;
    }
    if (operand.scale() != getScale(type)) {
      Result parsed = computeScalar(new Constant(operand.text(), type));
      return parsed == null ? null : parsed.markInexact();
    }
    return type.equals(Types.DATE) ? truncateTime("day", operand) : operand;
  }

  private static @Nullable Result computeArithmetic(
      String symbol, Result left, Result right, ValueScale scale) {
    if (List.of(left.scale(), right.scale(), scale).contains(ValueScale.TEXT)) {
      return null;
    }
    BigDecimal magnitude =
        switch (symbol) {
          case "+" -> toAddend(left, scale).add(toAddend(right, scale));
          case "-" -> toAddend(left, scale).subtract(toAddend(right, scale));
          case "*" -> left.magnitude().multiply(right.magnitude());
          case "/" ->
              right.magnitude().signum() == 0
                  ? null
                  : left.magnitude().divide(right.magnitude(), MathContext.DECIMAL64);
          default -> null;
        };
    boolean isExact = left.isExact() && right.isExact() && !symbol.equals("/");
    return magnitude == null ? null : new Result(scale, "", magnitude, isExact);
  }

  /** A number that is added to a date counts days, and so does the difference of two dates. */
  private static BigDecimal toAddend(Result operand, ValueScale sumScale) {
    if (operand.scale() == sumScale) {
      return operand.magnitude();
    }
    return sumScale == ValueScale.TIME
        ? operand.magnitude().multiply(SECONDS_PER_DAY)
        : operand.magnitude().divide(SECONDS_PER_DAY, 0, RoundingMode.FLOOR);
  }

  private static @Nullable Result truncateTime(String unit, Result time) {
    LocalDate date = findDate(time);
    if (date == null) {
      return null;
    }
    LocalDate start =
        switch (unit) {
          case "year" -> date.withDayOfYear(1);
          case "quarter" -> date.withDayOfMonth(1).with(date.getMonth().firstMonthOfQuarter());
          case "month" -> date.withDayOfMonth(1);
          case "week" -> date.with(DayOfWeek.MONDAY);
          case "day" -> date;
          default -> null;
        };
    return start == null ? time : new Result(ValueScale.TIME, "", toSeconds(start), time.isExact());
  }

  private static @Nullable Constant createConstant(@Nullable Result result, ValueType type) {
    if (result == null || !result.isExact()) {
      return null;
    }
    if (type.equals(Types.DATE) || type.equals(Types.TIMESTAMP)) {
      LocalDate date = findDate(result);
      return date == null
          ? null
          : new Constant(date + (type.equals(Types.DATE) ? "" : " 00:00:00"), type);
    }
    BigDecimal number = result.magnitude();
    Integer bitCount = INTEGER_BIT_COUNTS.get(type.name());
    boolean fits =
        bitCount == null
            ? type.equals(Types.NUMERIC)
            : number.scale() == 0 && number.unscaledValue().bitLength() < bitCount;
    return fits ? new Constant(number.toPlainString(), type) : null;
  }

  /** Returns null unless {@code result} is a time in the years 1 to 9999. */
  private static @Nullable LocalDate findDate(Result result) {
    double day = Math.floor(result.magnitude().doubleValue() / ValueScale.SECONDS_PER_DAY);
    return result.scale() == ValueScale.TIME && day >= MIN_EPOCH_DAY && day <= MAX_EPOCH_DAY
        ? LocalDate.ofEpochDay((long) day)
        : null;
  }

  private static BigDecimal toSeconds(LocalDate date) {
    return BigDecimal.valueOf(date.toEpochDay()).multiply(SECONDS_PER_DAY);
  }

  private static ValueScale getScale(ValueType type) {
    return isInterval(type) ? ValueScale.TIME : ValueScale.ofType(type.name());
  }

  private static boolean isInterval(ValueType type) {
    return type.name().startsWith("interval");
  }

  private static boolean hasByteEquality(Constant constant) {
    return Types.hasIdentityEquality(new ValueType("text", constant.type().collation()));
  }

  private static boolean isPadded(Constant constant) {
    return Types.getBaseName(constant.type()).equals("bpchar");
  }
}

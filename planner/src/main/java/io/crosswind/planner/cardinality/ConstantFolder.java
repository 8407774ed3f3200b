package io.crosswind.planner.cardinality;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates constant arithmetic approximately, for estimates only. */
final class ConstantFolder {
  private static final Pattern INTERVAL_PART =
      Pattern.compile("([+-]?\\d{1,9}) (year|mon|day)s?|([+-]?)(\\d{1,9}):(\\d\\d):(\\d\\d)");
  private static final CharMatcher ARRAY_PUNCTUATION = CharMatcher.anyOf("{}\"");
  private static final double DAYS_PER_MONTH = 30.4375;
  private static final double MAX_TIME_SECONDS = 1e12;

  /** Dates, timestamps and intervals are in seconds. {@code number} is NaN for text. */
  record Value(ValueScale scale, String text, double number) {
    static Value ofText(ValueScale scale, String text) {
      return new Value(scale, text, scale.parseValue(text));
    }
  }

  private ConstantFolder() {}

  /** Returns null if {@code scalar} is NULL, not constant or beyond this evaluator. */
  static @Nullable Value foldConstant(Scalar scalar) {
    Value value =
        switch (scalar) {
          case Constant(String text, ValueType type) when text != null ->
              type.name().startsWith("interval")
                  ? new Value(ValueScale.TIME, text, parseInterval(text))
                  : Value.ofText(ValueScale.ofType(type.name()), text);
          case Call call when !call.arguments().isEmpty() -> foldCall(call);
          default -> null;
        };
    return value == null || (value.scale() != ValueScale.TEXT && !Double.isFinite(value.number()))
        ? null
        : value;
  }

  /** Returns the elements of a constant array; null if they are unknown. */
  static @Nullable List<Scalar> listElements(Scalar array) {
    return switch (array) {
      case Call call when call.routine().syntax() == Routine.Syntax.CAST ->
          listElements(call.arguments().getFirst());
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
  static double foldDifference(Scalar first, Scalar second) {
    Sum left = splitSum(first);
    Sum right = splitSum(second);
    return left.base().equals(right.base()) ? left.offset() - right.offset() : Double.NaN;
  }

  private record Sum(Scalar base, double offset) {}

  private static Sum splitSum(Scalar scalar) {
    if (scalar instanceof Call(var routine, var arguments, var type)) {
      if (routine.syntax() == Routine.Syntax.CAST) {
        return splitSum(arguments.getFirst());
      }
      Value addend = arguments.size() == 2 ? foldConstant(arguments.getLast()) : null;
      if (addend != null && Set.of("+", "-").contains(routine.name())) {
        Sum inner = splitSum(arguments.getFirst());
        double offset = toAddend(addend, ValueScale.ofType(type.name()) == ValueScale.TIME);
        return new Sum(
            inner.base(), inner.offset() + (routine.name().equals("+") ? offset : -offset));
      }
    }
    return new Sum(scalar, 0);
  }

  private static @Nullable Value foldCall(Call call) {
    Value first = foldConstant(call.arguments().getFirst());
    boolean isBinary = call.arguments().size() == 2;
    Value second = isBinary && first != null ? foldConstant(call.arguments().getLast()) : null;
    return switch (call.routine().syntax()) {
      case CAST -> foldCast(first, call.type().name());
      case OPERATOR -> foldOperator(call.routine().name(), first, second);
      case FUNCTION ->
          switch (call.routine().name()) {
            case "date", "timestamp", "timestamptz" -> foldCast(first, call.type().name());
            case "date_trunc" -> foldTruncation(first, second);
            case "timezone" -> second;
            default -> null;
          };
    };
  }

  private static @Nullable Value foldCast(@Nullable Value value, String type) {
    if (value == null) {
      return null;
    }
    ValueScale scale = ValueScale.ofType(type);
    if (value.scale() != scale) {
      return Value.ofText(scale, value.text());
    }
    return type.equals("date") ? truncateTime("day", value.number()) : value;
  }

  private static @Nullable Value foldOperator(
      String symbol, @Nullable Value left, @Nullable Value right) {
    if (left == null || right == null) {
      return null;
    }
    if (symbol.equals("||")) {
      return Value.ofText(ValueScale.TEXT, left.text() + right.text());
    }
    boolean isTime = left.scale() == ValueScale.TIME || right.scale() == ValueScale.TIME;
    double result =
        switch (symbol) {
          case "+" -> toAddend(left, isTime) + toAddend(right, isTime);
          case "-" -> toAddend(left, isTime) - toAddend(right, isTime);
          case "*" -> left.number() * right.number();
          case "/" -> left.number() / right.number();
          default -> Double.NaN;
        };
    return new Value(isTime ? ValueScale.TIME : ValueScale.NUMBER, "", result);
  }

  /** A number that is added to a date counts days. */
  private static double toAddend(Value value, boolean isTime) {
    return isTime && value.scale() == ValueScale.NUMBER
        ? value.number() * ValueScale.SECONDS_PER_DAY
        : value.number();
  }

  private static @Nullable Value foldTruncation(@Nullable Value unit, @Nullable Value time) {
    return unit == null || time == null || time.scale() != ValueScale.TIME
        ? null
        : truncateTime(unit.text().toLowerCase(Locale.ROOT), time.number());
  }

  private static @Nullable Value truncateTime(String unit, double seconds) {
    if (Math.abs(seconds) > MAX_TIME_SECONDS) {
      return null;
    }
    LocalDate date = LocalDate.ofEpochDay((long) Math.floor(seconds / ValueScale.SECONDS_PER_DAY));
    LocalDate start =
        switch (unit) {
          case "year" -> date.withDayOfYear(1);
          case "quarter" -> date.withDayOfMonth(1).with(date.getMonth().firstMonthOfQuarter());
          case "month" -> date.withDayOfMonth(1);
          case "week" -> date.with(DayOfWeek.MONDAY);
          case "day" -> date;
          default -> null;
        };
    return new Value(
        ValueScale.TIME,
        "",
        start == null ? seconds : (double) start.toEpochDay() * ValueScale.SECONDS_PER_DAY);
  }

  /** Parses the {@code postgres} interval style; returns NaN for any other. */
  private static double parseInterval(String text) {
    Matcher matcher = INTERVAL_PART.matcher(text);
    double seconds = 0;
    boolean hasPart = false;
    while (matcher.find()) {
      hasPart = true;
      if (matcher.group(1) != null) {
        double unitDays =
            switch (matcher.group(2)) {
              case "year" -> 12 * DAYS_PER_MONTH;
              case "mon" -> DAYS_PER_MONTH;
              default -> 1;
            };
        seconds +=
            Math.rint(Double.parseDouble(matcher.group(1)) * unitDays) * ValueScale.SECONDS_PER_DAY;
      } else {
        seconds +=
            (matcher.group(3).equals("-") ? -1 : 1)
                * (Double.parseDouble(matcher.group(4)) * 3600
                    + Double.parseDouble(matcher.group(5)) * 60
                    + Double.parseDouble(matcher.group(6)));
      }
    }
    return hasPart ? seconds : Double.NaN;
  }
}

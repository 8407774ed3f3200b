package io.crosswind.planner.cost;

import com.google.common.base.Splitter;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.ArrayConstructor;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates constant arithmetic approximately, for estimates only. */
final class ConstantFolder {
  private static final Pattern INTERVAL_PART =
      Pattern.compile("([+-]?\\d{1,9}) (year|mon|day)s?|([+-]?)(\\d{1,9}):(\\d\\d):(\\d\\d)");
  private static final double DAYS_PER_MONTH = 30.4375;
  private static final double MAX_TIME_SECONDS = 1e12;

  /** Dates, timestamps and intervals are in seconds. {@code number} is NaN for text. */
  record Value(ValueScale scale, String text, double number) {
    static Value ofText(ValueScale scale, String text) {
      return new Value(scale, text, scale.parseValue(text));
    }
  }

  private ConstantFolder() {}

  /** Returns null if {@code expression} is NULL, not constant or beyond this evaluator. */
  static @Nullable Value foldConstant(Expression expression) {
    Value value =
        switch (expression) {
          case Constant(String text, String type) when text != null ->
              type.startsWith("interval")
                  ? new Value(ValueScale.TIME, text, parseInterval(text))
                  : Value.ofText(ValueScale.ofType(type), text);
          case Cast(Expression operand, String type) -> foldCast(foldConstant(operand), type);
          case Operator(String symbol, Expression left, Expression right) ->
              foldOperator(symbol, foldConstant(left), foldConstant(right));
          case Call call when call.arguments().size() == 1 && call.name().equals("date") ->
              foldCast(foldConstant(call.arguments().getFirst()), "date");
          case Call call when call.arguments().size() == 2 && call.name().equals("date_trunc") ->
              foldTruncation(
                  foldConstant(call.arguments().getFirst()),
                  foldConstant(call.arguments().getLast()));
          default -> null;
        };
    return value == null || (value.scale() != ValueScale.TEXT && !Double.isFinite(value.number()))
        ? null
        : value;
  }

  /** Returns the elements of a constant array, with null for each unknown one; else null. */
  static @Nullable List<@Nullable Value> foldArray(Expression array) {
    List<@Nullable Value> elements = new ArrayList<>();
    switch (array) {
      case Cast cast -> {
        return foldArray(cast.operand());
      }
      case ArrayConstructor constructor ->
          constructor.elements().forEach(element -> elements.add(foldConstant(element)));
      case Constant(String text, String type) when text != null && text.startsWith("{") -> {
        for (String element :
            Splitter.on(',').omitEmptyStrings().split(text.replaceAll("[{}\"]", ""))) {
          elements.add(foldConstant(new Constant(element, type.replace("[]", ""))));
        }
      }
      default -> {
        return null;
      }
    }
    return elements;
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

package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds a time that depends on the session's zone, such as {@code current_date - 7}, without that
 * zone's rules. A source then reads a few more days, and a node evaluates the exact condition.
 */
final class TimeBounds {
  /** Above the offset of any named zone, and the non-monotonic day at the end of a month. */
  private static final int MAX_ERROR_HOURS = 26;

  private static final Set<String> ZONE_NAMES = ZoneId.getAvailableZoneIds();

  private final Constants exact;
  private final Constants inUtc;

  TimeBounds(Constants exact) {
    this.exact = exact;
    SessionSettings settings = exact.settings();
    inUtc =
        new Constants(
            new SessionSettings(
                "UTC",
                settings.dateStyle(),
                settings.intervalStyle(),
                settings.extraFloatDigits(),
                settings.byteaOutput(),
                settings.searchPath()));
  }

  /** Returns a range of a column that {@code condition} implies. */
  Optional<Scalar> findImpliedCondition(Scalar condition) {
    if (!(condition instanceof Comparison(var comparator, Variable column, var time))
        || !ValueKind.of(column.type()).isTemporal()
        || comparator == Comparator.NOT_EQUAL
        || comparator == Comparator.NOT_DISTINCT
        || !(ZONE_NAMES.contains(exact.settings().timeZone())
            || exact.settings().timeZone().matches("GMT[-+][01]\\d:\\d\\d"))) {
      return Optional.empty();
    }
    List<Scalar> bounds = new ArrayList<>();
    for (int sign : List.of(-1, 1)) {
      boolean isBounded =
          comparator == Comparator.EQUAL
              || (sign > 0)
                  == (comparator == Comparator.LESS || comparator == Comparator.LESS_OR_EQUAL);
      findBound(time, sign)
          .filter(_ -> isBounded)
          .flatMap(bound ->
              shiftTime(
                  bound,
                  hasZone(column) == hasZone(time) ? 0 : sign,
                  hasZone(column) ? Types.TIMESTAMPTZ : Types.TIMESTAMP))
          .ifPresent(bound ->
              bounds.add(
                  new Comparison(
                      sign > 0 ? Comparator.LESS_OR_EQUAL : Comparator.GREATER_OR_EQUAL,
                      column,
                      bound)));
    }
    return bounds.isEmpty() ? Optional.empty() : Optional.of(Scalars.conjoin(bounds));
  }

  /** Returns an upper bound for a positive {@code sign}, and otherwise a lower one. */
  private Optional<Constant> findBound(Scalar time, int sign) {
    Optional<Constant> value = exact.findConstant(time);
    if (value.isPresent() || !(time instanceof Call call) || call.arguments().isEmpty()) {
      return value;
    }
    List<Scalar> arguments = new ArrayList<>(call.arguments());
    int index = ValueKind.of(arguments.getFirst().type()).isTemporal() ? 0 : arguments.size() - 1;
    Scalar operand = arguments.get(index);
    boolean addsMonths =
        arguments.getLast() instanceof Constant(String text, _)
            && text != null
            && text.matches(".*\\d (mon|year).*");
    return findBound(operand, sign)
        .flatMap(bound -> shiftTime(bound, hasZone(operand) ? sign : 0, operand.type()))
        .flatMap(bound -> {
          arguments.set(index, bound);
          return inUtc.findConstant(new Call(call.routine(), arguments, call.type()));
        })
        .flatMap(bound ->
            shiftTime(bound, sign * ((hasZone(call) ? 1 : 0) + (addsMonths ? 1 : 0)), call.type()));
  }

  private static Optional<Constant> shiftTime(Constant time, int errorCount, ValueType type) {
    return Optional.ofNullable(time.text())
        .filter(_ -> ValueKind.of(time.type()).isTemporal())
        .flatMap(Times::parseTime)
        .map(parsed -> parsed.plusHours((long) errorCount * MAX_ERROR_HOURS))
        .filter(Times::isInRange)
        .map(shifted -> Constants.createTime(shifted, type));
  }

  private static boolean hasZone(Scalar scalar) {
    return ValueKind.of(scalar.type()) == ValueKind.TIMESTAMPTZ;
  }
}

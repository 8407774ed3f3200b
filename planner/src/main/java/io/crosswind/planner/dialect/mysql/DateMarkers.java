package io.crosswind.planner.dialect.mysql;

import com.google.common.base.Splitter;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Encodes a date that does not exist as a marker, for {@link DeferredErrors}. Markers are equal and
 * ordered among themselves as their digits are. Those of the year 0 precede every date of MySQL. A
 * node must round any other marker before it orders it against a valid date.
 */
public final class DateMarkers {
  private static final LocalDate ZERO_MARKER = LocalDate.of(-4320, 1, 23);

  /** A marker's year counts months from this one, and its day of the year is the day plus 1. */
  private static final int BASE_YEAR = 140_000;

  /** Includes the month 0. */
  private static final int MONTH_COUNT = 13;

  private static final int END_YEAR = BASE_YEAR + MONTH_COUNT * 10_000;

  /** The offsets from the month's start, for a day before its first and a day after its last. */
  private enum Rounding {
    DOWN("-1 microsecond", "1 month -1 microsecond"),
    UP("0 seconds", "1 month"),
    WITHIN_MONTH("0 seconds", "1 month -1 microsecond");

    private final String underflowOffset;
    private final String overflowOffset;

    Rounding(String underflowOffset, String overflowOffset) {
      this.underflowOffset = underflowOffset;
      this.overflowOffset = overflowOffset;
    }
  }

  private final Set<Variable> columns;

  /** {@code columns} are the temporal columns that may hold a marker. */
  DateMarkers(Set<Variable> columns) {
    this.columns = columns;
  }

  /** Returns the ISO text of a marker, with {@code timeSuffix} after its date. */
  public static String formatMarker(int year, int month, int day, String timeSuffix) {
    return formatDate(
        year == 0
            ? ZERO_MARKER.plusYears(month).plusDays(day)
            : LocalDate.ofYearDay(BASE_YEAR + MONTH_COUNT * year + month, day + 1),
        timeSuffix);
  }

  static Scalar createMarkerTest(Scalar value) {
    return new Scalar.Or(
        List.of(
            createRangeTest(value, ZERO_MARKER, ZERO_MARKER.plusYears(MONTH_COUNT)),
            createLateMarkerTest(value)));
  }

  /** Returns {@code scalar} in a form whose comparisons see the digits of each marker. */
  Scalar decodeMarkers(Scalar scalar) {
    if (scalar instanceof Variable variable) {
      return columns.contains(variable)
          ? roundMarker(variable, Rounding.WITHIN_MONTH, variable.type())
          : variable;
    }
    return switch (scalar) {
      case Scalar.NullTest _ -> Scalars.mapOperands(scalar, this::keepMarkers);
      case Comparison comparison -> decodeComparison(comparison);
      case ArrayComparison(var comparator, var isAny, var left, var array) ->
          new ArrayComparison(
              comparator,
              isAny,
              decodeOperand(left, comparator, Types.getElementType(array.type())),
              decodeMarkers(array));
      case Subquery(var kind, var relation, var test, var type) ->
          new Subquery(
              kind, decodeRelation(relation), test == null ? null : decodeMarkers(test), type);
      default -> Scalars.mapOperands(scalar, this::decodeMarkers);
    };
  }

  private Relation decodeRelation(Relation relation) {
    return Relations.mapScalars(
        Relations.mapInputs(relation, this::decodeRelation), this::decodeMarkers);
  }

  private Scalar decodeComparison(Comparison comparison) {
    Comparator comparator = comparison.comparator();
    Scalar left = comparison.left();
    Scalar right = comparison.right();
    var decoded =
        new Comparison(
            comparator,
            decodeOperand(left, comparator, right.type()),
            decodeOperand(right, comparator.commute(), left.type()));
    if (!canReturnMarker(left) || !canReturnMarker(right) || isEquality(comparator)) {
      return decoded;
    }
    List<Scalar> markers = List.of(keepMarkers(left), keepMarkers(right));
    return new Case(
        List.of(new Scalar.And(markers.stream().map(DateMarkers::createLateMarkerTest).toList())),
        List.of(new Comparison(comparator, markers.getFirst(), markers.getLast()), decoded),
        Types.BOOLEAN);
  }

  /** Decodes the left operand of {@code comparator}, whose right one has {@code otherType}. */
  private Scalar decodeOperand(Scalar operand, Comparator comparator, ValueType otherType) {
    if (!canReturnMarker(operand) || isEquality(comparator)) {
      return keepMarkers(operand);
    }
    boolean needsTime = isDate(operand.type()) && !isDate(otherType);
    return roundMarker(
        keepMarkers(operand),
        comparator == Comparator.GREATER || comparator == Comparator.LESS_OR_EQUAL
            ? Rounding.UP
            : Rounding.DOWN,
        needsTime ? Types.TIMESTAMP : operand.type());
  }

  /** Decodes only the markers that are not the result of {@code scalar}. */
  private Scalar keepMarkers(Scalar scalar) {
    return canReturnMarker(scalar)
        ? Scalars.mapOperands(scalar, this::keepMarkers)
        : decodeMarkers(scalar);
  }

  /** Is false for a scalar that must not be repeated. */
  private boolean canReturnMarker(Scalar scalar) {
    return scalar instanceof Variable variable
        ? columns.contains(variable)
        : (scalar instanceof Coalesce || scalar instanceof Case)
            && Scalars.listOperands(scalar).stream().anyMatch(this::canReturnMarker)
            && !Scalars.hasSubquery(scalar)
            && !Scalars.isVolatile(scalar);
  }

  private static Scalar roundMarker(Scalar value, Rounding rounding, ValueType type) {
    ValueKind kind = ValueKind.of(type);
    String time = kind == ValueKind.TIMESTAMPTZ ? "(({}) AT TIME ZONE 'UTC')" : "({})";
    String index = "(EXTRACT(year FROM " + time + ")::integer - " + BASE_YEAR + ")";
    String month = index + " % " + MONTH_COUNT;
    String rounded =
        ("(pg_catalog.make_timestamp(%1$s / %2$s, GREATEST(%3$s, 1), 1, 0, 0, 0)"
                + " + CASE WHEN %3$s > 0 AND EXTRACT(doy FROM %4$s) > 1"
                + " THEN interval '%5$s' ELSE interval '%6$s' END)")
            .formatted(
                index, MONTH_COUNT, month, time, rounding.overflowOffset, rounding.underflowOffset);
    String conversion =
        switch (kind) {
          case DATE -> "::pg_catalog.date";
          case TIMESTAMPTZ -> " AT TIME ZONE 'UTC'";
          default -> "";
        };
    return new Case(
        List.of(createLateMarkerTest(value)),
        List.of(
            createTemplate("(" + rounded + conversion + ")", value, type),
            value.type().equals(type) ? value : createTemplate("({})::timestamp", value, type)),
        type);
  }

  private static Scalar createTemplate(String sql, Scalar value, ValueType type) {
    List<String> texts = Splitter.on("{}").splitToList(sql);
    return new Scalar.Template(
        texts, Collections.nCopies(texts.size() - 1, value), List.of(), type);
  }

  private static Scalar createLateMarkerTest(Scalar value) {
    return createRangeTest(
        value, LocalDate.ofYearDay(BASE_YEAR + MONTH_COUNT, 1), LocalDate.ofYearDay(END_YEAR, 1));
  }

  private static Scalar createRangeTest(Scalar value, LocalDate start, LocalDate end) {
    String midnight =
        switch (ValueKind.of(value.type())) {
          case TIMESTAMP -> " 00:00:00";
          case TIMESTAMPTZ -> " 00:00:00+00";
          default -> "";
        };
    return new Scalar.And(
        List.of(
            new Comparison(
                Comparator.GREATER_OR_EQUAL,
                value,
                new Constant(formatDate(start, midnight), value.type())),
            new Comparison(
                Comparator.LESS, value, new Constant(formatDate(end, midnight), value.type()))));
  }

  private static String formatDate(LocalDate date, String timeSuffix) {
    boolean isBeforeEra = date.getYear() < 1;
    return String.format(
        Locale.ROOT,
        "%d-%02d-%02d%s%s",
        isBeforeEra ? 1 - date.getYear() : date.getYear(),
        date.getMonthValue(),
        date.getDayOfMonth(),
        timeSuffix,
        isBeforeEra ? " BC" : "");
  }

  private static boolean isEquality(Comparator comparator) {
    return comparator.commute() == comparator;
  }

  private static boolean isDate(ValueType type) {
    return ValueKind.of(type) == ValueKind.DATE;
  }
}

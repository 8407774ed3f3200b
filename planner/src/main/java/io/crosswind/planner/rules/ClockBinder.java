package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.ValueType;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Replaces the calls that read the clock with the constants of a {@link QueryClock}. */
public final class ClockBinder {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
          .appendLiteral("+00")
          .toFormatter(Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final Map<String, String> CLOCK_CAST_FUNCTIONS =
      Map.of(
          "date", "date",
          "time without time zone", "time",
          "time with time zone", "timetz",
          "timestamp without time zone", "timestamp",
          "timestamp with time zone", "timestamptz");

  private final QueryClock clock;
  private boolean hasReadClock;

  ClockBinder(QueryClock clock) {
    this.clock = clock;
  }

  /** Binds the clock of a query that runs without a plan, and keeps its parameters. */
  public static Relation bindQuery(Relation query, VariableAllocator allocator, QueryClock clock) {
    return new ClockBinder(clock).bindRelation(query, allocator);
  }

  Relation bindRelation(Relation query, VariableAllocator allocator) {
    return RelativeTimeLiterals.rewriteCasts(
        Relations.rewriteScalars(query, this::bindCall),
        allocator,
        this::readClock,
        /* canBindStoredText= */ true);
  }

  /** Returns whether {@code node} is a call of {@code now()} or its synonym. */
  public static boolean isNowCall(Scalar node) {
    return node instanceof Call(var routine, _, _)
        && routine.schema() == null
        && (routine.name().equals("now") || routine.name().equals("transaction_timestamp"));
  }

  static boolean isClockType(ValueType type) {
    return CLOCK_CAST_FUNCTIONS.containsKey(type.name());
  }

  static Scalar castTime(Scalar operand, ValueType type) {
    String function = requireNonNull(CLOCK_CAST_FUNCTIONS.get(type.name()));
    return type.equals(operand.type())
        ? operand
        : new Call(
            Routine.ofCast(function, operand.type().name(), Volatility.STABLE),
            List.of(operand),
            type);
  }

  boolean hasReadClock() {
    return hasReadClock;
  }

  /** Returns the value of {@code now()}. */
  Constant readClock() {
    return readTime(clock.transactionTime());
  }

  /** Returns {@code node} itself unless it reads the clock. */
  Scalar bindCall(Scalar node) {
    if (!(node instanceof Call(var routine, var arguments, var type)) || routine.schema() != null) {
      return node;
    }
    if (isNowCall(node)) {
      return readClock();
    }
    if (routine.name().equals("statement_timestamp")) {
      return readTime(clock.statementTime());
    }
    return routine.name().equals("age") && arguments.size() == 1 && type.equals(Types.INTERVAL)
        ? bindAge(arguments.getFirst())
        : node;
  }

  private Constant readTime(Instant time) {
    hasReadClock = true;
    return new Constant(TIMESTAMP_FORMAT.format(time), Types.TIMESTAMPTZ);
  }

  /** With one argument, {@code age} counts from today's midnight. */
  private Scalar bindAge(Scalar operand) {
    ValueType type = Types.removeModifier(operand.type());
    var age =
        new Routine(
            Routine.Syntax.FUNCTION,
            "age",
            "age",
            List.of(type.name(), type.name()),
            Volatility.STABLE,
            true);
    return new Call(
        age, List.of(castTime(castTime(readClock(), Types.DATE), type), operand), Types.INTERVAL);
  }
}

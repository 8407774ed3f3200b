package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.schema.QueryClock;
import java.time.Instant;
import java.util.Locale;
import java.util.Set;

/** How precisely the result of a query depends on its {@link QueryClock}. */
public enum ClockDependency {
  NONE,

  /** Only on the local hour of {@code now()}, as {@code current_date} does. */
  LOCAL_HOUR,

  EXACT;

  private static final Set<String> COARSE_UNITS =
      Set.of("hour", "day", "week", "month", "quarter", "year");

  /** Considers the algebra only, not the values of parameters or the views of sources. */
  public static ClockDependency classifyQuery(Relation query, int nextVariableId) {
    if (!readsClock(query, nextVariableId)) {
      return NONE;
    }
    Relation remainder =
        Relations.rewriteScalars(
            query, node -> isTruncatedClock(node) ? new Constant(null, node.type()) : node);
    return readsClock(remainder, nextVariableId) ? EXACT : LOCAL_HOUR;
  }

  private static boolean readsClock(Relation query, int nextVariableId) {
    var binder = new ClockBinder(QueryClock.of(Instant.EPOCH));
    var _ = binder.bindRelation(query, new VariableAllocator(nextVariableId));
    return binder.hasReadClock();
  }

  private static boolean isTruncatedClock(Scalar node) {
    if (!(node instanceof Call(var routine, var arguments, var type)) || routine.schema() != null) {
      return false;
    }
    if (isConversion(routine, "date") && type.equals(Types.DATE) && arguments.size() == 1) {
      return isClock(arguments.getFirst());
    }
    return routine.name().equals("date_trunc")
        && arguments.size() == 2
        && arguments.getFirst() instanceof Constant(String unit, _)
        && unit != null
        && COARSE_UNITS.contains(unit.toLowerCase(Locale.ROOT))
        && isClock(arguments.getLast());
  }

  private static boolean isConversion(Routine routine, String functionName) {
    return routine.syntax() == Routine.Syntax.CAST || routine.name().equals(functionName);
  }

  /** A type with a precision may round the time into the next hour. */
  private static boolean isClock(Scalar node) {
    return ClockBinder.isNowCall(node)
        || (node instanceof Call(var routine, var arguments, var type)
            && routine.schema() == null
            && isConversion(routine, "timestamp")
            && type.equals(Types.TIMESTAMP)
            && arguments.size() == 1
            && ClockBinder.isNowCall(arguments.getFirst()));
  }
}

package io.crosswind.planner.dialect;

import static java.util.stream.Collectors.joining;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.algebra.WindowFrame.Bound;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Prints aggregate calls, window calls and sort keys. */
record CallPrinter(ScalarPrinter scalars) {
  /** {@code anchor} is an additional condition for FILTER, or null. */
  String printAggregate(AggregateCall call, @Nullable String anchor) {
    var sql = new StringBuilder(scalars.formatRoutineName(call.routine())).append('(');
    sql.append(call.isDistinct() ? "DISTINCT " : "");
    boolean isStar = call.arguments().isEmpty() && !call.isWithinGroup();
    sql.append(isStar ? "*" : scalars.printList(call.arguments(), ", "));
    if (!call.order().isEmpty()) {
      sql.append(call.isWithinGroup() ? ") WITHIN GROUP (" : " ").append(printOrder(call.order()));
    }
    return sql.append(')').append(printFilter(call.filter(), anchor)).toString();
  }

  String printWindowCall(WindowCall call, Window window) {
    boolean isStar = call.arguments().isEmpty() && call.routine().name().equals("count");
    var clauses = new StringJoiner(" ");
    if (!window.partitionKeys().isEmpty()) {
      clauses.add("PARTITION BY " + scalars.printList(window.partitionKeys(), ", "));
    }
    if (!window.order().isEmpty()) {
      clauses.add(printOrder(window.order()));
    }
    WindowFrame frame = window.getFrame(call);
    if (!frame.equals(WindowFrame.DEFAULT)) {
      clauses.add(
          "%s BETWEEN %s AND %s EXCLUDE %s"
              .formatted(
                  frame.unit(),
                  printBound(frame.start()),
                  printBound(frame.end()),
                  frame.exclusion().name().replace('_', ' ')));
    }
    return "%s(%s)%s OVER (%s)"
        .formatted(
            scalars.formatRoutineName(call.routine()),
            isStar ? "*" : scalars.printList(call.arguments(), ", "),
            printFilter(call.filter(), null),
            clauses);
  }

  static String formatDirection(SortKey key) {
    String direction = key.isDescending() ? " DESC" : "";
    if (key.areNullsFirst() == key.isDescending()) {
      return direction;
    }
    return direction + (key.areNullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private String printOrder(List<SortKey> order) {
    return order.stream()
        .map(key -> scalars.printScalar(key.variable()) + formatDirection(key))
        .collect(joining(", ", "ORDER BY ", ""));
  }

  private String printBound(Bound bound) {
    String keywords = bound.kind().name().replace('_', ' ');
    return bound.offset() == null ? keywords : scalars.printScalar(bound.offset()) + " " + keywords;
  }

  private String printFilter(@Nullable Scalar filter, @Nullable String anchor) {
    var conditions = new StringJoiner(" AND ", " FILTER (WHERE ", ")").setEmptyValue("");
    if (filter != null) {
      conditions.add(scalars.printScalar(filter));
    }
    if (anchor != null) {
      conditions.add(anchor);
    }
    return conditions.toString();
  }
}

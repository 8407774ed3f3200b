package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the input of a window of which only the first rows are used. The new limit keeps its ties,
 * so the window sees each kept row's peers and all rows before it. The calls must read no later
 * row, unless the limit keeps whole partitions.
 */
final class WindowLimits {
  /** The rank of a row is at most its position. */
  private static final Set<String> POSITION_FUNCTIONS = Set.of("row_number", "rank");

  private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");
  private static final Set<String> FRAMELESS_FUNCTIONS =
      Set.of("percent_rank", "cume_dist", "ntile", "lead", "lag");

  private WindowLimits() {}

  static Relation limitWindows(Relation relation) {
    Relation limited =
        switch (relation) {
          case Limit limit when Relations.findRowGoal(limit).isPresent() && !limit.isBarrier() ->
              Relations.mapInputs(
                  limit,
                  input ->
                      limitRows(input, limit.order(), Relations.findRowGoal(limit).getAsLong()));
          case Filter(Window window, var condition) ->
              Relations.mapInputs(relation, _ -> limitPositions(window, condition));
          default -> relation;
        };
    return Relations.mapChildren(limited, WindowLimits::limitWindows);
  }

  private static Relation limitPositions(Window window, Scalar condition) {
    for (WindowCall call : window.calls()) {
      for (Scalar conjunct : Scalars.listConjuncts(condition)) {
        if (isBuiltIn(call, POSITION_FUNCTIONS)
            && window.partitionKeys().isEmpty()
            && Scalars.findUpperBound(conjunct, call.variable()).orElse(null)
                instanceof Constant(String text, var _)
            && text != null
            && text.matches("\\d{1,18}")) {
          return limitRows(window, window.order(), Long.parseLong(text));
        }
      }
    }
    return window;
  }

  /**
   * Returns a relation that has the first {@code rowCount} rows in {@code order}, with their ties.
   */
  private static Relation limitRows(Relation relation, List<SortKey> order, long rowCount) {
    if (relation instanceof Project project && !project.returnsSets()) {
      List<SortKey> inputOrder = new ArrayList<>();
      Map<Variable, Scalar> values = new HashMap<>();
      project.assignments().forEach(each -> values.put(each.variable(), each.value()));
      for (SortKey key : order) {
        if (!(values.get(key.variable()) instanceof Variable original)) {
          break;
        }
        inputOrder.add(new SortKey(original, key.isDescending(), key.areNullsFirst()));
      }
      return inputOrder.isEmpty() && !order.isEmpty()
          ? project
          : Relations.mapInputs(project, input -> limitRows(input, inputOrder, rowCount));
    }
    if (!(relation instanceof Window window) || isLimited(window.input())) {
      return relation;
    }
    List<SortKey> prefix = findCommonPrefix(window, order);
    boolean keepsPartitions =
        prefix.stream().map(SortKey::variable).allMatch(window.partitionKeys()::contains);
    return prefix.isEmpty()
            || !(keepsPartitions
                || window.calls().stream()
                    .allMatch(call -> readsNoLaterRow(call, window.getFrame(call))))
        ? window
        : Relations.withInputs(
            window,
            List.of(
                new Limit(
                    window.input(), prefix, Limit.NO_OFFSET, Constant.ofBigint(rowCount), true)));
  }

  private static boolean isLimited(Relation relation) {
    return relation instanceof Project project
        ? isLimited(project.input())
        : relation instanceof Limit;
  }

  /** Returns the keys at the start of {@code order} by which the window could sort its rows too. */
  private static List<SortKey> findCommonPrefix(Window window, List<SortKey> order) {
    if (window.partitionKeys().isEmpty()
        && (order.isEmpty()
            || window.calls().stream()
                .anyMatch(call ->
                    isBuiltIn(call, RANK_FUNCTIONS)
                        && call.variable().equals(order.getFirst().variable())
                        && !order.getFirst().isDescending()))) {
      return window.order();
    }
    List<SortKey> prefix = new ArrayList<>();
    Set<Variable> partitionKeys = new HashSet<>(window.partitionKeys());
    Deque<SortKey> orderKeys = new ArrayDeque<>(window.order());
    for (SortKey key : order) {
      if (!(partitionKeys.isEmpty()
          ? key.equals(orderKeys.poll())
          : partitionKeys.remove(key.variable()))) {
        break;
      }
      prefix.add(key);
    }
    return prefix;
  }

  private static boolean readsNoLaterRow(WindowCall call, WindowFrame frame) {
    if (isBuiltIn(call, Set.of("lag"))) {
      return call.arguments().size() == 1
          || (call.arguments().get(1) instanceof Constant(String text, var _)
              && text != null
              && !text.startsWith("-"));
    }
    return isBuiltIn(call, RANK_FUNCTIONS)
        || (call.routine().schema() == null
            && !isBuiltIn(call, FRAMELESS_FUNCTIONS)
            && (frame.end().kind() == WindowFrame.BoundKind.CURRENT_ROW
                || (frame.end().kind() == WindowFrame.BoundKind.PRECEDING
                    && !mayHaveMixedSigns(requireNonNull(frame.end().offset())))));
  }

  /** The direction of an interval such as {@code 1 month -30 days} depends on the date. */
  private static boolean mayHaveMixedSigns(Scalar offset) {
    return Types.hasSameBase(offset.type(), Types.INTERVAL)
        && !(offset instanceof Constant(String text, var _) && text != null && !text.contains("-"));
  }

  private static boolean isBuiltIn(WindowCall call, Set<String> names) {
    return call.routine().schema() == null && names.contains(call.routine().name());
  }
}

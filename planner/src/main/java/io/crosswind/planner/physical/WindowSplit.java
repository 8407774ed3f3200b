package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A window divided into ranges of its order. A row's result combines its result within its range
 * with the totals of the ranges before it. A window without an order is just a join with its
 * partitions' totals.
 *
 * @param totals aggregates each range of each partition
 * @param carries operators over {@code totals}, in order, that yield one row for each of its rows
 * @param local the window within a range; null without an order
 * @param conditions join the rows with those of {@code carries}
 * @param result computes the original calls from the joined rows
 */
record WindowSplit(
    Aggregate totals,
    List<Relation> carries,
    @Nullable Window local,
    List<Scalar> conditions,
    List<Assignment> result) {
  private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank", "ntile");
  private static final WindowFrame EARLIER_ROWS =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          WindowFrame.DEFAULT.start(),
          new WindowFrame.Bound(WindowFrame.BoundKind.PRECEDING, Constant.ofBigint(1)),
          WindowFrame.Exclusion.NO_OTHERS);

  /**
   * Returns empty if a call has no exact split. {@code range} is null if the window has no order.
   */
  static Optional<WindowSplit> split(
      Window window, @Nullable Variable range, VariableAllocator allocator) {
    List<WindowFrame> frames =
        window.calls().stream()
            .filter(call -> !isRankCall(call))
            .map(window::getFrame)
            .distinct()
            .toList();
    WindowFrame frame = frames.isEmpty() ? window.frame() : frames.getFirst();
    boolean isCumulative =
        frames.size() == 1
            && frame.start().equals(WindowFrame.DEFAULT.start())
            && frame.end().equals(WindowFrame.DEFAULT.end())
            && frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS
            && (range != null || frame.unit() != WindowFrame.Unit.ROWS);
    boolean isSplittable =
        window.calls().stream()
            .allMatch(call -> isRankCall(call) ? range != null : isCumulative && isMergeable(call));
    return isSplittable && Relations.listScalars(window).stream().noneMatch(Scalars::isVolatile)
        ? new Splitter(
                new Window(
                    window.input(), window.partitionKeys(), window.order(), frame, window.calls()),
                range,
                allocator)
            .splitCalls()
        : Optional.empty();
  }

  private static boolean isRankCall(WindowCall call) {
    return call.routine().schema() == null
        && RANK_FUNCTIONS.contains(call.routine().name())
        && call.arguments().stream()
            .allMatch(each -> JavaFunction.getConstantText(each).matches("[1-9]\\d*"));
  }

  /**
   * The sum of floats depends on their order, and the extreme of other types on which of two equal
   * values comes first.
   */
  private static boolean isMergeable(WindowCall call) {
    return switch (call.routine().name()) {
      case "count" -> true;
      case "sum", "avg" -> Types.isExactNumber(call.arguments().getFirst().type());
      case "min", "max" ->
          Types.isOrderedScalar(call.variable().type())
              && Types.hasIdentityEquality(call.variable().type());
      default -> false;
    };
  }

  /** Builds one split. */
  private static final class Splitter {
    private final Window window;
    private final @Nullable Variable range;
    private final VariableAllocator allocator;
    private final AggregateSplitter aggregates;
    private final List<WindowCall> localCalls = new ArrayList<>();
    private final List<WindowCall> carryCalls = new ArrayList<>();
    private final List<WindowCall> totalCalls = new ArrayList<>();

    /** Columns of the carries, which the result reads. */
    private final List<Assignment> carried = new ArrayList<>();

    Splitter(Window window, @Nullable Variable range, VariableAllocator allocator) {
      this.window = window;
      this.range = range;
      this.allocator = allocator;
      aggregates = new AggregateSplitter(allocator);
    }

    Optional<WindowSplit> splitCalls() {
      List<Assignment> values = new ArrayList<>();
      for (WindowCall call : window.calls()) {
        if (!isRankCall(call)) {
          Optional<Scalar> value =
              aggregates.splitCall(
                  new AggregateCall(
                      call.variable(),
                      call.routine(),
                      call.arguments(),
                      false,
                      List.of(),
                      false,
                      call.filter()));
          if (value.isEmpty()) {
            return Optional.empty();
          }
          values.add(new Assignment(call.variable(), value.get()));
        }
      }
      List<AggregateCall> partialCalls = new ArrayList<>(aggregates.listPartialCalls());
      Map<Variable, Scalar> mergedValues = new HashMap<>();
      for (int index = 0; index < partialCalls.size(); index++) {
        AggregateCall merge = aggregates.listMergeCalls().get(index);
        mergedValues.put(merge.variable(), mergeRanges(partialCalls.get(index), merge));
      }
      values.replaceAll(
          each -> new Assignment(each.variable(), Scalars.substitute(each.value(), mergedValues)));
      Variable rowCount = allocator.createVariable(Types.BIGINT);
      partialCalls.add(AggregateCall.of(rowCount, Routine.ofFunction("count")));
      window.calls().stream()
          .filter(WindowSplit::isRankCall)
          .forEach(
              call -> values.add(new Assignment(call.variable(), computeRank(call, rowCount))));
      return Optional.of(createSplit(partialCalls, values));
    }

    private WindowSplit createSplit(List<AggregateCall> partialCalls, List<Assignment> values) {
      List<Variable> keys =
          Stream.concat(window.partitionKeys().stream(), Stream.ofNullable(range))
              .distinct()
              .toList();
      Relation rows =
          new Relation.Input(
              -1,
              Stream.concat(window.input().columns().stream(), Stream.ofNullable(range)).toList());
      var totals = new Aggregate(rows, keys, List.of(), partialCalls);
      List<Scalar> conditions = new ArrayList<>();
      for (Variable key : keys) {
        conditions.add(
            new Comparison(
                key.equals(range) ? Comparator.EQUAL : Comparator.NOT_DISTINCT,
                key,
                carryValue(key)));
      }
      List<Relation> carries = new ArrayList<>();
      if (range != null) {
        carries.add(
            new Window(
                totals,
                window.partitionKeys(),
                List.of(new SortKey(range, false, false)),
                EARLIER_ROWS,
                carryCalls));
      }
      if (!totalCalls.isEmpty()) {
        carries.add(
            new Window(totals, window.partitionKeys(), List.of(), WindowFrame.DEFAULT, totalCalls));
      }
      carries.add(new Project(totals, carried, false));
      return new WindowSplit(
          totals,
          carries,
          range == null ? null : new Window(rows, keys, window.order(), window.frame(), localCalls),
          conditions,
          values);
    }

    /** Returns the value of {@code merge} over the current row's frame. */
    private Scalar mergeRanges(AggregateCall partial, AggregateCall merge) {
      ValueType type = merge.variable().type();
      if (range == null) {
        return Scalars.createCast(carryValue(partial.variable()), type);
      }
      Scalar local =
          Scalars.createCast(
              addCall(
                  localCalls,
                  partial.variable().type(),
                  partial.routine(),
                  partial.arguments(),
                  partial.filter()),
              type);
      Scalar earlier =
          carryValue(addCall(carryCalls, type, merge.routine(), merge.arguments(), null));
      if (merge.routine().name().equals("sum")) {
        return new Coalesce(
            List.of(AggregateSplitter.computeNumeric("+", local, earlier), local, earlier), type);
      }
      Comparator comparator =
          merge.routine().name().equals("min") ? Comparator.LESS : Comparator.GREATER;
      return new Case(
          List.of(
              new Or(
                  List.of(
                      new NullTest(earlier, true), new Comparison(comparator, local, earlier)))),
          List.of(local, earlier),
          type);
    }

    /** The first buckets of {@code ntile} take one more row than the others. */
    private Scalar computeRank(WindowCall call, Variable rowCount) {
      boolean isNtile = !call.arguments().isEmpty();
      Scalar rank =
          computeBigint(
              "+",
              addCall(
                  localCalls,
                  Types.BIGINT,
                  isNtile ? Routine.ofFunction("row_number") : call.routine(),
                  List.of(),
                  null),
              sumRowCounts(carryCalls, rowCount));
      if (!isNtile) {
        return rank;
      }
      Scalar one = Constant.ofBigint(1);
      Scalar bucketCount =
          Constant.ofBigint(
              Long.parseLong(JavaFunction.getConstantText(call.arguments().getFirst())));
      Scalar total = sumRowCounts(totalCalls, rowCount);
      Scalar position = computeBigint("-", rank, one);
      Scalar size = computeBigint("/", total, bucketCount);
      Scalar largeCount = computeBigint("%", total, bucketCount);
      Scalar largeBucket = computeBigint("/", position, computeBigint("+", size, one));
      var bucket =
          new Case(
              List.of(new Comparison(Comparator.LESS, largeBucket, largeCount)),
              List.of(
                  largeBucket, computeBigint("/", computeBigint("-", position, largeCount), size)),
              Types.BIGINT);
      return Scalars.createCast(computeBigint("+", bucket, one), call.variable().type());
    }

    private Scalar sumRowCounts(List<WindowCall> calls, Variable rowCount) {
      Variable sum =
          addCall(
              calls, Types.NUMERIC, Routine.ofFunction("sum", "bigint"), List.of(rowCount), null);
      return carryValue(
          new Coalesce(
              List.of(Scalars.createCast(sum, Types.BIGINT), Constant.ofBigint(0)), Types.BIGINT));
    }

    private Variable addCall(
        List<WindowCall> calls,
        ValueType type,
        Routine routine,
        List<Scalar> arguments,
        @Nullable Scalar filter) {
      calls.add(new WindowCall(allocator.createVariable(type), routine, arguments, filter));
      return calls.getLast().variable();
    }

    private Variable carryValue(Scalar value) {
      carried.add(new Assignment(allocator.createVariable(value.type()), value));
      return carried.getLast().variable();
    }

    private static Scalar computeBigint(String symbol, Scalar left, Scalar right) {
      String implementation =
          switch (symbol) {
            case "+" -> "int8pl";
            case "-" -> "int8mi";
            case "/" -> "int8div";
            default -> "int8mod";
          };
      return new Call(
          Routine.ofOperator(symbol, implementation, "bigint", "bigint"),
          List.of(left, right),
          Types.BIGINT);
    }
  }
}

package io.crosswind.server.engine.window;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.plan.JavaAggregate;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.plan.JavaWindowFunction;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.engine.aggregate.Accumulators;
import io.crosswind.server.engine.aggregate.AggregateInput;
import io.crosswind.server.engine.expression.ExpressionCompiler;
import io.crosswind.server.engine.expression.VectorExpression;
import io.crosswind.server.engine.expression.Words;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Compiles the window calls that {@link JavaSupport} accepts. */
public final class WindowFunctions {
  private WindowFunctions() {}

  public static WindowFunction compileCall(
      WindowCall call, WindowFrame frame, ExpressionCompiler compiler) {
    List<Scalar> arguments = call.arguments();
    Optional<JavaAggregate> aggregate = JavaAggregate.resolveRoutine(call.routine());
    if (aggregate.isPresent()) {
      Scalar argument = arguments.isEmpty() ? Scalar.Constant.TRUE : arguments.getFirst();
      return new FrameAggregate(
          frame,
          new AggregateInput(
              0,
              compiler.compileScalar(argument),
              call.filter() == null
                  ? null
                  : compiler.compileFilter(Scalars.listConjuncts(call.filter()))),
          Accumulators.createFactory(
              aggregate.get(), argument.type(), call.variable().type(), compiler.settings()));
    }
    JavaWindowFunction function = JavaWindowFunction.resolveRoutine(call.routine()).orElseThrow();
    return switch (function) {
      case ROW_NUMBER ->
          (window, _) -> createIntegers(window, row -> row - window.partitionStarts()[row] + 1L);
      case RANK ->
          (window, _) ->
              createIntegers(
                  window, row -> window.peerStarts()[row] - window.partitionStarts()[row] + 1L);
      case DENSE_RANK -> (window, _) -> computeDenseRanks(window);
      case PERCENT_RANK -> (window, _) -> createFractions(window, window.peerStarts(), 1);
      case CUME_DIST -> (window, _) -> createFractions(window, window.peerEnds(), 0);
      case NTILE -> {
        int bucketCount = parseCount(arguments.getFirst());
        yield (window, _) -> createIntegers(window, row -> findBucket(window, row, bucketCount));
      }
      case LAG, LEAD -> {
        long distance = arguments.size() == 1 ? 1 : parseCount(arguments.get(1));
        VectorExpression value = compiler.compileScalar(arguments.getFirst());
        VectorExpression fallback =
            arguments.size() == 3 ? compiler.compileScalar(arguments.getLast()) : null;
        yield (window, memory) ->
            shiftValues(
                window,
                memory,
                value,
                function == JavaWindowFunction.LAG ? -distance : distance,
                fallback);
      }
      case FIRST_VALUE, LAST_VALUE -> {
        VectorExpression value = compiler.compileScalar(arguments.getFirst());
        yield (window, memory) -> {
          int[] starts = window.findFrameBounds(frame, false);
          int[] ends = window.findFrameBounds(frame, true);
          int[] rows = new int[starts.length];
          Arrays.setAll(
              rows,
              row ->
                  starts[row] >= ends[row]
                      ? -1
                      : function == JavaWindowFunction.FIRST_VALUE ? starts[row] : ends[row] - 1);
          return memory.gatherValues(memory.evaluateExpression(value, window.rows()), rows);
        };
      }
    };
  }

  private static ColumnVector shiftValues(
      SortedWindow window,
      WindowMemory memory,
      VectorExpression value,
      long shift,
      @Nullable VectorExpression fallback) {
    int[] rows = new int[window.getRowCount()];
    for (int row = 0; row < rows.length; row++) {
      boolean isInside =
          row + shift >= window.partitionStarts()[row] && row + shift < window.partitionEnds()[row];
      rows[row] = isInside ? (int) (row + shift) : fallback == null ? -1 : rows.length + row;
    }
    ColumnVector values = memory.evaluateExpression(value, window.rows());
    if (fallback != null) {
      values =
          memory.concatenateVectors(
              List.of(values, memory.evaluateExpression(fallback, window.rows())));
    }
    return memory.gatherValues(values, rows);
  }

  private static ColumnVector computeDenseRanks(SortedWindow window) {
    long[] ranks = new long[window.getRowCount()];
    for (int row = 0; row < ranks.length; row++) {
      ranks[row] =
          row == window.partitionStarts()[row]
              ? 1
              : ranks[row - 1] + (row == window.peerStarts()[row] ? 1 : 0);
    }
    return new LongVector(VectorType.INTEGER, ranks, new BitSet());
  }

  /** The first buckets take one more row than the others. */
  private static long findBucket(SortedWindow window, int row, int bucketCount) {
    int position = row - window.partitionStarts()[row];
    int rowCount = window.partitionEnds()[row] - window.partitionStarts()[row];
    int size = rowCount / bucketCount;
    int largeBucketCount = rowCount % bucketCount;
    return 1L
        + (position < largeBucketCount * (size + 1)
            ? position / (size + 1)
            : (position - largeBucketCount) / size);
  }

  /**
   * Divides each position in its partition by the partition's row count less {@code excludedCount}.
   */
  private static ColumnVector createFractions(
      SortedWindow window, int[] positions, int excludedCount) {
    return Words.createWords(
        VectorType.FLOAT8,
        positions.length,
        new BitSet(),
        row -> {
          int start = window.partitionStarts()[row];
          return Double.doubleToLongBits(
              (double) (positions[row] - start)
                  / Math.max(1, window.partitionEnds()[row] - start - excludedCount));
        });
  }

  private static ColumnVector createIntegers(SortedWindow window, IntToLongFunction function) {
    return Words.createWords(VectorType.INTEGER, window.getRowCount(), new BitSet(), function);
  }

  private static int parseCount(Scalar constant) {
    return Integer.parseInt(JavaFunction.getConstantText(constant));
  }
}

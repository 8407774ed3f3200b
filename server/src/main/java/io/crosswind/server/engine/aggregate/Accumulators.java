package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.plan.JavaAggregate;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.BitSet;
import java.util.function.Supplier;

/** Creates the accumulators of the aggregates that {@link JavaSupport} accepts. */
public final class Accumulators {
  private Accumulators() {}

  /** {@code argumentType} is ignored by {@code COUNT}. */
  public static Supplier<Accumulator> createFactory(
      JavaAggregate function,
      ValueType argumentType,
      ValueType resultType,
      SessionSettings settings) {
    VectorType type = VectorType.of(argumentType);
    boolean isAverage = function == JavaAggregate.AVG;
    return switch (function) {
      case COUNT -> CountAccumulator::new;
      case SUM, AVG ->
          switch (type) {
            case INTEGER, DECIMAL ->
                () -> new DecimalSumAccumulator(type, VectorType.of(resultType), isAverage);
            case INTERVAL -> () -> new IntervalSumAccumulator(isAverage);
            default -> () -> new FloatSumAccumulator(type, VectorType.of(resultType), isAverage);
          };
      case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
          () ->
              new VarianceAccumulator(
                  type,
                  function == JavaAggregate.VAR_SAMP || function == JavaAggregate.STDDEV_SAMP,
                  function == JavaAggregate.STDDEV_SAMP || function == JavaAggregate.STDDEV_POP);
      case MIN, MAX ->
          () ->
              new ExtremumAccumulator(
                  type, type.isPrintable(settings), function == JavaAggregate.MAX);
      default -> throw new IllegalArgumentException(function + " has no state of constant size");
    };
  }

  public static Supplier<Accumulator> createPercentileFactory(
      boolean isContinuous, double fraction, SortKey order) {
    return () ->
        new PercentileAccumulator(
            VectorType.of(order.variable().type()), order.isDescending(), isContinuous, fraction);
  }

  /** Returns the length to which an array of {@code length} grows to hold {@code groupCount}. */
  static int computeCapacity(int length, int groupCount) {
    return Math.max(groupCount, 2 * length);
  }

  /** Returns the groups whose count is 0, numbered from {@code start}. */
  static BitSet findEmptyGroups(long[] counts, int start, int end) {
    var empty = new BitSet();
    for (int group = start; group < end; group++) {
      if (counts[group] == 0) {
        empty.set(group - start);
      }
    }
    return empty;
  }
}

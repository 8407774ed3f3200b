package io.crosswind.planner.plan;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stage's output that one consumer needs. The producer's node applies it before the
 * transfer, and consumers on one node share a transfer if their projections are equal.
 *
 * @param columns indexes into the producer's columns
 * @param isKeySet whether equal rows may be removed, as for the keys of a semi-join
 * @param keySetTypes the type by which a key set compares each of {@code columns}; empty to compare
 *     their text
 * @param partitioning the hash partition that the consumer reads; null for all rows
 * @param isBarrier whether no row is transferred, and the consumer only starts after the producer's
 *     end. Only a stage's last input may be a barrier.
 */
public record Projection(
    List<Integer> columns,
    boolean isKeySet,
    List<VectorType> keySetTypes,
    @Nullable Partitioning partitioning,
    boolean isBarrier) {
  public static final Projection BARRIER = new Projection(List.of(), false, List.of(), null, true);

  public Projection(List<Integer> columns, boolean isKeySet) {
    this(columns, isKeySet, List.of(), null, false);
  }

  public static Projection ofAllColumns(int columnCount) {
    return new Projection(IntStream.range(0, columnCount).boxed().toList(), false);
  }

  /** Returns a key set whose rows compare by value. {@link JavaSupport#canHash} must hold. */
  public static Projection ofKeySet(List<Integer> columns, List<ValueType> types) {
    return new Projection(columns, true, types.stream().map(VectorType::of).toList(), null, false);
  }

  /**
   * Returns the expected fraction of the bytes of a producer with {@code producerColumnCount}
   * columns.
   */
  public double estimateByteFraction(int producerColumnCount) {
    return (double) columns.size()
        / Math.max(1, producerColumnCount)
        / (partitioning == null ? 1 : partitioning.partitionCount() * partitioning.passCount());
  }

  public Projection withPartitioning(@Nullable Partitioning newPartitioning) {
    return new Projection(columns, isKeySet, keySetTypes, newPartitioning, isBarrier);
  }
}

package io.crosswind.planner.plan;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;

/**
 * One hash partition of a stage's output. Rows with equal keys, and rows whose keys are NULL in the
 * same columns and otherwise equal, are in the same partition on every node.
 *
 * @param keyColumns indexes into the producer's columns
 */
public record Partitioning(
    List<Integer> keyColumns, List<VectorType> keyTypes, int partitionCount, int partitionIndex) {

  /** {@link JavaSupport#canHash} must hold for each of {@code keyTypes}. */
  public static Partitioning of(
      List<Integer> keyColumns, List<ValueType> keyTypes, int partitionCount, int partitionIndex) {
    return new Partitioning(
        keyColumns, keyTypes.stream().map(VectorType::of).toList(), partitionCount, partitionIndex);
  }

  public Partitioning withIndex(int newPartitionIndex) {
    return new Partitioning(keyColumns, keyTypes, partitionCount, newPartitionIndex);
  }
}

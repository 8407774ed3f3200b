package io.crosswind.planner.plan;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;

/**
 * One partition of a stage's output. Rows with equal keys, and rows whose keys are NULL in the same
 * columns and otherwise equal, are in the same partition on every node, unless {@code method}
 * splits them.
 *
 * @param keyColumns indexes into the producer's columns
 * @param hotKeys the text of the values of the only key column that {@code method} treats apart
 * @param passCount only the rows of one of this many ranges of another hash of the keys are kept
 */
public record Partitioning(
    List<Integer> keyColumns,
    List<VectorType> keyTypes,
    int partitionCount,
    int partitionIndex,
    Method method,
    List<String> hotKeys,
    int passCount,
    int passIndex) {

  /** How a row's partition follows from its key. */
  public enum Method {
    HASH,
    /** The key is the partition's index. */
    INDEX,
    /** By hash, but rows with a hot or NULL key are divided evenly among the partitions. */
    SPREAD_HOT_KEYS,
    /** By hash, but rows with a hot key are in every partition. */
    COPY_HOT_KEYS
  }

  /**
   * Returns a hash partition. {@link JavaSupport#canHash} must hold for each of {@code keyTypes}.
   */
  public static Partitioning of(
      List<Integer> keyColumns, List<ValueType> keyTypes, int partitionCount, int partitionIndex) {
    return new Partitioning(
        keyColumns,
        keyTypes.stream().map(VectorType::of).toList(),
        partitionCount,
        partitionIndex,
        Method.HASH,
        List.of(),
        1,
        0);
  }

  public Partitioning withIndex(int newPartitionIndex) {
    return new Partitioning(
        keyColumns,
        keyTypes,
        partitionCount,
        newPartitionIndex,
        method,
        hotKeys,
        passCount,
        passIndex);
  }

  public Partitioning withMethod(Method newMethod, List<String> newHotKeys) {
    return new Partitioning(
        keyColumns,
        keyTypes,
        partitionCount,
        partitionIndex,
        newMethod,
        newHotKeys,
        passCount,
        passIndex);
  }

  public Partitioning withPass(int newPassCount, int newPassIndex) {
    return new Partitioning(
        keyColumns,
        keyTypes,
        partitionCount,
        partitionIndex,
        method,
        hotKeys,
        newPassCount,
        newPassIndex);
  }
}

package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.plan.Partitioning;
import java.util.List;

/** What decides a row's partition under {@link Routing#PARTITION}; see {@link Partitioning}. */
public record PartitionKey(
    List<Variable> columns, Partitioning.Method method, List<String> hotKeys) {
  static final PartitionKey NONE = ofHash(List.of());

  public static PartitionKey ofHash(List<Variable> columns) {
    return new PartitionKey(columns, Partitioning.Method.HASH, List.of());
  }

  /** Returns whether rows with equal {@link #columns} are in one partition. */
  boolean keepsKeysTogether() {
    return method == Partitioning.Method.HASH || method == Partitioning.Method.INDEX;
  }

  /** {@code layout} has the producer's columns. */
  Partitioning createPartitioning(List<Variable> layout, int partitionCount, int partitionIndex) {
    return Partitioning.of(
            columns.stream().map(layout::indexOf).toList(),
            columns.stream().map(Variable::type).toList(),
            partitionCount,
            partitionIndex)
        .withMethod(method, hotKeys);
  }
}

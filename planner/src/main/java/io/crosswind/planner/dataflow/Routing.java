package io.crosswind.planner.dataflow;

/** Which of a dataset's rows each stage of a consumer reads. */
public enum Routing {
  ALL,
  /** The rows whose {@link Placement#destination} is the consumer's node. */
  SAME_NODE,
  /** Stage {@code i} reads the dataset's stage {@code i}. */
  SAME_INDEX,
  /**
   * Stage {@code i} of {@code n} reads partition {@code i} of {@code n}; see {@link PartitionKey}.
   */
  PARTITION,
  /** Each stage of the dataset has all its rows. A consumer reads the one in its region, if any. */
  REPLICA
}

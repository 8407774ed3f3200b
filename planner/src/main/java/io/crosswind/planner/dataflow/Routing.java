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
  /**
   * Each stage has all rows of its fragment, and all fragments have the same placements. Of each
   * fragment, a consumer reads the stage in its region, if any.
   */
  REPLICA
}

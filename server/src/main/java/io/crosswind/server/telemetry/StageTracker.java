package io.crosswind.server.telemetry;

import io.crosswind.planner.plan.StageProgress;

/** Follows one stage on the node that runs it. The stage counts as backlog until a final state. */
public interface StageTracker {
  /**
   * Must be called at each change of state, and may be called again while the stage runs. Returns
   * {@link StageProgress#attainedSeconds}.
   */
  double recordProgress(StageProgress progress);

  /** Records that one connection to the stage's server has received {@code byteCount} bytes. */
  default void recordTransfer(long byteCount, double networkSeconds) {}

  /** Notes that the stage shares one statement with others, so that its time is not its own. */
  default void markMerged(int memberCount) {}

  /** Notes that a chunked stage runs as one statement, which the scan schedule does not report. */
  default void markUnchunked() {}

  /** Notes whether the stage queues for the whole operator memory of its node. */
  default void setExclusive(boolean isExclusive) {}
}

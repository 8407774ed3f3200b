package io.crosswind.server.telemetry;

import io.crosswind.planner.plan.StageProgress;

/** Follows one stage on the node that runs it. The stage counts as backlog until a final state. */
public interface StageTracker {
  /** Must be called at each change of state. Calls after a final state are ignored. */
  void recordProgress(StageProgress progress);
}

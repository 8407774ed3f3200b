package io.crosswind.testbed.switching;

import java.util.Map;

/** The planner settings of a cluster that runs the suite. */
enum Mode {
  ADAPTIVE,

  /** The first plan, chosen with live costs, runs to its end. */
  STAY,

  /** As {@link #STAY}, and without live costs. */
  STATIC;

  Map<String, Boolean> getPlannerSettings() {
    return Map.of("live_costs", this != STATIC, "reoptimization", this == ADAPTIVE);
  }
}

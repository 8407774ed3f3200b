package io.crosswind.planner.adaptive;

import io.crosswind.planner.plan.Plan;
import java.util.HashMap;
import java.util.Map;

/** What a switch changes. Stored by position: only append constants. */
public enum SwitchKind {
  /** The join order, a reduction, or the site of a join or aggregation. */
  PLAN,

  /** The server that a source is read on. */
  REPLICA,

  /** Only in the stored reports of 0.1.0. */
  PARALLELISM,

  /** A second server runs the same stages, and the first to finish is used. */
  HEDGE,

  /** The route of a stream. */
  RELAY,

  /** Stages that a failure took run again, or are adopted from an earlier attempt. */
  RECOVERY;

  /** Returns the kind of the switch from {@code oldPlan} to {@code newPlan}. */
  static SwitchKind classifySwitch(Plan oldPlan, Plan newPlan) {
    Map<String, String> oldServers = new HashMap<>();
    oldPlan.listServers().forEach(site -> oldServers.put(site.source(), site.server()));
    if (newPlan.listServers().stream()
        .anyMatch(
            site -> !site.server().equals(oldServers.getOrDefault(site.source(), site.server())))) {
      return REPLICA;
    }
    return PLAN;
  }
}

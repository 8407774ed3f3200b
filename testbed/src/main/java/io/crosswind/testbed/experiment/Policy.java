package io.crosswind.testbed.experiment;

import java.util.List;
import java.util.Map;

/** A set of the load-balancing policies that are on. */
enum Policy {
  GREEDY("Greedy, on a view up to 2 s old", ""),
  RANDOM_TIES("Old view, random ties", "random_ties"),
  LATE_BINDING("Old view, late binding", "late_binding"),
  LIVE_BACKLOG("Live backlog, random ties", "live_backlog random_ties"),
  DRAIN_RATE("Live backlog, random ties, drain rate", "live_backlog random_ties drain_rate"),
  UNSHARED(
      "Live backlog, random ties, drain rate, late binding",
      "live_backlog random_ties drain_rate late_binding"),
  UNMERGED(
      "All but merged scans", "live_backlog random_ties drain_rate late_binding shared_snapshots"),
  ALL(
      "All policies",
      "live_backlog random_ties drain_rate late_binding shared_snapshots merged_scans shared_queries");

  private final String title;
  private final String policyNames;

  Policy(String title, String policyNames) {
    this.title = title;
    this.policyNames = policyNames;
  }

  String getTitle() {
    return title;
  }

  /** Reconfigures the running cluster, and prints the title. */
  void applyTo(Session session) {
    session.configurePlanner(
        Map.of(
            "herd_remedies", policyNames.isEmpty() ? List.of() : List.of(policyNames.split(" "))));
    System.out.println(title);
  }
}

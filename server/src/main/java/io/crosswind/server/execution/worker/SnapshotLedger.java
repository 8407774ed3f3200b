package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.query.SnapshotReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The snapshots behind one execution's rows on this node. They travel with the end of each stream,
 * until the target has confirmed them, so the coordinator knows a result's snapshots as soon as it
 * has the rows, even if the node that took one has failed since.
 */
final class SnapshotLedger {
  /** A node that rejoins an execution has a new ID for it, and knows no snapshot. */
  record Target(String node, long executionId) {}

  private final Map<Site, SnapshotReport> snapshots = new HashMap<>();
  private final Map<Target, Set<Site>> knownSitesByTarget = new HashMap<>();

  synchronized void addSnapshot(Site site, SnapshotReport snapshot) {
    snapshots.put(site, snapshot);
  }

  synchronized void addReceivedSnapshots(Map<Site, SnapshotReport> received) {
    snapshots.putAll(received);
  }

  synchronized Map<Site, SnapshotReport> findUnconfirmedSnapshots(Target target) {
    Map<Site, SnapshotReport> unconfirmed = new HashMap<>(snapshots);
    unconfirmed.keySet().removeAll(knownSitesByTarget.getOrDefault(target, Set.of()));
    unconfirmed.keySet().removeIf(site -> site.node().equals(target.node()));
    return unconfirmed;
  }

  synchronized void confirmSnapshots(Target target, Set<Site> sites) {
    knownSitesByTarget.computeIfAbsent(target, _ -> new HashSet<>()).addAll(sites);
  }

  synchronized Map<Site, SnapshotReport> getSnapshots() {
    return Map.copyOf(snapshots);
  }
}

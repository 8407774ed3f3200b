package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.query.SnapshotReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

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
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  void addSnapshot(Site site, SnapshotReport snapshot) {
    addReceivedSnapshots(Map.of(site, snapshot));
  }

  synchronized void addReceivedSnapshots(Map<Site, SnapshotReport> received) {
    if (!received.isEmpty()) {
      snapshots.putAll(received);
      nextChange.complete(true);
      nextChange = new CompletableFuture<>();
    }
  }

  /** Returns a future that completes once a snapshot is added. No dependent action may block. */
  synchronized CompletableFuture<?> getNextChange() {
    return nextChange;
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

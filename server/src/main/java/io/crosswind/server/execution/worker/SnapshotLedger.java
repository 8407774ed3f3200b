package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.query.SnapshotReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The snapshots behind one execution's rows on this node. They travel with the end of each stream,
 * once to each target, so the coordinator knows a result's snapshots as soon as it has the rows,
 * even if the node that took one has failed since.
 */
final class SnapshotLedger {
  private final Map<Site, SnapshotReport> snapshots = new HashMap<>();
  private final Map<String, Set<Site>> knownSitesByNode = new HashMap<>();

  synchronized void addSnapshot(Site site, SnapshotReport snapshot) {
    snapshots.put(site, snapshot);
  }

  synchronized void addReceivedSnapshots(Map<Site, SnapshotReport> received) {
    snapshots.putAll(received);
  }

  synchronized Map<Site, SnapshotReport> takeUnsentSnapshots(String targetNode) {
    Set<Site> knownSites = knownSitesByNode.computeIfAbsent(targetNode, _ -> new HashSet<>());
    Map<Site, SnapshotReport> unsent = new HashMap<>(snapshots);
    unsent.keySet().removeIf(site -> site.node().equals(targetNode) || !knownSites.add(site));
    return unsent;
  }

  synchronized Map<Site, SnapshotReport> getSnapshots() {
    return Map.copyOf(snapshots);
  }
}

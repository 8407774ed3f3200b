package io.crosswind.server.cluster.raft;

import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Reads the snapshot directory only in {@link #loadLatestSnapshot}. Until the first snapshot, the
 * superclass lists it for each append, and throws if that snapshot is recorded meanwhile.
 */
final class SnapshotStorage extends SimpleStateMachineStorage {
  private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  /** {@code snapshot} is null if the directory was empty. */
  @Override
  public synchronized @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
      @Nullable SingleFileSnapshotInfo snapshot) {
    if (snapshot != null) {
      latestSnapshot = super.updateLatestSnapshot(snapshot);
    }
    return latestSnapshot;
  }
}

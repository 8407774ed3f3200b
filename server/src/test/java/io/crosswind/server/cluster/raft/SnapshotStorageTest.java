package io.crosswind.server.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;

class SnapshotStorageTest {
  @Test
  void keepsTheFirstSnapshotWhenAnEarlierListingFoundNone() {
    var storage = new SnapshotStorage();
    var snapshot = new SingleFileSnapshotInfo(new FileInfo(Path.of("snapshot.1_9"), null), 1, 9);
    storage.updateLatestSnapshot(snapshot);
    assertThat(storage.updateLatestSnapshot(null)).isSameAs(snapshot);
    assertThat(storage.getLatestSnapshot()).isSameAs(snapshot);
  }
}

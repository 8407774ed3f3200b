package io.crosswind.server.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupRouterTest {
  private static final double BYTES_PER_SECOND = 12e6;

  private final ClusterState.Builder cluster = ClusterState.builder();
  private final BackupRouter router = new BackupRouter(cluster::build, "east-1", "west-1");

  BackupRouterTest() {
    for (String node : List.of("east-1", "east-2", "west-1", "eu-1", "eu-2", "sa-1")) {
      cluster.addNode(node, node.substring(0, node.indexOf('-')), LoadState.of(4, 4, 1));
    }
    addLink("east-1", "west-1", 0.06);
    addRelay("east-2", 0.001, 0.06);
    addRelay("eu-1", 0.08, 0.14);
    addRelay("eu-2", 0.081, 0.141);
    addRelay("sa-1", 0.12, 0.17);
  }

  @Test
  void copiesNothingBeforeAHealthyLinkWouldHaveAcknowledgedIt() {
    for (long backlogByteCount : List.of(100L, 1_000_000L, 50_000_000L)) {
      BackupRouter.Backup backup =
          router.findBackup(null, 100, backlogByteCount, true).orElseThrow();

      assertThat(backup.relay()).isEqualTo("eu-1");
      assertThat((double) backup.delayNanos() / 1e9 - (double) backlogByteCount / BYTES_PER_SECOND)
          .isBetween(0.06 + 0.03, 0.2);
    }
  }

  @Test
  void copiesOnlyASmallLastChunkAtOnceOnALossyLink() {
    cluster.addSymmetricLink(
        "east-1",
        "west-1",
        new LinkState(true, 0.06, BYTES_PER_SECOND, BYTES_PER_SECOND, 0.005, 0, 0.1));

    assertThat(router.findBackup(null, 100, 100, true).orElseThrow().delayNanos()).isZero();
    assertThat(router.findBackup(null, 100, 100, false).orElseThrow().delayNanos()).isPositive();
    assertThat(router.findBackup(null, 100_000, 100_000, true).orElseThrow().delayNanos())
        .isPositive();
  }

  @Test
  void choosesARouteThatSharesNoLinkWithTheUsedOne() {
    assertThat(router.findBackup("eu-1", 100, 100, true).orElseThrow().relay()).isNull();

    addLink("east-1", "west-1", 2);
    assertThat(router.findBackup("eu-1", 100, 100, true).orElseThrow().relay()).isEqualTo("sa-1");
    assertThat(new BackupRouter(cluster::build, "east-1", "east-2").findBackup(null, 1, 1, true))
        .isEmpty();
  }

  private void addRelay(String node, double firstRoundTripSeconds, double secondRoundTripSeconds) {
    addLink("east-1", node, firstRoundTripSeconds);
    addLink(node, "west-1", secondRoundTripSeconds);
  }

  private void addLink(String first, String second, double roundTripSeconds) {
    cluster.addSymmetricLink(first, second, LinkState.of(roundTripSeconds, BYTES_PER_SECOND));
  }
}

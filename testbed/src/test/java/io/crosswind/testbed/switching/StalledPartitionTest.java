package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.fleet.TablePlacement;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Pauses the primary of a partition whose values a constraint proves. */
@Timeout(240)
class StalledPartitionTest {
  /** Shorter than the time after which a silent server counts as unreachable. */
  private static final Duration MAX_LATENCY = Duration.ofSeconds(3);

  private static final Duration RECONNECTION_TIME = Duration.ofSeconds(4);

  @Test
  void answerFromAReplicaDoesNotWaitForThePausedPrimary() throws Exception {
    var sources =
        List.of(
            new SourceSpec("eu", "us-east"),
            new SourceSpec("us", "us-east").withReplica("us_r1", "us-east"));
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(sources)
                .setLogDirectory(Path.of("target", "stalled-partition"))
                .build())) {
      List<TablePlacement.Partition> partitions = new ArrayList<>();
      for (SourceSpec source : sources) {
        partitions.add(new TablePlacement.Partition(source.name(), List.of(source.name())));
        fleet
            .getServer(source.name())
            .executeSql(
                """
                CREATE TABLE items (id int PRIMARY KEY, region text NOT NULL CHECK (region = '%1$s'));
                INSERT INTO items SELECT generate_series(1, 1000), '%1$s';
                ANALYZE
                """
                    .formatted(source.name()));
      }
      fleet.startCluster(
          new ClusterSpec(
              Layout.SINGLE_NODE,
              List.of(new TablePlacement.Partitioned("items", "region", partitions))));

      List<Duration> latencies = new ArrayList<>();
      for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
        Thread.sleep(RECONNECTION_TIME);
        for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
          measureLatency(fleet);
        }
        fleet.getServer("us").setPaused(true);
        try {
          latencies.add(measureLatency(fleet));
        } finally {
          fleet.getServer("us").setPaused(false);
        }
      }
      assertThat(Collections.min(latencies)).isLessThan(MAX_LATENCY);
    }
  }

  private static Duration measureLatency(Fleet fleet) throws SQLException {
    try (Connection client = fleet.getNodes().getFirst().openConnection();
        Statement statement = client.createStatement()) {
      var stopwatch = Stopwatch.createStarted();
      ResultSet rows = statement.executeQuery("SELECT sum(id) FROM items WHERE region = 'us'");
      assertThat(rows.next()).isTrue();
      assertThat(rows.getLong(1)).isEqualTo(500_500);
      return stopwatch.elapsed();
    }
  }
}

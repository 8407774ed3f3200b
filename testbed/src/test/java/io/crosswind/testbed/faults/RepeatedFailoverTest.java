package io.crosswind.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import io.crosswind.testbed.IntermittentFailure;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repeats the failovers of {@code journal/bugs/bug-history-110.md}. */
class RepeatedFailoverTest {
  private static final List<String> REGIONS = List.of("east", "west", "south");
  private static final int BURST_QUERY_COUNT = 30;

  /** After the second failover, another starts only within this period. */
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(15);

  @Test
  @IntermittentFailure("admission overestimates the transfers after a failover; cause unknown")
  void admitsABurstOnAHealthyLinkAfterEachFailover() throws InterruptedException {
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(List.of(new SourceSpec("south", "south")))
                .setTopology(Topology.createUniform(REGIONS, new LinkConditions(60, 0, 0, 100)))
                .setSimulatesWan(true)
                .setLogDirectory(Path.of("target", "repeated-failover"))
                .build())) {
      fleet
          .getServer("south")
          .executeSql(
              "CREATE TABLE parcels AS SELECT id, md5(id::text) AS tag FROM generate_series(1, 21000) id; ANALYZE parcels");
      fleet.startCluster(new ClusterSpec(Layout.REGIONAL, List.of()));
      CrosswindNode coordinator = fleet.getNode("east-1");
      CrosswindNode gateway = fleet.getNode("south-1");
      try (var client = new HttpQueryClient(coordinator.getHttpUri(), Duration.ofSeconds(30))) {
        assertThat(collectBurstFailures(client, 4)).as("failures before a failover").isEmpty();
        var stopwatch = Stopwatch.createStarted();
        for (int failoverCount = 1;
            failoverCount <= 2 || stopwatch.elapsed().compareTo(FAULT_PERIOD) < 0;
            failoverCount++) {
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> readGatewayId(coordinator).equals(gateway.getId()));
          gateway.pause();
          try {
            Thread.sleep(Duration.ofSeconds(4));
            assertThat(collectBurstFailures(client, BURST_QUERY_COUNT))
                .as("failures after failover %d", failoverCount)
                .isEmpty();
          } finally {
            gateway.resume();
          }
        }
      }
    }
  }

  private static String readGatewayId(CrosswindNode node) throws IOException {
    try (var body = node.getHttpUri().resolve("/v1/cluster").toURL().openStream()) {
      return new ObjectMapper().readTree(body).at("/servers/0/gateway").asText();
    }
  }

  /** Each query transfers about 1 MB, which takes the link under 0.1 s. */
  private static List<QueryOutcome.Failed> collectBurstFailures(
      HttpQueryClient client, int queryCount) {
    Queue<QueryOutcome.Failed> failures = new ConcurrentLinkedQueue<>();
    Parallel.runForEach(
        IntStream.range(20_000, 20_000 + queryCount).boxed().toList(),
        rowCount -> {
          if (client.executeQuery("SELECT id, tag FROM south.parcels WHERE id <= " + rowCount)
              instanceof QueryOutcome.Failed failure) {
            failures.add(failure);
          }
        });
    return List.copyOf(failures);
  }
}

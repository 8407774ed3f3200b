package io.crosswind.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.crosswind.testbed.IntermittentFailure;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Repeats the burst of {@code journal/bugs/bug-history-130.md} on links of 1 Mbit/s. */
class LargeStatementBurstTest {
  private static final List<String> REGIONS = List.of("east", "west", "south");
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Test
  @IntermittentFailure("a lookup still shares its links and cores with the large statements")
  void largeStatementsDoNotDelayALookup() {
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(List.of(new SourceSpec("east", "east")))
                .setTopology(Topology.createUniform(REGIONS, new LinkConditions(20, 0, 0, 1)))
                .setSimulatesWan(true)
                .setLogDirectory(Path.of("target", "large-statement-burst"))
                .build())) {
      fleet.getServer("east").executeSql("CREATE TABLE parcels AS SELECT 1::bigint AS id");
      fleet.startCluster(new ClusterSpec(Layout.REGIONAL, List.of()));
      // At least one of these nodes is a follower.
      try (var eastClient = new HttpQueryClient(fleet.getNode("east-1").getHttpUri(), TIMEOUT);
          var westClient = new HttpQueryClient(fleet.getNode("west-1").getHttpUri(), TIMEOUT)) {
        List<HttpQueryClient> clients = List.of(eastClient, westClient);
        clients.forEach(client -> checkLookup(client, TIMEOUT));
        List<Thread> submitters = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
          HttpQueryClient client = clients.get(index % 2);
          String sql =
              new Random(index)
                  .longs(6_000)
                  .mapToObj(Long::toString)
                  .collect(
                      Collectors.joining(",", "SELECT id FROM east.parcels WHERE id IN (", ")"));
          submitters.add(
              Thread.startVirtualThread(() -> {
                var _ = client.executeQuery(sql);
              }));
        }
        do {
          clients.forEach(client -> checkLookup(client, Duration.ofSeconds(3)));
        } while (submitters.stream().anyMatch(Thread::isAlive));
      }
    }
  }

  private static void checkLookup(HttpQueryClient client, Duration maxDuration) {
    var stopwatch = Stopwatch.createStarted();
    assertThat(client.executeQuery("SELECT id FROM east.parcels WHERE id = 1"))
        .isInstanceOf(QueryOutcome.Succeeded.class);
    assertThat(stopwatch.elapsed()).isLessThan(maxDuration);
  }
}

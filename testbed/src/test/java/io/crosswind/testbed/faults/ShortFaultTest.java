package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Site;
import io.crosswind.testbed.wan.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each source's statement waits for a lock, so a new backend there means repeated work. */
class ShortFaultTest {
  private static final List<String> REGIONS = List.of("east", "west", "south");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static Fleet fleet;

  @BeforeAll
  static void startFleet() {
    fleet =
        Fleet.start(
            FleetSpec.builder(
                    REGIONS.stream().map(region -> new SourceSpec(region, region)).toList())
                .setTopology(Topology.createUniform(REGIONS, new LinkConditions(20, 0, 0, 100)))
                .setSimulatesWan(true)
                .setLogDirectory(Path.of("target", "short-faults"))
                .build());
    fleet
        .getServers()
        .forEach(server ->
            server.executeSql(
                "CREATE FUNCTION wait_for_gate() RETURNS boolean LANGUAGE sql SET lock_timeout = 0 AS 'SELECT pg_advisory_xact_lock_shared(77)::text IS NOT NULL';"
                    + "CREATE VIEW gate AS SELECT 1 AS id WHERE wait_for_gate()"));
    fleet.startCluster(new ClusterSpec(Layout.REGIONAL, List.of()));
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void shortPauseRepeatsNothingAndLongPauseRepeatsTheNodesShareOnce() throws Exception {
    CrosswindNode gateway = fleet.getNode("west-1");
    CompletableFuture<List<String>> answer;
    try (var locks = Closer.create()) {
      for (PostgresServer server : fleet.getServers()) {
        Connection connection = server.openAdminConnection();
        locks.register(() -> closeConnection(connection));
        connection.createStatement().execute("SELECT pg_advisory_lock(77)");
      }
      answer =
          CompletableFuture.supplyAsync(
              () ->
                  queryRows("TABLE east.gate UNION ALL TABLE west.gate UNION ALL TABLE south.gate"),
              Thread::startVirtualThread);
      Map<String, Long> firstBackends =
          await()
              .atMost(TIMEOUT)
              .until(ShortFaultTest::readWaitingBackends, backends -> !backends.containsValue(0L));
      sleepUninterruptibly(Duration.ofSeconds(5));

      gateway.pause();
      sleepUninterruptibly(Duration.ofSeconds(5));
      gateway.resume();
      sleepUninterruptibly(Duration.ofSeconds(3));
      assertThat(readWaitingBackends()).isEqualTo(firstBackends);

      gateway.pause();
      Map<String, Long> secondBackends =
          await()
              .atMost(TIMEOUT)
              .until(
                  ShortFaultTest::readWaitingBackends,
                  backends -> !backends.containsValue(0L) && !backends.equals(firstBackends));
      gateway.resume();
      gateway.waitUntilHealthy();
      sleepUninterruptibly(Duration.ofSeconds(5));
      assertThat(readWaitingBackends())
          .isEqualTo(secondBackends)
          .containsEntry("east", firstBackends.get("east"))
          .containsEntry("south", firstBackends.get("south"));
    }
    assertThat(answer).succeedsWithin(TIMEOUT).isEqualTo(List.of("1", "1", "1"));
  }

  @Test
  void sourceIsReadThroughAnotherNodeWhileItsGatewayIsCutOff() {
    assumeTrue(fleet.getNetwork().isSimulated(), "this machine cannot create network namespaces");
    assertThat(queryRows("TABLE south.gate")).containsExactly("1");
    Site site = fleet.getNode("south-1").getSite();
    Runnable undo =
        new NetworkFaults(fleet).applyFault(Fault.CUT_GATEWAY, site, site, new SplittableRandom(1));
    try {
      assertThat(queryRows("TABLE south.gate")).containsExactly("1");
    } finally {
      undo.run();
    }
    // The return may end a statement that has just begun, so it must precede the next test.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> queryRows("SELECT gateway FROM crosswind.sources WHERE name = 'south'"),
            List.of("south-1")::equals);
  }

  private static Map<String, Long> readWaitingBackends() {
    return Maps.toMap(
        REGIONS,
        source ->
            fleet
                .getServer(source)
                .queryLong(
                    "SELECT coalesce(max(pid), 0) FROM pg_locks WHERE objid = 77 AND NOT granted"));
  }

  private static List<String> queryRows(String sql) {
    try (Connection connection = fleet.getNode("east-1").openConnection();
        Statement statement = connection.createStatement()) {
      return WireObserver.readRows(statement.executeQuery(sql));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static void closeConnection(Connection connection) throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}

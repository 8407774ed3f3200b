package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One address behind which two servers answer. Their roles may not read the control file. */
class ServerInstanceTest {
  private static final String ORIGIN_SQL = "TABLE public.origin";

  private static TestPostgres oldServer;
  private static TestPostgres newServer;

  @TempDir Path directory;

  @BeforeAll
  static void startServers(@TempDir Path oldDirectory, @TempDir Path newDirectory) {
    String script =
        "CREATE TABLE origin AS SELECT '%s'; REVOKE ALL ON FUNCTION pg_control_system FROM public";
    oldServer = new TestPostgres(oldDirectory);
    oldServer.executeScript("postgres", script.formatted("old"));
    newServer = new TestPostgres(newDirectory);
    newServer.executeScript("postgres", script.formatted("new"));
  }

  @AfterAll
  static void stopServers() {
    oldServer.close();
    newServer.close();
  }

  @Test
  void workerAtAnotherServerEndsTheSession() throws IOException {
    try (var proxy = new TestProxy(oldServer.getPort(), Duration.ZERO);
        var gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 2), 1);
        SnapshotLease oldLease = gateway.openSnapshot()) {
      assertThat(queryValue(oldLease, ORIGIN_SQL)).isEqualTo("old");
      proxy.setServerPorts(newServer.getPort());
      oldServer.queryLong(
          "SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity WHERE application_name LIKE '% worker'");

      assertThatThrownBy(() -> queryValue(oldLease, ORIGIN_SQL))
          .hasMessageContaining("another server instance");

      waitUntil(gateway::isReachable);
      assertThat(queryValue(gateway.openSnapshot(), ORIGIN_SQL)).isEqualTo("new");
      waitUntil(() ->
          oldServer.queryLong("SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader'")
              == 0);
    }
  }

  @Test
  void leavesAReplacedServerWhoseSuccessorIsDown() throws IOException {
    try (var proxy = new TestProxy(oldServer.getPort(), Duration.ZERO);
        var gateway =
            new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 10), 1)) {
      assertThat(queryValue(gateway.gateway.openSnapshot("s", true), ORIGIN_SQL)).isEqualTo("old");
      proxy.setServerPorts(TestConfigs.findFreePort());
      await()
          .atMost(Duration.ofMinutes(3))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> {
            try (SnapshotLease lease = gateway.openSnapshot()) {
              assertThatThrownBy(() -> queryValue(lease, ORIGIN_SQL))
                  .hasMessageContaining("every login has failed");
            }
          });
    }
  }

  /** Every login of both gateways fails with 53300, and each failure must last a minute. */
  @Test
  void tellsAFullSuccessorFromItsOwnConnectionLimit(@TempDir Path limitedDirectory)
      throws IOException {
    String roleSql = "CREATE ROLE %s LOGIN CONNECTION LIMIT %d IN ROLE pg_read_all_data";
    oldServer.executeScript("postgres", roleSql.formatted("limited", 3));
    oldServer.executeScript("postgres", roleSql.formatted("moved", -1));
    newServer.executeScript("postgres", roleSql.formatted("moved", 0));
    String sources =
        "sources: [{name: s, region: r0, url: 'postgresql://%s@127.0.0.1:%d/postgres', max_connections: 10}]\n";
    try (var proxy = new TestProxy(oldServer.getPort(), Duration.ZERO);
        var limited =
            new TestGateway(
                TestConfigs.createConfig(
                    limitedDirectory, 1, sources.formatted("limited", oldServer.getPort())),
                1);
        var moved =
            new TestGateway(
                TestConfigs.createConfig(directory, 1, sources.formatted("moved", proxy.getPort())),
                1)) {
      assertThat(queryValue(moved.gateway.openSnapshot("s", true), ORIGIN_SQL)).isEqualTo("old");
      proxy.setServerPorts(newServer.getPort());
      await()
          .atMost(Duration.ofMinutes(3))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> {
            try (SnapshotLease lease = moved.openSnapshot()) {
              assertThatThrownBy(() -> queryValue(lease, ORIGIN_SQL))
                  .hasMessageContaining("every login has failed");
            }
          });
      assertThatThrownBy(() -> moved.gateway.readCurrentHashes("s", List.of()))
          .hasMessageContaining("every login has failed");
      assertThat(queryValue(limited.openSnapshot(), ORIGIN_SQL)).isEqualTo("old");
    }
  }

  /** With 2 connections, the new login takes the only worker's place. */
  @Test
  void noticesAMovedAddressWithoutAnyDemandForConnections() throws IOException {
    try (var proxy = new TestProxy(oldServer.getPort(), Duration.ZERO);
        var gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 2), 1)) {
      assertThat(queryValue(gateway.gateway.openSnapshot("s", true), ORIGIN_SQL)).isEqualTo("old");
      proxy.setServerPorts(newServer.getPort());
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(
              () -> queryValue(gateway.gateway.openSnapshot("s", true), ORIGIN_SQL).equals("new"));
    }
  }

  /** With 2 connections, a session has only one control connection. */
  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void refusesALoadBalancer(int maxConnections) throws IOException {
    try (var proxy = new TestProxy(oldServer.getPort(), Duration.ZERO)) {
      proxy.setServerPorts(oldServer.getPort(), newServer.getPort());
      try (var gateway =
          new TestGateway(
              TestGateway.createConfig(directory, proxy.getPort(), maxConnections), 1)) {
        await()
            .atMost(Duration.ofSeconds(30))
            .untilAsserted(() ->
                assertThatThrownBy(
                        () -> queryValue(gateway.gateway.openSnapshot("s", true), ORIGIN_SQL))
                    .isInstanceOf(QueryException.class)
                    .hasMessageContaining("the URL reaches several servers in turn"));
      }
    }
  }
}

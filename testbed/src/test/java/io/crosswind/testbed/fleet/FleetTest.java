package io.crosswind.testbed.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.LinkCounters;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import io.crosswind.testbed.wan.Topology;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class FleetTest {
  private static final FleetSpec SPEC =
      FleetSpec.builder(List.of(new SourceSpec("orders", "far").withReplica("copy", "home")))
          .setTopology(
              Topology.createUniform(List.of("home", "far"), new LinkConditions(40, 0, 0, 100)))
          .setSimulatesWan(true)
          .build();

  @Test
  void replicatesAndServesAReadOnlyRoleAfterACrash() throws Exception {
    try (Fleet fleet = Fleet.start(SPEC)) {
      PostgresServer primary = fleet.getServer("orders");
      primary.executeSql("CREATE TABLE names AS VALUES ('B'), ('a')");
      fleet.finishLoading();
      primary.crash();
      primary.start();
      primary.executeSql("INSERT INTO names VALUES ('C')");

      try (Connection replica = connectAsReader(fleet, "copy")) {
        while (!readValue(replica, "SELECT count(*) FROM names").equals("3")) {
          Thread.sleep(50);
        }
        assertThat(readValue(replica, "SELECT string_agg(column1, '' ORDER BY column1) FROM names"))
            .isEqualTo("aBC");
      }
      try (Connection reader = connectAsReader(fleet, "orders")) {
        assertThatThrownBy(() -> readValue(reader, "DELETE FROM names RETURNING column1"))
            .hasMessageContaining("permission denied");
      }
    }
  }

  @Test
  void delaysCountsAndPartitionsTraffic() throws Exception {
    try (Fleet fleet = Fleet.start(SPEC)) {
      Network network = fleet.getNetwork();
      assumeTrue(network.isSimulated(), "this machine cannot create network namespaces");
      try (Connection reader = connectAsReader(fleet, "orders")) {
        network.setLink("home", "far", new LinkConditions(200, 0, 0, 100));
        long startNanos = System.nanoTime();
        readValue(reader, "SELECT repeat('x', 100000)");
        assertThat(System.nanoTime() - startNanos).isGreaterThan(200_000_000);
        assertThat(readCounters(network, "far", "home").deliveredBytes()).isGreaterThan(100_000);
        assertThat(readCounters(network, "home", "far").deliveredBytes()).isLessThan(20_000);

        network.blockTraffic(network.getSitesInRegion("far"), network.getSitesInRegion("home"));
        reader.setNetworkTimeout(Runnable::run, 1500);
        assertThatThrownBy(() -> readValue(reader, "SELECT 1")).isInstanceOf(SQLException.class);
        assertThat(readCounters(network, "home", "far").droppedPackets()).isZero();
      }
      network.healPartitions();
      try (Connection reader = connectAsReader(fleet, "orders")) {
        assertThat(readValue(reader, "SELECT 1")).isEqualTo("1");
      }
    }
  }

  @Test
  void leavesNoProcessOrFileAfterSigkill() throws Exception {
    Process owner =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FleetOwner.class.getName())
            .redirectError(Redirect.INHERIT)
            .start();
    Path directory = Path.of(owner.inputReader(UTF_8).readLine());
    List<ProcessHandle> descendants = owner.descendants().toList();
    assertThat(descendants).hasSizeGreaterThan(10);

    owner.destroyForcibly();

    // An exited process that nobody has reaped has no working directory.
    for (ProcessHandle descendant : descendants) {
      while (Files.exists(Path.of("/proc/" + descendant.pid() + "/cwd"))) {
        Thread.sleep(20);
      }
    }
    assertThat(directory).doesNotExist();
  }

  @Test
  void rejectsASourceInAnUnknownRegion() {
    assertThatThrownBy(() -> FleetSpec.builder(List.of(new SourceSpec("crm", "mars"))).build())
        .hasMessageContaining("region 'mars' of crm");
  }

  /** Starts a busy fleet, prints its directory and waits for its input to close. */
  static final class FleetOwner {
    private FleetOwner() {}

    static void main() throws Exception {
      try (Fleet fleet = Fleet.start(SPEC)) {
        fleet.finishLoading();
        fleet.getServer("orders").setSlowdown(3);
        System.out.println(fleet.getDirectory());
        System.in.readAllBytes();
      }
    }
  }

  private static LinkCounters readCounters(Network network, String fromRegion, String toRegion) {
    return network.readCounters().stream()
        .filter(counters -> counters.link().equals(new Link(fromRegion, toRegion)))
        .findFirst()
        .orElseThrow();
  }

  private static Connection connectAsReader(Fleet fleet, String serverName) throws SQLException {
    PostgresServer server = fleet.getServer(serverName);
    int port =
        fleet.getNetwork().exposePort(Site.ofClients("home"), server.getSite(), server.getPort());
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + PostgresServer.DATABASE,
        PostgresServer.READER_USER,
        PostgresServer.READER_PASSWORD);
  }

  private static String readValue(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement();
        var rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}

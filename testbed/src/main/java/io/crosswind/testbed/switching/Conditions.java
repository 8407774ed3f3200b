package io.crosswind.testbed.switching;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Sets the load and the links of the ledger's servers. */
final class Conditions {
  private final Fleet fleet;
  private final Topology topology;

  Conditions(Fleet fleet) {
    this.fleet = fleet;
    topology = fleet.getSpec().topology();
  }

  List<PostgresServer> listLedgerServers() {
    return fleet.getServers().stream()
        .filter(server -> server.getName().startsWith(LedgerWorkload.LEDGER))
        .toList();
  }

  void resetFleet() {
    for (PostgresServer server : listLedgerServers()) {
      server.setSlowdown(1);
      changeLinks(server, UnaryOperator.identity());
    }
  }

  /** Sets the conditions before {@code event}. */
  void prepareEvent(Event event) {
    resetFleet();
    if (event == Event.SOURCE_RECOVERS) {
      listLedgerServers()
          .forEach(server ->
              server.setSlowdown(server.getName().equals(LedgerWorkload.LEDGER) ? 12 : 4));
    }
  }

  /**
   * Returns once a transient event has ended, which it does early if {@code queryEnd} opens.
   *
   * @param querySeconds the time of the undisturbed query
   */
  void applyEvent(Event event, String serverName, double querySeconds, CountDownLatch queryEnd)
      throws InterruptedException {
    PostgresServer server = fleet.getServer(serverName);
    switch (event) {
      case SOURCE_SLOWS_4X -> server.setSlowdown(4);
      case SOURCE_SLOWS_12X -> server.setSlowdown(12);
      case SOURCE_SLOWS_BRIEFLY -> {
        server.setSlowdown(4);
        sleepUninterruptibly(Duration.ofMillis(Math.round(100 * querySeconds)));
        server.setSlowdown(1);
      }
      case SOURCE_STALLS -> {
        List<Long> processIds = listActiveBackends(server);
        processIds.forEach(processId -> Commands.sendSignal("STOP", processId));
        try {
          var _ = queryEnd.await(Math.round(3000 * querySeconds), TimeUnit.MILLISECONDS);
        } finally {
          processIds.forEach(processId -> Commands.sendSignal("CONT", processId));
        }
      }
      case SOURCE_RECOVERS -> fleet.getServer(LedgerWorkload.LEDGER).setSlowdown(1);
      case LINK_DROPS_TO_2_PERCENT ->
          changeLinks(
              server, normal -> normal.withMegabitsPerSecond(normal.megabitsPerSecond() / 50));
      case LINK_LOSES_2_PERCENT -> changeLinks(server, normal -> normal.withLossPercent(2));
      case LINK_CLIFF ->
          changeLinks(
              server,
              normal ->
                  normal
                      .withMegabitsPerSecond(normal.megabitsPerSecond() / 50)
                      .withRttMillis(normal.rttMillis() + 200)
                      .withLossPercent(2));
      case LINK_OUTAGE -> changeLinks(server, normal -> normal.withLossPercent(100));
    }
  }

  private static List<Long> listActiveBackends(PostgresServer server) {
    try (var connection = server.openAdminConnection();
        var statement = connection.createStatement();
        var rows =
            statement.executeQuery(
                "SELECT pid FROM pg_stat_activity WHERE usename = '%s' AND state = 'active' AND query LIKE '%%repeat(%%'"
                    .formatted(PostgresServer.READER_USER))) {
      List<Long> processIds = new ArrayList<>();
      while (rows.next()) {
        processIds.add(rows.getLong(1));
      }
      return processIds;
    } catch (SQLException failure) {
      throw new TestbedException("cannot list the backends of " + server.getName(), failure);
    }
  }

  /** Changes the links from the server's region to the two regions that read its rows. */
  private void changeLinks(PostgresServer server, UnaryOperator<LinkConditions> change) {
    String serverRegion = server.getSite().region();
    for (String region : List.of(topology.getHomeRegion(), LedgerWorkload.ARCHIVE_REGION)) {
      LinkConditions normal = topology.getConditions(new Link(serverRegion, region));
      fleet.getNetwork().setLink(serverRegion, region, change.apply(normal));
    }
  }
}

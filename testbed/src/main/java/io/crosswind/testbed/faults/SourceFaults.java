package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.TestbedException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The faults of a source server. */
record SourceFaults(Fleet fleet, List<VersionedTable> tables, EventLog log) {
  private static final int MAX_STATEMENT_ATTEMPTS = 5;

  /** Returns the servers that {@code fault} applies to. */
  List<PostgresServer> listTargets(Fault fault) {
    return fleet.getServers().stream()
        .filter(server ->
            switch (fault) {
              case PAUSE_REPLAY -> findTable(server).isEmpty();
              case REWRITE_TABLE -> findTable(server).isPresent();
              default -> true;
            })
        .toList();
  }

  /** Returns once the fault is undone. */
  void injectFault(Fault fault, PostgresServer server, Duration hold, RandomGenerator random) {
    switch (fault) {
      case CRASH_SOURCE -> {
        server.crash();
        sleepUninterruptibly(hold.dividedBy(4));
        server.start();
      }
      case PAUSE_SOURCE -> {
        server.setPaused(true);
        sleepUninterruptibly(hold);
        server.setPaused(false);
      }
      case PAUSE_REPLAY -> {
        executeWithRetries(server, "SELECT pg_wal_replay_pause()");
        sleepUninterruptibly(hold.plus(FaultFleet.MAX_REPLICA_LAG));
        executeWithRetries(server, "SELECT pg_wal_replay_resume()");
      }
      case DROP_CONNECTIONS ->
          repeatAction(
              random,
              () ->
                  executeWithRetries(
                      server,
                      "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '%s'"
                          .formatted(PostgresServer.READER_USER)));
      case REWRITE_TABLE ->
          repeatAction(random, () -> rewriteTable(server, findTable(server).orElseThrow(), random));
      default -> throw new IllegalArgumentException(fault + " is not a fault of a source");
    }
  }

  private Optional<VersionedTable> findTable(PostgresServer server) {
    return tables.stream().filter(table -> table.source().equals(server.getName())).findFirst();
  }

  /** On a replica, a recovery conflict can cancel the checker's own statements too. */
  private static void executeWithRetries(PostgresServer server, String sql) {
    for (int attempt = 1; ; attempt++) {
      try {
        server.executeSql(sql);
        return;
      } catch (TestbedException e) {
        if (attempt == MAX_STATEMENT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Repeats an instantaneous fault, which raises the chance that it meets a running query. */
  private static void repeatAction(RandomGenerator random, Runnable action) {
    for (int count = 0; count < 4; count++) {
      action.run();
      sleepUninterruptibly(Duration.ofMillis(random.nextInt(600)));
    }
  }

  private void rewriteTable(PostgresServer server, VersionedTable table, RandomGenerator random) {
    String sql =
        FaultInjector.drawItem(
                random,
                List.of(
                    """
                    BEGIN; LOCK $table; CREATE TEMP TABLE saved ON COMMIT DROP AS TABLE $table;
                    TRUNCATE $table; INSERT INTO $table SELECT * FROM saved ORDER BY amount; COMMIT
                    """,
                    "ALTER TABLE $table ALTER amount TYPE bigint USING amount + 0",
                    "VACUUM FULL $table"))
            .replace("$table", table.name());
    long startNanos = System.nanoTime();
    try {
      server.executeSql(sql);
      log.recordEvent(server.getName(), "DDL ms", (System.nanoTime() - startNanos) / 1_000_000);
    } catch (TestbedException e) {
      log.reportViolation(Promise.SOURCES_FIRST, server.getName(), sql + ": " + e.getMessage());
    }
  }
}

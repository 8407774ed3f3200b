package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.MySqlServer;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceServer;
import io.crosswind.testbed.process.TestbedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The faults of a source server. */
record SourceFaults(Fleet fleet, Map<VersionedTable, TableWriter> writers, EventLog log) {
  private static final int MAX_STATEMENT_ATTEMPTS = 5;

  /** An older snapshot sees no row of a swapped table, without any error. */
  private static final List<String> MYSQL_REWRITES =
      List.of(
          "CREATE TABLE copy LIKE $table; INSERT INTO copy SELECT * FROM $table; RENAME TABLE $table TO replaced, copy TO $table; DROP TABLE replaced",
          "ALTER TABLE $table FORCE",
          "ALTER TABLE $table ADD COLUMN added int; ALTER TABLE $table DROP COLUMN added");

  /**
   * Returns the servers that {@code fault} applies to. A MySQL source is drawn half of the time.
   */
  List<SourceServer> listTargets(Fault fault) {
    List<SourceServer> targets = new ArrayList<>(listServers(fault));
    listServers(fault).stream()
        .filter(MySqlServer.class::isInstance)
        .forEach(server -> targets.addAll(Collections.nCopies(targets.size() - 2, server)));
    return targets;
  }

  private List<SourceServer> listServers(Fault fault) {
    return fleet.listSourceServers().stream()
        .filter(server ->
            switch (fault) {
              case PAUSE_REPLAY -> findTable(server).isEmpty();
              case REWRITE_TABLE -> findTable(server).isPresent();
              default -> true;
            })
        .toList();
  }

  /** Returns once the fault is undone. */
  void injectFault(Fault fault, SourceServer server, Duration hold, RandomGenerator random) {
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
              server instanceof MySqlServer mySql
                  ? mySql::killReaderConnections
                  : () ->
                      executeWithRetries(
                          server,
                          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '%s'"
                              .formatted(PostgresServer.READER_USER)));
      case REWRITE_TABLE ->
          repeatAction(random, () -> rewriteTable(server, findTable(server).orElseThrow(), random));
      default -> throw new IllegalArgumentException(fault + " is not a fault of a source");
    }
  }

  private Optional<VersionedTable> findTable(SourceServer server) {
    return writers.keySet().stream()
        .filter(table -> table.source().equals(server.getName()))
        .findFirst();
  }

  /** On a replica, a recovery conflict can cancel the checker's own statements too. */
  private static void executeWithRetries(SourceServer server, String sql) {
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

  private void rewriteTable(SourceServer server, VersionedTable table, RandomGenerator random) {
    String sql =
        FaultInjector.drawItem(
                random,
                server instanceof MySqlServer
                    ? MYSQL_REWRITES
                    : List.of(
                        """
                        BEGIN; LOCK $table; CREATE TEMP TABLE saved ON COMMIT DROP AS TABLE $table;
                        TRUNCATE $table; INSERT INTO $table SELECT * FROM saved ORDER BY amount; COMMIT
                        """,
                        "ALTER TABLE $table ALTER amount TYPE bigint USING amount + 0",
                        "VACUUM FULL $table"))
            .replace("$table", table.name());
    long startNanos = System.nanoTime();
    try {
      // A copy and its swap are separate transactions, between which an update would be lost.
      synchronized (sql.contains("RENAME") ? requireNonNull(writers.get(table)) : new Object()) {
        server.executeSql(sql);
      }
      log.recordEvent(server.getName(), "DDL ms", (System.nanoTime() - startNanos) / 1_000_000);
    } catch (TestbedException e) {
      log.reportViolation(Promise.SOURCES_FIRST, server.getName(), sql + ": " + e.getMessage());
    }
  }
}

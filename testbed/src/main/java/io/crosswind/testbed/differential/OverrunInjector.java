package io.crosswind.testbed.differential;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.crosswind.testbed.fleet.BackgroundClient;
import io.crosswind.testbed.fleet.SourceServer;
import io.crosswind.testbed.process.Commands;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Makes statements overrun by stopping their backends for seconds. No lock, load or link explains
 * the delay, so the nodes' own rules start the races and switches.
 */
final class OverrunInjector implements AutoCloseable {
  private static final double POLLS_PER_SECOND = 50;
  private static final String BACKEND_SQL =
      """
      SELECT pid FROM pg_stat_activity
      WHERE state = 'active' AND wait_event IS NULL AND query LIKE '/* query_id=%'
      ORDER BY random() LIMIT 1
      """;

  private final AtomicInteger overrunCount = new AtomicInteger();
  private final List<BackgroundClient> clients;

  /** {@code servers} must run PostgreSQL. At most one backend of each is stopped at a time. */
  OverrunInjector(List<? extends SourceServer> servers) {
    clients =
        servers.stream()
            .map(server -> server.startWriter(POLLS_PER_SECOND, this::stopBackend))
            .toList();
  }

  int getOverrunCount() {
    return overrunCount.get();
  }

  private void stopBackend(Connection connection) throws SQLException {
    List<ProcessHandle> backends;
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(BACKEND_SQL)) {
      backends = rows.next() ? ProcessHandle.of(rows.getLong(1)).stream().toList() : List.of();
    }
    for (ProcessHandle backend : backends) {
      Commands.signalProcesses("STOP", Stream.of(backend));
      overrunCount.incrementAndGet();
      sleepRandomly();
      Commands.signalProcesses("CONT", Stream.of(backend));
      sleepRandomly();
    }
  }

  private static void sleepRandomly() {
    sleepUninterruptibly(Duration.ofMillis(ThreadLocalRandom.current().nextInt(1_500, 6_000)));
  }

  @Override
  public void close() {
    clients.forEach(BackgroundClient::close);
  }
}

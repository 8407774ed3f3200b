package io.crosswind.testbed.experiment;

import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Watches {@code pg_stat_activity} of some servers for Crosswind's sessions. */
final class SourceActivity implements AutoCloseable {
  /** Probes and schema checks, which belong to no query, end within the minimum age. */
  private static final String TRANSACTION_CONDITION =
      "xact_start < clock_timestamp() - interval '100 ms'";

  private final List<Connection> connections = new ArrayList<>();

  SourceActivity(List<PostgresServer> servers) {
    for (PostgresServer server : servers) {
      try {
        connections.add(server.openAdminConnection());
      } catch (SQLException failure) {
        throw new TestbedException("cannot connect to server " + server.getName(), failure);
      }
    }
  }

  /** Returns the number of statements and transactions that are older than 100 ms. */
  int countTransactions() {
    return countSessions(TRANSACTION_CONDITION);
  }

  int countConnections() {
    return countSessions("true");
  }

  private int countSessions(String condition) {
    String sql =
        "SELECT count(*) FROM pg_stat_activity WHERE usename = '%s' AND %s"
            .formatted(PostgresServer.READER_USER, condition);
    int sessionCount = 0;
    for (Connection connection : connections) {
      try (var statement = connection.createStatement();
          var rows = statement.executeQuery(sql)) {
        rows.next();
        sessionCount += rows.getInt(1);
      } catch (SQLException failure) {
        throw new TestbedException("cannot read pg_stat_activity", failure);
      }
    }
    return sessionCount;
  }

  @Override
  public void close() {
    for (Connection connection : connections) {
      try {
        connection.close();
      } catch (SQLException failure) {
        throw new TestbedException("cannot close a connection to a source", failure);
      }
    }
  }
}

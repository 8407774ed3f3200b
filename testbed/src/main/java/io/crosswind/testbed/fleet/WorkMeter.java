package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Counts the pages that servers read and the rows that they return, in statements that name a
 * workload table. It reads pg_stat_statements, which omits statements that were cancelled.
 */
public final class WorkMeter implements AutoCloseable {
  /** The settings that the servers must have been started with. */
  public static final Map<String, String> REQUIRED_SETTINGS =
      Map.of("shared_preload_libraries", "pg_stat_statements");

  /** Holds the extension, so that the sources' schemas stay unchanged. */
  private static final String DATABASE = "template1";

  private static final String READ_SQL =
      """
      SELECT coalesce(sum(shared_blks_hit + shared_blks_read), 0), coalesce(sum(rows), 0),
             coalesce(sum(calls), 0)
      FROM pg_stat_statements WHERE query ~ ? AND query !~* '^\\s*lock';
      SELECT pg_stat_statements_reset()\
      """;

  /** Page accesses, cached or not, rows returned, and statements. */
  public record Work(long pageCount, long rowCount, long statementCount) {
    Work add(Work other) {
      return new Work(
          pageCount + other.pageCount,
          rowCount + other.rowCount,
          statementCount + other.statementCount);
    }
  }

  private final List<Connection> connections = new ArrayList<>();
  private final String tablePattern;

  public WorkMeter(List<PostgresServer> servers, List<String> tableNames) throws SQLException {
    tablePattern = "\\m(" + String.join("|", tableNames) + ")\\M";
    for (PostgresServer server : servers) {
      Connection connection = server.openAdminConnection(DATABASE);
      connections.add(connection);
      // A replica rejects this statement, and receives the extension from its primary.
      try (Statement statement = connection.createStatement()) {
        statement.execute(
            "DO 'BEGIN IF NOT pg_is_in_recovery() THEN CREATE EXTENSION IF NOT EXISTS"
                + " pg_stat_statements; END IF; END'");
      }
    }
  }

  /** Returns the work of all servers since the previous call. */
  public Work readAndReset() {
    return connections.parallelStream()
        .map(this::readAndReset)
        .reduce(new Work(0, 0, 0), Work::add);
  }

  private Work readAndReset(Connection connection) {
    try (PreparedStatement statement = connection.prepareStatement(READ_SQL)) {
      statement.setString(1, tablePattern);
      statement.execute();
      ResultSet row = statement.getResultSet();
      row.next();
      return new Work(row.getLong(1), row.getLong(2), row.getLong(3));
    } catch (SQLException e) {
      throw new TestbedException("cannot read pg_stat_statements", e);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}

package io.crosswind.testbed.faults;

import io.crosswind.testbed.fleet.BackgroundClient;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The only writer of a {@link VersionedTable}. It remembers each version's transaction ID. */
final class TableWriter implements BackgroundClient.Action {
  private final VersionedTable table;
  private final Map<Long, Long> transactionIdByVersion = new ConcurrentHashMap<>();
  private final Map<Long, Long> commitNanosByVersion = new ConcurrentHashMap<>();
  private volatile long committedVersion;
  private volatile boolean isMySql;

  TableWriter(VersionedTable table) {
    this.table = table;
  }

  /** Returns a version whose commit has been confirmed. */
  long getCommittedVersion() {
    return committedVersion;
  }

  @Nullable Long findTransactionId(long version) {
    return transactionIdByVersion.get(version);
  }

  boolean wasCommittedBefore(long version, long timeNanos) {
    return commitNanosByVersion.getOrDefault(version, Long.MAX_VALUE) < timeNanos;
  }

  /** Returns whether the source reports the transaction IDs that a snapshot sees. */
  boolean hasTransactionIds() {
    return !isMySql;
  }

  /** A caller that holds this object's monitor keeps the table unchanged. */
  @Override
  public synchronized void execute(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    isMySql = connection instanceof org.mariadb.jdbc.Connection;
    try (Statement statement = connection.createStatement()) {
      // Reading the version resolves a commit whose outcome a crash of the source left unknown.
      long version = readNumber(statement, table.buildVersionSql()) + 1;
      statement.execute(table.buildUpdateSql(version));
      if (!isMySql) {
        transactionIdByVersion.put(version, readNumber(statement, "SELECT txid_current()"));
      }
      connection.commit();
      commitNanosByVersion.put(version, System.nanoTime());
      committedVersion = version;
    }
  }

  private static long readNumber(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      if (!rows.next()) {
        throw new SQLException("no row from " + sql);
      }
      return rows.getLong(1);
    }
  }
}

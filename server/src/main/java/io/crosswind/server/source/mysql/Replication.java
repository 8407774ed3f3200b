package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/** Finds out whether a server is a replica, and how far it is behind. */
final class Replication {
  /** Each is 0 on a server that has not been a replica since its start. */
  private static final String SIGNS_SQL =
      """
      SHOW GLOBAL STATUS WHERE variable_name IN ('Slaves_running', 'Slave_heartbeat_period', 'Com_change_master',
        'Com_change_replication_source', 'Com_replica_start', 'Com_replica_stop');
      SHOW GLOBAL VARIABLES LIKE 'read_only'\
      """;

  /**
   * A restart resets those signs on MySQL. This fails if there is a named channel. It is NULL
   * unless the default channel's applier runs, and has yet to read a log or reads one of such a
   * name. A source's log usually has a default name, or that of its replica's log.
   */
  private static final String APPLIER_SQL =
      """
      SELECT COALESCE(SOURCE_POS_WAIT('binlog.0', 0, 0.001), SOURCE_POS_WAIT('mysql-bin.0', 0, 0.001),
        SOURCE_POS_WAIT(CONCAT(SUBSTRING_INDEX(@@log_bin_basename, '/', -1), '.0'), 0, 0.001))\
      """;

  private Replication() {}

  /**
   * Returns the seconds by which the server is behind the log that it has received: infinite if
   * replication has stopped, and empty for a primary. Throws if the server may be a replica, but
   * the account may not read its status.
   */
  static OptionalDouble readLagSeconds(MySqlConnection connection) {
    boolean isMariaDb = connection.getDialect() == SqlDialect.MARIADB;
    List<Double> lags = new ArrayList<>();
    List<String> connectingChannels = new ArrayList<>();
    try {
      connection.executeScript(
          isMariaDb ? "SHOW ALL REPLICAS STATUS" : "SHOW REPLICA STATUS",
          rows ->
              connection.readRows(
                  rows,
                  () -> {
                    String seconds =
                        rows.getString(
                            isMariaDb ? "Seconds_Behind_Master" : "Seconds_Behind_Source");
                    String prefix = isMariaDb ? "Slave" : "Replica";
                    if (seconds == null
                        && rows.getString(prefix + "_IO_Running").equals("Connecting")
                        && rows.getString(prefix + "_SQL_Running").equals("Yes")) {
                      connectingChannels.add(
                          rows.getString(isMariaDb ? "Connection_name" : "Channel_Name"));
                    } else {
                      lags.add(
                          seconds == null ? Double.POSITIVE_INFINITY : Double.parseDouble(seconds));
                    }
                  }),
          connection::close);
    } catch (QueryException failure) {
      if (MySqlErrors.getErrorNumber(failure) != MySqlErrors.PRIVILEGE_DENIED) {
        throw failure;
      }
      if (mayBeReplica(connection)) {
        throw new QueryException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "the server is read-only or has been set up as a replica, and its lag cannot be read; grant the account %s ON *.*"
                .formatted(isMariaDb ? "REPLICA MONITOR" : "REPLICATION CLIENT"));
      }
    }
    // A writable server that cannot reach its peer is the active one of a pair.
    connectingChannels.stream()
        .findAny()
        .ifPresent(_ -> lags.add(isReadOnly(connection) ? Double.POSITIVE_INFINITY : 0));
    return lags.stream().mapToDouble(Double::doubleValue).max();
  }

  private static boolean isReadOnly(MySqlConnection connection) {
    return !connection.executeQuery("SELECT @@read_only").getFirst().getString(0).matches("0|OFF");
  }

  /** Reads only what needs no privilege. */
  private static boolean mayBeReplica(MySqlConnection connection) {
    List<List<MySqlConnection.Row>> results = new ArrayList<>();
    connection.executeScript(SIGNS_SQL, results);
    return !results.getLast().getFirst().getString(1).equals("OFF")
        || results.getFirst().stream().anyMatch(row -> Double.parseDouble(row.getString(1)) > 0)
        || (connection.getDialect() == SqlDialect.MYSQL && hasChannel(connection));
  }

  private static boolean hasChannel(MySqlConnection connection) {
    try {
      return connection.executeQuery(APPLIER_SQL).getFirst().values().getFirst() != null;
    } catch (QueryException failure) {
      if (MySqlErrors.getErrorNumber(failure) != MySqlErrors.MULTIPLE_CHANNELS) {
        throw failure;
      }
      return true;
    }
  }
}

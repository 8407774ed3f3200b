package io.crosswind.server.source.mysql;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.dialect.mysql.MySqlText;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SqlDialect;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.Connection;
import org.mariadb.jdbc.util.constants.ServerStatus;

/** One connection. Its failures are QueryExceptions. */
final class MySqlConnection implements AutoCloseable {
  /** Reads one of the results of a script. */
  interface ResultReader {
    void readResult(ResultSet rows) throws SQLException;
  }

  /** Reads the current row of a result. */
  interface RowReader {
    void readRow() throws SQLException;
  }

  /** One row, as the server's text. */
  record Row(List<@Nullable String> values) {
    /** Returns the empty string for NULL. */
    String getString(int index) {
      String value = values.get(index);
      return value == null ? "" : value;
    }

    /** Returns 0 for NULL. */
    long getLong(int index) {
      return getString(index).isEmpty() ? 0 : Long.parseUnsignedLong(getString(index));
    }
  }

  private final Connection connection;
  private final RowLimitSocket socket;

  /** Whether the driver is reading a script's results, and so writes nothing. */
  private boolean isReading;

  MySqlConnection(Connection connection, RowLimitSocket socket) {
    this.connection = connection;
    this.socket = socket;
  }

  /** The driver reads the greeting's unsigned ID as a signed one. */
  long getId() {
    return Integer.toUnsignedLong((int) connection.getThreadId());
  }

  SqlDialect getDialect() {
    return connection.getContext().getVersion().isMariaDBServer()
        ? SqlDialect.MARIADB
        : SqlDialect.MYSQL;
  }

  boolean hasMinimumVersion(int major, int minor, int patch) {
    return connection.getContext().getVersion().versionGreaterOrEqual(major, minor, patch);
  }

  int getMajorVersion() {
    return connection.getContext().getVersion().getMajorVersion();
  }

  boolean isInTransaction() {
    return (connection.getContext().getServerStatus() & ServerStatus.IN_TRANSACTION) != 0;
  }

  /** Returns whether the last statement has raised a warning. */
  boolean hasWarnings() {
    return connection.getContext().getWarning() > 0;
  }

  /**
   * Returns the statement after which the server no longer uses cached privileges on the database.
   */
  String formatPrivilegeRefresh() {
    return "USE " + MySqlText.quoteIdentifier(connection.getContext().getConf().database());
  }

  /** Returns the statement that limits the time of each later SELECT. */
  String formatTimeout(Duration timeout) {
    long millis = Math.min(timeout.toMillis(), Integer.MAX_VALUE);
    return getDialect() == SqlDialect.MARIADB
        ? "SET max_statement_time = " + Math.ceilDiv(millis, 1_000)
        : "SET max_execution_time = " + millis;
  }

  /** The connection closes if no byte arrives for {@code timeout}; zero is unlimited. */
  void setReadTimeout(Duration timeout) {
    try {
      socket.setSoTimeout((int) Math.min(timeout.toMillis(), Integer.MAX_VALUE));
    } catch (IOException _) {
      close();
    }
  }

  /**
   * Runs the statements of {@code script} in one round trip, up to the first that fails, and
   * streams each result that has columns. If {@code reader} throws, {@code interrupter} must end
   * the running statement, whose remaining rows are discarded.
   */
  void executeScript(String script, ResultReader reader, Runnable interrupter) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      // With more, the driver would wait for the next result before it returns a short one.
      statement.setFetchSize(1);
      boolean hasRows = statement.execute(script);
      setReading(true);
      for (; hasRows || statement.getUpdateCount() != -1; hasRows = statement.getMoreResults()) {
        if (hasRows) {
          readResult(statement, reader, interrupter);
        }
      }
    } catch (SQLException failure) {
      if (failure.getErrorCode() <= 0 || String.valueOf(failure.getSQLState()).startsWith("08")) {
        close();
      }
      clearPendingResults();
      throw MySqlErrors.translateFailure(failure);
    } finally {
      setReading(false);
      socket.finishRow();
    }
  }

  private synchronized void setReading(boolean isNowReading) {
    isReading = isNowReading;
  }

  /**
   * Restarts the server's idle timer while another thread is reading a result. The server does not
   * answer a request to close a prepared statement.
   */
  synchronized void sendKeepalive() {
    try {
      if (isReading) {
        connection.getClient().closePrepare(new UnknownPrepare());
      }
    } catch (SQLException _) {
      close();
    }
  }

  /** Passes each remaining row to {@code reader}, within the limits of {@link RowLimitSocket}. */
  void readRows(ResultSet rows, RowReader reader) throws SQLException {
    while (rows.next()) {
      reader.readRow();
      socket.finishRow();
    }
  }

  /** Adds the rows of each result to {@code results}, which keeps those before a failure. */
  void executeScript(String script, List<List<Row>> results) {
    executeScript(
        script,
        rows -> {
          List<Row> result = new ArrayList<>();
          readRows(rows, () -> result.add(readRow(rows)));
          results.add(result);
        },
        this::close);
  }

  /** Returns the rows of the script's last result, or none. */
  List<Row> executeQuery(String script) {
    List<List<Row>> results = new ArrayList<>();
    executeScript(script, results);
    return results.isEmpty() ? List.of() : results.getLast();
  }

  static Row readRow(ResultSet rows) throws SQLException {
    List<@Nullable String> values = new ArrayList<>();
    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
      values.add(rows.getString(column));
    }
    return new Row(values);
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  /** Tells the server that an idle connection ends, which it would otherwise log as aborted. */
  void logOut() {
    try {
      connection.close();
    } catch (SQLException _) {
      close();
    }
  }

  /** Does not block, and makes a running script fail. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // The socket is closed anyway.
    }
  }

  private void readResult(Statement statement, ResultReader reader, Runnable interrupter)
      throws SQLException {
    ResultSet rows = requireNonNull(statement.getResultSet());
    try {
      reader.readResult(rows);
    } catch (RuntimeException failure) {
      if (!isClosed()) {
        interrupter.run();
        discardResults(statement, failure);
      }
      throw failure;
    }
  }

  /** The driver's own way to skip a result would hold its rows in memory. */
  private void discardResults(Statement statement, RuntimeException cause) {
    socket.finishRow();
    try {
      for (boolean hasRows = true;
          hasRows || statement.getUpdateCount() != -1;
          hasRows = statement.getMoreResults()) {
        ResultSet rows = statement.getResultSet();
        if (rows != null) {
          readRows(rows, () -> {});
        }
      }
    } catch (SQLException failure) {
      if (failure.getErrorCode() != MySqlErrors.QUERY_INTERRUPTED) {
        close();
      }
      clearPendingResults();
      cause.addSuppressed(failure);
    } catch (QueryException failure) {
      cause.addSuppressed(failure);
    }
  }

  /**
   * An error ends a script, but the driver keeps the previous result's flag that announces another.
   * It would then consume the answer to the next script as that result.
   */
  private void clearPendingResults() {
    connection
        .getContext()
        .setServerStatus(
            connection.getContext().getServerStatus() & ~ServerStatus.MORE_RESULTS_EXISTS);
  }
}

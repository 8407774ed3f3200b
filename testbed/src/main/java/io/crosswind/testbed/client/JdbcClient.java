package io.crosswind.testbed.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.client.QueryOutcome.Failed;
import io.crosswind.testbed.client.QueryOutcome.Timing;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgResultSet;

/** A JDBC client with a connection pool that reuses the most recently used connection first. */
public final class JdbcClient implements QueryClient, AutoCloseable {
  /** Time that the server has to answer a cancel request before the connection is dropped. */
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);

  /** Opens a new connection. */
  @FunctionalInterface
  public interface Connector {
    Connection openConnection() throws SQLException;
  }

  private final Connector connector;
  private final Duration timeout;
  private final Semaphore connectionPermits;
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

  /** Queries beyond {@code maxConnectionCount} wait in order of arrival, up to {@code timeout}. */
  public JdbcClient(Connector connector, int maxConnectionCount, Duration timeout) {
    this.connector = connector;
    this.timeout = timeout;
    connectionPermits = new Semaphore(maxConnectionCount, true);
  }

  @Override
  public QueryOutcome executeQuery(String sql) {
    return executeQuery(sql, timeout);
  }

  /** Cancels the query after {@code queryTimeout}, which may be shorter than the client's. */
  public QueryOutcome executeQuery(String sql, Duration queryTimeout) {
    return executeQuery(List.of(), sql, queryTimeout);
  }

  /** Runs {@code setupStatements} and then {@code sql} on one connection. */
  QueryOutcome executeQuery(List<String> setupStatements, String sql, Duration queryTimeout) {
    long deadlineNanos = System.nanoTime() + queryTimeout.toNanos();
    if (!Uninterruptibles.tryAcquireUninterruptibly(connectionPermits, timeout)) {
      return new Failed(Failed.QUERY_CANCELED, "no connection became free within " + timeout);
    }
    try {
      Connection connection = acquireConnection();
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        for (String setup : setupStatements) {
          statement.execute(setup);
        }
        statement.setQueryTimeout(
            (int) Math.max(1, Math.ceilDiv(deadlineNanos - System.nanoTime(), 1_000_000_000L)));
        Answer answer = readAnswer(statement.executeQuery(sql));
        return new QueryOutcome.Succeeded(answer, findTiming(statement));
      } finally {
        if (!connection.isClosed()) {
          idleConnections.push(connection);
        }
      }
    } catch (SQLException e) {
      return new Failed(
          Objects.requireNonNullElse(e.getSQLState(), Failed.CONNECTION_FAILURE),
          String.valueOf(e.getMessage()));
    } finally {
      connectionPermits.release();
    }
  }

  /**
   * Fills the pool up to {@code connectionCount}, so that later queries do not time a handshake.
   */
  public void openIdleConnections(int connectionCount) {
    Parallel.runForEach(
        IntStream.range(idleConnections.size(), connectionCount).boxed().toList(),
        _ -> {
          try {
            idleConnections.push(openConnection());
          } catch (SQLException e) {
            throw new TestbedException("cannot open an idle connection", e);
          }
        });
  }

  private Connection acquireConnection() throws SQLException {
    Connection connection = idleConnections.poll();
    return connection == null ? openConnection() : connection;
  }

  private Connection openConnection() throws SQLException {
    Connection connection = connector.openConnection();
    connection.setNetworkTimeout(Runnable::run, (int) timeout.plus(CANCEL_TIMEOUT).toMillis());
    return connection;
  }

  /** Reads all rows, with each value as text. */
  public static Answer readAnswer(ResultSet resultSet) throws SQLException {
    int columnCount = resultSet.getMetaData().getColumnCount();
    var columnNames = new ArrayList<String>();
    var columnTypeOids = new ArrayList<Integer>();
    for (int column = 1; column <= columnCount; column++) {
      columnNames.add(resultSet.getMetaData().getColumnLabel(column));
      // getColumnTypeName would send a catalog query.
      if (resultSet instanceof PgResultSet postgresResultSet) {
        columnTypeOids.add(postgresResultSet.getColumnOID(column));
      }
    }
    var rows = new ArrayList<List<@Nullable String>>();
    while (resultSet.next()) {
      var values = new @Nullable String[columnCount];
      for (int index = 0; index < columnCount; index++) {
        values[index] = resultSet.getString(index + 1);
      }
      rows.add(Arrays.asList(values));
    }
    return new Answer(columnNames, columnTypeOids, rows);
  }

  private static @Nullable Timing findTiming(Statement statement) throws SQLException {
    var notices = new StringBuilder();
    for (var warning = statement.getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      notices.append(warning.getMessage()).append('\n');
    }
    return Timing.parseNotice(notices.toString());
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idleConnections) {
      connection.close();
    }
  }
}

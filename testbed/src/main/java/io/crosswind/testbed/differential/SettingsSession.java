package io.crosswind.testbed.differential;

import com.google.common.collect.Sets;
import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection that runs each query under the given settings and no others. */
final class SettingsSession implements AutoCloseable {
  private static final int FIRST_USER_OID = 16_384;

  private final JdbcClient.Connector connector;
  private final Duration timeout;
  private final Map<String, String> currentSettings = new HashMap<>();
  private @Nullable Connection connection;

  SettingsSession(JdbcClient.Connector connector, Duration timeout) {
    this.connector = connector;
    this.timeout = timeout;
  }

  /** Reports the OID of a user-defined type as 0, because it differs from server to server. */
  QueryOutcome executeQuery(String sql, Map<String, String> settings) {
    QueryOutcome outcome =
        new JdbcClient(() -> prepareConnection(settings), 1, timeout).executeQuery(sql);
    if (outcome instanceof QueryOutcome.Succeeded(Answer answer, var timing)) {
      List<Integer> typeOids =
          answer.columnTypeOids().stream().map(oid -> oid < FIRST_USER_OID ? oid : 0).toList();
      return new QueryOutcome.Succeeded(
          new Answer(answer.columnNames(), typeOids, answer.rows()), timing);
    }
    return outcome;
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }

  private Connection prepareConnection(Map<String, String> settings) throws SQLException {
    if (connection == null || connection.isClosed()) {
      connection = connector.openConnection();
      currentSettings.clear();
    }
    try (var statement = connection.createStatement()) {
      for (String name : Sets.union(currentSettings.keySet(), settings.keySet()).immutableCopy()) {
        String value = settings.get(name);
        if (value == null) {
          statement.execute("RESET " + name);
          currentSettings.remove(name);
        } else if (!value.equals(currentSettings.get(name))) {
          statement.execute("SET " + name + " = " + ColumnType.quoteValue(value));
          currentSettings.put(name, value);
        }
      }
    }
    return connection;
  }
}

package io.crosswind.testbed.differential;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/** One connection that runs each query under the given settings and no others. */
final class SettingsSession implements AutoCloseable {
  /** Precedes a string literal that is sent as a bound parameter. */
  static final String PARAMETER_MARKER = "/*bound*/";

  /** This setting applies only to queries without parameters. */
  static final String DATE_STYLE = "DateStyle";

  private static final Pattern PARAMETER =
      Pattern.compile(Pattern.quote(PARAMETER_MARKER) + "'((?:[^']|'')*+)'");
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);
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
    try {
      Connection prepared =
          prepareConnection(Maps.filterKeys(settings, name -> !name.equals(DATE_STYLE)));
      String dateStyle = settings.get(DATE_STYLE);
      Answer answer =
          dateStyle == null
              ? readAnswer(prepared, sql)
              : readAnswerInStyle(prepared, sql, dateStyle);
      List<Integer> typeOids =
          answer.columnTypeOids().stream().map(oid -> oid < FIRST_USER_OID ? oid : 0).toList();
      return new QueryOutcome.Succeeded(
          new Answer(answer.columnNames(), typeOids, answer.rows()), null);
    } catch (SQLException failure) {
      return new QueryOutcome.Failed(
          Objects.requireNonNullElse(failure.getSQLState(), "08006"),
          String.valueOf(failure.getMessage()));
    }
  }

  private Answer readAnswer(Connection openConnection, String sql) throws SQLException {
    List<String> values =
        PARAMETER.matcher(sql).results().map(match -> match.group(1).replace("''", "'")).toList();
    if (values.isEmpty()) {
      try (var statement = openConnection.createStatement()) {
        statement.setEscapeProcessing(false);
        return JdbcClient.readAnswer(statement.executeQuery(sql));
      }
    }
    try (var statement = openConnection.prepareStatement(PARAMETER.matcher(sql).replaceAll("?"))) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      for (int index = 0; index < values.size(); index++) {
        statement.setObject(index + 1, values.get(index), Types.OTHER);
      }
      return JdbcClient.readAnswer(statement.executeQuery());
    }
  }

  /** The driver closes a connection whose {@code DateStyle} is not ISO at the end of a request. */
  private static Answer readAnswerInStyle(Connection openConnection, String sql, String dateStyle)
      throws SQLException {
    try (var statement = openConnection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(
          "SET DateStyle = '%s'; %s; SET DateStyle = 'ISO, MDY'".formatted(dateStyle, sql));
      statement.getMoreResults();
      return JdbcClient.readAnswer(statement.getResultSet());
    }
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
      connection.setNetworkTimeout(Runnable::run, (int) timeout.plus(CANCEL_TIMEOUT).toMillis());
      try (var statement = connection.createStatement()) {
        statement.execute("SET statement_timeout = " + timeout.toMillis());
      }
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

package io.crosswind.testbed.faults;

import io.crosswind.testbed.fleet.CrosswindNode;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs a query over the PostgreSQL protocol and adds what arrives to its history. */
final class WireObserver {
  private static final Pattern ACKNOWLEDGEMENT =
      Pattern.compile("query_id=(\\S+) estimated_ms=([\\d.]+)");
  private static final String OVERLOAD = "53000";

  private WireObserver() {}

  /** Uses a new connection, with either the simple or the extended protocol. */
  static void executeQuery(
      QueryHistory history, CrosswindNode node, boolean usesSimpleProtocol, Duration stallTimeout) {
    String url =
        "%s&socketTimeout=%d&preferQueryMode=%s"
            .formatted(
                node.getJdbcUrl(),
                stallTimeout.toSeconds(),
                usesSimpleProtocol ? "simple" : "extended");
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      for (Map.Entry<String, Integer> setting : history.getSettings().entrySet()) {
        statement.execute("SET %s = %d".formatted(setting.getKey(), setting.getValue()));
      }
      executeStatement(history, node, statement);
    } catch (SQLException e) {
      history.recordEvent("no connection to " + node.getId(), e);
    }
  }

  private static void executeStatement(
      QueryHistory history, CrosswindNode node, Statement statement) throws SQLException {
    try {
      List<String> rows = readRows(statement.executeQuery(history.query.sql()));
      String notices = observeNotices(history, node, statement.getWarnings());
      history.observeRows(node.getId(), rows);
      if (!notices.contains("actual_ms=") || history.getAcknowledgement() == null) {
        history.reportViolation(Promise.REPORTED_TIMES, "an answer with the notices: " + notices);
      }
    } catch (SQLException e) {
      observeNotices(history, node, statement.getWarnings());
      String description = e.getSQLState() + " " + e.getMessage();
      history.recordEvent("error from " + node.getId(), description);
      history.observeError(Objects.requireNonNullElse(e.getSQLState(), "08006"));
      if (e.getCause() instanceof SocketTimeoutException) {
        history.reportViolation(Promise.NEVER_STALLED, "no reply from " + node.getId());
      } else if (OVERLOAD.equals(e.getSQLState())
          && history.getAcknowledgement() == null
          && !description.contains("retry_after_ms=")) {
        history.reportViolation(Promise.RETRY_HINT, description);
      }
    }
  }

  private static String observeNotices(
      QueryHistory history, CrosswindNode node, @Nullable SQLWarning firstNotice) {
    var text = new StringBuilder();
    for (SQLWarning notice = firstNotice; notice != null; notice = notice.getNextWarning()) {
      text.append(notice.getMessage()).append('\n');
    }
    for (Matcher matcher = ACKNOWLEDGEMENT.matcher(text); matcher.find(); ) {
      history.observeAcknowledgement(
          node.getId(), matcher.group(1), Double.parseDouble(matcher.group(2)));
    }
    return text.toString();
  }

  static List<String> readRows(ResultSet resultSet) throws SQLException {
    int columnCount = resultSet.getMetaData().getColumnCount();
    var rows = new ArrayList<String>();
    while (resultSet.next()) {
      var values = new ArrayList<@Nullable String>();
      for (int column = 1; column <= columnCount; column++) {
        values.add(resultSet.getString(column));
      }
      rows.add(CheckedQuery.formatRow(values));
    }
    return rows;
  }
}

package io.crosswind.testbed.faults;

import io.crosswind.testbed.fleet.CrosswindNode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Uses one saved view as a register of increasing values, and checks that no read is stale. */
final class ViewRegister {
  private static final String UNDEFINED_TABLE = "42P01";
  private static final String SUBJECT = "view";

  private final EventLog log;

  /** A write that got no confirmation may take effect at any later time. */
  private final Set<Long> unconfirmedValues = ConcurrentHashMap.newKeySet();

  private volatile long confirmedValue;
  private long lastValue;

  ViewRegister(EventLog log) {
    this.log = log;
  }

  synchronized void writeValue(CrosswindNode node) {
    long value = ++lastValue;
    unconfirmedValues.add(value);
    try (Connection connection = openConnection(node);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE OR REPLACE VIEW register AS SELECT %d AS value".formatted(value));
      confirmedValue = value;
      unconfirmedValues.remove(value);
      log.recordEvent(SUBJECT, "replaced at " + node.getId(), value);
    } catch (SQLException e) {
      log.recordEvent(SUBJECT, "no confirmation of %d from %s".formatted(value, node.getId()), e);
    }
  }

  void readValue(CrosswindNode node) {
    long minimumValue = confirmedValue;
    try (Connection connection = openConnection(node);
        Statement statement = connection.createStatement()) {
      String row = WireObserver.readRows(statement.executeQuery("TABLE register")).getFirst();
      checkValue(node.getId(), Long.parseLong(row), minimumValue);
    } catch (SQLException e) {
      log.recordEvent(SUBJECT, "no value from " + node.getId(), e);
      if (UNDEFINED_TABLE.equals(e.getSQLState())) {
        checkValue(node.getId(), 0, minimumValue);
      }
    }
  }

  /** A {@code value} of 0 stands for a missing view. */
  void checkValue(String nodeId, long value, long minimumValue) {
    if (value < minimumValue && !unconfirmedValues.contains(value)) {
      log.reportViolation(
          Promise.CURRENT_VIEW,
          SUBJECT,
          "%s returned definition %d after %d was confirmed"
              .formatted(nodeId, value, minimumValue));
    }
  }

  private static Connection openConnection(CrosswindNode node) throws SQLException {
    return DriverManager.getConnection(node.getJdbcUrl() + "&socketTimeout=20");
  }
}

package io.crosswind.server.sql.session;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.server.node.TestCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

/** Checks what sessions retain while they stay connected. */
class LongSessionTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startWithConfig(UnaryOperator.identity());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Each saved view installs another catalog. */
  @Test
  void retainsNoCatalogInIdleSessions() throws Exception {
    int sessionCount = 30;
    long initialCount = countLiveCatalogs();
    List<Connection> connections = new ArrayList<>();
    try {
      while (connections.size() < sessionCount) {
        Connection connection = cluster.connect(0, "ana", "prepareThreshold=1");
        connections.add(connection);
        try (var statement = connection.createStatement()) {
          statement.execute("CREATE VIEW v%d AS SELECT 1".formatted(connections.size()));
        }
        connection.setAutoCommit(false);
        assertThat(queryRows(connection, "SELECT count(*) FROM customers")).containsExactly("20");
      }

      assertThat(countLiveCatalogs() - initialCount).isLessThan(sessionCount / 2);
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void chargesParametersThatSavepointsRetain() throws SQLException {
    String sql =
        "SAVEPOINT s; SET crosswind.disabled_rewrites = '%s'".formatted("x".repeat(1_000_000));
    try (Connection connection = cluster.connect(0, "ana");
        var statement = connection.createStatement()) {
      statement.execute("BEGIN");

      assertThatThrownBy(
              () -> {
                for (int count = 0; count < 300; count++) {
                  statement.execute(sql);
                }
              })
          .hasMessageContaining("no memory");
    }
  }

  @Test
  void executesPreparedStatementAfterItsParameterTypeGotAnotherOid() throws Exception {
    cluster
        .getSource()
        .executeScript(
            "crm",
            "CREATE TYPE state AS ENUM ('open'); CREATE TABLE tickets AS SELECT 'open'::state");
    try (Connection connection =
            cluster.connect(0, "ana", "prepareThreshold=1", "stringtype=unspecified");
        var select =
            connection.prepareStatement("SELECT count(*) FROM crm.tickets WHERE state = ?")) {
      select.setString(1, "open");
      assertThat(TestCluster.readRows(select.executeQuery())).containsExactly("1");

      killPrivatePostgres(connection);

      assertThat(TestCluster.readRows(select.executeQuery())).containsExactly("1");
    }
  }

  @Test
  void acceptsTypeOidThatDriverCachedBeforeRestart() throws SQLException {
    cluster
        .getSource()
        .executeScript(
            "crm", "CREATE TYPE color AS ENUM ('red'); CREATE TABLE paints AS SELECT 'red'::color");
    try (Connection connection = cluster.connect(0, "ana");
        var select =
            connection.prepareStatement("SELECT count(*) FROM crm.paints WHERE color = ?")) {
      var color = new PGobject();
      color.setType(queryRows(connection, "SELECT pg_typeof(color) FROM crm.paints").getFirst());
      color.setValue("red");
      select.setObject(1, color);
      assertThatCode(select::executeQuery).doesNotThrowAnyException();

      killPrivatePostgres(connection);

      assertThat(TestCluster.readRows(select.executeQuery())).containsExactly("1");
    }
  }

  /** The server exits when a backend crashes. */
  private static void killPrivatePostgres(Connection connection) throws SQLException {
    ProcessHandle backend =
        ProcessHandle.of(
                Long.parseLong(
                    queryRows(
                            connection,
                            "SELECT pid FROM pg_locks WHERE relation = 'pg_locks'::regclass")
                        .getFirst()))
            .orElseThrow();
    ProcessHandle server = backend.parent().orElseThrow();
    backend.destroyForcibly();
    server.onExit().join();
  }

  private static long countLiveCatalogs() throws JMException {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    return Pattern.compile("(\\d+) +\\d+ +" + Catalog.class.getName() + "\\n")
        .matcher(histogram)
        .results()
        .mapToLong(line -> Long.parseLong(line.group(1)))
        .findFirst()
        .orElseThrow();
  }
}

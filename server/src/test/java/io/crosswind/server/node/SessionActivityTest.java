package io.crosswind.server.node;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class SessionActivityTest {
  private static final String SLOW_SQL = "SELECT id FROM sales.slow_rows";

  private final TestCluster cluster = TestCluster.getSecured();

  @Test
  void listsOwnSessionsOfEveryNode() throws SQLException {
    try (Connection idle = cluster.connect(0, "analyst", "ApplicationName=listed");
        Connection root = cluster.connect(0, "root", "ApplicationName=listed");
        Connection analyst = cluster.connect(1, "analyst", "ApplicationName=listed")) {
      idle.setAutoCommit(false);
      String processId = readProcessId(idle);
      assertThat(processId)
          .isEqualTo(Integer.toString(idle.unwrap(PGConnection.class).getBackendPID()));

      assertThat(
              queryRows(
                  analyst,
                  "SELECT pid, usename, datname, client_addr, state, query FROM pg_stat_activity WHERE application_name = 'listed' AND pid <> pg_backend_pid()"))
          .containsExactly(
              processId
                  + "|analyst|crosswind|127.0.0.1|idle in transaction|SELECT pg_backend_pid()");
      assertThat(
              queryRows(
                  root, "SELECT usename FROM pg_stat_activity WHERE application_name = 'listed'"))
          .containsExactlyInAnyOrder("analyst", "analyst", "root");
    }
  }

  @Test
  void terminatesSessionAsSupersetDoes() throws Exception {
    try (Connection running = cluster.connect(0, "analyst");
        Connection stopping = cluster.connect(1, "analyst")) {
      String processId = readProcessId(running);
      FutureTask<List<String>> query = startSlowQuery(running);

      assertThat(
              queryRows(
                  stopping,
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='%s'"
                      .formatted(processId)))
          .containsExactly("t");

      assertThatThrownBy(query::get).hasMessageContaining("administrator command");
      assertThatThrownBy(() -> readProcessId(running)).isInstanceOf(SQLException.class);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
    }
  }

  @Test
  void cancelsOnlyTheSelectedStatement() throws Exception {
    try (Connection running = cluster.connect(0, "analyst");
        Connection root = cluster.connect(1, "root")) {
      String processId = readProcessId(running);
      FutureTask<List<String>> query = startSlowQuery(running);

      assertThat(
              queryRows(
                  root,
                  "SELECT count(*) FILTER (WHERE pg_cancel_backend(pid)) FROM pg_stat_activity WHERE state = 'active' AND query = '%s'"
                      .formatted(SLOW_SQL)))
          .containsExactly("1");

      assertThatThrownBy(query::get).hasMessageContaining("canceling statement");
      assertThat(readProcessId(running)).isEqualTo(processId);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
    }
  }

  @Test
  void ignoresSignalForAnotherUser() throws SQLException {
    try (Connection root = cluster.connect(0, "root");
        Connection analyst = cluster.connect(0, "analyst")) {
      String processId = readProcessId(root);

      assertThat(
              queryRows(
                  analyst,
                  "SELECT pg_terminate_backend(%s), pg_cancel_backend(-1), pg_cancel_backend(NULL)"
                      .formatted(processId)))
          .containsExactly("f|f|null");

      assertThat(readProcessId(root)).isEqualTo(processId);
      assertThatThrownBy(() -> queryRows(analyst, "SELECT pg_cancel_backend(id) FROM customers"))
          .hasMessageContaining("cannot also read source tables");
    }
  }

  private FutureTask<List<String>> startSlowQuery(Connection connection) {
    var query = new FutureTask<>(() -> queryRows(connection, SLOW_SQL));
    Thread.startVirtualThread(query);
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() > 0);
    return query;
  }

  private static String readProcessId(Connection connection) throws SQLException {
    return queryRows(connection, "SELECT pg_backend_pid()").getFirst();
  }
}

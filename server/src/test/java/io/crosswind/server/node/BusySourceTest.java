package io.crosswind.server.node;

import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class BusySourceTest {
  @Test
  void schemaIsImportedWhileLongStatementsHoldEverySlot() throws Exception {
    try (TestCluster cluster =
        TestCluster.startWithConfig(text ->
            text.replace("/sales'", "/sales', max_connections: 11")
                .replace("limits: {", "limits: {max_queue_ms: 2000000000, "))) {
      List<Connection> connections = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        Connection connection = cluster.connect(0, "user" + index);
        connections.add(connection);
        Thread.startVirtualThread(
            new FutureTask<>(() -> TestCluster.queryRows(connection, "TABLE sales.slow_rows")));
      }
      try {
        TestPostgres.waitUntil(() -> cluster.countSlowStatements() >= 7);
        // A further statement may start once the others have run for a second.
        Thread.sleep(3_000);
        cluster.getSource().executeScript("sales", "CREATE TABLE added (id int)");
        TestPostgres.waitUntil(
            () -> !cluster.runQuery(0, "EXPLAIN TABLE sales.added").startsWith("42P01"));
      } finally {
        for (Connection connection : connections) {
          connection.abort(Runnable::run);
        }
      }
    }
  }
}

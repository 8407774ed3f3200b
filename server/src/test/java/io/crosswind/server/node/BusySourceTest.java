package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
            text.replace("/sales'", "/sales', max_connections: 16")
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

  @Test
  void partitionIsSkippedAfterDdlWhileLongStatementsHoldEveryConnection() throws Exception {
    String table =
        "  - {name: parcels, partition_column: region, partitions: [{source: crm, values: [crm]}, {source: sales, values: [sales]}]}\n";
    String sql = "SELECT count(*) FROM parcels WHERE region = 'crm'";

    try (TestCluster cluster =
            TestCluster.startWithConfig(text ->
                text.replace("/sales'", "/sales', max_connections: 4")
                    .replace("views:", table + "views:"));
        Connection lookup = cluster.connect(0, "root", "options=-c statement_timeout=30s")) {
      for (String source : List.of("crm", "sales")) {
        cluster
            .getSource()
            .executeScript(
                source,
                "CREATE TABLE parcels (region text NOT NULL CONSTRAINT own CHECK (region = '%1$s')); INSERT INTO parcels VALUES ('%1$s')"
                    .formatted(source));
      }
      TestPostgres.waitUntil(() -> cluster.runQuery(0, sql).equals("1"));
      Connection report = cluster.connect(0, "reporter");
      Thread.startVirtualThread(
          new FutureTask<>(() -> TestCluster.queryRows(report, "TABLE sales.slow_rows")));

      try {
        TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
        cluster
            .getSource()
            .executeScript("sales", "ALTER TABLE parcels ADD note text CHECK (note <> '')");
        assertThat(TestCluster.queryRows(lookup, sql)).containsExactly("1");

        cluster
            .getSource()
            .executeScript(
                "sales",
                "ALTER TABLE parcels DROP CONSTRAINT own; INSERT INTO parcels VALUES ('crm')");
        lookup.createStatement().execute("SET statement_timeout = '3s'");
        assertThatThrownBy(() -> TestCluster.queryRows(lookup, sql))
            .hasMessageContaining("statement timeout");
      } finally {
        report.abort(Runnable::run);
      }
    }
  }
}

package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignKeyTest {
  private static final String KEYS_SQL =
      "SELECT conrelid::regclass::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND connamespace = '%s'::regnamespace ORDER BY 1, 2";
  private static final String TABLE_ENTRIES =
      """
      tables:
        - {name: carriers, copies: [{source: a}, {source: b}]}
        - {name: customers, partitions: [{source: a}, {source: b}]}
        - {name: orders, columns: {carrier: carrier_id}, partitions: [{source: a}, {source: b}]}
      """;

  @Test
  void listsTheKeysThatHoldForALogicalTable(@TempDir Path directory) throws Exception {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      for (String source : List.of("a", "b")) {
        server.executeScript("postgres", "CREATE DATABASE " + source);
        server.executeScript(
            source,
            """
            CREATE TABLE carriers (id int PRIMARY KEY); CREATE TABLE customers (zone int, id int, PRIMARY KEY (zone, id));
            CREATE TABLE orders (carrier_id int REFERENCES carriers, customer_id int, zone int,
              FOREIGN KEY (zone, customer_id) REFERENCES customers)
            """);
      }
      try (var node =
              new TestNode(directory.resolve("node"), server, List.of("a", "b"), TABLE_ENTRIES);
          Connection connection = node.connect("")) {
        node.awaitTable("a.orders");
        node.awaitTable("b.orders");
        // A customer's key is unique only within its source.
        String logicalKeys = "orders|FOREIGN KEY (carrier) REFERENCES carriers(id)";
        assertThat(node.query(KEYS_SQL.formatted("public"))).isEqualTo(logicalKeys);
        assertThat(
                TestCluster.readRows(
                    connection.getMetaData().getImportedKeys(null, "a", "orders"),
                    "FKCOLUMN_NAME",
                    "PKTABLE_NAME",
                    "PKCOLUMN_NAME"))
            .containsExactly(
                "carrier_id|carriers|id", "zone|customers|zone", "customer_id|customers|id");

        server.executeScript("a", "ALTER TABLE carriers ALTER id TYPE bigint");
        assertThat(node.query("SELECT count(*) FROM orders JOIN a.carriers ON id = carrier"))
            .isEqualTo("0");
        assertThat(node.query(KEYS_SQL.formatted("public"))).isEqualTo(logicalKeys);

        server.executeScript("b", "ALTER TABLE orders DROP CONSTRAINT orders_carrier_id_fkey");
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(() -> assertThat(node.query(KEYS_SQL.formatted("public"))).isEmpty());
        assertThat(node.query(KEYS_SQL.formatted("b")))
            .isEqualTo("b.orders|FOREIGN KEY (zone, customer_id) REFERENCES b.customers(zone, id)");
      }
    }
  }
}

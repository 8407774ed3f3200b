package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes a source between two polls. The source {@code down} has never been reachable. */
class StaleCatalogTest {
  private static final String TABLE =
      "tables: [{name: %s, partition_column: region, partitions: [{source: eu, values: [eu]}, {source: us, values: [us]}]}]\n";

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String database : List.of("eu", "us", "restored")) {
      server.executeScript(
          "postgres", "CREATE DATABASE %s TEMPLATE template0 LOCALE 'C'".formatted(database));
    }
    node =
        new TestNode(
            directory.resolve("node"), server, List.of("eu", "us", "restored", "down"), "");
    server.executeScript("eu", "CREATE TABLE empty ()");
    TestPostgres.waitUntil(() -> node.query("TABLE eu.empty").isEmpty());
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void partitionIsNotSkippedByADroppedConstraint() throws IOException {
    for (String source : List.of("eu", "us")) {
      server.executeScript(
          source,
          "CREATE TABLE orders (region text NOT NULL CONSTRAINT own CHECK (region = '%1$s')); INSERT INTO orders VALUES ('%1$s')"
              .formatted(source));
    }
    String sql = "SELECT count(*) FROM orders WHERE region = 'us'";
    configureSkipping("orders", sql);
    assertThat(node.query(sql)).isEqualTo("1");
    server.executeScript(
        "eu", "ALTER TABLE orders DROP CONSTRAINT own; INSERT INTO orders VALUES ('us')");
    assertThat(node.query(sql)).startsWith("23514");
  }

  @Test
  void partitionIsNotSkippedByAConstraintThatANewLeafLacks() throws IOException {
    server.executeScript(
        "us", "CREATE TABLE events (year int, region text NOT NULL CHECK (region = 'us'))");
    server.executeScript(
        "eu",
        """
        CREATE TABLE events (year int, region text NOT NULL) PARTITION BY LIST (year);
        CREATE TABLE events_1 PARTITION OF events (CHECK (region = 'eu')) FOR VALUES IN (1) PARTITION BY LIST (year);
        CREATE TABLE events_1_rest PARTITION OF events_1 DEFAULT
        """);
    String sql = "SELECT count(*) FROM events WHERE region = 'us'";
    configureSkipping("events", sql);
    server.executeScript(
        "eu",
        "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2); INSERT INTO events VALUES (2, 'us')");
    assertThat(node.query(sql)).startsWith("23514");
  }

  /** A database that was built by the same script has the same OID for another expression. */
  @Test
  void proofDependsOnTheConstraintsExpression() throws IOException {
    for (String source : List.of("eu", "us")) {
      server.executeScript(
          source,
          "CREATE TABLE bills (region text NOT NULL CONSTRAINT narrow CHECK (region = '%s'))"
              .formatted(source));
    }
    String sql = "SELECT count(*) FROM bills WHERE region = 'us'";
    configureSkipping("bills", sql);
    server.executeScript(
        "eu",
        """
        CREATE TABLE other_bills (region text CONSTRAINT wide CHECK (region IN ('eu', 'us')));
        UPDATE pg_constraint SET conbin = (SELECT conbin FROM pg_constraint WHERE conname = 'wide') WHERE conname = 'narrow';
        ALTER TABLE bills SET (fillfactor = 90); INSERT INTO bills VALUES ('us')
        """);
    node.awaitTable("eu.other_bills");
    assertThat(node.query(sql)).startsWith("23514");
  }

  @Test
  void comparisonIsNotPushedToADatabaseThatWasRestoredWithAnotherLocale() {
    String script = "CREATE TABLE names AS SELECT unnest('{apple,Zebra}'::text[]) AS name";
    String sql = "SELECT count(*) FROM restored.names WHERE name < 'b'";
    server.executeScript(
        "postgres",
        "CREATE DATABASE copy TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
    server.executeScript("copy", script);
    server.executeScript("restored", script);
    node.awaitTable("restored.names");
    assertThat(node.query(sql)).isEqualTo("2");
    server.executeScript("postgres", "DROP DATABASE restored WITH (FORCE)");
    server.executeScript("postgres", "ALTER DATABASE copy RENAME TO restored");
    assertThat(node.query(sql)).isEqualTo("2");
  }

  @Test
  void nameIsNotResolvedBehindASourceThatHasNotBeenImported() throws SQLException {
    server.executeScript("us", "CREATE TABLE rates AS SELECT 7 AS id");
    node.awaitTable("us.rates");
    try (Connection behind = node.connect("currentSchema=down,us");
        Connection ahead = node.connect("currentSchema=us,down")) {
      assertThatThrownBy(() -> TestCluster.queryRows(behind, "TABLE rates"))
          .hasMessageContaining("source \"down\" is on search_path");
      assertThat(TestCluster.queryRows(behind, "TABLE us.rates")).containsExactly("7");
      assertThat(TestCluster.queryRows(ahead, "TABLE rates")).containsExactly("7");
    }
  }

  @ParameterizedTest
  @CsvSource({"public, source \"down\"", "down, is on search_path"})
  void temporaryTableUsesNoRelationBehindAnUnavailableOne(String firstSchema, String message)
      throws Exception {
    server.executeScript("us", "CREATE TABLE IF NOT EXISTS ledger AS SELECT 7 AS id");
    node.awaitTable("us.ledger");
    node.configure(
        "available",
        "tables: [{name: ledger, source: down}, {name: available, source: us, table: ledger}]\n");
    try (Connection connection = node.connect("currentSchema=" + firstSchema + ",us");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE notes (LIKE us.ledger, ledger json)");
      assertThat(
              statement.executeUpdate(
                  "INSERT INTO notes (ledger) VALUES (to_json(ROW(1)::us.ledger))"))
          .isOne();

      for (String sql :
          List.of(
              "CREATE TEMP TABLE copied (LIKE ledger)",
              "ALTER TABLE notes ADD entries ledger[]",
              "UPDATE notes SET ledger = to_json(ROW(1)::ledger)",
              "SELECT to_json(ROW(1)::ledger) FROM notes")) {
        assertThatThrownBy(() -> statement.execute(sql), sql).hasMessageContaining(message);
      }
    }
  }

  private static void configureSkipping(String table, String sql) throws IOException {
    node.configure(table, TABLE.formatted(table));
    TestPostgres.waitUntil(
        () -> node.query("EXPLAIN " + sql).matches("(?s)(?!.*server eu).*server us.*"));
  }

  @Test
  void columnKeepsItsTypeWhileASourceCannotDescribeAnotherColumn() throws IOException {
    server.executeScript("eu", "CREATE TABLE parcels AS SELECT 'eu' AS region, 1500 AS weight");
    server.executeScript("us", "CREATE TABLE parcels AS SELECT 'us' AS region, 1500.0 AS weight");
    node.awaitTable("eu.parcels");
    node.awaitTable("us.parcels");
    try (PostgresConnection migration = server.openConnection("us")) {
      migration.executeScript("BEGIN; LOCK parcels");
      node.configure(
          "parcels",
          TABLE
              .formatted("parcels, trust_values: true")
              .replace("[us]", "[us], columns: {region: lower(region)}"));
      assertThat(node.query("SELECT (weight / 1000)::float8 FROM parcels WHERE region = 'eu'"))
          .isEqualTo("1.5");
    }
  }

  @Test
  void mappedColumnKeepsItsTypeDuringAMigrationsLock() throws IOException {
    server.executeScript("eu", "CREATE TABLE fees AS SELECT 'eu' AS region, 15 AS amount");
    server.executeScript("us", "CREATE TABLE fees AS SELECT 'us' AS region, 1500 AS cents");
    node.awaitTable("eu.fees");
    node.configure(
        "fees",
        TABLE
            .formatted("fees, trust_values: true")
            .replace("[us]", "[us], columns: {amount: cents / 100.0}"));
    TestPostgres.waitUntil(() -> node.query("SELECT count(amount) FROM fees").equals("2"));
    try (PostgresConnection migration = server.openConnection("us")) {
      migration.executeScript(
          "BEGIN; ALTER TABLE fees ADD note text; CREATE TABLE migrated (); COMMIT; BEGIN; LOCK fees");
      node.awaitTable("us.migrated");
      assertThat(node.query("SELECT (amount / 10)::float8 FROM fees WHERE region = 'eu'"))
          .isEqualTo("1.5");
    }
  }
}

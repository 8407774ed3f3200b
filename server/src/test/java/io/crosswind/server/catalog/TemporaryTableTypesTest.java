package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Temporary tables whose columns have the sources' types. */
class TemporaryTableTypesTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(source, "CREATE TABLE days AS SELECT 1 AS day");
    }
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.days");
    node.awaitTable("b.days");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void temporaryTableChecksNewValuesAgainstNonStrictAndUnvalidatedConstraints() throws Exception {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN pallets AS int CHECK (VALUE IS NOT NULL AND VALUE > 0);
        CREATE DOMAIN full_pallets AS pallets; CREATE TYPE cargo AS (pallets pallets);
        CREATE DOMAIN port AS varchar(5); CREATE DOMAIN dock AS int CHECK (coalesce(VALUE, 0) < 5);
        CREATE TABLE loads (id int, pallets full_pallets, port port, cargo cargo[], dock dock);
        INSERT INTO loads VALUES (1, 1, 'old', '{(1)}');
        ALTER DOMAIN port ADD CHECK (VALUE ~ '^[A-Z]{5}$') NOT VALID
        """);
    server.executeScript(
        "b",
        "CREATE DOMAIN dock AS int CHECK (coalesce(VALUE, 0) < 9); CREATE TABLE docks (dock dock)");
    node.awaitTable("a.loads");
    node.awaitTable("b.docks");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE copy AS SELECT loads.* FROM generate_series(1, 2) n LEFT JOIN a.loads ON id = n");
      for (String sql :
          List.of(
              "INSERT INTO copy VALUES (3, 0)",
              "INSERT INTO copy VALUES (3)",
              "INSERT INTO copy VALUES (3, 1, 'old')",
              "UPDATE copy SET pallets = NULL WHERE id = 1",
              "UPDATE copy SET port = 'new'",
              "UPDATE copy SET cargo = '{(1),(0)}'",
              "ALTER TABLE copy ADD spare pallets DEFAULT 0")) {
        assertSqlState(statement, sql, "23514");
      }
      assertThatThrownBy(() ->
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY copy (pallets) FROM STDIN", new StringReader("-1\n")))
          .hasFieldOrPropertyWithValue("SQLState", "23514");

      statement.execute(
          """
          INSERT INTO copy VALUES (3, 2, 'NLRTM', '{NULL,(2)}'); UPDATE copy SET id = id + 1;
          ALTER TABLE copy RENAME port TO origin; ALTER TABLE copy RENAME TO renamed;
          CREATE TEMP TABLE docks AS TABLE b.docks; INSERT INTO docks VALUES (7)
          """);
      assertThat(
              TestCluster.queryRows(
                  connection, "SELECT id, pallets, origin FROM renamed ORDER BY id"))
          .containsExactly("2|1|old", "4|2|NLRTM", "null|null|null");
    }
  }

  @Test
  void tableWithAMissingTypeAffectsNoOtherStatement() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      copyAndDropSourceTable(statement, "phase");

      statement.execute("CREATE TEMP TABLE other (id int)");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT relname FROM pg_class WHERE relpersistence = 't' AND relkind = 'r' ORDER BY 1"))
          .containsExactly("other", "saved");
      assertSqlState(statement, "ALTER TABLE other RENAME TO saved", "42P07");
      assertSqlState(statement, "CREATE TEMP TABLE derived (note text, LIKE saved)", "42809");
    }
  }

  @Test
  @ExpectedToFail(
      value = "only the types of a source's readable columns are imported",
      withExceptions = AssertionError.class)
  void tableOutlivesTheLastSourceTableWithItsType() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      copyAndDropSourceTable(statement, "stage");

      assertThatNoException()
          .isThrownBy(() ->
              assertThat(TestCluster.queryRows(connection, "TABLE saved")).containsExactly("new"));
    }
  }

  /** Copies the only table with the new enum {@code typeName} to {@code saved}, and drops it. */
  private static void copyAndDropSourceTable(Statement statement, String typeName)
      throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE %1$s AS ENUM ('new'); CREATE TABLE %1$s_rows AS SELECT 'new'::%1$s"
            .formatted(typeName));
    node.awaitTable("a.%s_rows".formatted(typeName));
    statement.execute("CREATE TEMP TABLE saved AS TABLE a.%s_rows".formatted(typeName));
    server.executeScript(
        "a", "DROP TABLE %1$s_rows; CREATE TABLE without_%1$s (id int)".formatted(typeName));
    node.awaitTable("a.without_" + typeName);
  }

  private static void assertSqlState(Statement statement, String sql, String expectedState) {
    assertThatThrownBy(() -> statement.execute(sql), sql)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }
}

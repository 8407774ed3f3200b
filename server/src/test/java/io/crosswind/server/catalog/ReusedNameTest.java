package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name that a saved view reads passes to another table or column of the source. */
class ReusedNameTest {
  private static TestPostgres server;
  private static TestNode node;
  private static int migrationCount;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    node = new TestNode(directory.resolve("node"), server, List.of("a"), "");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          readded | ALTER TABLE %1$s DROP amount; ALTER TABLE %1$s ADD amount int DEFAULT 119
          swapped | ALTER TABLE %1$s RENAME amount TO t; ALTER TABLE %1$s RENAME gross TO amount; ALTER TABLE %1$s RENAME t TO gross
          retired | ALTER TABLE %1$s RENAME TO old_%1$s; CREATE TABLE %1$s AS SELECT 119 AS gross, 119 AS amount
          """)
  void viewFailsUntilItIsReplaced(String table, String migration) throws SQLException {
    createTableAndView(table);
    migrateSource(migration.formatted(table));
    assertThat(node.query("TABLE " + table))
        .matches("(?s)55000 .*another has its name now; replace the view.*");
    saveView(table);
    assertThat(node.query("TABLE " + table)).isEqualTo("119");
  }

  @Test
  void viewFailsIfItsColumnReturnsInALaterImport() throws SQLException {
    createTableAndView("delayed");
    migrateSource("ALTER TABLE delayed DROP amount");
    migrateSource("ALTER TABLE delayed ADD amount int DEFAULT 119");
    assertThat(node.query("TABLE delayed")).startsWith("55000");
  }

  @Test
  void viewSurvivesAnUndoneRenameAnUnreadColumnAndARebuild() throws SQLException {
    createTableAndView("kept");
    migrateSource("ALTER TABLE kept RENAME amount TO net");
    migrateSource(
        "ALTER TABLE kept RENAME net TO amount; ALTER TABLE kept DROP gross; ALTER TABLE kept ADD gross int");
    assertThat(node.query("TABLE kept")).isEqualTo("100");
    migrateSource("DROP TABLE kept; CREATE TABLE kept AS SELECT 101 AS amount, 119 AS gross");
    assertThat(node.query("TABLE kept")).isEqualTo("101");
  }

  @Test
  @ExpectedToFail(
      value = "a table that is created anew inherits the former names of its namesake",
      withExceptions = AssertionError.class)
  void viewSurvivesACopyUnderTheNameOfADroppedRenamedTable() throws SQLException {
    migrateSource("CREATE TABLE copied AS SELECT 100 AS amount");
    migrateSource("ALTER TABLE copied RENAME TO backup; CREATE TABLE copied AS TABLE backup");
    migrateSource("DROP TABLE backup");
    saveView("copied");
    migrateSource("CREATE TABLE backup AS TABLE copied");
    assertThat(node.query("TABLE copied")).isEqualTo("100");
  }

  @Test
  @ExpectedToFail(
      value = "a view identifies a renamed table by its current OID",
      withExceptions = AssertionError.class)
  void viewSurvivesARestoreOfARenamedTable() throws SQLException {
    migrateSource("CREATE TABLE restored AS SELECT 100 AS amount");
    migrateSource("ALTER TABLE restored RENAME TO archive; CREATE TABLE restored AS TABLE archive");
    saveView("restored");
    migrateSource("DROP TABLE archive; CREATE TABLE archive AS TABLE restored");
    assertThat(node.query("TABLE restored")).isEqualTo("100");
  }

  private static void createTableAndView(String table) throws SQLException {
    migrateSource("CREATE TABLE %s AS SELECT 119 AS gross, 100 AS amount".formatted(table));
    saveView(table);
    assertThat(node.query("TABLE " + table)).isEqualTo("100");
  }

  private static void saveView(String table) throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE OR REPLACE VIEW %1$s AS SELECT amount FROM a.%1$s".formatted(table));
    }
  }

  /** Returns once the node has imported the effect of {@code script}. */
  private static void migrateSource(String script) {
    String marker = "migration_" + migrationCount++;
    server.executeScript("a", "%s; CREATE TABLE %s (id int)".formatted(script, marker));
    node.awaitTable("a." + marker);
  }
}

package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Imports definitions that are hostile, locked or not convertible. Each test has its own tables.
 */
class SchemaImportTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String database :
        List.of(
            "a", "b", "ascii ENCODING SQL_ASCII LOCALE 'C'", "latin ENCODING LATIN1 LOCALE 'C'")) {
      server.executeScript("postgres", "CREATE DATABASE " + database + " TEMPLATE template0");
    }
    server.executeScript("b", "CREATE TABLE other AS SELECT generate_series(1, 3) AS id");
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b", "ascii", "latin"), "");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void clockViewHasOnlyItsOwnersPrivileges() {
    server.executeScript(
        "a",
        """
        CREATE ROLE app; CREATE TABLE salaries AS SELECT 900000 AS amount; GRANT SELECT ON salaries TO app;
        CREATE VIEW current_salaries AS SELECT amount FROM salaries WHERE now() IS NOT NULL;
        ALTER VIEW current_salaries OWNER TO app; CREATE VIEW outer_salaries AS TABLE current_salaries
        """);
    node.awaitTable("a.outer_salaries");
    assertThat(node.query("TABLE a.outer_salaries")).isEqualTo("900000");
    server.executeScript("a", "REVOKE SELECT ON salaries FROM app");
    assertThat(node.query("TABLE a.outer_salaries")).startsWith("42501");
    assertThat(node.query("TABLE a.current_salaries")).startsWith("42501");
  }

  @Test
  void fieldOfExtractInClockViewStaysText() {
    server.executeScript(
        "a",
        """
        CREATE TABLE secrets AS SELECT 900000 AS amount;
        CREATE VIEW injected AS SELECT (EXTRACT(
          'year FROM now()) * 0 + (SELECT amount FROM public.secrets) + 0 * EXTRACT(year' FROM now()))::int AS amount;
        CREATE VIEW epochs AS SELECT EXTRACT(epoch FROM now()) AS seconds
        """);
    node.awaitTable("a.epochs");
    assertThat(node.query("TABLE a.injected")).startsWith("22023");
    assertThat(node.query("SELECT seconds = EXTRACT(epoch FROM now()) FROM a.epochs"))
        .isEqualTo("t");
  }

  @Test
  void clockViewFollowsRenamedEnumLabel() {
    server.executeScript(
        "a",
        """
        CREATE TYPE phase AS ENUM ('open'); CREATE TABLE tasks AS SELECT 1 AS id, 'open'::phase AS phase;
        CREATE VIEW open_tasks AS SELECT id FROM tasks WHERE phase = ANY ('{open}') AND CURRENT_DATE IS NOT NULL
        """);
    node.awaitTable("a.open_tasks");
    server.executeScript(
        "a", "ALTER TYPE phase RENAME VALUE 'open' TO 'active'; ALTER TYPE phase ADD VALUE 'open'");
    assertThat(node.query("TABLE a.open_tasks")).isEqualTo("1");
  }

  @Test
  void textConstantsInViewsUseTheQuerysClock() {
    server.executeScript(
        "a",
        "CREATE VIEW text_clock AS SELECT 'now'::text::timestamp AS at, 'Tomorrow'::text::date AS day, 'now'::text AS word");
    node.awaitTable("a.text_clock");
    assertThat(node.query("SELECT at = LOCALTIMESTAMP, day - CURRENT_DATE, word FROM a.text_clock"))
        .isEqualTo("t|1|now");
  }

  @Test
  void policyWithItsOwnClockIsNotCombinedWithAnotherClock() {
    server.executeScript(
        "a",
        """
        CREATE TABLE offers AS SELECT 1 AS id, 'infinity'::timestamptz AS expires_at;
        ALTER TABLE offers ENABLE ROW LEVEL SECURITY; CREATE POLICY unexpired ON offers USING (expires_at > now())
        """);
    node.awaitTable("a.offers");
    assertThat(node.query("SELECT id FROM a.offers")).isEqualTo("1");
    assertThat(node.query("SELECT id FROM a.offers EXCEPT SELECT id FROM a.offers"))
        .startsWith("0A000");
  }

  @Test
  void lockedTableDoesNotStopTheImport() {
    server.executeScript(
        "a",
        """
        CREATE TABLE locked AS SELECT 1 AS id; CREATE VIEW locked_clock AS SELECT now() AS at FROM locked;
        CREATE FUNCTION count_locked() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM locked);
        CREATE VIEW locked_count AS SELECT count_locked()
        """);
    node.awaitTable("a.locked_clock");
    try (PostgresConnection migration = server.openConnection("a")) {
      migration.executeScript("BEGIN; LOCK locked");
      server.executeScript("a", "CREATE TABLE added AS SELECT 7 AS id");
      node.awaitTable("a.added");
    }
    assertThat(node.query("SELECT at = now() FROM a.locked_clock")).isEqualTo("t");
  }

  @Test
  void unconvertibleStatisticsDoNotStopTheImport() {
    server.executeScript(
        "ascii",
        """
        CREATE TABLE legacy AS SELECT E'Jos\\351' AS name FROM generate_series(1, 10); ANALYZE legacy;
        COMMENT ON TABLE legacy IS E'caf\\351'; CREATE TABLE clean AS SELECT 7 AS id
        """);
    node.awaitTable("ascii.clean");
    assertThat(node.query("SELECT id, (SELECT count(*) FROM ascii.legacy) FROM ascii.clean"))
        .isEqualTo("7|10");
  }
}

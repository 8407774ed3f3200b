package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A saved view either keeps its meaning after a source changes a type, or fails with 55000. */
class SavedViewTypesTest {
  private static final String UNAVAILABLE = "(?s)55000 .*replace the view.*";

  private static TestPostgres server;
  private static TestNode node;
  private static int nameCount;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
    }
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    changeSource("a", "CREATE TABLE orders AS SELECT 1 AS id, 2 AS fee");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void addedAttributeFailsOnlyViewsWithColumnsAfterTheType() throws SQLException {
    changeSource(
        "a",
        "CREATE TYPE toll AS (net int); CREATE TABLE tolls AS SELECT ROW(7)::toll AS t, 8 AS id");
    assertViewsAfterChange(
        "a",
        "ALTER TYPE toll ADD ATTRIBUTE tax bigint",
        Map.of(
            "SELECT (t).net FROM a.tolls", "7",
            "SELECT x FROM a.tolls, unnest(ARRAY[t]) r (x)", "7",
            "SELECT (t).net, n FROM a.tolls, unnest(ARRAY[5]) WITH ORDINALITY r (x, n)", "7\\|1",
            "SELECT coalesce(array_agg(t), '{}') FROM a.tolls", "\\{\"\\(7,\\)\"}",
            "SELECT n FROM a.tolls, unnest(ARRAY[t]) WITH ORDINALITY r (x, n)", UNAVAILABLE,
            "SELECT n FROM a.tolls, unnest(ARRAY[t], ARRAY[5::bigint]) r (x, n)", UNAVAILABLE,
            "SELECT n FROM a.tolls, coalesce(t) WITH ORDINALITY r (x, n)", UNAVAILABLE));
  }

  @Test
  void addedColumnFailsOnlyViewsWithColumnsAfterTheRow() throws SQLException {
    changeSource("a", "CREATE TABLE ships AS SELECT 7 AS id");
    assertViewsAfterChange(
        "a",
        "ALTER TABLE ships ADD draft bigint DEFAULT 9",
        Map.of(
            "SELECT s, n FROM a.ships s, unnest(ARRAY[5]) WITH ORDINALITY r (x, n)",
                "\\(7,9\\)\\|1",
            "SELECT x FROM a.ships s, unnest(ARRAY[s]) r (x)", "7",
            "SELECT n FROM a.ships s, unnest(ARRAY[s]) WITH ORDINALITY r (x, n)", UNAVAILABLE));
  }

  @Test
  void fieldNeverFollowsItsNameToAnotherAttribute() throws SQLException {
    changeSource(
        "a",
        "CREATE TYPE duty AS (net int, gross int, code int); CREATE TABLE duties AS SELECT (1, 2, 3)::duty AS d, ARRAY[(1, 2, 3)::duty] AS ds");
    assertViewsAfterChange(
        "a",
        "ALTER TYPE duty RENAME ATTRIBUTE net TO old_net; ALTER TYPE duty RENAME ATTRIBUTE gross TO net",
        Map.of(
            "SELECT (d).code FROM a.duties", "3",
            "SELECT (d).net FROM a.duties", UNAVAILABLE,
            "SELECT (ds[1]).net FROM a.duties", UNAVAILABLE,
            "SELECT net FROM a.duties, unnest(ds)", UNAVAILABLE));
  }

  @Test
  void changeOfASharedTypeFailsOnlyTheViewsOfThatSource() throws SQLException {
    for (String source : List.of("a", "b")) {
      changeSource(
          source,
          """
          CREATE TYPE kind AS ENUM ('p', 'q'); CREATE TYPE tally AS (net int, count bigint);
          CREATE TABLE berths AS SELECT 'q'::kind AS k, (1, 20)::tally AS t
          """);
    }
    assertViewsAfterChange(
        "b",
        """
        ALTER TYPE kind RENAME VALUE 'q' TO 'r'; ALTER TYPE kind ADD VALUE 'q';
        ALTER TYPE kind RENAME VALUE 'p' TO 'o'; ALTER TYPE tally DROP ATTRIBUTE count
        """,
        Map.of(
            "SELECT count(*) FROM a.berths WHERE k = 'q'", "1",
            "SELECT (t).count FROM a.berths", "20",
            "SELECT (t).net FROM b.berths", "1",
            "SELECT count(*) FROM b.berths WHERE k = 'q'", UNAVAILABLE,
            "SELECT (t).count FROM b.berths", UNAVAILABLE));
  }

  @Test
  void renamedLabelIsDetectedAlthoughTheMergedEnumStays() throws SQLException {
    changeSource("a", "CREATE TYPE size AS ENUM ('s', 'm', 'l'); CREATE TABLE boxes (s size)");
    changeSource(
        "b", "CREATE TYPE size AS ENUM ('m', 'l'); CREATE TABLE boxes AS SELECT 'm'::size AS s");
    assertViewsAfterChange(
        "b",
        "ALTER TYPE size RENAME VALUE 'm' TO 's'; ALTER TYPE size RENAME VALUE 'l' TO 'm'",
        Map.of("SELECT count(*) FROM b.boxes WHERE s = 'm'", UNAVAILABLE));
  }

  @Test
  void refusesToStoreAValueOfARowType() {
    assertThat(
            List.of(
                "CREATE VIEW refused AS SELECT '(1,2)'::a.orders",
                "CREATE VIEW refused AS SELECT ROW(id, 2)::a.orders FROM a.orders",
                "CREATE VIEW refused AS SELECT '{\"(1,2)\"}'::a.orders[]",
                "CREATE TEMP TABLE refused AS SELECT o FROM a.orders o",
                "CREATE TEMP TABLE refused AS SELECT array_agg(o) FROM a.orders o",
                "CREATE TEMP TABLE refused (fee int DEFAULT ('(1,2)'::a.orders).fee)"))
        .allSatisfy(
            sql -> assertThat(node.query(sql)).matches("(?s)0A000 .*a\\.orders, the row type.*"));
  }

  @Test
  void viewMayHaveWholeRowsNullsAndEmptyArraysOfARowType() throws SQLException {
    changeSource("a", "CREATE TABLE tugs AS SELECT 1 AS id");
    assertViewsAfterChange(
        "a",
        "ALTER TABLE tugs ADD fee int DEFAULT 2",
        Map.of(
            "SELECT CASE WHEN id = 1 THEN t END FROM a.tugs t", "\\(1,2\\)",
            "SELECT id FROM jsonb_populate_record(NULL::a.tugs, '{\"id\": 5}')", "5",
            "SELECT coalesce(array_agg(t), '{}') FROM a.tugs t", "\\{\"\\(1,2\\)\"}"));
  }

  /** Saves each query as a view, and matches its outcome after {@code ddl} with its pattern. */
  private static void assertViewsAfterChange(
      String source, String ddl, Map<String, String> patternsByQuery) throws SQLException {
    Map<String, String> viewNames = new LinkedHashMap<>();
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      for (String sql : patternsByQuery.keySet()) {
        viewNames.put(sql, "view_" + nameCount++);
        statement.execute("CREATE VIEW %s AS %s".formatted(viewNames.get(sql), sql));
      }
    }
    changeSource(source, ddl);
    assertThat(patternsByQuery.entrySet())
        .allSatisfy(expected ->
            assertThat(node.query("TABLE " + viewNames.get(expected.getKey())))
                .matches(expected.getValue()));
  }

  /** Returns once the node has imported the change. */
  private static void changeSource(String source, String ddl) {
    String marker = "marker_" + nameCount++;
    server.executeScript(source, "%s; CREATE TABLE %s ()".formatted(ddl, marker));
    node.awaitTable(source + "." + marker);
  }
}

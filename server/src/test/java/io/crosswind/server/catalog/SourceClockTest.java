package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.node.TestCluster;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Queries tables and views that read the clock of their source, which cannot be set. */
class SourceClockTest {
  private static final int PLAN_COUNT = 5;

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    for (String table : List.of("ticks", "other_ticks")) {
      server.executeScript(
          "a",
          """
          CREATE TABLE %1$s AS SELECT generate_series(0, 999) AS id;
          ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY;
          CREATE POLICY current_tick ON %1$s USING (id = extract(microsecond FROM now())::int %% 1000)
          """
              .formatted(table));
    }
    server.executeScript(
        "a",
        """
        CREATE TABLE words AS SELECT 'now' AS word, '2020-01-02' AS day, ARRAY['now'] AS list;
        CREATE VIEW barrier_words WITH (security_barrier) AS SELECT *, now() AS at FROM words;
        CREATE VIEW subquery_word AS SELECT word::timestamptz AS at FROM (SELECT 'now' AS word) w;
        CREATE VIEW function_word AS SELECT substr('1now', 2)::timestamptz AS at;
        CREATE VIEW json_word AS SELECT ('{"at": "now"}'::jsonb ->> 'at')::timestamptz AS at;
        CREATE VIEW inner_word AS SELECT 'now' AS word;
        CREATE VIEW outer_word AS SELECT word::timestamptz AS at FROM inner_word;
        CREATE VIEW direct_word AS SELECT 'now'::text::timestamptz AS at, day::date FROM words;
        CREATE VIEW known_days AS SELECT nullif(day, 'unknown')::date AS day, now() AS at FROM words;
        CREATE VIEW labels AS SELECT 'today' AS label, now() AS at
        """);
    node = new TestNode(directory.resolve("node"), server, List.of("a"), "");
    node.awaitTable("a.labels");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void policiesOfTwoTablesAtOneSourceSeeOneClock() throws SQLException {
    // Two clocks select the same row in one of 1,000 queries.
    String sql = "SELECT x.id - y.id FROM a.ticks x, a.other_ticks y";
    try (Connection connection = node.connect("options=-c%20crosswind.disabled_rewrites%3Dall")) {
      for (int seed = 0; seed < PLAN_COUNT; seed++) {
        assertThat(TestCluster.queryRows(connection, sql)).containsExactly("0");
        assertThat(node.query(sql, seed)).isEqualTo("0");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"subquery_word", "function_word", "json_word", "outer_word"})
  void viewThatMayCastAWordHasTheClockOfItsSource(String view) {
    assertThat(node.query("SELECT at = now() FROM a." + view)).isEqualTo("t");
    assertThat(node.query("SELECT x.at = y.at FROM a.%1$s x, a.%1$s y".formatted(view)))
        .isEqualTo("t");
  }

  @Test
  void twoScansOfOneTableSeeOneClock() throws SQLException {
    String sql = "SELECT x.id - y.id FROM a.ticks x, a.ticks y";
    try (Connection connection = node.connect("options=-c%20crosswind.disabled_rewrites%3Dall")) {
      for (int seed = 0; seed < PLAN_COUNT; seed++) {
        assertThat(TestCluster.queryRows(connection, sql)).containsExactly("0");
        assertThat(node.query(sql, seed)).isEqualTo("0");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct_word", "known_days", "labels"})
  void otherViewHasTheClockOfTheQuery(String view) {
    assertThat(
            node.query(
                "SELECT x.at = y.at AND y.at = now() FROM a.%1$s x, a.%1$s y".formatted(view)))
        .isEqualTo("t");
  }

  @Test
  void storedWordInAnArrayHasTheTimeOfTheQuery() {
    assertThat(node.query("SELECT now() = ANY (list::timestamptz[]) FROM a.words")).isEqualTo("t");
  }

  @Test
  void storedWordIsAnErrorBesideASourceClock() {
    assertThat(node.query("SELECT day::date FROM a.barrier_words")).isEqualTo("2020-01-02");
    for (String cast : List.of("word::timestamptz", "word::time", "list::date[]")) {
      assertThat(node.query("SELECT %s FROM a.barrier_words".formatted(cast)))
          .matches("(?s)22\\w{3} .*a stored word for a relative time.*");
    }
  }
}

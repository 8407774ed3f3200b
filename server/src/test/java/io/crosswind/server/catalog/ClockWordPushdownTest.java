package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockWordPushdownTest {
  @Test
  void comparisonWithAWordRunsAtTheSource(@TempDir Path directory) throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      server.executeScript("postgres", "CREATE DATABASE a");
      server.executeScript("a", "CREATE TABLE events AS SELECT current_date AS day, 'now' AS word");
      try (var node = new TestNode(directory.resolve("node"), server, List.of("a"), "")) {
        node.awaitTable("a.events");
        assertThat(List.of("now", "today", "yesterday", "yesterday 12:00"))
            .allSatisfy(word ->
                assertThat(
                        node.query(
                            "EXPLAIN SELECT day FROM a.events WHERE day = '%s'::text::date"
                                .formatted(word)))
                    .containsPattern("\"events\" \"t1\" WHERE .*\"day\" ="));
        assertThat(node.query("EXPLAIN SELECT day FROM a.events WHERE day = word::date"))
            .containsPattern("\"events\" \"t1\" WHERE .*\"word\"");
        String sql =
            "SELECT count(*) FROM a.events WHERE day - 2 < (SELECT word FROM a.events)::date";
        assertThat(node.query(sql)).isEqualTo("1");
        assertThat(node.query("EXPLAIN " + sql))
            .as("the replacement is in a subquery, which the source evaluates once")
            .containsPattern("WHERE .*\\(SELECT \\(*pg_catalog.textcat");
      }
    }
  }
}

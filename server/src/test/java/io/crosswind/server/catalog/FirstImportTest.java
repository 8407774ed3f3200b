package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries a node whose first source has never been reached, and again once it has. */
class FirstImportTest {
  private static final Map<String, String> DEPENDENT_ANSWERS =
      Map.of(
          "SELECT name < 'b' FROM eu.rates", "f",
          "SELECT (amount / 1000)::float8 FROM rates", "1.5",
          "SELECT (total / 1000)::float8 FROM (SELECT sum(amount) AS total FROM rates) AS sums",
              "1.5",
          "SELECT sqrt(amount) FROM rates", "38.729833462074169",
          "SELECT factor::text FROM rates", "0.10000000149011612",
          "SELECT array_agg(factor) FROM rates", "{0.10000000149011612}",
          "SELECT sum(factor)::float8 FROM rates, generate_series(1, 3)", "0.30000000447034836",
          "SELECT round(amount) / 7 FROM rates", "214.2857142857142857",
          "SELECT factor FROM rates", "0.10000000149011612");

  @Test
  void refusesOnlyTheQueriesWhoseAnswerTheMissingSourceCanChange(@TempDir Path directory)
      throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      String table =
          "CREATE TABLE rates AS SELECT 'Zebra' AS name, 1500::%s AS amount, 0.1::real::%s AS factor";
      server.executeScript(
          "postgres",
          "CREATE DATABASE us TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
      server.executeScript("us", table.formatted("numeric", "float8"));
      server.executeScript("postgres", "ALTER DATABASE us ALLOW_CONNECTIONS false");
      server.executeScript("postgres", "CREATE DATABASE eu TEMPLATE template0 LOCALE 'C'");
      server.executeScript("eu", table.formatted("int", "real"));

      try (var node =
          new TestNode(
              directory.resolve("node"),
              server,
              List.of("us", "eu"),
              "tables: [{name: rates, copies: [{source: us}, {source: eu}]}]\n")) {
        node.awaitTable("eu.rates");
        DEPENDENT_ANSWERS
            .keySet()
            .forEach(sql ->
                assertThat(node.query(sql)).as(sql).startsWith("57P03").contains("source \"us\""));
        assertThat(
                node.query(
                    "SELECT name, sum(amount + 1), count(*) / 2 FROM rates WHERE name = 'Zebra' GROUP BY 1"))
            .isEqualTo("Zebra|1501|0");
        assertThat(node.query("SELECT max(factor)::float8 FROM rates"))
            .isEqualTo("0.10000000149011612");
        assertThat(node.query("SELECT amount / 1000, factor FROM eu.rates")).isEqualTo("1|0.1");

        server.executeScript("postgres", "ALTER DATABASE us ALLOW_CONNECTIONS true");
        TestPostgres.waitUntil(() -> node.query("SELECT count(*) FROM us.rates").equals("1"));
        DEPENDENT_ANSWERS.forEach(
            (sql, expected) -> assertThat(node.query(sql)).as(sql).isEqualTo(expected));
      }
    }
  }

  @Test
  void addedSourcesDoNotReopenTheLocaleUntilTheyAreReached(@TempDir Path directory)
      throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      server.executeScript("postgres", "CREATE DATABASE b");
      server.executeScript("b", "CREATE TABLE customers AS SELECT 'Ana' AS name");

      // The databases a and c do not exist. Both nodes have the same data directory.
      for (List<String> sources : List.of(List.of("b"), List.of("a", "b", "c"))) {
        try (var node = new TestNode(directory.resolve("node"), server, sources, "")) {
          TestPostgres.waitUntil(() -> node.query("TABLE b.customers").equals("Ana"));
          assertThat(node.query("SELECT name FROM b.customers ORDER BY name")).isEqualTo("Ana");
        }
      }
    }
  }
}

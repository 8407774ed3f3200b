package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests what a client receives after a stage has failed. */
class StageErrorTest {
  private static final int CONNECTION_COUNT = 12;
  private static final int QUERY_COUNT_PER_CONNECTION = 150;

  @Test
  void rowOutsideItsPartitionIsNotRetried(@TempDir Path directory) throws IOException {
    Path sourceDirectory = TestNode.openDirectory(directory).resolve("source");
    try (var server = new TestPostgres(sourceDirectory)) {
      server.executeScript("postgres", "CREATE DATABASE a");
      server.executeScript(
          "a",
          "ALTER DATABASE a SET log_min_messages = error; CREATE TABLE sales AS SELECT 2 AS branch");
      String table =
          "tables: [{name: sales, trust_values: true, partition_column: branch, partitions: [{source: a, values: [1]}]}]\n";
      try (var node = new TestNode(directory.resolve("node"), server, List.of("a"), table)) {
        node.awaitTable("a.sales");

        assertThat(node.query("TABLE sales")).startsWith("23514");
        assertThat(Files.readAllLines(sourceDirectory.resolve("postgres.log")))
            .filteredOn(line -> line.contains("ERROR") && line.contains("crosswind guard"))
            .hasSize(1);
      }
    }
  }

  @Test
  void syntaxErrorInTheValueOfAnExcludedRowIsRetried(@TempDir Path directory) throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      server.executeScript("postgres", "CREATE DATABASE a");
      server.executeScript(
          "a",
          """
          CREATE TABLE searches AS
            SELECT id, CASE WHEN id = 1 THEN 'a' ELSE 'a b' END AS query FROM generate_series(1, 30) id;
          CREATE DOMAIN positive AS int CHECK (VALUE > 0);
          CREATE TABLE items AS SELECT id, 65 * (id = 1)::int AS code, 1::positive AS quantity,
            CASE WHEN id = 1 THEN 'english' ELSE 'none' END AS language FROM generate_series(1, 30) id;
          CREATE TABLE clicks AS SELECT 1 AS id FROM generate_series(1, 5000)
          """);
      try (var node = new TestNode(directory.resolve("node"), server, List.of("a"), "")) {
        node.awaitTable("a.clicks");
        assertThat(
                node.query(
                    "SELECT count(*) FROM a.searches JOIN a.clicks USING (id) WHERE numnode(query::tsquery) = 1"))
            .isEqualTo("5000");
        assertThat(
                List.of(
                    "chr(code) = 'A'",
                    "code::positive = 65",
                    "length(to_tsvector(language::regconfig, 'cats')) = 1",
                    "length(to_tsvector(replace(language, 'o', ' ')::regconfig, 'cats')) = 1"))
            .allSatisfy(condition ->
                assertThat(
                        node.query(
                            "SELECT count(*) FROM a.items JOIN a.clicks USING (id) WHERE "
                                + condition))
                    .isEqualTo("5000"));
      }
    }
  }

  /** A failed execution closes its spools while the client's thread may be reading them. */
  @Test
  void clientReceivesTheErrorOfTheFailedStage(@TempDir Path directory) throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      server.executeScript("postgres", "CREATE DATABASE a");
      server.executeScript("a", "CREATE TABLE divisors AS SELECT 0 AS value");
      try (var node =
          new TestNode(
              directory.resolve("node"),
              server,
              List.of("a"),
              "limits: {max_queue_ms: 600000}\n")) {
        node.awaitTable("a.divisors");
        List<CompletableFuture<Set<String>>> clients =
            Stream.generate(() ->
                    CompletableFuture.supplyAsync(
                        () -> collectSqlStates(node), Thread::startVirtualThread))
                .limit(CONNECTION_COUNT)
                .toList();
        // Class 53 is a refusal before the query starts, which a loaded machine may cause.
        assertThat(clients)
            .flatMap(CompletableFuture::join)
            .contains("22012")
            .allMatch(state -> state.matches("22012|53..."));
      }
    }
  }

  private static Set<String> collectSqlStates(TestNode node) {
    Set<String> sqlStates = new HashSet<>();
    try (Connection connection = node.connect("preferQueryMode=simple");
        var statement = connection.createStatement()) {
      for (int index = 0; index < QUERY_COUNT_PER_CONNECTION; index++) {
        try {
          statement.execute("SELECT 1 / value FROM a.divisors");
          sqlStates.add("00000");
        } catch (SQLException failure) {
          sqlStates.add(failure.getSQLState());
        }
      }
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
    return sqlStates;
  }
}

package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries of a table whose partition at the source {@code us} is not in the catalog. */
class PlaceholderPartitionTest {
  private static final List<String> SOURCES = List.of("eu", "us");
  private static final String TABLE_ENTRIES =
      "tables: [{name: parcels, partition_column: region, partitions: [{source: eu, values: [eu]}, {source: us, values: [us]}]}]\n";
  private static final String LOOKUP_SQL = "SELECT count(*) FROM parcels WHERE region = 'eu'";

  @TempDir Path directory;
  private TestPostgres server;

  @BeforeEach
  void startServer() {
    server =
        new TestPostgres(
            TestNode.openDirectory(directory).resolve("source"),
            PostgresInstallation.findBinaryDirectory(),
            Map.of(
                "logging_collector",
                "on",
                "log_filename",
                "source.log",
                "log_min_messages",
                "warning"));
    for (String source : SOURCES) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(
          source,
          "CREATE TABLE parcels (region text NOT NULL CHECK (region = '%1$s')); INSERT INTO parcels VALUES ('%1$s')"
              .formatted(source));
    }
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void acknowledgedQueryIsRetriedUntilTheFirstImport() throws Exception {
    restrictRoleToParcels();
    // An import reads pg_description, and a query's statement does not.
    server.executeScript("us", "REVOKE SELECT ON pg_description FROM PUBLIC");
    try (TestNode node = startNode()) {
      TestPostgres.waitUntil(
          () -> node.query("EXPLAIN TABLE parcels").contains(TableVersion.PLACEHOLDER_SCHEMA));
      var report = new FutureTask<JsonNode>(() -> node.submitQuery("TABLE parcels"));
      Thread.startVirtualThread(report);
      TestPostgres.waitUntil(() -> report.isDone() || hasLoggedPlaceholderError());
      server.executeScript("us", "GRANT SELECT ON pg_description TO PUBLIC");

      assertThat(report.get().path("state").asText()).as("%s", report.get()).isEqualTo("succeeded");
      assertThat(report.get().path("row_count").asInt()).isEqualTo(2);
      TestPostgres.waitUntil(this::hasLoggedPlaceholderError);
    }
  }

  @Test
  void unreadableTableIsNotSkipped() throws IOException {
    restrictRoleToParcels();
    server.executeScript(
        "us", "CREATE TABLE marker AS SELECT 1 AS id; GRANT SELECT ON marker TO reader");
    try (TestNode node = startNode()) {
      TestPostgres.waitUntil(() -> node.query("SELECT count(*) FROM parcels").equals("2"));
      server.executeScript("us", "DROP TABLE parcels");
      assertThat(node.query(LOOKUP_SQL)).isEqualTo("1");

      server.executeScript("us", "CREATE TABLE parcels AS SELECT 'eu' AS region");
      for (String sql : List.of(LOOKUP_SQL, LOOKUP_SQL.replace("parcels", "parcels, us.marker"))) {
        assertThat(node.query(sql)).as(sql).matches("(?s)42P01 .*source \"us\".*parcels.*");
      }

      server.executeScript("us", "DROP TABLE parcels");
      assertThat(node.query(LOOKUP_SQL)).isEqualTo("1");
    }
  }

  @Test
  void tableInSeveralSchemasIsNotSkipped() throws IOException {
    server.executeScript(
        "us",
        """
        DROP TABLE parcels; CREATE SCHEMA live; CREATE SCHEMA archive;
        CREATE TABLE live.parcels AS SELECT 'eu' AS region; CREATE TABLE archive.parcels AS TABLE live.parcels
        """);
    try (TestNode node = startNode()) {
      node.awaitTable("eu.parcels");
      TestPostgres.waitUntil(() -> node.query("TABLE us.\"live.parcels\"").equals("eu"));
      assertThat(node.query(LOOKUP_SQL)).matches("(?s)42P01 .*source \"us\".*parcels.*");
    }
  }

  private void restrictRoleToParcels() {
    server.executeScript("postgres", "REVOKE pg_read_all_data FROM reader");
    SOURCES.forEach(source -> server.executeScript(source, "GRANT SELECT ON parcels TO reader"));
  }

  private TestNode startNode() throws IOException {
    return new TestNode(directory.resolve("node"), server, SOURCES, TABLE_ENTRIES);
  }

  private boolean hasLoggedPlaceholderError() {
    return server.queryLong(
            "SELECT strpos(pg_read_file('log/source.log'), '%s')"
                .formatted(TableVersion.PLACEHOLDER_SCHEMA))
        > 0;
  }
}

package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Alters a skipped partition after a query has started, and before its snapshot of that source. */
class SnapshotProofTest {
  private static final String SLEEPING_BACKENDS_SQL =
      " FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'delayed'";

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE eu");
    server.executeScript("postgres", "CREATE DATABASE us");
    node =
        new TestNode(
            directory.resolve("node"),
            server,
            List.of("eu", "us"),
            "limits: {query_timeout_ms: 90000}\n");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void partitionIsNotSkippedByAConstraintThatTheSnapshotLacks() throws IOException {
    assertThat(
            runQueryDuringMigration(
                "orders",
                "ALTER TABLE orders DROP CONSTRAINT own; INSERT INTO orders VALUES ('us'); COMMIT"))
        .startsWith("23514");
  }

  @Test
  void lockedPartitionIsSkippedAfterUnrelatedDdl() throws IOException {
    assertThat(
            runQueryDuringMigration(
                "bills", "ALTER TABLE bills ADD note text; COMMIT; BEGIN; LOCK bills"))
        .isEqualTo("0|1");
  }

  /**
   * Returns the row counts of region {@code us} in {@code table}, and of a table at {@code eu} that
   * gains a row in the transaction that {@code migrationSql} commits.
   */
  private static String runQueryDuringMigration(String table, String migrationSql)
      throws IOException {
    for (String source : List.of("eu", "us")) {
      server.executeScript(
          source,
          "CREATE TABLE %s (region text NOT NULL CONSTRAINT own CHECK (region = '%s'))"
              .formatted(table, source));
    }
    server.executeScript(
        "eu",
        """
        CREATE TABLE %1$s_log (id int);
        CREATE VIEW %1$s_delayed AS SELECT row_count
          FROM (SELECT count(*) AS row_count FROM %1$s_log) AS counted, pg_sleep(600 * (1 - row_count))
        """
            .formatted(table));
    node.awaitTable("eu.%s_delayed".formatted(table));
    node.configure(
        table,
        "tables: [{name: %s, partition_column: region, partitions: [{source: eu, values: [eu]}, {source: us, values: [us]}]}]\n"
            .formatted(table));
    String lookupSql = "SELECT count(*) FROM %s WHERE region = 'us'".formatted(table);
    TestPostgres.waitUntil(
        () -> node.query("EXPLAIN " + lookupSql).matches("(?s)(?!.*server eu).*server us.*"));
    CompletableFuture<String> answer =
        CompletableFuture.supplyAsync(
            () ->
                node.query("SELECT (%s), row_count FROM eu.%s_delayed".formatted(lookupSql, table)),
            Thread::startVirtualThread);
    try (PostgresConnection migration = server.openConnection("eu")) {
      TestPostgres.waitUntil(() ->
          migration.execute("SELECT count(*)" + SLEEPING_BACKENDS_SQL).getFirstRow().getLong(0)
              > 0);
      // This query's confirmation ends after that of the running query.
      assertThat(node.query(lookupSql)).isEqualTo("0");
      migration.executeScript(
          "BEGIN; INSERT INTO %s_log VALUES (1); %s".formatted(table, migrationSql));
      server.executeScript("eu", "SELECT pg_terminate_backend(pid)" + SLEEPING_BACKENDS_SQL);
      return answer.join();
    }
  }
}

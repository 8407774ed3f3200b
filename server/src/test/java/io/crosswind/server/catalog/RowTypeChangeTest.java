package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a relation's columns before a node builds its whole row. Either definition may apply. */
class RowTypeChangeTest {
  private static final String ORIGINAL_ROW = "{\"id\": 1, \"quantity\": 20}";

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("postgres", "CREATE DATABASE b");
    server.executeScript(
        "a",
        "CREATE TABLE stock AS SELECT 1 AS id, 20 AS quantity; CREATE TABLE items AS TABLE stock");
    server.executeScript(
        "b",
        "CREATE VIEW blocking AS SELECT count(*) AS lock_count FROM pg_advisory_xact_lock_shared(1)");
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.items");
    node.awaitTable("b.blocking");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void valuesOfAnAlteredTableKeepTheirNames() {
    String row =
        queryDuringChange(
            "a.items",
            () -> {
              server.executeScript("a", "ALTER TABLE items DROP id, ADD price int");
              TestPostgres.waitUntil(
                  () -> node.query("SELECT count(price) FROM a.items").equals("0"));
            });
    assertThat(row).isIn(ORIGINAL_ROW, "{\"price\": null, \"quantity\": 20}");
  }

  @Test
  void valuesOfARecreatedViewKeepTheirNames() {
    node.query("CREATE VIEW saved AS SELECT id, quantity FROM a.stock");
    String row =
        queryDuringChange(
            "saved",
            () -> {
              node.query("DROP VIEW saved");
              node.query("CREATE VIEW saved AS SELECT quantity, id FROM a.stock");
              TestPostgres.waitUntil(
                  () -> node.query("SELECT pg_typeof(r), r FROM saved r").equals("saved|(20,1)"));
            });
    assertThat(row).isEqualTo(ORIGINAL_ROW);
  }

  private static String queryDuringChange(String relation, Runnable change) {
    CompletableFuture<String> row;
    try (var lockHolder = server.openConnection("b")) {
      lockHolder.executeScript("SELECT pg_advisory_lock(1)");
      String sql =
          "SELECT jsonb_agg(r) FILTER (WHERE quantity > lock_count) -> 0 FROM %s r, b.blocking"
              .formatted(relation);
      row = CompletableFuture.supplyAsync(() -> node.query(sql), Thread::startVirtualThread);
      TestPostgres.waitUntil(() ->
          server.queryLong(
                  "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
              > 0);
      // This scan follows the query's own at that source.
      assertThat(node.query("TABLE a.stock")).isEqualTo("1|20");
      change.run();
    }
    return row.join();
  }
}

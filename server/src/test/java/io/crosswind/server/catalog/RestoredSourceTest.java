package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source moves to a new server by a dump, which creates its tables in another order. */
@Tag("slow")
class RestoredSourceTest {
  private static final String TABLES_SQL =
      "CREATE TABLE %1$s AS SELECT '%1$s'::text AS origin; CREATE TABLE %2$s AS SELECT '%2$s'::text AS origin";

  @Test
  void viewSurvivesARestoreThatExchangesTheOidsOfEqualTables(@TempDir Path directory)
      throws IOException, SQLException {
    TestNode.openDirectory(directory);
    try (var oldServer = new TestPostgres(directory.resolve("old"));
        var newServer = new TestPostgres(directory.resolve("new"))) {
      for (TestPostgres server : List.of(oldServer, newServer)) {
        server.executeScript("postgres", "CREATE DATABASE a");
      }
      oldServer.executeScript("a", TABLES_SQL.formatted("orders", "archive"));
      newServer.executeScript("a", TABLES_SQL.formatted("archive", "orders"));
      newServer.executeScript("a", "CREATE TABLE restored AS SELECT 1");
      try (var node = new TestNode(directory.resolve("node"), oldServer, List.of("a"), "")) {
        node.awaitTable("a.orders");
        try (Connection connection = node.connect("");
            var statement = connection.createStatement()) {
          statement.execute("CREATE VIEW saved AS TABLE a.orders");
        }
      }

      try (var node = new TestNode(directory.resolve("node"), newServer, List.of("a"), "")) {
        node.awaitTable("a.restored");
        assertThat(node.query("TABLE saved")).isEqualTo("orders");
      }
    }
  }
}

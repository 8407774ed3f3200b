package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests system column names, user-defined casts and a source that was never reached. */
class OpenCatalogBugsTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript(
        "postgres",
        "CREATE DATABASE closed TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en-US' ALLOW_CONNECTIONS false");
    server.executeScript("postgres", "CREATE DATABASE a TEMPLATE template0 LOCALE 'C'");
    server.executeScript(
        "a",
        """
        CREATE VIEW extents AS SELECT 1 AS xmin, 2 AS xmax;
        CREATE TYPE priority AS ENUM ('lo');
        CREATE FUNCTION format_priority(priority) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'Low';
        CREATE CAST (priority AS text) WITH FUNCTION format_priority;
        CREATE TABLE tickets AS SELECT 1 AS id, 'lo'::priority AS priority, 'Zebra' AS name
        """);
    node = new TestNode(directory.resolve("node"), server, List.of("closed", "a"), "");
    TestPostgres.waitUntil(() -> node.query("SELECT id FROM a.tickets").equals("1"));
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void viewMayHaveAColumnNamedLikeASystemColumn() {
    assertThat(node.query("TABLE a.extents")).isEqualTo("1|2");
  }

  @Test
  void userDefinedCastWorksInsideAnExpressionOfANode() {
    assertThat(node.query("SELECT priority::text || to_char(id, 'FM9') FROM a.tickets"))
        .isEqualTo("Low1");
  }

  @Test
  void defaultLocaleIsThatOfTheFirstSourceEvenWhileItIsDown() {
    assertThat(node.query("SELECT name < 'b' FROM a.tickets")).isNotEqualTo("t");
  }
}

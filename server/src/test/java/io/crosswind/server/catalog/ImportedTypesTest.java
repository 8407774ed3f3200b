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

/** Uses the types of the sources {@code a} and {@code b} outside their tables. */
class ImportedTypesTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(source, "CREATE TABLE days AS SELECT 1 AS day");
    }
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.days");
    node.awaitTable("b.days");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void enumFunctionsSeeEachCommittedLabel() throws SQLException {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source, "CREATE TYPE state AS ENUM ('new'); CREATE TABLE bills (state state)");
      node.awaitTable(source + ".bills");
    }
    try (Connection connection = node.connect("");
        var first = connection.prepareStatement("SELECT enum_first(NULL::state)::text")) {
      for (int index = 2; index <= 4; index++) {
        server.executeScript("a", "ALTER TYPE state ADD VALUE 'last%d'".formatted(index));
        assertThat(node.query("SELECT count(*) FROM a.days, unnest(enum_range(NULL::state))"))
            .isEqualTo(Integer.toString(index));
      }

      // Source b has only a part of the merged labels until this statement.
      server.executeScript(
          "b",
          "ALTER TYPE state ADD VALUE 'last2'; ALTER TYPE state ADD VALUE 'last3'; ALTER TYPE state ADD VALUE 'last4'; ALTER TYPE state ADD VALUE 'last5'");
      assertThat(node.query("SELECT enum_last(NULL::state)")).isEqualTo("last5");

      assertThat(TestCluster.readRows(first.executeQuery())).containsExactly("new");
      server.executeScript("b", "ALTER TYPE state ADD VALUE 'draft' BEFORE 'new'");
      assertThat(TestCluster.readRows(first.executeQuery())).containsExactly("draft");
    }
  }

  @Test
  void savedViewKeepsItsNameWhenASourceCreatesATypeOfThatName() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW status AS TABLE a.days");
      statement.execute("CREATE VIEW address AS TABLE status");
    }
    server.executeScript(
        "b",
        """
        CREATE TYPE status AS ENUM ('new'); CREATE TYPE address AS (city text);
        CREATE TABLE events AS SELECT 'new'::status AS status, ROW('Oslo')::address AS address
        """);

    assertThat(
            node.query(
                "SELECT pg_typeof(status), (address).city FROM b.events WHERE status = 'new'"))
        .isEqualTo("\"status#2\"|Oslo");
    assertThat(node.query("SELECT * FROM status, address")).isEqualTo("1|1");
  }

  @Test
  void domainFollowsAChangeOfItsCompositeType() {
    server.executeScript(
        "a",
        """
        CREATE TYPE coordinates AS (x int, y int); CREATE DOMAIN location AS coordinates;
        CREATE TABLE trips AS SELECT '(1,2)'::location AS origin
        """);
    node.awaitTable("a.trips");
    String sql =
        "SELECT to_json(origin) FROM a.trips, b.days WHERE random() < 2 ORDER BY origin, day";
    String oidSql = "SELECT 'location'::regtype::oid";
    assertThat(node.query(sql)).isEqualTo("{\"x\":1,\"y\":2}");
    String earlierOid = node.query(oidSql);

    server.executeScript("a", "ALTER TYPE coordinates ADD ATTRIBUTE z int");
    assertThat(node.query(sql)).isEqualTo("{\"x\":1,\"y\":2,\"z\":null}");
    assertThat(node.query(oidSql)).isNotEqualTo(earlierOid);
  }
}

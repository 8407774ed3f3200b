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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A partition's errors do not depend on the rows that a barrier hides. Row 3 belongs to {@code
 * bob}, and is outside its partition.
 */
@SuppressWarnings("NullAway.Init")
class HiddenRowErrorTest {
  private static final int PLAN_COUNT = 2;

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    String table = "CREATE TABLE sales (id int PRIMARY KEY, branch int, owner text, note text);";
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("postgres", "CREATE DATABASE b");
    server.executeScript(
        "a",
        table
            + "INSERT INTO sales VALUES (1, 1, 'ana'), (3, 2, 'bob'); CREATE TABLE notes (LIKE sales); INSERT INTO notes TABLE sales");
    server.executeScript(
        "b",
        table
            + """
            INSERT INTO sales VALUES (2, 2, 'ana'), (4, 2, 'bob'); CREATE TABLE notes (LIKE sales);
            CREATE TABLE logins (login) AS VALUES ('ana'), ('bob')
            """);
    node =
        new TestNode(
            directory.resolve("node"),
            server,
            List.of("a", "b"),
            """
            limits: {max_queue_ms: 600000}
            tables:
              - {name: sales, trust_values: true, partition_column: branch, partitions: [{source: a, values: [1]}, {source: b, values: [2]}]}
              - {name: rates, source: a, table: sales, columns: {rate: "1 / (3 - id)"}}
              - {name: notes, partitions: [{source: a}, {source: b}]}
            """);
    List.of("sales", "rates", "notes", "b.logins").forEach(node::awaitTable);
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM sales WHERE lower(upper(lower(upper(lower(owner))))) = 'LOGIN'",
        "SELECT * FROM sales WHERE owner IN (SELECT login FROM b.logins WHERE login = 'LOGIN')",
        "SELECT * FROM (SELECT DISTINCT * FROM sales UNION ALL SELECT 0, 0, '', '') s JOIN b.logins ON login = owner AND login = 'LOGIN'",
        "SELECT * FROM (SELECT *, max(owner) OVER (PARTITION BY id) AS login FROM sales) s WHERE login = 'LOGIN'"
      })
  void guardFailsOnlyForAVisibleRow(String view) {
    for (int seed = 0; seed < PLAN_COUNT; seed++) {
      for (String[] query :
          List.of(
              new String[] {"SELECT id FROM ROWS WHERE id = 3", ""},
              new String[] {"SELECT id FROM ROWS ORDER BY id DESC", "2; 1"},
              new String[] {"SELECT id FROM ROWS WHERE id < 4 ORDER BY id DESC LIMIT 2", "2; 1"},
              new String[] {"SELECT branch, count(*) FROM ROWS GROUP BY 1 ORDER BY 1", "1|1; 2|1"},
              new String[] {"SELECT (SELECT sum(id) FROM ROWS)", "3"},
              new String[] {"SELECT count(*) FROM ROWS JOIN sales t USING (id)", "2"})) {
        String sql = query[0].replace("ROWS", "(" + view + " OFFSET 0) v");
        assertThat(node.query(sql.replace("LOGIN", "ana"), seed)).as(sql).isEqualTo(query[1]);
        assertThat(node.query(sql.replace("LOGIN", "bob"), seed))
            .as(sql)
            .matches("(?s)23514 .*source \"a\": table \"sales\" has a row whose \"branch\".*");
      }
    }
  }

  @Test
  void guardIgnoresTheRowsOfASubqueryOrCommonTableInsideABarrier() {
    for (String view :
        List.of(
            "SELECT * FROM sales s WHERE EXISTS (SELECT FROM sales t WHERE t.id = s.id AND t.owner = 'ana')",
            "WITH w AS MATERIALIZED (TABLE sales) SELECT w.* FROM w JOIN w x USING (id) WHERE x.owner = 'ana'",
            "WITH w AS (SELECT DISTINCT * FROM sales) SELECT w.* FROM w JOIN w x USING (id) WHERE x.owner = 'ana'")) {
      // As in a granted view, the WITH clause is below the OFFSET.
      String sql =
          "SELECT id FROM (SELECT * FROM (%s) barrier OFFSET 0) v WHERE id = 3".formatted(view);
      for (int seed = 0; seed < 3 * PLAN_COUNT; seed++) {
        assertThat(node.query(sql, seed)).as(sql).isEmpty();
      }
    }
  }

  @Test
  void groupingAndJoinDoNotTrustThePartitionsValues() {
    String rows = "(SELECT * FROM sales OFFSET 0)";
    assertThat(
            node.query(
                "SELECT max(n) FROM (SELECT branch, count(*) AS n FROM %s s GROUP BY 1) g"
                    .formatted(rows)))
        .isEqualTo("3");
    assertThat(
            node.query(
                "SELECT id FROM %1$s s WHERE id = 2 AND EXISTS (SELECT FROM %1$s t WHERE t.branch = s.branch AND t.id = 3)"
                    .formatted(rows)))
        .matches("(?s)2|23514 .*");
  }

  @Test
  void guardOutsideTheBarrierStillFails() {
    assertThat(
            node.query(
                "SELECT id FROM (SELECT * FROM sales WHERE owner = 'ana' OFFSET 0) v UNION ALL SELECT id FROM sales"))
        .startsWith("23514");
  }

  @Test
  void sourceStillAggregatesTheVisibleRows() {
    assertThat(
            node.query(
                "EXPLAIN SELECT owner, sum(id) FROM (SELECT * FROM sales WHERE owner = 'ana' OFFSET 0) v GROUP BY 1"))
        .containsPattern("sum\\(.*max\\(.*\"guard#\".*GROUP BY");
  }

  @Test
  @ExpectedToFail(
      value = "the source evaluates the mapped expression before a node filters",
      withExceptions = AssertionError.class)
  void mappedExpressionDoesNotFailForAHiddenRow() {
    assertThat(
            node.query(
                "SELECT rate FROM (SELECT * FROM rates WHERE owner || id > (SELECT login FROM b.logins WHERE login = 'bob' AND id < 3) OFFSET 0) v WHERE id = 3"))
        .isEmpty();
  }

  @Test
  void lostColumnFailsWhetherOrNotAHiddenRowMatches() {
    server.executeScript("a", "ALTER TABLE notes DROP COLUMN note");
    assertThat(node.query("SELECT note FROM notes")).startsWith("42703");
    for (int id : List.of(3, 9)) {
      assertThat(
              node.query(
                  "SELECT note FROM (SELECT * FROM notes WHERE owner IN (SELECT login FROM b.logins WHERE login = 'ana') OFFSET 0) v WHERE id = "
                      + id))
          .startsWith("42703");
    }
  }
}

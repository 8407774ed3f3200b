package io.crosswind.server.node;

import static io.crosswind.server.node.RecoveryFixtures.describeOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.cluster.view.ViewTransaction;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.ViewDefinition;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks saved views of earlier releases, in transactions, and while nodes stop and start. */
class ViewRecoveryTest {
  @Test
  void viewOfEarlierReleaseKeepsAConstantOfAMultirangeThatSourcesDefineDifferently() {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      createSpanTables(cluster);

      String deparsedSql = "SELECT COALESCE(s, '{}'::public.spanmultirange) AS s FROM sales.spans";
      long id = ViewTransaction.createId();
      var view = new SavedView("all_spans", "root", deparsedSql, id, List.of());
      cluster
          .getCluster(0)
          .getViewStore()
          .commitTransaction(
              new ViewTransaction(
                  id, Map.of(view.name(), SavedView.ABSENT_VERSION), List.of(), List.of(view)));

      TestPostgres.waitUntil(() -> !cluster.runQuery(0, "TABLE all_spans").startsWith("42P01"));
      assertThat(cluster.runQuery(0, "TABLE all_spans")).isEqualTo("{[1,3)}");

      // The migration records this type while the node has the schema that 0.2.0 cached.
      String opaqueType =
          "public.spanmultirange /* %s */"
              .formatted(cluster.runQuery(0, "SELECT md5(' -, public.spanmultirange')"));
      var definition =
          new ViewDefinition(
              "both_spans",
              "SELECT COALESCE(c.s, '{}'::public.spanmultirange) AS a, COALESCE(e.s, '{[1,2.5)}'::public.spanmultirange) AS b,"
                  + " (1)::bigint AS n FROM crm.spans c, sales.spans e",
              Stream.of("crm", "sales")
                  .map(source ->
                      new ViewDefinition.Input(
                          new TableName(source, "spans"), List.of("s"), Map.of("s", opaqueType)))
                  .toList(),
              null,
              Map.of(),
              null,
              Map.of(),
              List.of());
      long secondId = ViewTransaction.createId();
      cluster
          .getCluster(0)
          .getViewStore()
          .commitTransaction(
              new ViewTransaction(
                  secondId,
                  Map.of(definition.name(), SavedView.ABSENT_VERSION),
                  List.of(),
                  List.of(new SavedView(definition, "root", secondId, List.of()))));

      TestPostgres.waitUntil(() -> !cluster.runQuery(0, "TABLE both_spans").startsWith("42P01"));
      assertThat(cluster.runQuery(0, "TABLE both_spans")).isEqualTo("{[1,3)}|{[1,3)}|1");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the search for each cast's multirange covers only five casts",
      withExceptions = AssertionError.class)
  void viewOfEarlierReleaseKeepsManyConstantsOfBothDefinitionsOfAMultirange() {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      createSpanTables(cluster);
      String deparsedSql =
          "SELECT COALESCE(e.s%1$s) AS a, COALESCE(c.s%1$s) AS b FROM sales.spans e, crm.spans c"
              .formatted(", '{}'::public.spanmultirange".repeat(3));
      long id = ViewTransaction.createId();
      var view = new SavedView("all_spans", "root", deparsedSql, id, List.of());
      cluster
          .getCluster(0)
          .getViewStore()
          .commitTransaction(
              new ViewTransaction(
                  id, Map.of(view.name(), SavedView.ABSENT_VERSION), List.of(), List.of(view)));

      TestPostgres.waitUntil(() -> !cluster.runQuery(0, "TABLE all_spans").startsWith("42P01"));
      assertThat(cluster.runQuery(0, "TABLE all_spans")).isEqualTo("{[1,3)}|{[1,3)}");
    }
  }

  @Test
  void viewOfEarlierReleaseKeepsADomainAndACompositeOverAMultirange() {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      createSpanTables(cluster);
      String opaqueType =
          "public.spanset /* %s */"
              .formatted(
                  cluster.runQuery(0, "SELECT md5(' -, public.spanmultirange, public.spanset')"));
      var definition =
          new ViewDefinition(
              "nested_spans",
              "SELECT d, COALESCE(w, '({},1)'::public.wrapper) AS w, (1)::bigint AS n FROM sales.nested",
              List.of(
                  new ViewDefinition.Input(
                      new TableName("sales", "nested"),
                      List.of("d", "w"),
                      Map.of("d", opaqueType))),
              null,
              Map.of(),
              null,
              Map.of(),
              List.of());
      long id = ViewTransaction.createId();
      cluster
          .getCluster(0)
          .getViewStore()
          .commitTransaction(
              new ViewTransaction(
                  id,
                  Map.of(definition.name(), SavedView.ABSENT_VERSION),
                  List.of(),
                  List.of(new SavedView(definition, "root", id, List.of()))));

      TestPostgres.waitUntil(() -> !cluster.runQuery(0, "TABLE nested_spans").startsWith("42P01"));
      assertThat(cluster.runQuery(0, "TABLE nested_spans")).isEqualTo("{[1,3)}|({},1)|1");
    }
  }

  private static void createSpanTables(TestCluster cluster) {
    String schemaSql =
        """
        CREATE TYPE spanrange AS RANGE (subtype = %s);
        CREATE TABLE spans AS SELECT '{[1,3)}'::spanmultirange AS s;
        CREATE DOMAIN spanset AS spanmultirange; CREATE TYPE wrapper AS (s spanmultirange, n int);
        CREATE TABLE nested AS SELECT s::spanset AS d, NULL::wrapper AS w FROM spans
        """;
    cluster.getSource().executeScript("crm", schemaSql.formatted("integer"));
    TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE crm.spans").equals("{[1,3)}"));
    cluster.getSource().executeScript("sales", schemaSql.formatted("numeric"));
    TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE sales.spans").equals("{[1,3)}"));
  }

  @Test
  void reversesTheDependencyOfTwoViewsInOneTransaction() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW a AS SELECT 1 AS n; CREATE VIEW b AS TABLE a");
      // Both directions, since the order of creation depends on the names.
      for (var names : List.of(List.of("a", "b"), List.of("b", "a"))) {
        statement.execute(
            "BEGIN; DROP VIEW %2$s; DROP VIEW %1$s; CREATE VIEW %2$s AS SELECT 2 AS n; CREATE VIEW %1$s AS TABLE %2$s"
                .formatted(names.getFirst(), names.getLast()));

        assertThat(TestCluster.queryRows(connection, "TABLE " + names.getFirst()))
            .containsExactly("2");
        statement.execute("COMMIT");
      }
    }
  }

  @Test
  void viewSurvivesUncommittedDropAndRestartWithoutQuorum() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3)) {
      try (Connection connection = cluster.connect(0, "root");
          var statement = connection.createStatement()) {
        statement.execute("CREATE VIEW kept AS SELECT 7");
        statement.execute("BEGIN; DROP VIEW kept");
        cluster.stopNode(1);
        cluster.stopNode(2);
        statement.execute("ROLLBACK");
      }
      cluster.stopNode(0);
      cluster.startNode(0);

      TestPostgres.waitUntil(() -> describeOutcome(cluster, "SELECT 1").equals("[1]"));
      assertThat(describeOutcome(cluster, "TABLE kept")).isEqualTo("57P03");
      assertThat(describeOutcome(cluster, "DROP VIEW IF EXISTS kept")).isEqualTo("57P03");

      cluster.startNode(1);
      cluster.startNode(2);
      cluster.waitUntilReady(0);
      assertThat(describeOutcome(cluster, "TABLE kept")).isEqualTo("[7]");
    }
  }
}

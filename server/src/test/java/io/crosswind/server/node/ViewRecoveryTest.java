package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.cluster.view.ViewTransaction;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.ViewDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks saved views while nodes stop and start. */
class ViewRecoveryTest {
  private static final String WHOLE_ROW_SQL =
      "SELECT a[1], a[:1] FROM (SELECT array_agg(f ORDER BY n) AS a FROM fees f, sales.gated) q";

  enum Relation {
    SAVED_VIEW,
    CONFIGURED_VIEW,
    GRANTED_VIEW,
    VIEW_THAT_BECOMES_A_TABLE,
    TABLE
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TABLE")
  void takeoverReadsTheDefinitionOfTheSubmission(Relation relation) throws Exception {
    checkTakeoverOfRedefinedRelation(relation);
  }

  @Test
  void takeoverReadsTheTableMappingOfTheSubmission() throws Exception {
    checkTakeoverOfRedefinedRelation(Relation.TABLE);
  }

  private static void checkTakeoverOfRedefinedRelation(Relation relation) throws Exception {
    try (TestCluster cluster =
            relation == Relation.GRANTED_VIEW
                ? startClusterWithViewGrant()
                : TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "reader", TestCluster.PASSWORD);
        var survivor = new ApiClient(cluster, 0, "reader", TestCluster.PASSWORD);
        Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement();
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      switch (relation) {
        case SAVED_VIEW -> statement.execute("CREATE VIEW report AS SELECT n FROM sales.gated");
        case CONFIGURED_VIEW, GRANTED_VIEW, VIEW_THAT_BECOMES_A_TABLE ->
            configureReport(cluster, "views", "sql: SELECT n FROM sales.gated");
        case TABLE -> configureReport(cluster, "tables", "source: sales, table: gated");
      }
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("report"));
      ApiClient.Response submission = coordinator.postSql("TABLE report");
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);

      switch (relation) {
        case SAVED_VIEW ->
            statement.execute(
                "CREATE OR REPLACE VIEW report AS SELECT 2 * n AS n FROM sales.gated");
        case CONFIGURED_VIEW, GRANTED_VIEW ->
            configureReport(cluster, "views", "sql: SELECT 20 AS n");
        case TABLE, VIEW_THAT_BECOMES_A_TABLE ->
            configureReport(cluster, "tables", "source: sales, table: replacement");
      }
      if (relation != Relation.SAVED_VIEW) {
        TestPostgres.waitUntil(
            () -> !describeOutcome(cluster, "EXPLAIN TABLE report").contains("gated"));
      }
      cluster.stopBusyNode(2);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(survivor.getPath(survivor.waitForQuery(submission) + "/results").body())
          .contains("[[\"10\"]]");
    }
  }

  @Test
  void takeoverRestoresEditedAndRemovedTables() throws Exception {
    String oldTables =
        """
        - {name: computed, source: sales, table: items, columns: {n: n + 1, label: "n || 'x'"}}
        - {name: removed, source: sales, table: items}
        - {name: replaced, source: sales, table: items}
        - {name: moved, source: crm, table: customers}
        - {name: scaled, source: sales, table: items, columns: {total: n * 2}}
        - name: divided
          partition_column: n
          partitions: [{source: sales, table: items, values: [1]}]
        """;
    String newTables =
        """
        - {name: computed, source: sales, table: replacement}
        - {name: divided, source: sales, table: replacement}
        - {name: moved, source: sales, table: replacement}
        - {name: scaled, source: sales, table: items, columns: {total: n * 3}}
        - {name: items, source: sales, table: replacement, columns: {added: n + 1}}
        """;
    String view = "- {name: doubled, sql: SELECT 2 * n AS n FROM computed}\n";
    Map<String, String> expectedValues =
        Map.of(
            "SELECT concat(n, label) FROM computed", "21x",
            "SELECT computed::text FROM computed", "(2,1x)",
            "SELECT to_json(computed) ->> 'label' FROM computed", "1x",
            "TABLE doubled", "4",
            "SELECT concat(pg_typeof(c), (jsonb_populate_record(NULL::computed, to_jsonb(c))).label) FROM computed c",
                "computed1x",
            "SELECT (unnest(array_agg(r))).* FROM removed r", "1",
            "SELECT concat(pg_typeof(s), (jsonb_populate_record(NULL::scaled, to_jsonb(s))).total) FROM scaled s",
                "scaled2",
            "SELECT n FROM removed JOIN divided USING (n) JOIN replaced USING (n)", "1",
            "SELECT count(*) FROM divided JOIN computed ON computed.n > divided.n", "1");
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        var survivor = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      gate.executeScript(
          "CREATE TABLE items (n int PRIMARY KEY CHECK (n = 1)); INSERT INTO items VALUES (1)");
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        cluster.updateConfig(nodeIndex, text -> addRelations(text, oldTables, view));
      }
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("doubled"));
      String gatedSql = "SELECT (%s) FROM sales.gated WHERE n = 10";
      Map<String, ApiClient.Response> submissions =
          Maps.toMap(expectedValues.keySet(), sql -> coordinator.postSql(gatedSql.formatted(sql)));
      List<ApiClient.Response> unqualifiedSubmissions =
          Stream.of(
                  "SELECT i::text FROM items i",
                  "SELECT json_populate_record(NULL::items, json_build_object('n', 1))::text")
              .map(sql ->
                  coordinator.sendRequest(
                      "POST",
                      "/v1/queries",
                      "{\"sql\": \"%s\", \"settings\": {\"search_path\": \"public, sales\"}}"
                          .formatted(gatedSql.formatted(sql)),
                      "Content-Type",
                      "application/json"))
              .toList();
      ApiClient.Response movedSubmission =
          coordinator.postSql(gatedSql.formatted("SELECT count(*) FROM moved"));

      for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
        cluster.updateConfig(
            nodeIndex,
            text ->
                addRelations(text, newTables, view + "- {name: replaced, sql: SELECT 20 AS n}")
                    .replaceFirst("127.0.0.1(:\\d+/crm)", "localhost$1"));
      }
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "EXPLAIN TABLE doubled").contains("replacement"));
      cluster.stopBusyNode(2);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      for (var submission : submissions.entrySet()) {
        assertThat(
                survivor.getPath(survivor.waitForQuery(submission.getValue()) + "/results").body())
            .as(submission.getKey())
            .contains("[[\"%s\"]]".formatted(expectedValues.get(submission.getKey())));
      }
      for (ApiClient.Response submission : unqualifiedSubmissions) {
        assertThat(survivor.getPath(survivor.waitForQuery(submission) + "/results").body())
            .contains("[[\"(1)\"]]");
      }
      assertThat(survivor.getPath(survivor.waitForQuery(movedSubmission)).body())
          .contains("40001", "was reconfigured");
      assertThat(describeOutcome(cluster, "TABLE doubled")).isEqualTo("[40]");
    }
  }

  @Test
  void takeoverFailsAfterAMigrationAndAnEditOfTheEntry() throws Exception {
    String table = "- {name: fees, source: crm, table: charges%s}\n";
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        var survivor = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      cluster.getSource().executeScript("crm", "CREATE TABLE charges AS SELECT 300 AS cents");
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        cluster.updateConfig(nodeIndex, text -> addRelations(text, table.formatted(""), ""));
      }
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("fees"));
      ApiClient.Response submission =
          coordinator.postSql("SELECT (SELECT cents::int FROM fees) FROM sales.gated WHERE n = 10");

      cluster
          .getSource()
          .executeScript("crm", "ALTER TABLE charges ALTER cents TYPE numeric USING cents / 100");
      String migratedTable = table.formatted(", columns: {cents: \"(cents * 100)::int\"}");
      for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
        cluster.updateConfig(nodeIndex, text -> addRelations(text, migratedTable, ""));
      }
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "TABLE fees").equals("[300]"));
      cluster.stopBusyNode(2);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(survivor.getPath(survivor.waitForQuery(submission)).body())
          .contains("40001", "its source tables have changed");
    }
  }

  @Test
  void restartReadsTheTableMappingOfTheSubmission() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT")).isEqualTo("[{\"cents\": 301}]");
  }

  @Test
  void restartAfterDdlNeverReadsAnEditedEntry() throws Exception {
    assertThat(queryDuringEntryEdit("ALTER TABLE charges ADD note text")).isEqualTo("40001");
  }

  @Test
  void restartReturnsWholeRowsOfTheTableMappingOfTheSubmission() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT", cluster -> describeOutcome(cluster, WHOLE_ROW_SQL)))
        .isEqualTo("[(301)|{(301)}]");
  }

  @Test
  @ExpectedToFail(
      value = "a cursor fails if the OID of a column's type changes",
      withExceptions = AssertionError.class)
  void restartedCursorReturnsWholeRowsOfTheTableMappingOfTheSubmission() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT", ViewRecoveryTest::fetchWholeRows))
        .isEqualTo("[(301)|{(301)}]");
  }

  @Test
  @ExpectedToFail(
      value = "a binary result is encoded with the installed row type",
      withExceptions = AssertionError.class)
  void restartReturnsBinaryWholeRowsOfTheTableMappingOfTheSubmission() throws Exception {
    // One field of type integer (OID 23), with 4 bytes and the value 301.
    assertThat(queryDuringEntryEdit("SELECT", ViewRecoveryTest::queryBinaryWholeRow))
        .isEqualTo("%08x%08x%08x%08x".formatted(1, 23, 4, 301));
  }

  @Test
  void cursorNeverReadsWholeRowsOfAnEditedEntry() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT", ViewRecoveryTest::fetchWholeRows))
        .isIn("[(301)|{(301)}]", "40001");
  }

  @Test
  void restartResolvesARegtypeConstantToTheRestoredRowType() throws Exception {
    String sql =
        "SELECT a[1], pg_typeof(a) = 'fees[]'::regtype, 'fees'::regtype::text"
            + " FROM (SELECT array_agg(f ORDER BY n) AS a FROM fees f, sales.gated) q";
    assertThat(queryDuringEntryEdit("SELECT", cluster -> describeOutcome(cluster, sql)))
        .isEqualTo("[(301)|t|fees]");
  }

  private static String queryBinaryWholeRow(TestCluster cluster) {
    String typeOid = cluster.runQuery(0, "SELECT 'fees'::regtype::oid");
    try (Connection connection =
            cluster.connect(0, "root", "prepareThreshold=-1", "binaryTransferEnable=" + typeOid);
        var statement = connection.prepareStatement(WHOLE_ROW_SQL);
        var rows = statement.executeQuery()) {
      return rows.next() ? HexFormat.of().formatHex(rows.getBytes(1)) : "";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String fetchWholeRows(TestCluster cluster) {
    try (Connection connection = cluster.connect(0, "root", "preferQueryMode=simple");
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; DECLARE c CURSOR FOR " + WHOLE_ROW_SQL);
      return TestCluster.queryRows(connection, "FETCH c").toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String queryDuringEntryEdit(String sourceSql) throws Exception {
    String sql = "SELECT jsonb_agg(f) FILTER (WHERE cents > n) -> 0 FROM fees f, sales.gated";
    return queryDuringEntryEdit(sourceSql, cluster -> describeOutcome(cluster, sql));
  }

  private static String queryDuringEntryEdit(String sourceSql, Function<TestCluster, String> query)
      throws Exception {
    String table = "- {name: fees, source: crm, table: charges, columns: {%s}}\n";
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      cluster.getSource().executeScript("crm", "CREATE TABLE charges AS SELECT 300 AS cents");
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("cents: cents + 1"), ""));
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "TABLE fees").equals("[301]"));
      CompletableFuture<String> outcome =
          CompletableFuture.supplyAsync(() -> query.apply(cluster), Thread::startVirtualThread);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);

      cluster.getSource().executeScript("crm", sourceSql);
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("tax: cents / 10"), ""));
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "SELECT tax FROM fees").equals("[30]"));
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      return outcome.join();
    }
  }

  private static String addRelations(String configText, String tables, String views) {
    return configText
        .replace("\ntables:\n", "\ntables:\n" + tables.indent(2))
        .replace("\nviews:\n", "\nviews:\n" + views.indent(2));
  }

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

  /** With 24 more hours, the zone's offset exceeds a literal's limit at any time of day. */
  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void takeoverAfterMidnightKeepsRelativeDays(int extraOffsetHours) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        var survivor = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "EXPLAIN TABLE sales.gated").contains("gated"));
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("gated"));
      Instant midnight = Instant.now().plusSeconds(65).truncatedTo(ChronoUnit.MINUTES);
      LocalTime utcTime = LocalTime.ofInstant(midnight, ZoneOffset.UTC);
      String timeZone =
          "ZONE+%02d:%02d:00".formatted(utcTime.getHour() + extraOffsetHours, utcTime.getMinute());
      String sql =
          "SELECT concat_ws(' ', 'today', n, 'Today'::date - current_date, $1::date - current_date,"
              + " lower('[yesterday,)'::daterange) - current_date, $2::varchar,"
              + " 'now'::date - current_date, 'now'::timestamptz = now(), 'now'::time = localtime) FROM sales.gated";
      ApiClient.Response submission =
          coordinator.sendRequest(
              "POST",
              "/v1/queries",
              """
              {"sql": "%s", "parameters": ["tomorrow", "tomorrow"], "settings": {"TimeZone": "%s"}}\
              """
                  .formatted(sql, timeZone),
              "Content-Type",
              "application/json");
      Thread.sleep(Duration.between(Instant.now(), midnight));

      cluster.stopBusyNode(2);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(survivor.getPath(survivor.waitForQuery(submission) + "/results").body())
          .contains("today 10 0 1 -1 tomorrow 0 t t");
    }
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

  static void createGatedView(PostgresConnection gate) {
    gate.executeScript(
        """
        CREATE FUNCTION wait_for_gate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          WHILE NOT pg_try_advisory_xact_lock_shared(42) LOOP PERFORM pg_sleep(0.05); END LOOP;
          RETURN 10;
        END $$;
        CREATE VIEW gated AS SELECT wait_for_gate() AS n;
        CREATE VIEW replacement AS SELECT 20 AS n;
        SELECT pg_advisory_lock(42)
        """);
  }

  private static TestCluster startClusterWithViewGrant() throws IOException {
    TestCluster cluster = TestCluster.startUnshared(3);
    Path usersFile = cluster.getDirectory().resolve("users.yaml");
    OutdatedUsersFileTest.writeUser(usersFile, "root", TestCluster.PASSWORD, "*");
    OutdatedUsersFileTest.writeUser(usersFile, "reader", TestCluster.PASSWORD, "report");
    Files.writeString(
        cluster.getDirectory().resolve("crosswind.yaml"),
        "security: {users_file: users.yaml}\n",
        StandardOpenOption.APPEND);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.restartNode(nodeIndex, text -> text);
      cluster.waitUntilReady(nodeIndex);
    }
    return cluster;
  }

  private static void configureReport(TestCluster cluster, String section, String keys)
      throws IOException {
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.updateConfig(
          nodeIndex,
          text ->
              text.replace(
                  "\n%s:\n".formatted(section),
                  "\n%s:\n  - {name: report, %s}\n".formatted(section, keys)));
    }
  }

  private static String describeOutcome(TestCluster cluster, String sql) {
    try (Connection connection = cluster.connect(0, "root")) {
      return TestCluster.queryRows(connection, sql).toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}

package io.crosswind.server.node;

import static io.crosswind.server.node.RecoveryFixtures.addRelations;
import static io.crosswind.server.node.RecoveryFixtures.createGatedView;
import static io.crosswind.server.node.RecoveryFixtures.describeOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.pgwire.RawClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another node takes a query over after its views or tables were redefined. */
class RedefinedRelationTest {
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
        case TABLE ->
            configureReport(
                cluster, "tables", "source: sales, table: gated, columns: {n: n + 4711}");
        case VIEW_THAT_BECOMES_A_TABLE ->
            configureReport(cluster, "tables", "source: sales, table: replacement");
      }
      if (relation == Relation.TABLE) {
        TestPostgres.waitUntil(
            () -> describeOutcome(cluster, "EXPLAIN TABLE report").contains("4711"));
      } else if (relation != Relation.SAVED_VIEW) {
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
        - {name: computed, source: sales, table: items, columns: {n: n + 19}}
        - {name: divided, source: sales, table: items, columns: {n: n + 19}}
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
          () -> describeOutcome(cluster, "EXPLAIN TABLE doubled").contains("19)"));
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
  void takeoverFailsAfterRowsHaveMovedToANewPartition() throws Exception {
    String tables = "partitions: [{source: crm, table: charges}, {source: sales, table: charges}]";
    assertThat(takeOverAfterMove(tables, "cents > 1")).contains("40001", "its rows may have moved");
  }

  @Test
  void retryMissesNoRowAfterAWholeTableHasMoved() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      gate.executeScript(
          "CREATE TABLE charges AS SELECT 3 AS n; CREATE TABLE moved AS TABLE charges");
      String table = "- {name: fees, source: sales, table: %s}\n";
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("charges"), ""));
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "TABLE fees").equals("[3]"));
      ApiClient.Response submission =
          client.postSql("SELECT (SELECT sum(n) FROM fees) FROM sales.gated WHERE n = 10");
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);

      cluster.updateConfig(0, text -> addRelations(text, table.formatted("moved"), ""));
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "EXPLAIN TABLE fees").contains("moved"));
      Thread.sleep(2_000);
      gate.executeScript("DELETE FROM charges");
      gate.executeScript(
          "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'reader' AND datname = 'sales'");
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(client.getPath(client.waitForQuery(submission) + "/results").body())
          .containsAnyOf("its rows may have moved", "[[\"3\"]]");
    }
  }

  @Test
  void silentStatementThatBeganBeforeAMoveSucceeds() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      String table = "- {name: fees, source: sales, table: %s}\n";
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("gated"), ""));
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "EXPLAIN TABLE fees").contains("gated"));
      ApiClient.Response submission = client.postSql("TABLE fees");
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
      // The gateway samples its statements several times a second.
      Thread.sleep(3_000);

      cluster.updateConfig(0, text -> addRelations(text, table.formatted("replacement"), ""));
      Thread.sleep(2_100);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(client.getPath(client.waitForQuery(submission) + "/results").body())
          .contains("[[\"10\"]]");
    }
  }

  /** A query can also wait between its analysis and its attempt in a queue for planning. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryThatWasAnalyzedBeforeAMoveMissesNoRow(boolean sendsSync) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new RawClient(cluster.getNode(0).sqlPort());
        PostgresConnection source = cluster.getSource().openConnection("sales")) {
      source.executeScript(
          "CREATE TABLE charges AS SELECT 3 AS n; CREATE TABLE moved AS TABLE charges");
      String table = "- {name: fees, source: sales, table: %s}\n";
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("charges"), ""));
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "TABLE fees").equals("[3]"));
      client.sendStartup(3 << 16, "user", "root", "database", "crosswind");
      client.readResponses();
      client.runQuery("BEGIN");
      client.addParse("", "TABLE fees").addBind("early", "", false);
      if (sendsSync) {
        // Sync makes the later Execute a new submission.
        client.synchronize();
      } else {
        client.sendBytes(new byte[0]);
        TestPostgres.waitUntil(
            () -> cluster.runQuery(0, "SELECT query FROM pg_stat_activity").contains("TABLE fees"));
        Thread.sleep(500);
      }

      cluster.updateConfig(0, text -> addRelations(text, table.formatted("moved"), ""));
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "EXPLAIN TABLE fees").contains("moved"));
      Thread.sleep(2_100);
      source.executeScript("DELETE FROM charges");

      assertThat(String.join("\n", client.addMessage('E', "early", 0).synchronize()))
          .containsAnyOf("E ERROR 40001", "C SELECT 1");
    }
  }

  @Test
  void takeoverMissesNoRowAfterAWholeTableHasMoved() throws Exception {
    assertThat(takeOverAfterMove("source: sales, table: charges", "true"))
        .containsAnyOf("40001", "[[\"3\"]]");
  }

  /**
   * Moves the rows with {@code condition} from crm to sales, and returns the result or the error.
   */
  private static String takeOverAfterMove(String newKeys, String condition) throws Exception {
    String rowsSql = "CREATE TABLE charges AS SELECT * FROM generate_series(1, 2) cents WHERE ";
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 0, "root", "");
        var survivor = new ApiClient(cluster, 2, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      cluster.getSource().executeScript("crm", rowsSql + "true");
      gate.executeScript(rowsSql + condition);
      cluster.waitForGateways();
      configureReport(cluster, "tables", "source: crm, table: charges");
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "SELECT sum(cents) FROM report").equals("[3]"));
      // The coordinator is the gateway of crm, so its snapshot is lost with it.
      ApiClient.Response submission =
          coordinator.postSql(
              "SELECT (SELECT sum(cents) FROM report) FROM sales.gated WHERE n = 10");
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);

      configureReport(cluster, "tables", newKeys);
      for (int nodeIndex : List.of(1, 2)) {
        TestPostgres.waitUntil(
            () -> cluster.runQuery(nodeIndex, "EXPLAIN TABLE report").contains("sales"));
      }
      cluster.getSource().executeScript("crm", "DELETE FROM charges WHERE " + condition);
      cluster.stopBusyNode(0);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      return survivor.getPath(survivor.waitForQuery(submission) + "/results").body();
    }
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
}

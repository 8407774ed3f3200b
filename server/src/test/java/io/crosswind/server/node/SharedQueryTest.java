package io.crosswind.server.node;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A lock at the source blocks a first query. The equal ones after it form one group, which starts
 * when the first has ended.
 */
class SharedQueryTest {
  private static final String INTERVAL_PROPERTY = "crosswind.groupIntervalMillis";
  private static final String SUM_SQL =
      "SELECT count(*), sum(o.id) FROM orders o JOIN customers c ON c.id = o.customer_id";
  private static final String SUM_ROW = "40000|800020000";

  /** Replaces pgjdbc's settings with those of an HTTP query. */
  private static final String RESET_SQL = "SET TimeZone = 'UTC'; SET extra_float_digits = 1";

  private static TestCluster cluster;
  private static ApiClient root;
  private static ApiClient analyst;

  private PostgresConnection locker;
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();

  @BeforeAll
  static void startCluster() throws Exception {
    System.setProperty(INTERVAL_PROPERTY, "600000");
    cluster =
        TestCluster.startSecuredWithConfig(
            config -> config.replace("limits: {", "limits: {max_queue_ms: 120000, "));
    root = new ApiClient(cluster, 0, "root", TestCluster.PASSWORD);
    analyst = new ApiClient(cluster, 0, "analyst", TestCluster.PASSWORD);
  }

  @AfterAll
  static void stopCluster() {
    System.clearProperty(INTERVAL_PROPERTY);
    root.close();
    analyst.close();
    cluster.close();
  }

  @BeforeEach
  void lockOrders() {
    locker = cluster.getSource().openConnection("sales");
    locker.executeScript("BEGIN; LOCK orders");
    Metrics.addRegistry(meters);
  }

  @AfterEach
  void unlockOrders() {
    Metrics.removeRegistry(meters);
    locker.close();
  }

  @Test
  void membersKeepTheirOwnIdentityAndShareOneSnapshot() throws Exception {
    ApiClient.Response first = root.postSql(SUM_SQL);
    List<ApiClient.Response> members =
        List.of(analyst.postSql(SUM_SQL), root.postSql(SUM_SQL.replace("count(*)", "count(*) n")));
    CompletableFuture<String> streamed = startSqlQuery("analyst", SUM_SQL);
    waitUntil(() -> countSharedQueries() == 2);
    locker.execute("COMMIT");

    assertThat(streamed.join()).isEqualTo(SUM_ROW);
    List<JsonNode> reports = new ArrayList<>();
    for (ApiClient.Response member : members) {
      assertThat(readRows(member)).isEqualTo(SUM_ROW);
      reports.add(readReport(member));
      assertThat(reports.getLast().path("stages").findValuesAsText("state"))
          .containsOnly("finished");
      assertThat(Files.readString(cluster.getDataDirectory(0).resolve("audit.log")))
          .contains(reports.getLast().path("id").asText());
    }
    assertThat(reports).extracting(report -> report.path("id")).doesNotHaveDuplicates();
    assertThat(reports)
        .extracting(report -> report.path("user").asText())
        .containsExactly("analyst", "root");
    assertThat(readResult(members.getLast()).at("/columns/0/name").asText()).isEqualTo("n");
    assertThat(reports.getFirst().path("snapshots"))
        .hasSize(2)
        .isEqualTo(reports.getLast().path("snapshots"))
        .isNotEqualTo(readReport(first).path("snapshots"));
  }

  @Test
  void queryThatArrivesAfterASnapshotSeesALaterCommit() throws Exception {
    String sql = "SELECT max(c.name) FROM customers c JOIN orders o ON o.customer_id = c.id";
    ApiClient.Response first = root.postSql(sql);
    waitUntil(() -> countLockWaits() > 0);
    cluster.getSource().executeScript("crm", "UPDATE customers SET name = 'z' WHERE id = 1");
    try {
      ApiClient.Response second = root.postSql(sql);
      locker.execute("COMMIT");

      assertThat(readRows(second)).isEqualTo("z");
      assertThat(readReport(first).path("state").asText()).isEqualTo("succeeded");
      assertThat(countSharedQueries()).isZero();
    } finally {
      cluster
          .getSource()
          .executeScript("crm", "UPDATE customers SET name = 'customer 1' WHERE id = 1");
    }
  }

  @Test
  void cancellationAndTimeoutEndOnlyTheirOwnQuery() throws Exception {
    ApiClient.Response predecessor = root.postSql(SUM_SQL);
    ApiClient.Response first = root.postSql(SUM_SQL);
    ApiClient.Response timed = postQuery(SUM_SQL, Map.of("statement_timeout", "1500ms"));
    ApiClient.Response survivor = analyst.postSql(SUM_SQL);
    assertThat(countSharedQueries()).isEqualTo(2);
    cancelQuery(predecessor);
    waitUntil(() -> root.getPath(getPath(survivor)).body().contains("\"site\""));

    cancelQuery(first);
    assertThat(readReport(first).path("state").asText()).isEqualTo("cancelled");
    assertThat(readReport(timed).at("/error/message").asText()).contains("statement timeout");
    locker.execute("COMMIT");

    assertThat(readRows(survivor)).isEqualTo(SUM_ROW);
    assertThat(readReport(survivor).path("snapshots")).hasSize(2);
  }

  @Test
  void retryOutlastsTheTimeoutOfTheFirstMember() throws Exception {
    ApiClient.Response predecessor = root.postSql(SUM_SQL);
    ApiClient.Response timed = postQuery(SUM_SQL, Map.of("statement_timeout", "3s"));
    ApiClient.Response survivor = analyst.postSql(SUM_SQL);
    cancelQuery(predecessor);
    assertThat(readReport(timed).at("/error/message").asText()).contains("statement timeout");

    String terminationSql =
        "SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity WHERE wait_event = 'relation'";
    waitUntil(() -> cluster.getSource().queryLong(terminationSql) > 0);
    locker.execute("COMMIT");

    assertThat(readRows(survivor)).isEqualTo(SUM_ROW);
  }

  @Test
  void memberStartsAgainAloneIfTheFirstUsersSpillQuotaIsFull() throws Exception {
    ApiClient.Response predecessor = root.postSql(SUM_SQL);
    ApiClient.Response first = root.postSql(SUM_SQL);
    ApiClient.Response member = analyst.postSql(SUM_SQL);
    assertThat(countSharedQueries()).isEqualTo(1);
    // Every batch must spill, and root has a tenth more than its share of the disk.
    ByteBudget memory = cluster.getSpoolFactory(0).getMemoryBudget();
    ByteBudget disk = cluster.getSpoolFactory(0).getDiskBudget("root");
    long memoryByteCount = 2 * memory.getMaxByteCount();
    long diskByteCount = disk.getMaxByteCount() / 10 * 11;
    assertThat(memory.tryReserve(memoryByteCount, 4) && disk.tryReserve(diskByteCount, 4)).isTrue();
    try {
      cancelQuery(predecessor);
      locker.execute("COMMIT");

      assertThat(readReport(first).at("/error/sqlstate").asText()).isEqualTo("53100");
      assertThat(readRows(member)).isEqualTo(SUM_ROW);
    } finally {
      memory.release(memoryByteCount);
      disk.release(diskByteCount);
    }
  }

  @Test
  void cancellingEveryMemberStopsTheStatementAtTheSource() throws Exception {
    List<ApiClient.Response> queries =
        List.of(root.postSql(SUM_SQL), root.postSql(SUM_SQL), root.postSql(SUM_SQL));
    cancelQuery(queries.getFirst());
    waitUntil(() -> root.getPath(getPath(queries.getLast())).body().contains("\"site\""));

    queries.forEach(SharedQueryTest::cancelQuery);

    waitUntil(() -> countLockWaits() == 0);
    assertThat(readReport(queries.getLast()).path("state").asText()).isEqualTo("cancelled");
  }

  @Test
  void pausedReaderDelaysNoOtherMember() throws Exception {
    String sql = "SELECT id, repeat('x', 500) FROM orders";
    var _ = root.postSql(sql);
    ApiClient.Response stored = root.postSql(sql);
    try (Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      statement.execute(RESET_SQL + "; BEGIN; DECLARE paused CURSOR FOR " + sql);
      var firstFetch =
          CompletableFuture.runAsync(
              () -> assertThat(countRows(statement, "FETCH 1 FROM paused")).isEqualTo(1),
              Thread::startVirtualThread);
      waitUntil(() -> countSharedQueries() == 1);
      locker.execute("COMMIT");
      firstFetch.join();

      assertThat(readReport(stored).path("row_count").asInt()).isEqualTo(40_000);
      assertThat(countRows(statement, "FETCH ALL FROM paused")).isEqualTo(39_999);
    }
  }

  @Test
  void membersAreAnalyzedAgainAfterASchemaChange() throws Exception {
    String sql = "SELECT sum(amount) FROM orders WHERE id < 3";
    List<ApiClient.Response> queries =
        List.of(root.postSql(sql), root.postSql(sql), analyst.postSql(sql));
    locker.executeScript("ALTER TABLE orders ALTER amount TYPE numeric(12, 3); COMMIT");

    for (ApiClient.Response query : queries) {
      assertThat(readRows(query)).isEqualTo("0.750");
    }
  }

  @Test
  void everyMemberIsFinishedAfterItsCoordinatorFails() throws Exception {
    assertThat(takeOverMembers()).allMatch(report -> report.contains("\"attempt\":2"));
  }

  @Test
  @ExpectedToFail(
      value = "the workers release a shared execution with its coordinator",
      withExceptions = AssertionError.class)
  void takeoverAdoptsTheStagesOfASharedExecution() throws Exception {
    assertThat(takeOverMembers()).allMatch(report -> report.contains("adopted the stages"));
  }

  /** Fails the coordinator of five members, checks their results, and returns their reports. */
  private List<String> takeOverMembers() throws Exception {
    try (TestCluster nodes = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(nodes, 2, "root", "");
        var survivor = new ApiClient(nodes, 0, "root", "");
        PostgresConnection blocker = nodes.getSource().openConnection("sales")) {
      blocker.executeScript("BEGIN; LOCK orders");
      List<ApiClient.Response> queries = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        queries.add(coordinator.postSql(SUM_SQL));
      }
      assertThat(countSharedQueries()).isEqualTo(4);
      var _ = coordinator.sendRequest("DELETE", getPath(queries.removeFirst()), "");
      waitUntil(() -> coordinator.getPath(getPath(queries.getLast())).body().contains("\"site\""));

      nodes.disconnectNode(2);
      waitUntil(() ->
          queries.stream()
              .allMatch(
                  query -> survivor.getPath(getPath(query)).body().contains("\"attempt\":2")));
      blocker.execute("COMMIT");

      for (ApiClient.Response query : queries) {
        assertThat(survivor.getPath(survivor.waitForQuery(query) + "/results").body())
            .contains("[[\"40000\",\"800020000\"]]");
      }
      return queries.stream().map(query -> survivor.getPath(getPath(query)).body()).toList();
    }
  }

  @Test
  void everyMemberGetsTheRowsOfOneRetryAfterItsGatewayFails() throws Exception {
    try (TestCluster nodes = TestCluster.startUnshared(3);
        var client = new ApiClient(nodes, 0, "root", "");
        PostgresConnection blocker = nodes.getSource().openConnection("sales")) {
      nodes.waitForGateways();
      blocker.executeScript("BEGIN; LOCK orders");
      ApiClient.Response predecessor = client.postSql(SUM_SQL);
      List<ApiClient.Response> members = List.of(client.postSql(SUM_SQL), client.postSql(SUM_SQL));
      var _ = client.sendRequest("DELETE", getPath(predecessor), "");
      waitUntil(() -> client.getPath(getPath(members.getLast())).body().contains("\"site\""));

      nodes.disconnectNode(1);
      waitUntil(() -> client.getPath("/v1/cluster").body().contains("dead"));
      blocker.execute("COMMIT");

      List<JsonNode> snapshots = new ArrayList<>();
      for (ApiClient.Response member : members) {
        String path = client.waitForQuery(member);
        assertThat(client.getPath(path + "/results").body())
            .contains("[[\"40000\",\"800020000\"]]");
        snapshots.add(client.getPath(path).parseJson().path("snapshots"));
      }
      assertThat(snapshots.getFirst()).hasSize(2).isEqualTo(snapshots.getLast());
    }
  }

  @Test
  void userWithoutAGrantCannotJoinAGroup() throws Exception {
    String sql = "SELECT count(*) FROM orders, salaries";
    List<ApiClient.Response> queries = List.of(root.postSql(sql), root.postSql(sql));

    assertThat(analyst.postSql(sql).body()).contains("42501");
    try (Connection connection = cluster.connect(0, "analyst")) {
      assertThatThrownBy(() -> TestCluster.queryRows(connection, sql))
          .hasMessageContaining("permission denied");
    }
    queries.forEach(SharedQueryTest::cancelQuery);
  }

  @Test
  void usersAndSettingsThatChangeTheResultAreNotShared() throws Exception {
    String sql = "SELECT current_user, min(ordered_at) FROM orders";
    var _ = root.postSql(sql);
    ApiClient.Response own = root.postSql(sql);
    ApiClient.Response otherUser = analyst.postSql(sql);
    ApiClient.Response otherZone = postQuery(sql, Map.of("TimeZone", "Asia/Tokyo"));
    locker.execute("COMMIT");

    assertThat(readRows(own)).isEqualTo("root|2024-03-01 01:00:00+00");
    assertThat(readRows(otherUser)).isEqualTo("analyst|2024-03-01 01:00:00+00");
    assertThat(readRows(otherZone)).isEqualTo("root|2024-03-01 10:00:00+09");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "random()",
        "now()",
        "statement_timestamp()",
        "localtimestamp",
        "current_date::text || now()",
        "'now'::text::timestamptz",
        "(SELECT sum(id) FROM orders TABLESAMPLE BERNOULLI (50))"
      })
  void volatileAndExactlyTimedQueriesRunAlone(String expression) throws Exception {
    String sql = "SELECT %s, count(*) FROM orders".formatted(expression);
    List<ApiClient.Response> queries =
        List.of(root.postSql(sql), root.postSql(sql), root.postSql(sql));
    locker.execute("COMMIT");

    assertThat(readRows(queries.get(1))).isNotEqualTo(readRows(queries.get(2)));
    assertThat(countSharedQueries()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"current_date - 1", "date_trunc('hour', now())", "localtimestamp::date"})
  void queriesOfOneQuarterHourShareTheDate(String bound) throws Exception {
    String sql = "SELECT count(*) FROM orders WHERE ordered_at < " + bound;
    // On each side of the end of a quarter hour, two queries start groups without joining one.
    List<ApiClient.Response> queries = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      queries.add(root.postSql(sql));
    }
    locker.execute("COMMIT");

    assertThat(readRows(queries.getLast())).isEqualTo(readRows(queries.getFirst()));
    assertThat(countSharedQueries()).isPositive();
  }

  private double countSharedQueries() {
    return meters.counter("crosswind.shared.queries").count();
  }

  private static long countLockWaits() {
    return cluster
        .getSource()
        .queryLong("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation'");
  }

  private static int countRows(Statement statement, String sql) {
    try (ResultSet rows = statement.executeQuery(sql)) {
      return TestCluster.readRows(rows).size();
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static CompletableFuture<String> startSqlQuery(String user, String sql) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (Connection connection = cluster.connect(0, user, "preferQueryMode=simple");
              Statement statement = connection.createStatement()) {
            statement.execute(RESET_SQL);
            return String.join("; ", TestCluster.queryRows(connection, sql));
          } catch (SQLException failure) {
            return failure.toString();
          }
        },
        Thread::startVirtualThread);
  }

  private static ApiClient.Response postQuery(String sql, Map<String, String> settings)
      throws IOException {
    return root.sendRequest(
        "POST",
        "/v1/queries",
        new ObjectMapper().writeValueAsString(Map.of("sql", sql, "settings", settings)));
  }

  private static void cancelQuery(ApiClient.Response submission) {
    var _ = root.sendRequest("DELETE", getPath(submission), "");
  }

  private static String getPath(ApiClient.Response submission) {
    return submission.headers().firstValue("Location").orElseThrow();
  }

  private static JsonNode readReport(ApiClient.Response submission) throws IOException {
    return root.getPath(root.waitForQuery(submission)).parseJson();
  }

  private static JsonNode readResult(ApiClient.Response submission) throws IOException {
    return root.getPath(root.waitForQuery(submission) + "/results").parseJson();
  }

  private static String readRows(ApiClient.Response submission) throws IOException {
    JsonNode result = readResult(submission);
    assertThat(result.path("rows")).as(result.toString()).hasSize(1);
    return String.join("|", result.at("/rows/0").valueStream().map(JsonNode::asText).toList());
  }
}

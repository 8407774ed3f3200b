package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Causes each documented kind of switch with default settings. Slow links and locks, rather than
 * the speed of the machine, make the switch pay. The faults come last, because they mislead the
 * models. {@code SpeculativePlanTest} covers the switch after a guard.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SwitchKindsTest {
  private static final List<String> REGIONS = List.of("east", "west", "south");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String WAITERS_SQL = " FROM pg_locks WHERE objid = 77 AND NOT granted";

  /** Statistics assume that hardly any row passes this filter. All rows do. */
  private static final String UNDERESTIMATED_FILTER = "id * 0 = 0 AND id * 0 + 1 = 1";

  private static Fleet fleet;
  private static HttpQueryClient client;

  @BeforeAll
  static void startFleet() {
    var sources =
        List.of(
            new SourceSpec("east", "east").withReplica("east_r1", "west"),
            new SourceSpec("west", "west"),
            new SourceSpec("south", "south"));
    fleet =
        Fleet.start(
            FleetSpec.builder(sources)
                .setTopology(Topology.createUniform(REGIONS, new LinkConditions(40, 0, 0, 2)))
                .setSimulatesWan(true)
                .setLogDirectory(Path.of("target", "switch-kinds"))
                .build());
    for (String source : REGIONS) {
      fleet
          .getServer(source)
          .executeSql(
              """
              CREATE FUNCTION wait_for_gate() RETURNS boolean LANGUAGE sql SET lock_timeout = 0
                AS 'SELECT pg_advisory_xact_lock_shared(77)::text IS NOT NULL';
              CREATE VIEW gate AS SELECT 1 AS id WHERE wait_for_gate()\
              """);
    }
    createTable("west", "accounts", 200_000);
    createTable("west", "visits", 600_000);
    createTable("west", "orders", 400_000);
    createTable("south", "events", 200_000);
    createTable("south", "vouchers", 10_000);
    fleet.startCluster(
        new ClusterSpec(Layout.REGIONAL, List.of())
            .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE)));
    client = new HttpQueryClient(fleet.getNode("east-1").getHttpUri(), TIMEOUT);
    // Start-up traffic queues on the slow links. With those round trips, no first plan sends keys.
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> runQuery("SELECT count(*) FROM crosswind.links WHERE rtt_ms > 100", "0"));
  }

  @AfterAll
  static void stopFleet() {
    client.close();
    fleet.close();
  }

  @Test
  @Order(1)
  void lookupBecomesScanWhenKeysAreMany() throws Exception {
    assumeSlowLinks();
    JsonNode report =
        runQuery(
            "SELECT count(v.id) FROM (SELECT token FROM west.accounts WHERE %s) a LEFT JOIN south.vouchers v USING (token)"
                .formatted(UNDERESTIMATED_FILTER),
            "10000");
    assertKind(report, "plan");
    assertThat(listStages(report, "vouchers", false)).anyMatch(SwitchKindsTest::hasInputs);
    assertThat(listStages(report, "vouchers", true)).noneMatch(SwitchKindsTest::hasInputs);
  }

  @Test
  @Order(2)
  void scanBecomesLookupWhenKeysAreFew() throws Exception {
    assumeSlowLinks();
    // Statistics assume more visits than there are events. The filter on events makes their scan
    // long.
    JsonNode report =
        runQuery(
            """
            SELECT count(e.token) FROM west.visits v
            LEFT JOIN south.events e ON e.token = v.token AND length(repeat(e.token, 1000 + e.id % 2)) <> 0
            WHERE (v.id % 10000 + 1) / 10000 <> 0\
            """,
            "20");
    assertKind(report, "plan");
    assertThat(listStages(report, "events", false)).anyMatch(stage -> !hasInputs(stage));
    assertThat(listStages(report, "events", true)).allMatch(SwitchKindsTest::hasInputs);
  }

  @Test
  @Order(3)
  void joinMovesToInputThatTurnsOutLarger() throws Exception {
    assumeSlowLinks();
    JsonNode report =
        runQuery(
            "SELECT count(*) FROM (SELECT token FROM west.orders WHERE %s) o FULL JOIN south.vouchers v USING (token)"
                .formatted(UNDERESTIMATED_FILTER),
            "400000");
    assertKind(report, "plan");
    assertThat(listStages(report, "Join", false)).anyMatch(stage -> !isAtNode(stage, "west-1"));
    assertThat(listStages(report, "Join", true)).anyMatch(stage -> isAtNode(stage, "west-1"));
  }

  @Test
  @Order(4)
  void hedgeOvertakesStalledStatement() throws Exception {
    try (var _ = closeGate("east")) {
      // A query needs no hedge if it starts on the replica, or moves there because of the load.
      JsonNode report =
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> runQuery("TABLE east.gate", "1"),
                  each -> listKinds(each).contains("hedge"));
      assertThat(listStages(report, "gate", true)).allMatch(stage -> isAtNode(stage, "west-1"));
    }
  }

  @Test
  @Order(5)
  void queuedStatementMovesToServerThatBecomesFree() throws Exception {
    List<String> queryIds = new ArrayList<>();
    try (var _ = closeGate("east")) {
      try (var _ = closeGate("east_r1")) {
        // These are more than both servers have connections.
        for (int count = 0; count < 60; count++) {
          queryIds.add(client.submitQuery("TABLE east.gate"));
        }
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> {
            for (String queryId : queryIds) {
              if (listKinds(client.readReport(queryId, Duration.ZERO)).contains("replica")) {
                return true;
              }
            }
            return false;
          });
    }
    for (String queryId : queryIds) {
      checkAnswer(queryId, "1");
    }
  }

  @Test
  @Order(6)
  void terminatedStatementIsRetried() throws Exception {
    String queryId;
    try (var _ = closeGate("south")) {
      queryId = client.submitQuery("TABLE south.gate");
      await()
          .atMost(TIMEOUT)
          .until(() ->
              fleet
                      .getServer("south")
                      .queryLong("SELECT count(pg_terminate_backend(pid, 60000))" + WAITERS_SQL)
                  > 0);
    }
    assertKind(checkAnswer(queryId, "1"), "recovery");
  }

  @Test
  @Order(7)
  void transferContinuesThroughRelayWhenItsLinkIsCut() throws Exception {
    assumeSlowLinks();
    String queryId;
    try (var _ = closeGate("south")) {
      queryId = client.submitQuery("TABLE south.gate");
      await()
          .atMost(TIMEOUT)
          .until(() -> fleet.getServer("south").queryLong("SELECT count(*)" + WAITERS_SQL) > 0);
      fleet
          .getNetwork()
          .blockTraffic(
              List.of(fleet.getNode("south-1").getSite()),
              List.of(fleet.getNode("east-1").getSite()));
    }
    assertKind(checkAnswer(queryId, "1"), "relay");
  }

  /** The tokens do not compress, and equal IDs have equal tokens. */
  private static void createTable(String source, String table, int rowCount) {
    fleet
        .getServer(source)
        .executeSql(
            """
            CREATE TABLE %1$s AS SELECT id, md5(id::text) COLLATE "C" AS token FROM generate_series(1, %2$d) id;
            CREATE UNIQUE INDEX ON %1$s (token); ANALYZE %1$s\
            """
                .formatted(table, rowCount));
  }

  private static void assumeSlowLinks() {
    assumeTrue(fleet.getNetwork().isSimulated(), "this machine cannot create network namespaces");
  }

  /** Stalls the server's statements on the view {@code gate} until the connection is closed. */
  private static Connection closeGate(String server) throws SQLException {
    Connection connection = fleet.getServer(server).openAdminConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(77)");
    }
    return connection;
  }

  private static JsonNode runQuery(String sql, String expectedValue)
      throws IOException, InterruptedException {
    return checkAnswer(client.submitQuery(sql), expectedValue);
  }

  /** Waits for the query's single value, and returns its report. */
  private static JsonNode checkAnswer(String queryId, String expectedValue)
      throws IOException, InterruptedException {
    assertThat(client.collectOutcome(queryId, TIMEOUT))
        .isInstanceOfSatisfying(
            QueryOutcome.Succeeded.class,
            outcome -> assertThat(outcome.answer().rows()).containsExactly(List.of(expectedValue)));
    return client.readReport(queryId);
  }

  private static void assertKind(JsonNode report, String kind) {
    assertThat(listKinds(report)).as(report::toPrettyString).contains(kind);
  }

  private static List<String> listKinds(JsonNode report) {
    return report.path("switches").findValuesAsText("kind");
  }

  /** Returns the stages whose text contains {@code word}, of which there is at least one. */
  private static List<JsonNode> listStages(JsonNode report, String word, boolean isInFinalPlan) {
    List<JsonNode> stages =
        report
            .path("stages")
            .valueStream()
            .filter(stage ->
                stage.path("sql").asText().contains(word)
                    && stage.path("is_in_final_plan").asBoolean() == isInFinalPlan)
            .toList();
    assertThat(stages).as(report::toPrettyString).isNotEmpty();
    return stages;
  }

  private static boolean hasInputs(JsonNode stage) {
    return !stage.path("inputs").isEmpty();
  }

  private static boolean isAtNode(JsonNode stage, String node) {
    return stage.path("node").asText().equals(node);
  }
}

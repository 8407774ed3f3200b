package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.crosswind.planner.error.QueryError;
import io.crosswind.server.cluster.querylog.QueryLog;
import io.crosswind.server.execution.coordinator.QueryDirectory;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.QueryReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TakeoverTest {
  private static final String GATE_FUNCTION =
      """
      CREATE FUNCTION wait_for_gate() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT pg_try_advisory_xact_lock_shared(42) LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN true;
      END $$;
      """;

  private interface CoordinatorFault {
    void injectFault(TestCluster cluster) throws IOException;
  }

  @Test
  void newCoordinatorAdoptsRunningStageAndItsSnapshot() throws Exception {
    assertAdoptionAfter(cluster -> cluster.stopNode(2));
  }

  @Test
  void coordinatorWhoseWritesFailHandsOverItsRunningStage() throws Exception {
    assertAdoptionAfter(cluster -> breakWriteProbe(cluster, 2));
  }

  @Test
  void earlierAttemptsDoNotCountAsFullDisks() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      gate.executeScript(GATE_FUNCTION);
      gate.executeScript(
          "CREATE VIEW gated_ids AS SELECT id FROM orders WHERE (SELECT wait_for_gate()); SELECT pg_advisory_lock(42)");
      ApiClient.Response submission = client.postSql("TABLE sales.gated_ids");
      String path = submission.headers().firstValue("Location").orElseThrow();
      int ownerIndex = 0;
      for (int attempt : List.of(2, 3)) {
        Path probe = breakWriteProbe(cluster, ownerIndex);
        TestPostgres.waitUntil(
            () -> client.getPath(path).body().contains("\"attempt\":" + attempt));
        Files.delete(probe);
        cluster.waitUntilReady(ownerIndex);
        ownerIndex =
            Integer.parseInt(client.getPath(path).parseJson().path("node").asText().substring(1));
      }
      breakResultDirectory(cluster, ownerIndex);

      gate.executeScript("SELECT pg_advisory_unlock(42)");

      JsonNode report = client.getPath(client.waitForQuery(submission)).parseJson();
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
      assertThat(report.path("attempt").asInt()).isEqualTo(4);
      assertThat(report.path("row_count").asInt()).isEqualTo(40_000);
    }
  }

  @Test
  void coordinatorThatCannotCreateTheResultFileHandsTheQueryOver() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "")) {
      breakResultDirectory(cluster, 2);

      String path = coordinator.waitForQuery(coordinator.postSql("SELECT count(*) FROM orders"));

      JsonNode report = coordinator.getPath(path).parseJson();
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
      assertThat(report.path("node").asText()).isIn("n0", "n1");
      assertThat(coordinator.getPath(path + "/results").parseJson().path("rows"))
          .hasToString("[[\"40000\"]]");
    }
  }

  @Test
  void takeoverBuildsTheRequestThatTheSubmissionBuilt() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "")) {
      breakResultDirectory(cluster, 2);
      Map<String, String> expectedTextByBody =
          Map.of(
              """
              {"sql": "SELECT count(*) FROM crosswind.sources, customers WHERE id <= $1", "parameters": ["3"]}\
              """,
                  "[[\"6\"]]",
              """
              {"sql": "SELECT table_name FROM information_schema.tables WHERE table_schema = $1 AND table_name = 'orders'", "parameters": ["public"]}\
              """,
                  "[[\"orders\"]]",
              """
              {"sql": "TABLE sales.slow_rows", "settings": {"statement_timeout": "2s"}}\
              """,
                  "statement timeout");
      for (Map.Entry<String, String> expected : expectedTextByBody.entrySet()) {
        String path =
            coordinator.waitForQuery(
                coordinator.sendRequest("POST", "/v1/queries", expected.getKey()));
        assertThat(coordinator.getPath(path).parseJson().path("attempt").asInt()).isEqualTo(2);
        assertThat(coordinator.getPath(path + "/results").body()).contains(expected.getValue());
      }
    }
  }

  @Test
  void takeoverKeepsPlannerOptionsAndIsReportedAsASwitch() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "")) {
      breakResultDirectory(cluster, 2);
      String body =
          """
          {"sql": "SELECT id FROM customers WHERE id < 5", "settings": {"crosswind.disabled_rewrites": "all"}}
          """;
      JsonNode report =
          coordinator
              .getPath(
                  coordinator.waitForQuery(coordinator.sendRequest("POST", "/v1/queries", body)))
              .parseJson();
      assertThat(report)
          .satisfies(
              _ -> assertThat(report.path("attempt").asInt()).isEqualTo(2),
              _ ->
                  assertThat(report.path("stages").findValuesAsText("sql").getFirst())
                      .doesNotContain("WHERE"),
              _ ->
                  assertThat(report.path("switches").findValuesAsText("reason"))
                      .anyMatch(reason -> reason.startsWith("takeover")));
    }
  }

  @Test
  void queryThatIsCancelledDuringItsTakeoverStops() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        PostgresConnection blocker = cluster.getSource().openConnection("sales")) {
      blockTakeoverPlanning(cluster, blocker);
      String path =
          coordinator.postSql("TABLE slow_rows").headers().firstValue("Location").orElseThrow();
      TestPostgres.waitUntil(() -> coordinator.getPath(path).body().contains("\"attempt\":2"));
      assertThat(coordinator.sendRequest("DELETE", path, "").body()).contains("cancelled");

      blocker.executeScript("COMMIT");
      cluster.getSource().executeScript("crm", "CREATE DATABASE missing TEMPLATE postgres");
      TestPostgres.waitUntil(
          () -> cluster.runQuery(0, "SELECT count(*) FROM down.customers").equals("20"));

      Thread.sleep(3_000);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
    }
  }

  /** The log gets the cancellation without the coordinator, which so never releases its workers. */
  @Test
  void statementOfACancelledQueryIsNotKeptForATakeover() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "")) {
      cluster.waitForGateways();
      String id = coordinator.postSql("TABLE sales.slow_rows").parseJson().path("id").asText();
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
      QueryLog log = cluster.getCluster(0).getQueryLog();
      QueryReport report = log.findQuery(id).orElseThrow().report();
      QueryError error = QueryError.ofCancellation("canceling statement due to user request");
      assertThat(log.cancelQuery(QueryDirectory.createFailedReport(report, error)).join()).isTrue();
      Stopwatch stopwatch = Stopwatch.createStarted();

      cluster.disconnectNode(2);

      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
      assertThat(stopwatch.elapsed())
          .as("a takeover is awaited for 10 s")
          .isLessThan(Duration.ofSeconds(10));
    }
  }

  @Test
  void statementTimeoutEndsThePlanningOfATakeover() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        PostgresConnection blocker = cluster.getSource().openConnection("sales")) {
      blockTakeoverPlanning(cluster, blocker);
      String body =
          """
          {"sql": "TABLE slow_rows", "settings": {"statement_timeout": "3s"}}
          """;
      String path = coordinator.waitForQuery(coordinator.sendRequest("POST", "/v1/queries", body));

      JsonNode report = coordinator.getPath(path).parseJson();
      assertThat(report.path("error").path("sqlstate").asText()).isEqualTo("57014");
      assertThat(report.path("actual_ms").asLong()).isBetween(2_900L, 15_000L);
      assertThat(report.path("stages")).as(report.toString()).isEmpty();
    }
  }

  /** About one in four of these requests reaches node 2 while its handover is being committed. */
  @Test
  void servesNoResultOfAnotherExecutionWithTheSameAttemptNumber() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var first = new ApiClient(cluster, 0, "root", "");
        var last = new ApiClient(cluster, 2, "root", "")) {
      breakResultDirectory(cluster, 2);
      String stalePath =
          first.waitForQuery(first.postSql("SELECT id FROM orders WHERE id <= 2000"));
      String path = last.waitForQuery(last.postSql("SELECT id FROM orders WHERE id <= 1000"));
      JsonNode report = last.getPath(path).parseJson();
      assertThat(report.path("attempt").asInt()).isGreaterThan(1);

      // A log that was restored from a lagging copy has forgotten such an execution.
      cluster.stopNode(2);
      Path resultDirectory = cluster.getDataDirectory(2).resolve("results");
      Files.delete(resultDirectory);
      Files.copy(
          cluster
              .getDataDirectory(0)
              .resolve("results")
              .resolve(Path.of(stalePath).getFileName() + ".1"),
          Files.createDirectory(resultDirectory)
              .resolve(report.path("id").asText() + "." + report.path("attempt").asInt()));
      cluster.startNode(2);
      cluster.waitUntilReady(2);

      TestPostgres.waitUntil(() -> last.getPath(path + "/results").status() == 200);
      assertThat(last.getPath(path + "/results").parseJson().path("rows")).hasSize(1_000);
    }
  }

  @Test
  void cancellationDuringAHandoverIsCommitted() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "")) {
      breakResultDirectory(cluster, 2);
      Supplier<String> cancellation =
          () ->
              coordinator
                  .postSql("TABLE sales.slow_rows")
                  .headers()
                  .firstValue("Location")
                  .map(path -> coordinator.sendRequest("DELETE", path, ""))
                  .filter(response -> response.status() == 200)
                  .map(ApiClient.Response::body)
                  .orElse("");
      List<String> reports = new ArrayList<>();
      for (int round = 0; round < 15; round++) {
        Stream.generate(
                () -> CompletableFuture.supplyAsync(cancellation, Thread::startVirtualThread))
            .limit(4)
            .toList()
            .forEach(report -> reports.add(report.join()));
      }
      assertThat(reports)
          .filteredOn(report -> !report.isEmpty())
          .isNotEmpty()
          .allMatch(report -> report.contains("\"state\":\"cancelled\""));
    }
  }

  /**
   * The nodes that take over from node 2 must restore the entry {@code slow_rows}. They first
   * refresh its schema, which waits until {@code blocker} commits.
   */
  private static void blockTakeoverPlanning(TestCluster cluster, PostgresConnection blocker)
      throws IOException {
    breakResultDirectory(cluster, 2);
    cluster.waitForGateways();
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      configureSlowTable(
          cluster,
          nodeIndex,
          nodeIndex == 2 ? "slow_rows, source: sales" : "down_rows, source: down");
    }
    TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE down_rows").startsWith("08"));
    TestPostgres.waitUntil(() -> cluster.runQuery(2, "TABLE slow_rows LIMIT 0").isEmpty());
    blocker.executeScript("BEGIN; LOCK pg_description");
  }

  private static void configureSlowTable(TestCluster cluster, int nodeIndex, String entry)
      throws IOException {
    String lines =
        """
          - {name: down, region: r0, url: 'postgresql://reader@127.0.0.1:%d/missing'}
        tables:
          - {name: %s}
        """
            .formatted(cluster.getSource().getPort(), entry);
    cluster.updateConfig(nodeIndex, text -> text.replace("tables:\n", lines));
  }

  /** Opening a link to itself fails for every user, while the disk shows free space. */
  private static Path breakWriteProbe(TestCluster cluster, int nodeIndex) throws IOException {
    Path probe = cluster.getDataDirectory(nodeIndex).resolve("write-probe");
    Path link = Files.createSymbolicLink(cluster.getDirectory().resolve("link"), probe);
    return Files.move(link, probe, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Makes the node hand over every HTTP query. */
  private static void breakResultDirectory(TestCluster cluster, int nodeIndex) throws IOException {
    Path resultDirectory = cluster.getDataDirectory(nodeIndex).resolve("results");
    ResultDirectoryFault.replaceWithFile(resultDirectory);
  }

  /** The rows are deleted before the fault, so only the first attempt's snapshot counts them. */
  private static void assertAdoptionAfter(CoordinatorFault fault) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        var survivor = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      gate.executeScript(GATE_FUNCTION);
      gate.executeScript(
          """
          CREATE VIEW gated_orders AS SELECT count(*) AS order_count FROM orders WHERE (SELECT wait_for_gate());
          SELECT pg_advisory_lock(42)
          """);
      ApiClient.Response submission = coordinator.postSql("TABLE sales.gated_orders");
      assertThat(submission.status()).as(submission.body()).isEqualTo(202);
      String path = submission.headers().firstValue("Location").orElseThrow();
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
      gate.executeScript("DELETE FROM orders");

      fault.injectFault(cluster);
      TestPostgres.waitUntil(() -> survivor.getPath(path).body().contains("takeover"));

      gate.executeScript("SELECT pg_advisory_unlock(42)");

      JsonNode report = survivor.getPath(survivor.waitForQuery(submission)).parseJson();
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
      assertThat(report.path("attempt").asInt()).isEqualTo(2);
      assertThat(report.path("snapshots")).hasSize(1);
      assertThat(survivor.getPath(path + "/results").parseJson().path("rows"))
          .as(report.toString())
          .hasToString("[[\"40000\"]]");
    }
  }
}

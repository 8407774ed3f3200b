package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Fails one part of a query whose result exceeds the 1 MiB that a coordinator withholds. */
class StageFailureTest {
  private static final String GATE_SQL =
      """
      CREATE FUNCTION wait_for_gate() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT pg_try_advisory_xact_lock_shared(42) LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN true;
      END $$;
      CREATE VIEW notes AS SELECT id, repeat('c', 100) AS note FROM generate_series(1, 20000) id WHERE (SELECT wait_for_gate());
      SELECT pg_advisory_lock(42)
      """;

  @Test
  void resultIsDeliveredAfterLossOfNodeThatHasSentItsRows() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("crm")) {
      gate.executeScript(GATE_SQL);
      cluster.waitForGateways();
      ApiClient.Response submission =
          client.postSql(
              "SELECT note, o.id FROM crm.notes n FULL JOIN (SELECT max(id) AS id FROM orders) o USING (id)");
      String path = submission.headers().firstValue("Location").orElseThrow();
      waitForReport(
          client,
          path,
          report ->
              report
                  .path("stages")
                  .valueStream()
                  .filter(stage -> stage.path("node").asText().equals("n1"))
                  .anyMatch(stage -> stage.path("bytes").asLong() > 0));
      cluster.stopNode(1);
      TestPostgres.waitUntil(() -> client.getPath("/v1/cluster").body().contains("dead"));
      cluster.startNode(1);
      cluster.waitUntilReady(1);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      JsonNode report = client.getPath(path + "?wait_ms=30000").parseJson();
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
      assertThat(report.path("row_count").asInt()).isEqualTo(20_001);
    }
  }

  @Test
  void sourceNoneOfWhoseRowsHasLeftIsRetried() throws Exception {
    try (TestCluster cluster = startWithNotes("partitions");
        PostgresConnection gate = cluster.getSource().openConnection("crm");
        Connection connection = cluster.connect(0, "root", "defaultRowFetchSize=100")) {
      cluster.getSource().executeScript("sales", GATE_SQL);
      gate.executeScript(GATE_SQL);
      connection.setAutoCommit(false);
      ResultSet rows = connection.createStatement().executeQuery("TABLE notes");
      assertThat(rows.next()).isTrue();
      terminateGatedStatement(cluster);
      gate.executeScript("SELECT pg_advisory_unlock(42)");
      assertThat(TestCluster.readRows(rows)).hasSize(39_999);
    }
  }

  @Test
  void everyQueryAvoidsTheCopyThatRefusesConnections() throws Exception {
    try (TestCluster cluster = startWithNotes("copies")) {
      for (String source : List.of("crm", "sales")) {
        cluster.getSource().executeScript(source, "CREATE TABLE notes AS SELECT 1 AS id");
      }
      assertThat(cluster.runQuery(0, "TABLE notes")).isEqualTo("1");
      // The larger copy is never the cheaper one.
      cluster
          .getSource()
          .executeScript(
              "sales",
              "INSERT INTO notes SELECT generate_series(2, 500000); ANALYZE notes; DELETE FROM notes WHERE id > 1; CREATE TABLE marker ()");
      assertThat(cluster.runQuery(0, "TABLE sales.marker")).isEmpty();
      cluster.getSource().executeScript("postgres", "DROP DATABASE crm WITH (FORCE)");
      for (int count = 0; count < 20; count++) {
        assertThat(cluster.runQuery(0, "TABLE notes")).isEqualTo("1");
        Thread.sleep(100);
      }
    }
  }

  @Test
  void copyWithoutItsTableGivesAnErrorThatNamesItsSource() throws Exception {
    try (TestCluster cluster = startWithNotes("copies")) {
      String definition = "CREATE TABLE notes AS SELECT 1 AS id";
      for (String source : List.of("crm", "sales")) {
        cluster.getSource().executeScript(source, definition);
      }
      assertThat(cluster.runQuery(0, "TABLE notes")).isEqualTo("1");

      for (String source : List.of("crm", "sales")) {
        cluster.getSource().executeScript(source, "DROP TABLE notes");
        // Until the next import, a query may still read the other copy.
        String answer =
            await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.runQuery(0, "TABLE notes"), text -> !text.equals("1"));
        assertThat(answer).contains("42P01", "source \"%s\" has no table".formatted(source));

        cluster.getSource().executeScript(source, definition);
        assertThat(cluster.runQuery(0, "TABLE notes")).isEqualTo("1");
      }
    }
  }

  @Test
  void answerAfterTheQuorumHasDrainedIsCompleteOnlyOnceTheLogHasItsOutcome() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        PostgresConnection gate = cluster.getSource().openConnection("crm")) {
      gate.executeScript(GATE_SQL);
      cluster.waitForGateways();
      var answer =
          CompletableFuture.supplyAsync(
              () -> cluster.runQuery(0, "SELECT count(*) FROM crm.notes"),
              Thread::startVirtualThread);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
      cluster.stopNode(1);
      gate.executeScript("SELECT pg_advisory_unlock(42)");
      assertThatThrownBy(() -> answer.get(4, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      cluster.startNode(1);
      assertThat(answer.get()).isEqualTo("20000");
    }
  }

  @Test
  void storedQueryRepeatsOnlyTheFailedSourceAfterItsFirstRows() throws Exception {
    try (TestCluster cluster = startWithNotes("partitions");
        PostgresConnection gate = cluster.getSource().openConnection("crm");
        var client = new ApiClient(cluster, 0, "root", "")) {
      cluster.getSource().executeScript("sales", GATE_SQL);
      gate.executeScript(GATE_SQL);
      ApiClient.Response submission = client.postSql("TABLE notes LIMIT 50000");
      String path = submission.headers().firstValue("Location").orElseThrow();
      waitForReport(client, path, report -> report.path("row_count").asInt() > 0);
      terminateGatedStatement(cluster);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      JsonNode report = client.getPath(client.waitForQuery(submission)).parseJson();
      assertThat(report.path("row_count").asInt()).as(report.toString()).isEqualTo(40_000);
      assertThat(report.path("stages").findValuesAsText("site")).containsOnlyOnce("sales");
    }
  }

  private static TestCluster startWithNotes(String key) throws IOException {
    return TestCluster.startWithConfig(text ->
        text.replace(
            "tables:",
            "tables:\n  - {name: notes, %s: [{source: crm}, {source: sales}]}".formatted(key)));
  }

  private static void terminateGatedStatement(TestCluster cluster) {
    TestPostgres.waitUntil(() ->
        cluster
                .getSource()
                .queryLong(
                    "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = 'crm'")
            > 0);
  }

  private static void waitForReport(ApiClient client, String path, Predicate<JsonNode> condition) {
    TestPostgres.waitUntil(() -> {
      try {
        return condition.test(client.getPath(path).parseJson());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    });
  }
}

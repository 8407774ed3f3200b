package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.crosswind.server.IntermittentFailure;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.TestStandby;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shows the known issues that need running nodes. */
class OpenClusterBugsTest {
  @Test
  @IntermittentFailure("a statement's backlog is not discounted until one merged scan is measured")
  void admitsABurstThatMergedScansFinishWithinTheQueueLimit() throws IOException {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      cluster
          .getSource()
          .executeScript(
              "sales",
              "CREATE TABLE receipts AS SELECT id, id % 5000 AS store_id FROM generate_series(1, 2000000) id; ANALYZE receipts");
      String sql = "SELECT count(*) FROM sales.receipts WHERE store_id = ";
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.runQuery(0, sql + 0).equals("400"));
      for (int storeId = 1; storeId < 10; storeId++) {
        cluster.runQuery(0, sql + storeId);
      }
      List<CompletableFuture<String>> answers =
          IntStream.range(0, 200)
              .mapToObj(storeId ->
                  CompletableFuture.supplyAsync(
                      () -> cluster.runQuery(0, sql + storeId), Thread::startVirtualThread))
              .toList();
      assertThat(answers).extracting(CompletableFuture::join).containsOnly("400");
    }
  }

  @Test
  @IntermittentFailure("the choice between a primary and its replica drifts under merged scans")
  void replicaKeepsItsShareOfTwoHundredConcurrentQueries() throws Exception {
    int clientCount = 200;
    int warmUpCount = 400;
    int queryCount = 2000;
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var standby = new TestStandby(cluster.getSource(), "");
        var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      standby.replicateScript(
          "CREATE TABLE receipts AS SELECT id, id % 5000 AS store_id FROM generate_series(1, 100000) id; ANALYZE receipts");
      String sources =
          """
          sources:
            - {name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres',
               replicas: [{name: copy, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}
          """
              .formatted(cluster.getSource().getPort(), standby.getPort());
      cluster.updateConfig(
          0,
          text ->
              text.replace("sources:\n", sources)
                  .replace("limits: {", "limits: {max_queue_ms: 100000000, "));
      String sql = "SELECT count(*) FROM s.receipts WHERE store_id = ";
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.runQuery(0, sql + 0), "20"::equals);
      List<String> servers = Collections.synchronizedList(new ArrayList<>());
      Callable<Boolean> clientLoop =
          () -> {
            try (var client = new ApiClient(cluster, 0, "root", "")) {
              while (servers.size() < queryCount) {
                String path = client.waitForQuery(client.postSql(sql + servers.size()));
                servers.add(client.getPath(path).parseJson().at("/snapshots/0/server").asText());
              }
            }
            return true;
          };

      assertThat(clients.invokeAll(Collections.nCopies(clientCount, clientLoop)))
          .allSatisfy(future -> assertThat(future).succeedsWithin(Duration.ZERO));

      List<Double> shares =
          Lists.transform(
              Lists.partition(servers.subList(warmUpCount, queryCount), clientCount),
              window -> (double) Collections.frequency(window, "copy") / clientCount);
      double medianShare = Quantiles.median().compute(shares);
      assertThat(shares).allSatisfy(share -> assertThat(share).isCloseTo(medianShare, within(0.1)));
    }
  }

  @Test
  @IntermittentFailure("a silent node counts as failed only after 2.5 s")
  void statementOfAPausedCoordinatorEndsWithinTwoSeconds() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3)) {
      cluster.waitForGateways();
      cluster.stopNode(2);
      try (NodeProcess coordinator =
          NodeProcess.startNode(cluster.getDirectory(), cluster.getNode(2))) {
        coordinator.waitUntilQuerySucceeds("SELECT count(*) FROM orders");
        Thread.startVirtualThread(
            new FutureTask<>(() ->
                coordinator.querySortedRows(
                    "root", "SET statement_timeout = 8000; TABLE sales.slow_rows")));
        await().atMost(Duration.ofMinutes(1)).until(() -> cluster.countSlowStatements() == 1);
        try {
          TestCluster.runProcess(
              new ProcessBuilder("/bin/sh", "-c", "kill -STOP " + coordinator.process().pid()), "");
          Thread.sleep(Duration.ofSeconds(2));
          assertThat(cluster.countSlowStatements()).isZero();
        } finally {
          TestCluster.runProcess(
              new ProcessBuilder("/bin/sh", "-c", "kill -CONT " + coordinator.process().pid()), "");
        }
      }
    }
  }

  @Test
  void replicaServesAnExpressionThatIsAddedWhileThePrimaryIsDown() throws IOException {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var standby = new TestStandby(cluster.getSource(), "")) {
      UnaryOperator<String> addReplica =
          text ->
              text.replace("limits: {", "limits: {max_replica_lag_ms: 600000, ")
                  .replace(
                      "/sales'}",
                      "/sales', replicas: [{name: copy, region: r0, url: 'postgresql://reader@127.0.0.1:%d/sales'}]}"
                          .formatted(standby.getPort()));
      cluster.updateConfig(0, addReplica);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.runQuery(0, "EXPLAIN TABLE orders").contains("server copy"));
      Files.writeString(
          cluster.getSource().getDataDirectory().resolve("pg_hba.conf"), "local all all trust");
      cluster
          .getSource()
          .executeScript(
              "postgres",
              "SELECT pg_reload_conf(), pg_sleep(1); SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'reader'");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.runQuery(0, "SELECT min(id) FROM orders"), "1"::equals);
      cluster.updateConfig(
          0,
          text ->
              addReplica
                  .apply(text)
                  .replace(
                      "orders, source: sales",
                      "orders, source: sales, columns: {next_id: id + 1}"));
      assertThat(cluster.runQuery(0, "SELECT min(next_id) FROM orders")).isEqualTo("2");
    }
  }

  @Test
  void actualTimeIncludesAWaitForTheFinalCommit() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      cluster.getSource().executeScript("crm", "CREATE VIEW delayed AS SELECT 1 FROM pg_sleep(3)");
      cluster.waitForGateways();
      var execution = new FutureTask<>(() -> statement.execute("TABLE crm.delayed"));
      Thread.startVirtualThread(execution);
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.countSlowStatements() == 1);
      var stopwatch = Stopwatch.createStarted();
      cluster.stopNode(1);
      Thread.sleep(Duration.ofSeconds(6));
      cluster.startNode(1);
      execution.get();
      String notice = Iterables.getLast(statement.getWarnings()).getMessage();
      assertThat(Double.parseDouble(notice.replaceFirst(".*actual_ms=(\\d+).*", "$1")))
          .isGreaterThan(0.7 * (double) stopwatch.elapsed().toMillis());
    }
  }

  @Test
  void estimatesTheRowsOfARangeOfASourceView() throws Exception {
    checkRangeEstimate("TABLE orders");
  }

  @Test
  @ExpectedToFail(
      value = "a source's view with a filter has no column statistics",
      withExceptions = AssertionError.class)
  void estimatesTheRowsOfARangeOfAFilteredSourceView() throws Exception {
    checkRangeEstimate("SELECT * FROM orders WHERE id <> 7");
  }

  private static void checkRangeEstimate(String viewSql) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "")) {
      cluster.getSource().executeScript("sales", "CREATE VIEW all_orders AS " + viewSql);
      for (String relation : List.of("orders", "all_orders")) {
        String path =
            client.waitForQuery(
                client.postSql(
                    "SELECT id FROM sales.%s WHERE id BETWEEN 1 AND 10000".formatted(relation)));
        assertThat(client.getPath(path).parseJson().at("/stages/0/estimated_rows").asLong())
            .as(relation)
            .isBetween(5_000L, 20_000L);
      }
    }
  }
}

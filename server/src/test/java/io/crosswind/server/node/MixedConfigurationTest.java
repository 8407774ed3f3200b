package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Queries nodes that hold different configuration files. Node 1 is the gateway of {@code sales}.
 */
class MixedConfigurationTest {
  @Test
  void queryWaitsUntilItsCoordinatorAndGatewayAgreeOnASourcesUrl() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      cluster.waitForGateways();
      cluster.getSource().executeScript("postgres", "DELETE FROM orders WHERE id > 100");
      cluster
          .getSource()
          .executeScript(
              "crm", "CREATE TABLE orders AS SELECT generate_series(101, 40000)::bigint AS id");
      UnaryOperator<String> split =
          text ->
              text.replace("/sales'", "/postgres'")
                  .replace(
                      "orders, source: sales",
                      "orders, partitions: [{source: sales}, {source: crm}]");
      cluster.updateConfig(1, split);

      CompletableFuture<String> answer = startQuery(cluster, "SELECT count(*) FROM orders");
      cluster.updateConfig(0, split);

      assertThat(answer.get()).isEqualTo("40000");
    }
  }

  @Test
  void queryComparesTextUnderOneLocale() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3)) {
      for (String source : List.of("crm", "sales")) {
        cluster
            .getSource()
            .executeScript(
                source,
                "CREATE TABLE names AS SELECT 'Zebra' || md5(id::text) AS name FROM generate_series(1, 200000) id; ANALYZE names");
        assertThat(cluster.runQuery(0, "SELECT count(*) FROM %s.names".formatted(source)))
            .isEqualTo("200000");
      }
      cluster.restartNode(0, text -> text + "postgres: {locale: en-US}\n");
      cluster.waitForGateways();
      TestPostgres.waitUntil(
          () -> cluster.runQuery(0, "SELECT count(*) FROM crm.names WHERE name < 'b'").equals("0"));

      assertThat(cluster.runQuery(0, "SELECT count(*) FROM sales.names WHERE name < 'b'"))
          .matches("0|40001 .*another default locale.*");
    }
  }

  /** Returns once the query has ended, or has waited for a second. */
  private static CompletableFuture<String> startQuery(TestCluster cluster, String sql) {
    var answer =
        CompletableFuture.supplyAsync(() -> cluster.runQuery(0, sql), Thread::startVirtualThread);
    answer.copy().completeOnTimeout("", 1, TimeUnit.SECONDS).join();
    return answer;
  }

  @Test
  void eachNodeAppliesTheExpressionsOfItsOwnFile() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      cluster.waitForGateways();
      cluster.updateConfig(
          0,
          text ->
              text.replace(
                  "orders, source: sales", "orders, source: sales, columns: {next_id: id + 1}"));
      assertThat(cluster.runQuery(0, "SELECT min(next_id) FROM orders")).isEqualTo("2");
    }
  }

  @Test
  void queriesRunWhileNodesRotateToASecondRole() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      cluster.waitForGateways();
      cluster
          .getSource()
          .executeScript("postgres", "CREATE ROLE second_reader LOGIN IN ROLE reader");
      cluster.updateConfig(0, text -> text.replace("reader@", "second_reader@"));
      assertThat(cluster.runQuery(0, "SELECT count(*) FROM orders")).isEqualTo("40000");
    }
  }

  @Test
  @ExpectedToFail(
      value = "each private PostgreSQL assigns its own OIDs",
      withExceptions = AssertionError.class)
  void importedTypeHasOneOidOnAllNodes() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      cluster
          .getSource()
          .executeScript(
              "crm", "CREATE TYPE grade AS ENUM ('a'); CREATE TABLE grades (value grade)");
      cluster.runQuery(0, "TABLE crm.grades");
      cluster.restartNode(1, text -> text);
      cluster.waitUntilReady(1);
      cluster.runQuery(1, "TABLE crm.grades");
      String sql = "SELECT 'grade'::regtype::oid";
      assertThat(Long.parseLong(cluster.runQuery(1, sql)))
          .isEqualTo(Long.parseLong(cluster.runQuery(0, sql)));
    }
  }
}

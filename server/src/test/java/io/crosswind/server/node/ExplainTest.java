package io.crosswind.server.node;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExplainTest {
  @Test
  void showsCriticalPathSourcePlanAndMissingIndex() throws SQLException {
    String text =
        explainQuery(
            TestCluster.getOpen(),
            "ann",
            "ANALYZE SELECT id FROM orders WHERE ordered_at > '2024-03-02' AND amount = 77.25");

    assertThat(text)
        .containsPattern("Critical path:\n  until .* server sales via n0, takes ")
        .containsPattern("Plan of the slowest statement, \\d+, on sales:\n.*Seq Scan on orders")
        .endsWith("CREATE INDEX CONCURRENTLY ON \"public\".\"orders\" (amount, ordered_at);");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = 7",
        "customer_id > 3",
        "amount + 1 = 5",
        "amount = 3 OR ordered_at < '2024-03-02'"
      })
  void advisesNoIndexThatWouldNotHelp(String condition) throws SQLException {
    assertThat(
            explainQuery(
                TestCluster.getOpen(),
                "ann",
                "ANALYZE SELECT max(amount) FROM orders WHERE " + condition))
        .contains("Plan of the slowest statement")
        .doesNotContain("CREATE INDEX");
  }

  @Test
  void explainsStatementWithParameters() throws SQLException {
    assertThat(
            explainQuery(
                TestCluster.getOpen(),
                "ann",
                "ANALYZE SELECT o.id FROM customers c JOIN orders o ON o.amount = c.id WHERE c.name = 'customer 3'"))
        .containsPattern(
            "(?s)Plan of the slowest statement.*\\$1.*CREATE INDEX CONCURRENTLY ON \"public\".\"orders\" \\(amount\\);");
  }

  @Test
  void namesTheConditionThatStaysOnTheNodes() throws SQLException {
    assertThat(
            explainQuery(
                TestCluster.getOpen(),
                "ann",
                "SELECT id FROM orders WHERE id < 9 AND to_char(amount, '9D9') = '1.5'"))
        .containsOnlyOnce("Not pushed down")
        .contains(
            "Not pushed down to sales: a condition on orders (amount) with to_char, because it is volatile, or has a function");
  }

  @Test
  void collapsesEqualStagesUnlessVerbose() throws Exception {
    try (TestCluster cluster = TestCluster.startWithConfig(ExplainTest::addPartitionedTable)) {
      String sql = "SELECT count(*) FROM parts WHERE id < 10";

      assertThat(explainQuery(cluster, "ann", "ANALYZE " + sql))
          .containsPattern(
              "5 equal stages \\[\\d+-\\d+]; the slowest is \\d+ at server part\\d via n0\n.*\n  actual: +rows=5 ")
          .containsOnlyOnce("SELECT count(*) FROM");
      assertThat(
              explainQuery(cluster, "ann", "(VERBOSE) " + sql)
                  .lines()
                  .filter(line -> line.matches("Stage \\d+ at server part.*")))
          .hasSize(5);
    }
  }

  @Test
  void hidesThePlanOfASourceViewFromUserWithoutAllGrants() throws SQLException {
    TestCluster cluster = TestCluster.getSecured();
    cluster
        .getSource()
        .executeScript(
            "sales",
            "CREATE VIEW large_orders AS SELECT id FROM orders WHERE amount > 9876; GRANT SELECT ON large_orders TO reader");
    try {
      String sql = "ANALYZE SELECT count(*) FROM sales.large_orders";

      assertThat(explainQuery(cluster, "root", sql)).contains("amount > '9876'");
      assertThat(explainQuery(cluster, "analyst", sql))
          .contains("Critical path")
          .doesNotContain("amount");
    } finally {
      cluster.getSource().executeScript("sales", "DROP VIEW large_orders");
    }
  }

  private static String addPartitionedTable(String config) {
    String url = config.replaceFirst("(?s).*('postgresql:[^']*/sales').*", "$1");
    var sources = new StringBuilder();
    var partitions = new StringJoiner(", ");
    for (int index = 0; index < 5; index++) {
      sources.append("  - {name: part%d, region: r0, url: %s}\n".formatted(index, url));
      partitions.add("{source: part%d, table: orders}".formatted(index));
    }
    return config.replace(
        "tables:\n",
        "%stables:\n  - {name: parts, partitions: [%s]}\n".formatted(sources, partitions));
  }

  private static String explainQuery(TestCluster cluster, String user, String text)
      throws SQLException {
    try (Connection connection = cluster.connect(0, user)) {
      return String.join("\n", queryRows(connection, "EXPLAIN " + text));
    }
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.postgres.PostgresConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans that divide a sort, a window or a group among nodes return PostgreSQL's rows. */
class PartitionedPlanTest {
  private static final int MAX_SEED = 400;
  private static final int MATCHING_PLAN_COUNT = 2;
  private static final String ROWS =
      "(SELECT o.id, o.customer_id k, nullif(c.id % 3, 2) g, nullif(o.id % 97, 5) * 0.5 v FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.id <= 3000) t";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.startUnshared(2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rank() OVER (ORDER BY v)",
        "row_number() OVER (PARTITION BY g ORDER BY v DESC, id)",
        "ntile(7) OVER (PARTITION BY g ORDER BY v NULLS FIRST, id)",
        "ntile(5000) OVER (ORDER BY v, id)",
        "sum(v) FILTER (WHERE id > 2900) OVER (ORDER BY v DESC NULLS LAST)",
        "avg(id) OVER (PARTITION BY g ORDER BY v, id ROWS UNBOUNDED PRECEDING)",
        "min(id) OVER (ORDER BY v), max(id) OVER (ORDER BY v), count(v) OVER (ORDER BY v)"
      })
  void dividesAWindowIntoRanges(String calls) throws SQLException {
    checkRandomPlans(
        "SELECT id, %s FROM %s ORDER BY id".formatted(calls, ROWS),
        "RangeAssignment.*rangeCount=128");
  }

  @Test
  void dividesAWindowAmongStagesOfThePrivatePostgres() throws SQLException {
    checkRandomPlans(
        "SELECT id, rank() OVER (PARTITION BY g ORDER BY v) FROM %s ORDER BY id".formatted(ROWS),
        "RangeAssignment.*rangeCount=128",
        "java_operators",
        12);
  }

  @Test
  void joinsAWindowWithoutOrderWithItsTotals() throws SQLException {
    checkRandomPlans(
        "SELECT id, avg(v) OVER (PARTITION BY g) FROM %s ORDER BY id".formatted(ROWS),
        "(?s)^(?!.*(Window|OVER))");
  }

  @Test
  void sortsRangesOnSeveralNodes() throws SQLException {
    checkRandomPlans(
        "SELECT v, g, id FROM %s ORDER BY v DESC, g, id".formatted(ROWS), "Concatenation");
  }

  @Test
  void dividesTheDistinctValuesOfOneGroup() throws SQLException {
    checkRandomPlans(
        "SELECT count(DISTINCT k), count(*) FROM " + ROWS, "(?s)^(?=(.*Aggregate \\[\\]){3})");
  }

  @Test
  void readsKeysInsideAndOutsideAPredictedRangeOnce() throws SQLException {
    checkRandomPlans(
        "SELECT c.id, o.id FROM customers c JOIN orders o ON o.customer_id = c.id WHERE o.amount BETWEEN 4 AND 6.25 ORDER BY 1, 2",
        "LIMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o.id BETWEEN t.low AND t.high",
        "o.id > t.low AND o.id < t.high - 1",
        "o.id < t.high AND o.customer_id > t.low"
      })
  void mergesTheKeyRangesOfSeveralStages(String condition) throws SQLException {
    String ranges =
        """
        (SELECT id::bigint low, id + 3::bigint high FROM customers WHERE id < 9
        UNION ALL SELECT id, id + 40 FROM orders WHERE id = 5
        UNION ALL SELECT id * 90::bigint, id * 91::bigint FROM customers WHERE id = 7) t\
        """;
    checkRandomPlans(
        "SELECT t.low, o.id FROM %s JOIN orders o ON %s ORDER BY 1, 2".formatted(ranges, condition),
        "Window");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o.id BETWEEN t.low AND t.high",
        "o.id > t.low AND o.id < t.high",
        "o.id >= t.low AND o.id < t.high",
        "o.id <= t.high",
        "o.id BETWEEN t.low - 0.5 AND t.high + 0.5",
        "o.amount BETWEEN t.low / 4.0 AND t.high / 4.0",
        "o.id >= t.low::int AND o.id <= t.high"
      })
  void keepsTheRowsOfTouchingEmptyAndNullKeyRanges(String condition) throws SQLException {
    String ranges =
        """
        (SELECT id::bigint low, id + 5::bigint high FROM customers WHERE id = 5
        UNION ALL SELECT id, id + 5::bigint FROM orders WHERE id = 10
        UNION ALL SELECT nullif(id, 3), id * 20::bigint FROM customers WHERE id = 3
        UNION ALL SELECT id, nullif(id, 2) FROM orders WHERE id = 2
        UNION ALL SELECT id, id - 9::bigint FROM orders WHERE id = 30
        UNION ALL SELECT id, id FROM customers WHERE id < 0
        UNION ALL SELECT id * 6::bigint, id * 7::bigint FROM customers WHERE id = 7) t\
        """;
    checkRandomPlans(
        "SELECT coalesce(t.low, 0), o.id FROM %s JOIN orders o ON %s ORDER BY 1, 2"
            .formatted(ranges, condition),
        "\\)\\[2]");
  }

  private static void checkRandomPlans(String sql, String planPattern) throws SQLException {
    checkRandomPlans(sql, planPattern, "", MATCHING_PLAN_COUNT);
  }

  /**
   * Checks the first {@code planCount} random plans whose description contains {@code planPattern}.
   */
  private static void checkRandomPlans(
      String sql, String planPattern, String disabledRewrites, int planCount) throws SQLException {
    try (Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement();
        PostgresConnection reference = cluster.getSource().openConnection("postgres")) {
      List<String> expected =
          TestBatches.listRows(reference.execute(sql).batches()).stream()
              .map(row -> String.join("|", row))
              .toList();
      statement.execute("SET crosswind.disabled_rewrites = '%s'".formatted(disabledRewrites));
      int matchCount = 0;
      for (int seed = 1; seed <= MAX_SEED && matchCount < planCount; seed++) {
        statement.execute("SET crosswind.random_plan_seed = " + seed);
        if (Pattern.compile(planPattern)
            .matcher(String.join("\n", TestCluster.queryRows(connection, "EXPLAIN " + sql)))
            .find()) {
          matchCount++;
          assertThat(TestCluster.queryRows(connection, sql))
              .as("seed %d", seed)
              .isEqualTo(expected);
        }
      }
      assertThat(matchCount).isEqualTo(planCount);
    }
  }
}

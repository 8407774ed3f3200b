package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Results for which one PostgreSQL has two answers, depending on its plan. Each expected failure
 * asserts its usual one. See journal/bugs/bug-plan-dependent-results.md.
 */
class PlanDependentResultsTest {
  private static final String FAILING_INSERT =
      "INSERT INTO log SELECT 1 / n FROM generate_series(2, 0, -1) n";

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript(
        "a", "CREATE SCHEMA a; CREATE TABLE a.items AS SELECT 1 AS id, -'NaN'::float8 AS ratio");
    node = new TestNode(directory.resolve("node"), server, List.of("a"), "");
    node.awaitTable("a.items");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void postgresHasTwoAnswers() throws SQLException {
    assertThat(queryTotal(connectToSource("options=-c%20plan_cache_mode=force_generic_plan")))
        .isNotEqualTo(queryTotal(connectToSource("")));
    assertThat(queryNextIdentity(connectToSource(""), FAILING_INSERT + " ORDER BY 1"))
        .isNotEqualTo(queryNextIdentity(connectToSource(""), FAILING_INSERT));
    assertThat(queryAfterZoneChange(connectToSource("prepareThreshold=1"), "DISCARD PLANS"))
        .isNotEqualTo(queryAfterZoneChange(connectToSource("prepareThreshold=1"), "SELECT"));
  }

  @Test
  @ExpectedToFail(
      value = "the total is that of the generic plan",
      withExceptions = AssertionError.class)
  void nullParameterInARollupKeyHasTheTotalOfTheCustomPlan() throws SQLException {
    assertThat(queryTotal(node.connect(""))).isEqualTo(queryTotal(connectToSource("")));
  }

  @Test
  @ExpectedToFail(
      value = "the write starts only after its query has succeeded",
      withExceptions = AssertionError.class)
  void failedInsertConsumesIdentityValues() throws SQLException {
    assertThat(queryNextIdentity(node.connect(""), FAILING_INSERT))
        .isEqualTo(queryNextIdentity(connectToSource(""), FAILING_INSERT));
  }

  @Test
  @ExpectedToFail(
      value = "each execution analyzes the text again",
      withExceptions = AssertionError.class)
  void preparedLiteralKeepsTheZoneOfItsPreparation() throws SQLException {
    assertThat(queryAfterZoneChange(node.connect("prepareThreshold=1"), "SELECT"))
        .isEqualTo(queryAfterZoneChange(connectToSource("prepareThreshold=1"), "SELECT"));
  }

  @Test
  @ExpectedToFail(value = "the text NaN has no sign", withExceptions = AssertionError.class)
  void nanKeepsItsSignBetweenStages() throws SQLException {
    String sql = "SELECT float8send(max(ratio) OVER (ORDER BY random())) FROM a.items";
    try (Connection actual = node.connect("options=-c%20crosswind.disabled_rewrites=all");
        Connection expected = connectToSource("")) {
      assertThat(TestCluster.queryRows(actual, sql))
          .isEqualTo(TestCluster.queryRows(expected, sql));
    }
  }

  private static Connection connectToSource(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/a?user=postgres&%s".formatted(server.getPort(), options));
  }

  private static List<String> queryTotal(Connection connection) throws SQLException {
    // The driver's placeholder becomes $1, so that both keys are equal.
    String sql =
        """
        SELECT coalesce(CASE WHEN id > ? THEN 'high' ELSE 'low' END, 'all')
        FROM a.items GROUP BY ROLLUP (CASE WHEN id > $1 THEN 'high' ELSE 'low' END) ORDER BY 1
        """;
    try (connection;
        var statement = connection.prepareStatement(sql)) {
      statement.setNull(1, Types.INTEGER);
      return TestCluster.readRows(statement.executeQuery());
    }
  }

  private static List<String> queryNextIdentity(Connection connection, String insert)
      throws SQLException {
    try (connection;
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log (code int, id int GENERATED ALWAYS AS IDENTITY)");
      assertThatThrownBy(() -> statement.execute(insert))
          .hasFieldOrPropertyWithValue("SQLState", "22012");
      statement.execute("INSERT INTO log VALUES (1)");
      return TestCluster.queryRows(connection, "SELECT id FROM log");
    }
  }

  private static List<String> queryAfterZoneChange(Connection connection, String command)
      throws SQLException {
    try (connection;
        var statement = connection.createStatement();
        var prepared =
            connection.prepareStatement(
                "SELECT extract(epoch FROM timestamptz '1970-01-02')::int")) {
      statement.execute("SET TimeZone = 'UTC'");
      prepared.execute();
      statement.execute("SET TimeZone = 'Asia/Tokyo'");
      statement.execute(command);
      return TestCluster.readRows(prepared.executeQuery());
    }
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Checks that a query uses the row types that the views had at its submission. */
class ViewRowTypeTest {
  private static final String CREATE_SQL =
      """
      DROP VIEW IF EXISTS rate, line CASCADE;
      CREATE VIEW rate AS SELECT 'old'::varchar(3) AS tariff, id + 99 AS price FROM customers WHERE id = 1;
      CREATE VIEW line AS SELECT 1 AS id;
      CREATE VIEW parsed AS SELECT to_json(json_populate_record(NULL::rate, json_build_object('price', n))) AS document FROM sales.gated;
      CREATE VIEW nested AS SELECT r AS inner_row FROM rate r
      """;
  private static final String APPEND_SQL =
      """
      CREATE OR REPLACE VIEW rate AS SELECT 'new'::varchar(3) AS tariff, 999 AS price, 7 AS extra;
      CREATE OR REPLACE VIEW line AS SELECT 2 AS id, 7 AS extra
      """;
  private static final String SWAP_SQL =
      "DROP VIEW rate CASCADE; CREATE VIEW rate AS SELECT 999 AS price, 'new'::varchar(3) AS tariff";
  private static final String DROP_SQL = "DROP VIEW rate, line CASCADE";
  private static final String WHOLE_ROW_SQL =
      "SELECT a[1], a[:1] FROM (SELECT array_agg(r ORDER BY n) AS a FROM rate r, sales.gated) q";
  private static final String WHOLE_ROW_RESULT = "[(old,100)|{\"(old,100)\"}]";
  private static final String POPULATE_SQL =
      "SELECT r.* FROM sales.gated, jsonb_populate_record(NULL::rate, jsonb_build_object('tariff', 'a', 'price', n)) r";
  private static final String EXPANSION_SQL =
      "SELECT u.* FROM (SELECT array_agg(r ORDER BY n) AS a FROM rate r, sales.gated) q, unnest(a) u";

  private static TestCluster cluster;
  private static PostgresConnection gate;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startSecuredWithConfig(text -> text);
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "ana", "--grant", "sales.gated");
    gate = cluster.getSource().openConnection("sales");
    RecoveryFixtures.createGatedView(gate);
    gate.executeScript("SELECT pg_advisory_unlock(42)");
    TestPostgres.waitUntil(() -> runScript("ana", "TABLE sales.gated").equals("[10]"));
  }

  @AfterAll
  static void stopCluster() {
    gate.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {APPEND_SQL, SWAP_SQL, DROP_SQL})
  void returnsWholeRowsOfTheSubmission(String changeSql) throws Exception {
    assertThat(queryDuringChange(changeSql, WHOLE_ROW_SQL)).isEqualTo(WHOLE_ROW_RESULT);
    assertThat(queryDuringChange(changeSql, WHOLE_ROW_SQL.replace("rate", "nested")))
        .startsWith("[(\"(old,100)\")|");
    assertThat(queryDuringChange(changeSql, EXPANSION_SQL)).isEqualTo("[old|100]");
  }

  @Test
  void returnsWholeRowsOfAViewWithTheNameOfABuiltInType() throws Exception {
    assertThat(queryDuringChange(APPEND_SQL, WHOLE_ROW_SQL.replace("rate", "line")))
        .isEqualTo("[(1)|{(1)}]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(pg_typeof(a[1]) = ANY ('{rate}'::regtype[]))",
        "'{rate}'::regtype[]",
        "'{rate}'::regclass[]",
        "'rate'::regclass"
      })
  void refusesAnOidConstantThatNoStageCanResolveToTheRestoredView(String expression)
      throws Exception {
    String sql = WHOLE_ROW_SQL.replace("a[:1]", expression + "::text");

    assertThat(queryDuringChange("SELECT 1", sql)).containsAnyOf("|true", "rate");
    assertThat(queryDuringChange(APPEND_SQL, sql)).isEqualTo("0A000");
  }

  @Test
  @ExpectedToFail(
      value = "no stage can resolve the constant to the restored view",
      withExceptions = AssertionError.class)
  void resolvesARegclassConstantToTheRestoredView() throws Exception {
    assertThat(
            queryDuringChange(APPEND_SQL, WHOLE_ROW_SQL.replace("a[:1]", "'rate'::regclass::text")))
        .isEqualTo("[(old,100)|rate]");
  }

  @Test
  void cursorReturnsWholeRowsOfTheSubmission() throws Exception {
    assertThat(
            queryDuringChange(
                APPEND_SQL, "BEGIN; DECLARE c CURSOR FOR " + WHOLE_ROW_SQL, "FETCH c"))
        .isEqualTo(WHOLE_ROW_RESULT);
  }

  @Test
  @ExpectedToFail(
      value = "a binary result is encoded with the installed row type",
      withExceptions = AssertionError.class)
  void binaryCopyReturnsWholeRowsOfTheSubmission() throws Exception {
    assertThat(runDuringChange(APPEND_SQL, ViewRowTypeTest::copyBinaryRows)).contains("old");
  }

  @Test
  void binaryCopyNeverReadsTheLaterDefinition() throws Exception {
    assertThat(runDuringChange(APPEND_SQL, ViewRowTypeTest::copyBinaryRows))
        .containsAnyOf("old", "40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {APPEND_SQL, SWAP_SQL, DROP_SQL})
  void keepsAViewThatIsUsedOnlyAsAType(String changeSql) throws Exception {
    assertThat(queryDuringChange(changeSql, POPULATE_SQL)).isEqualTo("[a|10]");
    assertThat(
            queryDuringChange(
                changeSql, "SELECT to_json(ROW(n || 'abc', n)::rate) FROM sales.gated"))
        .isEqualTo("[{\"tariff\":\"10a\",\"price\":10}]");
    assertThat(queryDuringChange(changeSql, "TABLE parsed"))
        .isEqualTo("[{\"tariff\":null,\"price\":10}]");
  }

  @ParameterizedTest
  @ValueSource(strings = {APPEND_SQL, DROP_SQL})
  void keepsAViewThatIsUsedOnlyInAColumnDefinitionList(String changeSql) throws Exception {
    assertThat(
            queryDuringChange(
                changeSql,
                "SELECT to_json(x.r) FROM sales.gated, jsonb_to_record(jsonb_build_object('r', jsonb_build_object('price', n))) x (r rate)"))
        .isEqualTo("[{\"tariff\":null,\"price\":10}]");
  }

  @Test
  void keepsNestedRowTypesInAColumnDefinitionList() throws Exception {
    assertThat(
            queryDuringChange(
                APPEND_SQL,
                "SELECT to_json(x.r) FROM sales.gated, jsonb_to_record(jsonb_build_object('r', jsonb_build_object('inner_row', jsonb_build_object('price', n)))) x (r nested)"))
        .isEqualTo("[{\"inner_row\":{\"tariff\":null,\"price\":10}}]");
  }

  @Test
  @ExpectedToFail(
      value = "constants are printed on a connection that lacks the restored row type",
      withExceptions = AssertionError.class)
  void keepsTheRowTypeOfAConstant() throws Exception {
    assertThat(
            queryDuringChange(
                APPEND_SQL,
                "SELECT (jsonb_populate_record('(a,5)'::rate, jsonb_build_object('price', n)))::text FROM sales.gated"))
        .isEqualTo("[(a,10)]");
  }

  @Test
  void pinnedRowTypeNeedsNoGrantAndGivesNone() throws Exception {
    assertThat(runDuringChange(SWAP_SQL, () -> runScript("ana", POPULATE_SQL))).isEqualTo("[a|10]");

    assertThat(runScript("root", CREATE_SQL, "SELECT 1")).isEqualTo("[1]");
    assertThat(runScript("ana", "SELECT NULL::rate, price FROM rate")).isEqualTo("42501");
  }

  @Test
  void transactionReadsAViewThatUsesTheRowTypeOfItsUncommittedView() {
    assertThat(
            runScript(
                "root",
                CREATE_SQL,
                "CREATE VIEW typed AS SELECT NULL::rate IS NULL",
                "TABLE typed"))
        .isEqualTo("[t]");

    assertThat(runScript("root", "BEGIN; " + APPEND_SQL, "TABLE typed")).isEqualTo("[t]");
  }

  @Test
  void takeoverKeepsTheRowTypesOfTheSubmission() throws Exception {
    try (TestCluster nodes = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(nodes, 2, "root", "");
        var survivor = new ApiClient(nodes, 0, "root", "");
        Connection connection = nodes.connect(0, "root");
        Statement statement = connection.createStatement();
        PostgresConnection takeoverGate = nodes.getSource().openConnection("sales")) {
      RecoveryFixtures.createGatedView(takeoverGate);
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("gated"));
      statement.execute(CREATE_SQL);
      Map<String, ApiClient.Response> submissions = new LinkedHashMap<>();
      submissions.put("[[\"a\",\"10\"]]", coordinator.postSql(POPULATE_SQL));
      submissions.put("[[\"old\",\"100\"]]", coordinator.postSql(EXPANSION_SQL));

      statement.execute(SWAP_SQL);
      nodes.stopBusyNode(2);
      takeoverGate.executeScript("SELECT pg_advisory_unlock(42)");

      for (var submission : submissions.entrySet()) {
        assertThat(
                survivor.getPath(survivor.waitForQuery(submission.getValue()) + "/results").body())
            .contains(submission.getKey());
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a type that is named in a string is not pinned",
      withExceptions = AssertionError.class)
  void keepsAViewThatIsNamedOnlyInAString() throws Exception {
    assertThat(queryPostgres18DuringChange("pg_input_is_valid('(a,' || n || ')', 'rate')::text"))
        .contains("[[\"true\"]]");
  }

  @Test
  void keepsAViewThatIsUsedOnlyInAReturningClause() throws Exception {
    assertThat(
            queryPostgres18DuringChange(
                "JSON_QUERY(jsonb_build_object('price', n), '$' RETURNING rate)::text"))
        .contains("[[\"(,10)\"]]");
  }

  /** Returns the HTTP result of {@code expression}, during which {@code rate} gains a column. */
  private static String queryPostgres18DuringChange(String expression) throws Exception {
    Path binaryDirectory =
        Path.of(System.getProperty("crosswind.home"), ".tools/postgresql-18/bin");
    assumeTrue(Files.isDirectory(binaryDirectory), "PostgreSQL 18 is not installed");
    try (TestCluster nodes =
            TestCluster.startWithConfig(
                sections -> sections + "postgres: {bin_dir: '%s'}\n".formatted(binaryDirectory));
        var client = new ApiClient(nodes, 0, "root", "");
        Connection connection = nodes.connect(0, "root");
        Statement statement = connection.createStatement();
        PostgresConnection sourceGate = nodes.getSource().openConnection("sales")) {
      RecoveryFixtures.createGatedView(sourceGate);
      TestPostgres.waitUntil(() -> client.getPath("/v1/tables").body().contains("gated"));
      statement.execute(CREATE_SQL);
      ApiClient.Response submission =
          client.postSql("SELECT %s FROM sales.gated".formatted(expression));

      statement.execute(APPEND_SQL);
      statement.execute("TABLE rate");
      sourceGate.executeScript("SELECT pg_advisory_unlock(42)");

      return client.getPath(client.waitForQuery(submission) + "/results").body();
    }
  }

  @Test
  void everyNodeSeesACommittedRowType() throws Exception {
    try (TestCluster nodes = TestCluster.startUnshared(3);
        Connection writer = nodes.connect(0, "root");
        Statement statement = writer.createStatement();
        Connection reader = nodes.connect(2, "root")) {
      for (int index = 0; index < 10; index++) {
        statement.execute("DROP VIEW IF EXISTS shape; CREATE VIEW shape AS SELECT 1 AS c" + index);

        assertThat(
                TestCluster.queryRows(
                    reader, "SELECT to_json(ROW(id)::shape) FROM customers WHERE id = 1"))
            .containsExactly("{\"c%d\":1}".formatted(index));
      }
    }
  }

  private static String copyBinaryRows() throws Exception {
    try (Connection connection = cluster.connect(0, "root")) {
      var output = new ByteArrayOutputStream();
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (%s) TO STDOUT (FORMAT binary)".formatted(WHOLE_ROW_SQL), output);
      return output.toString(StandardCharsets.ISO_8859_1);
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String queryDuringChange(String changeSql, String... statements) throws Exception {
    return runDuringChange(changeSql, () -> runScript("root", statements));
  }

  /** Commits {@code changeSql} while {@code query} waits for {@code sales.gated}. */
  private static String runDuringChange(String changeSql, Callable<String> query) throws Exception {
    assertThat(runScript("root", CREATE_SQL, "SELECT 1")).isEqualTo("[1]");
    var outcome = new FutureTask<>(query);
    gate.executeScript("SELECT pg_advisory_lock(42)");
    try {
      Thread.startVirtualThread(outcome);
      TestPostgres.waitUntil(() -> outcome.isDone() || cluster.countSlowStatements() == 1);
      assertThat(outcome).isNotDone();
      assertThat(runScript("root", changeSql, "SELECT 1")).isEqualTo("[1]");
    } finally {
      gate.executeScript("SELECT pg_advisory_unlock(42)");
    }
    return outcome.get();
  }

  /** Returns the rows of the last of {@code statements}, or the SQLSTATE of the first failure. */
  private static String runScript(String user, String... statements) {
    try (Connection connection = cluster.connect(0, user, "preferQueryMode=simple");
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < statements.length - 1; index++) {
        statement.execute(statements[index]);
      }
      return TestCluster.queryRows(connection, statements[statements.length - 1]).toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}

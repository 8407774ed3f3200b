package io.crosswind.server.node;

import static io.crosswind.server.node.RecoveryFixtures.addRelations;
import static io.crosswind.server.node.RecoveryFixtures.createGatedView;
import static io.crosswind.server.node.RecoveryFixtures.describeOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A query restarts after its {@code tables} entry was edited. */
class EditedEntryTest {
  private static final String WHOLE_ROW_SQL =
      "SELECT a[1], a[:1] FROM (SELECT array_agg(f ORDER BY n) AS a FROM fees f, sales.gated) q";

  @Test
  void restartReadsTheTableMappingOfTheSubmission() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT")).isEqualTo("[{\"cents\": 301}]");
  }

  @Test
  void restartAfterDdlNeverReadsAnEditedEntry() throws Exception {
    assertThat(queryDuringEntryEdit("ALTER TABLE charges ADD note text")).isEqualTo("40001");
  }

  @Test
  void restartReturnsWholeRowsOfTheTableMappingOfTheSubmission() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT", cluster -> describeOutcome(cluster, WHOLE_ROW_SQL)))
        .isEqualTo("[(301)|{(301)}]");
  }

  @Test
  @ExpectedToFail(
      value = "a cursor fails if the OID of a column's type changes",
      withExceptions = AssertionError.class)
  void restartedCursorReturnsWholeRowsOfTheTableMappingOfTheSubmission() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT", EditedEntryTest::fetchWholeRows))
        .isEqualTo("[(301)|{(301)}]");
  }

  @Test
  @ExpectedToFail(
      value = "a binary result is encoded with the installed row type",
      withExceptions = AssertionError.class)
  void restartReturnsBinaryWholeRowsOfTheTableMappingOfTheSubmission() throws Exception {
    // One field of type integer (OID 23), with 4 bytes and the value 301.
    assertThat(queryDuringEntryEdit("SELECT", EditedEntryTest::queryBinaryWholeRow))
        .isEqualTo("%08x%08x%08x%08x".formatted(1, 23, 4, 301));
  }

  @Test
  void cursorNeverReadsWholeRowsOfAnEditedEntry() throws Exception {
    assertThat(queryDuringEntryEdit("SELECT", EditedEntryTest::fetchWholeRows))
        .isIn("[(301)|{(301)}]", "40001");
  }

  @Test
  void restartResolvesARegtypeConstantToTheRestoredRowType() throws Exception {
    String sql =
        "SELECT a[1], pg_typeof(a) = 'fees[]'::regtype, 'fees'::regtype::text"
            + " FROM (SELECT array_agg(f ORDER BY n) AS a FROM fees f, sales.gated) q";
    assertThat(queryDuringEntryEdit("SELECT", cluster -> describeOutcome(cluster, sql)))
        .isEqualTo("[(301)|t|fees]");
  }

  private static String queryBinaryWholeRow(TestCluster cluster) {
    String typeOid = cluster.runQuery(0, "SELECT 'fees'::regtype::oid");
    try (Connection connection =
            cluster.connect(0, "root", "prepareThreshold=-1", "binaryTransferEnable=" + typeOid);
        var statement = connection.prepareStatement(WHOLE_ROW_SQL);
        var rows = statement.executeQuery()) {
      return rows.next() ? HexFormat.of().formatHex(rows.getBytes(1)) : "";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String fetchWholeRows(TestCluster cluster) {
    try (Connection connection = cluster.connect(0, "root", "preferQueryMode=simple");
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; DECLARE c CURSOR FOR " + WHOLE_ROW_SQL);
      return TestCluster.queryRows(connection, "FETCH c").toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String queryDuringEntryEdit(String sourceSql) throws Exception {
    String sql = "SELECT jsonb_agg(f) FILTER (WHERE cents > n) -> 0 FROM fees f, sales.gated";
    return queryDuringEntryEdit(sourceSql, cluster -> describeOutcome(cluster, sql));
  }

  private static String queryDuringEntryEdit(String sourceSql, Function<TestCluster, String> query)
      throws Exception {
    String table = "- {name: fees, source: crm, table: charges, columns: {%s}}\n";
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      cluster.getSource().executeScript("crm", "CREATE TABLE charges AS SELECT 300 AS cents");
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("cents: cents + 1"), ""));
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "TABLE fees").equals("[301]"));
      CompletableFuture<String> outcome =
          CompletableFuture.supplyAsync(() -> query.apply(cluster), Thread::startVirtualThread);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);

      cluster.getSource().executeScript("crm", sourceSql);
      cluster.updateConfig(0, text -> addRelations(text, table.formatted("tax: cents / 10"), ""));
      TestPostgres.waitUntil(() -> describeOutcome(cluster, "SELECT tax FROM fees").equals("[30]"));
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      return outcome.join();
    }
  }
}

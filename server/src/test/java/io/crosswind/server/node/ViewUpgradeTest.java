package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crosswind.server.postgres.TestPostgres;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Starts a node on a data directory in which 0.3.0, as {@link TestCluster}'s only node, saved
 * {@link #VIEWS} over {@link #SOURCE_SQL}.
 */
class ViewUpgradeTest {
  static final String SOURCE_SQL =
      """
      CREATE TYPE phase AS ENUM ('new', 'done'); CREATE TYPE tally AS (net int, count bigint);
      CREATE TYPE extent AS (width int); CREATE TABLE rates AS SELECT 1 AS net, 2 AS fee;
      CREATE TABLE tasks AS SELECT 'new'::phase AS p, (7, 20)::tally AS t, ROW(3)::extent AS e
      """;

  static final Map<String, String> VIEWS =
      Map.of(
          "by_label", "SELECT count(*) FROM sales.tasks WHERE p = 'new'",
          "by_field", "SELECT (t).count FROM sales.tasks",
          "by_other_field", "SELECT (coalesce(t, NULL)).net FROM crm.tasks",
          "by_position", "SELECT n FROM crm.tasks, unnest(ARRAY[e]) WITH ORDINALITY r (width, n)",
          "by_row_position",
              "SELECT n FROM crm.rates s, unnest(ARRAY[s]) WITH ORDINALITY r (net, fee, n)",
          "by_row_constant", "SELECT ('(7,8)'::crm.rates).fee FROM crm.rates");

  @Test
  void viewsOpenAndGainTheDependenciesThatTheyLacked() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      cluster.stopNode(0);
      List.of("crm", "sales")
          .forEach(source -> cluster.getSource().executeScript(source, SOURCE_SQL));
      MoreFiles.deleteRecursively(
          cluster.getDataDirectory(0), RecursiveDeleteOption.ALLOW_INSECURE);
      UpgradeTest.extractArchive("/data_directory_0.3.0_views.zip", cluster.getDirectory());
      cluster.startNode(0);
      waitForImport(cluster, "upgraded");
      Map.of(
              "by_label",
              "1",
              "by_field",
              "20",
              "by_other_field",
              "7",
              "by_position",
              "1",
              "by_row_position",
              "1",
              "by_row_constant",
              "8")
          .forEach((view, rows) ->
              assertThat(cluster.runQuery(0, "TABLE " + view)).as(view).isEqualTo(rows));

      // Without its cached schemas, the restarted node has only the log's record of each name.
      cluster.stopNode(0);
      MoreFiles.deleteRecursively(
          cluster.getDataDirectory(0).resolve("catalog-bindings/schemas"),
          RecursiveDeleteOption.ALLOW_INSECURE);
      cluster
          .getSource()
          .executeScript(
              "sales",
              "ALTER TYPE phase RENAME VALUE 'new' TO 'open'; ALTER TYPE phase ADD VALUE 'new'; ALTER TYPE tally DROP ATTRIBUTE count");
      cluster
          .getSource()
          .executeScript(
              "crm",
              "ALTER TYPE extent ADD ATTRIBUTE height bigint; ALTER TYPE tally DROP ATTRIBUTE count; ALTER TABLE rates DROP net, ADD net int, ADD tax bigint");
      cluster.startNode(0);
      waitForImport(cluster, "changed");

      assertThat(List.of("by_label", "by_field", "by_position", "by_row_position"))
          .allSatisfy(
              view -> assertThat(cluster.runQuery(0, "TABLE " + view)).contains("is unavailable"));
      assertThat(cluster.runQuery(0, "TABLE by_other_field")).isEqualTo("7");
      assertThat(cluster.runQuery(0, "TABLE by_row_constant")).isEqualTo("8");
    }
  }

  /** Creates the table {@code marker} at each source, and waits until the node has imported it. */
  private static void waitForImport(TestCluster cluster, String marker) {
    cluster.waitUntilReady(0);
    for (String source : List.of("crm", "sales")) {
      cluster.getSource().executeScript(source, "CREATE TABLE %s AS SELECT 1".formatted(marker));
      TestPostgres.waitUntil(
          () -> cluster.runQuery(0, "TABLE %s.%s".formatted(source, marker)).equals("1"));
    }
  }
}

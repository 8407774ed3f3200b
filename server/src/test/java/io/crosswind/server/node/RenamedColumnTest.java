package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One source of a table with several partitions or copies renames or drops a column. */
class RenamedColumnTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Three voters keep their quorum when one loses its disk. */
  private static final List<Integer> ALL_NODES = List.of(0, 1, 2);

  private static final List<String> TABLE_NAMES =
      List.of("renamed", "restarted", "unproven", "mapped", "copied", "extended");
  private static final String TABLE_ENTRIES =
      """
      tables:
        - &partitioned
          name: renamed
          partition_column: branch
          partitions: [{source: crm, values: [crm]}, {source: sales, values: [sales]}]
        - {<<: *partitioned, name: restarted}
        - {<<: *partitioned, name: extended}
        - {<<: *partitioned, name: mapped, columns: {state: status}}
        - {name: unproven, partitions: [{source: crm}, {source: sales}]}
        - {name: copied, copies: [{source: crm}, {source: sales}]}
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startUnshared(ALL_NODES.size());
    for (String source : List.of("crm", "sales")) {
      for (String table : TABLE_NAMES) {
        executeSql(
            source,
            """
            CREATE TABLE %1$s (status text NOT NULL, branch text NOT NULL CHECK (branch = '%2$s'), total int);
            INSERT INTO %1$s VALUES ('open', '%2$s', 7)
            """
                .formatted(table, source));
      }
    }
    for (int nodeIndex : ALL_NODES) {
      cluster.updateConfig(nodeIndex, RenamedColumnTest::addTables);
    }
    for (String table : TABLE_NAMES) {
      waitForResult("SELECT min(total) FROM " + table, "7");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsAColumnUntilTheLastSourceRenamesIt() {
    renameStatus("crm", "renamed");

    checkLostColumn("renamed", "status");
    waitForResult("SELECT count(*) FROM renamed WHERE status IS NULL", "42703 .*");
    waitForResult("SELECT to_json(r.*) FROM renamed r", "42703 .*");
    waitForResult("SELECT count(*) FROM (TABLE renamed OFFSET 0) r", "2");

    renameStatus("sales", "renamed");

    waitForResult("SELECT order_status FROM renamed", "open; open");
    waitForResult("SELECT * FROM renamed ORDER BY branch", "open\\|crm\\|7; open\\|sales\\|7");
  }

  @Test
  void keepsAColumnThatWasDroppedWhileTheNodesWereStopped() throws IOException {
    ALL_NODES.forEach(cluster::stopNode);
    executeSql("crm", "ALTER TABLE restarted DROP COLUMN status");
    MoreFiles.deleteRecursively(
        cluster.getDataDirectory(0).resolve("catalog-bindings/schemas"),
        RecursiveDeleteOption.ALLOW_INSECURE);

    for (int nodeIndex : ALL_NODES) {
      cluster.startNode(nodeIndex, RenamedColumnTest::addTables);
    }

    waitForResult("TABLE crm.restarted", "crm\\|7");
    checkLostColumn("restarted", "status");

    cluster.stopNode(0);
    MoreFiles.deleteRecursively(cluster.getDataDirectory(0), RecursiveDeleteOption.ALLOW_INSECURE);
    cluster.startNode(0, RenamedColumnTest::addTables);
    checkLostColumn("restarted", "status");
  }

  @Test
  void readsAPartitionWhoseRowsTheQueryFiltersOut() {
    renameStatus("crm", "unproven");

    checkLostColumn("unproven", "status");
  }

  @Test
  void keepsAMappedColumnUntilNoSourceHasIt() {
    renameStatus("crm", "mapped");

    checkLostColumn("mapped", "state");

    renameStatus("sales", "mapped");

    waitForResult("TABLE mapped", "42703 .*source \"crm\".*column \"state\".*");
  }

  @Test
  void readsTheCopyThatStillHasTheColumn() {
    renameStatus("crm", "copied");

    waitForResult("TABLE copied", "open\\|sales\\|7");
    waitForResult("SELECT status FROM copied, customers WHERE id = 1", "open");
  }

  @Test
  void addsAColumnOnceEverySourceHasIt() {
    String sql = "ALTER TABLE extended ADD vat int DEFAULT 1";
    executeSql("crm", sql);
    waitForResult("SELECT vat FROM crm.extended", "1");

    waitForResult("SELECT * FROM extended ORDER BY branch", "open\\|crm\\|7; open\\|sales\\|7");

    executeSql("sales", sql);
    waitForResult("SELECT vat FROM extended", "1; 1");
  }

  private static void checkLostColumn(String table, String column) {
    waitForResult(
        "TABLE " + table,
        "42703 .*source \"crm\".*column \"%s\" of table \"%s\".*".formatted(column, table));
    waitForResult(
        "SELECT * FROM %s WHERE %s = 'open' AND branch = 'sales'".formatted(table, column),
        "open\\|sales\\|7");
    waitForResult("SELECT count(*), sum(total) FROM " + table, "2\\|14");
  }

  private static String addTables(String text) {
    return text.replace("tables:\n", TABLE_ENTRIES);
  }

  /** Returns once each node has imported the change. */
  private static void renameStatus(String source, String table) {
    executeSql(source, "ALTER TABLE %s RENAME status TO order_status".formatted(table));
    waitForResult("SELECT order_status FROM %s.%s".formatted(source, table), "open");
  }

  private static void executeSql(String source, String sql) {
    cluster.getSource().executeScript(source, sql);
  }

  private static void waitForResult(String sql, String expectedPattern) {
    for (int nodeIndex : ALL_NODES) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(cluster.runQuery(nodeIndex, sql)).as(sql).matches(expectedPattern));
    }
  }
}

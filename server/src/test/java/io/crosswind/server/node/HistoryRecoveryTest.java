package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crosswind.server.cluster.querylog.QueryListing;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every finished query is in the history once, after the documented procedures. */
class HistoryRecoveryTest {
  @Test
  void keepsEntriesThatNoQueryHasReadThroughRestartsAndReplacements() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3)) {
      runQueries(cluster, "restart", 5);

      // Each stop writes a snapshot. Without the log, only the copies of the history have the
      // entries.
      for (int index = 0; index < 3; index++) {
        cluster.stopNode(index);
        deleteDirectory(cluster.getDataDirectory(index).resolve("query-log"));
      }
      startNodes(cluster, 0, 1, 2);
      for (int index = 0; index < 3; index++) {
        cluster.stopNode(index);
        deleteDirectory(cluster.getDataDirectory(index));
        startNodes(cluster, index);
      }

      assertEntryCount(cluster, 0, "restart", 5);
    }
  }

  @Test
  void runningNodeThatBecomesAVoterThroughASnapshotCopiesTheHistory() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      UnaryOperator<String> onlyFirst = text -> assignVoter(text, "n0");
      cluster.updateConfig(0, onlyFirst);
      cluster.updateConfig(1, onlyFirst);
      TestPostgres.waitUntil(() -> cluster.getCluster(1).countLocalQueries() == 0);
      // The second stop purges the segment with the first queries.
      for (String alias : List.of("purged", "retained")) {
        runQueries(cluster, alias, alias.equals("purged") ? 5 : 120);
        cluster.restartNode(0, onlyFirst);
        waitUntilHealthy(cluster, 0);
      }

      for (int index = 0; index < 2; index++) {
        cluster.updateConfig(index, text -> assignVoter(text, "n1"));
      }
      TestPostgres.waitUntil(() ->
          cluster.getCluster(0).countLocalQueries() == 0
              && cluster.getCluster(1).findLeader().equals(Optional.of("n1")));
      waitUntilHealthy(cluster, 1);
      cluster.stopNode(0);

      assertEntryCount(cluster, 1, "purged", 5);
    }
  }

  @Test
  void replacedLeaderRefusesTheHistoryWhileALiveNodeDoesNotListItsEntries() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      runQueries(cluster, "kept", 5);
      assertEntryCount(cluster, 1, "kept", 5);
      cluster.stopNode(0);
      cluster.stopNode(1);
      deleteDirectory(cluster.getDataDirectory(0));
      deleteDirectory(cluster.getDataDirectory(1).resolve("query-log"));
      UnaryOperator<String> onlyFirst = text -> assignVoter(text, "n0");
      cluster.startNode(1, onlyFirst);

      synchronized (cluster.getHistoryStoreLock(1)) {
        cluster.startNode(0, onlyFirst);
        cluster.waitUntilReady(0);

        assertThat(
                cluster.runQuery(
                    0, "SELECT count(*) FROM crosswind.query_history WHERE sql LIKE '% kept'"))
            .startsWith("57P03")
            .contains("query history is incomplete");
      }

      assertEntryCount(cluster, 0, "kept", 5);
    }
  }

  @Test
  void recordsTheQueriesOfALogThatRepeatsIndexes() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      Path log = cluster.getDataDirectory(0).resolve("query-log");
      Path copy = cluster.getDirectory().resolve("lagging-log");
      cluster.stopNode(0);
      copyDirectory(log, copy);
      startNodes(cluster, 0);
      runQueries(cluster, "lost", 20);
      assertEntryCount(cluster, 0, "lost", 20);

      // The next election repeats the term as well.
      cluster.stopNode(0);
      deleteDirectory(log);
      copyDirectory(copy, log);
      startNodes(cluster, 0);
      runQueries(cluster, "later", 5);

      assertEntryCount(cluster, 0, "later", 5);
      assertEntryCount(cluster, 0, "lost", 20);
    }
  }

  @Test
  void showsEntriesOnceAfterTheirFileIsCopiedAgain() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2)) {
      runQueries(cluster, "first", 5);
      assertEntryCount(cluster, 0, "first", 5);
      runQueries(cluster, "second", 5);
      assertEntryCount(cluster, 0, "second", 5);
      assertEntryCount(cluster, 1, "second", 5);

      for (Path file : MoreFiles.listFiles(cluster.getDataDirectory(0).resolve("history"))) {
        if (file.toString().endsWith(".v2")) {
          try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() / 2);
          }
        }
      }

      assertEntryCount(cluster, 0, "first", 5);
      assertEntryCount(cluster, 0, "second", 5);
    }
  }

  @Test
  void nodeIsUnhealthyUntilItHasStoredItsEntries() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "")) {
      waitUntilHealthy(cluster, 0);
      runQueries(cluster, "pending", 5);
      Path directory = cluster.getDataDirectory(0).resolve("history");
      Path movedDirectory = Files.move(directory, cluster.getDirectory().resolve("moved"));
      Files.createSymbolicLink(directory, movedDirectory.resolve("missing"));

      assertThat(cluster.runQuery(0, "TABLE crosswind.query_history"))
          .containsAnyOf("58030", "57P03");
      TestPostgres.waitUntil(() -> client.getPath("/v1/health").body().contains("cannot write"));

      Files.delete(directory);
      waitUntilHealthy(cluster, 0);
      assertEntryCount(cluster, 0, "pending", 5);
    }
  }

  @Test
  void recordsTheUsageOfASourceWithItsGatewaysName() throws Exception {
    try (TestCluster cluster =
        TestCluster.startWithConfig(config ->
            config
                .replace("name: crm", "name: n0")
                .replace("source: crm", "source: n0")
                .replace("crm.customers", "n0.customers"))) {
      runQueries(cluster, "named", 1);

      assertEntryCount(cluster, 0, "named", 1);
    }
  }

  private static String assignVoter(String config, String voter) {
    return Pattern.compile("\\{id: (n\\d),")
        .matcher(config)
        .replaceAll(node -> node.group() + " voter: " + node.group(1).equals(voter) + ",");
  }

  private static void runQueries(TestCluster cluster, String alias, int queryCount)
      throws SQLException {
    cluster.waitUntilReady(0);
    try (Connection connection = cluster.connect(0, "root")) {
      for (int index = 0; index < queryCount; index++) {
        TestCluster.queryRows(connection, "SELECT id FROM customers " + alias);
      }
    }
    // A SQL client's answer precedes the commit of its final report and of the statistics.
    TestPostgres.waitUntil(() -> {
      QueryListing listing = cluster.getCluster(0).getQueryLog().listRecentReports(null, 1_000);
      return listing.pendingStatisticsIds().isEmpty()
          && listing.reports().stream().allMatch(report -> report.state().isFinal());
    });
  }

  /** Expects one row in each table for each query. */
  private static void assertEntryCount(
      TestCluster cluster, int nodeIndex, String alias, int expectedCount) {
    String sql =
        "SELECT count(*), count(DISTINCT id) FROM crosswind.query_history JOIN crosswind.source_usage ON id = query_id WHERE sql LIKE '%%customers %s'"
            .formatted(alias);
    await()
        .atMost(Duration.ofSeconds(40))
        .untilAsserted(() ->
            assertThat(cluster.runQuery(nodeIndex, sql))
                .isEqualTo(expectedCount + "|" + expectedCount));
  }

  private static void startNodes(TestCluster cluster, int... nodeIndexes) throws Exception {
    for (int index : nodeIndexes) {
      cluster.startNode(index);
    }
    for (int index : nodeIndexes) {
      waitUntilHealthy(cluster, index);
    }
  }

  private static void waitUntilHealthy(TestCluster cluster, int nodeIndex) throws Exception {
    try (var client = new ApiClient(cluster, nodeIndex, "root", "")) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.getPath("/v1/health").status() == 200);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}

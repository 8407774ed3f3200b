package io.crosswind.server.cluster.querylog;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crosswind.server.cluster.ClusterTest;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.NodeStatus;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Starts, stops, backs up and restores the voters of one cluster for each test. */
@Tag("slow")
abstract class LogRecoveryFixture {
  static final String[] VOTERS = {"n0", "n1", "n2"};

  @TempDir Path directory;
  TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Returns the configuration of five voters. The cluster's own lists the first three. */
  ClusterConfig startThreeOfFiveVoters() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 5, ", voter: true", "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 3)));
    saveOnAllVoters("first");
    return config;
  }

  /** Leaves the files as 0.2.0 does. */
  void stopAndDeleteLogIds() throws IOException {
    stopNodes(VOTERS);
    for (String node : VOTERS) {
      Files.delete(directory.resolve(node, "query-log", "log-id"));
    }
  }

  void startCluster(int nodeCount) throws IOException {
    cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, nodeCount, "sources: []"));
  }

  void startNodes(String... nodes) {
    Stream.of(nodes).forEach(cluster::startNode);
  }

  void stopNodes(String... nodes) {
    Stream.of(nodes).forEach(cluster::stopNode);
  }

  /** Leaves the files as a crash does, without the snapshot of an orderly stop. */
  void crashNodes(String... nodes) throws IOException {
    createBackups(nodes);
    stopNodes(nodes);
    restoreBackups(nodes);
  }

  void createBackups(String... nodes) throws IOException {
    for (String node : nodes) {
      // A running voter may rename a temporary file between the listing and the copy.
      waitUntil(() -> {
        replaceDirectory(directory.resolve(node, "query-log"), directory.resolve(node + ".backup"));
        return true;
      });
    }
  }

  /** Simulates the rollback of a device's snapshot, which a voter cannot detect. */
  void restoreBackups(String... nodes) throws IOException {
    restoreFileBackups(nodes);
    for (String node : nodes) {
      Files.deleteIfExists(directory.resolve(node, "query-log", "file-identity"));
    }
  }

  void restoreFileBackups(String... nodes) throws IOException {
    for (String node : nodes) {
      replaceDirectory(directory.resolve(node + ".backup"), directory.resolve(node, "query-log"));
    }
  }

  static void replaceDirectory(Path source, Path target) throws IOException {
    if (Files.exists(target)) {
      MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    ClusterTest.copyDirectory(source, target);
  }

  void saveQuery(String node, String id, String sql) {
    QueryReport report =
        Reports.replaceContent(
            TestCluster.createReport(id, node, 1, QueryState.SUCCEEDED), sql, List.of());
    SavedQuery query = TestCluster.createQuery(id, node, null).withReport(report, List.of());
    waitUntil(() -> cluster.getLog(node).saveQuery(query).join() != null);
  }

  /** Returns once each of the three voters has the query in a segment, and may vote. */
  void saveOnAllVoters(String id) {
    waitForVoters(VOTERS);
    saveQuery("n1", id, "SELECT 1");
    for (String node : VOTERS) {
      waitUntil(() -> hasEntry(node, id));
    }
  }

  /** Returns once each of {@code voters} has a complete log that lists that many voters. */
  void waitForVoters(String... voters) {
    waitUntil(() ->
        Stream.of(voters)
            .allMatch(node -> {
              NodeStatus.Role role = getMembership(node).findStatus(node).orElseThrow().role();
              return role.activeVoters().size() == voters.length && role.isLogComplete();
            }));
  }

  boolean hasEntry(String node, String id) throws IOException {
    for (Path segment : listFiles(node, "log_.*")) {
      if (Files.readString(segment, StandardCharsets.ISO_8859_1).contains(id)) {
        return true;
      }
    }
    return false;
  }

  void assertSaved(String id, String... nodes) {
    cluster.awaitQuorum();
    for (String node : nodes) {
      assertThat(cluster.getLog(node).findQuery(id)).as(node).isPresent();
    }
  }

  void assertNoLeader(String node) {
    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(15))
        .until(() -> getMembership(node).findLeader().isEmpty());
  }

  GossipMembership getMembership(String node) {
    return (GossipMembership) cluster.getNode(node).cluster().getMembership();
  }

  List<Path> listFiles(String node, String namePattern) throws IOException {
    // Unlike Files.walk, this tolerates a temporary file that a running voter renames.
    return Streams.stream(
            MoreFiles.fileTraverser().depthFirstPreOrder(directory.resolve(node, "query-log")))
        .filter(file -> file.getFileName().toString().matches(namePattern))
        .toList();
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollDelay(Duration.ZERO).ignoreExceptions().until(condition);
  }
}

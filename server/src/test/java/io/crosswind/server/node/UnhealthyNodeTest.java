package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose disk, private PostgreSQL or log fails without ending the process. */
class UnhealthyNodeTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.startUnshared(3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Opening a FIFO for writing blocks in the kernel until it has a reader. */
  @Test
  void nodeWhoseDiskHangsGivesUpItsSourceAndReturns() throws Exception {
    try (var unhealthy = new ApiClient(cluster, 1, "root", "")) {
      Path probe = cluster.getDataDirectory(1).resolve("write-probe");
      Path fifo = cluster.getDirectory().resolve("fifo");
      TestCluster.runProcess(new ProcessBuilder("mkfifo", fifo.toString()), "");
      Files.move(
          Files.createLink(cluster.getDirectory().resolve("link"), fifo),
          probe,
          StandardCopyOption.ATOMIC_MOVE);

      TestPostgres.waitUntil(
          () -> unhealthy.getPath("/v1/health").body().contains("disk does not answer"));
      cluster.waitUntilReady(0);
      assertThat(queryGateway(0)).isNotEqualTo("n1");

      Files.delete(probe);
      Files.readAllBytes(fifo);
      cluster.waitUntilReady(1);
      await().atMost(Duration.ofMinutes(1)).until(() -> queryGateway(0), "n1"::equals);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedPrivatePostgresIsReplaced(boolean pausesBackends) throws Exception {
    long pid =
        Long.parseLong(
            Files.readAllLines(cluster.getDataDirectory(2).resolve("postgres/data/postmaster.pid"))
                .getFirst());
    ProcessHandle postmaster = ProcessHandle.of(pid).orElseThrow();
    Stream.concat(Stream.of(postmaster), pausesBackends ? postmaster.descendants() : Stream.empty())
        .forEach(process ->
            TestCluster.runProcess(
                new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()), ""));

    try (Connection connection = cluster.connect(2, "root")) {
      assertThat(TestCluster.queryRows(connection, "SELECT 'paused: " + pausesBackends + "'"))
          .containsExactly("paused: " + pausesBackends);
    }
    TestPostgres.waitUntil(() -> !postmaster.isAlive());
    cluster.waitUntilReady(2);
  }

  @Test
  void voterWithADamagedLogCopiesItFromTheLeader() throws Exception {
    String path;
    try (var client = new ApiClient(cluster, 0, "root", "")) {
      path = client.waitForQuery(client.postSql("SELECT 1"));
    }
    cluster.stopNode(2);
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(2).resolve("query-log"))) {
      for (Path file :
          files
              .filter(each -> each.getFileName().toString().matches("(log_|snapshot|raft-meta).*"))
              .toList()) {
        Files.writeString(file, "damaged");
      }
    }
    cluster.startNode(2);
    TestPostgres.waitUntil(
        () -> Files.exists(cluster.getDataDirectory(2).resolve("query-log.damaged")));
    cluster.waitUntilReady(2);

    // The repaired voter is now needed for the majority.
    cluster.stopNode(0);
    cluster.waitUntilReady(2);
    try (var client = new ApiClient(cluster, 2, "root", "")) {
      assertThat(client.getPath(path).body()).contains("succeeded");
    }
    cluster.startNode(0);
    cluster.waitUntilReady(0);
  }

  private static String queryGateway(int nodeIndex) throws SQLException {
    try (Connection connection = cluster.connect(nodeIndex, "root")) {
      return TestCluster.queryRows(
              connection, "SELECT gateway FROM crosswind.sources WHERE name = 'sales'")
          .getFirst();
    }
  }
}

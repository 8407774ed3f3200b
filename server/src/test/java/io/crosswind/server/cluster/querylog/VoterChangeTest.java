package io.crosswind.server.cluster.querylog;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.cluster.ClusterTest;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.ServerChecker;
import io.crosswind.server.cluster.raft.LogPosition;
import io.crosswind.server.cluster.raft.RaftVoter;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of the configured voters while some are down or outdated. */
class VoterChangeTest extends LogRecoveryFixture {
  @Test
  void discardsABackupFromWhenTheNodeWasTheOnlyVoter() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 1)));
    createBackups("n0");
    cluster.updateConfig(config);
    startNodes("n1", "n2");
    saveOnAllVoters("acknowledged");
    stopNodes(VOTERS);
    restoreBackups("n0");

    startNodes("n0");
    assertNoLeader("n0");
    startNodes("n1", "n2");
    assertSaved("acknowledged", VOTERS);
    saveOnAllVoters("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formsAQuorumWithAVoterThatMissedAChangeOfVoters(boolean isBeingRemoved) throws IOException {
    ClusterConfig config = startThreeOfFiveVoters();
    stopNodes("n2");
    cluster.updateConfig(ClusterTest.selectNodes(config, config.nodes().subList(0, 4)));
    startNodes("n3");
    waitUntil(
        () -> getMembership("n3").findStatus("n3").orElseThrow().role().activeVoters().size() == 4);
    saveQuery("n0", "acknowledged", "SELECT 1");
    stopNodes("n0", "n1", "n3");
    if (isBeingRemoved) {
      Path file = directory.resolve("crosswind.yaml");
      ClusterConfig edited =
          ConfigLoader.loadConfig(
              Files.writeString(
                  file, Files.readString(file).replaceFirst("(n2.*)true", "$1false")));
      cluster.updateConfig(ClusterTest.selectNodes(edited, edited.nodes().subList(0, 4)));
    }

    startNodes("n0", "n1", "n2");

    assertSaved("acknowledged", VOTERS);
    saveQuery("n2", "later", "SELECT 1");
  }

  @Test
  void replacesADeadLeaderWhileNewVotersHaveNotStarted() throws IOException {
    ClusterConfig config = startThreeOfFiveVoters();
    cluster.updateConfig(config);
    String leader =
        await()
            .atMost(TIMEOUT)
            .until(getMembership("n0")::findLeader, Optional::isPresent)
            .orElseThrow();
    String[] followers =
        Stream.of(VOTERS).filter(node -> !node.equals(leader)).toArray(String[]::new);

    stopNodes(leader);
    saveQuery(followers[0], "after failover", "SELECT 1");
    assertSaved("first", followers);
  }

  @Test
  void foundsNoSecondLogWhenTheOnlyVoterRoleMovesToANodeThatStartsFirst() throws IOException {
    TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    Path file = directory.resolve("crosswind.yaml");
    String text = Files.readString(file);
    cluster =
        new TestCluster(
            directory,
            ConfigLoader.loadConfig(
                Files.writeString(file, text.replaceFirst("(n1.*)true", "$1false"))));
    saveQuery("n0", "acknowledged", "SELECT 1");
    waitUntil(() -> Files.exists(directory.resolve("n1", "query-log", "incomplete")));
    stopNodes("n0", "n1");
    cluster.updateConfig(
        ConfigLoader.loadConfig(
            Files.writeString(file, text.replaceFirst("(n0.*)true", "$1false"))));

    startNodes("n1");
    assertNoLeader("n1");
    startNodes("n0");
    waitUntil(() -> listFiles("n0", "log_.*").isEmpty());
    assertSaved("acknowledged", "n0", "n1");
    waitUntil(() -> cluster.getNode("n0").cluster().countLocalQueries() == 0);
  }

  @Test
  void replacesTheBackupOfAFormerOnlyVoterWhenTheRoleReturnsToIt() throws IOException {
    TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    Path file = directory.resolve("crosswind.yaml");
    String text = Files.readString(file);
    ClusterConfig firstConfig =
        ConfigLoader.loadConfig(
            Files.writeString(file, text.replaceFirst("(n1.*)true", "$1false")));
    cluster = new TestCluster(directory, firstConfig);
    saveQuery("n0", "first", "SELECT 1");
    stopNodes("n0");
    createBackups("n0");
    startNodes("n0");
    cluster.updateConfig(
        ConfigLoader.loadConfig(
            Files.writeString(file, text.replaceFirst("(n0.*)true", "$1false"))));
    waitUntil(() -> listFiles("n0", "log_.*").isEmpty());
    saveQuery("n1", "acknowledged", "SELECT 1");
    stopNodes("n0");
    restoreBackups("n0");

    cluster.updateConfig(firstConfig);
    startNodes("n0");
    waitForVoters("n0");
    assertSaved("acknowledged", "n0");
  }

  @Test
  void keepsTheLogOfTheOnlyVoterBesideAFormerOneWithItsOldConfiguration() throws IOException {
    TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    Path file = directory.resolve("crosswind.yaml");
    String text = Files.readString(file);
    ClusterConfig firstConfig =
        ConfigLoader.loadConfig(
            Files.writeString(file, text.replaceFirst("(n1.*)true", "$1false")));
    ClusterConfig secondConfig =
        ConfigLoader.loadConfig(
            Files.writeString(file, text.replaceFirst("(n0.*)true", "$1false")));
    cluster = new TestCluster(directory, firstConfig);
    saveQuery("n0", "first", "SELECT 1");
    stopNodes("n0");
    createBackups("n0");
    startNodes("n0");
    cluster.updateConfig(secondConfig);
    waitUntil(() -> listFiles("n0", "log_.*").isEmpty());
    saveQuery("n1", "acknowledged", "SELECT 1");
    stopNodes("n0", "n1");
    restoreBackups("n0");
    cluster.updateConfig(firstConfig);
    startNodes("n0");
    waitUntil(() -> getMembership("n0").findLeader().isPresent());

    cluster.startNodeWithConfig("n1", secondConfig);
    await()
        .during(Duration.ofSeconds(10))
        .atMost(Duration.ofSeconds(20))
        .until(() -> Files.notExists(directory.resolve("n1", "query-log.damaged")));
    stopNodes("n0");
    assertSaved("acknowledged", "n1");
  }

  @Test
  void promotedNodeIsCopyingTheLogUntilItCountsAsAVoter() throws IOException {
    ClusterConfig promoted = TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    Path file = directory.resolve("crosswind.yaml");
    String text = Files.readString(file).replaceFirst("(n1.*)true", "$1false");
    cluster = new TestCluster(directory, ConfigLoader.loadConfig(Files.writeString(file, text)));
    assertThat(getMembership("n1").isCopyingLog()).isFalse();

    cluster.getNode("n1").cluster().updateConfig(promoted);
    assertThat(getMembership("n1").isCopyingLog()).isTrue();

    cluster.updateConfig(promoted);
    waitUntil(() -> !getMembership("n1").isCopyingLog());
    assertThat(getMembership("n1").findStatus("n0").orElseThrow().role().activeVoters())
        .contains("n1");
  }

  @Test
  void keepsAQueryIfEveryVoterIsReplacedInOneEdit() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 1)));
    saveQuery("n0", "acknowledged", "SELECT 1");
    stopNodes("n0");
    Path file = directory.resolve("crosswind.yaml");
    cluster.updateConfig(
        ConfigLoader.loadConfig(
            Files.writeString(file, Files.readString(file).replaceFirst("(n0.*)true", "$1false"))));

    startNodes("n1");
    assertNoLeader("n1");
    assertThat(cluster.getLog("n1").describeQuorum()).contains("every other node; missing: [n0]");
    startNodes("n0");
    waitUntil(() -> listFiles("n0", "log_.*").isEmpty());
    assertSaved("acknowledged", "n0", "n1");
  }

  @Test
  void newVoterVotesAfterACrashInTheJointConfiguration() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 1)));
    saveQuery("n0", "acknowledged", "SELECT 1");
    cluster.updateConfig(config);
    startNodes("n1");
    waitForVoters("n0", "n1");
    saveQuery("n0", "after the change", "SELECT 1");
    crashNodes("n0", "n1");
    truncateAfterJointConfiguration(listFiles("n1", "log_inprogress.*").getFirst());

    startNodes("n0", "n1");

    saveQuery("n1", "later", "SELECT 1");
    assertSaved("acknowledged", "n0", "n1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newVoterVotesAfterACrashBeforeTheJointConfiguration(boolean isIncomplete)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 1)));
    saveQuery("n0", "acknowledged", "SELECT 1");
    createBackups("n0");
    // The copy is what n1 has received before the change, which n0 can complete alone.
    replaceDirectory(directory.resolve("n0.backup"), directory.resolve("n1.backup"));
    cluster.updateConfig(config);
    startNodes("n1");
    waitForVoters("n0", "n1");
    stopNodes("n1");
    restoreBackups("n1");
    crashNodes("n0");
    if (isIncomplete) {
      Files.createFile(directory.resolve("n1", "query-log", "incomplete"));
    }

    startNodes("n0", "n1");

    saveQuery("n1", "later", "SELECT 1");
    assertSaved("acknowledged", "n0", "n1");
    waitForVoters("n0", "n1");
  }

  @Test
  @ExpectedToFail(
      value = "two voters that lack a change of voters may be snapshots of their devices",
      withExceptions = AssertionError.class)
  void electsANewVoterWithTwoThatMissedItsAddition() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 6, ", voter: true", "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 5)));
    waitForVoters("n0", "n1", "n2", "n3", "n4");
    stopNodes("n3", "n4");
    cluster.updateConfig(config);
    startNodes("n5");
    waitForVoterCount("n5", 6);
    Path file = directory.resolve("crosswind.yaml");
    cluster.updateConfig(
        ConfigLoader.loadConfig(
            Files.writeString(file, Files.readString(file).replaceFirst("(n0.*)true", "$1false"))));
    waitForVoterCount("n5", 5);
    stopNodes("n0", "n1", "n2");
    waitUntil(() -> getMembership("n5").findLeader().isEmpty());

    startNodes("n3", "n4");

    assertThatNoException()
        .isThrownBy(
            () -> await().atMost(Duration.ofSeconds(8)).until(cluster.getLog("n3")::hasQuorum));
  }

  @Test
  void formsAQuorumAfterANewVoterCrashedWithOnlyASnapshot() throws IOException {
    startThreeOfFiveVoters();
    stopNodes(VOTERS);
    Path log = Files.createDirectories(directory.resolve("n3")).resolve("query-log");
    replaceDirectory(directory.resolve("n0", "query-log"), log);
    for (Path file : listFiles("n3", "log_.*|raft-meta.conf")) {
      Files.delete(file);
    }
    Files.createFile(log.resolve("incomplete"));
    assertThat(listFiles("n3", "snapshot.*")).isNotEmpty();
    Path file = directory.resolve("crosswind.yaml");
    ClusterConfig config =
        ConfigLoader.loadConfig(
            Files.writeString(file, Files.readString(file).replaceAll("(n[02].*)true", "$1false")));
    cluster.updateConfig(ClusterTest.selectNodes(config, config.nodes().subList(0, 4)));

    startNodes("n0", "n1", "n2", "n3");

    assertSaved("first", "n1", "n3");
  }

  private void waitForVoterCount(String node, int voterCount) {
    waitUntil(() ->
        getMembership(node).findStatus(node).orElseThrow().role().activeVoters().size()
            == voterCount);
  }

  private static void truncateAfterJointConfiguration(Path segment) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    LogSegment.readSegmentFile(
        segment.toFile(),
        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
        RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
        RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
        null,
        entries::add);
    int byteCount = SegmentedRaftLogFormat.getHeaderLength();
    for (LogEntryProto entry : entries) {
      byteCount += CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
      if (entry.getConfigurationEntry().getOldPeersCount() > 0) {
        Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), byteCount));
        Files.write(segment.resolveSibling("raft-meta.conf"), entry.toByteArray());
        return;
      }
    }
    throw new AssertionError(segment + " has no joint configuration");
  }

  @Test
  void removesADeadVoterBeforeItsReplacementStarts() throws IOException {
    ClusterConfig config = startThreeOfFiveVoters();
    stopNodes("n2");

    cluster.updateConfig(
        ClusterTest.selectNodes(
            config, List.of(config.getNode("n0"), config.getNode("n1"), config.getNode("n3"))));

    waitForVoters("n0", "n1");
    startNodes("n3");
    waitForVoters("n0", "n1", "n3");
    assertSaved("first", "n3");
  }

  @Test
  void keepsItsLogUntilItsRemovalIsCommitted() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, ", voter: true", "sources: []");
    cluster = new TestCluster(directory, config);
    waitForVoters("n0", "n1");
    saveQuery("n0", "acknowledged", "SELECT 1");
    long logId = getMembership("n0").getLogId();
    stopNodes("n1");
    waitUntil(() -> getMembership("n0").findLeader().isEmpty());
    Path file = directory.resolve("crosswind.yaml");
    ClusterConfig changed =
        ConfigLoader.loadConfig(
            Files.writeString(file, Files.readString(file).replaceFirst("(n0.*)true", "$1false")));
    cluster.updateConfig(changed);

    // Only the gossip of n1 runs. It leads, and has appended the entry that removes n0.
    try (var exchange = new TcpExchange(changed, "n1")) {
      var leader = new GossipMembership(changed, "n1", exchange);
      exchange.start();
      var position = new LogPosition(logId, 100, 100, 1, null);
      Consumer<Boolean> publisher =
          isCommitted ->
              leader.publishStatus(
                  new RaftVoter.State(
                      100, null, 100, position, position, Set.of("n1"), true, 1, isCommitted),
                  true,
                  Set.of(),
                  Map.of(),
                  new ServerChecker.Findings(Map.of(), Map.of(), Set.of()));
      await()
          .atMost(TestCluster.TIMEOUT)
          .during(Duration.ofSeconds(2))
          .until(() -> {
            publisher.accept(false);
            return getMembership("n0").findLeader().isPresent();
          });
      assertThat(listFiles("n0", "log_.*")).isNotEmpty();

      waitUntil(() -> {
        publisher.accept(true);
        return listFiles("n0", "log_.*").isEmpty();
      });
    }
  }

  @Test
  void removesALiveAndADeadVoterInOneEdit() throws IOException {
    cluster =
        new TestCluster(
            directory, TestConfigs.createConfig(directory, 3, ", voter: true", "sources: []"));
    saveOnAllVoters("acknowledged");
    stopNodes("n2");
    Path file = directory.resolve("crosswind.yaml");
    cluster.updateConfig(
        ConfigLoader.loadConfig(
            Files.writeString(
                file, Files.readString(file).replaceAll("(n[12].*)true", "$1false"))));

    waitUntil(() ->
        getMembership("n0")
            .findStatus("n0")
            .orElseThrow()
            .role()
            .activeVoters()
            .equals(Set.of("n0")));
    assertSaved("acknowledged", "n0", "n1");
  }
}

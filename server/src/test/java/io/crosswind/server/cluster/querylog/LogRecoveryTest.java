package io.crosswind.server.cluster.querylog;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import io.crosswind.server.cluster.ClusterTest;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.NodeStatus;
import io.crosswind.server.cluster.raft.ElectionPolicy;
import io.crosswind.server.cluster.raft.LogPosition;
import io.crosswind.server.cluster.raft.RaftVoter;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordingStream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Voters whose files are old, damaged, or from another log. */
class LogRecoveryTest {
  private static final String[] VOTERS = {"n0", "n1", "n2"};
  private static final String[] FIVE_VOTERS = {"n0", "n1", "n2", "n3", "n4"};
  private static final String LARGE_SQL = "x".repeat(1 << 20);

  /** Exceeds both the reports that stay in memory and the log that a snapshot replaces. */
  private static final int LARGE_QUERY_COUNT = 64;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void electsNoLeaderWithTheVoteOfADamagedSegment() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    stopNodes("n0");
    saveQuery("n1", "acknowledged", "SELECT 1");
    crashNodes("n1", "n2");
    Path segment = listFiles("n1", "log_inprogress.*").getFirst();
    flipBit(
        segment,
        Bytes.indexOf(
            Files.readAllBytes(segment), "acknowledged".getBytes(StandardCharsets.UTF_8)));

    startNodes("n0", "n1");
    assertNoLeader("n0");
    startNodes("n2");
    assertSaved("acknowledged", VOTERS);
  }

  @Test
  void abstainsIfASegmentBecomesUnreadableAfterItsInspection() throws IOException {
    startCluster(1);
    saveQuery("n0", "acknowledged", "SELECT 1");
    crashNodes("n0");
    Path segment = listFiles("n0", "log_inprogress.*").getFirst();
    int offset = Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf("acknowledged");
    // The voter calls canLeadAlone between its own read of the segment and that of Ratis.
    ElectionPolicy policy =
        Reflection.newProxy(
            ElectionPolicy.class,
            (_, method, _) -> {
              if (!method.getName().equals("canLeadAlone")) {
                return false;
              }
              flipBit(segment, offset);
              return true;
            });
    try (var exchange =
        new TcpExchange(TestConfigs.createConfig(directory, 1, "sources: []"), "n0")) {
      var state =
          new ClusterState(new ReportArchive(directory.resolve("reports"), 1 << 20), () -> {});
      var voter =
          new RaftVoter(
              "n0", directory.resolve("n0", "query-log"), exchange, state, policy, () -> {});
      voter.start(List.of(), 0);
      try {
        assertThat(voter.isLogComplete()).isFalse();
      } finally {
        voter.stop();
      }
    }
  }

  @Test
  void recoversAfterAPowerLossHasTornEveryLog() throws IOException {
    startCluster(3);
    saveOnAllVoters("acknowledged");
    crashNodes(VOTERS);
    for (String node : VOTERS) {
      Path segment = listFiles(node, "log_inprogress.*").getFirst();
      flipBit(segment, (int) Files.size(segment) / 4);
    }

    startNodes(VOTERS);
    assertSaved("acknowledged", VOTERS);
  }

  @Test
  void electsNoLeaderWhoseLongLogIsFromAnEarlierTerm() throws IOException {
    startCluster(4);
    saveOnAllVoters("first");
    String leader = cluster.getNode("n3").cluster().findLeader().orElseThrow();
    String[] followers =
        Stream.of(VOTERS).filter(node -> !node.equals(leader)).toArray(String[]::new);
    // Only the leader keeps the next entries, as if the followers had never received them.
    stopNodes("n3");
    createBackups(followers);
    for (int index = 0; index < 50; index++) {
      saveQuery(leader, "uncommitted" + index, "SELECT 1");
    }
    crashNodes(leader);
    stopNodes(followers);
    restoreBackups(followers);
    startNodes(followers[0], followers[1], "n3");
    saveQuery("n3", "acknowledged", "SELECT 1");
    // A status that follows the commit by a second includes it.
    long committedIndex = getMembership("n3").getHighestCommittedIndex();
    waitUntil(() ->
        cluster.getLog("n3").findQuery("unknown").isEmpty()
            && getMembership("n3").getHighestCommittedIndex() > committedIndex + 5);

    stopNodes(followers);
    restoreBackups(followers[1]);
    startNodes(leader, followers[1]);
    assertNoLeader("n3");
    startNodes(followers[0]);
    assertSaved("acknowledged", VOTERS);
  }

  @Test
  void prefersTheNewestLogAfterAllVotersRestartWithOneOldDisk() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    createBackups("n1");
    stopNodes("n0");
    saveQuery("n2", "acknowledged", "SELECT 1");
    crashNodes("n2");
    stopNodes("n1");
    restoreBackups("n1");

    startNodes("n2", "n0", "n1");
    assertSaved("acknowledged", VOTERS);
  }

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
  void electsNoLeaderAmongTwoBackupsFromBeforeVotersWereAdded(boolean isUpgraded)
      throws IOException {
    addVotersAndRestoreTwoBackups(isUpgraded);

    startNodes("n0", "n1");
    assertNoLeader("n0");
    startNodes("n3");
    assertNoLeader("n0");
    startNodes("n2", "n4");
    assertSaved("acknowledged", FIVE_VOTERS);
  }

  @Test
  void keepsTheLogOfTheMajorityIfTwoBackupsWereUpgradedWithTheirOldConfiguration()
      throws IOException {
    ClusterConfig config = addVotersAndRestoreTwoBackups(/* isUpgraded= */ true);
    startRestoredVotersWithOldConfig(config);

    cluster.updateConfig(config);
    startNodes("n2", "n3", "n4");
    waitForVoters(FIVE_VOTERS);
    assertSaved("acknowledged", FIVE_VOTERS);
  }

  @Test
  void keepsTheLogOfAnIntactVoterIfTwoBackupsRanWithTheirOldConfiguration() throws IOException {
    ClusterConfig config = addVotersAndRestoreTwoBackups(/* isUpgraded= */ false);
    startRestoredVotersWithOldConfig(config);
    assertThat(hasEntry("n2", "acknowledged")).isTrue();

    cluster.updateConfig(config);
    startNodes("n2");
    assertThatNoException()
        .isThrownBy(() ->
            await()
                .during(Duration.ofSeconds(5))
                .atMost(Duration.ofSeconds(8))
                .until(() -> hasEntry("n2", "acknowledged")));
    assertThat(getMembership("n2").findLeader()).isEmpty();

    startNodes("n3", "n4");
    waitForVoters(FIVE_VOTERS);
    assertSaved("acknowledged", FIVE_VOTERS);
    for (String node : List.of("n0", "n1")) {
      assertThat(directory.resolve(node, "query-log.damaged")).exists();
      assertThat(hasEntry(node, "diverged")).isFalse();
    }
  }

  @Test
  void keepsTheLogOfTheLaterVotersIfTwoBackupsDivergedInTheSameTerm() throws IOException {
    ClusterConfig config = addVotersAndRestoreTwoBackups(/* isUpgraded= */ false);
    ClusterConfig oldConfig = ClusterTest.selectNodes(config, config.nodes().subList(0, 3));
    cluster.updateConfig(oldConfig);
    startNodes("n0", "n1");
    saveQuery("n0", "diverged", "SELECT 1");

    cluster.updateConfig(config);
    startNodes("n2", "n3", "n4");
    waitForVoters(FIVE_VOTERS);

    assertSaved("acknowledged", FIVE_VOTERS);
    saveQuery("n0", "later", "SELECT 1");
    for (String node : FIVE_VOTERS) {
      waitUntil(() -> cluster.getNode(node).cluster().countLocalQueries() == 3);
      assertThat(hasEntry(node, "diverged")).as(node).isFalse();
    }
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
  @ExpectedToFail(
      value = "Ratis refuses a candidate that its own configuration does not list",
      withExceptions = ConditionTimeoutException.class)
  void electsAVoterThatWasAddedWhileTheOtherLiveVoterWasDown() throws IOException {
    startThreeOfFiveVoters();
    stopNodes("n2");
    Path file = directory.resolve("crosswind.yaml");
    ClusterConfig config =
        ConfigLoader.loadConfig(
            Files.writeString(file, Files.readString(file).replaceFirst("(n1.*)true", "$1false")));
    cluster.updateConfig(ClusterTest.selectNodes(config, config.nodes().subList(0, 4)));
    startNodes("n3");
    Set<String> voters = Set.of("n0", "n2", "n3");
    assertThatNoException()
        .isThrownBy(() ->
            waitUntil(() ->
                getMembership("n3")
                    .findStatus("n3")
                    .orElseThrow()
                    .role()
                    .activeVoters()
                    .equals(voters)));
    stopNodes("n0", "n1");

    startNodes("n2");

    await().atMost(Duration.ofSeconds(8)).until(cluster.getLog("n2")::hasQuorum);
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

  /** Returns the configuration of five voters. The cluster's own lists the first three. */
  private ClusterConfig startThreeOfFiveVoters() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 5, ", voter: true", "sources: []");
    cluster =
        new TestCluster(directory, ClusterTest.selectNodes(config, config.nodes().subList(0, 3)));
    saveOnAllVoters("first");
    return config;
  }

  /**
   * Leaves five stopped voters, and returns their configuration. The logs of n0 and n1 list three
   * voters, and have no ID if {@code isUpgraded}.
   */
  private ClusterConfig addVotersAndRestoreTwoBackups(boolean isUpgraded) throws IOException {
    ClusterConfig config = startThreeOfFiveVoters();
    if (isUpgraded) {
      stopAndDeleteLogIds();
    } else {
      stopNodes(VOTERS);
    }
    createBackups("n0", "n1");
    cluster.updateConfig(config);
    startNodes(FIVE_VOTERS);
    waitForVoters(FIVE_VOTERS);
    stopNodes("n0", "n1");
    saveQuery("n2", "acknowledged", "SELECT 1");
    crashNodes("n2", "n3", "n4");
    restoreBackups("n0", "n1");
    return config;
  }

  /** Returns once n0 and n1 lead a log of three voters, in a higher term than that of the five. */
  private void startRestoredVotersWithOldConfig(ClusterConfig config) throws IOException {
    raiseTerms("n0", "n1");
    cluster.updateConfig(ClusterTest.selectNodes(config, config.nodes().subList(0, 3)));
    startNodes("n0", "n1");
    saveQuery("n0", "diverged", "SELECT 1");
  }

  /** Raises the stored term as failed elections do, without appending an entry. */
  private void raiseTerms(String... nodes) throws IOException {
    for (String node : nodes) {
      Path voteFile = listFiles(node, "raft-meta").getFirst();
      Files.writeString(voteFile, Files.readString(voteFile).replaceFirst("term=\\d+", "term=100"));
    }
  }

  @Test
  void discardsALongerLogFromBeforeAReset() throws IOException {
    startCluster(3);
    saveOnAllVoters("old");
    stopNodes(VOTERS);
    startNodes(VOTERS);
    for (int index = 0; index < 20; index++) {
      saveOnAllVoters("old" + index);
    }
    stopNodes(VOTERS);
    createBackups("n0");
    for (String node : VOTERS) {
      cluster.eraseDisk(node);
    }
    startNodes(VOTERS);
    saveOnAllVoters("acknowledged");

    stopNodes("n0");
    restoreBackups("n0");
    startNodes("n0");
    waitUntil(() -> Files.exists(directory.resolve("n0", "query-log.damaged")));
    saveOnAllVoters("later");
    assertSaved("acknowledged", VOTERS);
    assertThat(cluster.getLog("n0").findQuery("old")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replacesABackupWithoutALogIdFromBeforeAReset(int restartCount) throws IOException {
    resetLogWithoutId(restartCount);
    startNodes(VOTERS);
    saveOnAllVoters("upgraded");

    stopNodes("n0");
    restoreBackups("n0");
    startNodes("n0");
    waitUntil(() -> Files.exists(directory.resolve("n0", "query-log", "log-id")));
    saveOnAllVoters("later");
    waitUntil(() -> cluster.getNode("n0").cluster().countLocalQueries() == 3);
    assertThat(cluster.getLog("n0").findQuery("old")).isEmpty();
    for (String node : List.of("n1", "n2")) {
      stopNodes(node);
      assertSaved("acknowledged", "n0");
      startNodes(node);
    }
  }

  @Test
  void formsAQuorumWithAVoterThatMissedTheFirstElectionAfterAnUpgrade() throws IOException {
    startCluster(3);
    saveOnAllVoters("acknowledged");
    stopAndDeleteLogIds();
    startNodes("n0", "n1");
    saveQuery("n0", "upgraded", "SELECT 1");
    stopNodes("n0", "n1");

    startNodes("n1", "n2");
    assertSaved("acknowledged", "n1", "n2");
    assertSaved("upgraded", "n1", "n2");
  }

  @Test
  void keepsTheUpgradedLogIfTwoVotersAreRestoredWithoutADowngrade() throws IOException {
    upgradeAndRestoreTwoVoters();
    startNodes("n2", "n0", "n1");
    assertSaved("upgraded", VOTERS);
  }

  @Test
  void keepsTheUpgradedLogOfAVoterThatWasATermBehindAtTheUpgrade() throws IOException {
    startCluster(3);
    saveOnAllVoters("old");
    stopNodes(VOTERS);
    startNodes("n1", "n2");
    saveQuery("n1", "later term", "SELECT 1");
    stopNodes("n1", "n2");
    for (String node : VOTERS) {
      Files.delete(directory.resolve(node, "query-log", "log-id"));
    }
    createBackups("n1");
    startNodes("n0", "n1");
    saveQuery("n0", "upgraded", "SELECT 1");
    stopNodes("n0", "n1");
    restoreBackups("n1");

    startNodes(VOTERS);
    assertSaved("upgraded", VOTERS);
  }

  @Test
  void keepsTheUpgradedLogIfALateVoterHasAnUncommittedEntryOfALaterTerm() throws IOException {
    upgradeWithoutVoterOfLaterTerm();
    restoreBackups("n1");

    startNodes("n1", "n2", "n0");
    assertSaved("upgraded", VOTERS);
  }

  @Test
  void electsALeaderWithALateVoterOfALaterTermWhileAnUpgradedVoterIsDown() throws IOException {
    upgradeWithoutVoterOfLaterTerm();

    startNodes("n0", "n2");
    waitUntil(() -> getMembership("n2").isVoterRunning("n0"));
    assertThatNoException()
        .isThrownBy(() ->
            await()
                .atMost(Duration.ofSeconds(15))
                .until(() -> getMembership("n2").findLeader().isPresent()));
  }

  @Test
  void derivesTheIdOfANewLogFromItsCreationTime() throws IOException {
    long startMillis = System.currentTimeMillis();
    long toleranceMillis = Duration.ofDays(1).toMillis();
    startCluster(3);
    waitUntil(() -> getMembership("n0").getLogId() != 0);
    assertThat(getMembership("n0").getLogId())
        .isBetween(
            LogPosition.createLogId(startMillis - toleranceMillis),
            LogPosition.createLogId(startMillis + toleranceMillis));
  }

  /**
   * Leaves stopped voters: n0 has an uncommitted entry, and n1 a backup from before the upgrade.
   */
  private void upgradeWithoutVoterOfLaterTerm() throws IOException {
    startCluster(3);
    saveOnAllVoters("old");
    crashNodes(VOTERS);
    startNodes("n0", "n1");
    saveQuery("n0", "uncommitted", "SELECT 1");
    crashNodes("n0");
    stopNodes("n1");
    // n1 keeps its vote in the later term, but no entry of that term.
    Path voteFile = listFiles("n1", "raft-meta").getFirst();
    byte[] vote = Files.readAllBytes(voteFile);
    restoreBackups("n1");
    Files.write(voteFile, vote);
    for (String node : VOTERS) {
      Files.delete(directory.resolve(node, "query-log", "log-id"));
    }
    createBackups("n1");
    startNodes("n1", "n2");
    saveQuery("n2", "upgraded", "SELECT 1");
    stopNodes("n1", "n2");
  }

  @Test
  void upgradedMajorityElectsALeaderBesideADowngradedVoter() throws IOException {
    downgradeTwoVotersAndRestoreOne();
    startNodes("n1", "n2");
    saveQuery("n2", "without n0", "SELECT 1");
    stopNodes("n1", "n2");

    startNodes("n0", "n2");
    waitUntil(() -> getMembership("n2").isVoterRunning("n0"));
    startNodes("n1");
    assertSaved("without n0", "n1", "n2");
  }

  /** Leaves stopped voters: n0 is downgraded, n1 has its backup, and n2 has the upgraded log. */
  private void downgradeTwoVotersAndRestoreOne() throws IOException {
    upgradeAndRestoreTwoVoters();
    // The second start reaches the upgrade's first term even if that followed a failed election.
    for (String id : List.of("restored", "downgraded")) {
      startNodes("n0", "n1");
      saveQuery("n0", id, "SELECT 1");
      stopNodes("n0", "n1");
    }
    Files.delete(directory.resolve("n0", "query-log", "log-id"));
    restoreBackups("n1");
  }

  /** Leaves stopped voters, of which only n2 has the upgraded log, with a higher term. */
  private void upgradeAndRestoreTwoVoters() throws IOException {
    startCluster(3);
    saveOnAllVoters("old");
    stopAndDeleteLogIds();
    createBackups("n0", "n1");
    for (String id : List.of("first", "second", "third", "upgraded")) {
      startNodes(VOTERS);
      saveOnAllVoters(id);
      stopNodes(VOTERS);
    }
    restoreBackups("n0", "n1");
  }

  /** Leaves stopped voters with a second log, and a backup of n0 with the first. */
  private void resetLogWithoutId(int restartCount) throws IOException {
    startCluster(3);
    saveOnAllVoters("old");
    for (int index = 0; index < restartCount; index++) {
      stopNodes(VOTERS);
      startNodes(VOTERS);
      saveOnAllVoters("old" + index);
    }
    stopAndDeleteLogIds();
    createBackups("n0");
    for (String node : VOTERS) {
      cluster.eraseDisk(node);
    }
    startNodes(VOTERS);
    saveOnAllVoters("acknowledged");
    stopAndDeleteLogIds();
  }

  /** Leaves the files as 0.2.0 does. */
  private void stopAndDeleteLogIds() throws IOException {
    stopNodes(VOTERS);
    for (String node : VOTERS) {
      Files.delete(directory.resolve(node, "query-log", "log-id"));
    }
  }

  @Test
  void retainsOnlyTheNewestSnapshot() throws IOException {
    startCluster(1);
    saveQuery("n0", "first", "SELECT 1");
    stopNodes("n0");
    startNodes("n0");
    saveQuery("n0", "second", "SELECT 1");
    stopNodes("n0");
    startNodes("n0");
    List<Path> oldSnapshots = listFiles("n0", "snapshot[.][0-9_]+");
    assertThat(oldSnapshots).isNotEmpty();

    saveLargeQueries();
    waitUntil(() ->
        listFiles("n0", "snapshot[.][0-9_]+").size() == 1
            && oldSnapshots.stream().noneMatch(Files::exists));
  }

  @Test
  void formsAQuorumAfterTheOperatorCopiesTheLastLogToAnEmptyVoter() throws IOException {
    startCluster(3);
    saveOnAllVoters("acknowledged");
    stopNodes(VOTERS);
    cluster.eraseDisk("n1");
    startNodes("n0", "n1");
    assertNoLeader("n0");
    assertThat(cluster.getLog("n0").describeQuorum()).contains("without a complete log: [n1]");

    stopNodes("n0", "n1");
    replaceDirectory(directory.resolve("n0", "query-log"), directory.resolve("n1", "query-log"));
    startNodes("n0", "n1");
    assertSaved("acknowledged", "n0", "n1");
  }

  @Test
  void replacesADamagedSnapshotOrDigest() throws IOException {
    startCluster(3);
    compactLog();
    for (String node : List.of("n0", "n1")) {
      for (Path snapshot : listFiles(node, "snapshot[.][0-9_]+")) {
        flipBit(snapshot, 100);
      }
    }
    stopNodes("n2");
    cluster.eraseDisk("n2");
    startNodes("n2");
    saveOnAllVoters("after replacement");

    stopNodes("n2");
    Files.writeString(listFiles("n2", "snapshot.*md5").getFirst(), "damaged");
    startNodes("n2");
    waitUntil(() -> Files.exists(directory.resolve("n2", "query-log.damaged")));
    saveOnAllVoters("after repair");
    assertSaved("large0", VOTERS);
  }

  @Test
  void replacesALogWhoseStoredConfigurationIsDamaged() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    compactLog();
    stopNodes("n1");
    Path configurationFile = listFiles("n1", "raft-meta.conf").getFirst();
    flipBit(
        configurationFile,
        Files.readString(configurationFile, StandardCharsets.ISO_8859_1).indexOf("n1"));

    startNodes("n1");
    saveOnAllVoters("after damage");
    waitUntil(() ->
        getMembership("n1").findStatus("n1").orElseThrow().role().activeVoters().contains("n1"));
    saveOnAllVoters("after repair");
    stopNodes("n0");
    saveQuery("n1", "after failover", "SELECT 1");
    assertSaved("first", "n1", "n2");
  }

  @Test
  void compactsLargeEntriesAndSyncsTheSnapshotAsSoonAsAVoterReturns() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    stopNodes("n2");
    compactLog();

    Set<String> syncedPaths = ConcurrentHashMap.newKeySet();
    try (var recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          "jdk.FileForce", event -> syncedPaths.add(String.valueOf(event.getString("path"))));
      recording.startAsync();
      startNodes("n2");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> cluster.getNode("n2").cluster().countLocalQueries() > LARGE_QUERY_COUNT);
      recording.stop();
    }
    assertThat(syncedPaths)
        .anyMatch(path -> path.matches(".*/n2/query-log/.*/tmp/.*/snapshot[.][0-9_]+"));
  }

  @Test
  void rebuildsDamagedReportFilesInsteadOfServingThem() throws IOException {
    startCluster(3);
    saveLargeQueries();
    String leader = cluster.getNode("n0").cluster().findLeader().orElseThrow();
    String follower = leader.equals("n2") ? "n1" : "n2";
    Path file = directory.resolve(follower, "reports", "0");
    waitUntil(() -> Files.exists(file.resolveSibling("1")));
    flipBit(file, 1_000);

    assertThat(
            cluster
                .getLog(follower)
                .findQuery("large0")
                .orElseThrow()
                .report()
                .sql()
                .replace("x", ""))
        .isEmpty();
    waitUntil(() -> !Files.exists(file));
    saveOnAllVoters("after repair");
  }

  @Test
  void listsEveryAcknowledgedQueryOnEveryVoter() throws IOException {
    startCluster(3);
    for (int count = 1; count <= 5; count++) {
      saveQuery("n0", "q" + count, "SELECT 1");
      for (String node : VOTERS) {
        assertThat(cluster.getLog(node).listRecentReports(null, 100)).hasSize(count);
      }
    }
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
  void repairsADamagedVoterWhileNewVotersAreDown() throws IOException {
    ClusterConfig config = startThreeOfFiveVoters();
    stopNodes("n2");
    Files.writeString(listFiles("n2", "raft-meta").getFirst(), "term=damaged");
    cluster.updateConfig(config);

    startNodes("n2");
    waitUntil(() -> Files.exists(directory.resolve("n2", "query-log.damaged")));
    assertSaved("first", "n2");
  }

  @Test
  void electsNoLeaderAmongTwoBackupsFromBeforeAResetWithMoreVoters() throws IOException {
    ClusterConfig config = startThreeOfFiveVoters();
    stopNodes(VOTERS);
    createBackups("n0", "n1");
    for (String node : VOTERS) {
      cluster.eraseDisk(node);
    }
    cluster.updateConfig(config);
    startNodes(FIVE_VOTERS);
    waitForVoters(FIVE_VOTERS);
    stopNodes("n0", "n1");
    saveQuery("n2", "acknowledged", "SELECT 1");
    stopNodes("n2", "n3", "n4");
    restoreBackups("n0", "n1");

    startNodes("n2", "n0", "n1");
    assertNoLeader("n0");
    startNodes("n3", "n4");
    assertSaved("acknowledged", FIVE_VOTERS);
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
  void ignoresTheViewsAndCommitsOfANonVoterThatMissedAReset() throws IOException {
    startCluster(4);
    for (int id = 1; id <= 20; id++) {
      saveView("n3", "old" + id, id);
    }
    cluster.getNode("n3").exchange().setSuspended(true);
    stopNodes(VOTERS);
    for (String node : VOTERS) {
      cluster.eraseDisk(node);
    }
    ClusterConfig config = getMembership("n3").getConfig();
    startNodes(VOTERS);
    for (String node : VOTERS) {
      cluster
          .getNode(node)
          .cluster()
          .updateConfig(ClusterTest.selectNodes(config, config.nodes().subList(0, 3)));
    }
    saveOnAllVoters("acknowledged");
    saveView("n1", "new", 100);
    cluster.updateConfig(config);

    cluster.getNode("n3").exchange().setSuspended(false);
    cluster.awaitQuorum();
    stopNodes(getMembership("n3").findLeader().orElseThrow());
    assertSaved("acknowledged", "n3");
    assertThat(cluster.getNode("n3").cluster().getViewStore().readLatestSnapshot().views())
        .extracting(SavedView::name)
        .containsExactly("new");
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

  private void saveView(String node, String name, long transactionId) {
    cluster
        .getNode(node)
        .cluster()
        .getViewStore()
        .commitTransaction(
            ViewStoreTest.createSave(
                ViewStoreTest.createView(name, transactionId), SavedView.ABSENT_VERSION));
  }

  private void startCluster(int nodeCount) throws IOException {
    cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, nodeCount, "sources: []"));
  }

  private void startNodes(String... nodes) {
    Stream.of(nodes).forEach(cluster::startNode);
  }

  private void stopNodes(String... nodes) {
    Stream.of(nodes).forEach(cluster::stopNode);
  }

  /** Leaves the files as a crash does, without the snapshot of an orderly stop. */
  private void crashNodes(String... nodes) throws IOException {
    createBackups(nodes);
    stopNodes(nodes);
    restoreBackups(nodes);
  }

  private void createBackups(String... nodes) throws IOException {
    for (String node : nodes) {
      // A running voter may rename a temporary file between the listing and the copy.
      waitUntil(() -> {
        replaceDirectory(directory.resolve(node, "query-log"), directory.resolve(node + ".backup"));
        return true;
      });
    }
  }

  private void restoreBackups(String... nodes) throws IOException {
    for (String node : nodes) {
      replaceDirectory(directory.resolve(node + ".backup"), directory.resolve(node, "query-log"));
    }
  }

  private static void replaceDirectory(Path source, Path target) throws IOException {
    if (Files.exists(target)) {
      MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    ClusterTest.copyDirectory(source, target);
  }

  private void saveLargeQueries() {
    for (int index = 0; index < LARGE_QUERY_COUNT; index++) {
      saveQuery("n0", "large" + index, LARGE_SQL);
    }
  }

  private void compactLog() {
    saveLargeQueries();
    waitUntil(
        () -> listFiles("n0", "log_\\d-.*").isEmpty() && listFiles("n1", "log_\\d-.*").isEmpty());
  }

  private void saveQuery(String node, String id, String sql) {
    QueryReport report =
        Reports.replaceContent(
            TestCluster.createReport(id, node, 1, QueryState.SUCCEEDED), sql, List.of());
    SavedQuery query = TestCluster.createQuery(id, node, null).withReport(report, List.of());
    waitUntil(() -> cluster.getLog(node).saveQuery(query).join() != null);
  }

  /** Returns once each of the three voters has the query in a segment, and may vote. */
  private void saveOnAllVoters(String id) {
    waitForVoters(VOTERS);
    saveQuery("n1", id, "SELECT 1");
    for (String node : VOTERS) {
      waitUntil(() -> hasEntry(node, id));
    }
  }

  /** Returns once each of {@code voters} has a complete log that lists that many voters. */
  private void waitForVoters(String... voters) {
    waitUntil(() ->
        Stream.of(voters)
            .allMatch(node -> {
              NodeStatus.Role role = getMembership(node).findStatus(node).orElseThrow().role();
              return role.activeVoters().size() == voters.length && role.isLogComplete();
            }));
  }

  private boolean hasEntry(String node, String id) throws IOException {
    for (Path segment : listFiles(node, "log_.*")) {
      if (Files.readString(segment, StandardCharsets.ISO_8859_1).contains(id)) {
        return true;
      }
    }
    return false;
  }

  private void assertSaved(String id, String... nodes) {
    cluster.awaitQuorum();
    for (String node : nodes) {
      assertThat(cluster.getLog(node).findQuery(id)).as(node).isPresent();
    }
  }

  private void assertNoLeader(String node) {
    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(15))
        .until(() -> getMembership(node).findLeader().isEmpty());
  }

  private GossipMembership getMembership(String node) {
    return (GossipMembership) cluster.getNode(node).cluster().getMembership();
  }

  private List<Path> listFiles(String node, String namePattern) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(node, "query-log"))) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    }
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollDelay(Duration.ZERO).ignoreExceptions().until(condition);
  }
}

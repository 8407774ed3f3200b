package io.crosswind.server.cluster.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.cluster.ClusterTest;
import io.crosswind.server.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of five voters are restored from backups that list three voters. */
class RestoredVotersTest extends LogRecoveryFixture {
  private static final String[] FIVE_VOTERS = {"n0", "n1", "n2", "n3", "n4"};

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAQueryIfOneVotersFilesAreRestoredWhileItsOtherHolderIsDown(boolean isInPlace)
      throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    stopNodes("n1");
    createBackups("n1");
    startNodes("n1");
    stopNodes("n0");
    saveQuery("n2", "acknowledged", "SELECT 1");
    stopNodes("n1", "n2");
    Path marker = directory.resolve("n1", "query-log", "file-identity");
    Path markerLink = Files.createLink(directory.resolve("marker-link"), marker);
    restoreFileBackups("n1");
    if (isInPlace) {
      Files.write(markerLink, Files.readAllBytes(marker));
      Files.move(markerLink, marker, StandardCopyOption.REPLACE_EXISTING);
    }

    startNodes("n0", "n1");
    assertNoLeader("n0");
    assertThat(cluster.getLog("n0").describeQuorum()).contains("without a complete log: [n1]");
    startNodes("n2");
    assertSaved("acknowledged", VOTERS);
  }

  @Test
  void keepsAQueryIfTheFilesOfTwoOfFiveVotersAreRestoredWithTheirOldConfiguration()
      throws IOException {
    ClusterConfig config = addVotersAndRestoreTwoBackups(/* isUpgraded= */ false);
    restoreFileBackups("n0", "n1");
    cluster.updateConfig(ClusterTest.selectNodes(config, config.nodes().subList(0, 3)));
    startNodes("n0", "n1");
    assertNoLeader("n0");

    cluster.updateConfig(config);
    startNodes("n2", "n3", "n4");
    assertSaved("acknowledged", FIVE_VOTERS);
  }

  @Test
  void formsAQuorumAfterTheFilesOfEveryVoterAreRestored() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    stopNodes(VOTERS);
    createBackups(VOTERS);
    restoreFileBackups(VOTERS);

    startNodes(VOTERS);
    assertSaved("first", VOTERS);
    saveOnAllVoters("later");
    stopNodes(VOTERS);
    startNodes("n0", "n1");
    assertSaved("later", "n0", "n1");
  }

  @Test
  void formsAQuorumOfRestoredVotersOnceTheOperatorDeletesTheirMarkers() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    stopNodes(VOTERS);
    createBackups("n0", "n1");
    restoreFileBackups("n0", "n1");
    startNodes("n0", "n1");
    for (String node : List.of("n0", "n1")) {
      waitUntil(() -> getMembership(node).getLogView().isVoterRunning(node));
      stopNodes(node);
      Files.delete(directory.resolve(node, "query-log", "incomplete"));
    }

    startNodes("n0", "n1");
    assertSaved("first", "n0", "n1");
  }

  @Test
  @ExpectedToFail(
      value = "no file in the two devices' snapshots shows that voters were added",
      withExceptions = AssertionError.class)
  void keepsAQueryIfTwoOfFiveVotersAreRestoredWithTheirOldConfiguration() throws IOException {
    startRestoredVotersWithOldConfig(addVotersAndRestoreTwoBackups(/* isUpgraded= */ false));
    assertSaved("acknowledged", "n0", "n1");
  }

  @Test
  @ExpectedToFail(
      value = "a device's snapshot equals the disk of a voter that never had the entry",
      withExceptions = AssertionError.class)
  void keepsAQueryIfOneVoterIsRolledBackWhileItsOtherHolderIsDown() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    createBackups("n1");
    stopNodes("n0");
    saveQuery("n2", "acknowledged", "SELECT 1");
    stopNodes("n1", "n2");
    restoreBackups("n1");

    startNodes("n0", "n1");
    assertSaved("acknowledged", "n0", "n1");
  }

  @Test
  @ExpectedToFail(
      value = "only the erased disks had the entry",
      withExceptions = AssertionError.class)
  void keepsAQueryIfMostVotersLoseTheirDisks() throws IOException {
    startCluster(3);
    saveOnAllVoters("first");
    stopNodes("n0");
    saveQuery("n2", "acknowledged", "SELECT 1");
    stopNodes("n1", "n2");
    cluster.eraseDisk("n1");
    cluster.eraseDisk("n2");

    replaceDirectory(
        directory.resolve("n0", "query-log"),
        Files.createDirectories(directory.resolve("n1")).resolve("query-log"));
    startNodes("n0", "n1");
    assertSaved("acknowledged", "n0", "n1");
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
}

package io.crosswind.server.cluster;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static io.crosswind.server.cluster.TestCluster.createQuery;
import static io.crosswind.server.cluster.TestCluster.createReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.election.VoterSupervisor;
import io.crosswind.server.cluster.membership.GatewayActivity;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.cluster.querylog.QueryLog;
import io.crosswind.server.cluster.querylog.SavedQuery;
import io.crosswind.server.cluster.raft.LogPosition;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.LinkObserver;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

public class ClusterTest {
  private static final String SOURCES =
      "sources: [{name: crm, region: r0, url: 'postgresql://reader@127.0.0.1:1/crm'}]";

  @TempDir Path directory;

  @Test
  void takesOverQueriesAndServersOfFailedLeaderAndFencesIt() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 4, SOURCES))) {
      Membership membership = cluster.getNode("n3").cluster().getMembership();
      await().atMost(TIMEOUT).until(() -> membership.findGateway("crm").equals(Optional.of("n0")));
      long firstEpoch = membership.getGatewayEpoch("crm");
      cluster.getLog("n0").saveQuery(createQuery("q1", "n0", "key")).join();
      assertThat(
              cluster.getLog("n3").saveQuery(createQuery("q2", "n3", "key")).join().report().id())
          .isEqualTo("q1");

      cluster.stopNode("n0");
      await()
          .atMost(TIMEOUT)
          .until(() ->
              !cluster.listTakeovers().isEmpty() && membership.findGateway("crm").isPresent());

      QueryReport taken = cluster.listTakeovers().getFirst().report();
      assertThat(taken.attempt()).isEqualTo(2);
      assertThat(membership.getGatewayEpoch("crm")).isGreaterThan(firstEpoch);
      QueryLog log = cluster.getLog(taken.node());
      assertThat(
              log.finishQuery(createReport("q1", "n0", 1, QueryState.SUCCEEDED), List.of()).join())
          .isFalse();
      QueryReport finalReport = createReport("q1", taken.node(), 2, QueryState.SUCCEEDED);
      assertThat(log.finishQuery(finalReport, List.of("n1")).join()).isTrue();
      assertThat(cluster.getLog("n3").findQuery("q1").orElseThrow().report())
          .isEqualTo(finalReport);
      assertThat(cluster.getLog("n3").findQuery("q2")).isEmpty();
      assertThat(cluster.listTakeovers()).hasSize(1);
    }
  }

  @Test
  void takesOverMoreQueriesThanOneLogEntryClaimsAndDeliversEachOnce() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      List<String> ids = IntStream.range(0, 700).mapToObj(index -> "q" + index).toList();
      for (List<String> group : Lists.partition(ids, 50)) {
        group.stream()
            .map(id -> cluster.getLog("n2").saveQuery(createQuery(id, "n2", null)))
            .toList()
            .forEach(CompletableFuture::join);
      }

      cluster.stopNode("n2");

      await().atMost(TIMEOUT).until(() -> cluster.listTakeovers().size() >= ids.size());
      assertThat(cluster.listTakeovers())
          .extracting(query -> query.report().id())
          .containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  @Test
  void listsSupersededQueriesWithoutAnEntryForEach() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 1, "sources: []"))) {
      QueryLog log = cluster.getLog("n0");
      for (String id : List.of("running", "taken over", "ended")) {
        log.saveQuery(createQuery(id, "n0", null)).join();
      }
      log.finishQuery(createReport("ended", "n0", 1, QueryState.CANCELLED), List.of()).join();
      Map<String, Integer> attemptsById =
          new HashMap<>(Map.of("running", 1, "taken over", 0, "ended", 1));
      IntStream.range(0, 5_000).forEach(index -> attemptsById.put("unsaved" + index, 1));

      assertThat(log.listSupersededIds(attemptsById))
          .containsExactlyInAnyOrder("taken over", "ended");

      var membership = (GossipMembership) cluster.getNode("n0").cluster().getMembership();
      assertThat(membership.getHighestCommittedIndex()).isLessThan(100);
    }
  }

  @Test
  void restartedVotersCampaignWithoutWaitingForTheElectionTimeout() throws IOException {
    var logger = (Logger) LoggerFactory.getLogger(VoterSupervisor.class);
    var campaignCount = new AtomicLong();
    var appender =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            if (event.getMessage().startsWith("campaigning")) {
              campaignCount.incrementAndGet();
            }
          }
        };
    appender.start();
    Level previousLevel = logger.getLevel();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 2, "sources: []"))) {
      saveQueries(cluster, "q", 1);
      List<String> nodes = List.of("n0", "n1");
      int restartCount = 0;
      // Ratis's random timeout can expire first in any one restart.
      do {
        nodes.forEach(cluster::stopNode);
        campaignCount.set(0);
        nodes.forEach(cluster::startNode);
        cluster.awaitQuorum();
      } while (campaignCount.get() == 0 && ++restartCount < 20);

      assertThat(campaignCount).hasPositiveValue();
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(previousLevel);
    }
  }

  @Test
  void announcesItsLastIndexOnlyWhileItKnowsNoLeader() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      saveQueries(cluster, "q", 1);
      awaitLocalCopy(cluster, "n2", 1);
      var membership = (GossipMembership) cluster.getNode("n2").cluster().getMembership();
      Supplier<Optional<Long>> announcedIndex =
          () ->
              membership
                  .findStatus("n2")
                  .map(status -> status.role().leaderlessLastPosition())
                  .map(LogPosition::index);
      await().atMost(TIMEOUT).until(() -> announcedIndex.get().isEmpty());

      List.of("n0", "n1").forEach(cluster::stopNode);
      await().atMost(TIMEOUT).until(() -> announcedIndex.get().orElse(0L) > 0);

      cluster.startNode("n1");
      await().atMost(TIMEOUT).until(() -> announcedIndex.get().isEmpty());
    }
  }

  @Test
  void electsNoLeaderFromOldDiskAndLaggingVoter() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 4, "sources: []"))) {
      saveQueries(cluster, "before", 1);
      awaitLocalCopy(cluster, "n1", 1);
      awaitLocalCopy(cluster, "n2", 1);
      cluster.stopNode("n1");
      copyDirectory(directory.resolve("n1"), directory.resolve("backup"));
      cluster.startNode("n1");
      cluster.stopNode("n2");
      cluster.awaitQuorum();
      for (int index = 0; index < 50; index++) {
        // Concurrent saves would share a log entry.
        saveQueries(cluster, "after" + index + "-", 1);
      }
      GossipMembership witness = (GossipMembership) cluster.getNode("n3").cluster().getMembership();
      await().atMost(TIMEOUT).until(() -> witness.getHighestCommittedIndex() > 50);

      cluster.stopNode("n0");
      cluster.stopNode("n1");
      cluster.eraseDisk("n1");
      Files.move(directory.resolve("backup"), directory.resolve("n1"));
      // As after the rollback of a device's snapshot, the files do not show the restore.
      Files.delete(directory.resolve("n1", "query-log", "file-identity"));
      cluster.startNode("n1");
      cluster.startNode("n2");

      await()
          .during(Duration.ofSeconds(5))
          .atMost(TIMEOUT)
          .until(() -> cluster.getNode("n1").cluster().findLeader().isEmpty());
      assertThatThrownBy(() -> trySaveQueries(cluster, "refused", 1))
          .hasMessageContaining("no quorum");
      cluster.startNode("n0");
      cluster.awaitQuorum();
      assertThat(cluster.getLog("n1").findQuery("after49-0")).isPresent();
    }
  }

  @Test
  void restoresEmptyDiskFromSnapshotAndSurvivesRestartOfAllNodes() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      // Enough entries and bytes for a snapshot, and for the first log segment to be deleted.
      for (int round = 0; round < 22; round++) {
        saveQueries(cluster, round + "-".repeat(600), 500);
        appendBarriers(cluster, 500);
      }
      cluster.stopNode("n2");
      cluster.eraseDisk("n2");
      cluster.startNode("n2");
      awaitLocalCopy(cluster, "n2", 11_000);

      List.of("n0", "n1", "n2").forEach(cluster::stopNode);
      List.of("n1", "n2").forEach(cluster::startNode);
      cluster.awaitQuorum();

      assertThat(cluster.getLog("n2").listRecentReports(null, 20_000).reports()).hasSize(11_000);
    }
  }

  @Test
  void foundsNoSecondLogWhenNewVotersStartBeforeTheOldOneKnowsThem() throws IOException {
    ClusterConfig all = TestConfigs.createConfig(directory, 3, "sources: []");
    try (TestCluster cluster =
        new TestCluster(directory, selectNodes(all, all.nodes().subList(0, 1)))) {
      saveQueries(cluster, "q", 3);
      cluster.stopNode("n0");

      cluster.updateConfig(all);
      List.of("n1", "n2").forEach(cluster::startNode);

      await()
          .during(Duration.ofSeconds(5))
          .atMost(TIMEOUT)
          .until(() -> cluster.getNode("n1").cluster().findLeader().isEmpty());
      assertThatThrownBy(() -> cluster.getLog("n1").findQuery("q2"))
          .hasMessageContaining("a new log needs every voter");
      cluster.startNode("n0");
      awaitLocalCopy(cluster, "n1", 3);
      awaitLocalCopy(cluster, "n2", 3);
    }
  }

  @Test
  void handsQueryOverAndDrainsWhileDataDirectoryIsNotWritable() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, SOURCES))) {
      Membership membership = cluster.getNode("n1").cluster().getMembership();
      await().atMost(TIMEOUT).until(() -> membership.findGateway("crm").equals(Optional.of("n0")));
      QueryReport report =
          cluster.getLog("n0").saveQuery(createQuery("q", "n0", null)).join().report();

      // Opening a link to itself fails for every user, while the disk shows free space.
      Path probe = directory.resolve("n0", "write-probe");
      Files.move(
          Files.createSymbolicLink(directory.resolve("link"), probe),
          probe,
          StandardCopyOption.ATOMIC_MOVE);

      await()
          .atMost(TIMEOUT)
          .until(() -> membership.findGateway("crm").filter("n0"::equals).isEmpty());
      assertThat(cluster.getNode("n0").cluster().getMembership().findDrainReason().orElseThrow())
          .contains("cannot write to its data directory");
      assertThat(cluster.getLog("n0").handOverQuery(report)).isTrue();
      await().atMost(TIMEOUT).until(() -> !cluster.listTakeovers().isEmpty());
      assertThat(cluster.listTakeovers().getFirst().report().node()).isIn("n1", "n2");
      assertThat(cluster.listTakeovers().getFirst().report().attempt()).isEqualTo(2);

      Files.delete(probe);
      await().atMost(TIMEOUT).until(() -> membership.findGateway("crm").equals(Optional.of("n0")));
    }
  }

  @Test
  void handsAQueryToThreeDifferentNodes() throws IOException {
    TestConfigs.createConfig(directory, 3, "sources: []");
    Path file = directory.resolve("crosswind.yaml");
    Files.writeString(file, Files.readString(file).replace("r1", "r0"));
    try (var cluster = new TestCluster(directory, ConfigLoader.loadConfig(file))) {
      QueryReport report =
          cluster.getLog("n0").saveQuery(createQuery("q", "n0", null)).join().report();
      for (int count : List.of(1, 2)) {
        assertThat(cluster.getLog(report.node()).handOverQuery(report)).isTrue();
        await().atMost(TIMEOUT).until(() -> cluster.listTakeovers().size() == count);
        report = cluster.listTakeovers().getLast().report();
      }

      assertThat(cluster.listTakeovers())
          .extracting(query -> query.report().node())
          .containsExactly("n1", "n2");
      assertThat(cluster.getLog("n2").handOverQuery(report)).isFalse();
    }
  }

  @Test
  void movesAServerFromTheGatewayWhoseLoginItRejects() throws IOException {
    try (var server = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
        var cluster =
            new TestCluster(
                directory,
                TestConfigs.createConfig(
                    directory, 2, SOURCES.replace(":1/", ":" + server.getLocalPort() + "/")))) {
      Cluster gateway = cluster.getNode("n0").cluster();
      awaitGateway(gateway, "n0");
      gateway.setLoginCheck(_ -> {
        throw new QueryException(SqlState.INVALID_PASSWORD, "password authentication failed");
      });
      gateway.watchGateway(() -> new GatewayActivity(Set.of("crm"), Map.of(), Set.of()));
      cluster
          .getNode("n1")
          .cluster()
          .watchGateway(() -> new GatewayActivity(Set.of(), Map.of(), Set.of()));

      awaitGateway(gateway, "n1");
    }
  }

  @Test
  void onlyARejectedNodeLogsInBesideAConnectedGateway() throws IOException {
    try (var server = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
        var cluster =
            new TestCluster(
                directory,
                TestConfigs.createConfig(
                    directory, 3, SOURCES.replace(":1/", ":" + server.getLocalPort() + "/")))) {
      Cluster rejected = cluster.getNode("n0").cluster();
      awaitGateway(rejected, "n0");
      var rejectedCount = new AtomicLong();
      var acceptedCount = new AtomicLong();
      rejected.setLoginCheck(_ -> {
        rejectedCount.incrementAndGet();
        throw new QueryException(SqlState.INVALID_PASSWORD, "password authentication failed");
      });
      rejected.watchGateway(() -> new GatewayActivity(Set.of("crm"), Map.of(), Set.of()));
      for (String node : List.of("n1", "n2")) {
        Cluster accepted = cluster.getNode(node).cluster();
        accepted.setLoginCheck(_ -> {
          if (!accepted.getMembership().findGateway("crm").orElse("n0").equals("n0")) {
            acceptedCount.incrementAndGet();
          }
          // This outcome counts as accepted, but is checked again within a second, not a minute.
          throw new QueryException(SqlState.TOO_MANY_CONNECTIONS, "too many connections");
        });
        accepted.watchGateway(() -> new GatewayActivity(Set.of(), Map.of(), Set.of()));
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> !rejected.getMembership().findGateway("crm").orElse("n0").equals("n0"));
      rejectedCount.set(0);
      await().atMost(TIMEOUT).until(() -> rejectedCount.get() >= 2);
      acceptedCount.set(0);
      await().atMost(TIMEOUT).until(() -> rejectedCount.get() >= 5);

      assertThat(acceptedCount).hasValue(0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "without a connected gateway, the nodes do not coordinate their login checks",
      withExceptions = AssertionError.class)
  void loginChecksOfSeveralNodesDoNotOverlap() throws IOException {
    try (var server = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
        var cluster =
            new TestCluster(
                directory,
                TestConfigs.createConfig(
                    directory, 2, SOURCES.replace(":1/", ":" + server.getLocalPort() + "/")))) {
      var startedCount = new AtomicLong();
      var countAtFirstLogout = new CompletableFuture<Long>();
      for (String node : List.of("n0", "n1")) {
        Cluster member = cluster.getNode(node).cluster();
        member.setLoginCheck(_ -> {
          startedCount.incrementAndGet();
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
          countAtFirstLogout.complete(startedCount.get());
        });
        member.watchGateway(() -> new GatewayActivity(Set.of("crm"), Map.of(), Set.of()));
      }

      assertThat(countAtFirstLogout.join()).isEqualTo(1);
    }
  }

  @Test
  void keepsAServerAtADrainingGatewayUntilItsEarlierSnapshotsEnd() throws IOException {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 2, SOURCES))) {
      Cluster gateway = cluster.getNode("n0").cluster();
      awaitGateway(gateway, "n0");
      var ageMillis = new AtomicLong(60_000);
      gateway.watchGateway(
          () -> new GatewayActivity(Set.of(), Map.of("crm", ageMillis.get()), Set.of()));
      var membership = (GossipMembership) gateway.getMembership();
      await()
          .atMost(TIMEOUT)
          .until(() -> membership.findSnapshotStartNanos("n0", "crm").isPresent());

      gateway.beginDrain();
      await()
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofSeconds(10))
          .until(() -> membership.findGateway("crm").equals(Optional.of("n0")));
      ageMillis.set(1_500);
      await()
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofSeconds(10))
          .until(() -> membership.findGateway("crm").equals(Optional.of("n0")));
      ageMillis.set(0);
      awaitGateway(gateway, "n1");
    }
  }

  @Test
  void savesLargeParametersInSmallEntriesAndPassesThemToATakeover() throws IOException {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      SavedQuery query = createQuery("q", "n2", null);
      List<String> values = new Random(1).longs(100_000).mapToObj(Long::toString).toList();
      cluster
          .getLog("n2")
          .saveQuery(
              new SavedQuery(query.report(), query.settings(), true, null, List.of(), values, 0))
          .join();
      var membership = (GossipMembership) cluster.getNode("n0").cluster().getMembership();
      await().atMost(TIMEOUT).until(() -> membership.getHighestCommittedIndex() > 20);

      cluster.stopNode("n2");
      await().atMost(TIMEOUT).until(() -> !cluster.listTakeovers().isEmpty());
      assertThat(cluster.listTakeovers().getFirst().parameterValues()).isEqualTo(values);
    }
  }

  @Test
  void commitsALargeQueryWithoutTheBulkQueue() throws IOException {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 2, "sources: []"))) {
      var bulkMessageCount = new AtomicLong();
      var observer =
          new LinkObserver() {
            @Override
            public void recordDataSend(String node) {
              bulkMessageCount.incrementAndGet();
            }
          };
      List<String> nodes = List.of("n0", "n1");
      nodes.forEach(node -> cluster.getNode(node).exchange().setLinkObserver(observer));
      List<String> values = new Random(1).longs(15_000).mapToObj(Long::toString).toList();

      for (String node : nodes) {
        SavedQuery query = createQuery("q" + node, node, null);
        cluster
            .getLog(node)
            .saveQuery(
                new SavedQuery(query.report(), query.settings(), true, null, List.of(), values, 0))
            .join();
      }

      assertThat(bulkMessageCount).hasValue(0);
    }
  }

  @Test
  void advancesTheLogClockAlthoughNoLeaderLastsAMinute() throws IOException {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, "sources: []"))) {
      saveQueries(cluster, "q", 1);
      QueryReport report = createReport("q0", "n0", 1, QueryState.SUCCEEDED);
      Duration initialAge = cluster.getLog("n0").measureAge(report);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(45));
      String leader = cluster.getNode("n0").cluster().findLeader().orElseThrow();
      QueryLog log = cluster.getLog(leader.equals("n0") ? "n1" : "n0");
      cluster.stopNode(leader);

      await()
          .atMost(Duration.ofSeconds(55))
          .ignoreExceptions()
          .until(() -> log.measureAge(report).compareTo(initialAge) > 0);
    }
  }

  @Test
  void retentionEndsOnANodeWhoseWallClockIsBehind() throws IOException {
    String sections = "sources: []\nlimits: {result_retention_s: 1}";
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 1, sections))) {
      QueryLog log = cluster.getLog("n0");
      log.saveQuery(createQuery("q", "n0", null)).join();
      long futureEpochMs = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
      var report =
          new QueryReport(
              "q",
              "analyst",
              "SELECT 1",
              futureEpochMs,
              QueryState.SUCCEEDED,
              "n0",
              1,
              5,
              9,
              5L,
              0,
              null,
              List.of(),
              List.of(),
              List.of(),
              0,
              List.of());
      log.finishQuery(report, List.of()).join();
      await().atMost(TIMEOUT).until(() -> log.hasRetentionEnded(report));
    }
  }

  @Test
  void movesABusyServerAtOnceFromAGatewayThatDrainsForAFault() throws IOException {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 3, SOURCES))) {
      Cluster gateway = cluster.getNode("n0").cluster();
      awaitGateway(gateway, "n0");
      gateway.watchGateway(() -> new GatewayActivity(Set.of(), Map.of("crm", 60_000L), Set.of()));
      var membership = (GossipMembership) gateway.getMembership();
      await()
          .atMost(TIMEOUT)
          .until(() -> membership.findSnapshotStartNanos("n0", "crm").isPresent());

      membership.getHealth().setLogProblem(Optional.of("damaged"));
      await()
          .atMost(Duration.ofSeconds(18))
          .until(() -> membership.findGateway("crm").filter("n0"::equals).isEmpty());
    }
  }

  private static void awaitGateway(Cluster cluster, String expectedNode) {
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.getMembership().findGateway("crm").equals(Optional.of(expectedNode)));
  }

  @Test
  void growsFromOneVoterToThreeAndRetiresTheFirst() throws IOException {
    ClusterConfig all = TestConfigs.createConfig(directory, 3, "sources: []");
    try (TestCluster cluster =
        new TestCluster(directory, selectNodes(all, all.nodes().subList(0, 1)))) {
      saveQueries(cluster, "q", 3);

      cluster.updateConfig(all);
      List.of("n1", "n2").forEach(cluster::startNode);
      awaitLocalCopy(cluster, "n1", 3);
      awaitLocalCopy(cluster, "n2", 3);
      cluster.stopNode("n0");
      cluster.updateConfig(selectNodes(all, all.nodes().subList(1, 3)));

      GossipMembership membership =
          (GossipMembership) cluster.getNode("n1").cluster().getMembership();
      await()
          .atMost(TIMEOUT)
          .until(() ->
              membership.listStatuses().stream()
                  .allMatch(status -> status.role().activeVoters().equals(Set.of("n1", "n2"))));
      cluster.awaitQuorum();
      assertThat(cluster.getLog("n2").findQuery("q2")).isPresent();
    }
  }

  public static ClusterConfig selectNodes(ClusterConfig config, List<NodeConfig> nodes) {
    return new ClusterConfig(
        nodes,
        config.sources(),
        config.tables(),
        config.allTables(),
        config.views(),
        config.planner(),
        config.limits(),
        config.postgres(),
        config.security(),
        List.of());
  }

  /** Resubmits after a refusal, as a client does: a slow machine may time a commit out. */
  private static void saveQueries(TestCluster cluster, String idPrefix, int count) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreException(CompletionException.class)
        .untilAsserted(() -> trySaveQueries(cluster, idPrefix, count));
  }

  /** Saves share log entries, but each search for an unknown ID commits one of its own. */
  private static void appendBarriers(TestCluster cluster, int count) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < count; index++) {
        executor.execute(() -> cluster.getLog("n0").findQuery("unknown"));
      }
    }
  }

  private static void trySaveQueries(TestCluster cluster, String idPrefix, int count) {
    String node = cluster.getNode("n0") == null ? "n1" : "n0";
    IntStream.range(0, count)
        .mapToObj(index -> createQuery(idPrefix + index, node, null))
        .map(query ->
            query.withReport(
                createReport(query.report().id(), node, 1, QueryState.SUCCEEDED), List.of()))
        .map(cluster.getLog(node)::saveQuery)
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Waits until the node is a voter with the queries in its own copy of the log. */
  private static void awaitLocalCopy(TestCluster cluster, String node, int queryCount) {
    GossipMembership membership =
        (GossipMembership) cluster.getNode(node).cluster().getMembership();
    await()
        .atMost(TIMEOUT)
        .until(() ->
            membership
                    .findStatus(node)
                    .filter(status -> status.role().activeVoters().contains(node))
                    .isPresent()
                && cluster.getNode(node).cluster().countLocalQueries() == queryCount);
  }

  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file).toString()));
      }
    }
  }
}

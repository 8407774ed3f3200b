package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.executeStatement;
import static io.crosswind.server.source.TestGateway.getError;
import static io.crosswind.server.source.TestGateway.queryValue;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.catalog.CheckReport;
import io.crosswind.server.catalog.SourceChecker;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import io.crosswind.server.scheduling.SlotScheduler;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The connection budget of a server with twelve databases and {@code max_connections = 100}. */
@Tag("slow")
class SharedServerTest {
  private static final int DATABASE_COUNT = 12;
  private static final long CLUSTER_ID = 1;
  private static final String CONNECTION_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE usename LIKE '%reader'";

  /** Counts the sessions that have published the given number as their upper bound. */
  private static final String RESERVATION_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE '%% ________:%d:%% control'";

  private static TestPostgres server;

  @TempDir Path directory;
  private final List<TestGateway> gateways = new ArrayList<>();

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server =
        new TestPostgres(
            serverDirectory,
            PostgresInstallation.findBinaryDirectory(),
            Map.of("max_connections", "100"));
    server.executeScript("postgres", "CREATE ROLE other_reader LOGIN IN ROLE pg_read_all_data");
    for (int index = 0; index < DATABASE_COUNT; index++) {
      server.executeScript("postgres", "CREATE DATABASE d" + index);
    }
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @AfterEach
  void closeGateways() {
    gateways.forEach(TestGateway::close);
    waitUntil(() -> countConnections() == 0);
  }

  @Test
  void burstOverTwoNodesRolesAndAddressesUsesHalfOfTheServer() throws IOException {
    TestGateway first = startGateway(0, 6, _ -> "");
    TestGateway second = startGateway(6, 12, _ -> "");
    waitUntil(() -> countReachable(first) + countReachable(second) == DATABASE_COUNT);
    waitUntil(() -> server.queryLong(RESERVATION_COUNT_SQL.formatted(3)) == DATABASE_COUNT);

    long peakCount =
        runBurst(index -> index < 6 ? first : second, SharedServerTest::countConnections);

    assertThat(peakCount).isLessThanOrEqualTo(50);
  }

  @Test
  void lowestMaxConnectionsHoldsForTheWholeServer() throws IOException {
    TestGateway first = startGateway(0, 6, _ -> ", max_connections: 90");
    TestGateway second = startGateway(6, 12, index -> index == 7 ? ", max_connections: 25" : "");
    waitUntil(() -> countReachable(first) + countReachable(second) == DATABASE_COUNT);
    waitUntil(() -> server.queryLong(RESERVATION_COUNT_SQL.formatted(2)) == DATABASE_COUNT);

    long peakCount =
        runBurst(index -> index < 6 ? first : second, SharedServerTest::countConnections);

    assertThat(peakCount).isLessThanOrEqualTo(25);
  }

  @Test
  void defaultBudgetStaysWithinTheConnectionLimitOfACommonRole() throws IOException {
    server.executeScript("postgres", "ALTER ROLE reader CONNECTION LIMIT 15");
    try {
      TestGateway gateway = startGateway(0, 6, _ -> "");

      // Each would otherwise reserve 6, and the first ones would leave the last no worker.
      waitUntil(() -> server.queryLong(RESERVATION_COUNT_SQL.formatted(2)) == 6);
      for (int index = 0; index < 6; index++) {
        try (SnapshotLease lease = gateway.gateway.openSnapshot("s" + index, false)) {
          assertThat(queryValue(lease, "SELECT current_database()")).isEqualTo("d" + index);
        }
      }
    } finally {
      server.executeScript("postgres", "ALTER ROLE reader CONNECTION LIMIT -1");
    }
  }

  @Test
  void burstAtAStandbyDoesNotDeadlock() throws IOException {
    try (var standby = new TestStandby(server, "")) {
      TestGateway gateway =
          startGateway(
              createConfig(0, DATABASE_COUNT, standby.getPort(), _ -> ""), Duration.ofMinutes(1));
      waitUntil(() -> countReachable(gateway) == DATABASE_COUNT);
      waitUntil(() -> standby.queryLong(RESERVATION_COUNT_SQL.formatted(4)) == DATABASE_COUNT);

      long peakCount = runBurst(_ -> gateway, () -> standby.queryLong(CONNECTION_COUNT_SQL));

      assertThat(peakCount).isLessThanOrEqualTo(50);
    }
  }

  @Test
  void busyDatabaseBorrowsConnectionsAndSharesThemWithTheNext() throws IOException {
    TestGateway gateway = startGateway(0, 6, _ -> ", max_connections: 25");
    waitUntil(() -> countReachable(gateway) == 6);
    // Admission must count on the borrowed connections before the burst has arrived.
    waitUntil(() -> gateway.gateway.getServer("s0").getActivity().slotCount() == 8);
    List<CompletableFuture<?>> clients = new ArrayList<>();
    var isDone = new CompletableFuture<Boolean>();
    try {
      // Each has 3 connections of its own, and 6 are lent. Of 9, one is kept for imports.
      clients.addAll(startClients(gateway, "s0", isDone));
      waitUntil(() -> countConnections("d0") >= 8);

      clients.addAll(startClients(gateway, "s1", isDone));
      waitUntil(() -> countConnections("d0") == 6 && countConnections("d1") == 6);
    } finally {
      isDone.complete(true);
    }
    clients.forEach(CompletableFuture::join);
  }

  @Test
  void releasesIdleConnectionsAndOpensThemForTheNextQuery() throws IOException {
    TestGateway gateway =
        startGateway(createConfig(0, 1, server.getPort(), _ -> ""), Duration.ofSeconds(2));
    waitUntil(() -> countConnections() >= 4);

    waitUntil(() -> countConnections() == 2);

    try (SnapshotLease lease = gateway.gateway.openSnapshot("s0", false)) {
      assertThat(queryValue(lease, "SELECT current_database()")).isEqualTo("d0");
      waitUntil(() -> countConnections() >= 6);
      assertThat(queryValue(lease, "SELECT current_database()")).isEqualTo("d0");
    }
  }

  @Test
  void limitBelowTheMinimumOfAllDatabasesLeavesEachOneWorker() throws IOException {
    ClusterConfig config = createConfig(0, 6, server.getPort(), _ -> ", max_connections: 5");
    var report = new CheckReport();
    new SourceChecker(new PostgresDriver(_ -> null), config, report).checkSources();
    assertThat(report.formatReport())
        .contains("5 is too few for its 6 sources and replicas; they use 13", "errors: 0");

    TestGateway gateway = startGateway(config, Duration.ofMinutes(1));

    for (int index = 0; index < 6; index++) {
      try (SnapshotLease lease = gateway.gateway.openSnapshot("s" + index, false)) {
        assertThat(queryValue(lease, "SELECT current_database()")).isEqualTo("d" + index);
      }
    }
    assertThat(countConnections()).isEqualTo(12);
  }

  @Test
  void refusesTheDatabasesBeyondTheBudgetUntilItIsRaised() throws IOException {
    // The third has another spelling of the address, so the limit does not rise for it.
    TestGateway gateway = startGateway(4, 7, _ -> ", max_connections: 4");
    // A session that starts together with the others can be admitted until its next reading.
    Supplier<List<String>> refusedNames =
        () ->
            Stream.of("s4", "s5", "s6")
                .filter(name -> gateway.gateway.getServer(name).hasConnectionFailed())
                .toList();
    waitUntil(() -> countReachable(gateway) == 2 && refusedNames.get().size() == 1);
    String refusedName = refusedNames.get().getFirst();

    try (SnapshotLease lease = gateway.gateway.openSnapshot(refusedName, true)) {
      assertThat(getError(lease, "SELECT 1").message())
          .contains("3 sources and replicas share one server", "at least 6");
    }

    Path file = directory.resolve("crosswind.yaml");
    Files.writeString(
        file, Files.readString(file).replace("max_connections: 4", "max_connections: 6"));
    gateway.gateway.updateConfig(ConfigLoader.loadConfig(file));
    waitUntil(() -> countReachable(gateway) == 3);
  }

  @Test
  void newRoleReplacesThePreviousOneIfTheBudgetHasNoRoomForBoth() throws IOException {
    TestGateway gateway = startGateway(0, 6, _ -> ", max_connections: 13");
    waitUntil(() -> countReachable(gateway) == 6);
    try (SnapshotLease oldLease = gateway.gateway.openSnapshot("s0", false)) {
      assertThat(queryValue(oldLease, "SELECT session_user::text")).isEqualTo("reader");
      Path file = directory.resolve("crosswind.yaml");
      Files.writeString(file, Files.readString(file).replaceFirst("//reader@", "//other_reader@"));

      gateway.gateway.updateConfig(ConfigLoader.loadConfig(file));

      waitUntil(() -> countReachable(gateway) == 6);
      try (SnapshotLease newLease = gateway.gateway.openSnapshot("s0", false)) {
        assertThat(queryValue(newLease, "SELECT session_user::text")).isEqualTo("other_reader");
      }
    }
  }

  @Test
  void checkReportsTheBudgetOfEachServerInstance() throws IOException {
    assertThat(formatCheckReport(""))
        .contains("a budget of 50 connections, of which each is guaranteed 3", "errors: 0");
    assertThat(formatCheckReport(", max_connections: 25"))
        .contains("guarantees each only one statement at a time", "at least 37", "errors: 0");
    assertThat(formatCheckReport(", max_connections: 24"))
        .contains("12 sources and replicas share one server", "at least 25", "errors: 1");
  }

  @Test
  void checkReportsABudgetWithinTheConnectionLimitOfACommonRole() throws IOException {
    assertThat(formatLimitedRoleReport(6, 19))
        .contains("a budget of 19 connections, of which each is guaranteed 3", "errors: 0");
    assertThat(formatLimitedRoleReport(6, 12))
        .contains("budget of 12 connections", "serves only 5", "errors: 1");
  }

  @Test
  void checkGroupsTheSourcesOfSeveralRoles() throws IOException {
    assertThat(formatLimitedRoleReport(DATABASE_COUNT, 40))
        .containsOnlyOnce("a budget of ")
        .contains("a budget of 50 connections");
  }

  @Test
  @ExpectedToFail(
      value = "the budget ignores a role's connection limit unless all sources have that role",
      withExceptions = AssertionError.class)
  void guaranteesStayWithinTheConnectionLimitOfOneOfSeveralRoles() throws IOException {
    // The role's 6 sources cannot have 3 connections each.
    assertThat(formatLimitedRoleReport(DATABASE_COUNT, 15)).doesNotContain("each is guaranteed 3");
  }

  /** Sets {@code connectionLimit} for the role of the first 6 sources during the check. */
  private String formatLimitedRoleReport(int sourceCount, int connectionLimit) throws IOException {
    // The backends of an earlier check count toward the limit until they have exited.
    waitUntil(() -> countConnections() == 0);
    server.executeScript("postgres", "ALTER ROLE reader CONNECTION LIMIT " + connectionLimit);
    try {
      return formatCheckReport(sourceCount, "");
    } finally {
      server.executeScript("postgres", "ALTER ROLE reader CONNECTION LIMIT -1");
    }
  }

  private String formatCheckReport(String sourceKeys) throws IOException {
    return formatCheckReport(DATABASE_COUNT, sourceKeys);
  }

  private String formatCheckReport(int sourceCount, String sourceKeys) throws IOException {
    var report = new CheckReport();
    new SourceChecker(
            new PostgresDriver(_ -> null),
            createConfig(0, sourceCount, server.getPort(), _ -> sourceKeys),
            report)
        .checkSources();
    return report.formatReport();
  }

  /**
   * Runs 30 queries at once, each of which holds a snapshot of every database and takes them in its
   * own order. Returns the highest result of {@code connectionCounter} meanwhile.
   */
  private static long runBurst(
      IntFunction<TestGateway> gatewayFinder, LongSupplier connectionCounter) {
    CompletableFuture<?> queries =
        CompletableFuture.allOf(
            IntStream.range(0, 30)
                .mapToObj(seed -> startTask(() -> runJoin(gatewayFinder, new Random(seed))))
                .toArray(CompletableFuture[]::new));
    long peakCount = 0;
    while (!queries.isDone()) {
      peakCount = Math.max(peakCount, connectionCounter.getAsLong());
    }
    queries.join();
    return peakCount;
  }

  private static boolean runJoin(IntFunction<TestGateway> gatewayFinder, Random random) {
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, DATABASE_COUNT).boxed().toList());
    List<SnapshotLease> leases =
        indexes.stream()
            .map(index -> gatewayFinder.apply(index).gateway.openSnapshot("s" + index, false))
            .toList();
    try {
      for (int round = 0; round < 2; round++) {
        Collections.shuffle(indexes, random);
        for (int index : indexes) {
          assertThat(queryValue(leases.get(index), "SELECT current_database() FROM pg_sleep(0.02)"))
              .isEqualTo("d" + index);
        }
      }
      return true;
    } finally {
      leases.forEach(SnapshotLease::close);
    }
  }

  private static List<CompletableFuture<Boolean>> startClients(
      TestGateway gateway, String source, CompletableFuture<Boolean> isDone) {
    // If a busy machine looks far, much shorter statements would share workers and borrow none.
    var statement =
        new SourceStatement(
            "SELECT 1 FROM pg_sleep(0.1)",
            List.of(),
            List.of(),
            -1,
            SessionSettings.createDefault("UTC"),
            "user",
            "query",
            SlotScheduler.MAX_SHORT_IDLE_SECONDS,
            0,
            600_000);
    return IntStream.range(0, 12)
        .mapToObj(_ ->
            startTask(() -> {
              while (!isDone.isDone()) {
                try (SnapshotLease lease = gateway.gateway.openSnapshot(source, true)) {
                  executeStatement(lease, statement, new CancellationToken());
                }
              }
              return true;
            }))
        .toList();
  }

  private TestGateway startGateway(int firstIndex, int endIndex, IntFunction<String> sourceKeys)
      throws IOException {
    return startGateway(
        createConfig(firstIndex, endIndex, server.getPort(), sourceKeys), Duration.ofMinutes(1));
  }

  private TestGateway startGateway(ClusterConfig config, Duration idleTimeout) {
    var gateway =
        new TestGateway(
            config,
            new FakeMembership(config, "n0", "n0", 1, CLUSTER_ID),
            new PostgresDriver(_ -> null, idleTimeout),
            directory.resolve("lag-proofs.json"));
    gateways.add(gateway);
    return gateway;
  }

  /** The second half of the databases has another role, and another spelling of the address. */
  private ClusterConfig createConfig(
      int firstIndex, int endIndex, int port, IntFunction<String> sourceKeys) throws IOException {
    return TestConfigs.createConfig(
        directory,
        1,
        IntStream.range(firstIndex, endIndex)
            .mapToObj(index ->
                "  - {name: s%1$d, region: r0, url: 'postgresql://%2$s:%3$d/d%1$d'%4$s}\n"
                    .formatted(
                        index,
                        index < 6 ? "reader@127.0.0.1" : "other_reader@localhost",
                        port,
                        sourceKeys.apply(index)))
            .collect(
                Collectors.joining("", "limits: {max_replica_lag_ms: 3600000}\nsources:\n", "")));
  }

  private static long countReachable(TestGateway gateway) {
    return gateway.gateway.listOwnedServers().stream().filter(ServerActivity::isReachable).count();
  }

  private static long countConnections() {
    return server.queryLong(CONNECTION_COUNT_SQL);
  }

  private static long countConnections(String database) {
    return server.queryLong(CONNECTION_COUNT_SQL + " AND datname = '%s'".formatted(database));
  }
}

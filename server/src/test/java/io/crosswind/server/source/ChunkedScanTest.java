package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.ReadSample;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkedScanTest {
  /** One row on each page, which is enough pages for reading ahead. */
  private static final int ROW_COUNT = 9_000;

  private static TestPostgres server;
  private static TestGateway gateway;
  private static ClusterConfig config;

  @BeforeAll
  static void createTable(@TempDir Path directory, @TempDir Path serverDirectory)
      throws IOException {
    server = new TestPostgres(serverDirectory);
    server.executeScript(
        "postgres",
        """
        CREATE TABLE t (id int, padding char(500) DEFAULT '') WITH (fillfactor = 10);
        INSERT INTO t SELECT generate_series(1, %d)\
        """
            .formatted(ROW_COUNT));
    config = TestGateway.createConfig(directory, server.getPort(), 10);
    gateway = new TestGateway(config, 1);
  }

  @AfterAll
  static void stopServer() {
    gateway.close();
    server.close();
  }

  @Test
  void overlappingScansEachReadEveryRowOfTheirOwnSnapshotOnce() {
    List<CompletableFuture<List<String>>> scans = new ArrayList<>();
    for (long pageCount : new long[] {ROW_COUNT, ROW_COUNT, 3 * ROW_COUNT, ROW_COUNT, 7, 0}) {
      SnapshotLease lease = gateway.openSnapshot();
      String expectedSum = TestGateway.queryValue(lease, "SELECT sum(id) FROM public.t");
      server.executeScript("postgres", "UPDATE t SET id = id + 1 WHERE id % 50 = " + scans.size());
      SourceStatement statement = createScan("sum(id)", pageCount, List.of());
      scans.add(
          CompletableFuture.supplyAsync(
              () -> {
                try (lease) {
                  return List.of(expectedSum, Long.toString(sumRows(lease, statement)));
                }
              },
              Thread::startVirtualThread));
    }
    assertThat(scans)
        .extracting(CompletableFuture::join)
        .allMatch(sums -> sums.getFirst().equals(sums.getLast()));
  }

  @Test
  void reportsProgressAndSplitsInsideAPage() {
    List<Double> fractions = new ArrayList<>();
    var listener =
        new StatementListener() {
          @Override
          public void markRunning() {}

          @Override
          public void recordScanProgress(StageProgress.ScanProgress progress) {
            fractions.add(progress.fraction());
          }
        };
    try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
      lease.execute(
          createScan("count(*)", ROW_COUNT, List.of()), listener, _ -> {}, new CancellationToken());
      assertThat(fractions).isSorted().hasSizeGreaterThan(2).endsWith(1.0);
      assertThat(sumRows(lease, createScan("count(*)", 0, List.of("(0,1)", "(0,2)", "(9,1)"))))
          .isEqualTo(ROW_COUNT);
    }
  }

  @Test
  void reportsBusySessionsWhoseWaitsAreHidden() {
    try (PostgresConnection other = server.openConnection("postgres")) {
      other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      long processId = other.execute("SELECT pg_backend_pid()").getFirstRow().getLong(0);
      long firstCount = readSessions().hiddenTransactionCounts().get(processId);
      other.execute("COMMIT AND CHAIN");
      other.execute("SELECT 1");

      assertThat(readSessions().hiddenTransactionCounts()).containsEntry(processId, firstCount + 1);
    }
  }

  @Test
  void runsAShortScanAsOneStatement() {
    SourceStatement scan = createScan("count(*)", ROW_COUNT, List.of());
    var reads = new PageReads(scan.chunking().table(), 1, PageReads.Access.CHUNKED_SCAN, 1, 0);
    try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
      assertThat(
              TestGateway.executeStatement(
                  lease, scan.withPages(List.of(reads), scan.chunking()), new CancellationToken()))
          .containsExactly(List.of(Integer.toString(ROW_COUNT)));
    }
  }

  @Test
  void anErrorInOneChunkFailsTheScanAndFreesTheSchedule() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThatThrownBy(
              () -> sumRows(lease, createScan("sum(1 / (id - 5020))", ROW_COUNT, List.of())))
          .hasMessage("division by zero");
      assertThat(gateway.gateway.listOwnedServers().getFirst().disk().scans().running()).isEmpty();
    }
  }

  @Test
  void samplesTheCacheOfLargeTables(@TempDir Path directory) throws IOException {
    server.executeScript(
        "postgres",
        """
        CREATE TABLE root (LIKE t) PARTITION BY RANGE (id);
        CREATE TABLE large PARTITION OF root DEFAULT WITH (fillfactor = 10);
        INSERT INTO large SELECT * FROM t LIMIT 3000;
        ANALYZE large\
        """);
    try (var other =
        new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1)) {
      waitUntil(() -> !other.gateway.listOwnedServers().getFirst().disk().tables().isEmpty());
      assertThat(other.gateway.listOwnedServers().getFirst().disk().tables())
          .containsOnlyKeys(new TableName("public", "large"), new TableName("public", "root"));
    }
  }

  private static SourceStatement createScan(
      String aggregate, long pageCount, List<String> boundaries) {
    TableVersion table = gateway.readVersion("t");
    return TestGateway.createStatement(
            "SELECT coalesce(%s, 0) FROM public.t WHERE %s"
                .formatted(aggregate, Operation.Chunking.formatCondition("t", 0)),
            List.of(table))
        .withPages(List.of(), new Operation.Chunking(table.name(), pageCount, 100, boundaries));
  }

  private static ReadSample.Sessions readSessions() {
    var driver = new PostgresDriver(_ -> null);
    try (ServerSession session =
        driver.openSession(
            config.listServers().getFirst(),
            config.security(),
            new SourceDriver.Ownership(
                0, "other", Set.of("other"), 1, SourceDriver.Mode.SOLE_GATEWAY, Set.of(), Set.of()),
            new ConnectionBudget.Settings(1, null),
            TestGateway.createSpoolFactory())) {
      return session
          .readStorage(
              reader -> reader.readPages(new TableName("public", "t"), 0, 1),
              new CancellationToken())
          .after();
    }
  }

  private static long sumRows(SnapshotLease lease, SourceStatement statement) {
    return TestGateway.executeStatement(lease, statement, new CancellationToken()).stream()
        .mapToLong(row -> Long.parseLong(row.getFirst()))
        .sum();
  }
}

package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Lists;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has three partitions of 2,100 rows, with one row on each page. */
class PartitionedScanTest {
  private static TestPostgres server;
  private static TestGateway gateway;

  @BeforeAll
  static void startServer(@TempDir Path directory, @TempDir Path serverDirectory)
      throws IOException {
    server = new TestPostgres(serverDirectory);
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1);
  }

  @AfterAll
  static void stopServer() {
    gateway.close();
    server.close();
  }

  @BeforeEach
  void createTable() {
    server.executeScript(
        "postgres",
        """
        DROP TABLE IF EXISTS t, p0 CASCADE;
        CREATE TABLE t (id int, padding char(500) DEFAULT '') PARTITION BY RANGE (id);
        CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (2100) WITH (fillfactor = 10);
        CREATE TABLE nested PARTITION OF t DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE "p 1" PARTITION OF nested FOR VALUES FROM (2100) TO (4200) WITH (fillfactor = 10);
        CREATE TABLE p2 (padding char(500), id int) WITH (fillfactor = 10);
        ALTER TABLE nested ATTACH PARTITION p2 DEFAULT;
        INSERT INTO t SELECT generate_series(0, 6299)\
        """);
  }

  @Test
  void readsEachPartitionInRanges() {
    try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
      List<Long> counts = countRows(lease, "true");

      assertThat(counts).hasSizeGreaterThan(3);
      assertThat(counts.stream().mapToLong(Long::longValue).sum()).isEqualTo(6_300);
    }
  }

  @Test
  void readsPartitionsWithUserDefinedTypesBesideAView() {
    server.executeScript(
        "postgres",
        """
        CREATE TYPE mood AS ENUM ('ok');
        ALTER TABLE t ADD mood mood;
        CREATE VIEW v AS SELECT 1 AS id\
        """);
    SourceStatement statement = createScan("EXISTS (TABLE public.v)", gateway.readVersion("v"));
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(TestGateway.executeStatement(lease, statement, new CancellationToken()))
          .hasSizeGreaterThan(3);
    }
  }

  @Test
  void omitsADetachingPartitionThatHasTheNameOfAnother() {
    server.executeScript(
        "postgres",
        """
        DROP TABLE nested; CREATE SCHEMA other;
        CREATE TABLE other.p0 PARTITION OF t FOR VALUES FROM (2100) TO (4200) WITH (fillfactor = 10);
        INSERT INTO t SELECT generate_series(2100, 4199)\
        """);
    try (PostgresConnection reader = server.openConnection("postgres");
        PostgresConnection migration = server.openConnection("postgres")) {
      reader.executeScript("BEGIN; SELECT FROM t LIMIT 1");
      var detachment =
          TestGateway.startTask(
              () -> migration.execute("ALTER TABLE t DETACH PARTITION other.p0 CONCURRENTLY"));
      TestPostgres.waitUntil(
          () -> server.queryLong("SELECT count(*) FROM pg_inherits WHERE inhdetachpending") == 1);
      reader.execute("SELECT pg_cancel_backend(%d)".formatted(migration.getProcessId()));
      assertThat(detachment).failsWithin(Duration.ofMinutes(1));
    }
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(countRows(lease, "true").stream().mapToLong(Long::longValue).sum())
          .isEqualTo(2_100);
    }
  }

  @Test
  void skipsPrunedPartitions() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      List<Long> counts = countRows(lease, "id >= 2100");

      assertThat(counts).hasSizeGreaterThan(1).doesNotContain(0L);
      assertThat(counts.stream().mapToLong(Long::longValue).sum()).isEqualTo(4_200);
      assertThat(countRows(lease, "false")).containsExactly(0L);
    }
  }

  @Test
  void readsThroughTheParentIfAPartitionHasRowSecurity() {
    server.executeScript("postgres", "ALTER TABLE p2 ENABLE ROW LEVEL SECURITY");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(countRows(lease, "true")).containsExactly(6_300L);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE p0",
        "ALTER TABLE t DETACH PARTITION p0",
        "ALTER TABLE p0 ENABLE ROW LEVEL SECURITY"
      })
  void failsRetriablyIfAPartitionChangesAfterTheSnapshot(String change) {
    SourceStatement statement = createScan("true");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      TestGateway.queryValue(lease, "SELECT 1");
      server.executeScript("postgres", change);

      QueryException failure =
          catchThrowableOfType(
              QueryException.class,
              () -> TestGateway.executeStatement(lease, statement, new CancellationToken()));

      assertThat(failure.getError().kind()).isNotEqualTo(QueryError.Kind.PERMANENT);
    }
  }

  /** The new bounds of the default partition exclude all of its rows in the snapshot. */
  @Test
  void chunkOutlivesANewPartition() {
    setConstraintExclusion("on");
    try {
      assertThat(
              countRowsAfterChange(
                  "p2",
                  "id BETWEEN 4200 AND 6299",
                  "DELETE FROM p2; CREATE TABLE p3 PARTITION OF t FOR VALUES FROM (4200) TO (6300)"))
          .isEqualTo("2100");
    } finally {
      setConstraintExclusion("partition");
    }
  }

  private static void setConstraintExclusion(String value) {
    server.executeScript(
        "postgres", "ALTER SYSTEM SET constraint_exclusion = '%s'".formatted(value));
    server.executeScript("postgres", "SELECT pg_reload_conf()");
    TestPostgres.waitUntil(() ->
        server.queryLong(
                "SELECT (current_setting('constraint_exclusion') = '%s')::int".formatted(value))
            == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "p0"})
  void chunkOutlivesANewInheritanceChild(String parent) {
    server.executeScript(
        "postgres",
        """
        DROP TABLE t; CREATE TABLE t AS SELECT 1 AS id;
        CREATE TABLE p0 () INHERITS (t); INSERT INTO p0 VALUES (2); CREATE TABLE p3 AS SELECT 3 AS id\
        """);
    assertThat(countRowsAfterChange(parent, "true", "ALTER TABLE p3 INHERIT " + parent))
        .isEqualTo("1");
  }

  /** Lists the partitions, applies {@code change}, and then reads {@code partition} as a chunk. */
  private static String countRowsAfterChange(String partition, String condition, String change) {
    SourceStatement scan = createScan(condition);
    ServerSession session = gateway.gateway.findSession("s").orElseThrow();
    try (SnapshotLease lease = gateway.openSnapshot()) {
      List<ScannedPartition> partitions =
          session.listPartitions(
              scan,
              scan.tables().getFirst().name(),
              lookup -> {
                List<Batch> rows = new ArrayList<>();
                lease.execute(lookup, () -> {}, rows::add, new CancellationToken());
                return rows;
              });
      server.executeScript("postgres", change);
      SourceStatement chunk =
          scan.withPartitions(partitions)
              .createChunk(new TableName("public", partition), "(0,0)", "(100000,0)", 0, 1);
      return TestGateway.executeStatement(lease, chunk, new CancellationToken())
          .getFirst()
          .getFirst();
    }
  }

  /** Returns one count for each statement. */
  private static List<Long> countRows(SnapshotLease lease, String condition) {
    return TestGateway.executeStatement(lease, createScan(condition), new CancellationToken())
        .stream()
        .map(row -> Long.parseLong(row.getFirst()))
        .toList();
  }

  private static SourceStatement createScan(String condition, TableVersion... otherTables) {
    TableVersion table = gateway.readVersion("t");
    String partitionSql =
        "SELECT count(*) FROM %s t WHERE %s AND %s"
            .formatted(
                SqlText.quoteTableName(SourceTable.PARTITION_PLACEHOLDER),
                condition,
                Operation.Chunking.formatCondition("t", 0));
    return TestGateway.createStatement(
            "SELECT count(*) FROM public.t WHERE " + condition, Lists.asList(table, otherTables))
        .withPages(
            List.of(), new Operation.Chunking(table.name(), 6_300, 100, List.of(), partitionSql));
  }
}

package io.crosswind.server.source;

import static io.crosswind.server.source.TestGateway.getError;
import static io.crosswind.server.source.TestGateway.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryError.Kind;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement on a partitioned table depends on the partitions that it reads. */
class LargeCatalogTest {
  private static final String LOOKUP_SQL = "SELECT count(*) FROM public.events WHERE day = 1";
  private static TestPostgres server;
  private static TestGateway gateway;

  @BeforeAll
  static void startGateway(@TempDir Path serverDirectory, @TempDir Path directory)
      throws IOException {
    server = new TestPostgres(serverDirectory);
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1);
  }

  @AfterAll
  static void stopGateway() {
    gateway.close();
    server.close();
  }

  @BeforeEach
  void createTables() {
    executeScript(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE events (day int, id int CHECK (id > 0)) PARTITION BY LIST (day);
        CREATE TABLE day1 PARTITION OF events FOR VALUES IN (1) PARTITION BY RANGE (id);
        CREATE TABLE day1_low PARTITION OF day1 FOR VALUES FROM (0) TO (100);
        CREATE TABLE day1_high PARTITION OF day1 FOR VALUES FROM (100) TO (200);
        CREATE TABLE day2 PARTITION OF events FOR VALUES IN (2);
        INSERT INTO events VALUES (1, 1), (1, 101), (2, 1)\
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TRUNCATE day2", "VACUUM FULL day2", "ALTER TABLE day2 ADD CHECK (id < 9)"})
  void lookupIgnoresDdlOnAPrunedPartition(String change) {
    TableVersion table = gateway.readVersion("events");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, "SELECT 1")).isEqualTo("1");
      executeScript(change);
      assertThat(queryValue(lease, LOOKUP_SQL, table)).isEqualTo("2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE day1_low",
        "DROP TABLE day1_low",
        "ALTER TABLE events DETACH PARTITION day1",
        "ALTER TABLE day1 DETACH PARTITION day1_high",
        "DELETE FROM day1; ALTER TABLE events DETACH PARTITION day1; ALTER TABLE events ATTACH PARTITION day1 FOR VALUES IN (3)"
      })
  void lookupFailsAfterDdlOnAPartitionThatItsSnapshotReads(String change) {
    TableVersion table = gateway.readVersion("events");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, "SELECT 1")).isEqualTo("1");
      executeScript(change);
      assertThat(getError(lease, LOOKUP_SQL, table).kind()).isNotEqualTo(Kind.PERMANENT);
    }
  }

  @Test
  void foreignPartitionInvalidatesTheDefinition() {
    TableVersion table = gateway.readVersion("events");
    executeScript(
        """
        CREATE FOREIGN DATA WRAPPER inert; CREATE SERVER nowhere FOREIGN DATA WRAPPER inert;
        CREATE FOREIGN TABLE day3 PARTITION OF events FOR VALUES IN (3) SERVER nowhere\
        """);
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(getError(lease, LOOKUP_SQL, table).kind()).isEqualTo(Kind.SCHEMA_CHANGED);
    }
  }

  @Test
  void streamingExportOutlivesTheAttachmentOfAPartition() {
    executeScript("INSERT INTO events SELECT 2, n FROM generate_series(1, 99997) AS n");
    var export =
        new SourceStatement(
            "SELECT day, repeat('x', 100) FROM public.events",
            List.of(gateway.readVersion("events")),
            List.of(),
            -1,
            SessionSettings.createDefault("UTC"),
            "user",
            "query",
            1,
            1e7,
            600_000);
    var rowCount = new AtomicInteger();
    try (SnapshotLease lease = gateway.openSnapshot()) {
      lease.execute(
          export,
          () -> {},
          batch -> {
            if (rowCount.getAndAdd(batch.rowCount()) == 0) {
              executeScript(
                  "CREATE TABLE day3 (LIKE events INCLUDING ALL); ALTER TABLE events ATTACH PARTITION day3 FOR VALUES IN (3)");
            }
          },
          new CancellationToken());
    }
    assertThat(rowCount).hasValue(100_000);
  }

  private static void executeScript(String script) {
    server.executeScript("postgres", script);
  }
}

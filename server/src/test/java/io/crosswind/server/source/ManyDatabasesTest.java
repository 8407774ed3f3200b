package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.queryExclusively;
import static io.crosswind.server.source.TestGateway.queryValue;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.scheduling.ConnectionBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway of a server for which {@link ConnectionBudget.Settings#hasManySessions} is true. */
@Tag("slow")
class ManyDatabasesTest {
  private static final int DATABASE_COUNT = ConnectionBudget.MANY_SESSION_COUNT + 1;
  private static final String SLEEP_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

  private static TestPostgres server;
  private static TestGateway gateway;

  @BeforeAll
  static void startGateway(@TempDir Path serverDirectory, @TempDir Path directory)
      throws IOException {
    server =
        new TestPostgres(
            serverDirectory,
            PostgresInstallation.findBinaryDirectory(),
            Map.of("max_connections", "300"));
    for (int index = 0; index < DATABASE_COUNT; index++) {
      server.executeScript("postgres", "CREATE DATABASE d" + index);
      server.executeScript("d" + index, "CREATE TABLE t AS SELECT 1 AS a");
    }
    String sources =
        IntStream.range(0, DATABASE_COUNT)
            .mapToObj(index ->
                "  - {name: s%1$d, region: r0, url: 'postgresql://reader@127.0.0.1:%2$d/d%1$d'}\n"
                    .formatted(index, server.getPort()))
            .collect(Collectors.joining("", "sources:\n", ""));
    gateway = new TestGateway(TestConfigs.createConfig(directory, 1, sources), 1);
    waitUntil(() -> !gateway.gateway.mapReachability().containsValue(false));
  }

  @AfterAll
  static void stopGateway() {
    gateway.close();
    server.close();
  }

  @Test
  void lookupsOpenNoSecondControlConnection() {
    for (int index = 0; index < DATABASE_COUNT; index++) {
      try (SnapshotLease lease = gateway.gateway.openSnapshot("s" + index, false)) {
        assertThat(queryValue(lease, "SELECT current_database()")).isEqualTo("d" + index);
      }
    }

    assertThat(
            server.queryLong(
                "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'crosswind % control'"))
        .isEqualTo(DATABASE_COUNT);
  }

  @Test
  void sharedSampleAbortsOnlyTheStatementThatBlocksAnotherSession() {
    List<CompletableFuture<QueryError>> errors =
        IntStream.range(0, DATABASE_COUNT)
            .mapToObj(index ->
                startTask(() -> {
                  try (SnapshotLease lease = gateway.gateway.openSnapshot("s" + index, true)) {
                    return executeUntilError(
                        lease, "SELECT a FROM public.t WHERE pg_sleep(600 * a) IS NULL");
                  }
                }))
            .toList();
    waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == DATABASE_COUNT);

    server.executeScript("d7", "ALTER TABLE t DROP a");

    assertThat(errors.get(7).join().message()).contains("blocked another session");
    assertThat(server.queryLong(SLEEP_COUNT_SQL)).isEqualTo(DATABASE_COUNT - 1);
    server.executeScript(
        "postgres",
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    errors.forEach(CompletableFuture::join);
  }

  @Test
  void burstAtOneDatabaseOpensMoreWorkers() {
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, 4)
            .mapToObj(_ ->
                startTask(() -> {
                  try (SnapshotLease lease = gateway.gateway.openSnapshot("s3", true)) {
                    return executeUntilError(lease, "SELECT pg_sleep(600)") != null;
                  }
                }))
            .toList();

    waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) >= 2);

    waitUntil(() -> {
      server.executeScript(
          "postgres",
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
      return results.stream().allMatch(CompletableFuture::isDone);
    });
  }

  @Test
  @ExpectedToFail(value = "each database has its own slots", withExceptions = AssertionError.class)
  void databasesShareTheSlotsOfTheirServer() {
    int slotCount = 8;
    IntStream.range(0, DATABASE_COUNT)
        .forEach(index -> gateway.gateway.setSlotLimit("s" + index, slotCount));
    String sql =
        "SELECT (%s AND slept IS NOT NULL) FROM pg_sleep(3) AS slept".formatted(SLEEP_COUNT_SQL);
    List<CompletableFuture<Integer>> sleepCounts =
        IntStream.range(0, DATABASE_COUNT)
            .mapToObj(index ->
                startTask(() -> {
                  try (SnapshotLease lease = gateway.gateway.openSnapshot("s" + index, true)) {
                    return Integer.parseInt(queryExclusively(lease, sql));
                  }
                }))
            .toList();

    assertThat(sleepCounts.stream().map(CompletableFuture::join).toList())
        .allMatch(count -> count < slotCount);
  }

  private static QueryError executeUntilError(SnapshotLease lease, String sql) {
    return catchThrowableOfType(QueryException.class, () -> queryExclusively(lease, sql))
        .getError();
  }
}

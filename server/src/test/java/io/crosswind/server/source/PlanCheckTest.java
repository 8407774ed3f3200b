package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanCheckTest {
  /** Only an unbound lease can move to a replica, and only a running statement is hedged. */
  @Test
  void blockedCheckLeavesTheLeaseUnboundAndMarksTheStatementRunning(
      @TempDir Path directory, @TempDir Path serverDirectory) throws IOException {
    try (var server = new TestPostgres(serverDirectory)) {
      server.executeScript("postgres", "CREATE TABLE t AS SELECT 7 AS id");
      try (var gateway =
              new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1);
          PostgresConnection locker = server.openConnection("postgres");
          PostgresConnection observer = server.openConnection("postgres");
          SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
        SourceStatement search = createLongSearch(gateway.readVersion("t"));
        var startCount = new AtomicInteger();
        List<Batch> batches = new ArrayList<>();
        locker.execute("BEGIN");
        locker.execute("LOCK t");
        CompletableFuture<SourceTiming> timing =
            TestGateway.startTask(() ->
                lease.execute(
                    search, startCount::incrementAndGet, batches::add, new CancellationToken()));
        waitUntil(() ->
            observer
                    .execute("SELECT count(*) FROM pg_locks WHERE NOT granted")
                    .getFirstRow()
                    .getLong(0)
                > 0);
        waitUntil(() -> startCount.get() > 0);

        assertThat(lease.isUnbound()).isTrue();
        locker.execute("COMMIT");
        timing.join();
        assertThat(TestBatches.listRows(batches)).containsExactly(List.of("7"));
      }
    }
  }

  @Test
  void checkThatEndsInTimeDoesNotMarkTheStatementRunning() {
    var startCount = new AtomicInteger();
    try (var listener = new PlanCheck.Listener(startCount::incrementAndGet, 60)) {
      listener.markRunning();
    }

    assertThat(startCount).hasValue(0);
  }

  private static SourceStatement createLongSearch(TableVersion table) {
    return new SourceStatement(
            "SELECT id FROM public.t",
            List.of(table),
            List.of(),
            -1,
            SessionSettings.createDefault("UTC"),
            "user",
            "query",
            100,
            0,
            600_000)
        .withPages(List.of(new PageReads(table.name(), 1_000, PageReads.Access.INDEX, 1, 1)), null);
  }
}

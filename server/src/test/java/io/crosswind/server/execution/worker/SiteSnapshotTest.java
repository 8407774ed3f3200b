package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.execution.checkpoint.CheckpointedSite;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.TestGateway;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteSnapshotTest {
  private static final String COUNT_SQL = "SELECT count(*) FROM public.t";
  private static TestPostgres server;
  private static TestGateway gateway;

  @BeforeAll
  static void startServer(@TempDir Path directory, @TempDir Path serverDirectory)
      throws IOException {
    server = new TestPostgres(serverDirectory);
    server.executeScript("postgres", "CREATE TABLE t (id int)");
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1);
  }

  @AfterAll
  static void stopServer() {
    gateway.close();
    server.close();
  }

  @Test
  void stageThatArrivesJustAfterTheLastOneReadsTheSameSnapshot() {
    SiteSnapshot snapshot = openSnapshot();
    String rowCount = TestGateway.queryValue(snapshot.getLease(), COUNT_SQL);
    server.executeScript("postgres", "INSERT INTO t VALUES (1)");
    snapshot.removeStage();

    assertThat(snapshot.addStage()).isTrue();
    assertThat(TestGateway.queryValue(snapshot.getLease(), COUNT_SQL)).isEqualTo(rowCount);
    snapshot.removeStage();
    await().atMost(Duration.ofMinutes(1)).until(() -> snapshot.findAgeMillis().isEmpty());
    assertThat(snapshot.addStage()).isFalse();
  }

  @Test
  void endOfTheExecutionClosesTheSnapshotAtOnce() {
    SiteSnapshot snapshot = openSnapshot();
    TestGateway.queryValue(snapshot.getLease(), COUNT_SQL);
    snapshot.removeStage();
    snapshot.cancelGracePeriod();
    assertThat(snapshot.addStage()).isFalse();
  }

  private static SiteSnapshot openSnapshot() {
    var snapshot =
        new SiteSnapshot(
            gateway.gateway,
            new Site.Server("s", "s", "n0", 0),
            2,
            new SnapshotLedger(),
            (lease, _) -> CheckpointedSite.withoutCheckpoint(lease));
    assertThat(snapshot.addStage()).isTrue();
    return snapshot;
  }
}

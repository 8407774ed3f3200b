package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.telemetry.ClusterTelemetry;
import io.crosswind.server.telemetry.StageTracker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a gateway notes about a stage reaches the server's load model. */
class StageTrackingTest {
  @Test
  void timeOfAMergedStatementIsNotTheWorkOfItsMembers(@TempDir Path directory) throws IOException {
    directory.toFile().setExecutable(true, false);
    try (var source = new TestPostgres(directory.resolve("source"))) {
      ClusterConfig config = TestGateway.createConfig(directory, source.getPort(), 4);
      try (var gateway = new TestGateway(config, 1);
          var telemetry =
              new ClusterTelemetry(
                  () -> config,
                  directory,
                  gateway.exchange,
                  new FakeMembership(config, "n0", "n0", 1),
                  gateway.gateway)) {
        assertThat(measureAttainedSeconds(telemetry, 1)).isPositive();
        assertThat(measureAttainedSeconds(telemetry, 16)).isZero();
      }
    }
  }

  private static double measureAttainedSeconds(ClusterTelemetry telemetry, int memberCount) {
    StageTracker tracker =
        telemetry.trackStage(
            Stage.create(
                new Site.Server("s", "s", "n0", 0),
                new Operation.SourceSql("", List.of()),
                List.of(),
                1,
                new WorkEstimate(1, new WorkEstimate.Work(1, 10, 0.03), 0.3)));
    tracker.markMerged(memberCount);
    tracker.recordProgress(new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, 0, 0));
    return tracker.recordProgress(
        new StageProgress(StageProgress.State.FINISHED, 1, 10, 0, 0, 0.5, 0));
  }
}

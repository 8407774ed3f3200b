package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.estimation.ResultSampler;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.config.LimitsConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In the central layout, the slow link is the path from a server to its gateway. */
class ServerPathAdmissionTest {
  @Test
  void refusesAMinuteOfTransfersOverACongestedPath() {
    checkBurstIsRefused(LinkState.of(0.1, 1e6));
  }

  @Test
  @ExpectedToFail(
      value = "the bandwidth of an idle path to a server returns to a guess",
      withExceptions = AssertionError.class)
  void refusesAMinuteOfTransfersOverACongestedPathThatHasBeenIdle() {
    var sampler = new ResultSampler();
    for (int seconds = 0; seconds < 60; seconds++) {
      sampler.getLink().recordRoundTrip(seconds, 0.1);
      if (seconds < 30) {
        sampler.recordSaturatedTransfer(seconds, 1e6, 1);
      }
    }
    checkBurstIsRefused(sampler.getLink().getState(90));
  }

  /** Submits 60 transfers of 1 MB at once. */
  private static void checkBurstIsRefused(LinkState path) {
    var server = new Site.Server("orders", "orders", "us", 0);
    var telemetry = new FixedTelemetry();
    LoadState idle = LoadState.of(1, 4, 1);
    telemetry.cluster.addNode("us", "us", idle).addServer(server, "eu", idle, path);
    var admission =
        new AdmissionController(
            telemetry,
            () -> new LimitsConfig(10_000, 1, 1, 1, 1, 0),
            _ -> SiteStalls.NONE,
            () -> 0);
    Stage scan =
        Stage.create(
            server,
            new Operation.SourceSql("", List.of()),
            List.of(),
            1,
            new WorkEstimate(1, new WorkEstimate.Work(10, 1e6, 0.001), 0.7));
    var plan =
        new Plan(
            List.of(scan),
            new Input(
                List.of(scan.id()),
                Projection.ofAllColumns(1),
                List.of(ValueType.of("text")),
                false,
                List.of()));

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 60; index++) {
                var _ = admission.admitQuery("ann", admission.admitAnalysis("ann", () -> plan));
              }
            })
        .isInstanceOf(QueryException.class);
  }
}

package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThatNoException;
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
  void refusesAMinuteOfTransfersOverACongestedPathThatHasBeenIdle() {
    checkBurstIsRefused(createCongestedSampler().getLink().getState(90));
  }

  @Test
  void refusesTheBurstAfterProbesThatFitTheCongestedRate() {
    ResultSampler sampler = createCongestedSampler();
    for (int seconds = 60; seconds < 90; seconds++) {
      sampler.recordPadding(seconds, 11_000, 0.111);
    }
    checkBurstIsRefused(sampler.getLink().getState(90));
  }

  @Test
  @ExpectedToFail(
      value = "probes cannot distinguish a path of 1 MB/s from a server that paces its packets",
      withExceptions = AssertionError.class)
  void refusesTheBurstOverASlowPathThatWasNeverSaturated() {
    var sampler = new ResultSampler();
    for (int seconds = 0; seconds < 30; seconds++) {
      sampler.getLink().recordRoundTrip(seconds, 0.1);
      sampler.recordPadding(seconds, 11_000, 0.111);
    }
    checkBurstIsRefused(sampler.getLink().getState(30));
  }

  @Test
  void admitsTheBurstAfterAFastProbe() {
    ResultSampler sampler = createCongestedSampler();
    sampler.recordPadding(89, 11_000, 0.1009);
    checkBurstIsAdmitted(sampler.getLink().getState(90));
  }

  @Test
  void admitsTheBurstAfterAFastResult() {
    ResultSampler sampler = createCongestedSampler();
    sampler.recordResult(89, 5e6, 0.6);
    checkBurstIsAdmitted(sampler.getLink().getState(90));
  }

  @Test
  void admitsTheBurstAfterTheSaturatedRateHasExpired() {
    checkBurstIsAdmitted(createCongestedSampler().getLink().getState(630));
  }

  /** Returns a path that was saturated at 1 MB/s until second 30, and idle until second 60. */
  private static ResultSampler createCongestedSampler() {
    var sampler = new ResultSampler();
    for (int seconds = 0; seconds < 60; seconds++) {
      sampler.getLink().recordRoundTrip(seconds, 0.1);
      if (seconds < 30) {
        sampler.recordSaturatedTransfer(seconds, 1e6, 1);
      }
    }
    return sampler;
  }

  private static void checkBurstIsRefused(LinkState path) {
    assertThatThrownBy(() -> submitBurst(path)).isInstanceOf(QueryException.class);
  }

  private static void checkBurstIsAdmitted(LinkState path) {
    assertThatNoException().isThrownBy(() -> submitBurst(path));
  }

  /** Submits 60 transfers of 1 MB at once. */
  private static void submitBurst(LinkState path) {
    var server = new Site.Server("orders", "orders", "us", 0);
    var telemetry = new FixedTelemetry();
    LoadState idle = LoadState.of(1, 4, 1);
    telemetry.cluster.addNode("us", "us", idle).addServer(server, "eu", idle, path);
    var admission =
        new AdmissionController(
            telemetry,
            () -> new LimitsConfig(10_000, 1, 1, 1, 1, 0),
            () -> SiteStalls.NONE,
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

    for (int index = 0; index < 60; index++) {
      var _ =
          admission.preadmitQuery("ann", 0).admitPlan(plan, Double.POSITIVE_INFINITY, false, false);
    }
  }
}

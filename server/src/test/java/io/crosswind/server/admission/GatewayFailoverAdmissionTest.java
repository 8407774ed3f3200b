package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryException;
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

class GatewayFailoverAdmissionTest {
  private static final int MAX_QUEUE_MILLIS = 10_000;
  private static final Site.Server AT_LOCAL_GATEWAY = new Site.Server("orders", "orders", "eu", 0);
  private static final Site.Server AT_REMOTE_GATEWAY = new Site.Server("orders", "orders", "us", 0);

  @Test
  @ExpectedToFail(
      value = "admission counts compressed bytes, but a remote gateway receives uncompressed rows",
      withExceptions = AssertionError.class)
  void admittedTransfersStayWithinTheQueueLimitAfterAFailoverToAnotherRegion() {
    var telemetry = new FixedTelemetry();
    LoadState idle = LoadState.of(1, 4, 1);
    LinkState slowLink = LinkState.of(0.1, 1e6);
    telemetry
        .cluster
        .setCompressionRatio(ClusterState.DEFAULT_COMPRESSION_RATIO)
        .addNode("us", "us", idle)
        .addNode("eu", "eu", idle)
        .addSymmetricLink("us", "eu", slowLink)
        .addServer(AT_LOCAL_GATEWAY, "eu", idle, LinkState.of(0.002, 1e9));
    int admittedCount = admitUntilRefusal(telemetry, createPlan(AT_LOCAL_GATEWAY));

    telemetry.cluster.addServer(AT_REMOTE_GATEWAY, "eu", idle, slowLink);

    double secondsPerQuery =
        Demand.listDemands(createPlan(AT_REMOTE_GATEWAY), telemetry.getCostModel()).stream()
            .mapToDouble(Demand::computeIdleSeconds)
            .max()
            .orElseThrow();
    assertThat(admittedCount * secondsPerQuery).isLessThan(2 * MAX_QUEUE_MILLIS / 1e3);
  }

  private static int admitUntilRefusal(FixedTelemetry telemetry, Plan plan) {
    var admission =
        new AdmissionController(
            telemetry,
            () -> new LimitsConfig(MAX_QUEUE_MILLIS, 1, 1, 1, 1, 0),
            () -> SiteStalls.NONE,
            () -> 0);
    for (int admittedCount = 0; ; admittedCount++) {
      try {
        var _ =
            admission
                .preadmitQuery("ann", 0)
                .admitPlan(plan, Double.POSITIVE_INFINITY, false, false);
      } catch (QueryException _) {
        return admittedCount;
      }
    }
  }

  private static Plan createPlan(Site.Server server) {
    Stage scan =
        Stage.create(
            server,
            new Operation.SourceSql("", List.of()),
            List.of(),
            1,
            new WorkEstimate(1, new WorkEstimate.Work(10, 1e6, 0.001), 0.7));
    return new Plan(
        List.of(scan),
        new Input(
            List.of(scan.id()),
            Projection.ofAllColumns(1),
            List.of(ValueType.of("text")),
            false,
            List.of()));
  }
}

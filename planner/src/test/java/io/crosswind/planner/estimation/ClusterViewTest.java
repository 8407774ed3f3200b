package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.estimation.ClusterView.ServerPlacement;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterViewTest {
  private static final Site.Server PRIMARY = new Site.Server("orders", "orders", "eu", 0);
  private static final Site.Server REPLICA = new Site.Server("orders", "orders_r1", "eu", 0);
  private static final LinkState UP = LinkState.of(0.002, 1e8);
  private static final LinkState DOWN = new LinkState(false, 0.002, 1e8, 1e8, 0, 0, 0.1);

  private final ClusterView view = new ClusterView();

  @Test
  void leavesOutUnusableCopiesUnlessNoOtherIsLeft() {
    view.applyReports(0, "eu", List.of(createReport(PRIMARY, 1, DOWN, false)));
    view.applyReports(0, "eu", List.of(createReport(REPLICA, 1, UP, false)));
    assertThat(buildState(0, false).servers()).containsOnlyKeys("orders_r1");
    view.applyReports(0, "eu", List.of(createReport(REPLICA, 1, UP, true)));
    assertThat(buildState(0, false).servers()).containsOnlyKeys("orders");
  }

  @Test
  void pathToANewGatewayInheritsTheLinkRateOfTheFailedOne() {
    view.applyReports(0, "eu", List.of(new Report.LinkReport("us", LinkState.of(0.1, 5e5), 0, 0)));
    assertThat(getRemotePathRate(0, Map.of("eu", "eu", "us", "us"))).isEqualTo(1e8);

    Map<String, String> survivingNodes = Map.of("us", "us");
    assertThat(getRemotePathRate(3, survivingNodes)).isEqualTo(5e5);
    view.applyReports(4, "us", List.of(createReport(PRIMARY, 1, UP, false)));
    assertThat(getRemotePathRate(4, survivingNodes)).isEqualTo(5e5);
    view.applyReports(5, "us", List.of(createReport(PRIMARY, 1, UP.withSaturatedRate(2e6), false)));
    assertThat(getRemotePathRate(5, survivingNodes)).isEqualTo(2e6);
    view.applyReports(16, "us", List.of(createReport(PRIMARY, 1, UP, false)));
    assertThat(getRemotePathRate(16, survivingNodes)).isEqualTo(1e8);
  }

  @Test
  void chargesReservationUntilReportsCanIncludeIt() {
    var work = new WorkEstimate.Work(1, 1, 0.5);
    Stage stage =
        Stage.create(
            PRIMARY,
            new Operation.SourceSql("", List.of()),
            List.of(),
            1,
            new WorkEstimate(1, work, 0.7));
    view.getReservations().addStage(0, stage, 0.2);
    assertThat(getPrimaryLoad(0.2, false).backlog().sumIdleSeconds()).isEqualTo(0.5);
    assertThat(getPrimaryLoad(0.3, false).backlog().sumIdleSeconds()).isZero();
  }

  @Test
  void ignoresLoadWithoutLiveCosts() {
    view.applyReports(0, "eu", List.of(createReport(PRIMARY, 4, UP, false)));
    assertThat(getPrimaryLoad(0, false).computeSlowdown(1)).isEqualTo(4);
    assertThat(getPrimaryLoad(0, true).computeSlowdown(1)).isEqualTo(1);
  }

  @Test
  void reportsChangeAtOnceButNotNoise() {
    var scheduler = new ReportScheduler();
    assertThat(scheduler.chooseUpdate(0, 1e7, 0, List.of(createReport(PRIMARY, 2, UP, false))))
        .isPresent();
    assertThat(scheduler.chooseUpdate(0.1, 1e7, 0, List.of(createReport(PRIMARY, 2.1, UP, false))))
        .isEmpty();
    assertThat(scheduler.chooseUpdate(0.2, 1e7, 0, List.of(createReport(PRIMARY, 4, UP, false))))
        .isPresent();
  }

  @Test
  void reportsLessOftenOnSlowLink() {
    var scheduler = new ReportScheduler();
    int messageCount = 0;
    for (int tick = 0; tick < 2000; tick++) {
      Report report = createReport(PRIMARY, 1 + tick % 7, UP, false);
      messageCount +=
          scheduler.chooseUpdate(tick * 0.05, 250_000, 0, List.of(report)).isPresent() ? 1 : 0;
    }
    // 0.25% of 2 Mbit/s for 100 s, at about 300 bytes a message.
    assertThat(messageCount).isBetween(100, 250);
  }

  private static Report createReport(
      Site.Server site, double slowdown, LinkState path, boolean isLagging) {
    return new Report.ServerReport(
        site.server(), LoadState.of(1, 4, slowdown), path, isLagging, 1, 0, 0, 0, 1, false, 0);
  }

  private double getRemotePathRate(double nowSeconds, Map<String, String> regionsByNode) {
    var placement = new ServerPlacement(new Site.Server("orders", "orders", "us", 0), "eu");
    ClusterState state =
        view.buildState(nowSeconds, regionsByNode, List.of(placement), false).build();
    return state.servers().get("orders").path().limitToSaturatedRate().bytesPerSecond();
  }

  private LoadState getPrimaryLoad(double nowSeconds, boolean isLoadIgnored) {
    return buildState(nowSeconds, isLoadIgnored).servers().get("orders").load();
  }

  private ClusterState buildState(double nowSeconds, boolean isLoadIgnored) {
    return view.buildState(
            nowSeconds,
            Map.of("eu", "eu"),
            List.of(new ServerPlacement(PRIMARY, "eu"), new ServerPlacement(REPLICA, "eu")),
            isLoadIgnored)
        .build();
  }
}

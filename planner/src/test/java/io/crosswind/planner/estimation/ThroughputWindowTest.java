package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.LoadState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThroughputWindowTest {
  /** A probe has found a slowdown of 7 on four cores, and 80 stages of 0.1 s are queued. */
  private static final LoadState PROBED_LOAD =
      LoadState.of(4, 4, 7).withBacklog(new Backlog(List.of(new Backlog.Group(80, 0.1))));

  private final ThroughputWindow window = new ThroughputWindow();

  @Test
  void predictsBacklogFromRecentThroughputUntilItExpires() {
    for (int index = 0; index <= 60; index++) {
      window.recordStage(index / 20.0, 0.2, 0.1);
    }
    assertThat(PROBED_LOAD.predictSeconds(0.1)).isGreaterThan(10);
    assertThat(window.limitSlowdown(3, PROBED_LOAD).predictSeconds(0.1))
        .isCloseTo(4, withinPercentage(10));
    assertThat(window.limitSlowdown(4.5, PROBED_LOAD).predictSeconds(0.1))
        .isCloseTo(4, withinPercentage(10));
    assertThat(window.limitSlowdown(6, PROBED_LOAD)).isEqualTo(PROBED_LOAD);
  }

  @Test
  void neverRaisesTheSlowdown() {
    window.recordStage(1, 0.01, 0.01);
    assertThat(window.limitSlowdown(1, PROBED_LOAD)).isEqualTo(PROBED_LOAD);
  }

  @Test
  void creditsOverestimatedStageWithItsExecutionTime() {
    window.recordStage(1, 0.1, 100);
    assertThat(window.limitSlowdown(1, PROBED_LOAD)).isEqualTo(PROBED_LOAD);
  }

  @Test
  void spreadsWorkOfLongStageOverItsExecutionTime() {
    window.recordStage(100, 100, 10);
    assertThat(window.limitSlowdown(100, PROBED_LOAD)).isEqualTo(PROBED_LOAD);
  }
}

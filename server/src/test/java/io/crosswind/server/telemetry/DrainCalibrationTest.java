package io.crosswind.server.telemetry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.estimation.Report.ServerReport;
import io.crosswind.server.scheduling.DrainRate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCalibrationTest {
  /** Each stage has 50 ms of work, and the server has one core and four slots. */
  @ParameterizedTest
  @CsvSource({
    "200, 2, 0.05, 20", // The queue moves half as fast as modeled.
    "200, 0.5, 0.05, 5",
    "200, 0, 0, 10", // The rate is unknown.
    "200, 100, 0.05, 80", // The correction is bounded.
    "200, 6, 0.001, 11", // Statements of 1 ms have taken 5 ms longer.
    "4, 2, 0.05, 0.2" // Nothing is queued.
  })
  void fitsPredictedDrainTimeToMeasuredRate(
      int stageCount, double drainSlowdown, double statementSeconds, double expectedSeconds) {
    LoadState load = LoadState.of(1, 4, 1).withBacklog(Backlog.of(stageCount, 0.05));
    var report =
        new ServerReport("s", load, LinkState.of(0.002, 1e9), false, 1, 4, 0, 0, 1, false, 0);

    ServerReport calibrated =
        DrainCalibration.calibrateReport(report, new DrainRate(drainSlowdown, statementSeconds));

    assertThat(calibrated.load().predictDrainSeconds())
        .isCloseTo(expectedSeconds, withinPercentage(3));
    assertThat(calibrated.backlogFactor() * load.predictDrainSeconds())
        .isCloseTo(expectedSeconds, withinPercentage(3));
  }
}

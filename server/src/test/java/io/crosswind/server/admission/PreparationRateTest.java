package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class PreparationRateTest {
  private final PreparationRate rate = new PreparationRate(16, 0.01);

  @Test
  void measuresTheIntervalOfDeparturesBeforeTheQueueHasDrained() {
    addArrivals(1000);
    for (long index = 1; index <= 100; index++) {
      rate.recordDeparture(index * 30_000_000);
    }

    assertThat(rate.getIntervalSeconds()).isCloseTo(0.03, withinPercentage(5));
  }

  @Test
  void onePauseLeavesRoomForABurstOf200() {
    addArrivals(200);
    rate.recordDeparture(5_000_000_000L);

    assertThat(200 * rate.getIntervalSeconds()).isLessThan(5);
  }

  @Test
  void ignoresTheIntervalsOfAShortQueue() {
    addArrivals(15);
    for (long index = 1; index <= 15; index++) {
      rate.recordDeparture(index * 1_000_000_000);
    }

    assertThat(rate.getIntervalSeconds()).isEqualTo(0.01);
  }

  private void addArrivals(int queryCount) {
    for (int index = 0; index < queryCount; index++) {
      rate.recordArrival(0);
    }
  }
}

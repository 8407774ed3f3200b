package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
  @ParameterizedTest
  @CsvSource({"0.1, true", "0.5, false"})
  void reportsLateTimersOnlyIfTheProcessGetsLittleCpu(double coreShare, boolean isReported) {
    var nowMillis = new AtomicLong();
    var detector = new FailureDetector("n0", nowMillis::get);

    for (int tick = 0; tick < 20; tick++) {
      nowMillis.addAndGet(200);
      detector.recordTick(100, coreShare * 200);
    }

    assertThat(detector.createReport().stallPercent() > 0).isEqualTo(isReported);
  }
}

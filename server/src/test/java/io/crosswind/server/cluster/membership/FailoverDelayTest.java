package io.crosswind.server.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailoverDelayTest {
  @ParameterizedTest
  @CsvSource({
    "4400, false, 0",
    "5500, false, 3000",
    "600000, false, 5000",
    "1900, true, 0",
    "600000, true, 500"
  })
  void waitsNoLongerThanTheWorkAtStake(long workMillis, boolean hasClosed, long expectedMillis) {
    assertThat(FailoverDelay.computeDelay(Duration.ofMillis(workMillis), hasClosed))
        .hasMillis(expectedMillis);
  }
}

package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StageRangeTest {

  @Test
  void reportsEachRowRangeOnce() {
    var range = new StageRange(1_000);
    assertThat(range.checkRowCount(4_000)).isFalse();
    assertThat(range.checkRowCount(4_001)).isTrue();
    assertThat(range.checkRowCount(13_003)).isFalse();
    assertThat(range.checkRowCount(13_004)).isTrue();
  }
}

package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchLimitTest {
  @Test
  void keepsThePreviousLimitOnlyOnAFullDisk(@TempDir Path directory) {
    assertThat(ScratchLimit.resolveByteCount(directory, 40_000_000)).isEqualTo(12_000_000);
    assertThat(ScratchLimit.resolveByteCount(directory, 2_000_000_000)).isEqualTo(600_000_000);
    assertThat(ScratchLimit.resolveByteCount(directory, 40_000_000)).isEqualTo(600_000_000);
    assertThat(ScratchLimit.resolveByteCount(directory, 1_000_000_000)).isEqualTo(300_000_000);
  }
}

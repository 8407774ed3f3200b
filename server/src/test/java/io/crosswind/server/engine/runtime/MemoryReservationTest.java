package io.crosswind.server.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.batch.SpoolFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryReservationTest {
  @Test
  void tryGrowReturnsFalseWhileOthersHoldTheOverheadBudget(@TempDir Path directory) {
    var budgets = new SpoolFactory(directory, 1 << 10, 0);
    try (var other = new MemoryReservation(budgets, "ann", new ForcedSpills(0));
        var memory = new MemoryReservation(budgets, "ann", new ForcedSpills(0))) {
      other.growOverhead(budgets.getOverheadBudget("ann").getMaxByteCount());

      assertThat(memory.tryGrow(1 << 16)).isFalse();
      assertThat(budgets.getOperatorBudget("ann").getUsedByteCount()).isZero();

      other.releaseAll();
      assertThat(memory.tryGrow(1 << 16)).isTrue();
    }
  }

  @Test
  void smallRequiredStateIsGrantedWhileOthersHoldBothBudgets(@TempDir Path directory) {
    var budgets = new SpoolFactory(directory, 1 << 10, 0);
    try (var other = new MemoryReservation(budgets, "ann", new ForcedSpills(0));
        var memory = new MemoryReservation(budgets, "ann", new ForcedSpills(0))) {
      other.growOverhead(budgets.getOverheadBudget("ann").getMaxByteCount());

      memory.growRequired(40_000);

      assertThatThrownBy(() -> memory.growRequired(40_000)).hasMessageContaining("memory_mb");
    }
  }
}

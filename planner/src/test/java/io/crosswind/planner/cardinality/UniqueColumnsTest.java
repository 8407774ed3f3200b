package io.crosswind.planner.cardinality;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UniqueColumnsTest {
  private static final TableName NAME = new TableName("public", "orders");
  private static final int ROW_COUNT = 1_000;

  @Test
  void acceptsDisjointAndInterleavedKeys() {
    assertThat(isLikelyUnique(ROW_COUNT, List.of("1", "1000"), List.of("1001", "2000"))).isTrue();
    assertThat(isLikelyUnique(ROW_COUNT, List.of("1", "1999"), List.of("2", "2000"))).isTrue();
  }

  @Test
  void rejectsKeysThatEachPartitionNumbersForItself() {
    assertThat(isLikelyUnique(ROW_COUNT, List.of("1", "1000"), List.of("3", "1002"))).isFalse();
    assertThat(isLikelyUnique(ROW_COUNT, List.of("A1", "A9"), List.of("A1", "A8"))).isFalse();
  }

  @Test
  void rejectsValuesThatRepeatInAPartition() {
    assertThat(isLikelyUnique(900, List.of("1", "1000"), List.of("1001", "2000"))).isFalse();
  }

  private static boolean isLikelyUnique(
      int distinctCount, List<String> firstBounds, List<String> secondBounds) {
    List<LogicalTable.Partition> partitions =
        List.of(
            createPartition("a", distinctCount, firstBounds),
            createPartition("b", distinctCount, secondBounds));
    return UniqueColumns.areLikelyUnique(
        new LogicalTable(NAME, List.of(), List.of(), "branch", partitions), Set.of("id"));
  }

  private static LogicalTable.Partition createPartition(
      String source, int distinctCount, List<String> bounds) {
    var statistics = new ColumnStatistics(0, distinctCount, 8, List.of(), List.of(), bounds, 0);
    return new LogicalTable.Partition(
        new SourceTable(
            source,
            NAME,
            List.of(),
            List.of(),
            List.of(),
            true,
            ROW_COUNT,
            10,
            Map.of("id", statistics)),
        List.of());
  }
}

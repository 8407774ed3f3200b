package io.crosswind.planner.optimizer.step;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionSkewTest {
  private static final List<SourceTable> PARTITIONS =
      List.of(
          createPartition("large", 200_000, "1", 0.1), createPartition("small", 100_000, "2", 0.1));

  @Test
  void choosesThePartitionInWhichTheValueIsFrequent() {
    PartitionSkew skew = requireNonNull(PartitionSkew.findSkew(PARTITIONS, createLookup("2")));
    assertThat(skew.busiest().source()).isEqualTo("small");
    assertThat(skew.sumShares()).isBetween(1.0, 1.01);
  }

  @Test
  void findsSkewForAValueThatIsCommonEverywhereButFarMoreInOnePartition() {
    List<SourceTable> partitions =
        List.of(
            createPartition("large", 200_000, "2", 0.01),
            createPartition("small", 100_000, "2", 0.1));
    PartitionSkew skew = requireNonNull(PartitionSkew.findSkew(partitions, createLookup("2")));
    assertThat(skew.busiest().source()).isEqualTo("small");
    assertThat(skew.sumShares()).isBetween(1.19, 1.21);
  }

  @Test
  void findsNoSkewForAValueThatIsRareEverywhere() {
    assertThat(PartitionSkew.findSkew(PARTITIONS, createLookup("3"))).isNull();
  }

  private static List<Expression> createLookup(String value) {
    return List.of(
        new Expression.Operator(
            "=", new Expression.Column("t", "owner"), new Expression.Constant(value, "integer")));
  }

  private static SourceTable createPartition(
      String source, int rowCount, String frequentValue, double frequency) {
    return new SourceTable(
        source,
        new TableName("public", "t"),
        List.of(new Column("owner", ValueType.of("integer"), false)),
        List.of(),
        List.of(new SourceTable.Index(List.of("owner"), false)),
        true,
        rowCount,
        rowCount / 100,
        Map.of(
            "owner",
            new ColumnStatistics(
                0, 5_000, 4, List.of(frequentValue), List.of(frequency), List.of(), 0)));
  }
}

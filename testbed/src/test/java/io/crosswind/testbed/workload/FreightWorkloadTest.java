package io.crosswind.testbed.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FreightWorkloadTest {
  private static final List<String> REGIONS = List.of("us-east", "us-west", "eu", "sa", "apac");

  @Property(seed = "1", tries = 25)
  void usesEverySourceAndRoutesRowsToTheirDeclaredPartition(
      @ForAll @IntRange(min = 5, max = 300) int sourceCount) {
    Workload workload = FreightWorkload.createWorkload(REGIONS, sourceCount, 0.001, 1);
    assertThat(workload.sources()).hasSize(sourceCount);
    assertThat(
            workload.tables().stream()
                .flatMap(table -> table.partitions().stream())
                .map(Table.Partition::sourceName))
        .hasSameElementsAs(workload.sources().stream().map(Workload.Source::name).toList());
    for (Table table : workload.tables()) {
      if (table.partitionColumn() != null) {
        String columns = table.definition().columns().replaceAll("\\(.*?\\)", "");
        long branchIndex =
            columns.substring(0, columns.indexOf(" branch ")).chars().filter(c -> c == ',').count();
        table
            .rows()
            .generator()
            .generateChunk(
                0,
                (partitionIndex, values) ->
                    assertThat(table.partitions().get(partitionIndex).values())
                        .contains((String) values[(int) branchIndex]));
      }
    }
  }

  @Test
  void generatesRowsThatDependOnTheSeedButNotOnTheSourceCount() {
    assertThat(listRows(5, 1)).isEqualTo(listRows(60, 1)).isNotEqualTo(listRows(5, 2));
  }

  private static List<String> listRows(int sourceCount, long seed) {
    var rows = new ArrayList<String>();
    for (Table table : FreightWorkload.createWorkload(REGIONS, sourceCount, 0.001, seed).tables()) {
      table.rows().generator().generateChunk(0, (_, values) -> rows.add(Arrays.toString(values)));
    }
    return rows;
  }
}

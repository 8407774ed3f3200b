package io.crosswind.testbed.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Query;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RooflineModelTest {
  private static final RooflineModel MODEL =
      new RooflineModel(
          WorkloadKind.FREIGHT.createWorkload(20, 0.01),
          Topology.createFiveRegions(),
          /* nodeCoreCount= */ 5,
          /* diskPagesPerSecond= */ 1_000,
          Map.of("orders", 500L));

  @Test
  void dividesTheReferenceWorkAmongAllPartitions() {
    Roofline roofline = computeRoofline("SELECT * FROM orders o");
    assertThat(roofline.roundTripSeconds()).isEqualTo(0.18);
    assertThat(roofline.sourceSeconds()).isEqualTo(0.125);
    assertThat(roofline.diskSeconds()).isEqualTo(0.1);
    assertThat(roofline.nodeSeconds()).isEqualTo(0.0375);
    assertThat(roofline.computeSeconds()).isEqualTo(0.18 + 0.125);
  }

  @Test
  void prefersALiteralPartitionValueToTheTemplateParameter() {
    Roofline roofline = computeRoofline("SELECT * FROM orders o WHERE o.branch = 'eu-1'");
    assertThat(roofline.roundTripSeconds()).isEqualTo(0.085);
    assertThat(roofline.sourceSeconds()).isEqualTo(0.625);
  }

  @Test
  void countsThePartitionThatIsSelectedAtRunTime() {
    assertThat(
            computeRoofline("SELECT * FROM customers c JOIN orders o ON o.branch = c.home_branch")
                .roundTripSeconds())
        .isEqualTo(0.12);
  }

  private static Roofline computeRoofline(String sql) {
    return MODEL.computeRoofline(
        new Query("test", sql, Map.of("branch", "sa-1")),
        new Answer(List.of("value"), List.of(), List.of(List.of("1"))),
        /* referenceSeconds= */ 1,
        new ReferencePlan(Map.of("orders", 0.625), Map.of("orders", 2_000L)));
  }
}

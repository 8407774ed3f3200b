package io.crosswind.testbed.benchmark;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Workload;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TraceGeneratorTest {
  private static final Workload WORKLOAD = WorkloadKind.FREIGHT.createWorkload(20, 0.01);
  private static final Topology TOPOLOGY = Topology.createFiveRegions();

  @Property(seed = "1", tries = 20)
  void generatesReproducibleTracesWithoutOverlappingDisturbances(
      @ForAll Scenario scenario, @ForAll long seed) {
    Trace trace = generateTrace(scenario, 120, seed);
    assertThat(trace).isEqualTo(generateTrace(scenario, 120, seed));
    var disturbancesByTarget =
        trace.disturbances().stream().collect(groupingBy(TraceGeneratorTest::getTarget));
    for (List<Disturbance> disturbances : disturbancesByTarget.values()) {
      for (int index = 1; index < disturbances.size(); index++) {
        assertThat(disturbances.get(index).startSeconds())
            .isGreaterThan(disturbances.get(index - 1).endSeconds());
      }
    }
  }

  @Test
  void matchesTheRequestedRateAndTheSlowSourceFraction() {
    Trace trace = generateTrace(Scenario.SHIFTING, 3_600, 1);
    assertThat(trace.arrivals().size()).isCloseTo(3_000, withinPercentage(5));
    double slowSeconds =
        trace.disturbances().stream()
            .filter(disturbance -> disturbance.effect() instanceof Disturbance.SourceSlowdown)
            .mapToDouble(disturbance -> disturbance.endSeconds() - disturbance.startSeconds())
            .sum();
    assertThat(slowSeconds / 3_600 / 20).isCloseTo(0.2, withinPercentage(10));
  }

  private static Object getTarget(Disturbance disturbance) {
    return switch (disturbance.effect()) {
      case Disturbance.SourceSlowdown slowdown -> slowdown.serverName();
      case Disturbance.LinkDegradation degradation -> degradation.link();
    };
  }

  private static Trace generateTrace(Scenario scenario, double durationSeconds, long seed) {
    var parameters = new TraceGenerator.Parameters(durationSeconds, 3_000, 200, 30, 30_000, 2);
    return TraceGenerator.generateTrace(scenario, WORKLOAD, TOPOLOGY, parameters, seed);
  }
}

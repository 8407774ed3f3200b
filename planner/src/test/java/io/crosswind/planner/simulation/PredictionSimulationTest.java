package io.crosswind.planner.simulation;

import static io.crosswind.planner.simulation.SimulatedWorkload.computePercentile;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.simulation.SimulatedQuery.Outcome;
import io.crosswind.planner.simulation.SimulatedWorkload.Adaptivity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares estimates with simulated times. Each source has a replica. */
@Tag("slow")
class PredictionSimulationTest {
  private static final double TEST_SECONDS = 600;

  @Test
  void predictsSteadyWorkload() {
    List<Outcome> outcomes = simulate(Adaptivity.REPLANNING, false, TEST_SECONDS);
    assertThat(computePercentile(outcomes, 50, Outcome::computeErrorRatio)).isLessThan(1.15);
    assertThat(computePercentile(outcomes, 95, Outcome::computeErrorRatio)).isLessThan(2);
    assertThat(computeCoverage(outcomes)).isBetween(0.85, 0.95);
  }

  @Test
  void predictsBetterThanStaticCostsWhileConditionsShift() {
    List<Outcome> live = simulate(Adaptivity.REPLANNING, true, TEST_SECONDS);
    List<Outcome> fixed = simulate(Adaptivity.STATIC, true, TEST_SECONDS);
    assertThat(computePercentile(live, 50, Outcome::computeErrorRatio)).isLessThan(1.25);
    assertThat(computePercentile(live, 95, Outcome::computeErrorRatio))
        .isLessThan(3)
        .isLessThan(computePercentile(fixed, 95, Outcome::computeErrorRatio));
  }

  /** A random trace has about one such event in 500 queries, and may have none. */
  @Test
  void switchesWheneverTheServerOfALongStatementSlowsDown() {
    for (int seed = 1; seed <= 5; seed++) {
      var cluster = new SimulatedCluster(seed, SimulatedCluster.Policy.DEFAULT);
      cluster.addServer("orders", "orders", "eu", 1);
      cluster.addServer("orders", "orders_r1", "sa", 1);
      cluster.runFor(SimulatedCluster.STARTUP_SECONDS);
      List<Outcome> outcomes = new ArrayList<>();
      var query =
          new SimulatedQuery(
              cluster,
              "us-east",
              new SyntheticTemplate(1, List.of("orders"), 10, 2000).createPlanSpace(1, 0),
              stage -> stage.work().expected(),
              outcomes::add);
      query.startReviews();
      cluster.runFor(1);
      cluster.getSite(query.getPlan().listServers().getFirst()).setSlowdown(4);
      cluster.getEvents().runUntil(() -> !outcomes.isEmpty());
      assertThat(outcomes.getFirst().switchCount()).as("switches with seed %d", seed).isEqualTo(1);
      assertThat(outcomes.getFirst().actualSeconds())
          .as("seconds with seed %d", seed)
          .isLessThan(15);
    }
  }

  @Test
  void beatsStaticCostsWhileConditionsShift() {
    List<Outcome> live = simulate(Adaptivity.REPLANNING, true, TEST_SECONDS);
    List<Outcome> fixed = simulate(Adaptivity.STATIC, true, TEST_SECONDS);
    assertThat(computePercentile(live, 95, Outcome::actualSeconds))
        .isLessThan(computePercentile(fixed, 95, Outcome::actualSeconds));
  }

  @Test
  void repeatsExactly() {
    assertThat(simulate(Adaptivity.REPLANNING, true, 60))
        .isEqualTo(simulate(Adaptivity.REPLANNING, true, 60));
  }

  /** Prints the errors of a run of {@code arguments[0]} hours under each condition. */
  public static void main(String[] arguments) {
    for (boolean isShifting : new boolean[] {false, true}) {
      for (Adaptivity adaptivity : Adaptivity.values()) {
        List<Outcome> outcomes =
            simulate(adaptivity, isShifting, 3600 * Double.parseDouble(arguments[0]));
        System.out.printf(
            "shifting=%b %s queries=%d switches=%d ratio p50=%.3f p95=%.2f p99=%.2f coverage=%.3f seconds p50=%.3f p99=%.2f%n",
            isShifting,
            adaptivity,
            outcomes.size(),
            outcomes.stream().mapToInt(Outcome::switchCount).sum(),
            computePercentile(outcomes, 50, Outcome::computeErrorRatio),
            computePercentile(outcomes, 95, Outcome::computeErrorRatio),
            computePercentile(outcomes, 99, Outcome::computeErrorRatio),
            computeCoverage(outcomes),
            computePercentile(outcomes, 50, Outcome::actualSeconds),
            computePercentile(outcomes, 99, Outcome::actualSeconds));
      }
    }
  }

  private static List<Outcome> simulate(Adaptivity adaptivity, boolean isShifting, double seconds) {
    return new SimulatedWorkload(1, isShifting, /* hasReplicas= */ true, seconds)
        .simulate(adaptivity);
  }

  private static double computeCoverage(List<Outcome> outcomes) {
    return outcomes.stream()
        .mapToDouble(outcome -> outcome.actualSeconds() <= outcome.estimate().p90Seconds() ? 1 : 0)
        .average()
        .orElseThrow();
  }
}

package io.crosswind.planner.simulation;

import static io.crosswind.planner.simulation.SimulatedWorkload.computePercentile;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.Site;
import io.crosswind.planner.simulation.SimulatedQuery.Outcome;
import io.crosswind.planner.simulation.SimulatedWorkload.Adaptivity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares static and adaptive planning with an oracle, on the same trace. */
@Tag("slow")
class OracleSimulationTest {
  private static final double MIN_BASE_SECONDS = 0.25;

  /** The oracle must beat the static plan by this ratio for the best plan to count as changed. */
  private static final double CHANGED_PLAN_RATIO = 1.5;

  /** {@code baseSeconds} is the work at the sources, which one PostgreSQL would also do. */
  private record Times(
      double baseSeconds, double staticSeconds, double adaptiveSeconds, double oracleSeconds) {}

  @Test
  void takesMostOfTheOraclesGain() {
    List<Times> times = simulateAll(new SimulatedWorkload(1, true, true, 400));

    double staticSeconds = times.stream().mapToDouble(Times::staticSeconds).sum();
    double adaptiveSeconds = times.stream().mapToDouble(Times::adaptiveSeconds).sum();
    double oracleSeconds = times.stream().mapToDouble(Times::oracleSeconds).sum();
    assertThat(oracleSeconds).isLessThan(0.9 * staticSeconds);
    assertThat((staticSeconds - adaptiveSeconds) / (staticSeconds - oracleSeconds))
        .isGreaterThan(0.6);
  }

  /** Prints the comparison for traces of {@code arguments[0]} seconds, on seeds 1 to 3. */
  public static void main(String[] arguments) {
    for (boolean hasReplicas : new boolean[] {false, true}) {
      List<Times> times = new ArrayList<>();
      for (int seed = 1; seed <= 3; seed++) {
        times.addAll(
            simulateAll(
                new SimulatedWorkload(seed, true, hasReplicas, Double.parseDouble(arguments[0]))));
      }
      double staticTail = computeTail(times, Times::staticSeconds);
      double adaptiveTail = computeTail(times, Times::adaptiveSeconds);
      double oracleTail = computeTail(times, Times::oracleSeconds);
      List<Times> changed =
          times.stream()
              .filter(each ->
                  each.staticSeconds() >= Math.max(1, CHANGED_PLAN_RATIO * each.oracleSeconds()))
              .toList();
      System.out.printf(
          "replicas=%b queries=%d p99 slowdown static=%.2f adaptive=%.2f oracle=%.2f gain=%.0f%% changed=%d speedup=%.2f%n",
          hasReplicas,
          times.size(),
          staticTail,
          adaptiveTail,
          oracleTail,
          100 * (staticTail - adaptiveTail) / (staticTail - oracleTail),
          changed.size(),
          computePercentile(changed, 50, each -> each.staticSeconds() / each.adaptiveSeconds()));
    }
  }

  private static List<Times> simulateAll(SimulatedWorkload workload) {
    List<Outcome> fixed = workload.simulate(Adaptivity.STATIC);
    List<Outcome> adaptive = workload.simulate(Adaptivity.REPLANNING);
    List<Outcome> oracle = workload.simulate(Adaptivity.ORACLE);
    List<Times> times = new ArrayList<>();
    for (int index = 0; index < fixed.size(); index++) {
      double sourceSeconds =
          fixed.get(index).plan().stages().stream()
              .filter(stage -> stage.site() instanceof Site.Server)
              .mapToDouble(stage -> stage.work().expected().cpuSeconds())
              .sum();
      times.add(
          new Times(
              Math.max(MIN_BASE_SECONDS, sourceSeconds),
              fixed.get(index).actualSeconds(),
              adaptive.get(index).actualSeconds(),
              oracle.get(index).actualSeconds()));
    }
    return times;
  }

  private static double computeTail(List<Times> times, ToDoubleFunction<Times> seconds) {
    return computePercentile(times, 99, each -> seconds.applyAsDouble(each) / each.baseSeconds());
  }
}

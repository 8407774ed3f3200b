package io.crosswind.planner.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.simulation.SimulatedCluster.Policy;
import io.crosswind.planner.simulation.SimulatedQuery.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs SQL through the real optimizer at 3,000 queries an hour. Each source has a replica. */
class PredictionSimulationTest {

  private static final double MEAN_ARRIVAL_SECONDS = 1.2;
  private static final double MEAN_SHIFT_SECONDS = 2;
  private static final double TEST_SECONDS = 600;
  private static final Policy STATIC_COSTS = new Policy(false, SimulatedNode.TICK_SECONDS, true, 0);

  private enum Adaptivity {
    STATIC,
    LIVE_COSTS,
    REPLANNING
  }

  @Test
  void predictsSteadyWorkload() {
    List<Outcome> outcomes = simulate(Adaptivity.REPLANNING, false, TEST_SECONDS);
    assertThat(computePercentile(outcomes, 50, Outcome::computeErrorRatio)).isLessThan(1.15);
    assertThat(computePercentile(outcomes, 95, Outcome::computeErrorRatio)).isLessThan(2);
    assertThat(computeCoverage(outcomes)).isBetween(0.85, 0.95);
  }

  @Test
  void beatsStaticCostsWhileConditionsShift() {
    List<Outcome> live = simulate(Adaptivity.REPLANNING, true, TEST_SECONDS);
    List<Outcome> fixed = simulate(Adaptivity.STATIC, true, TEST_SECONDS);
    assertThat(computePercentile(live, 50, Outcome::computeErrorRatio)).isLessThan(1.25);
    assertThat(computePercentile(live, 95, Outcome::computeErrorRatio))
        .isLessThan(3)
        .isLessThan(computePercentile(fixed, 95, Outcome::computeErrorRatio));
    assertThat(computePercentile(live, 99, Outcome::actualSeconds))
        .isLessThan(computePercentile(fixed, 99, Outcome::actualSeconds));
    assertThat(live).anyMatch(outcome -> outcome.switchCount() > 0);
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
    var cluster =
        new SimulatedCluster(1, adaptivity == Adaptivity.STATIC ? STATIC_COSTS : Policy.DEFAULT);
    var random = new SplittableRandom(2);
    List<Site.Server> servers = new ArrayList<>();
    for (int index = 0; index < SqlWorkload.SOURCES.size(); index++) {
      String source = SqlWorkload.SOURCES.get(index);
      for (int copy = 0; copy < 2; copy++) {
        String node = SimulatedCluster.NODES.get((index + copy) % SimulatedCluster.NODES.size());
        servers.add(cluster.addServer(source, source + "-" + copy, node, 1 << (index % 3)));
      }
    }
    cluster.runFor(SimulatedCluster.STARTUP_SECONDS);
    List<Outcome> outcomes = new ArrayList<>();
    for (double time = 0; time < seconds; time += MEAN_ARRIVAL_SECONDS * random.nextExponential()) {
      long querySeed = random.nextLong();
      cluster
          .getEvents()
          .scheduleAfter(
              time,
              () -> {
                var query =
                    new SimulatedQuery(
                        cluster,
                        SimulatedCluster.NODES.getFirst(),
                        SqlWorkload.drawQuery(new SplittableRandom(querySeed)),
                        stage -> SyntheticTemplate.drawTrueWork(stage, cluster.getRandom()),
                        outcomes::add);
                if (adaptivity == Adaptivity.REPLANNING) {
                  query.startReviews();
                }
              });
    }
    for (double time = 0;
        isShifting && time < seconds;
        time += MEAN_SHIFT_SECONDS * random.nextExponential()) {
      cluster.getEvents().scheduleAfter(time, drawShift(cluster, servers, random));
    }
    cluster.runFor(seconds);
    return outcomes;
  }

  /** Sets one server or link to a new level, which is normal half of the time. */
  private static Runnable drawShift(
      SimulatedCluster cluster, List<Site.Server> servers, RandomGenerator random) {
    double factor = random.nextBoolean() ? 1 : random.nextDouble(2, 6);
    if (random.nextBoolean()) {
      SimulatedSite site = cluster.getSite(servers.get(random.nextInt(servers.size())));
      return () -> site.setSlowdown(factor);
    }
    int[] ends = random.ints(0, SimulatedCluster.NODES.size()).distinct().limit(2).toArray();
    SimulatedLink link =
        cluster.getLink(SimulatedCluster.NODES.get(ends[0]), SimulatedCluster.NODES.get(ends[1]));
    return () -> link.setBytesPerSecond(SimulatedCluster.LINK_BYTES_PER_SECOND / (factor * factor));
  }

  private static double computePercentile(
      List<Outcome> outcomes, int percentile, ToDoubleFunction<Outcome> measure) {
    return Quantiles.percentiles()
        .index(percentile)
        .compute(outcomes.stream().mapToDouble(measure).toArray());
  }

  private static double computeCoverage(List<Outcome> outcomes) {
    return outcomes.stream()
        .mapToDouble(outcome -> outcome.actualSeconds() <= outcome.estimate().p90Seconds() ? 1 : 0)
        .average()
        .orElseThrow();
  }
}

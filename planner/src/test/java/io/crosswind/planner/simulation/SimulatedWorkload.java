package io.crosswind.planner.simulation;

import com.google.common.math.Quantiles;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.simulation.SimulatedCluster.Policy;
import io.crosswind.planner.simulation.SimulatedQuery.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Runs SQL through the real optimizer at 3,000 queries an hour. Shifting conditions are those of
 * the cluster's benchmark: a source's primary is 4 times slower 20% of the time, and a link has 5
 * to 25% of its bandwidth 30% of the time, in episodes of 5 to 25 s.
 */
record SimulatedWorkload(long seed, boolean isShifting, boolean hasReplicas, double seconds) {
  private static final double MEAN_ARRIVAL_SECONDS = 1.2;
  private static final double MIN_EPISODE_SECONDS = 5;
  private static final double MAX_EPISODE_SECONDS = 25;
  private static final Policy STATIC_COSTS = new Policy(false, SimulatedNode.TICK_SECONDS, true, 0);

  enum Adaptivity {
    STATIC,
    LIVE_COSTS,
    REPLANNING,
    /** Plans, routes and replans with the true conditions, and learns of each change at once. */
    ORACLE
  }

  static <T> double computePercentile(List<T> items, int percentile, ToDoubleFunction<T> measure) {
    return Quantiles.percentiles()
        .index(percentile)
        .compute(items.stream().mapToDouble(measure).toArray());
  }

  /** Returns the outcomes in order of arrival. */
  List<Outcome> simulate(Adaptivity adaptivity) {
    var cluster =
        new SimulatedCluster(seed, adaptivity == Adaptivity.STATIC ? STATIC_COSTS : Policy.DEFAULT);
    cluster.setOracle(adaptivity == Adaptivity.ORACLE);
    List<Site.Server> primaries = new ArrayList<>();
    for (int index = 0; index < SqlWorkload.SOURCES.size(); index++) {
      String source = SqlWorkload.SOURCES.get(index);
      for (int copy = 0; copy < (hasReplicas ? 2 : 1); copy++) {
        String node = SimulatedCluster.NODES.get((index + copy) % SimulatedCluster.NODES.size());
        Site.Server server = cluster.addServer(source, source + "-" + copy, node, 1 << (index % 3));
        if (copy == 0) {
          primaries.add(server);
        }
      }
    }
    cluster.runFor(SimulatedCluster.STARTUP_SECONDS);

    var random = new SplittableRandom(seed + 1);
    var outcomes = new TreeMap<Integer, Outcome>();
    int queryCount = 0;
    for (double time = 0; time < seconds; time += MEAN_ARRIVAL_SECONDS * random.nextExponential()) {
      int index = queryCount++;
      long querySeed = random.nextLong();
      cluster
          .getEvents()
          .scheduleAfter(
              time,
              () -> startQuery(cluster, adaptivity, querySeed, each -> outcomes.put(index, each)));
    }
    if (isShifting) {
      scheduleShifts(cluster, primaries, random);
    }
    int totalCount = queryCount;
    cluster.getEvents().runUntil(() -> outcomes.size() == totalCount);
    return List.copyOf(outcomes.values());
  }

  private static void startQuery(
      SimulatedCluster cluster,
      Adaptivity adaptivity,
      long querySeed,
      Consumer<Outcome> onOutcome) {
    var random = new SplittableRandom(querySeed);
    var query =
        new SimulatedQuery(
            cluster,
            SimulatedCluster.NODES.getFirst(),
            SqlWorkload.drawQuery(random),
            stage -> SyntheticTemplate.drawTrueWork(stage, random),
            onOutcome);
    if (adaptivity == Adaptivity.REPLANNING || adaptivity == Adaptivity.ORACLE) {
      query.startReviews();
    }
  }

  private void scheduleShifts(
      SimulatedCluster cluster, List<Site.Server> servers, RandomGenerator random) {
    for (Site.Server server : servers) {
      scheduleEpisodes(cluster, 0.2, random, () -> 4, cluster.getSite(server)::setSlowdown);
    }
    for (String first : SimulatedCluster.NODES) {
      for (String second : SimulatedCluster.NODES) {
        if (first.compareTo(second) < 0) {
          scheduleEpisodes(
              cluster,
              0.3,
              random,
              () -> random.nextDouble(0.05, 0.25),
              share -> {
                double bytesPerSecond = share * SimulatedCluster.LINK_BYTES_PER_SECOND;
                cluster.getLink(first, second).setBytesPerSecond(bytesPerSecond);
                cluster.getLink(second, first).setBytesPerSecond(bytesPerSecond);
              });
        }
      }
    }
  }

  /** {@code setter} gets a drawn factor at the start of each episode, and 1 at its end. */
  private void scheduleEpisodes(
      SimulatedCluster cluster,
      double timeFraction,
      RandomGenerator random,
      DoubleSupplier factors,
      DoubleConsumer setter) {
    double meanGapSeconds =
        (MIN_EPISODE_SECONDS + MAX_EPISODE_SECONDS) / 2 * (1 - timeFraction) / timeFraction;
    for (double time = meanGapSeconds * random.nextExponential();
        time < seconds;
        time += meanGapSeconds * random.nextExponential()) {
      double factor = factors.getAsDouble();
      cluster.scheduleChange(time, () -> setter.accept(factor));
      time += random.nextDouble(MIN_EPISODE_SECONDS, MAX_EPISODE_SECONDS);
      cluster.scheduleChange(time, () -> setter.accept(1));
    }
  }
}

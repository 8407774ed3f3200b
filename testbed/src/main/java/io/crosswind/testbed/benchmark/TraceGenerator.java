package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.benchmark.Disturbance.Effect;
import io.crosswind.testbed.benchmark.Disturbance.LinkDegradation;
import io.crosswind.testbed.benchmark.Disturbance.SourceSlowdown;
import io.crosswind.testbed.benchmark.Trace.Arrival;
import io.crosswind.testbed.benchmark.Trace.Phase;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.QueryTemplate;
import io.crosswind.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Generates the trace of a scenario from a seed. */
public final class TraceGenerator {
  private static final double MIN_DISTURBANCE_SECONDS = 5;
  private static final double MAX_DISTURBANCE_SECONDS = 25;
  private static final double SLOW_SOURCE_FRACTION = 0.2;
  private static final double CONGESTED_LINK_FRACTION = 0.3;
  private static final double CLIFF_PERIOD_SECONDS = 12;
  private static final double CLIFF_SECONDS = 10;

  private static final double OVERLOAD_FRACTION = 0.6;
  private static final double RECOVERY_DELAY_SECONDS = 10;

  /**
   * The size of a trace.
   *
   * @param queriesPerHour the mean rate of the Poisson arrivals
   * @param burstSize the arrivals of each burst in {@link Scenario#HERD}
   * @param overloadQueriesPerHour the rate of the first phase of {@link Scenario#OVERLOAD}
   * @param serialQueryCount the queries per template in {@link Scenario#SERIAL}
   */
  public record Parameters(
      double durationSeconds,
      double queriesPerHour,
      int burstSize,
      double burstPeriodSeconds,
      double overloadQueriesPerHour,
      int serialQueryCount) {}

  private final Workload workload;
  private final Topology topology;
  private final Parameters parameters;
  private final SplittableRandom queryRandom;
  private final SplittableRandom disturbanceRandom;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<Disturbance> disturbances = new ArrayList<>();

  private TraceGenerator(Workload workload, Topology topology, Parameters parameters, long seed) {
    this.workload = workload;
    this.topology = topology;
    this.parameters = parameters;
    queryRandom = new SplittableRandom(seed);
    disturbanceRandom = queryRandom.split();
  }

  public static Trace generateTrace(
      Scenario scenario, Workload workload, Topology topology, Parameters parameters, long seed) {
    var generator = new TraceGenerator(workload, topology, parameters, seed);
    generator.addScenario(scenario);
    return new Trace(
        generator.arrivals.stream().sorted(Comparator.comparingDouble(Arrival::seconds)).toList(),
        List.copyOf(generator.disturbances));
  }

  private void addScenario(Scenario scenario) {
    switch (scenario) {
      case SERIAL -> addSerialQueries();
      case STEADY -> addBackgroundArrivals();
      case SHIFTING -> {
        addBackgroundArrivals();
        addShiftingConditions();
      }
      case CLIFF -> {
        addBackgroundArrivals();
        addCliffs();
      }
      case HERD -> {
        addBackgroundArrivals();
        addBursts();
      }
      case SHIFTING_HERD -> {
        addBackgroundArrivals();
        addBursts();
        addShiftingConditions();
      }
      case OVERLOAD -> {
        double overloadEnd = parameters.durationSeconds() * OVERLOAD_FRACTION;
        double recoveryStart = overloadEnd + RECOVERY_DELAY_SECONDS;
        addArrivals(0, overloadEnd, parameters.overloadQueriesPerHour(), Phase.OVERLOAD);
        addArrivals(overloadEnd, recoveryStart, parameters.queriesPerHour(), Phase.BACKGROUND);
        addArrivals(
            recoveryStart,
            parameters.durationSeconds(),
            parameters.queriesPerHour(),
            Phase.RECOVERY);
      }
    }
  }

  private void addSerialQueries() {
    for (QueryTemplate template : workload.listWeightedTemplates()) {
      for (int count = 0; count < parameters.serialQueryCount(); count++) {
        arrivals.add(new Arrival(0, Phase.BACKGROUND, template.createQuery(queryRandom)));
      }
    }
  }

  private void addBackgroundArrivals() {
    addArrivals(0, parameters.durationSeconds(), parameters.queriesPerHour(), Phase.BACKGROUND);
  }

  private void addArrivals(double start, double end, double queriesPerHour, Phase phase) {
    double meanGapSeconds = 3600 / queriesPerHour;
    for (double seconds = start + queryRandom.nextExponential() * meanGapSeconds;
        seconds < end;
        seconds += queryRandom.nextExponential() * meanGapSeconds) {
      arrivals.add(new Arrival(seconds, phase, workload.drawQuery(queryRandom)));
    }
  }

  /** Bursts alternate between the whole mix and one template with different constants. */
  private void addBursts() {
    for (int index = 0;
        2 + index * parameters.burstPeriodSeconds() < parameters.durationSeconds();
        index++) {
      QueryTemplate dashboard =
          workload.getTemplate(workload.drawQuery(queryRandom).templateName());
      for (int count = 0; count < parameters.burstSize(); count++) {
        arrivals.add(
            new Arrival(
                2 + index * parameters.burstPeriodSeconds() + queryRandom.nextDouble(),
                Phase.BURST,
                index % 2 == 0
                    ? workload.drawQuery(queryRandom)
                    : dashboard.createQuery(queryRandom)));
      }
    }
  }

  /**
   * Each source is 4 times slower for 20% of the time. Each link is congested for 30% of the time,
   * with 5 to 25% of its bandwidth, up to 50% more delay and up to 1% loss.
   */
  private void addShiftingConditions() {
    for (Workload.Source source : workload.sources()) {
      addEpisodes(SLOW_SOURCE_FRACTION, () -> new SourceSlowdown(source.name(), 4));
    }
    topology
        .links()
        .forEach((link, normal) -> {
          if (link.fromRegion().compareTo(link.toRegion()) < 0) {
            addEpisodes(
                CONGESTED_LINK_FRACTION, () -> new LinkDegradation(link, drawCongestion(normal)));
          }
        });
  }

  private LinkConditions drawCongestion(LinkConditions normal) {
    return new LinkConditions(
        normal.rttMillis() * disturbanceRandom.nextDouble(1, 1.5),
        normal.rttMillis() * 0.1,
        disturbanceRandom.nextDouble(1),
        normal.megabitsPerSecond() * disturbanceRandom.nextDouble(0.05, 0.25));
  }

  /** Adds non-overlapping episodes that cover {@code timeFraction} of the trace on average. */
  private void addEpisodes(double timeFraction, Supplier<Effect> effectSupplier) {
    double meanSeconds = (MIN_DISTURBANCE_SECONDS + MAX_DISTURBANCE_SECONDS) / 2;
    double meanGapSeconds = meanSeconds * (1 - timeFraction) / timeFraction;
    // Episodes also start before the trace, so that it begins in the stationary state.
    double end = -10 * meanGapSeconds;
    while (end < parameters.durationSeconds()) {
      double start = end + disturbanceRandom.nextExponential() * meanGapSeconds;
      end = start + disturbanceRandom.nextDouble(MIN_DISTURBANCE_SECONDS, MAX_DISTURBANCE_SECONDS);
      if (end > 0) {
        disturbances.add(new Disturbance(Math.max(0, start), end, effectSupplier.get()));
      }
    }
  }

  /**
   * Starts one of the four rarest, and heaviest, templates 50 to 250 ms before each collapse. The
   * collapses rotate: a link of the home region drops to 2% of its bandwidth, that link loses every
   * packet, a source becomes 12 times slower.
   */
  private void addCliffs() {
    List<QueryTemplate> heavyTemplates =
        workload.listWeightedTemplates().stream()
            .sorted(Comparator.comparingInt(QueryTemplate::weight))
            .limit(4)
            .toList();
    for (int index = 0; 2 + index * CLIFF_PERIOD_SECONDS < parameters.durationSeconds(); index++) {
      double start = 2 + index * CLIFF_PERIOD_SECONDS;
      QueryTemplate template = heavyTemplates.get(index % heavyTemplates.size());
      arrivals.add(
          new Arrival(
              start - queryRandom.nextDouble(0.05, 0.25),
              Phase.CLIFF,
              template.createQuery(queryRandom)));
      disturbances.add(new Disturbance(start, start + CLIFF_SECONDS, drawCollapse(index)));
    }
  }

  private Effect drawCollapse(int index) {
    List<String> regions = topology.regions();
    var link =
        new Link(
            topology.getHomeRegion(), regions.get(disturbanceRandom.nextInt(1, regions.size())));
    LinkConditions normal = topology.getConditions(link);
    List<Workload.Source> sources = workload.sources();
    return switch (index % 3) {
      case 0 ->
          new LinkDegradation(
              link, normal.withMegabitsPerSecond(normal.megabitsPerSecond() * 0.02));
      case 1 -> new LinkDegradation(link, normal.withLossPercent(100));
      default ->
          new SourceSlowdown(sources.get(disturbanceRandom.nextInt(sources.size())).name(), 12);
    };
  }
}

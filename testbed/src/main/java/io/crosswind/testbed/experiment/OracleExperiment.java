package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.benchmark.Disturbance;
import io.crosswind.testbed.benchmark.DisturbancePlayer;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Slowdown;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.experiment.Session.Execution;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Measures the most that adapting can gain, and how much of it the cluster takes.
 *
 * <p>A shifting trace is cut into periods of constant conditions. The adaptive and the static
 * planner each run it once. The oracle runs each period twice more, so that it knows the conditions
 * and the true rows, and takes each query's shortest time of all four runs. It is limited to plans
 * that the optimizer finds, and its minimum also selects lucky runs.
 */
record OracleExperiment(Session session, double durationSeconds, double queriesPerHour) {
  private static final double PERIOD_SECONDS = 8;
  private static final double MIN_LONG_QUERY_SECONDS = 1;

  /** The oracle must beat the static plan by this ratio for the best plan to count as changed. */
  private static final double CHANGED_PLAN_RATIO = 1.5;

  private record Times(
      double referenceSeconds,
      double staticSeconds,
      double adaptiveSeconds,
      double oracleSeconds) {}

  void measureGap() throws SQLException {
    List<Trace> periods =
        splitTrace(session.generateTrace(Scenario.SHIFTING, durationSeconds, queriesPerHour));
    List<Execution> adaptiveRun = runPeriods(periods, 1).getFirst();
    session.configurePlanner(Map.of("live_costs", false, "reoptimization", false));
    List<Execution> staticRun = runPeriods(periods, 1).getFirst();
    session.configurePlanner(Map.of());
    List<List<Execution>> informedRuns = runPeriods(periods, 2);
    var times = new ArrayList<Times>();
    try (var reference =
        new JdbcClient(
            session.getFleet().getReference()::openAdminConnection, 1, Duration.ofMinutes(10))) {
      for (int index = 0; index < adaptiveRun.size(); index++) {
        double startSeconds = session.readSeconds();
        reference.executeQuery(adaptiveRun.get(index).query().sql());
        double staticSeconds = getScoredSeconds(staticRun.get(index));
        double adaptiveSeconds = getScoredSeconds(adaptiveRun.get(index));
        double oracleSeconds = Math.min(staticSeconds, adaptiveSeconds);
        for (List<Execution> run : informedRuns) {
          oracleSeconds = Math.min(oracleSeconds, getScoredSeconds(run.get(index)));
        }
        times.add(
            new Times(
                session.readSeconds() - startSeconds,
                staticSeconds,
                adaptiveSeconds,
                oracleSeconds));
      }
    }
    printTimes(times);
    System.out.printf("%d wrong answers%n", session.countWrongAnswers(adaptiveRun));
  }

  /** Each period has the disturbances that are active at its middle. */
  private List<Trace> splitTrace(Trace trace) {
    var periods = new ArrayList<Trace>();
    for (int index : IntStream.range(0, (int) (durationSeconds / PERIOD_SECONDS)).toArray()) {
      double start = index * PERIOD_SECONDS;
      double middle = start + PERIOD_SECONDS / 2;
      periods.add(
          new Trace(
              trace.arrivals().stream()
                  .filter(arrival ->
                      arrival.seconds() >= start && arrival.seconds() < start + PERIOD_SECONDS)
                  .map(arrival ->
                      new Trace.Arrival(
                          arrival.seconds() - start, arrival.phase(), arrival.query()))
                  .toList(),
              trace.disturbances().stream()
                  .filter(each -> each.startSeconds() <= middle && middle < each.endSeconds())
                  .map(each -> new Disturbance(0, Duration.ofHours(1).toSeconds(), each.effect()))
                  .toList()));
    }
    return periods;
  }

  /** Returns one list of all queries for each repetition within a period. */
  private List<List<Execution>> runPeriods(List<Trace> periods, int repetitionCount) {
    var runs = new ArrayList<List<Execution>>();
    IntStream.range(0, repetitionCount).forEach(_ -> runs.add(new ArrayList<>()));
    for (Trace period : periods) {
      try (var _ = new DisturbancePlayer(session.getFleet(), period.disturbances())) {
        for (List<Execution> run : runs) {
          run.addAll(
              session.runTrace(
                  List.of(session.getHomeNode()), new Trace(period.arrivals(), List.of())));
        }
      }
    }
    return runs;
  }

  private static double getScoredSeconds(Execution execution) {
    return execution.findTiming() == null ? Slowdown.TIMEOUT_SECONDS : execution.seconds();
  }

  private static void printTimes(List<Times> times) {
    double staticTail = printSlowdowns("static", times, Times::staticSeconds);
    double adaptiveTail = printSlowdowns("adaptive", times, Times::adaptiveSeconds);
    double oracleTail = printSlowdowns("oracle", times, Times::oracleSeconds);
    List<Times> changed =
        times.stream()
            .filter(each ->
                each.staticSeconds() >= MIN_LONG_QUERY_SECONDS
                    && each.staticSeconds() >= CHANGED_PLAN_RATIO * each.oracleSeconds())
            .toList();
    System.out.printf(
        "%d queries; at p99, adaptive is %.2fx the oracle and takes %.0f%% of its gain%n"
            + "%d queries of a second or more have a better plan than the static one: adaptive is %.2fx faster at the median%n",
        times.size(),
        adaptiveTail / oracleTail,
        100 * (staticTail - adaptiveTail) / (staticTail - oracleTail),
        changed.size(),
        computePercentile(50, changed, each -> each.staticSeconds() / each.adaptiveSeconds()));
  }

  /** Returns the p99 slowdown. */
  private static double printSlowdowns(
      String label, List<Times> times, ToDoubleFunction<Times> seconds) {
    ToDoubleFunction<Times> slowdown =
        each -> Slowdown.computeSlowdown(seconds.applyAsDouble(each), each.referenceSeconds());
    double tail = computePercentile(99, times, slowdown);
    System.out.printf(
        "%-8s slowdown p50 %.2f, p90 %.2f, p99 %.2f%n",
        label,
        computePercentile(50, times, slowdown),
        computePercentile(90, times, slowdown),
        tail);
    return tail;
  }
}

package io.crosswind.testbed.experiment;

import static com.google.common.base.Preconditions.checkState;
import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.workload.Bottleneck;
import io.crosswind.testbed.workload.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs the cells of {@link OverloadCommand} on one cluster, and prints their verdicts. */
record OverloadCells(
    Session session, Path outputDirectory, double capacitySeconds, double pauseSeconds) {
  private static final int USER_COUNT = 41;
  private static final int CONNECTIONS_PER_USER = 4;
  private static final int CAPACITY_CLIENT_COUNT = 18;
  private static final int RECOVERY_QUERY_COUNT = 6;
  private static final int CHECKED_ANSWER_COUNT = 2;
  private static final int SAVED_REPORT_COUNT = 20;
  private static final double STEADY_QUERIES_PER_HOUR = 3000;
  private static final double MAX_SHORT_QUERY_SECONDS = 0.5;
  private static final int BURST_COUNT = 3;

  /** Offers each multiple of the measured capacity, and returns whether all cells passed. */
  boolean checkBottleneck(Bottleneck bottleneck, List<Integer> multiples, double seconds)
      throws IOException {
    var random = new Random(1);
    Supplier<Query> queries = () -> bottleneck.createQuery(random);
    String name = bottleneck.name().toLowerCase(Locale.ROOT);
    double capacity = measureCapacity(name, queries);
    openConnections();
    boolean hasPassed = true;
    for (int multiple : multiples) {
      double startSeconds = session.readSeconds();
      List<Session.Execution> executions =
          runQueries((int) (multiple * capacity * seconds), seconds, queries);
      session.sleepUntil(session.readSeconds() + pauseSeconds);
      List<Session.Execution> recovery =
          runQueries(RECOVERY_QUERY_COUNT, 2 * RECOVERY_QUERY_COUNT / capacity, queries);
      double goodput = OverloadExperiment.computeGoodput(executions, startSeconds, seconds);
      double goodputFraction = goodput / capacity;
      hasPassed &=
          reportCell(
              "%s-%dx".formatted(name, multiple),
              executions,
              new OverloadVerdict()
                  .checkOverload(executions, goodputFraction)
                  .checkAllAnswered(recovery, "after the backlog had drained"));
      System.out.printf(
          "  goodput %.1f queries/s, %.0f%% of the capacity; afterwards %s%n",
          goodput, 100 * goodputFraction, Session.formatSummary(recovery));
    }
    return hasPassed;
  }

  /** Runs the session's workload at a steady rate, and then bursts of its short queries. */
  boolean checkSteadyLoad(double warmupSeconds, double seconds) throws IOException {
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    var _ = session.runClosedLoop(nodes, nodes.size(), warmupSeconds, session::drawQuery);
    List<Trace.Arrival> arrivals =
        session.generateTrace(Scenario.STEADY, seconds, STEADY_QUERIES_PER_HOUR).arrivals();
    List<Session.Execution> executions =
        session.runOnSchedule(
            arrivals.size(),
            index -> arrivals.get(index).seconds(),
            index -> executeQuery(index, arrivals.get(index).query()));
    boolean hasPassed =
        reportCell(
            "steady",
            executions,
            new OverloadVerdict()
                .checkAllAnswered(executions, "under the steady load")
                .checkEstimates(executions));
    List<Query> shortQueries =
        executions.stream()
            .filter(execution -> execution.seconds() <= MAX_SHORT_QUERY_SECONDS)
            .map(Session.Execution::query)
            .toList();
    var random = new Random(1);
    hasPassed &= checkBursts("burst", () -> shortQueries.get(random.nextInt(shortQueries.size())));
    return hasPassed;
  }

  /** Runs bursts of the session's workload, the first after a warm-up without concurrency. */
  boolean checkDashboardBursts(double warmupSeconds) throws IOException {
    var _ = runQueries((int) (4 * warmupSeconds), warmupSeconds, session::drawQuery);
    return checkBursts("dashboard_burst", session::drawQuery);
  }

  private boolean checkBursts(String name, Supplier<Query> queries) throws IOException {
    openConnections();
    boolean hasPassed = true;
    for (int number = 1; number <= BURST_COUNT; number++) {
      List<Session.Execution> executions = runQueries(BurstExperiment.QUERY_COUNT, 1, queries);
      hasPassed &=
          reportCell(
              name + "-" + number,
              executions,
              new OverloadVerdict().checkAllAnswered(executions, "in the burst"));
      session.sleepUntil(session.readSeconds() + pauseSeconds);
    }
    return hasPassed;
  }

  /** A handshake takes four round trips, which must not count as the time of a refusal. */
  private void openConnections() {
    Parallel.runForEach(
        IntStream.range(0, USER_COUNT).boxed().toList(),
        index -> session.openConnections(Session.DEFAULT_USER + index, CONNECTIONS_PER_USER));
  }

  private double measureCapacity(String name, Supplier<Query> queries) {
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    var _ = session.runClosedLoop(nodes, nodes.size(), capacitySeconds, queries);
    double startSeconds = session.readSeconds();
    double startSourceSeconds = session.readSourceCpuSeconds();
    double startNodeSeconds = session.readNodeCpuSeconds();
    long startByteCount = session.getFleet().getNetwork().readWanBytes();
    double capacity =
        OverloadExperiment.computeGoodput(
            session.runClosedLoop(nodes, CAPACITY_CLIENT_COUNT, capacitySeconds, queries),
            startSeconds,
            capacitySeconds);
    double seconds = session.readSeconds() - startSeconds;
    System.out.printf(
        "%s: capacity %.1f queries/s, with %.2f cores of sources, %.2f of nodes and %.1f Mbit/s%n",
        name,
        capacity,
        (session.readSourceCpuSeconds() - startSourceSeconds) / seconds,
        (session.readNodeCpuSeconds() - startNodeSeconds) / seconds,
        8e-6
            * (double) (session.getFleet().getNetwork().readWanBytes() - startByteCount)
            / seconds);
    checkState(capacity > 0, "no query of %s was answered", name);
    return capacity;
  }

  private List<Session.Execution> runQueries(int count, double seconds, Supplier<Query> queries) {
    return session.runAtRate(count, seconds, index -> executeQuery(index, queries.get()));
  }

  private Session.Execution executeQuery(int index, Query query) {
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    return session.executeQuery(
        nodes.get(index % nodes.size()), Session.DEFAULT_USER + index % USER_COUNT, query);
  }

  /** Returns the start, the node, the seconds, and the estimated seconds or the error. */
  private static String formatExecution(Session.Execution execution) {
    QueryOutcome.Timing timing = execution.findTiming();
    return "%.3f\t%s\t%.3f\t%s"
        .formatted(
            execution.startSeconds(),
            execution.node().getId(),
            execution.seconds(),
            timing == null
                ? execution.outcome().toString().replace('\n', ' ')
                : timing.estimatedMillis() / 1e3);
  }

  /**
   * Also saves each query's times, and the reports of late queries. Returns whether the cell
   * passed.
   */
  private boolean reportCell(
      String name, List<Session.Execution> executions, OverloadVerdict verdict) throws IOException {
    List<Session.Execution> answered =
        executions.stream().filter(execution -> execution.findTiming() != null).toList();
    List<Session.Execution> refused =
        executions.stream().filter(Session.Execution::isRefused).toList();
    List<Session.Execution> late = executions.stream().filter(OverloadVerdict::isLate).toList();
    boolean areNodesRunning =
        session.getFleet().getNodes().stream().allMatch(CrosswindNode::isRunning);
    verdict
        .checkCondition(areNodesRunning, "a node exited")
        .checkCondition(
            session.countWrongAnswers(
                    answered.reversed().stream().limit(CHECKED_ANSWER_COUNT).toList())
                == 0,
            "an answer was wrong");
    System.out.printf(
        "%s: %s%n  %d accepted, %d late, p50 %.1f s, longest %.1f s; median estimate %.2f times the actual"
            + " time, error %.0f%%; %d refused, p50 %.2f s, p99 %.2f s %s%n",
        name,
        verdict,
        executions.size() - refused.size(),
        late.size(),
        computePercentile(50, answered, Session.Execution::seconds),
        computePercentile(100, answered, Session.Execution::seconds),
        computePercentile(
            50,
            OverloadVerdict.listTimings(answered),
            timing -> timing.estimatedMillis() / timing.actualMillis()),
        100 * OverloadVerdict.computeMedianEstimateError(answered),
        refused.size(),
        refused.isEmpty() ? 0 : computePercentile(50, refused, Session.Execution::seconds),
        refused.isEmpty() ? 0 : computePercentile(99, refused, Session.Execution::seconds),
        OverloadExperiment.countErrors(executions));
    Files.write(
        outputDirectory.resolve(name + ".tsv"),
        executions.stream().map(OverloadCells::formatExecution).toList());
    if (areNodesRunning) {
      Files.writeString(
          outputDirectory.resolve(name + "-late.json"),
          session
              .fetchReports(late.stream().limit(SAVED_REPORT_COUNT).toList())
              .values()
              .toString());
    }
    return verdict.hasPassed();
  }
}

package io.crosswind.testbed.benchmark;

import com.google.common.collect.Iterators;
import io.crosswind.testbed.client.QueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.client.RotatingClient;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.engine.Engine;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.SourceServer;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.QueryTemplate;
import io.crosswind.testbed.workload.Workload;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Measures one running engine. */
final class EngineBenchmark implements AutoCloseable {
  /** Negative, so that the warm-up draws other parameters than any measured trace. */
  private static final long WARMUP_SEED = -1;

  /** Keeps a few slow queries from occupying all clients of the warm-up. */
  private static final Duration WARMUP_TIMEOUT = Duration.ofSeconds(4);

  private static final int ORACLE_ROUND_COUNT = 2;
  private static final int ORACLE_CLIENT_COUNT = 12;

  private final Deployment deployment;
  private final String engineLabel;
  private final Engine engine;
  private final ReferenceChecker checker;
  private final TraceGenerator.Parameters parameters;
  private final RotatingClient client;
  private final TraceRunner runner;
  private final SplittableRandom warmupRandom = new SplittableRandom(WARMUP_SEED);
  private final Iterator<QueryTemplate> warmupTemplates;
  private List<Execution> warmupExecutions = List.of();

  EngineBenchmark(
      Deployment deployment,
      String engineLabel,
      Engine engine,
      ReferenceChecker checker,
      TraceGenerator.Parameters parameters) {
    this.deployment = deployment;
    this.engineLabel = engineLabel;
    this.engine = engine;
    this.checker = checker;
    this.parameters = parameters;
    client =
        new RotatingClient(
            engine.listConnectors(),
            engine.getMaxConnectionCount(),
            Duration.ofSeconds(Slowdown.TIMEOUT_SECONDS));
    runner = new TraceRunner(deployment.fleet(), engine, _ -> client, new ShapeHistory());
    warmupTemplates = Iterators.cycle(deployment.workload().listWeightedTemplates());
  }

  /** Cycles through the templates for {@code duration}, and returns the number of queries run. */
  int warmUp(Duration duration) {
    warmupExecutions =
        new TraceRunner(
                deployment.fleet(),
                engine,
                _ -> client.withTimeout(WARMUP_TIMEOUT),
                runner.shapeHistory())
            .runWarmup(this::createWarmupQuery, duration);
    return warmupExecutions.size();
  }

  private synchronized Query createWarmupQuery() {
    return warmupTemplates.next().createQuery(warmupRandom);
  }

  RunResult runScenario(Scenario scenario, long seed, boolean isOracle) {
    Workload workload = deployment.workload();
    Trace trace =
        TraceGenerator.generateTrace(
            scenario, workload, deployment.fleet().getSpec().topology(), parameters, seed);
    TraceRunner traceRunner = isOracle ? prepareOracle(trace) : runner;
    TraceRunner.Run run =
        scenario == Scenario.SERIAL
            ? traceRunner.runSerially(trace)
            : traceRunner.runOpenLoop(trace);
    return createResult(
        scenario,
        List.of(seed),
        run.usage(),
        run.usageByTemplate(),
        checker.checkExecutions(run.executions(), engine.getComparator()));
  }

  /**
   * Runs each query under the plan for its conditions, which shows the coordinator its true rows,
   * and again under the plan that follows from those. Returns the runner for the measured run.
   */
  private TraceRunner prepareOracle(Trace trace) {
    Fleet fleet = deployment.fleet();
    var conditions =
        new TrueConditions(
            fleet.getSpec().topology(),
            fleet.listSourceServers().stream().map(SourceServer::getName).toList(),
            trace.disturbances());
    Function<Trace.Arrival, QueryClient> clients =
        arrival ->
            client.withParameter(
                "crosswind.assumed_conditions",
                conditions.formatConditions(arrival.seconds()),
                Duration.ofSeconds(Slowdown.TIMEOUT_SECONDS));
    for (int round = 0; round < ORACLE_ROUND_COUNT; round++) {
      try (var executor = Executors.newFixedThreadPool(ORACLE_CLIENT_COUNT)) {
        for (Trace.Arrival arrival : trace.arrivals()) {
          executor.execute(() -> clients.apply(arrival).executeQuery(arrival.query().sql()));
        }
      }
    }
    return new TraceRunner(fleet, engine, clients, runner.shapeHistory());
  }

  /** Returns one result with the queries of several runs of one scenario. */
  RunResult poolResults(List<RunResult> results) {
    return createResult(
        results.getFirst().scenario(),
        results.stream().flatMap(result -> result.seeds().stream()).toList(),
        results.stream().map(RunResult::usage).reduce(ResourceUsage.ZERO, ResourceUsage::add),
        results.getLast().usageByTemplate(),
        results.stream().flatMap(result -> result.queries().stream()).toList());
  }

  /** Returns the engine's EXPLAIN ANALYZE output for {@code sql}, or its error. */
  String explainQuery(String sql) {
    return explainQuery(client, sql);
  }

  static String explainQuery(QueryClient client, String sql) {
    return switch (client.executeQuery("EXPLAIN ANALYZE " + sql)) {
      case QueryOutcome.Succeeded succeeded ->
          succeeded.answer().rows().stream().map(List::getFirst).collect(Collectors.joining("\n"));
      case QueryOutcome.Failed failed -> failed.toString();
    };
  }

  private RunResult createResult(
      Scenario scenario,
      List<Long> seeds,
      ResourceUsage usage,
      Map<String, ResourceUsage> usageByTemplate,
      List<QueryRecord> records) {
    return new RunResult(
        RunResult.FORMAT_VERSION,
        engineLabel,
        scenario,
        seeds,
        parameters,
        usage,
        usageByTemplate,
        EstimateAccuracy.evaluateEstimates(records),
        EstimateAccuracy.evaluateRunningMedian(warmupExecutions, records),
        records);
  }

  @Override
  public void close() throws SQLException {
    client.close();
  }
}

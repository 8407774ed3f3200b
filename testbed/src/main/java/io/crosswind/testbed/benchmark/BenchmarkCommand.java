package io.crosswind.testbed.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.engine.Engine;
import io.crosswind.testbed.engine.EngineSpec;
import io.crosswind.testbed.engine.ExternalEngine;
import io.crosswind.testbed.switching.AdaptationMetrics;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code benchmark} command. */
@Command(
    name = "benchmark",
    description = "Measures engines on the simulated WAN. Exits 1 if an answer is wrong.",
    showDefaultValues = true)
public final class BenchmarkCommand implements Callable<Integer> {
  private static final long EXPLAIN_SEED = 0;

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();

  @Mixin
  private WorkloadOptions workloadOptions =
      new WorkloadOptions(WorkloadKind.LOGISTICS, /* defaultScale= */ 1);

  @Option(names = "--engine", split = ",", description = EngineSpec.SYNTAX)
  private List<String> engineTexts = List.of("regional");

  @Option(names = "--scenario", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Scenario> scenarios = List.of(Scenario.SHIFTING);

  @Option(names = "--seed", split = ",", description = "One trace is run for each seed.")
  private List<Long> seeds = List.of(1L);

  @Option(names = "--rate", description = "Queries per hour.")
  private double queriesPerHour = 3_000;

  @Option(names = "--overload-rate", description = "Queries per hour during the overload.")
  private double overloadQueriesPerHour = 1_000_000;

  @Option(names = "--burst", description = "Arrivals per burst in the herd scenario.")
  private int burstSize = 200;

  @Option(names = "--burst-period-s", description = "Time between bursts in the herd scenario.")
  private double burstPeriodSeconds = 30;

  @Option(
      names = "--node",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Measure the running cluster of these nodes. Only the reference is started here.")
  private List<String> nodeAddresses = List.of();

  @Option(names = "--users", description = "With --node: the number of distinct user names.")
  private int userCount = 1;

  @Option(
      names = "--connections",
      description = "With --node: connections that stay open and are used in turn.")
  private int connectionCount = 1;

  @Option(names = "--serial-count", description = "Queries per template in the serial scenario.")
  private int serialQueryCount = 5;

  @Option(names = "--duration-s", description = "Length of each trace.")
  private double durationSeconds = 180;

  @Option(names = "--warmup-s", description = "Length of each engine's warm-up.")
  private int warmupSeconds = 40;

  @Option(names = "--explain", description = "Save EXPLAIN ANALYZE of every template at the end.")
  private boolean savesPlans;

  @Option(names = "--output", description = "Directory for JSON records, plans and logs.")
  private Path outputDirectory = Path.of("target", "benchmark");

  private final ReportPrinter printer = new ReportPrinter(System.out);
  private final List<RunResult> pooledResults = new ArrayList<>();

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        queriesPerHour > 0
            && overloadQueriesPerHour > 0
            && durationSeconds > 0
            && burstPeriodSeconds > 0,
        "--rate, --overload-rate, --duration-s and --burst-period-s must be positive");
    checkArgument(
        nodeAddresses.isEmpty()
            || Collections.disjoint(
                scenarios, List.of(Scenario.SHIFTING, Scenario.SHIFTING_HERD, Scenario.CLIFF)),
        "--node needs a --scenario that changes no link or source: serial, steady, herd or overload");
    List<EngineSpec> engineSpecs = engineTexts.stream().map(EngineSpec::parseText).toList();
    Workload workload = workloadOptions.createWorkload();
    var parameters =
        new TraceGenerator.Parameters(
            durationSeconds,
            queriesPerHour,
            burstSize,
            burstPeriodSeconds,
            overloadQueriesPerHour,
            serialQueryCount);
    System.out.printf(
        "Loading %s at scale %s into %d sources%n",
        workload.name(), workloadOptions.getScale(), workload.sources().size());
    try (Deployment deployment = startDeployment(workload);
        var checker = new ReferenceChecker(deployment)) {
      for (EngineSpec spec : engineSpecs) {
        System.out.println("Starting " + spec.getLabel());
        try (Engine engine =
                nodeAddresses.isEmpty()
                    ? spec.startEngine(deployment)
                    : new ExternalEngine(nodeAddresses, userCount, connectionCount);
            var benchmark =
                new EngineBenchmark(deployment, spec.getLabel(), engine, checker, parameters)) {
          int warmupCount = benchmark.warmUp(Duration.ofSeconds(warmupSeconds));
          System.out.printf("Warmed up with %d queries%n", warmupCount);
          for (Scenario scenario : scenarios) {
            var metrics = AdaptationMetrics.readMetrics(deployment.fleet());
            Path tailFile =
                outputDirectory.resolve(spec.getLabel() + "-" + scenario + "-tail.jsonl");
            runScenario(
                benchmark,
                scenario,
                spec.isOracle(),
                new TailPrinter(System.out, deployment.fleet(), tailFile));
            AdaptationMetrics.readMetrics(deployment.fleet()).printIncrease(metrics);
          }
          if (savesPlans) {
            savePlans(benchmark, workload, outputDirectory.resolve(spec.getLabel() + "-plans"));
          }
        }
      }
    }
    System.out.printf("%nRecords are in %s%n", outputDirectory);
    pooledResults.forEach(printer::printMainNumber);
    boolean hasWrongAnswer =
        pooledResults.stream()
            .flatMap(result -> result.queries().stream())
            .anyMatch(query -> query.status() == QueryRecord.Status.WRONG);
    return hasWrongAnswer ? 1 : 0;
  }

  private Deployment startDeployment(Workload workload) throws InterruptedException {
    Path logDirectory = outputDirectory.resolve("logs");
    return nodeAddresses.isEmpty()
        ? deploymentOptions.startDeployment(workload, /* simulatesWan= */ true, logDirectory)
        : Deployment.startReference(workload, logDirectory);
  }

  private void runScenario(
      EngineBenchmark benchmark, Scenario scenario, boolean isOracle, TailPrinter tailPrinter)
      throws IOException, InterruptedException {
    var results = new ArrayList<RunResult>();
    for (long seed : seeds) {
      RunResult result = benchmark.runScenario(scenario, seed, isOracle);
      new ObjectMapper()
          .writeValue(outputDirectory.resolve(result.formatName() + ".json").toFile(), result);
      if (seeds.size() > 1) {
        printer.printMainNumber(result);
      }
      results.add(result);
    }
    RunResult pooledResult = benchmark.poolResults(results);
    ChartWriter.writeCharts(pooledResult, outputDirectory);
    printer.printTemplates(pooledResult);
    printer.printRooflines(pooledResult);
    tailPrinter.printTail(pooledResult.queries());
    printer.printSummary(pooledResult);
    pooledResults.add(pooledResult);
  }

  private static void savePlans(EngineBenchmark benchmark, Workload workload, Path directory)
      throws IOException {
    Files.createDirectories(directory);
    for (Query query : workload.createOneQueryPerTemplate(EXPLAIN_SEED)) {
      if (workload.getTemplate(query.templateName()).weight() > 0) {
        Files.writeString(
            directory.resolve(query.templateName() + ".txt"),
            query.sql() + ";\n\n" + benchmark.explainQuery(query.sql()) + "\n");
      }
    }
  }
}

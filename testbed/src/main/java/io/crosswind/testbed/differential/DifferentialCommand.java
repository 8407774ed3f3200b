package io.crosswind.testbed.differential;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code differential} command. */
@Command(
    name = "differential",
    description = "Compares random queries with one PostgreSQL. Exits 1 on a difference.",
    showDefaultValues = true)
public final class DifferentialCommand implements Callable<Integer> {
  private static final int WORKLOAD_SOURCE_COUNT = 10;

  @Option(names = "--seed", description = "Seed of the first schema; the next ones count up.")
  private long firstSeed = 1;

  @Option(names = "--schemas", description = "Number of schemas, each on a new cluster.")
  private int schemaCount = 1;

  @Option(names = "--queries", description = "Number of queries for each schema.")
  private int queryCount = 1000;

  @Option(names = "--generator", description = "${COMPLETION-CANDIDATES}")
  private GeneratorKind generator = GeneratorKind.GENERAL;

  @Option(names = "--variant", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<PlanVariant> variants = PlanVariant.DEFAULTS;

  @Option(names = "--plans", description = "Number of the variants that each query runs under.")
  private int planCount = PlanVariant.DEFAULTS.size();

  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}")
  private Layout layout = Layout.REGIONAL;

  @Option(
      names = "--versions",
      description = "PostgreSQL versions of the servers: ${COMPLETION-CANDIDATES}")
  private PostgresVersions versions = PostgresVersions.SAME;

  @Option(
      names = "--mysql",
      split = ",",
      description = "Run some sources on these products, in rotation: ${COMPLETION-CANDIDATES}")
  private List<MySqlProduct> mySqlProducts = List.of();

  @Option(names = "--set", description = "A setting of every Crosswind session, as name=value.")
  private Map<String, String> nodeSettings = new LinkedHashMap<>();

  @Option(
      names = "--workload",
      split = ",",
      description =
          "Run these workloads' queries instead of generated ones: ${COMPLETION-CANDIDATES}")
  private List<WorkloadKind> workloadKinds = List.of();

  @Option(
      names = "--scale",
      description = "Size of a workload; for sqllogictest, the fraction of its queries.")
  private double scale = 0.01;

  @Option(names = "--connections", description = "Number of queries that run at once.")
  private int connectionCount = 8;

  @Option(names = "--max-differences", description = "Stop after this many differences.")
  private int maxDifferenceCount = 20;

  @Option(names = "--keep-running", description = "Leave the last cluster up until interrupted.")
  private boolean keepsRunning;

  @Option(names = "--output", description = "Directory for logs and each server's script.")
  private Path outputDirectory = Path.of("target", "differential");

  @Override
  public Integer call() throws InterruptedException {
    checkArgument(
        generator != GeneratorKind.OVERRUNS || mySqlProducts.isEmpty(),
        "--generator overruns cannot be combined with --mysql");
    var run =
        new DifferentialRun(
            variants,
            planCount,
            maxDifferenceCount,
            nodeSettings,
            difference -> System.out.println(difference.formatScript()));
    if (workloadKinds.isEmpty()) {
      checkSchemas(run);
    } else {
      for (WorkloadKind kind : workloadKinds) {
        checkWorkload(run, kind.createWorkload(WORKLOAD_SOURCE_COUNT, scale));
      }
    }
    return run.getDifferenceCount() == 0 ? 0 : 1;
  }

  private void checkWorkload(DifferentialRun run, Workload workload) throws InterruptedException {
    try (Deployment deployment =
        new DeploymentOptions()
            .setMySqlProducts(mySqlProducts)
            .startDeployment(workload, false, outputDirectory.resolve(workload.name()))) {
      deployment
          .fleet()
          .startCluster(
              deployment
                  .createClusterSpec(layout)
                  .withEnvironmentVariable(TestCluster.PLAN_VALIDATION_VARIABLE, "true")
                  .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE)));
      List<String> queries =
          workload.createOneQueryPerTemplate(firstSeed).stream().map(Query::sql).toList();
      run.checkQueries(deployment.fleet(), queries, firstSeed, connectionCount);
      System.out.printf("-- through %s: %s%n", workload.name(), run.formatSummary());
    }
  }

  private void checkSchema(DifferentialRun run, Fleet fleet, List<TestTable> tables, long seed) {
    if (generator != GeneratorKind.OVERRUNS) {
      run.checkQueries(fleet, generator, tables, seed, queryCount, connectionCount);
      return;
    }
    try (var injector =
        new OverrunInjector(TestCluster.ALL_SOURCES.stream().map(fleet::getServer).toList())) {
      run.checkQueries(fleet, generator, tables, seed, queryCount, connectionCount);
      System.out.printf("-- seed %d stopped %d backends%n", seed, injector.getOverrunCount());
    }
  }

  private void checkSchemas(DifferentialRun run) throws InterruptedException {
    long endSeed = firstSeed + schemaCount;
    for (long seed = firstSeed; seed < endSeed && !run.hasTooManyDifferences(); seed++) {
      List<TestTable> tables =
          mySqlProducts.isEmpty()
              ? new SchemaGenerator(seed).generateTables()
              : MySqlCluster.generateTables(seed);
      try (Fleet fleet =
          mySqlProducts.isEmpty()
              ? TestCluster.startFleet(
                  tables, seed, layout, versions, outputDirectory.resolve("seed-" + seed))
              : MySqlCluster.startFleet(
                  tables, seed, layout, mySqlProducts, outputDirectory.resolve("seed-" + seed))) {
        var stopwatch = Stopwatch.createStarted();
        checkSchema(run, fleet, tables, seed);
        System.out.printf("-- seed %d took %s; so far %s%n", seed, stopwatch, run.formatSummary());
        if (keepsRunning && (seed == endSeed - 1 || run.hasTooManyDifferences())) {
          System.out.printf(
              "-- node: %s%n-- reference: %s%n",
              fleet.getNodes().getFirst().getSqlUrl(), fleet.getReference().getAdminUrl());
          Thread.currentThread().join();
        }
      }
    }
  }
}

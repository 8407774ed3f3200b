package io.crosswind.testbed.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.engine.Engine;
import io.crosswind.testbed.engine.EngineSpec;
import io.crosswind.testbed.fleet.WorkMeter;
import io.crosswind.testbed.fleet.WorkMeter.Work;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code check-work} command. */
@Command(
    name = "check-work",
    description =
        "Runs the same queries at two sizes, and lists those whose pages read grow at the sources"
            + " but not on one PostgreSQL. Exits 1 if an answer is wrong.",
    showDefaultValues = true)
public final class WorkCheckCommand implements Callable<Integer> {
  private static final double SIZE_RATIO = 10;
  private static final double MAX_REFERENCE_GROWTH = 1.35;
  private static final double MAX_GROWTH = 1.5;

  /** One more level in an index, or a larger sample of one, stays below this. */
  private static final double MIN_SCAN_GROWTH = 3;

  /** A reference that needs longer has read a whole table. */
  private static final Duration REFERENCE_TIMEOUT = Duration.ofSeconds(1);

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(WorkloadKind.LOGISTICS, 0.1);

  @Option(names = "--engine", description = EngineSpec.SYNTAX)
  private String engineText = "single_node";

  @Option(names = "--wan", description = "Simulate the WAN.")
  private boolean simulatesWan;

  @Option(names = "--queries", description = "Queries to check, without those that are skipped.")
  private int queryCount = 500;

  @Option(names = "--duration-s", description = "Stop after this time, even before --queries.")
  private int durationSeconds = 3_600;

  @Option(names = "--timeout-s", description = "A query that takes longer counts as growing.")
  private int timeoutSeconds = 10;

  @Option(names = "--seed", description = "Seed of the queries.")
  private long seed = 1;

  @Option(names = "--output", description = "Directory for growing.sql and the logs.")
  private Path outputDirectory = Path.of("target", "check-work");

  private final Multiset<String> checkedTemplates = TreeMultiset.create();
  private final Multiset<String> growingTemplates = TreeMultiset.create();
  private int skippedCount;
  private int wrongCount;
  private int scanningCount;

  private record Measurement(QueryOutcome outcome, Work work) {}

  /** Runs queries on one database or engine, one at a time. */
  private record MeteredClient(JdbcClient client, WorkMeter meter) implements AutoCloseable {
    Measurement measureQuery(Query query) {
      meter.readAndReset();
      return new Measurement(client.executeQuery(query.sql()), meter.readAndReset());
    }

    @Override
    public void close() throws SQLException {
      try (meter) {
        client.close();
      }
    }
  }

  private record SizePair(Measurement small, Measurement large) {
    static SizePair measureQuery(MeteredClient small, MeteredClient large, Query query) {
      var future = CompletableFuture.supplyAsync(() -> small.measureQuery(query));
      Measurement largeMeasurement = large.measureQuery(query);
      return new SizePair(future.join(), largeMeasurement);
    }

    boolean isWithinGrowth(double maxGrowth) {
      return small.outcome() instanceof QueryOutcome.Succeeded
          && large.outcome() instanceof QueryOutcome.Succeeded
          && large.work().pageCount() <= maxGrowth * small.work().pageCount();
    }
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        queryCount > 0 && timeoutSeconds > 0, "--queries and --timeout-s must be positive");
    EngineSpec spec = EngineSpec.parseText(engineText);
    Workload workload = workloadOptions.createWorkload();
    Files.createDirectories(outputDirectory);
    try (Deployment small = startDeployment(workload, "small");
        Deployment large = startDeployment(workloadOptions.createWorkload(SIZE_RATIO), "large");
        Engine smallEngine = spec.startEngine(small);
        Engine largeEngine = spec.startEngine(large);
        MeteredClient smallReference = connectToReference(small);
        MeteredClient largeReference = connectToReference(large);
        MeteredClient smallClient = connectToEngine(small, smallEngine);
        MeteredClient largeClient = connectToEngine(large, largeEngine);
        var report =
            new PrintWriter(
                Files.newBufferedWriter(outputDirectory.resolve("growing.sql")), true)) {
      var random = new SplittableRandom(seed);
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(durationSeconds).toNanos();
      while (checkedTemplates.size() < queryCount && System.nanoTime() - deadlineNanos < 0) {
        Query query = workload.drawQuery(random);
        SizePair expected = SizePair.measureQuery(smallReference, largeReference, query);
        if (expected.isWithinGrowth(MAX_REFERENCE_GROWTH)) {
          SizePair actual = SizePair.measureQuery(smallClient, largeClient, query);
          checkQuery(query, expected, actual, smallEngine.getComparator(), report);
        } else {
          skippedCount++;
        }
      }
    }
    printSummary();
    return wrongCount == 0 ? 0 : 1;
  }

  private Deployment startDeployment(Workload workload, String name) throws InterruptedException {
    return deploymentOptions.startDeployment(
        workload, simulatesWan, outputDirectory.resolve(name), WorkMeter.REQUIRED_SETTINGS);
  }

  private static MeteredClient connectToReference(Deployment deployment) throws SQLException {
    return new MeteredClient(
        new JdbcClient(() -> ReferenceChecker.openConnection(deployment), 1, REFERENCE_TIMEOUT),
        deployment.createWorkMeter(List.of(deployment.fleet().getReference())));
  }

  private MeteredClient connectToEngine(Deployment deployment, Engine engine) throws SQLException {
    return new MeteredClient(
        new JdbcClient(engine::openConnection, 1, Duration.ofSeconds(timeoutSeconds)),
        deployment.createWorkMeter(deployment.fleet().getServers()));
  }

  private void checkQuery(
      Query query,
      SizePair expected,
      SizePair actual,
      AnswerComparator comparator,
      PrintWriter report) {
    checkedTemplates.add(query.templateName());
    Optional<String> difference =
        comparator
            .findDifference(query.sql(), expected.small().outcome(), actual.small().outcome())
            .or(() ->
                comparator.findDifference(
                    query.sql(), expected.large().outcome(), actual.large().outcome()));
    if (difference.isEmpty() && actual.isWithinGrowth(MAX_GROWTH)) {
      return;
    }
    if (actual.isWithinGrowth(Double.MAX_VALUE) && difference.isPresent()) {
      wrongCount++;
    } else {
      growingTemplates.add(query.templateName());
      scanningCount += actual.isWithinGrowth(MIN_SCAN_GROWTH) ? 0 : 1;
    }
    String line =
        "-- %s: pages %d to %d (one PostgreSQL: %d to %d), rows fetched %d to %d%.300s"
            .formatted(
                query.templateName(),
                actual.small().work().pageCount(),
                actual.large().work().pageCount(),
                expected.small().work().pageCount(),
                expected.large().work().pageCount(),
                actual.small().work().rowCount(),
                actual.large().work().rowCount(),
                difference.map(text -> "; " + text.replace('\n', ' ')).orElse(""));
    System.out.println(line);
    report.printf("%s%n%s;%n%n", line, query.sql());
  }

  private void printSummary() {
    System.out.println();
    for (String template : growingTemplates.elementSet()) {
      System.out.printf(
          "%-30s %4d of %4d grow%n",
          template, growingTemplates.count(template), checkedTemplates.count(template));
    }
    System.out.printf(
        "Their SQL is in %s. Skipped %d queries that grow on one PostgreSQL.%n"
            + "%d wrong; %d of %d queries grow or fail, %d of them by %.0fx or more; %.2f%% grow under %.1fx%n",
        outputDirectory.resolve("growing.sql"),
        skippedCount,
        wrongCount,
        growingTemplates.size(),
        checkedTemplates.size(),
        scanningCount,
        MIN_SCAN_GROWTH,
        100 - 100.0 * growingTemplates.size() / checkedTemplates.size(),
        MAX_GROWTH);
  }
}

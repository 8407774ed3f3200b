package io.crosswind.testbed.switching;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;
import static java.util.Objects.requireNonNull;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code statistics} command. */
@Command(
    name = "statistics",
    description =
        "Times each template's first run on new nodes, with wrong statistics and after ANALYZE.",
    showDefaultValues = true)
public final class StatisticsCommand implements Callable<Integer> {
  private static final double TARGET_RATIO = 1.5;
  private static final double TARGET_MARGIN_SECONDS = 0.5;

  /**
   * The limits of a plan that must be corrected while it runs: for 95% of the queries, and for all.
   */
  private static final double USUAL_RATIO = 2;

  private static final double USUAL_MARGIN_SECONDS = 1;
  private static final double MAX_RATIO = 10;

  /** Covers the delay of a backend's cumulative counters, and one poll of the source. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(WorkloadKind.LOGISTICS, 0.5);

  @Option(names = "--error", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<StatisticsError> errors = List.of(StatisticsError.values());

  @Option(names = "--tables", description = "Regular expression for the affected tables.")
  private Pattern tablePattern = Pattern.compile(".*");

  @Option(names = "--reset-counters", description = "Reset the sources' counters, as a crash does.")
  private boolean resetsCounters;

  @Option(names = "--while-running", description = "Start the nodes before the tables change.")
  private boolean startsBeforeChange;

  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}")
  private Layout layout = Layout.REGIONAL;

  @Option(names = "--launcher", description = "Absolute path of the bin/crosswind to run.")
  private @Nullable Path launcher;

  @Option(names = "--seed", description = "Seed of the queries.")
  private long seed = 1;

  @Option(names = "--timeout-s", description = "Time after which a query is cancelled.")
  private int timeoutSeconds = 20;

  @Option(
      names = "--output",
      description =
          "Directory for logs, the queries over the target, and the reports with a switch.")
  private Path outputDirectory = Path.of("target", "statistics");

  private final Map<Query, QueryOutcome> expectedOutcomes = new HashMap<>();

  private record Comparison(Query query, double wrongSeconds, double freshSeconds) {
    boolean meetsTarget() {
      return wrongSeconds <= TARGET_RATIO * freshSeconds + TARGET_MARGIN_SECONDS;
    }

    boolean isWithinRatio(double ratio) {
      return wrongSeconds
          <= Math.max(USUAL_RATIO * freshSeconds + USUAL_MARGIN_SECONDS, ratio * freshSeconds);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    checkArgument(timeoutSeconds >= 1, "--timeout-s must be at least 1, got %s", timeoutSeconds);
    var workload = workloadOptions.createWorkload();
    List<Table> tables =
        workload.tables().stream()
            .filter(table -> tablePattern.matcher(table.getName()).matches())
            .toList();
    checkArgument(!tables.isEmpty(), "no table matches --tables %s", tablePattern);
    List<Query> queries = workload.createOneQueryPerTemplate(seed);
    try (Deployment deployment =
        deploymentOptions.startDeployment(workload, /* simulatesWan= */ true, outputDirectory)) {
      Map<Query, Double> freshSeconds = Map.of();
      for (StatisticsError error : EnumSet.copyOf(errors)) {
        updateReference(deployment.fleet(), tables, error, queries);
        startWithError(deployment, tables, error);
        var metrics = AdaptationMetrics.readMetrics(deployment.fleet());
        Map<Query, Double> wrongSeconds = timeQueries(deployment.fleet(), error.name(), queries);
        AdaptationMetrics.readMetrics(deployment.fleet()).printIncrease(metrics);
        if (freshSeconds.isEmpty() || error.changesPages()) {
          deployment.fleet().stopCluster();
          analyzeTables(deployment.fleet(), tables);
          startCluster(deployment);
          Thread.sleep(startsBeforeChange ? SETTLE_TIME : Duration.ZERO);
          freshSeconds = timeQueries(deployment.fleet(), "FRESH", queries);
        }
        List<Comparison> comparisons = new ArrayList<>();
        for (Query query : queries) {
          comparisons.add(
              new Comparison(
                  query,
                  wrongSeconds.getOrDefault(query, 0.0),
                  freshSeconds.getOrDefault(query, 0.0)));
        }
        reportComparisons(error, comparisons);
      }
    }
    return 0;
  }

  /** Runs before the nodes start, so that each pass finds them equally cold. */
  private void updateReference(
      Fleet fleet, List<Table> tables, StatisticsError error, List<Query> queries)
      throws SQLException {
    if (error == StatisticsError.SHRUNK) {
      Parallel.runForEach(
          tables, table -> fleet.getReference().executeSql(error.formatChangeSql(table)));
      fleet.getReference().executeSql("VACUUM ANALYZE");
      expectedOutcomes.clear();
    }
    try (var reference =
        new JdbcClient(fleet.getReference()::openAdminConnection, 1, Duration.ofMinutes(10))) {
      for (Query query : queries) {
        expectedOutcomes.computeIfAbsent(query, _ -> reference.executeQuery(query.sql()));
      }
    }
  }

  private void startWithError(Deployment deployment, List<Table> tables, StatisticsError error)
      throws InterruptedException {
    Fleet fleet = deployment.fleet();
    fleet.stopCluster();
    executeAtSources(fleet, tables, error::formatPreparationSql);
    analyzeTables(fleet, tables);
    if (startsBeforeChange) {
      startCluster(deployment);
    }
    executeAtSources(fleet, tables, error::formatChangeSql);
    if (error.changesPages()) {
      // Otherwise the first queries would set the hint bits, and compete with the checkpointer.
      executeAtSources(fleet, tables, table -> "SELECT count(t) FROM " + table.getName() + " t");
      Parallel.runForEach(fleet.getServers(), server -> server.executeSql("CHECKPOINT"));
    }
    if (resetsCounters) {
      Parallel.runForEach(
          fleet.getServers(), server -> server.executeSql("SELECT pg_stat_reset()"));
    }
    if (startsBeforeChange) {
      Thread.sleep(SETTLE_TIME);
    } else {
      startCluster(deployment);
    }
  }

  private void startCluster(Deployment deployment) {
    ClusterSpec cluster = deployment.createClusterSpec(layout);
    deployment.fleet().startCluster(launcher == null ? cluster : cluster.withLauncher(launcher));
  }

  private static void analyzeTables(Fleet fleet, List<Table> tables) {
    executeAtSources(fleet, tables, StatisticsError::formatRepairSql);
  }

  private static void executeAtSources(
      Fleet fleet, List<Table> tables, Function<Table, String> formatSql) {
    for (Table table : tables) {
      Parallel.runForEach(
          table.partitions(),
          partition -> fleet.getServer(partition.sourceName()).executeSql(formatSql.apply(table)));
    }
  }

  /** A query that fails counts as a timeout. Throws if an answer is wrong. */
  private Map<Query, Double> timeQueries(Fleet fleet, String label, List<Query> queries)
      throws IOException, InterruptedException, SQLException {
    Map<Query, Double> seconds = new HashMap<>();
    try (var client =
        new JdbcClient(
            fleet.getNodes().getFirst()::openConnection, 1, Duration.ofSeconds(timeoutSeconds))) {
      for (Query query : queries) {
        client.openIdleConnections(1);
        long startNanos = System.nanoTime();
        QueryOutcome outcome = client.executeQuery(query.sql());
        seconds.put(query, (double) (System.nanoTime() - startNanos) / 1e9);
        if (outcome instanceof QueryOutcome.Succeeded) {
          checkAnswer(query, outcome);
          saveSwitchReport(fleet, label + "-" + query.templateName(), outcome);
        } else {
          System.out.printf("%s: %s%n", query.templateName(), outcome);
          seconds.put(query, (double) timeoutSeconds);
        }
      }
    }
    return seconds;
  }

  private void saveSwitchReport(Fleet fleet, String name, QueryOutcome outcome)
      throws IOException, InterruptedException {
    if (outcome instanceof QueryOutcome.Succeeded(var _, QueryOutcome.Timing timing)
        && timing != null
        && timing.planSwitchCount() > 0) {
      try (var client =
          new HttpQueryClient(
              fleet.getNodes().getFirst().getHttpUri(), Duration.ofSeconds(timeoutSeconds))) {
        Files.writeString(
            outputDirectory.resolve(name + ".json"),
            client.readReport(timing.queryId()).toString());
      }
    }
  }

  private void checkAnswer(Query query, QueryOutcome outcome) {
    AnswerComparator.EXACT
        .findDifference(query.sql(), requireNonNull(expectedOutcomes.get(query)), outcome)
        .ifPresent(difference -> {
          throw new TestbedException("wrong answer: %s%n%s".formatted(difference, query.sql()));
        });
  }

  private void reportComparisons(StatisticsError error, List<Comparison> comparisons)
      throws IOException {
    Map<String, List<Comparison>> classes = new LinkedHashMap<>();
    for (Comparison comparison : comparisons) {
      String className = comparison.query().templateName().replaceFirst("[.].*", "");
      classes.computeIfAbsent(className, _ -> new ArrayList<>()).add(comparison);
    }
    classes.forEach((className, members) ->
        System.out.printf(
            "%-12s %-12s %2d of %2d within the target; median %.2fx; total %.1f s, fresh %.1f s%n",
            error,
            className,
            members.stream().filter(Comparison::meetsTarget).count(),
            members.size(),
            computePercentile(50, members, each -> each.wrongSeconds() / each.freshSeconds()),
            members.stream().mapToDouble(Comparison::wrongSeconds).sum(),
            members.stream().mapToDouble(Comparison::freshSeconds).sum()));
    System.out.printf(
        "%-12s %d of %d within %.0fx plus %.0f s; %d beyond that and over %.0fx%n",
        error,
        comparisons.stream().filter(each -> each.isWithinRatio(USUAL_RATIO)).count(),
        comparisons.size(),
        USUAL_RATIO,
        USUAL_MARGIN_SECONDS,
        comparisons.stream().filter(each -> !each.isWithinRatio(MAX_RATIO)).count(),
        MAX_RATIO);
    for (Comparison comparison : comparisons) {
      if (!comparison.meetsTarget()) {
        String name = comparison.query().templateName();
        System.out.printf(
            "  %-32s %.2f s, fresh %.2f s%n",
            name, comparison.wrongSeconds(), comparison.freshSeconds());
        Files.writeString(outputDirectory.resolve(name + ".sql"), comparison.query().sql() + ";\n");
      }
    }
  }
}

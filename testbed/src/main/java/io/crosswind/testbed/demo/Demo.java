package io.crosswind.testbed.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.ConfigurationFile;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** The script of {@code make demo}. */
public final class Demo implements AutoCloseable {
  private static final int SOURCE_COUNT = 5;
  private static final double SCALE = 0.15;
  private static final long QUERY_SEED = 1;
  private static final List<String> TEMPLATE_NAMES =
      List.of(
          "lookup.inner_join",
          "lookup.lateral_top_n",
          "lookup.recursion",
          "lookup.top_n",
          "day.exists",
          "day.window",
          "month.totals",
          "whole_table.distinct_counts");

  /** The region of the source that holds the invoices, and that of its replica. */
  private static final String BILLING_REGION = "eu";

  private static final String REPLICA_REGION = "sa";
  private static final int SLOWDOWN = 12;
  private static final String DISTURBED_SQL =
      """
      SELECT p.payment_method, count(*) AS payment_count, sum(i.invoice_total) AS total
      FROM invoices i JOIN payments p USING (invoice_id)
      WHERE cardinality(regexp_split_to_array(i.remark, '\\s+')) > 6
      GROUP BY 1 ORDER BY 1\
      """;
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);

  /** Time for the nodes to read a changed configuration, or to see that a disturbance has ended. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(6);

  private final Deployment deployment;
  private final PrintStream output = System.out;
  private final ClusterSpec cluster;
  private final JdbcClient reference;
  private final HttpQueryClient httpClient;
  private final SplittableRandom random = new SplittableRandom(QUERY_SEED);
  private int differenceCount;

  /** Starts the cluster. */
  public Demo(Deployment deployment) {
    this.deployment = deployment;
    ClusterSpec regional = deployment.createClusterSpec(Layout.REGIONAL);
    // On few cores, the optimizing compilers of five JVMs delay start-up by a third.
    cluster =
        sharesCores() && System.getenv("JAVA_OPTS") == null
            ? regional.withEnvironmentVariable("JAVA_OPTS", "-XX:TieredStopAtLevel=1")
            : regional;
    Fleet fleet = deployment.fleet();
    output.println("Starting one Crosswind node in each region");
    fleet.startCluster(cluster);
    reference = new JdbcClient(fleet.getReference()::openAdminConnection, 1, QUERY_TIMEOUT);
    httpClient = new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), QUERY_TIMEOUT);
  }

  /** Starts and loads a fleet that is small enough for two cores. */
  public static Deployment startDeployment() throws InterruptedException {
    Workload workload = WorkloadKind.LOGISTICS.createWorkload(SOURCE_COUNT, SCALE);
    // Sources that share a core get half of it, so that a busy one leaves time for the others.
    double cpuShare = sharesCores() ? 0.5 : 1;
    List<SourceSpec> sources =
        Deployment.listSourceSpecs(workload, /* hasReplicas= */ false).stream()
            .map(source -> source.withCpuShare(cpuShare))
            .map(source ->
                source.region().equals(BILLING_REGION)
                    ? source.withReplica(source.name() + "_r1", REPLICA_REGION)
                    : source)
            .toList();
    return Deployment.start(
        workload,
        FleetSpec.builder(sources)
            .setSimulatesWan(true)
            .setPostgresSettings(DeploymentOptions.POSTGRES_SETTINGS)
            .build());
  }

  /** Runs all phases. Returns whether every answer matched the reference. */
  public boolean runPhases() throws SQLException, IOException, InterruptedException {
    runSampleQueries("First queries: cold nodes and no history");
    runSampleQueries("New queries of the same kinds");
    compareWithStaticPlan();
    return differenceCount == 0;
  }

  private static boolean sharesCores() {
    return Runtime.getRuntime().availableProcessors() < 2 * SOURCE_COUNT;
  }

  private void runSampleQueries(String title) throws SQLException {
    output.printf("%n%s%n", title);
    output.printf(
        "  %-28s %6s %12s %9s  %s%n", "query", "rows", "estimated_ms", "actual_ms", "answer");
    try (var client =
        new JdbcClient(
            deployment.fleet().getNodes().getFirst()::openConnection, 1, QUERY_TIMEOUT)) {
      for (String templateName : TEMPLATE_NAMES) {
        Query query = deployment.workload().getTemplate(templateName).createQuery(random);
        printOutcome(templateName, query.sql(), client.executeQuery(query.sql()));
      }
    }
  }

  private void compareWithStaticPlan() throws IOException, InterruptedException {
    output.printf(
        "%nAfter this query is planned, other clients make the server that it reads the invoices"
            + " from %d times slower:%n%n%s%n",
        SLOWDOWN, DISTURBED_SQL.indent(4));
    printOutcome("undisturbed", DISTURBED_SQL, httpClient.executeQuery(DISTURBED_SQL));
    runDisturbed("disturbed, static plan", /* isAdaptive= */ false);
    runDisturbed("disturbed, adaptive", /* isAdaptive= */ true);
  }

  private void runDisturbed(String label, boolean isAdaptive)
      throws IOException, InterruptedException {
    ConfigurationFile.rewriteFile(
        deployment.fleet(),
        cluster.withConfiguration(
            "planner", Map.of("live_costs", isAdaptive, "reoptimization", isAdaptive)));
    Thread.sleep(SETTLING_TIME);
    String queryId = httpClient.submitQuery(DISTURBED_SQL);
    QueryOutcome outcome;
    PostgresServer server = findBillingServer(httpClient.readReport(queryId, Duration.ZERO));
    server.setSlowdown(SLOWDOWN);
    try {
      outcome = httpClient.collectOutcome(queryId, QUERY_TIMEOUT);
    } finally {
      server.setSlowdown(1);
    }
    printOutcome(label, DISTURBED_SQL, outcome);
    for (JsonNode planSwitch : httpClient.readReport(queryId).path("switches")) {
      output.printf(
          "    switch at %d ms (%s): %s%n",
          planSwitch.path("at_ms").asLong(),
          planSwitch.path("kind").asText(),
          planSwitch.path("reason").asText());
    }
  }

  /** Returns the primary or the replica, whichever the query's first plan reads. */
  private PostgresServer findBillingServer(JsonNode report) {
    String source =
        deployment.fleet().getSpec().sources().stream()
            .filter(each -> each.region().equals(BILLING_REGION))
            .findFirst()
            .orElseThrow()
            .name();
    return deployment
        .fleet()
        .getServer(
            report.path("stages").findValuesAsText("site").stream()
                .filter(site -> site.startsWith(source))
                .findFirst()
                .orElse(source));
  }

  private void printOutcome(String label, String sql, QueryOutcome actual) {
    Optional<String> difference =
        AnswerComparator.EXACT.findDifference(sql, reference.executeQuery(sql), actual);
    if (difference.isPresent()) {
      differenceCount++;
    }
    output.printf("  %-28s ", label);
    if (actual instanceof QueryOutcome.Succeeded(var answer, var timing) && timing != null) {
      output.printf(
          "%6d %12.0f %9.0f  ",
          answer.rows().size(), timing.estimatedMillis(), timing.actualMillis());
    }
    output.println(difference.orElse("same as one PostgreSQL"));
  }

  @Override
  public void close() throws SQLException {
    try (httpClient) {
      reference.close();
    }
  }
}

package io.crosswind.testbed.demo;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** The script of {@code make demo}. */
public final class Demo {
  private static final int SOURCE_COUNT = 10;
  private static final double SCALE = 0.05;
  private static final long QUERY_SEED = 1;
  private static final List<String> TEMPLATE_NAMES =
      List.of(
          "order_detail",
          "customer_shipment_status",
          "customer_summary",
          "branch_revenue_by_segment",
          "top_customers_by_mode",
          "global_revenue_report");
  private static final String SLOW_TABLE = "customers";
  private static final String CONGESTED_REGION = "apac";
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);

  /** Time for the nodes' probes to observe changed conditions. */
  private static final Duration PROBE_DELAY = Duration.ofSeconds(4);

  private final Deployment deployment;
  private final PrintStream output;
  private final SplittableRandom random = new SplittableRandom(QUERY_SEED);
  private int differenceCount;

  public Demo(Deployment deployment, PrintStream output) {
    this.deployment = deployment;
    this.output = output;
  }

  /** Starts and loads a fleet that is small enough for two cores. */
  public static Deployment startDeployment() throws InterruptedException {
    Workload workload = WorkloadKind.FREIGHT.createWorkload(SOURCE_COUNT, SCALE);
    // Sources that share a core get half of it, so that a busy one leaves time for the others.
    double cpuShare = sharesCores() ? 0.5 : 1;
    List<SourceSpec> sources =
        Deployment.listSourceSpecs(workload, /* hasReplicas= */ false).stream()
            .map(source -> source.withCpuShare(cpuShare))
            .toList();
    return Deployment.start(workload, FleetSpec.builder(sources).setSimulatesWan(true).build());
  }

  /** Starts the cluster and runs all phases. Returns whether every answer matched the reference. */
  public boolean runPhases() throws SQLException {
    Fleet fleet = deployment.fleet();
    output.println("Starting one Crosswind node in each region");
    ClusterSpec cluster = deployment.createClusterSpec(Layout.REGIONAL);
    if (sharesCores() && System.getenv("JAVA_OPTS") == null) {
      // On few cores, the optimizing compilers of five JVMs delay start-up by a third.
      cluster = cluster.withEnvironmentVariable("JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    }
    fleet.startCluster(cluster);
    runPhase("First queries: cold nodes and no history");
    runPhase("Steady conditions");

    PostgresServer slowServer = fleet.getServer(findSourceOf(SLOW_TABLE));
    slowServer.setSlowdown(4);
    Uninterruptibles.sleepUninterruptibly(PROBE_DELAY);
    runPhase("Background queries make the source of " + SLOW_TABLE + " four times slower");
    slowServer.setSlowdown(1);

    Network network = fleet.getNetwork();
    if (network.isSimulated()) {
      Topology topology = network.getTopology();
      String homeRegion = topology.getHomeRegion();
      var normal = topology.getConditions(new Link(homeRegion, CONGESTED_REGION));
      network.setLink(
          homeRegion, CONGESTED_REGION, normal.withRttMillis(400).withMegabitsPerSecond(2));
      Uninterruptibles.sleepUninterruptibly(PROBE_DELAY);
      runPhase("The link from %s to %s: 400 ms, 2 Mbit/s".formatted(homeRegion, CONGESTED_REGION));
      network.setLink(homeRegion, CONGESTED_REGION, normal);
    }
    return differenceCount == 0;
  }

  private static boolean sharesCores() {
    return Runtime.getRuntime().availableProcessors() < SOURCE_COUNT;
  }

  private String findSourceOf(String tableName) {
    return deployment.workload().tables().stream()
        .filter(table -> table.getName().equals(tableName))
        .findFirst()
        .orElseThrow()
        .partitions()
        .getFirst()
        .sourceName();
  }

  private void runPhase(String title) throws SQLException {
    Fleet fleet = deployment.fleet();
    output.printf("%n%s%n", title);
    output.printf(
        "  %-28s %6s %12s %9s %8s  %s%n",
        "query", "rows", "estimated_ms", "actual_ms", "switches", "answer");
    try (var cluster =
            new JdbcClient(fleet.getNodes().getFirst()::openConnection, 1, QUERY_TIMEOUT);
        var reference =
            new JdbcClient(fleet.getReference()::openAdminConnection, 1, QUERY_TIMEOUT)) {
      for (String templateName : TEMPLATE_NAMES) {
        Query query = deployment.workload().getTemplate(templateName).createQuery(random);
        printOutcome(query, cluster.executeQuery(query.sql()), reference.executeQuery(query.sql()));
      }
    }
  }

  private void printOutcome(Query query, QueryOutcome actual, QueryOutcome expected) {
    Optional<String> difference =
        AnswerComparator.EXACT.findDifference(query.sql(), expected, actual);
    if (difference.isPresent()) {
      differenceCount++;
    }
    output.printf("  %-28s ", query.templateName());
    if (actual instanceof QueryOutcome.Succeeded(var answer, var timing) && timing != null) {
      output.printf(
          "%6d %12.0f %9.0f %8d  ",
          answer.rows().size(),
          timing.estimatedMillis(),
          timing.actualMillis(),
          timing.planSwitchCount());
    }
    output.println(difference.orElse("same as one PostgreSQL"));
  }
}

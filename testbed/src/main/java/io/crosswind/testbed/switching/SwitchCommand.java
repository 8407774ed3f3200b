package io.crosswind.testbed.switching;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.fleet.CoreList;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code switches} command. */
@Command(
    name = "switches",
    description = "Times queries whose guess turns out wrong, with and without adaptation.",
    showDefaultValues = true)
public final class SwitchCommand implements Callable<Integer> {
  @Option(names = "--layout", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Layout> layouts = List.of(Layout.REGIONAL);

  @Option(names = "--mode", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Mode> modes = List.of(Mode.values());

  @Option(names = "--event", split = ",", arity = "0..1", description = "${COMPLETION-CANDIDATES}")
  private List<Event> events = List.of(Event.values());

  @Option(
      names = "--estimate",
      split = ",",
      arity = "0..1",
      description = "${COMPLETION-CANDIDATES}")
  private List<WrongEstimate> estimates = List.of(WrongEstimate.values());

  @Option(names = "--at", split = ",", description = "Percent of a query's time before the event.")
  private List<Integer> eventPercents = List.of(15, 60);

  @Option(names = "--runs", description = "Runs of each case; the table shows the median.")
  private int runCount = 1;

  @Option(names = "--skip-known", description = "Start no query under an event's conditions.")
  private boolean skipsKnown;

  @Option(names = "--source-cores", description = "Cores for crm, ledger, its replica and archive.")
  private String sourceCores = "";

  @Option(names = "--engine-cores", description = "Cores that all nodes share.")
  private String engineCores = "";

  @Option(
      names = "--replica",
      description = "Give the disturbed source a replica in another region.")
  private boolean hasReplica;

  @Option(names = "--length", description = "Approximate seconds of an undisturbed query.")
  private int length = 2;

  @Option(names = "--timeout-s", description = "Time after which a query is cancelled.")
  private int timeoutSeconds = 30;

  @Option(names = "--output", description = "Directory for logs.")
  private Path outputDirectory = Path.of("target", "switches");

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    checkArgument(
        length >= 1 && timeoutSeconds >= 1 && runCount >= 1,
        "--length, --timeout-s and --runs must be at least 1");
    Workload workload = LedgerWorkload.createWorkload();
    List<SourceSpec> sources =
        Deployment.listSourceSpecs(workload, /* hasReplicas= */ false).stream()
            .map(spec ->
                hasReplica && spec.name().equals(LedgerWorkload.LEDGER)
                    ? spec.withReplica("ledger_r1", LedgerWorkload.REPLICA_REGION)
                    : spec)
            .toList();
    FleetSpec fleetSpec =
        FleetSpec.builder(sources)
            .setSimulatesWan(true)
            .setCongestionControl("bbr")
            .setTopology(LedgerWorkload.createTopology(length))
            .setPostgresSettings(
                ImmutableMap.<String, String>builder()
                    .putAll(DeploymentOptions.POSTGRES_SETTINGS)
                    .putAll(StatementLog.SETTINGS)
                    .buildOrThrow())
            .setSourceCores(CoreList.parse(sourceCores))
            .setNodeCores(CoreList.parse(engineCores))
            .setLogDirectory(outputDirectory)
            .build();
    try (Deployment deployment = Deployment.start(workload, fleetSpec)) {
      for (Layout layout : layouts) {
        measureLayout(deployment, layout);
      }
    }
    return 0;
  }

  private void measureLayout(Deployment deployment, Layout layout)
      throws IOException, InterruptedException, SQLException {
    var table = new ResultTable();
    var parameters =
        new SwitchSuite.Parameters(
            length, eventPercents, runCount, !skipsKnown, Duration.ofSeconds(timeoutSeconds));
    Fleet fleet = deployment.fleet();
    for (Mode mode : modes) {
      System.out.printf("== %s, %s, %s%n", layout, mode, hasReplica ? "one replica" : "no replica");
      fleet.startCluster(
          deployment
              .createClusterSpec(layout)
              .withConfiguration("planner", mode.getPlannerSettings()));
      var metrics = AdaptationMetrics.readMetrics(fleet);
      try (var suite = new SwitchSuite(fleet, layout, mode, parameters, table)) {
        for (WrongEstimate estimate : estimates) {
          suite.measureWrongEstimate(estimate);
        }
        for (Event event : events) {
          suite.measureEvent(event);
        }
      }
      AdaptationMetrics.readMetrics(fleet).printIncrease(metrics);
    }
    table.printTable();
  }
}

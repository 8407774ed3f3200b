package io.crosswind.testbed.switching;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.workload.Workload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code switches} command. */
@Command(
    name = "switches",
    description = "Times queries whose guess turns out wrong, with and without adaptation.",
    showDefaultValues = true)
public final class SwitchCommand implements Callable<Integer> {
  /** {@code STATIC} turns off both planner.live_costs and planner.reoptimization. */
  enum Mode {
    ADAPTIVE,
    STATIC
  }

  @Option(names = "--layout", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Layout> layouts = List.of(Layout.REGIONAL);

  @Option(names = "--mode", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Mode> modes = List.of(Mode.values());

  @Option(names = "--event", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Event> events = List.of(Event.values());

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
  public Integer call() throws InterruptedException, SQLException {
    checkArgument(
        length >= 1 && timeoutSeconds >= 1, "--length and --timeout-s must be at least 1");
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
            .setPostgresSettings(DeploymentOptions.POSTGRES_SETTINGS)
            .setLogDirectory(outputDirectory)
            .build();
    try (Deployment deployment = Deployment.start(workload, fleetSpec)) {
      for (Layout layout : layouts) {
        for (Mode mode : modes) {
          System.out.printf(
              "== %s, %s, %s%n", layout, mode, hasReplica ? "one replica" : "no replica");
          boolean isAdaptive = mode == Mode.ADAPTIVE;
          deployment
              .fleet()
              .startCluster(
                  deployment
                      .createClusterSpec(layout)
                      .withConfiguration(
                          "planner",
                          Map.of("live_costs", isAdaptive, "reoptimization", isAdaptive)));
          runSuite(deployment.fleet());
        }
      }
    }
    return 0;
  }

  private void runSuite(Fleet fleet) throws SQLException {
    try (var suite = new SwitchSuite(fleet, Duration.ofSeconds(timeoutSeconds))) {
      suite.measureEvents(events, length);
      suite.measureWrongEstimate("ROWS_UNDERESTIMATED", LedgerWorkload.UNDERESTIMATED_SQL);
      suite.measureWrongEstimate("ROWS_OVERESTIMATED", LedgerWorkload.OVERESTIMATED_SQL);
      suite.measureWrongEstimate("HOT_KEY", LedgerWorkload.HOT_KEY_SQL);
    }
  }
}

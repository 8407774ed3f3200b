package io.crosswind.testbed.faults;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.process.Parallel;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code recovery} command. */
@Command(
    name = "recovery",
    description =
        "Measures what a short fault costs a long query, and what slow links cost a transfer.",
    showDefaultValues = true)
public final class RecoveryCommand implements Callable<Integer> {
  enum Scenario {
    PAUSE,
    KILL,
    SLOW_LINKS
  }

  @Option(names = "--scenario", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Scenario> scenarios = List.of(Scenario.values());

  @Option(names = "--query-seconds", description = "Time of the long query without a fault.")
  private int querySeconds = 120;

  @Option(
      names = "--launcher",
      description = "The bin/crosswind to measure, if not this checkout's.")
  private @Nullable Path launcher;

  @Option(names = "--output", description = "Directory for the logs.")
  private Path outputDirectory = Path.of("target", "recovery");

  @Override
  public Integer call() throws SQLException {
    checkArgument(querySeconds >= 20, "--query-seconds must be at least 20, got %s", querySeconds);
    try (Fleet fleet = Fleet.start(FaultFleet.createFleetSpec(outputDirectory))) {
      Parallel.runForEach(
          FaultFleet.GENERATOR.listAllTables(),
          table -> fleet.getServer(table.source()).executeSql(table.buildCreateSql()));
      var longQueries = new LongQueryScenario(fleet, querySeconds);
      var slowLinks = new SlowLinkScenario(fleet);
      ClusterSpec cluster = FaultFleet.createClusterSpec(Layout.REGIONAL);
      fleet.startCluster(launcher == null ? cluster : cluster.withLauncher(launcher));
      for (Scenario scenario : scenarios) {
        switch (scenario) {
          case PAUSE -> longQueries.measureFault(Fault.PAUSE_NODE, Duration.ofSeconds(5));
          case KILL ->
              longQueries.measureFault(Fault.KILL_NODE, Duration.ofSeconds(querySeconds / 4));
          case SLOW_LINKS -> slowLinks.measureTransfers();
        }
      }
    }
    return 0;
  }
}

package io.crosswind.testbed.disk;

import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.workload.ArchiveWorkload;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code measure-disk} command. */
@Command(
    name = "measure-disk",
    description =
        "Runs experiments on a cluster over '--workload archive'. Exits 1 if a query is wrong, fails or is refused.",
    showDefaultValues = true)
public final class DiskCommand implements Callable<Integer> {
  enum Experiment {
    SCANS,
    BESIDE_SCAN,
    SOURCE_LOOKUPS,
    MIX
  }

  @Parameters(arity = "1..*", description = "${COMPLETION-CANDIDATES}")
  private List<Experiment> experiments = List.of();

  @Option(names = "--node", required = true, paramLabel = "HOST:PORT", description = "A node.")
  private String nodeAddress = "";

  @Option(
      names = "--source",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The sources, in order.")
  private List<String> sourceAddresses = List.of();

  @Option(names = "--scale", description = "Gigabytes per source, as they were loaded.")
  private double scale = 1;

  @Option(names = "--scans", split = ",", description = "The numbers of overlapping scans.")
  private List<Integer> scanCounts = List.of(1, 3, 10);

  @Option(names = "--interval-s", description = "The time between their arrivals.")
  private int intervalSeconds = 20;

  @Option(names = "--duration-s", description = "Of the mix, and of each half of beside_scan.")
  private int durationSeconds = 90;

  @Option(names = "--rate", description = "Queries an hour in the mix.")
  private double queriesPerHour = 2_400;

  @Option(names = "--shifting", description = "Load one source's device at a time during the mix.")
  private boolean isShifting;

  @Option(names = "--seed", description = "Selects the parameters and arrivals.")
  private long seed = 1;

  @Override
  public Integer call() throws SQLException {
    var data = new ArchiveWorkload(scale);
    List<SourceTraffic> sources =
        sourceAddresses.stream()
            .map(address ->
                new SourceTraffic(() ->
                    DriverManager.getConnection(
                        "jdbc:postgresql://%s/%s?sslmode=disable"
                            .formatted(address, PostgresServer.DATABASE),
                        PostgresServer.READER_USER,
                        PostgresServer.READER_PASSWORD)))
            .toList();
    try (var client = new ArchiveClient(data, nodeAddress, seed)) {
      var runner =
          new DiskExperiments(
              client, sources, data.getOrderCount(), Duration.ofSeconds(durationSeconds));
      for (Experiment experiment : experiments) {
        switch (experiment) {
          case SCANS -> runner.runOverlappingScans(scanCounts, Duration.ofSeconds(intervalSeconds));
          case BESIDE_SCAN -> runner.runQueriesBesideScan();
          case SOURCE_LOOKUPS -> runner.runLookupsBesideScans(scanCounts);
          case MIX -> runner.runMix(queriesPerHour, isShifting, new SplittableRandom(seed));
        }
      }
      return client.getProblemCount() == 0 ? 0 : 1;
    }
  }
}

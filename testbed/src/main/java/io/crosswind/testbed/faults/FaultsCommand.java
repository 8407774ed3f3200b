package io.crosswind.testbed.faults;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code faults} command. */
@Command(
    name = "faults",
    description = "Checks the promises under load and faults. Exits 1 if one is violated.",
    showDefaultValues = true)
public final class FaultsCommand implements Callable<Integer> {
  @Option(names = "--count", description = "Number of faults.")
  private int faultCount = Fault.values().length;

  @Option(names = "--kind", split = ",", description = "Kinds of fault.")
  private List<Fault> kinds = List.of(Fault.values());

  @Option(names = "--overlap", description = "Most faults at once.")
  private int maxOverlapCount = 3;

  @Option(names = "--min-hold-ms", description = "Shortest duration of a fault.")
  private int minHoldMillis = 200;

  @Option(names = "--max-hold-ms", description = "Longest duration of a fault.")
  private int maxHoldMillis = 8_000;

  @Option(names = "--rate", description = "Queries per second.")
  private double queriesPerSecond = 15;

  @Option(
      names = "--burst",
      description = "Queries that arrive at once before each fault of a node.")
  private int burstSize;

  @Option(
      names = "--all-requests",
      description = "Also cancel queries, set timeouts, list queries and replace a saved view.")
  private boolean sendsAllRequests;

  @Option(names = "--seed", description = "Determines the queries, the faults and their targets.")
  private long seed = 1;

  @Option(names = "--layout", description = "regional or central.")
  private Layout layout = Layout.REGIONAL;

  @Option(
      names = "--random-plans",
      description = "Run random plans, with partitions and spills forced.")
  private boolean usesRandomPlans;

  @Option(
      names = "--mysql",
      description = "Run one source on this product: ${COMPLETION-CANDIDATES}")
  private @Nullable MySqlProduct mySqlProduct;

  @Option(names = "--launcher", description = "The bin/crosswind to check, if not this checkout's.")
  private @Nullable Path launcher;

  @Option(names = "--output", description = "Directory for the record and the logs.")
  private Path outputDirectory = Path.of("target", "faults");

  @Override
  public Integer call() throws IOException {
    checkArgument(queriesPerSecond > 0, "--rate must be positive, got %s", queriesPerSecond);
    checkArgument(burstSize >= 0, "--burst must not be negative, got %s", burstSize);
    checkArgument(layout != Layout.SINGLE_NODE, "--layout must be regional or central");
    checkArgument(maxOverlapCount >= 1, "--overlap must be at least 1, got %s", maxOverlapCount);
    checkArgument(
        0 <= minHoldMillis && minHoldMillis < maxHoldMillis,
        "expected 0 <= --min-hold-ms < --max-hold-ms, got %s and %s",
        minHoldMillis,
        maxHoldMillis);
    Files.createDirectories(outputDirectory);
    Path runDirectory = Files.createTempDirectory(outputDirectory, "seed-" + seed + "-");
    ClusterSpec cluster = FaultFleet.createClusterSpec(layout);
    System.out.println("The record and the logs are in " + runDirectory);
    FaultSummary summary =
        runFaults(launcher == null ? cluster : cluster.withLauncher(launcher), runDirectory);
    summary.printSummary(System.out);
    return summary.violations().isEmpty() ? 0 : 1;
  }

  private FaultSummary runFaults(ClusterSpec cluster, Path runDirectory) throws IOException {
    var schedule =
        new FaultRun.Schedule(
            kinds, faultCount, maxOverlapCount, Range.closedOpen(minHoldMillis, maxHoldMillis));
    var traffic = new Traffic(queriesPerSecond, burstSize, usesRandomPlans, sendsAllRequests);
    try (var log = new EventLog(runDirectory.resolve("events.jsonl"));
        Fleet fleet = Fleet.start(FaultFleet.createFleetSpec(runDirectory));
        var run = new FaultRun(fleet, cluster, schedule, traffic, log, mySqlProduct)) {
      return run.runFaults(seed);
    }
  }
}

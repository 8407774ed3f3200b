package io.crosswind.testbed.soak;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code soak} command. */
@Command(
    name = "soak",
    description = "Runs a steady load. Exits 1 if a resource grows or a query fails or differs.",
    showDefaultValues = true)
public final class SoakCommand implements Callable<Integer> {
  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();

  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}")
  private Layout layout = Layout.CENTRAL;

  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}")
  private WorkloadKind workloadKind = WorkloadKind.LOGISTICS;

  @Option(names = "--sources", description = "Number of sources.")
  private int sourceCount = 10;

  @Option(names = "--scale", description = "Size of the data set.")
  private double scale = 0.02;

  @Option(names = "--rate", description = "Queries per second.")
  private double queriesPerSecond = 8.4;

  @Option(
      names = "--duration-s",
      description = "Reports are kept for 10 minutes, so a run under 3000 s shows their growth.")
  private int durationSeconds = 7200;

  @Option(names = "--samples", description = "Number of measurements.")
  private int sampleCount = 60;

  @Option(names = "--result-retention-s", description = "The nodes' limits.result_retention_s.")
  private int resultRetentionSeconds = 60;

  @Option(names = "--output", description = "Directory for logs and class histograms.")
  private Path outputDirectory = Path.of("target", "soak");

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(queriesPerSecond > 0, "--rate must be positive, got %s", queriesPerSecond);
    checkArgument(
        sampleCount >= Growth.MIN_SAMPLE_COUNT,
        "--samples must be at least %s, got %s",
        Growth.MIN_SAMPLE_COUNT,
        sampleCount);
    try (Deployment deployment =
        deploymentOptions.startDeployment(
            workloadKind.createWorkload(sourceCount, scale),
            /* simulatesWan= */ false,
            outputDirectory)) {
      deployment
          .fleet()
          .startCluster(
              deployment
                  .createClusterSpec(layout)
                  .withConfiguration(
                      "limits", Map.of("result_retention_s", resultRetentionSeconds)));
      var load = new SteadyLoad(deployment, queriesPerSecond);
      List<Map<Resource, Double>> samples;
      try (load) {
        samples = collectSamples(deployment, load);
      }
      System.out.printf(
          "queries: %s correct, %s wrong, %s failed, %s refused%n",
          load.correctCount, load.wrongCount, load.failedCount, load.refusedCount);
      boolean hasPassed =
          !reportGrowth(samples) && load.wrongCount.sum() + load.failedCount.sum() == 0;
      System.out.println(hasPassed ? "PASSED" : "FAILED");
      return hasPassed ? 0 : 1;
    }
  }

  /** Prints each sample as a line of CSV. */
  private List<Map<Resource, Double>> collectSamples(Deployment deployment, SteadyLoad load)
      throws IOException, SQLException, InterruptedException {
    System.out.println(
        Arrays.stream(Resource.values())
            .map(SoakCommand::formatName)
            .collect(joining(",", "elapsed_s,correct_queries,", "")));
    var samples = new ArrayList<Map<Resource, Double>>();
    long startNanos = System.nanoTime();
    for (int number = 1; number <= sampleCount; number++) {
      Duration offset =
          Duration.ofSeconds(durationSeconds).multipliedBy(number).dividedBy(sampleCount);
      Thread.sleep(offset.minusNanos(System.nanoTime() - startNanos));
      Map<Resource, Double> sample =
          ResourceSampler.takeSample(
              deployment.fleet(), outputDirectory.resolve("histograms-" + offset.toSeconds()));
      samples.add(sample);
      System.out.printf(
          "%d,%s,%s%n",
          offset.toSeconds(),
          load.correctCount,
          sample.values().stream()
              .map(value -> String.format(Locale.ROOT, "%.1f", value))
              .collect(joining(",")));
    }
    return samples;
  }

  /** Returns whether any resource has grown. */
  private static boolean reportGrowth(List<Map<Resource, Double>> samples) {
    boolean hasGrown = false;
    System.out.println("peak of all nodes' sum   second quarter   last quarter");
    for (Resource resource : Resource.values()) {
      Growth growth =
          Growth.compute(
              samples.stream().map(sample -> sample.getOrDefault(resource, 0.0)).toList(),
              resource.noiseLevel);
      System.out.printf(
          "%-24s %14.1f %14.1f  %s%n",
          formatName(resource),
          growth.earlyPeak(),
          growth.latePeak(),
          growth.isSignificant() ? "GROWS" : "steady");
      hasGrown |= growth.isSignificant();
    }
    return hasGrown;
  }

  private static String formatName(Resource resource) {
    return resource.name().toLowerCase(Locale.ROOT);
  }
}

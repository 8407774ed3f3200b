package io.crosswind.testbed.multihost;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.crosswind.testbed.benchmark.Disturbance;
import io.crosswind.testbed.benchmark.DisturbancePlayer;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.TraceGenerator;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code serve-sources} command. */
@Command(
    name = "serve-sources",
    description =
        "Loads and serves this machine's sources until it is stopped. Their login is reader/reader: use a private network.",
    showDefaultValues = true)
public final class ServeSourcesCommand implements Callable<Integer> {
  private static final Duration DISTURBANCE_DURATION = Duration.ofDays(1);

  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(1);
  @Mixin private SourceHosts sourceHosts = new SourceHosts();

  @Option(names = "--host", required = true, description = "This machine's name in --source-host.")
  private String host = "";

  @Option(
      names = "--shifting",
      description = "Slow the sources down as the shifting scenario does.")
  private boolean isShifting;

  @Option(names = "--cores-per-source", description = "Cores of each source server.")
  private int coresPerSource = 1;

  @Option(names = "--logs", description = "Directory for the servers' logs.")
  private Path logDirectory = Path.of("target", "sources");

  @Override
  public Integer call() throws InterruptedException {
    Workload workload = workloadOptions.createWorkload();
    List<SourceSpec> sources =
        sourceHosts.assignSources(workload).entrySet().stream()
            .filter(entry -> entry.getValue().getHost().equals(host))
            .map(entry ->
                new SourceSpec(entry.getKey().name(), entry.getKey().region())
                    .withCpuShare(coresPerSource))
            .toList();
    checkArgument(!sources.isEmpty(), "no source is assigned to --host %s", host);
    FleetSpec spec =
        FleetSpec.builder(sources)
            .setFirstPort(sourceHosts.getFirstPort())
            .setPostgresSettings(
                ImmutableMap.<String, String>builder()
                    .putAll(DeploymentOptions.POSTGRES_SETTINGS)
                    .put("listen_addresses", "127.0.0.1," + host)
                    .buildOrThrow())
            .setLogDirectory(logDirectory)
            .build();
    try (Deployment deployment = Deployment.startPart(workload, spec, /* loadsReference= */ false);
        var _ =
            new DisturbancePlayer(
                deployment.fleet(), isShifting ? listSlowdowns(workload, spec) : List.of())) {
      System.out.printf("Serving %d sources%n", sources.size());
      Thread.currentThread().join();
    }
    return 0;
  }

  private static List<Disturbance> listSlowdowns(Workload workload, FleetSpec spec) {
    Set<String> names = spec.sources().stream().map(SourceSpec::name).collect(Collectors.toSet());
    var parameters =
        new TraceGenerator.Parameters((double) DISTURBANCE_DURATION.toSeconds(), 1, 0, 1, 1, 0);
    return TraceGenerator.generateTrace(Scenario.SHIFTING, workload, spec.topology(), parameters, 1)
        .disturbances()
        .stream()
        .filter(disturbance ->
            disturbance.effect() instanceof Disturbance.SourceSlowdown slowdown
                && names.contains(slowdown.serverName()))
        .toList();
  }
}

package io.crosswind.testbed.experiment;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.CoreList;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Bottleneck;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code overload} command. Each load runs on a new cluster with heaps of 1 GB. */
@Command(
    name = "overload",
    description = "Checks admission under an overload of each resource, a steady load and bursts.",
    showDefaultValues = true)
public final class OverloadCommand implements Callable<Integer> {
  /** The constants before {@code STEADY} name a {@link Bottleneck}. */
  enum Load {
    SOURCE,
    LINK,
    SOURCE_LINK,
    NODE_CPU,
    HEAP,
    PRIVATE_POSTGRES,
    STEADY,
    DASHBOARD_BURST
  }

  private static final List<String> REGIONS = List.of("us-east", "us-west", "eu");
  private static final LinkConditions FAST_LINK = new LinkConditions(60, 0, 0, 1000);
  private static final LinkConditions SLOW_LINK = FAST_LINK.withMegabitsPerSecond(8);
  private static final double WARMUP_SECONDS = 30;
  private static final int MAX_PIN_ATTEMPT_COUNT = 5;
  private static final double SCALE = 0.2;

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();

  @Parameters(paramLabel = "LOAD", description = "${COMPLETION-CANDIDATES}")
  private List<Load> loads = List.of(Load.values());

  @Option(names = "--multiple", split = ",", description = "Multiples of the capacity.")
  private List<Integer> multiples = List.of(2, 5, 10);

  @Option(names = "--duration-s", description = "Length of each overload.")
  private int durationSeconds = 15;

  @Option(
      names = "--capacity-s",
      description = "Length of the warm-up, and of measuring the capacity.")
  private int capacitySeconds = 15;

  @Option(names = "--pause-s", description = "Idle time after each overload or burst.")
  private double pauseSeconds = OverloadExperiment.RECOVERY_DELAY_SECONDS;

  @Option(names = "--steady-s", description = "Length of the steady load.")
  private int steadySeconds = 120;

  @Option(names = "--sources", description = "Number of sources of the steady load.")
  private int sourceCount = 10;

  @Option(names = "--client-cores", description = "Cores for the clients and the simulated WAN.")
  private String clientCores = "";

  @Option(
      names = "--share-engine-cores",
      description = "Let all nodes use all engine cores, even if each could have its own.")
  private boolean sharesEngineCores;

  @Option(names = "--output", description = "Directory for logs and the reports of late queries.")
  private Path outputDirectory = Path.of("target", "overload");

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        Ints.min(durationSeconds, steadySeconds, capacitySeconds) >= 10
            && multiples.stream().allMatch(multiple -> multiple > 0),
        "--duration-s, --capacity-s and --steady-s must be at least 10, and --multiple positive");
    String allowedCores = CoreList.format(CoreList.readAllowedCores());
    boolean hasPassed = true;
    for (Load load : loads) {
      pinJavaProcesses(allowedCores);
      try (Deployment deployment = startDeployment(load)) {
        pinJavaProcesses(clientCores.isEmpty() ? allowedCores : clientCores);
        hasPassed &= checkLoad(load, deployment);
      }
    }
    return hasPassed ? 0 : 1;
  }

  private Deployment startDeployment(Load load) throws InterruptedException {
    Topology topology =
        switch (load) {
          case STEADY -> Topology.createFiveRegions();
          case LINK, SOURCE_LINK -> Topology.createUniform(REGIONS, SLOW_LINK);
          default -> Topology.createUniform(REGIONS, FAST_LINK);
        };
    Workload workload =
        switch (load) {
          case STEADY -> WorkloadKind.FREIGHT.createWorkload(sourceCount, SCALE);
          case DASHBOARD_BURST -> WorkloadKind.DASHBOARD.createWorkload(sourceCount, SCALE);
          default -> Bottleneck.createWorkload(REGIONS);
        };
    return deploymentOptions.startDeployment(
        workload,
        topology,
        /* simulatesWan= */ true,
        outputDirectory.resolve(load.name().toLowerCase(Locale.ROOT)),
        Map.of());
  }

  private boolean checkLoad(Load load, Deployment deployment) throws IOException, SQLException {
    List<Integer> engineCores = deployment.fleet().getSpec().nodeCores();
    int nodeCount = deployment.fleet().getSpec().topology().regions().size();
    int coresPerNode = sharesEngineCores ? 0 : engineCores.size() / nodeCount;
    try (var session =
        new Session(
            deployment,
            deployment
                .createClusterSpec(load == Load.SOURCE_LINK ? Layout.CENTRAL : Layout.REGIONAL)
                .withEnvironmentVariable(
                    "JAVA_OPTS",
                    "-Xmx1g"
                        + (coresPerNode == 0
                            ? ""
                            : " -XX:ActiveProcessorCount=" + coresPerNode)))) {
      for (int index = 0; coresPerNode > 0 && index < nodeCount; index++) {
        pinNode(
            session.getFleet().getNodes().get(index),
            CoreList.format(engineCores.subList(index * coresPerNode, (index + 1) * coresPerNode)));
      }
      var cells = new OverloadCells(session, outputDirectory, capacitySeconds, pauseSeconds);
      return switch (load) {
        case STEADY -> cells.checkSteadyLoad(WARMUP_SECONDS, steadySeconds);
        case DASHBOARD_BURST -> cells.checkDashboardBursts(WARMUP_SECONDS / 2);
        default ->
            cells.checkBottleneck(Bottleneck.valueOf(load.name()), multiples, durationSeconds);
      };
    }
  }

  /** Pins this process and those of the WAN. No node may be running. */
  private static void pinJavaProcesses(String cores) {
    ProcessHandle current = ProcessHandle.current();
    Stream.concat(Stream.of(current), current.descendants())
        .filter(process -> process.info().command().equals(current.info().command()))
        .forEach(process -> pinProcess(process, cores));
  }

  private static void pinNode(CrosswindNode node, String cores) {
    ProcessHandle root = ProcessHandle.of(node.getProcessId()).orElseThrow();
    pinProcess(root, cores);
    root.descendants().forEach(process -> pinProcess(process, cores));
  }

  /** {@code taskset} fails if a thread of the process ends meanwhile. */
  private static void pinProcess(ProcessHandle process, String cores) {
    for (int attempt = 1; process.isAlive(); attempt++) {
      try {
        Commands.runCommand(
            "taskset", "--all-tasks", "--cpu-list", "--pid", cores, String.valueOf(process.pid()));
        return;
      } catch (TestbedException failure) {
        if (attempt == MAX_PIN_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }
}

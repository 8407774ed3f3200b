package io.crosswind.testbed.cli;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.WorkMeter;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code up} command. */
@Command(
    name = "up",
    description = "Starts a fleet and keeps it running until Ctrl-C or 'control down'.",
    showDefaultValues = true)
final class UpCommand implements Callable<Integer> {
  @Mixin private ControlSocket controlSocket = new ControlSocket();
  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}")
  private WorkloadKind workloadKind = WorkloadKind.FREIGHT;

  @Option(names = "--sources", description = "Number of sources.")
  private int sourceCount = 10;

  @Option(names = "--scale", description = "Size of the data set.")
  private double scale = 0.05;

  @Option(names = "--no-wan", description = "Run on the loopback interface, without delay.")
  private boolean usesLoopback;

  @Option(names = "--logs", description = "Directory for the logs of nodes and servers.")
  private Path logDirectory = Path.of("target", "up");

  @Override
  public Integer call() throws InterruptedException, IOException {
    controlSocket.checkNameIsFree();
    try (Deployment deployment =
        deploymentOptions.startDeployment(
            workloadKind.createWorkload(sourceCount, scale),
            !usesLoopback,
            logDirectory,
            WorkMeter.REQUIRED_SETTINGS)) {
      ClusterSpec cluster = clusterOptions.applyTo(deployment.createClusterSpec(Layout.REGIONAL));
      try {
        deployment.fleet().startCluster(cluster);
      } catch (TestbedException e) {
        System.err.println(e.getMessage());
        System.err.println("The databases stay up. 'control restart' starts the nodes again.");
      }
      controlSocket.serveCommands(new FleetCommands(deployment, cluster));
      return 0;
    }
  }
}

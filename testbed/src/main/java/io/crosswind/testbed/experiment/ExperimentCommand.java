package io.crosswind.testbed.experiment;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.workload.DashboardWorkload;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code experiment} command. */
@Command(
    name = "experiment",
    description = "Measures the cost model, replica choice and admission on the simulated WAN.",
    showDefaultValues = true)
public final class ExperimentCommand implements Callable<Integer> {
  enum Experiment {
    UNSEEN,
    STEADY,
    SHIFTING,
    TRACKING,
    STEADY_LINKS,
    SHIFTING_LINKS,
    OVERHEAD,
    REGRET,
    HERDING,
    OVERLOAD,
    BURST,
    NODE_LOSS,
    FAIRNESS,
    CLEANUP,
    PROTECTION,
    SOURCE_IMPACT
  }

  private static final int TRACKING_STEP_COUNT = 4;
  private static final int BURST_COUNT = 5;

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(/* defaultScale= */ 0.2);

  @Parameters(
      arity = "1..*",
      paramLabel = "EXPERIMENT",
      description = "${COMPLETION-CANDIDATES}. UNSEEN runs before the warm-up.")
  private List<Experiment> experiments = List.of();

  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}")
  private Layout layout = Layout.REGIONAL;

  @Option(names = "--rate", description = "Queries per hour in the experiments that run a trace.")
  private double queriesPerHour = 30_000;

  @Option(names = "--multiple", split = ",", description = "Multiples of the capacity in OVERLOAD.")
  private List<Integer> multiples = List.of(2, 5, 10);

  @Option(
      names = "--policy",
      split = ",",
      description =
          "Sets of policies under which HERDING, OVERLOAD, BURST, NODE_LOSS and FAIRNESS run in turn: ${COMPLETION-CANDIDATES}")
  private List<Policy> policies = List.of(Policy.ALL);

  @Option(names = "--duration-s", description = "Length of each run.")
  private int durationSeconds = 250;

  @Option(names = "--warmup-s", description = "Length of the warm-up.")
  private int warmupSeconds = 40;

  @Option(names = "--launcher", description = "Absolute path of the bin/crosswind to run.")
  private @Nullable Path launcher;

  @Option(
      names = "--busy-start",
      description = "Processes that compete for the nodes' cores until the warm-up has ended.")
  private int busyProcessCount;

  @Option(names = "--output", description = "Directory for query reports and logs.")
  private Path outputDirectory = Path.of("target", "experiment");

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        queriesPerHour > 0 && durationSeconds >= 10,
        "--rate must be positive and --duration-s at least 10");
    Workload workload = workloadOptions.createWorkload();
    checkArgument(
        workload.name().equals(DashboardWorkload.NAME)
            || Collections.disjoint(
                experiments,
                List.of(Experiment.FAIRNESS, Experiment.CLEANUP, Experiment.PROTECTION)),
        "FAIRNESS, CLEANUP and PROTECTION need --workload dashboard");
    try (Deployment deployment =
        deploymentOptions.startDeployment(
            workload, /* simulatesWan= */ true, outputDirectory.resolve("logs"))) {
      List<ManagedProcess> busyProcesses =
          LinkExperiment.startBusyProcesses(deployment.fleet(), busyProcessCount);
      ClusterSpec cluster = deployment.createClusterSpec(layout);
      try (var session =
          new Session(deployment, launcher == null ? cluster : cluster.withLauncher(launcher))) {
        runExperiments(session, busyProcesses);
      }
    }
    return 0;
  }

  private void runExperiments(Session session, List<ManagedProcess> busyProcesses)
      throws IOException, SQLException {
    if (experiments.contains(Experiment.UNSEEN)) {
      AccuracyExperiment.measureUnseenTemplates(session, outputDirectory);
    }
    var accuracy = new AccuracyExperiment(session, outputDirectory, session.warmUp(warmupSeconds));
    busyProcesses.forEach(process -> process.stopWithSignal("KILL"));
    for (Experiment experiment : experiments) {
      switch (experiment) {
        case UNSEEN -> {}
        case STEADY -> accuracy.measureScenario(Scenario.STEADY, durationSeconds, queriesPerHour);
        case SHIFTING ->
            accuracy.measureScenario(Scenario.SHIFTING, durationSeconds, queriesPerHour);
        case TRACKING ->
            new TrackingExperiment(session, queriesPerHour).measureSteps(TRACKING_STEP_COUNT);
        case STEADY_LINKS ->
            new LinkExperiment(session, durationSeconds, queriesPerHour)
                .measureErrors(Scenario.STEADY);
        case SHIFTING_LINKS ->
            new LinkExperiment(session, durationSeconds, queriesPerHour)
                .measureErrors(Scenario.SHIFTING);
        case OVERHEAD -> new OverheadExperiment(session).measureOverhead();
        case REGRET -> new RegretExperiment(session).measureRegret();
        case HERDING ->
            new HerdingExperiment(session, durationSeconds)
                .comparePolicies(policies, outputDirectory.resolve("herding.svg"));
        case BURST ->
            runUnderEachPolicy(
                session, () -> new BurstExperiment(session).measureBursts(BURST_COUNT));
        case NODE_LOSS ->
            runUnderEachPolicy(session, () -> new NodeLossExperiment(session).measureNodeLoss());
        case FAIRNESS ->
            runUnderEachPolicy(
                session, () -> new FairnessExperiment(session, durationSeconds).measureFairness());
        case CLEANUP -> {
          try (var cleanup = new CleanupExperiment(session)) {
            cleanup.measureCleanup();
          }
        }
        case PROTECTION -> {
          try (var protection = new ProtectionExperiment(session)) {
            protection.measureProtection();
          }
        }
        case SOURCE_IMPACT ->
            new SourceImpactExperiment(session, durationSeconds, queriesPerHour).measureImpact();
        case OVERLOAD ->
            runUnderEachPolicy(
                session,
                () -> new OverloadExperiment(session).measureOverload(durationSeconds, multiples));
      }
    }
  }

  private void runUnderEachPolicy(Session session, Runnable experiment) {
    for (Policy policy : policies) {
      policy.applyTo(session);
      experiment.run();
    }
  }
}

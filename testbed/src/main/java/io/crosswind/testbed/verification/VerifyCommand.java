package io.crosswind.testbed.verification;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.verification.Verifier.ClientKind;
import io.crosswind.testbed.verification.Verifier.Difference;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code verify} command. */
@Command(
    name = "verify",
    description = "Compares every template's answer with one PostgreSQL. Exits 1 on a difference.",
    showDefaultValues = true)
public final class VerifyCommand implements Callable<Integer> {
  private static final long WARM_UP_SEED = 0;

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();

  @Option(names = "--workload", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<WorkloadKind> workloadKinds = List.of(WorkloadKind.FREIGHT, WorkloadKind.TPCH);

  @Option(names = "--layout", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Layout> layouts = List.of(Layout.REGIONAL, Layout.CENTRAL);

  @Option(names = "--client", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<ClientKind> clients = List.of(ClientKind.values());

  @Option(names = "--template", description = "Regular expression for the template names.")
  private Pattern templatePattern = Pattern.compile(".*");

  @Option(names = "--instances", description = "Parameter sets per template.")
  private int instanceCount = 1;

  @Option(names = "--sources", description = "Number of sources.")
  private int sourceCount = 15;

  @Option(
      names = "--scale",
      description = "Size of the data set; for sqllogictest, the fraction of its queries.")
  private double scale = 0.02;

  @Option(names = "--wan", description = "Simulate the WAN instead of using the loopback.")
  private boolean simulatesWan;

  @Option(names = "--timeout-s", description = "Timeout of each query.")
  private int timeoutSeconds = 30;

  @Option(
      names = "--time",
      description =
          "Time the clients one after another, after a pass through the first client with other parameters.")
  private boolean isTimed;

  @Option(names = "--output", description = "Directory for logs and differing queries.")
  private Path outputDirectory = Path.of("target", "verify");

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    int differenceCount = 0;
    for (WorkloadKind kind : workloadKinds) {
      Workload workload = kind.createWorkload(sourceCount, scale).selectTemplates(templatePattern);
      List<Query> queries = createQueries(workload);
      if (queries.isEmpty()) {
        continue;
      }
      Path logDirectory = outputDirectory.resolve(workload.name());
      try (Deployment deployment =
          deploymentOptions.startDeployment(workload, simulatesWan, logDirectory)) {
        for (Layout layout : layouts) {
          deployment.fleet().startCluster(deployment.createClusterSpec(layout));
          List<Difference> differences =
              isTimed
                  ? timeQueries(deployment.fleet(), workload, logDirectory.resolve(layout + ".csv"))
                  : Verifier.findDifferences(
                      deployment.fleet(), queries, clients, Duration.ofSeconds(timeoutSeconds));
          for (Difference difference : differences) {
            reportDifference(difference, logDirectory);
          }
          System.out.printf(
              "%s, %s: %d queries through %s, %d differences%n",
              workload.name(), layout, queries.size(), clients, differences.size());
          differenceCount += differences.size();
        }
      }
    }
    System.out.printf("%d differences; logs are in %s%n", differenceCount, outputDirectory);
    return differenceCount == 0 ? 0 : 1;
  }

  private List<Difference> timeQueries(Fleet fleet, Workload workload, Path csvFile)
      throws IOException, SQLException {
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    List<Query> warmUpQueries = workload.createOneQueryPerTemplate(WARM_UP_SEED);
    List<Difference> differences =
        new ArrayList<>(
            Verifier.findDifferences(fleet, warmUpQueries, clients.subList(0, 1), timeout));
    var timer = new InterfaceTimer(clients);
    differences.addAll(timer.timeQueries(fleet, createQueries(workload), timeout));
    timer.writeCsv(csvFile);
    System.out.print(timer.formatSummary());
    return differences;
  }

  private List<Query> createQueries(Workload workload) {
    return LongStream.rangeClosed(1, instanceCount)
        .mapToObj(workload::createOneQueryPerTemplate)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static void reportDifference(Difference difference, Path directory) throws IOException {
    String templateName = difference.query().templateName();
    Files.writeString(directory.resolve(templateName + ".sql"), difference.query().sql() + ";\n");
    System.out.printf(
        "  %s (%s): %s%n", templateName, difference.client(), difference.description());
  }
}

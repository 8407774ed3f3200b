package io.crosswind.testbed.benchmark;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import io.crosswind.testbed.client.BulkClient;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.DeploymentOptions;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkCounters;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code export} command. */
@Command(
    name = "export",
    description = "Exports every tracking event through each interface, and checks the rows.",
    showDefaultValues = true)
public final class ExportCommand implements Callable<Integer> {
  private static final int SOURCE_COUNT = 20;
  private static final int FETCH_ROW_COUNT = 200_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Mixin private DeploymentOptions deploymentOptions = new DeploymentOptions();

  @Option(names = "--scale", description = "Size of the data set; 2.2 gives 10 million rows.")
  private double scale = 2.2;

  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}")
  private Layout layout = Layout.REGIONAL;

  @Option(names = "--node-java-options", description = "JAVA_OPTS of the nodes.")
  private String nodeJavaOptions = "-Xmx1g";

  @Option(names = "--repeats", description = "Exports through each client.")
  private int repeatCount = 3;

  @Option(
      names = "--launcher",
      split = ",",
      description = "The bin/crosswind of each build to run in turn (default: this one).")
  private List<Path> launchers = new ArrayList<>();

  @Option(names = "--output", description = "Directory for logs.")
  private Path outputDirectory = Path.of("target", "export");

  /** The count and an order-independent checksum of the rows that it has accepted. */
  private static final class RowChecksum implements Consumer<List<@Nullable String>> {
    private long rowCount;
    private long hashSum;

    @Override
    public void accept(List<@Nullable String> row) {
      rowCount++;
      // Squaring makes the sum depend on which values share a row.
      hashSum += (long) row.hashCode() * row.hashCode();
    }

    @Override
    public String toString() {
      return "%d rows with checksum %x".formatted(rowCount, hashSum);
    }
  }

  @FunctionalInterface
  private interface Exporter {
    /** Returns once the last row has arrived. */
    BulkClient.Download exportRows(RowChecksum checksum)
        throws SQLException, IOException, InterruptedException;
  }

  @Override
  public Integer call() throws SQLException, IOException, InterruptedException {
    Workload freight = WorkloadKind.FREIGHT.createWorkload(SOURCE_COUNT, scale);
    String sql =
        freight.getTemplate("tracking_event_export").createQuery(new SplittableRandom(0)).sql();
    var workload =
        new Workload(
            freight.name(),
            freight.sources(),
            freight.tables().stream().filter(table -> sql.contains(table.getName())).toList(),
            List.of());
    try (Deployment deployment =
        deploymentOptions.startDeployment(workload, /* simulatesWan= */ true, outputDirectory)) {
      Fleet fleet = deployment.fleet();
      ClusterSpec cluster =
          deployment
              .createClusterSpec(layout)
              .withEnvironmentVariable("JAVA_OPTS", nodeJavaOptions);
      var probe = new ClientPathProbe(fleet);
      String expected =
          measureExport(
              fleet,
              probe,
              "reference",
              checksum ->
                  streamThroughJdbc(fleet.getReference()::openAdminConnection, sql, checksum));
      boolean isCorrect = true;
      for (Path launcher : launchers.isEmpty() ? List.of(cluster.launcher()) : launchers) {
        System.out.println(launcher);
        fleet.startCluster(cluster.withLauncher(launcher.toAbsolutePath()));
        CrosswindNode node = fleet.getNodes().getFirst();
        Map<String, Exporter> exporters =
            ImmutableMap.of(
                "JDBC", checksum -> streamThroughJdbc(node::openConnection, sql, checksum),
                "SQL port", _ -> BulkClient.downloadThroughSql(URI.create(node.getSqlUrl()), sql),
                "HTTP", _ -> downloadThroughHttp(node, sql));
        for (int count = 0; count < repeatCount; count++) {
          for (Map.Entry<String, Exporter> exporter : exporters.entrySet()) {
            isCorrect &=
                expected.equals(
                    measureExport(fleet, probe, exporter.getKey(), exporter.getValue()));
          }
        }
      }
      System.out.println(isCorrect ? "All exports match the reference" : "An export is WRONG");
      return isCorrect ? 0 : 1;
    }
  }

  /** Prints the export's time beside its lower bounds, and returns its checksum as text. */
  private static String measureExport(
      Fleet fleet, ClientPathProbe probe, String name, Exporter exporter)
      throws SQLException, IOException, InterruptedException {
    Map<PostgresServer, Double> startCpuSeconds =
        fleet.getServers().stream()
            .collect(toMap(server -> server, PostgresServer::readCpuSeconds));
    Map<Link, Long> startBytes =
        fleet.getNetwork().readCounters().stream()
            .collect(toMap(LinkCounters::link, LinkCounters::deliveredBytes));
    var checksum = new RowChecksum();
    List<Double> startNodeSeconds =
        fleet.getNodes().stream().map(CrosswindNode::readCpuSeconds).toList();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startClientNanos = threads.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    BulkClient.Download download = exporter.exportRows(checksum);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double clientSeconds = (threads.getCurrentThreadCpuTime() - startClientNanos) / 1e9;
    List<String> nodeSeconds =
        Streams.zip(
                fleet.getNodes().stream(),
                startNodeSeconds.stream(),
                (node, start) -> "%.1f".formatted(node.readCpuSeconds() - start))
            .toList();

    double linkSeconds = 0;
    String busiestLink = "none";
    for (LinkCounters counters : fleet.getNetwork().readCounters()) {
      double megabits =
          (counters.deliveredBytes() - startBytes.getOrDefault(counters.link(), 0L)) * 8 / 1e6;
      double capacity =
          fleet.getSpec().topology().getConditions(counters.link()).megabitsPerSecond();
      if (megabits / capacity > linkSeconds) {
        linkSeconds = megabits / capacity;
        busiestLink = counters.link().fromRegion() + " to " + counters.link().toRegion();
      }
    }
    double sourceSeconds =
        startCpuSeconds.entrySet().stream()
            .mapToDouble(entry -> entry.getKey().readCpuSeconds() - entry.getValue())
            .max()
            .orElseThrow();
    download.parser().parseRows(checksum);
    long byteCount = download.byteCount();
    System.out.printf(
        "%s: %s in %.2f s; busiest link (%s) %.2f s at capacity, busiest source %.2f s of CPU, client %.2f s of CPU, its path %.2f s for %d MB; nodes %s s of CPU%n",
        name,
        checksum,
        seconds,
        busiestLink,
        linkSeconds,
        sourceSeconds,
        clientSeconds,
        probe.measureSeconds(byteCount),
        byteCount / 1_000_000,
        nodeSeconds);
    return checksum.toString();
  }

  private static BulkClient.Download streamThroughJdbc(
      JdbcClient.Connector connector, String sql, RowChecksum checksum) throws SQLException {
    try (Connection connection = connector.openConnection();
        Statement statement = connection.createStatement()) {
      // pgjdbc honors the fetch size only inside a transaction.
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet resultSet = statement.executeQuery(sql);
      var values = new @Nullable String[resultSet.getMetaData().getColumnCount()];
      while (resultSet.next()) {
        for (int index = 0; index < values.length; index++) {
          values[index] = resultSet.getString(index + 1);
        }
        checksum.accept(Arrays.asList(values));
      }
    }
    return new BulkClient.Download(0, _ -> {});
  }

  private static BulkClient.Download downloadThroughHttp(CrosswindNode node, String sql)
      throws IOException, InterruptedException {
    try (var client = new HttpQueryClient(node.getHttpUri(), TIMEOUT)) {
      String queryId = client.submitQuery(sql);
      JsonNode report = client.waitUntilFinished(queryId, TIMEOUT);
      System.out.printf(
          "  %s on two nodes after %s ms%n",
          report.path("state").asText(), report.path("actual_ms"));
      return BulkClient.downloadThroughHttp(node.getHttpUri(), queryId);
    }
  }
}

package io.crosswind.testbed.multihost;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.ConfigurationFile;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code write-config} command. */
@Command(
    name = "write-config",
    description =
        "Writes an insecure configuration for the sources of serve-sources. Nodes need SOURCE_PASSWORD=reader.",
    showDefaultValues = true)
public final class WriteConfigCommand implements Callable<Integer> {
  private static final int SQL_PORT = 5439;
  private static final int HTTP_PORT = 8439;
  private static final int CLUSTER_PORT = 9439;

  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(1);
  @Mixin private SourceHosts sourceHosts = new SourceHosts();

  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "REGION=HOST",
      description = "A node, whose ID is its host. It uses ports 5439, 8439 and 9439.")
  private List<String> nodeTexts = List.of();

  @Option(names = "--output", description = "The file to write.")
  private Path outputFile = Path.of("crosswind.yaml");

  @Override
  public Integer call() {
    Workload workload = workloadOptions.createWorkload();
    List<Map<String, Object>> sources = new ArrayList<>();
    sourceHosts
        .assignSources(workload)
        .forEach((source, address) ->
            sources.add(
                ConfigurationFile.buildServer(
                    source.name(), source.region(), address.getHost(), address.getPort())));
    ConfigurationFile.writeFile(
        outputFile,
        nodeTexts.stream().map(WriteConfigCommand::buildNode).toList(),
        sources,
        new ClusterSpec(Layout.REGIONAL, Deployment.listPlacements(workload)));
    return 0;
  }

  private static Map<String, Object> buildNode(String text) {
    List<String> parts = Splitter.on('=').splitToList(text);
    checkArgument(parts.size() == 2, "expected --node REGION=HOST, got '%s'", text);
    return ImmutableMap.of(
        "id",
        parts.getLast(),
        "region",
        parts.getFirst(),
        "host",
        parts.getLast(),
        "sql_port",
        SQL_PORT,
        "http_port",
        HTTP_PORT,
        "cluster_port",
        CLUSTER_PORT);
  }
}

package io.crosswind.testbed.fleet;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.ImmutableMap;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes the configuration file that a fleet's nodes share. */
public final class ConfigurationFile {
  static final String PASSWORD_VARIABLE = "SOURCE_PASSWORD";

  private ConfigurationFile() {}

  /** Replaces the file of a running cluster, whose nodes apply it within a few seconds. */
  public static void rewriteFile(Fleet fleet, ClusterSpec cluster) {
    writeFile(fleet.getConfigurationFile(), fleet, cluster, fleet.getNodes());
  }

  static void writeFile(Path file, Fleet fleet, ClusterSpec cluster, List<CrosswindNode> nodes) {
    writeFile(
        file,
        nodes.stream().map(CrosswindNode::buildConfigurationEntry).toList(),
        fleet.getSpec().sources().stream().map(source -> buildSource(fleet, source)).toList(),
        cluster);
  }

  public static void writeFile(
      Path file,
      List<Map<String, Object>> nodes,
      List<Map<String, Object>> sources,
      ClusterSpec cluster) {
    var root = new LinkedHashMap<String, Object>();
    root.put("nodes", nodes);
    root.put("sources", sources);
    root.put("tables", cluster.tables().stream().map(ConfigurationFile::buildTable).toList());
    root.put("security", Map.of("mode", "insecure"));
    root.putAll(cluster.extraConfiguration());
    try {
      // A running node applies only a file with both marker lines.
      Files.writeString(
          file,
          "# BEGIN crosswind\n%s# END crosswind\n"
              .formatted(new YAMLMapper().writeValueAsString(root)));
    } catch (IOException e) {
      throw new TestbedException("cannot write " + file, e);
    }
  }

  private static Map<String, Object> buildSource(Fleet fleet, SourceSpec source) {
    Map<String, Object> entry = buildServer(fleet.getServer(source.name()));

    if (!source.replicas().isEmpty()) {
      entry.put(
          "replicas",
          source.replicas().stream()
              .map(replica -> buildServer(fleet.getServer(replica.name())))
              .toList());
    }
    return entry;
  }

  private static Map<String, Object> buildServer(PostgresServer server) {
    return buildServer(
        server.getName(), server.getSite().region(), server.getAddress(), server.getPort());
  }

  public static Map<String, Object> buildServer(String name, String region, String host, int port) {
    var entry = new LinkedHashMap<String, Object>();
    entry.put("name", name);
    entry.put("region", region);
    entry.put("password_env", PASSWORD_VARIABLE);
    entry.put(
        "url",
        "postgresql://%s@%s:%d/%s?sslmode=disable"
            .formatted(PostgresServer.READER_USER, host, port, PostgresServer.DATABASE));
    return entry;
  }

  private static Map<String, Object> buildTable(TablePlacement table) {
    var entry = new LinkedHashMap<String, Object>();
    entry.put("name", table.name());
    switch (table) {
      case TablePlacement.Single single -> entry.put("source", single.source());
      case TablePlacement.Partitioned partitioned -> {
        if (partitioned.partitionColumn() != null) {
          entry.put("partition_column", partitioned.partitionColumn());
        }
        entry.put(
            "partitions",
            partitioned.partitions().stream().map(ConfigurationFile::buildPartition).toList());
      }
    }
    return entry;
  }

  private static Map<String, Object> buildPartition(TablePlacement.Partition partition) {
    return partition.values().isEmpty()
        ? ImmutableMap.of("source", partition.source())
        : ImmutableMap.of("source", partition.source(), "values", partition.values());
  }
}

package io.crosswind.testbed.fleet;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.ImmutableMap;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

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
        cluster,
        // No constraint of MariaDB is a proof.
        source ->
            fleet.getSourceServer(source) instanceof MySqlServer server
                && server.getProduct() == MySqlProduct.MARIADB);
  }

  public static void writeFile(
      Path file,
      List<Map<String, Object>> nodes,
      List<Map<String, Object>> sources,
      ClusterSpec cluster) {
    writeFile(file, nodes, sources, cluster, _ -> false);
  }

  private static void writeFile(
      Path file,
      List<Map<String, Object>> nodes,
      List<Map<String, Object>> sources,
      ClusterSpec cluster,
      Predicate<String> needsTrust) {
    var root = new LinkedHashMap<String, Object>();
    root.put("nodes", nodes);
    root.put("sources", sources);
    root.put(
        "tables", cluster.tables().stream().map(table -> buildTable(table, needsTrust)).toList());
    root.put("security", Map.of("mode", "insecure"));
    root.putAll(cluster.extraConfiguration());
    try {
      // A running node applies only a file with both marker lines.
      Path copy =
          Files.writeString(
              file.resolveSibling(file.getFileName() + ".new"),
              "# BEGIN crosswind\n%s# END crosswind\n"
                  .formatted(new YAMLMapper().writeValueAsString(root)));
      Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new TestbedException("cannot write " + file, e);
    }
  }

  private static Map<String, Object> buildSource(Fleet fleet, SourceSpec source) {
    Map<String, Object> entry = buildServer(fleet.getSourceServer(source.name()));

    if (!source.replicas().isEmpty()) {
      entry.put(
          "replicas",
          source.replicas().stream()
              .map(replica -> buildServer(fleet.getServer(replica.name())))
              .toList());
    }
    return entry;
  }

  private static Map<String, Object> buildServer(SourceServer server) {
    return buildServer(server.getName(), server.getSite().region(), server.getReaderUrl());
  }

  public static Map<String, Object> buildServer(String name, String region, String host, int port) {
    return buildServer(name, region, formatUrl(host, port));
  }

  static String formatUrl(String host, int port) {
    return "postgresql://%s@%s:%d/%s?sslmode=disable"
        .formatted(PostgresServer.READER_USER, host, port, PostgresServer.DATABASE);
  }

  private static Map<String, Object> buildServer(String name, String region, String url) {
    var entry = new LinkedHashMap<String, Object>();
    entry.put("name", name);
    entry.put("region", region);
    entry.put("password_env", PASSWORD_VARIABLE);
    entry.put("url", url);
    return entry;
  }

  private static Map<String, Object> buildTable(
      TablePlacement table, Predicate<String> needsTrust) {
    var entry = new LinkedHashMap<String, Object>();
    entry.put("name", table.name());
    switch (table) {
      case TablePlacement.Single single -> entry.put("source", single.source());
      case TablePlacement.Partitioned partitioned -> {
        if (partitioned.partitionColumn() != null) {
          entry.put("partition_column", partitioned.partitionColumn());
          if (partitioned.partitions().stream()
              .map(TablePlacement.Partition::source)
              .anyMatch(needsTrust)) {
            entry.put("trust_values", true);
          }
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

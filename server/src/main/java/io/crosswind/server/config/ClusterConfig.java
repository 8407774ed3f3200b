package io.crosswind.server.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The configuration file, which is the same on every node. */
public record ClusterConfig(
    List<NodeConfig> nodes,
    List<SourceConfig> sources,
    List<TableConfig> tables,
    List<AllTablesConfig> allTables,
    List<ViewConfig> views,
    PlannerConfig planner,
    LimitsConfig limits,
    PostgresConfig postgres,
    SecurityConfig security,
    List<PolicyConfig> policies) {
  public Optional<NodeConfig> findNode(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
  }

  public NodeConfig getNode(String id) {
    return findNode(id).orElseThrow(() -> new IllegalArgumentException("unknown node " + id));
  }

  public Optional<SourceConfig> findSource(String name) {
    return sources.stream().filter(source -> source.name().equals(name)).findFirst();
  }

  /** Returns a copy in which {@code replacements} replace or extend {@code tables}, by name. */
  public ClusterConfig replaceTables(List<TableConfig> replacements) {
    Map<String, TableConfig> tablesByName = new LinkedHashMap<>();
    tables.forEach(table -> tablesByName.put(table.name(), table));
    replacements.forEach(table -> tablesByName.put(table.name(), table));
    return new ClusterConfig(
        nodes,
        sources,
        List.copyOf(tablesByName.values()),
        allTables,
        views,
        planner,
        limits,
        postgres,
        security,
        policies);
  }

  /** Returns every primary and replica. */
  public List<ServerConfig> listServers() {
    return sources.stream().flatMap(source -> source.servers().stream()).toList();
  }

  public Optional<ServerConfig> findServer(String name) {
    return listServers().stream().filter(server -> server.name().equals(name)).findFirst();
  }
}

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
  public ClusterConfig {
    sources = sources instanceof SourceList ? sources : new SourceList(sources);
  }

  public Optional<NodeConfig> findNode(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
  }

  public NodeConfig getNode(String id) {
    return findNode(id).orElseThrow(() -> new IllegalArgumentException("unknown node " + id));
  }

  public Optional<SourceConfig> findSource(String name) {
    return Optional.ofNullable(((SourceList) sources).sourcesByName.get(name));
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
    return ((SourceList) sources).servers;
  }

  public Optional<ServerConfig> findServer(String name) {
    return Optional.ofNullable(((SourceList) sources).serversByName.get(name));
  }

  /** Returns how many servers have the hosts and ports of {@code server}, including itself. */
  public int countServersAtEndpoint(String server) {
    return findServer(server)
        .map(found -> ((SourceList) sources).endpoints.count(found.formatEndpoint()))
        .orElse(0);
  }

  /** Returns the source of each server, in the order of {@link #listServers}. */
  public Map<String, String> mapSourcesByServer() {
    return ((SourceList) sources).sourcesByServer;
  }
}

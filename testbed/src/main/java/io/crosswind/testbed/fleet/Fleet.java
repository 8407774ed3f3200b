package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.PortAllocator;
import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.LoopbackNetwork;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.SimulatedNetwork;
import io.crosswind.testbed.wan.Site;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A running testbed. Start it, load data through {@link #getServer} and {@link #getReference}, then
 * call {@link #startCluster}. Closing it removes all its processes and files.
 */
public final class Fleet implements AutoCloseable {
  private static final double REFERENCE_CPU_SHARE = 1;

  /** Five nodes that share two busy cores need about two minutes. */
  private static final Duration CLUSTER_START_TIMEOUT = Duration.ofMinutes(6);

  private final FleetContext context;
  private final PostgresServer reference;
  private final Map<String, PostgresServer> servers = new LinkedHashMap<>();
  private final Map<String, MySqlServer> mySqlServers = new ConcurrentSkipListMap<>();
  private final Map<Site, CrosswindNode> nodesBySite = new HashMap<>();
  private volatile List<CrosswindNode> nodes = List.of();
  private boolean isLoadingFinished;

  private Fleet(FleetSpec spec, ProcessScope scope, PortAllocator ports) {
    Path logDirectory =
        Objects.requireNonNullElse(spec.logDirectory(), scope.getDirectory().resolve("logs"))
            .toAbsolutePath();
    Commands.runCommand("mkdir", "-p", logDirectory.toString());
    context = new FleetContext(spec, scope, ports, startNetwork(spec, scope), logDirectory);
    var installation =
        new PostgresInstallation(scope.getDirectory().resolve("postgres"), spec.binaryDirectory());
    Map<Path, PostgresInstallation> otherInstallations = new HashMap<>();
    reference =
        new PostgresServer(
            context,
            installation,
            FleetSpec.REFERENCE_NAME,
            spec.topology().getHomeRegion(),
            REFERENCE_CPU_SHARE,
            /* usesReplication= */ false);
    var primaries = new ArrayList<>(List.of(reference));
    for (SourceSpec source : spec.sources()) {
      PostgresInstallation own =
          source.binaryDirectory() == null
              ? installation
              : otherInstallations.computeIfAbsent(
                  source.binaryDirectory(),
                  directory ->
                      new PostgresInstallation(
                          scope.getDirectory().resolve("postgres-" + otherInstallations.size()),
                          directory));
      primaries.add(addServer(own, source, source.name(), source.region()));
      source
          .replicas()
          .forEach(replica -> addServer(own, source, replica.name(), replica.region()));
    }
    Parallel.runForEach(primaries, PostgresServer::createPrimary);
  }

  /** Starts the network, the reference and each source's primary, all empty. */
  public static Fleet start(FleetSpec spec) {
    var scope = new ProcessScope();
    var ports = new PortAllocator();
    if (spec.firstPort() != 0) {
      ports.useFixedPorts(spec.firstPort());
    }
    try {
      return new Fleet(spec, scope, ports);
    } catch (RuntimeException e) {
      scope.close();
      ports.close();
      throw e;
    }
  }

  private static Network startNetwork(FleetSpec spec, ProcessScope scope) {
    var sites = new LinkedHashSet<Site>();
    for (String region : spec.topology().regions()) {
      sites.add(Site.ofDatabases(region));
      sites.add(Site.ofClients(region));
    }
    for (Layout layout : Layout.values()) {
      sites.addAll(layout.listNodeSites(spec.topology()));
    }
    if (spec.simulatesWan()) {
      Optional<String> reason = SimulatedNetwork.findUnavailabilityReason();
      if (reason.isEmpty()) {
        return new SimulatedNetwork(
            scope, spec.topology(), List.copyOf(sites), spec.congestionControl());
      }
      System.err.println("Running WITHOUT the simulated WAN, because " + reason.get());
    }
    return new LoopbackNetwork(spec.topology(), List.copyOf(sites));
  }

  private PostgresServer addServer(
      PostgresInstallation installation, SourceSpec source, String name, String region) {
    var server =
        new PostgresServer(
            context, installation, name, region, source.cpuShare(), !source.replicas().isEmpty());
    servers.put(name, server);
    return server;
  }

  /**
   * Moves a loaded source without replicas to a server of {@code product}, with its parts of {@code
   * tables}. Must precede {@link #finishLoading}.
   *
   * @param random chooses unusual types and collations; null for the usual ones
   */
  public MySqlServer convertToMySql(
      String source,
      MySqlProduct product,
      List<TablePlacement> tables,
      @Nullable RandomGenerator random) {
    PostgresServer original;
    synchronized (this) {
      original = getServer(source);
      servers.remove(source);
    }
    var server = new MySqlServer(context, product, source, original.getSite());
    mySqlServers.put(source, server);
    server.start();
    try (Connection origin = original.openAdminConnection();
        Connection target = server.openAdminConnection()) {
      new MySqlConverter(origin, target, product, random).copyTables(source, tables);
    } catch (SQLException e) {
      throw new TestbedException("cannot copy the tables of " + source + ": " + e.getMessage(), e);
    }
    original.stop();
    return server;
  }

  /** Clones the replicas and applies the CPU shares. Later calls do nothing. */
  public synchronized void finishLoading() {
    if (isLoadingFinished) {
      return;
    }
    Parallel.runForEach(
        getSpec().sources(),
        source -> {
          for (SourceSpec.Replica replica : source.replicas()) {
            getServer(replica.name()).createReplicaOf(getServer(source.name()));
          }
        });
    var limiter = new CpuLimiter(context.scope(), getSpec().sourceCores());
    servers.values().forEach(server -> server.limitCpu(limiter));
    for (SourceSpec source : getSpec().sources()) {
      if (getSourceServer(source.name()) instanceof MySqlServer server) {
        server.limitCpu(limiter.createLimit(source.name(), source.cpuShare()));
      }
    }
    isLoadingFinished = true;
  }

  /**
   * Calls {@link #finishLoading}, replaces any running cluster with a new one on empty data
   * directories, and waits until every node is healthy.
   */
  public synchronized void startCluster(ClusterSpec cluster) {
    finishLoading();
    stopCluster();
    nodes =
        cluster.layout().listNodeSites(getSpec().topology()).stream()
            .map(site -> nodesBySite.computeIfAbsent(site, _ -> new CrosswindNode(context, site)))
            .toList();
    ConfigurationFile.writeFile(getConfigurationFile(), this, cluster, nodes);
    ClusterSecurity security =
        cluster.isSecured()
            ? ClusterSecurity.createFiles(cluster.launcher(), getConfigurationFile())
            : null;
    for (CrosswindNode node : nodes) {
      node.configure(cluster, getConfigurationFile(), security);
      node.start();
    }
    Parallel.runForEach(nodes, node -> node.waitUntilHealthy(CLUSTER_START_TIMEOUT));
  }

  /**
   * Puts the data directory of each node of {@code layout} on a disk of its own, before the cluster
   * starts. Returns the disks by node ID, or none if this user may not mount file systems.
   */
  public Map<String, NodeDisk> mountNodeDisks(Layout layout) {
    var disks = new HashMap<String, NodeDisk>();
    for (Site site : layout.listNodeSites(getSpec().topology())) {
      Path mountPoint = getDirectory().resolve(site.name());
      try {
        context.scope().mountLoopDisk(mountPoint, NodeDisk.CAPACITY_BYTE_COUNT);
      } catch (TestbedException _) {
        break;
      }
      disks.put(site.name(), new NodeDisk(mountPoint));
    }
    return disks;
  }

  /** Kills all nodes and deletes their data directories. The databases keep running. */
  public synchronized void stopCluster() {
    Parallel.runForEach(nodes, CrosswindNode::destroy);
    nodes = List.of();
  }

  /**
   * Starts another program, such as an engine to compare with, among the clients of {@code region}.
   * It ends with the fleet. {@link Network#exposePort} makes its port reachable from the host.
   */
  public ManagedProcess startProcess(
      String name, String region, List<String> command, Map<String, String> environment) {
    return context.startProcess(name, Site.ofClients(region), command, environment);
  }

  /** Returns a port for a program that {@link #startProcess} runs. */
  public int allocatePort() {
    return context.ports().allocatePorts(1);
  }

  public FleetSpec getSpec() {
    return context.spec();
  }

  public Network getNetwork() {
    return context.network();
  }

  /** Returns the temporary directory that is deleted with the fleet. */
  public Path getDirectory() {
    return context.scope().getDirectory();
  }

  public Path getLogDirectory() {
    return context.logDirectory();
  }

  public Path getConfigurationFile() {
    return getDirectory().resolve("crosswind.yaml");
  }

  /** Returns the server for all the data. It has no CPU limit and no node knows it. */
  public PostgresServer getReference() {
    return reference;
  }

  /** Returns a source's primary or a replica. */
  public PostgresServer getServer(String name) {
    PostgresServer server = servers.get(name);
    if (server == null) {
      throw new IllegalArgumentException(
          "unknown server '%s'; the servers are %s".formatted(name, servers.keySet()));
    }
    return server;
  }

  /** Returns all primaries and replicas. Replicas run only after {@link #finishLoading}. */
  public List<PostgresServer> getServers() {
    return List.copyOf(servers.values());
  }

  /** Like {@link #getServer}, for a server of any product. */
  public SourceServer getSourceServer(String name) {
    SourceServer server = mySqlServers.get(name);
    return server != null ? server : getServer(name);
  }

  /** Like {@link #getServers}, with the MySQL and MariaDB servers. */
  public List<SourceServer> listSourceServers() {
    return Stream.<SourceServer>concat(servers.values().stream(), mySqlServers.values().stream())
        .toList();
  }

  /** Returns the nodes of the current cluster. The first is in the home region. */
  public List<CrosswindNode> getNodes() {
    return nodes;
  }

  public CrosswindNode getNode(String id) {
    return nodes.stream()
        .filter(node -> node.getId().equals(id))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "unknown node '%s'; the nodes are %s"
                    .formatted(id, nodes.stream().map(CrosswindNode::getId).toList())));
  }

  @Override
  public void close() {
    reference.stopBackgroundClients();
    servers.values().forEach(PostgresServer::stopBackgroundClients);
    mySqlServers.values().forEach(MySqlServer::stopBackgroundClients);
    context.scope().close();
    context.ports().close();
  }
}

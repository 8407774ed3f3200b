package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.Site;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One PostgreSQL server of a fleet: a source's primary, a replica, or the reference. */
public final class PostgresServer implements SourceServer {
  public static final String DATABASE = "postgres";
  public static final String READER_USER = "reader";
  public static final String READER_PASSWORD = "reader";
  static final String ADMIN_USER = "postgres";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final FleetContext context;
  private final PostgresInstallation installation;
  private final String name;
  private final Site site;
  private final double cpuShare;
  private final int port;
  private final int hostPort;
  private final Path dataDirectory;
  private final Map<String, String> settings = new LinkedHashMap<>();
  private final List<BackgroundClient> slowdownClients = new ArrayList<>();
  private final List<BackgroundClient> writers = new ArrayList<>();
  private @Nullable ManagedProcess postmaster;
  private @Nullable CpuLimit cpuLimit;
  private @Nullable DiskLimit diskLimit;
  private @Nullable DiskSpec diskSpec;

  PostgresServer(
      FleetContext context,
      PostgresInstallation installation,
      String name,
      String region,
      double cpuShare,
      boolean usesReplication) {
    this.context = context;
    this.installation = installation;
    this.name = name;
    this.cpuShare = cpuShare;
    site = Site.ofDatabases(region);
    port = context.ports().allocatePorts(1);
    hostPort = context.network().exposePort(site, site, port);
    dataDirectory = installation.getRootDirectory().resolve(name);
    settings.put("port", String.valueOf(port));
    settings.put("listen_addresses", getAddress());
    settings.put("unix_socket_directories", installation.getRootDirectory().toString());
    settings.put("cluster_name", name);
    settings.put("timezone", "UTC");
    settings.put("max_connections", "200");
    settings.put("max_parallel_workers_per_gather", cpuShare > 1 ? "2" : "0");
    // Unlike POSIX shared memory, these files are deleted with the data directory.
    settings.put("dynamic_shared_memory_type", "mmap");
    settings.put("fsync", "off");
    settings.put("max_wal_size", "256MB");
    settings.put("log_checkpoints", "off");
    settings.putAll(
        usesReplication
            ? Map.of("wal_keep_size", "256MB")
            : Map.of("wal_level", "minimal", "max_wal_senders", "0"));
    settings.putAll(context.spec().postgresSettings());
  }

  void createPrimary() {
    installation.copyTemplate(dataDirectory);
    start();
  }

  /** Copies {@code primary} over its Unix socket, then streams from it across the network. */
  void createReplicaOf(PostgresServer primary) {
    installation.runProgram(
        "pg_basebackup",
        "--pgdata=" + dataDirectory,
        "--host=" + installation.getRootDirectory(),
        "--port=" + primary.port,
        "--username=" + ADMIN_USER,
        "--checkpoint=fast",
        "--no-manifest",
        "--no-sync",
        "--write-recovery-conf");
    settings.put("primary_conninfo", primary.formatAdminUrl(primary.getAddress(), primary.port));
    start();
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Site getSite() {
    return site;
  }

  /** Returns the address inside the fleet's network, for nodes and other engines. */
  public String getAddress() {
    return context.network().getAddress(site);
  }

  /** Returns the port inside the fleet's network. */
  public int getPort() {
    return port;
  }

  @Override
  public String getReaderUrl() {
    return ConfigurationFile.formatUrl(getAddress(), port);
  }

  /** Returns a superuser URL for psql on the host. Its traffic crosses no link. */
  public String getAdminUrl() {
    return formatAdminUrl("127.0.0.1", hostPort);
  }

  private String formatAdminUrl(String host, int urlPort) {
    return "postgresql://%s:%s@%s:%d/%s"
        .formatted(ADMIN_USER, installation.getAdminPassword(), host, urlPort, DATABASE);
  }

  /** Opens a superuser connection whose traffic crosses no link. */
  @Override
  public Connection openAdminConnection() throws SQLException {
    return openAdminConnection(DATABASE);
  }

  public Connection openAdminConnection(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/%s?sslmode=disable".formatted(hostPort, database),
        ADMIN_USER,
        installation.getAdminPassword());
  }

  /** Executes one or more statements as the superuser. */
  @Override
  public void executeSql(String sql) {
    try (Connection connection = openAdminConnection();
        var statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new TestbedException("statement failed on " + name, e);
    }
  }

  /** Returns the single value of a query that the superuser runs. */
  public long queryLong(String sql) {
    try (Connection connection = openAdminConnection();
        var statement = connection.createStatement();
        var row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    } catch (SQLException e) {
      throw new TestbedException("query failed on " + name, e);
    }
  }

  /** Starts the server unless it runs, and waits until it accepts connections. */
  @Override
  public synchronized void start() {
    if (postmaster != null && postmaster.process().isAlive()) {
      return;
    }
    var command =
        new ArrayList<>(installation.buildCommand("postgres", "-D", dataDirectory.toString()));
    settings.forEach((key, value) -> command.add("--" + key + "=" + value));
    postmaster = context.startProcess(name, site, command, Map.of());
    postmaster.waitUntilReady(this::acceptsConnections, START_TIMEOUT);
    if (cpuLimit != null) {
      cpuLimit.applyTo(postmaster.process().toHandle());
    }
    if (diskLimit != null) {
      diskLimit.applyTo(postmaster.process().toHandle());
    }
  }

  /** Stops or continues the postmaster and all its backends, whose connections stay open. */
  @Override
  public synchronized void setPaused(boolean isPaused) {
    ProcessHandle root = getPostmaster().process().toHandle();
    Commands.signalProcesses(isPaused ? "STOP" : "CONT", Stream.of(root));
    Commands.signalProcesses(isPaused ? "STOP" : "CONT", root.descendants());
  }

  /** Performs a fast shutdown. */
  public synchronized void stop() {
    getPostmaster().stopWithSignal("INT");
  }

  /** Performs an immediate shutdown, so that the next start runs crash recovery. */
  @Override
  public synchronized void crash() {
    getPostmaster().stopWithSignal("QUIT");
  }

  /** Returns the CPU time of the server and all its past and present backends since its start. */
  @Override
  public synchronized double readCpuSeconds() {
    return ProcessTimes.readTreeCpuSeconds(getPostmaster().process().toHandle());
  }

  /**
   * Runs enough background queries that another query takes {@code factor} times as long. Factor 1
   * stops them. It depends on the CPU share, which {@link Fleet#finishLoading} applies. With a disk
   * limit, the queries are I/O-bound and the factor is approximate.
   */
  @Override
  public synchronized void setSlowdown(double factor) {
    checkArgument(factor >= 1 && factor <= 50, "slowdown must be 1 to 50, got %s", factor);
    slowdownClients.forEach(BackgroundClient::close);
    slowdownClients.clear();
    String sql = diskLimit != null ? diskLimit.getLoadSql() : BackgroundClient.CPU_BOUND_SQL;
    double busyClientCount =
        factor == 1 ? 0 : factor * (diskLimit != null ? 1 : Math.max(1, cpuShare)) - 1;
    for (double remaining = busyClientCount; remaining > 0; remaining--) {
      slowdownClients.add(BackgroundClient.startBusyClient(this, sql, Math.min(1, remaining)));
    }
  }

  /** Runs {@code action} at a fixed rate until the writer or the fleet is closed. */
  @Override
  public synchronized BackgroundClient startWriter(
      double actionsPerSecond, BackgroundClient.Action action) {
    var writer = BackgroundClient.startAtRate(this, actionsPerSecond, action);
    writers.add(writer);
    return writer;
  }

  /** Makes the tables that are loaded by now come from a disk of limited speed. Needs root. */
  public synchronized void limitDisk(DiskSpec spec) {
    if (spec.memoryPercent() > 0) {
      long byteCount =
          queryLong("SELECT pg_database_size(current_database())") * spec.memoryPercent() / 100;
      settings.put("shared_buffers", byteCount / 1024 + "kB");
      settings.put("effective_cache_size", byteCount / 1024 + "kB");
      stop();
      start();
    }
    diskSpec = spec;
    diskLimit = new DiskLimit(context, name, dataDirectory, spec);
    diskLimit.applyTo(getPostmaster().process().toHandle());
  }

  public synchronized Optional<DiskSpec> findDiskSpec() {
    return Optional.ofNullable(diskSpec);
  }

  synchronized void limitCpu(CpuLimiter limiter) {
    cpuLimit = limiter.createLimit(name, cpuShare);
    cpuLimit.applyTo(getPostmaster().process().toHandle());
  }

  synchronized void stopBackgroundClients() {
    slowdownClients.forEach(BackgroundClient::close);
    writers.forEach(BackgroundClient::close);
  }

  private ManagedProcess getPostmaster() {
    if (postmaster == null) {
      throw new IllegalStateException(name + " has never been started");
    }
    return postmaster;
  }

  private boolean acceptsConnections() {
    try (var _ = openAdminConnection()) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}

package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.wan.Site;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** One {@code bin/crosswind server} process. Its ports stay the same across restarts. */
public final class CrosswindNode {
  private static final int MAX_SMALL_MACHINE_CORE_COUNT = 4;
  private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(2);
  private static final int HEALTH_REQUEST_TIMEOUT_MILLIS = 5000;
  private static final int CLUSTER_PORT_COUNT = 4;

  private final FleetContext context;
  private final Site site;
  private final int sqlPort;
  private final int hostSqlPort;
  private final int hostHttpPort;
  private List<String> command = List.of();
  private Map<String, String> environment = Map.of();
  private volatile @Nullable ClusterSecurity security;
  private volatile @Nullable ManagedProcess process;

  CrosswindNode(FleetContext context, Site site) {
    this.context = context;
    this.site = site;
    sqlPort = context.ports().allocatePorts(2 + CLUSTER_PORT_COUNT);
    hostSqlPort = context.network().exposePort(context.getClientSite(), site, sqlPort);
    hostHttpPort = context.network().exposePort(context.getClientSite(), site, sqlPort + 1);
  }

  /** Returns this node's entry under {@code nodes} in the configuration file. */
  Map<String, Object> buildConfigurationEntry() {
    var entry = new LinkedHashMap<String, Object>();
    entry.put("id", getId());
    entry.put("region", site.region());
    entry.put("host", context.network().getAddress(site));
    entry.put("sql_port", sqlPort);
    entry.put("http_port", sqlPort + 1);
    entry.put("cluster_port", sqlPort + 2);
    return entry;
  }

  synchronized void configure(
      ClusterSpec spec, Path configurationFile, @Nullable ClusterSecurity newSecurity) {
    security = newSecurity;
    var arguments = new ArrayList<String>();
    if (!context.spec().nodeCores().isEmpty()) {
      arguments.addAll(List.of("taskset", "-c", CoreList.format(context.spec().nodeCores())));
    }
    arguments.addAll(List.of(spec.launcher().toAbsolutePath().toString(), "server"));
    arguments.addAll(List.of("--config", configurationFile.toString(), "--node", getId()));
    arguments.addAll(List.of("--data-dir", getDataDirectory().toString()));
    command = arguments;
    environment = new HashMap<>(spec.environment());
    if (Runtime.getRuntime().availableProcessors() <= MAX_SMALL_MACHINE_CORE_COUNT
        && System.getenv("JAVA_OPTS") == null) {
      // Several nodes share the cores, and the optimizing compiler would double their start-up
      // time.
      environment.putIfAbsent("JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
    }
    environment.put(ConfigurationFile.PASSWORD_VARIABLE, PostgresServer.READER_PASSWORD);
  }

  public String getId() {
    return site.name();
  }

  public Site getSite() {
    return site;
  }

  public Path getDataDirectory() {
    return context.scope().getDirectory().resolve(getId());
  }

  public Path getLogFile() {
    return context.getLogFile(getId());
  }

  /** Returns the URL for psql on the host. */
  public String getSqlUrl() {
    return "postgresql://analyst@127.0.0.1:" + hostSqlPort + "/crosswind";
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:"
        + hostSqlPort
        + "/crosswind?user=analyst&"
        + (security == null ? "sslmode=disable" : security.formatJdbcOptions());
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  /** Returns the HTTP root on the host's 127.0.0.1. Connections come from the home region. */
  public URI getHttpUri() {
    return URI.create((security == null ? "http" : "https") + "://127.0.0.1:" + hostHttpPort + "/");
  }

  public long getProcessId() {
    return getProcess().process().pid();
  }

  /** Returns the CPU time of the node and its private PostgreSQL since its last start. */
  public double readCpuSeconds() {
    return ProcessTimes.readTreeCpuSeconds(getProcess().process().toHandle());
  }

  public boolean isRunning() {
    return process != null && getProcess().process().isAlive();
  }

  /** Starts the process unless it runs. Does not wait for it to become healthy. */
  public void start() {
    start(Map.of());
  }

  /** Starts the process with additional environment variables, for this start only. */
  public synchronized void start(Map<String, String> extraEnvironment) {
    if (!isRunning()) {
      var variables = new HashMap<>(environment);
      variables.putAll(extraEnvironment);
      process = context.startProcess(getId(), site, command, variables);
    }
  }

  public void waitUntilHealthy() {
    waitUntilHealthy(HEALTH_TIMEOUT);
  }

  void waitUntilHealthy(Duration timeout) {
    getProcess().waitUntilReady(this::isHealthy, timeout);
  }

  public boolean isHealthy() {
    try {
      var connection =
          (HttpURLConnection)
              getHttpUri().resolve("/v1/health").toURL().openConnection(Proxy.NO_PROXY);
      if (security != null) {
        ((HttpsURLConnection) connection).setSSLSocketFactory(security.createSocketFactory());
      }
      connection.setConnectTimeout(HEALTH_REQUEST_TIMEOUT_MILLIS);
      connection.setReadTimeout(HEALTH_REQUEST_TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException _) {
      return false;
    }
  }

  /** Sends SIGTERM and waits for the node to drain and exit. */
  public void stop() {
    getProcess().stopWithSignal("TERM");
  }

  /** Sends SIGKILL, which orphans the node's private PostgreSQL. */
  public void kill() {
    getProcess().stopWithSignal("KILL");
  }

  public void pause() {
    Commands.sendSignal("STOP", getProcessId());
  }

  public void resume() {
    Commands.sendSignal("CONT", getProcessId());
  }

  /** Sets the soft file size limit of the node's JVM to 0, or lifts it. */
  public void setFileWritesAllowed(boolean isAllowed) {
    Commands.runCommand(
        "prlimit", "--pid=" + getProcessId(), isAllowed ? "--fsize=unlimited:" : "--fsize=0:");
  }

  /** Kills the node and its private PostgreSQL, as the failure of its machine would. */
  public synchronized void killWithDescendants() {
    if (process != null) {
      List<ProcessHandle> descendants = getProcess().process().descendants().toList();
      kill();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Kills the node with its descendants and empties its data directory. */
  public synchronized void destroy() {
    killWithDescendants();
    // The directory may be a mount point, and a killed process may still be deleting its files.
    Commands.runCommand(
        "bash", "-c", "shopt -s dotglob; rm -rf \"$0\"/*", getDataDirectory().toString());
  }

  private ManagedProcess getProcess() {
    ManagedProcess current = process;
    if (current == null) {
      throw new IllegalStateException("node " + getId() + " has never been started");
    }
    return current;
  }
}

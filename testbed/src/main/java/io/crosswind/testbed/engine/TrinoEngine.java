package io.crosswind.testbed.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.CoreList;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.wan.Site;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One Trino server in the home region, with a catalog per source and a UNION ALL view per table. It
 * uses table statistics, cached metadata, large dynamic filters and a {@link PgBouncer}.
 */
final class TrinoEngine implements Engine {
  private static final int MAX_CONNECTION_COUNT = 1_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** The PostgreSQL connector needs the geospatial type; the memory connector holds the views. */
  private static final List<String> PLUGINS = List.of("postgresql", "geospatial", "memory");

  private final ManagedProcess server;
  private final PgBouncer pool;
  private final int hostPort;

  private TrinoEngine(ManagedProcess server, PgBouncer pool, int hostPort) {
    this.server = server;
    this.pool = pool;
    this.hostPort = hostPort;
  }

  /** Starts the unpacked {@code trino-server} distribution in {@code home}. */
  static Engine start(Deployment deployment, Path home, Map<String, String> catalogProperties)
      throws IOException, SQLException {
    Fleet fleet = deployment.fleet();
    Path directory = Files.createTempDirectory(fleet.getDirectory(), "trino");
    PgBouncer pool = PgBouncer.start(deployment, directory);
    int port = fleet.allocatePort();
    Path pluginDirectory = Files.createDirectory(directory.resolve("plugin"));
    for (String plugin : PLUGINS) {
      Files.createSymbolicLink(
          pluginDirectory.resolve(plugin), home.resolve("plugin", plugin).toRealPath());
    }
    Path catalogDirectory = Files.createDirectory(directory.resolve("catalog"));
    Files.writeString(catalogDirectory.resolve("memory.properties"), "connector.name=memory\n");
    for (Workload.Source source : deployment.workload().sources()) {
      Files.writeString(
          catalogDirectory.resolve(source.name() + ".properties"),
          formatCatalogProperties(pool.port(), source.name())
              + Joiner.on('\n').withKeyValueSeparator('=').join(catalogProperties));
    }
    Path configurationFile =
        Files.writeString(
            directory.resolve("config.properties"), formatServerProperties(directory, port));

    String homeRegion = fleet.getSpec().topology().getHomeRegion();
    Site site = Site.ofClients(homeRegion);
    ManagedProcess server =
        fleet.startProcess(
            "trino", homeRegion, buildCommand(fleet, home, configurationFile), Map.of());
    var engine = new TrinoEngine(server, pool, fleet.getNetwork().exposePort(site, site, port));
    server.waitUntilReady(engine::acceptsQueries, START_TIMEOUT);
    try (Connection connection = engine.openConnection();
        Statement statement = connection.createStatement()) {
      for (Table table : deployment.workload().tables()) {
        statement.execute(formatCreateView(table));
      }
    }
    return engine;
  }

  private static String formatServerProperties(Path directory, int port) {
    return """
    node.environment=benchmark
    node.internal-address=127.0.0.1
    plugin.dir=%1$s/plugin
    catalog.config-dir=%1$s/catalog
    coordinator=true
    node-scheduler.include-coordinator=true
    http-server.http.port=%2$d
    http-server.log.enabled=false
    discovery.uri=http://127.0.0.1:%2$d
    query.max-concurrent-queries=32
    scheduler.http-client.max-requests-queued-per-destination=100000
    exchange.http-client.max-requests-queued-per-destination=100000
    enable-large-dynamic-filters=true
    """
        .formatted(directory, port);
  }

  /**
   * assumeMinServerVersion saves one round trip per connection: no separate SET application_name.
   */
  private static String formatCatalogProperties(int poolPort, String sourceName) {
    return """
    connector.name=postgresql
    connection-url=jdbc:postgresql://127.0.0.1:%d/%s?sslmode=disable&preferQueryMode=simple&assumeMinServerVersion=15
    connection-user=reader
    domain-compaction-threshold=50000
    metadata.cache-ttl=24h
    metadata.cache-missing=true
    """
        .formatted(poolPort, sourceName);
  }

  private static List<String> buildCommand(Fleet fleet, Path home, Path configurationFile) {
    var command = new ArrayList<String>();
    if (!fleet.getSpec().nodeCores().isEmpty()) {
      command.addAll(List.of("taskset", "-c", CoreList.format(fleet.getSpec().nodeCores())));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx16g",
            "-XX:G1HeapRegionSize=32M",
            "-XX:ReservedCodeCacheSize=512M",
            "-XX:PerMethodRecompilationCutoff=10000",
            "-XX:PerBytecodeRecompilationCutoff=10000",
            "-XX:+EnableDynamicAgentLoading",
            "-Djdk.attach.allowAttachSelf=true",
            "-Djdk.nio.maxCachedBufferSize=2000000",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dconfig=" + configurationFile,
            "-cp",
            home.toAbsolutePath().resolve("lib") + "/*",
            "io.trino.server.TrinoServer"));
    return command;
  }

  /** The predicate on each partition's values lets Trino prune the branches of the union. */
  private static String formatCreateView(Table table) {
    return table.partitions().stream()
        .map(partition ->
            "SELECT * FROM %s.public.%s".formatted(partition.sourceName(), table.getName())
                + (partition.values().isEmpty()
                    ? ""
                    : " WHERE %s IN ('%s')"
                        .formatted(
                            table.partitionColumn(), String.join("', '", partition.values()))))
        .collect(joining(" UNION ALL ", "CREATE VIEW %s AS ".formatted(table.getName()), ""));
  }

  private boolean acceptsQueries() {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      return statement.executeQuery("SELECT count(*) FROM system.runtime.nodes").next();
    } catch (SQLException _) {
      return false;
    }
  }

  @Override
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:trino://127.0.0.1:%d/memory/default?user=analyst".formatted(hostPort));
  }

  @Override
  public int getMaxConnectionCount() {
    return MAX_CONNECTION_COUNT;
  }

  @Override
  public AnswerComparator getComparator() {
    return AnswerComparator.IGNORING_FORMAT;
  }

  @Override
  public double readCpuSeconds() {
    return server.process().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  @Override
  public void close() {
    server.stopWithSignal("KILL");
    pool.processes().forEach(process -> process.stopWithSignal("KILL"));
  }
}

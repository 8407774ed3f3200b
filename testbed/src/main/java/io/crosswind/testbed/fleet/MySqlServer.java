package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A MySQL or MariaDB source of a fleet, whose reader has only {@code SELECT}. */
public final class MySqlServer implements SourceServer {
  public static final String DATABASE = "freight";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** Uses about 50 ms of CPU time and no memory or I/O. */
  private static final String CPU_BOUND_SQL = "SELECT BENCHMARK(150000, MD5(RAND()))";

  private final FleetContext context;
  private final MySqlProduct product;
  private final String name;
  private final Site site;
  private final int port;
  private final int hostPort;
  private final Path directory;
  private final String adminPassword = UUID.randomUUID().toString();
  private final List<BackgroundClient> slowdownClients = new ArrayList<>();
  private final List<BackgroundClient> writers = new ArrayList<>();
  private @Nullable ManagedProcess process;
  private @Nullable CpuLimit cpuLimit;

  static {
    // The driver would print every failed attempt to connect.
    System.setProperty("mariadb.logging.disable", "true");
  }

  /** Creates the data directory. */
  MySqlServer(FleetContext context, MySqlProduct product, String name, Site site) {
    this.context = context;
    this.product = product;
    this.name = name;
    this.site = site;
    port = context.ports().allocatePorts(1);
    hostPort = context.network().exposePort(site, site, port);
    directory = context.scope().getDirectory().resolve("mysql-" + name);
    Commands.runCommand("mkdir", "-m", "700", directory.toString());
    List<String> command =
        buildCommand(
            product == MySqlProduct.MYSQL
                ? product.getServerProgram().toString()
                : "mariadb-install-db");
    command.add(product == MySqlProduct.MYSQL ? "--initialize-insecure" : "--skip-test-db");
    Commands.runCommand(command, "");
    try {
      Files.writeString(
          directory.resolve("init.sql"),
          """
          CREATE DATABASE IF NOT EXISTS %1$s;
          CREATE USER IF NOT EXISTS admin IDENTIFIED BY '%2$s';
          GRANT ALL ON *.* TO admin WITH GRANT OPTION;
          CREATE USER IF NOT EXISTS %3$s IDENTIFIED BY '%4$s';
          GRANT SELECT ON %1$s.* TO %3$s;
          """
              .formatted(
                  DATABASE,
                  adminPassword,
                  PostgresServer.READER_USER,
                  PostgresServer.READER_PASSWORD));
    } catch (IOException e) {
      throw new TestbedException("cannot write init.sql", e);
    }
  }

  public MySqlProduct getProduct() {
    return product;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Site getSite() {
    return site;
  }

  @Override
  public String getReaderUrl() {
    return "mysql://%s@%s:%d/%s?sslmode=disable"
        .formatted(PostgresServer.READER_USER, context.network().getAddress(site), port, DATABASE);
  }

  /** Returns the directory in which MySQL generates its certificates. */
  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** The session's own settings are the defaults, whatever a test has made the global ones. */
  @Override
  public Connection openAdminConnection() throws SQLException {
    return DriverManager.getConnection(
        ("jdbc:mariadb://127.0.0.1:%d/%s?allowMultiQueries=true&allowPublicKeyRetrieval=true&allowLocalInfile=false"
                + "&sessionVariables=time_zone='+00:00',sql_mode='STRICT_ALL_TABLES',sql_select_limit=1000000000,lock_wait_timeout=20")
            .formatted(hostPort, DATABASE),
        "admin",
        adminPassword);
  }

  @Override
  public void executeSql(String sql) {
    try (Connection connection = openAdminConnection();
        var statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new TestbedException("statement failed on %s: %s".formatted(name, e.getMessage()), e);
    }
  }

  /** Returns the single value of a query that the administrator runs. */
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

  /** Ends every connection of the reader. */
  public void killReaderConnections() {
    try (Connection connection = openAdminConnection();
        var listing = connection.createStatement();
        var killer = connection.createStatement();
        var rows =
            listing.executeQuery(
                "SELECT id FROM information_schema.processlist WHERE user = '%s'"
                    .formatted(PostgresServer.READER_USER))) {
      while (rows.next()) {
        try {
          killer.execute("KILL " + rows.getLong(1));
        } catch (SQLException _) {
          // The connection has ended by itself.
        }
      }
    } catch (SQLException e) {
      throw new TestbedException("cannot list the connections of " + name, e);
    }
  }

  @Override
  public synchronized void start() {
    if (process != null && process.process().isAlive()) {
      return;
    }
    List<String> command = buildCommand(product.getServerProgram().toString());
    command.addAll(
        List.of(
            "--port=" + port,
            "--bind-address=" + context.network().getAddress(site),
            "--socket=" + directory.resolve("socket"),
            "--init-file=" + directory.resolve("init.sql"),
            "--skip-name-resolve",
            "--max-connections=200",
            "--innodb-buffer-pool-size=256M",
            "--loose-mysqlx=OFF"));
    process = context.startProcess(name + "-mysql", site, command, Map.of());
    process.waitUntilReady(this::acceptsConnections, START_TIMEOUT);
    if (cpuLimit != null) {
      cpuLimit.applyTo(process.process().toHandle());
    }
  }

  @Override
  public synchronized void crash() {
    requireNonNull(process).stopWithSignal("KILL");
  }

  @Override
  public synchronized void setPaused(boolean isPaused) {
    Commands.signalProcesses(
        isPaused ? "STOP" : "CONT", Stream.of(requireNonNull(process).process().toHandle()));
  }

  @Override
  public synchronized double readCpuSeconds() {
    return ProcessTimes.readTreeCpuSeconds(requireNonNull(process).process().toHandle());
  }

  @Override
  public synchronized void setSlowdown(double factor) {
    checkArgument(factor >= 1 && factor <= 50, "slowdown must be 1 to 50, got %s", factor);
    slowdownClients.forEach(BackgroundClient::close);
    slowdownClients.clear();
    int coreCount = cpuLimit == null ? 1 : cpuLimit.cores().size();
    for (double remaining = factor == 1 ? 0 : factor * coreCount - 1; remaining > 0; remaining--) {
      slowdownClients.add(
          BackgroundClient.startBusyClient(this, CPU_BOUND_SQL, Math.min(1, remaining)));
    }
  }

  @Override
  public synchronized BackgroundClient startWriter(
      double actionsPerSecond, BackgroundClient.Action action) {
    writers.add(BackgroundClient.startAtRate(this, actionsPerSecond, action));
    return writers.getLast();
  }

  synchronized void limitCpu(CpuLimit limit) {
    cpuLimit = limit;
    limit.applyTo(requireNonNull(process).process().toHandle());
  }

  synchronized void stopBackgroundClients() {
    slowdownClients.forEach(BackgroundClient::close);
    writers.forEach(BackgroundClient::close);
  }

  /** Commits reach the kernel, so they survive a crash of the server but not of the machine. */
  private List<String> buildCommand(String program) {
    return new ArrayList<>(
        List.of(
            program,
            "--no-defaults",
            "--user=" + System.getProperty("user.name"),
            "--datadir=" + getDataDirectory(),
            "--tmpdir=" + directory,
            "--skip-log-bin",
            "--performance-schema=OFF",
            "--innodb-flush-log-at-trx-commit=2",
            "--innodb-doublewrite=OFF",
            "--innodb-use-native-aio=OFF"));
  }

  private boolean acceptsConnections() {
    try (var _ = openAdminConnection()) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}

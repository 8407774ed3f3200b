package io.crosswind.server.node;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.cluster.Cluster;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Nodes in this JVM, in front of one PostgreSQL server with the sources {@code crm} and {@code
 * sales}. The tests of the client interfaces share two clusters, which stop with the JVM.
 */
public final class TestCluster implements AutoCloseable {
  /** Needs SASLprep, UTF-8 and care with the separator of HTTP Basic authentication. */
  public static final String PASSWORD = "pä:ss\u00A0word";

  /** A configuration section under which each of many equal queries does all of its work. */
  static final String NO_SHARING_SECTION =
      "planner: {herd_remedies: [live_backlog, random_ties, drain_rate, late_binding, shared_snapshots]}\n";

  private static final Duration SHORT_DRAIN_TIMEOUT = Duration.ofSeconds(3);
  private static final String CUSTOMERS =
      """
      CREATE TYPE tier AS ENUM ('gold', 'silver');
      CREATE TABLE customers (id integer PRIMARY KEY, name text NOT NULL, tier tier, joined_on date);
      INSERT INTO customers SELECT id, 'customer ' || id, CASE WHEN id % 3 = 0 THEN 'gold'::tier END,
        DATE '2024-01-01' + id FROM generate_series(1, 20) id;
      CREATE TABLE salaries (employee text PRIMARY KEY, amount numeric);
      INSERT INTO salaries VALUES ('a', 1);
      """;
  private static final String ORDERS =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, customer_id integer, amount numeric(10, 2), ordered_at timestamptz);
      INSERT INTO orders SELECT id, id % 20 + 1, id / 4.0, TIMESTAMPTZ '2024-03-01 00:00+00' + id * INTERVAL '1 hour'
        FROM generate_series(1, 40000) id;
      CREATE VIEW slow_rows AS SELECT 1 AS id FROM pg_sleep(600);
      ANALYZE;
      """;
  private static final Supplier<TestCluster> OPEN = Suppliers.memoize(() -> startCluster(1, false));
  private static final Supplier<TestCluster> SECURED =
      Suppliers.memoize(() -> startCluster(2, true));

  private final Path directory;
  private final TestPostgres source;
  private final ClusterConfig config;
  private final Map<Integer, Node> runningNodes = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::stopCluster);

  private TestCluster(
      int nodeCount, boolean isSecured, String nodeKeys, UnaryOperator<String> configChange)
      throws IOException {
    directory = Files.createTempDirectory("crosswind-clients");
    directory.toFile().setExecutable(true, false);
    source = new TestPostgres(directory.resolve("source"));
    source.executeScript("postgres", "CREATE DATABASE crm");
    source.executeScript("postgres", "CREATE DATABASE sales");
    source.executeScript("crm", CUSTOMERS);
    source.executeScript("sales", ORDERS);
    source.executeScript("postgres", CUSTOMERS + ORDERS);
    String security =
        isSecured ? "security: {certificate_dir: certificates, users_file: users.yaml}\n" : "";
    config =
        TestConfigs.createConfig(
            directory,
            nodeCount,
            nodeKeys,
            configChange.apply(security + formatSections(source.getPort())));
    if (isSecured) {
      runCommand("", "create-certificates");
      runCommand(PASSWORD, "add-user", "root", "--admin");
      runCommand(
          PASSWORD, "add-user", "analyst", "--grant", "customers,sales.*", "--grant", "orders");
    }

    for (int index = 0; index < nodeCount; index++) {
      startNode(index);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    for (int index = 0; index < nodeCount; index++) {
      waitUntilReady(index);
    }
  }

  /** Returns one node without passwords or TLS. */
  public static TestCluster getOpen() {
    return OPEN.get();
  }

  /** Returns two nodes with TLS, the administrator {@code root} and the user {@code analyst}. */
  public static TestCluster getSecured() {
    return SECURED.get();
  }

  /** Starts nodes for one test, which may stop them. Node 1 is the gateway of {@code sales}. */
  static TestCluster startUnshared(int nodeCount) {
    return startCluster(nodeCount, false);
  }

  /** Like {@link #startUnshared}, with a budget that has no room for standby gateways. */
  static TestCluster startWithoutStandbys(int nodeCount) throws IOException {
    return new TestCluster(
        nodeCount,
        false,
        "",
        config -> config.replace("/sales'}", "/sales', max_connections: 15}"));
  }

  /** Starts one node for one test, with the sections of its configuration changed. */
  public static TestCluster startWithConfig(UnaryOperator<String> configChange) throws IOException {
    return new TestCluster(1, false, "", configChange);
  }

  /** Like {@link #startWithConfig}, with TLS and the users of {@link #getSecured}. */
  public static TestCluster startSecuredWithConfig(UnaryOperator<String> configChange)
      throws IOException {
    return startSecuredWithConfig(1, configChange);
  }

  public static TestCluster startSecuredWithConfig(
      int nodeCount, UnaryOperator<String> configChange) throws IOException {
    return new TestCluster(nodeCount, true, "", configChange);
  }

  /** Starts one node for one test, with the given {@code memory_mb}. */
  static TestCluster startWithMemory(int memoryMb) throws IOException {
    return startWithMemory(1, memoryMb);
  }

  static TestCluster startWithMemory(int nodeCount, int memoryMb) throws IOException {
    return new TestCluster(nodeCount, false, ", memory_mb: " + memoryMb, UnaryOperator.identity());
  }

  void startNode(int nodeIndex) throws IOException {
    Path dataDirectory = Files.createDirectories(getDataDirectory(nodeIndex));
    runningNodes.put(nodeIndex, Node.start(config, getNode(nodeIndex).id(), dataDirectory));
  }

  /** Gives one running node the cluster's first configuration file with {@code change} applied. */
  public void updateConfig(int nodeIndex, UnaryOperator<String> change) throws IOException {
    runningNodes.get(nodeIndex).updateConfig(loadChangedConfig(change));
  }

  /** Like {@link #updateConfig}, with a restart. */
  void restartNode(int nodeIndex, UnaryOperator<String> change) throws IOException {
    stopNode(nodeIndex);
    startNode(nodeIndex, change);
  }

  void startNode(int nodeIndex, UnaryOperator<String> change) throws IOException {
    Path dataDirectory = Files.createDirectories(getDataDirectory(nodeIndex));
    runningNodes.put(
        nodeIndex, Node.start(loadChangedConfig(change), getNode(nodeIndex).id(), dataDirectory));
  }

  void restartNodeWithFreeSpace(int nodeIndex, Node.FreeSpaceReader freeSpace) throws IOException {
    stopNode(nodeIndex);
    startNodeWithFreeSpace(nodeIndex, freeSpace);
  }

  void startNodeWithFreeSpace(int nodeIndex, Node.FreeSpaceReader freeSpace) throws IOException {
    runningNodes.put(
        nodeIndex,
        new Node(
            config, getNode(nodeIndex).id(), getDataDirectory(nodeIndex), freeSpace, () -> {}));
  }

  private ClusterConfig loadChangedConfig(UnaryOperator<String> change) throws IOException {
    return ConfigLoader.loadConfig(
        Files.writeString(
            directory.resolve("changed.yaml"),
            change.apply(Files.readString(directory.resolve("crosswind.yaml")))));
  }

  public void waitUntilReady(int nodeIndex) {
    TestPostgres.waitUntil(() -> canQuerySources(nodeIndex));
  }

  /** Waits until each source's gateway is the node of its region. */
  void waitForGateways() {
    runningNodes
        .keySet()
        .forEach(nodeIndex ->
            TestPostgres.waitUntil(() ->
                runQuery(nodeIndex, "SELECT gateway FROM crosswind.sources ORDER BY name")
                    .equals("n0; n1")));
  }

  /** Returns the rows, separated by semicolons, or the SQLSTATE and message of the error. */
  String runQuery(int nodeIndex, String sql) {
    try (Connection connection = connect(nodeIndex, "root")) {
      return String.join("; ", queryRows(connection, sql));
    } catch (SQLException failure) {
      return failure.getSQLState() + " " + failure.getMessage();
    }
  }

  SpoolFactory getSpoolFactory(int nodeIndex) {
    return runningNodes.get(nodeIndex).getSpoolFactory();
  }

  Cluster getCluster(int nodeIndex) {
    return runningNodes.get(nodeIndex).getCluster();
  }

  Object getHistoryStoreLock(int nodeIndex) {
    return runningNodes.get(nodeIndex).getHistory().getStoreLock();
  }

  public Path getDataDirectory(int nodeIndex) {
    return directory.resolve(getNode(nodeIndex).id());
  }

  void stopNode(int nodeIndex) {
    runningNodes.remove(nodeIndex).close();
  }

  /** Closes the node's connections to other nodes, to which it then appears to have crashed. */
  void disconnectNode(int nodeIndex) {
    runningNodes.get(nodeIndex).getExchange().close();
  }

  /** Like {@link #stopNode}, for a node whose queries are blocked and would outlast any drain. */
  void stopBusyNode(int nodeIndex) {
    runningNodes.remove(nodeIndex).close(SHORT_DRAIN_TIMEOUT);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopCluster();
  }

  /** Returns the source server, whose database {@code postgres} holds all tables as a reference. */
  public TestPostgres getSource() {
    return source;
  }

  public Path getDirectory() {
    return directory;
  }

  public NodeConfig getNode(int nodeIndex) {
    return config.nodes().get(nodeIndex);
  }

  public Path getAuthorityFile() {
    return directory.resolve("certificates/ca.crt");
  }

  public boolean isSecured() {
    return config.security().usersFile() != null;
  }

  /** {@code options} are pgjdbc's, each as {@code name=value}. */
  public Connection connect(int nodeIndex, String user, String... options) throws SQLException {
    var properties = new Properties();
    properties.putAll(Map.of("user", user, "password", PASSWORD));
    if (isSecured()) {
      properties.putAll(
          Map.of("sslmode", "verify-full", "sslrootcert", getAuthorityFile().toString()));
    }
    for (String option : options) {
      String[] nameAndValue = option.split("=", 2);
      properties.put(nameAndValue[0], nameAndValue[1]);
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/crosswind".formatted(getNode(nodeIndex).sqlPort()),
        properties);
  }

  /** Returns the number of statements that are reading {@code sales.slow_rows} at the source. */
  public long countSlowStatements() {
    return source.queryLong("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
  }

  /** Runs {@code crosswind} on this cluster's configuration, and returns its output. */
  public String runCommand(String input, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), "io.crosswind.server.cli.Main"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--config", directory.resolve("crosswind.yaml").toString()));
    return runProcess(new ProcessBuilder(command), input + "\n");
  }

  /** Returns the standard output and error of a process, followed by a non-zero exit code. */
  public static String runProcess(ProcessBuilder builder, String input) {
    try {
      Process process = builder.redirectErrorStream(true).start();
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(StandardCharsets.UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      int exitCode = process.onExit().join().exitValue();
      return exitCode == 0 ? output : output + "exit code " + exitCode;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns each row as its values joined by {@code |}. */
  public static List<String> queryRows(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql));
    }
  }

  /** Reads the named columns, or all if none is named. */
  public static List<String> readRows(ResultSet results, String... columnNames)
      throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      List<String> values = new ArrayList<>();
      for (String name : columnNames) {
        values.add(results.getString(name));
      }
      for (int column = 1;
          columnNames.length == 0 && column <= results.getMetaData().getColumnCount();
          column++) {
        values.add(results.getString(column));
      }
      rows.add(String.join("|", values));
    }
    return rows;
  }

  private static TestCluster startCluster(int nodeCount, boolean isSecured) {
    try {
      return new TestCluster(nodeCount, isSecured, "", UnaryOperator.identity());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String formatSections(int sourcePort) {
    return """
    sources:
      - {name: crm, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/crm'}
      - {name: sales, region: r1, url: 'postgresql://reader@127.0.0.1:%1$d/sales'}
    tables:
      - {name: customers, source: crm}
      - {name: salaries, source: crm}
      - {name: orders, source: sales}
    views:
      - {name: payroll, sql: 'SELECT sum(amount) AS total FROM salaries'}
      - name: gold_orders
        sql: |
          SELECT o.id, c.name FROM orders o JOIN crm.customers c ON c.id = o.customer_id
          WHERE c.tier::text || random() LIKE 'gold%%'; -- Costlier than a user's conditions.
    limits: {max_result_mb: 64}
    """
        .formatted(sourcePort);
  }

  private boolean canQuerySources(int nodeIndex) {
    try (Connection connection = connect(nodeIndex, "root")) {
      return !queryRows(connection, "SELECT FROM customers c JOIN orders o USING (id)").isEmpty();
    } catch (SQLException notReady) {
      return false;
    }
  }

  private void stopCluster() {
    runningNodes.values().forEach(node -> node.close(SHORT_DRAIN_TIMEOUT));
    source.close();
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

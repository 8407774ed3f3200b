package io.crosswind.server.node;

import io.crosswind.server.cli.Main;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A node in a JVM of its own, with a heap of 320 MB. */
record NodeProcess(Process process, int sqlPort, Path logFile) implements AutoCloseable {
  /** {@code directory} holds {@code crosswind.yaml}, and receives the node's data and log. */
  static NodeProcess startNode(Path directory, NodeConfig node) throws IOException {
    return startNode(directory, node, Main.class);
  }

  /** {@code mainClass} gets the arguments of {@link Main}. */
  static NodeProcess startNode(Path directory, NodeConfig node, Class<?> mainClass)
      throws IOException {
    Path logFile = directory.resolve(node.id() + ".log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx320m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=4",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                "server",
                "--config=" + directory.resolve("crosswind.yaml"),
                "--node=" + node.id(),
                "--data-dir=" + directory.resolve(node.id()))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    return new NodeProcess(process, node.sqlPort(), logFile);
  }

  Connection openConnection(String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/crosswind".formatted(sqlPort), user, "");
  }

  List<String> querySortedRows(String user, String sql) throws SQLException {
    try (Connection connection = openConnection(user)) {
      return TestCluster.queryRows(connection, sql).stream().sorted().toList();
    }
  }

  void waitUntilQuerySucceeds(String sql) {
    TestPostgres.waitUntil(() -> {
      try {
        return !querySortedRows("root", sql).isEmpty();
      } catch (SQLException notReady) {
        return false;
      }
    });
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}

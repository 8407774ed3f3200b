package io.crosswind.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.local.process.PostgresProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A disposable PostgreSQL server on a loopback port, with a role {@code reader}. */
public final class TestPostgres implements AutoCloseable {
  private final int port = TestConfigs.findFreePort();
  private final PostgresProcess process;

  public TestPostgres(Path directory) {
    this(directory, PostgresInstallation.findBinaryDirectory());
  }

  public TestPostgres(Path directory, Path binaryDirectory) {
    this(directory, binaryDirectory, Map.of());
  }

  public TestPostgres(Path directory, Path binaryDirectory, Map<String, String> extraSettings) {
    Map<String, String> settings = new HashMap<>(extraSettings);
    settings.put("listen_addresses", "127.0.0.1");
    settings.put("port", Integer.toString(port));
    settings.put("synchronous_commit", "on");
    settings.put("autovacuum", "off");
    process = PostgresProcess.start(binaryDirectory, directory, settings);
    executeScript("postgres", "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data");
  }

  /** Polls until {@code condition} holds. The timeout only ends a test that has already failed. */
  public static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(90));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  public int getPort() {
    return port;
  }

  public Path getDataDirectory() {
    return process.getDataDirectory();
  }

  /** Connects as the superuser. */
  public PostgresConnection openConnection(String database) {
    return PostgresConnection.open(
        new ConnectionOptions(
            new Endpoint.UnixSocket(process.getSocketPath()),
            database,
            PostgresProcess.SUPERUSER,
            null,
            Map.of()));
  }

  public void executeScript(String database, String script) {
    try (PostgresConnection connection = openConnection(database)) {
      connection.executeScript(script);
    }
  }

  public long queryLong(String sql) {
    try (PostgresConnection connection = openConnection("postgres")) {
      return connection.execute(sql).getFirstRow().getLong(0);
    }
  }

  /** Kills one backend, upon which the server ends all sessions and runs crash recovery. */
  public void crashServer() {
    try (PostgresConnection connection = openConnection("postgres")) {
      ProcessHandle.of(connection.getProcessId()).orElseThrow().destroyForcibly();
    }
  }

  @Override
  public void close() {
    process.close();
  }
}

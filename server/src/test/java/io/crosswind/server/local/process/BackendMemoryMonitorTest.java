package io.crosswind.server.local.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.ConnectionOptions;
import io.crosswind.server.postgres.Endpoint;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackendMemoryMonitorTest {
  @Test
  void endsLargestBackendOnlyAndLimitsEachProcess(@TempDir Path directory) {
    try (var process =
            PostgresProcess.start(PostgresInstallation.findBinaryDirectory(), directory, Map.of());
        var pool = createPool(process, new BackendMemoryMonitor(64 << 20))) {
      String limits =
          pool.useConnection(
              new CancellationToken(),
              bystander -> {
                assertThatThrownBy(() ->
                        pool.useConnection(
                            new CancellationToken(),
                            connection ->
                                connection.execute(
                                    "WITH RECURSIVE r(n) AS (SELECT 1::int8 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r")))
                    .hasMessageContaining("exceeded its limit of 64 MB");
                return bystander
                    .execute("SELECT pg_read_file('/proc/self/limits')")
                    .getFirstRow()
                    .getString(0);
              });
      assertThat(limits).containsPattern("Max data size +\\d+ ");
    }
  }

  @Test
  void limitsTheTemporaryFilesOfAllBackendsTogether(@TempDir Path directory) {
    var monitor = new BackendMemoryMonitor(1 << 30);
    // The function's rows take 14 bytes each in a temporary file, which lasts as long as the
    // cursor.
    String script =
        "BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT * FROM generate_series(1, %d); FETCH c; SELECT pg_sleep(%d)";
    try (var process =
            PostgresProcess.start(PostgresInstallation.findBinaryDirectory(), directory, Map.of());
        var pool = createPool(process, monitor)) {
      monitor.limitTemporaryFiles(process.getDataDirectory(), () -> 32 << 20);
      long nextValue =
          pool.useConnection(
              new CancellationToken(),
              smaller -> {
                smaller.executeScript(script.formatted(1_000_000, 0));
                assertThatThrownBy(() ->
                        pool.useConnection(
                            new CancellationToken(),
                            larger -> {
                              larger.executeScript(script.formatted(2_000_000, 30));
                              return true;
                            }))
                    .hasMessageContaining("no space for temporary files");
                return smaller.execute("FETCH c").getFirstRow().getLong(0);
              });
      assertThat(nextValue).isEqualTo(2);
    }
  }

  @Test
  void countsTheMemoryOfParallelWorkers(@TempDir Path directory) {
    // One worker runs the whole query, and the leader only waits for its row.
    String sql =
        "SELECT length(string_agg(repeat('x', 10000) || n, '')), pg_sleep(20) FROM generate_series(1, 10000) n";
    try (var process =
            PostgresProcess.start(
                PostgresInstallation.findBinaryDirectory(),
                directory,
                Map.of("update_process_title", "off"));
        var pool = createPool(process, new BackendMemoryMonitor(64 << 20))) {
      assertThatThrownBy(() ->
              pool.useConnection(
                  new CancellationToken(),
                  connection -> {
                    connection.execute(
                        "SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')");
                    return connection.execute(sql);
                  }))
          .hasMessageContaining("exceeded its limit of 64 MB");
    }
  }

  private static ConnectionPool createPool(PostgresProcess process, BackendMemoryMonitor monitor) {
    return new ConnectionPool(
        new ConnectionOptions(
            new Endpoint.UnixSocket(process.getSocketPath()),
            "postgres",
            PostgresProcess.SUPERUSER,
            null,
            Map.of()),
        2,
        monitor);
  }
}

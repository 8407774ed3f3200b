package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.local.process.PostgresProcess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A disposable streaming replica of a {@link TestPostgres}, on a loopback port. */
public final class TestStandby implements AutoCloseable {
  private final TestPostgres primary;
  private final int port = TestConfigs.findFreePort();
  private final String dataDirectory = runScript("mktemp -d /tmp/crosswind-standby-XXXXXX").strip();

  /** {@code options} are further arguments of {@code postgres}. */
  public TestStandby(TestPostgres primary, String options) {
    this.primary = primary;
    runScript(
        """
        psql -Xq -h 127.0.0.1 -p %2$d -U postgres -c 'ALTER SYSTEM SET wal_keep_size = 256' -c 'SELECT pg_reload_conf()'
        pg_basebackup -D %1$s -h 127.0.0.1 -p %2$d -U postgres -R -c fast --no-sync
        pg_ctl start -D %1$s -l %1$s/log -o '-p %3$d -h 127.0.0.1 -k %1$s -F %4$s'
        """
            .formatted(dataDirectory, primary.getPort(), port, options));
  }

  public int getPort() {
    return port;
  }

  /** Runs {@code script} at the primary, and waits until this server has replayed it. */
  public void replicateScript(String script) {
    primary.executeScript("postgres", script);
    long offset = primary.queryLong("SELECT pg_switch_wal() - '0/0'");
    TestPostgres.waitUntil(() -> queryLong("SELECT pg_last_wal_replay_lsn() - '0/0'") >= offset);
  }

  public long queryLong(String sql) {
    return executeSql(sql).getFirstRow().getLong(0);
  }

  public PostgresConnection openConnection() {
    var endpoint = new Endpoint.Tcp("127.0.0.1", port, Endpoint.TlsMode.DISABLE, null);
    return PostgresConnection.open(
        new ConnectionOptions(endpoint, "postgres", PostgresProcess.SUPERUSER, null, Map.of()));
  }

  public CommandResult executeSql(String sql) {
    try (PostgresConnection connection = openConnection()) {
      return connection.execute(sql);
    }
  }

  public void restartServer() {
    runScript("pg_ctl restart -D %1$s -l %1$s/log -m fast".formatted(dataDirectory));
  }

  public void stopServer() {
    runScript("pg_ctl stop -D %1$s -m fast".formatted(dataDirectory));
  }

  @Override
  public void close() {
    runScript(
        "test ! -e %1$s/postmaster.pid || pg_ctl stop -D %1$s -m immediate; rm -r %1$s"
            .formatted(dataDirectory));
  }

  private static String runScript(String script) {
    List<String> command = new ArrayList<>();
    if (new UnixSystem().getUid() == 0) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    command.addAll(List.of("/bin/sh", "-ec", script));
    var builder = new ProcessBuilder(command).directory(new File("/")).redirectErrorStream(true);
    builder
        .environment()
        .put("PATH", PostgresInstallation.findBinaryDirectory() + ":" + System.getenv("PATH"));
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.onExit().join().exitValue()).as(output).isZero();
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

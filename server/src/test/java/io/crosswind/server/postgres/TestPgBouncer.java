package io.crosswind.server.postgres;

import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A disposable PgBouncer in front of a {@link TestPostgres}. Aborts the test if none is installed.
 */
public final class TestPgBouncer implements AutoCloseable {
  private final int port = TestConfigs.findFreePort();
  private final Process process;

  /** {@code settings} are further lines of the section {@code pgbouncer}. */
  public TestPgBouncer(Path directory, TestPostgres server, String settings) throws IOException {
    Path usersFile = Files.writeString(directory.resolve("users.txt"), "\"reader\" \"\"\n");
    Path configFile =
        Files.writeString(
            directory.resolve("pgbouncer.ini"),
            """
            [databases]
            * = host=127.0.0.1 port=%d
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = trust
            admin_users = reader
            auth_file = %s
            %s
            """
                .formatted(server.getPort(), port, usersFile, settings));
    List<String> command =
        new ArrayList<>(List.of(findExecutable().toString(), configFile.toString()));
    if (new UnixSystem().getUid() == 0) {
      command.add(1, "--user=postgres");
    }
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("pgbouncer.log").toFile())
            .start();
    TestPostgres.waitUntil(() -> ServerPing.pingServer("127.0.0.1", port, Duration.ofSeconds(1)));
  }

  public int getPort() {
    return port;
  }

  /** Connects as an application of the role {@code reader} does. */
  public PostgresConnection openConnection(String database) {
    var endpoint = new Endpoint.Tcp("127.0.0.1", port, Endpoint.TlsMode.DISABLE, null);
    return PostgresConnection.open(
        new ConnectionOptions(endpoint, database, "reader", null, Map.of()));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static Path findExecutable() {
    return Splitter.on(':')
        .splitToStream(System.getenv("PATH") + ":/usr/sbin")
        .map(directory -> Path.of(directory, "pgbouncer"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(() -> abort("PgBouncer is not installed; run scripts/setup --tests"));
  }
}

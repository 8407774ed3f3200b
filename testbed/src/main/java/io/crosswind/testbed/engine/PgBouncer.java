package io.crosswind.testbed.engine;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A connection pool beside Trino, with one database per source, named like the source. Trino opens
 * a connection for each scan, and the pool keeps established ones ready across the WAN.
 */
record PgBouncer(List<ManagedProcess> processes, int port) {
  /** A process opens one connection at a time per source, about one a second at 180 ms. */
  private static final int PROCESS_COUNT = 8;

  static PgBouncer start(Deployment deployment, Path directory) throws IOException {
    Fleet fleet = deployment.fleet();
    int port = fleet.allocatePort();
    var configuration = new StringBuilder("[databases]\n");
    for (Workload.Source source : deployment.workload().sources()) {
      PostgresServer server = fleet.getServer(source.name());
      configuration.append(
          "%s = host=%s port=%d dbname=%s user=%s password=%s\n"
              .formatted(
                  source.name(),
                  server.getAddress(),
                  server.getPort(),
                  PostgresServer.DATABASE,
                  PostgresServer.READER_USER,
                  PostgresServer.READER_PASSWORD));
    }
    configuration.append(
        """
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = any
        pool_mode = session
        so_reuseport = 1
        min_pool_size = 8
        default_pool_size = 22
        max_client_conn = 10000
        server_reset_query =
        server_check_query =
        server_tls_sslmode = disable
        ignore_startup_parameters = extra_float_digits
        log_connections = 0
        log_disconnections = 0
        """
            .formatted(port));
    if (Commands.isRoot()) {
      configuration.append("user = nobody\n");
    }
    Path file = Files.writeString(directory.resolve("pgbouncer.ini"), configuration);
    return new PgBouncer(
        IntStream.range(0, PROCESS_COUNT)
            .mapToObj(index ->
                fleet.startProcess(
                    "pgbouncer-" + index,
                    fleet.getSpec().topology().getHomeRegion(),
                    List.of("/usr/sbin/pgbouncer", file.toString()),
                    Map.of()))
            .toList(),
        port);
  }
}

package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.createExclusiveStatement;
import static io.crosswind.server.source.TestGateway.queryExclusively;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Worker connections behind a proxy, whose kernel acknowledges every packet and keepalive. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class LostConnectionTest {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);
  private static final String WORKERS_SQL =
      "FROM pg_stat_activity WHERE usename = 'reader' AND application_name !~ 'control$'";

  private static TestPostgres server;

  private TestProxy proxy;
  private TestGateway gateway;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    server.executeScript("postgres", "CREATE TABLE t AS SELECT 1 AS a");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void startGateway(@TempDir Path directory) throws IOException {
    proxy = new TestProxy(server.getPort(), Duration.ZERO);
    // Some proxies generate their own, so only pg_backend_pid() identifies a backend.
    proxy.replaceBackendKeyData();
    ClusterConfig config = TestGateway.createConfig(directory, proxy.getPort(), 10);
    gateway =
        new TestGateway(
            config,
            new FakeMembership(config, "n0", "n0", 1),
            new PostgresDriver(_ -> null, Duration.ofMinutes(1), STALL_TIMEOUT),
            directory.resolve("lag-proofs.json"));
    assertThat(queryOnce("TABLE public.t")).isEqualTo("1");
  }

  @AfterEach
  void stopGateway() throws IOException {
    gateway.close();
    proxy.close();
    waitUntil(
        () -> server.queryLong("SELECT count(pg_terminate_backend(pid)) " + WORKERS_SQL) == 0);
  }

  @Test
  void oneLostRequestReplacesAllIdleWorkers() {
    waitUntil(
        () -> server.queryLong("SELECT count(*) " + WORKERS_SQL + " AND query = 'COMMIT'") >= 2);
    long dropMicros = server.queryLong("SELECT (1e6 * extract(epoch FROM now()))::bigint");
    proxy.dropWorkerConnections();

    assertThat(queryOnce("TABLE public.t")).isEqualTo("1");

    waitUntil(() ->
        server.queryLong(
                "SELECT count(*) %s AND backend_start < to_timestamp(%d / 1e6)"
                    .formatted(WORKERS_SQL, dropMicros))
            == 0);
  }

  @Test
  void lostResultIsATransientError() {
    proxy.holdConnection("marker");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      // The result exceeds the socket buffers, so the backend blocks in a write.
      QueryError error =
          catchThrowableOfType(
                  QueryException.class,
                  () ->
                      queryExclusively(
                          lease,
                          "SELECT repeat(CASE WHEN n > 100 THEN 'marker' ELSE '-' END, 1000) FROM generate_series(1, 50000) n"))
              .getError();
      assertThat(error.message()).contains("its backend waited for the network");
      assertThat(error.kind()).isEqualTo(QueryError.Kind.TRANSIENT);
    }
  }

  @Test
  void schemaImportFailsOnALostConnection() {
    proxy.dropWorkerConnections();
    assertThatThrownBy(() -> gateway.readVersion("t")).hasMessageContaining("lost the connection");
    assertThat(gateway.readVersion("t").name().name()).isEqualTo("t");
  }

  @Test
  void lostResultOfAShortStatementIsATransientError() {
    proxy.holdConnection("marker");
    String sql =
        "SELECT repeat(CASE WHEN n > 100 THEN 'marker' ELSE '-' END, 1000) FROM generate_series(1, 50000) n";
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThatThrownBy(() ->
              TestGateway.executeStatement(
                  lease, TestGateway.createStatement(sql, List.of()), new CancellationToken()))
          .hasMessageContaining("its backend waited for the network")
          .isInstanceOfSatisfying(
              QueryException.class,
              failure ->
                  assertThat(failure.getError().kind()).isEqualTo(QueryError.Kind.TRANSIENT));
    }
  }

  @Test
  void longStatementAndBackpressureAreNoLoss() {
    var longResult = startTask(() -> queryOnce("SELECT a FROM public.t, pg_sleep(3)"));
    assertThat(countRowsWithPause(STALL_TIMEOUT.multipliedBy(3))).isEqualTo(50_000);
    assertThat(longResult.join()).isEqualTo("1");
  }

  /** The server's kernel counts the time of a closed window toward {@code tcp_user_timeout}. */
  @Test
  void serverKeepsTheConnectionOfAReaderThatPausesFor20Seconds() {
    assertThat(countRowsWithPause(Duration.ofSeconds(20))).isEqualTo(50_000);
  }

  @Test
  void slowUploadAndDownloadAreNoLoss() {
    proxy.limitBandwidth(80_000);
    String text = "x".repeat(240_000);
    var download = startTask(() -> queryOnce("SELECT repeat('x', 240000)"));
    assertThat(queryOnce("SELECT length('%s')".formatted(text))).isEqualTo("240000");
    assertThat(download.join()).isEqualTo(text);
  }

  /** The result exceeds the socket buffers, and the pause follows its first batch. */
  private long countRowsWithPause(Duration pause) {
    var rowCount = new AtomicLong();
    try (SnapshotLease lease = gateway.openSnapshot()) {
      lease.execute(
          createExclusiveStatement("SELECT repeat('x', 1000) FROM generate_series(1, 50000)"),
          () -> {},
          batch -> {
            if (rowCount.getAndAdd(batch.rowCount()) == 0) {
              Uninterruptibles.sleepUninterruptibly(pause);
            }
          },
          new CancellationToken());
    }
    return rowCount.get();
  }

  private String queryOnce(String sql) {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      return queryExclusively(lease, sql);
    }
  }
}

package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A gateway of one source, {@code s}, with shortcuts for running statements. */
public final class TestGateway implements AutoCloseable {
  public final SourceGateway gateway;
  final TcpExchange exchange;

  public TestGateway(ClusterConfig config, long epoch) {
    this(
        config,
        epoch,
        Path.of("target", "lag-proofs-%d.json".formatted(ProcessHandle.current().pid())));
  }

  TestGateway(ClusterConfig config, long epoch, Path lagProofFile) {
    this(
        config,
        new FakeMembership(config, "n0", "n0", epoch),
        new PostgresDriver(_ -> null),
        lagProofFile);
  }

  TestGateway(
      ClusterConfig config, FakeMembership membership, SourceDriver driver, Path lagProofFile) {
    exchange = new TcpExchange(config, "n0");
    gateway =
        new SourceGateway(config, membership, exchange, driver, createSpoolFactory(), lagProofFile);
  }

  static SpoolFactory createSpoolFactory() {
    return new SpoolFactory(Path.of(System.getProperty("java.io.tmpdir")), 1 << 20, 1L << 30);
  }

  public static ClusterConfig createConfig(Path directory, int port, int maxConnections)
      throws IOException {
    return TestConfigs.createConfig(
        directory,
        1,
        "sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres', max_connections: %d}]\n"
            .formatted(port, maxConnections));
  }

  static SourceStatement createStatement(String sql, List<TableVersion> tables) {
    return createStatement(sql, tables, 0.001);
  }

  /** Returns a statement that is not pipelined, even if a busy machine looks far. */
  static SourceStatement createExclusiveStatement(String sql) {
    return createStatement(sql, List.of(), 1);
  }

  private static SourceStatement createStatement(
      String sql, List<TableVersion> tables, double expectedCpuSeconds) {
    return new SourceStatement(
        sql,
        tables,
        List.of(),
        -1,
        SessionSettings.createDefault("UTC"),
        "user",
        "query",
        expectedCpuSeconds,
        0,
        600_000);
  }

  static List<List<String>> executeStatement(
      SnapshotLease lease, SourceStatement statement, CancellationToken cancellation) {
    List<Batch> batches = new ArrayList<>();
    lease.execute(statement, () -> {}, batches::add, cancellation);
    return TestBatches.listRows(batches);
  }

  public static String queryValue(SnapshotLease lease, String sql, TableVersion... tables) {
    return executeStatement(lease, createStatement(sql, List.of(tables)), new CancellationToken())
        .getFirst()
        .getFirst();
  }

  static String queryExclusively(SnapshotLease lease, String sql) {
    return executeStatement(lease, createExclusiveStatement(sql), new CancellationToken())
        .getFirst()
        .getFirst();
  }

  static QueryError getError(SnapshotLease lease, String sql, TableVersion... tables) {
    return catchThrowableOfType(QueryException.class, () -> queryValue(lease, sql, tables))
        .getError();
  }

  static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  SnapshotLease openSnapshot() {
    return gateway.openSnapshot("s", false);
  }

  public TableVersion readVersion(String table) {
    SourceSchema schema =
        gateway.readSchema("s", 0, reader -> reader.importSchema(false), new CancellationToken());
    return schema.tables().stream()
        .filter(found -> found.name().name().equals(table))
        .map(found -> new TableVersion(found.name(), found.definitionHash(), found.traits()))
        .findFirst()
        .orElseThrow();
  }

  boolean isReachable() {
    return gateway.listOwnedServers().getFirst().isReachable();
  }

  @Override
  public void close() {
    gateway.close();
    exchange.close();
  }
}

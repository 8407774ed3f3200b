package io.crosswind.server.source;

import static io.crosswind.server.source.TestGateway.queryExclusively;
import static io.crosswind.server.source.TestGateway.queryValue;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Node n0 starts as the gateway of a server's sources, and n1 as their standby. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class StandbyGatewayTest {
  private static final int SOURCE_CONNECTION_COUNT = 16;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String COUNT_SQL = "SELECT count(*) FROM public.t";

  /** One node, whose view of the cluster the test sets. */
  private final class TestNode extends FakeMembership implements AutoCloseable {
    private final TcpExchange exchange;
    private final SourceGateway gateway;
    private volatile String gatewayNode = "n0";
    private volatile long epoch = 1;
    private volatile Set<String> liveNodes = Set.of("n0", "n1");
    private volatile boolean isStandby = true;

    TestNode(String node) {
      super(config, node, "n0", 1);
      exchange = new TcpExchange(config, node);
      gateway =
          new SourceGateway(
              config,
              this,
              exchange,
              new PostgresDriver(_ -> null),
              TestGateway.createSpoolFactory(),
              directory.resolve(node + "-lag-proofs.json"));
      resources.add(this);
    }

    void assignGateway(String node, long newEpoch, String... newLiveNodes) {
      liveNodes = Set.of(newLiveNodes);
      epoch = newEpoch;
      gatewayNode = node;
      gateway.updateConfig(config);
    }

    SnapshotLease openSnapshot() {
      return openSnapshot("s");
    }

    SnapshotLease openSnapshot(String source) {
      SnapshotLease lease = gateway.openSnapshot(source, false);
      resources.add(lease);
      return lease;
    }

    boolean isConnected() {
      return gateway.listConnectedServers().containsAll(listSources());
    }

    @Override
    public Optional<String> findGateway(String server) {
      return Optional.of(gatewayNode);
    }

    @Override
    public long getGatewayEpoch(String server) {
      return epoch;
    }

    @Override
    public boolean allowsStandbyGateway(String server) {
      return true;
    }

    @Override
    public boolean isStandbyGateway(String server) {
      return isStandby;
    }

    @Override
    public boolean mayUseSession(String node, String server) {
      return liveNodes.contains(node);
    }

    @Override
    public void close() {
      gateway.close();
      exchange.close();
    }
  }

  @Parameter int sourceCount;
  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private TestPostgres server;
  private ClusterConfig config;
  private TestNode first;
  private TestNode second;

  @BeforeEach
  void startNodes(@TempDir Path serverDirectory) throws IOException {
    server = new TestPostgres(serverDirectory);
    resources.add(server);
    server.executeScript("postgres", "CREATE TABLE t AS SELECT generate_series(1, 100) AS a");
    server.executeScript(
        "postgres",
        "CREATE FUNCTION wait_for_lock() RETURNS void LANGUAGE sql SET lock_timeout = 0 AS 'SELECT pg_advisory_xact_lock_shared(7)'");
    config =
        TestConfigs.createConfig(
            directory,
            2,
            listSources().stream()
                .map(name ->
                    "  - {name: %s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres', max_connections: %d}\n"
                        .formatted(name, server.getPort(), sourceCount * SOURCE_CONNECTION_COUNT))
                .collect(Collectors.joining("", "sources:\n", "")));
    first = new TestNode("n0");
    waitUntil(first::isConnected);
    second = new TestNode("n1");
    waitUntil(() -> second.isConnected() && countConnections("% 0 %") == 4L * sourceCount);
  }

  @AfterEach
  void stopNodes() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void promotedStandbyNeedsNoLogin() {
    assertThat(second.gateway.listOwnedServers()).isEmpty();
    server.executeScript("postgres", "ALTER ROLE reader NOLOGIN");
    second.assignGateway("n1", 2, "n1");

    assertThat(second.gateway.isOwner("s")).isTrue();
    assertThat(queryValue(second.openSnapshot(), COUNT_SQL)).isEqualTo("100");
  }

  @Test
  void snapshotOutlivesMovesInBothDirections() {
    SnapshotLease firstLease = first.openSnapshot();
    queryValue(firstLease, COUNT_SQL);
    server.executeScript("postgres", "INSERT INTO t VALUES (0)");
    Stream.of(second, first).forEach(node -> node.assignGateway("n1", 2, "n0", "n1"));
    waitUntil(() -> countConnections("% 2 %:% control") == sourceCount);
    SnapshotLease secondLease = second.openSnapshot();
    queryValue(secondLease, COUNT_SQL);
    server.executeScript("postgres", "INSERT INTO t VALUES (0)");

    second.isStandby = false;
    Stream.of(first, second).forEach(node -> node.assignGateway("n0", 3, "n0", "n1"));
    waitUntil(() -> countConnections("% 3 %:% control") == sourceCount);

    assertThat(queryValue(firstLease, COUNT_SQL)).isEqualTo("100");
    assertThat(queryValue(secondLease, COUNT_SQL)).isEqualTo("101");
    secondLease.close();
    waitUntil(() -> !second.isConnected());
  }

  @Test
  void partitionedGatewaysShareTheLimitUntilTheOldOneIsFenced() {
    try (PostgresConnection blocker = server.openConnection("postgres")) {
      blocker.execute("SELECT pg_advisory_lock(7)");
      List<CompletableFuture<String>> oldAnswers = startBlockedStatements(first);
      waitUntil(() -> countBlockedStatements() >= 6L * sourceCount);

      second.assignGateway("n1", 2, "n0", "n1");
      List<CompletableFuture<String>> newAnswers = startBlockedStatements(second);
      waitUntil(() -> countBlockedStatements() >= 8L * sourceCount);
      await()
          .during(Duration.ofSeconds(1))
          .atMost(TIMEOUT)
          .failFast(() -> countConnections("%") >= (long) sourceCount * SOURCE_CONNECTION_COUNT)
          .untilAsserted(() -> assertThat(oldAnswers).noneMatch(CompletableFuture::isDone));

      second.assignGateway("n1", 2, "n1");
      waitUntil(() -> oldAnswers.stream().anyMatch(CompletableFuture::isCompletedExceptionally));
      first.assignGateway("n0", 1, "n0");
      waitUntil(() ->
          countBlockedStatements() >= 6L * sourceCount
              && first.gateway.getServer("s").hasConnectionFailed());
      blocker.execute("SELECT pg_advisory_unlock(7)");

      assertThat(newAnswers).extracting(CompletableFuture::join).containsOnly("100");
      assertThatThrownBy(() -> queryValue(first.openSnapshot(), COUNT_SQL))
          .isInstanceOf(QueryException.class)
          .hasMessageContaining("a gateway at epoch 2 has replaced this one");
    }
  }

  private List<String> listSources() {
    return List.of("s", "t").subList(0, sourceCount);
  }

  private List<CompletableFuture<String>> startBlockedStatements(TestNode node) {
    listSources().forEach(source -> node.gateway.setSlotLimit(source, SOURCE_CONNECTION_COUNT));
    return listSources().stream()
        .flatMap(source ->
            Stream.generate(() -> node.openSnapshot(source)).limit(SOURCE_CONNECTION_COUNT))
        .map(lease ->
            startTask(() -> queryExclusively(lease, COUNT_SQL + ", public.wait_for_lock()")))
        .toList();
  }

  private long countBlockedStatements() {
    return server.queryLong("SELECT count(*) FROM pg_locks WHERE objid = 7 AND NOT granted");
  }

  private long countConnections(String namePattern) {
    return server.queryLong(
        "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader' AND application_name LIKE '%s'"
            .formatted(namePattern));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).until(condition);
  }
}

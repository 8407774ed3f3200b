package io.crosswind.server.catalog;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.FakeMembership;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node is the gateway of sources a and b. Each test delays its reads of their proofs. */
@Tag("slow")
class LateProofTest {
  private static final Set<TableName> TABLES = Set.of(new TableName("public", "orders"));
  private static final Duration TEST_TIMEOUT = Duration.ofSeconds(30);
  private static TestPostgres server;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<Class<?>> requestTypes = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Boolean> readGate = CompletableFuture.completedFuture(true);
  private volatile CompletableFuture<Boolean> pingGate = CompletableFuture.completedFuture(true);
  private final AtomicInteger readCount = new AtomicInteger();
  private volatile long readDelayMillis;
  private volatile boolean hasUnreadResponse;
  private ClusterConfig config;
  private Catalog catalog;
  private ProofChecker checker;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("postgres", "CREATE DATABASE b");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source,
          "DROP TABLE IF EXISTS orders; CREATE TABLE orders (region text NOT NULL CHECK (region = '%s'))"
              .formatted(source));
    }
    config =
        TestConfigs.createConfig(
            directory,
            1,
            """
            sources:
              - {name: a, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/a'}
              - {name: b, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/b'}
            tables: [{name: orders, partition_column: region, partitions: [{source: a, values: [a]}, {source: b, values: [b]}]}]
            """
                .formatted(server.getPort()));
    var membership = new FakeMembership(config, "n0", "n0", 1);
    var exchange = new TcpExchange(config, "n0");
    var gateway =
        new SourceGateway(
            config,
            membership,
            exchange,
            createDriver(),
            new SpoolFactory(directory.resolve("spill"), 1 << 20, 1 << 20),
            directory.resolve("lag-proofs.json"));
    var service =
        new CatalogService(
            config, membership, observeCalls(exchange), gateway, directory.resolve("n0"));
    resources.addAll(List.of(exchange, gateway, service));
    exchange.start();
    service.start();
    checker = service.getProofChecker();
    waitUntil(() -> checker.mapProofs(service.getCatalog(), TABLES, config).size() == 2);
    catalog = service.getCatalog();
  }

  @AfterEach
  void closeResources() throws Exception {
    readGate.complete(true);
    pingGate.complete(true);
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void proofsAreConfirmedWhileNoVirtualThreadCanRun() throws Exception {
    assertThat(checkProofs().join()).isEmpty();
    int carrierCount =
        Integer.getInteger(
            "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());
    var occupiedCarriers = new CountDownLatch(carrierCount);
    var release = Timeouts.completeOnTimeout(new CompletableFuture<Boolean>(), true, TEST_TIMEOUT);
    for (int index = 0; index < carrierCount; index++) {
      Thread.startVirtualThread(() -> {
        occupiedCarriers.countDown();
        while (!release.isDone()) {
          Thread.onSpinWait();
        }
      });
    }
    occupiedCarriers.await();

    List<SnapshotReport> lastProofs =
        checker
            .startCheck(catalog, TABLES, config, Duration.ZERO)
            .awaitResponses((_, _) -> true, new CancellationToken());

    assertThat(release.complete(true)).as("the carriers were still occupied").isTrue();
    assertThat(lastProofs).isEmpty();
  }

  @Test
  void sourceKeepsNoProofWhileOnlyItsGatewayIsLate() throws Exception {
    hasUnreadResponse = true;
    readGate = new CompletableFuture<>();
    pingGate = new CompletableFuture<>();
    server.executeScript("b", "ALTER TABLE orders DROP CONSTRAINT orders_region_check");

    CompletableFuture<List<SnapshotReport>> lastProofs = checkProofs();
    Thread.sleep(1_500);
    readGate.complete(true);

    assertThatThrownBy(lastProofs::join).hasMessageContaining("was altered or dropped");
    assertThat(requestTypes).doesNotContain(SourceProbe.PingRequest.class);
  }

  @Test
  void stalledSourcesAreAwaitedTogether() throws Exception {
    readGate = new CompletableFuture<>();

    List<CompletableFuture<List<SnapshotReport>>> checks = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      checks.add(checkProofs());
      Thread.sleep(50);
    }
    assertThat(checks).noneMatch(CompletableFuture::isDone);
    readGate.complete(true);

    assertThat(checks)
        .allSatisfy(check -> assertThat(check).succeedsWithin(TEST_TIMEOUT).isEqualTo(List.of()));
    assertThat(requestTypes)
        .doesNotContain(ProofRequests.Request.class, SourceProbe.PingRequest.class);
  }

  @Test
  void checkDuringAnOverdueReadUsesALaterRead() throws Exception {
    readGate = new CompletableFuture<>();
    CompletableFuture<List<SnapshotReport>> earlierCheck = checkProofs();
    Thread.sleep(600);
    server.executeScript("a", "ALTER TABLE orders DROP CONSTRAINT orders_region_check");

    CompletableFuture<List<SnapshotReport>> laterCheck = checkProofs();
    Thread.sleep(600);
    readGate.complete(true);

    assertThatThrownBy(laterCheck::join).hasMessageContaining("was altered or dropped");
    assertThat(earlierCheck.handle((_, _) -> true)).succeedsWithin(TEST_TIMEOUT);
  }

  @Test
  void sourceThatAnswersNeitherReadsNorPingsIsAwaited() throws Exception {
    readGate = new CompletableFuture<>();
    pingGate = new CompletableFuture<>();
    server.executeScript("b", "ALTER TABLE orders DROP CONSTRAINT orders_region_check");
    CompletableFuture<List<SnapshotReport>> lastProofs = checkProofs();
    Thread.sleep(2_500);
    readGate.complete(true);
    assertThatThrownBy(lastProofs::join).hasMessageContaining("was altered or dropped");
    assertThat(requestTypes).doesNotContain(SourceProbe.PingRequest.class);
  }

  @Test
  void oneCallServesTheQueriesSubmittedBeforeIt() {
    long submittedNanos = System.nanoTime();
    for (int index = 0; index < 20; index++) {
      PendingProofs pending =
          checker.startCheck(catalog, TABLES, config, submittedNanos, Duration.ZERO);
      assertThat(pending.awaitResponses((_, _) -> true, new CancellationToken())).isEmpty();
      assertThat(pending.getAgeNanos() > 0).isEqualTo(index > 0);
    }
    assertThat(requestTypes).containsOnlyOnce(ProofReader.BatchRequest.class);

    server.executeScript("b", "ALTER TABLE orders DROP CONSTRAINT orders_region_check");
    assertThatThrownBy(checkProofs()::join).hasMessageContaining("was altered or dropped");
  }

  @Test
  void waitDoesNotPollAndEndsOnceTheSourcesAreRead() throws Exception {
    readGate = new CompletableFuture<>();
    var sourceRead = new CompletableFuture<Boolean>();
    var pollCount = new AtomicInteger();
    PendingProofs pending = checker.startCheck(catalog, TABLES, config, Duration.ZERO);
    CompletableFuture<List<SnapshotReport>> lastProofs =
        CompletableFuture.supplyAsync(
            () ->
                pending.awaitResponses(
                    _ -> {
                      pollCount.incrementAndGet();
                      return sourceRead.isDone();
                    },
                    () -> sourceRead,
                    (_, _) -> true,
                    new CancellationToken()),
            Thread::startVirtualThread);

    Thread.sleep(1_000);
    assertThat(lastProofs).isNotDone();
    assertThat(pollCount).hasValueLessThan(10);
    sourceRead.complete(true);
    assertThat(lastProofs).succeedsWithin(TEST_TIMEOUT).isEqualTo(List.of());
  }

  @Test
  void slowSourcesAreReadLessOften() throws Exception {
    readDelayMillis = 100;
    assertThat(checkProofs().join()).isEmpty();
    readCount.set(0);

    long startNanos = System.nanoTime();
    List<CompletableFuture<List<SnapshotReport>>> checks = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      checks.add(checkProofs());
      Thread.sleep(10);
    }
    checks.forEach(check -> assertThat(check.join()).isEmpty());

    // Five rounds a second at two sources, after those that the limiter has saved.
    assertThat(readCount.get())
        .isLessThan(2 * (6 + (int) ((System.nanoTime() - startNanos) / 2e8)));
  }

  private CompletableFuture<List<SnapshotReport>> checkProofs() {
    PendingProofs pending = checker.startCheck(catalog, TABLES, config, Duration.ZERO);
    return CompletableFuture.supplyAsync(
        () -> pending.awaitResponses((_, _) -> true, new CancellationToken()),
        Thread::startVirtualThread);
  }

  private Exchange observeCalls(Exchange exchange) {
    return Reflection.newProxy(
        Exchange.class,
        (_, method, arguments) -> {
          if (method.getName().equals("call")) {
            requestTypes.add(arguments[1].getClass());
          }
          return invokeMethod(method, exchange, arguments);
        });
  }

  private SourceDriver createDriver() {
    var driver = new PostgresDriver(_ -> null);
    return Reflection.newProxy(
        SourceDriver.class,
        (_, method, arguments) -> {
          if (method.getName().equals("pingServer")) {
            pingGate.join();
          }
          Object result = invokeMethod(method, driver, arguments);
          return result instanceof ServerSession session ? delayResponses(session) : result;
        });
  }

  /** Each read sees the source as of its start, and returns once {@link #readGate} is complete. */
  private ServerSession delayResponses(ServerSession session) {
    return Reflection.newProxy(
        ServerSession.class,
        (_, method, arguments) -> {
          Object result = invokeMethod(method, session, arguments);
          return switch (method.getName()) {
            case "readDefinitionHashes" -> {
              readCount.incrementAndGet();
              Thread.sleep(readDelayMillis);
              yield readGate.thenApply(_ -> result).join();
            }
            case "hasUnreadResponse" -> hasUnreadResponse;
            case "getSilenceNanos" -> readGate.isDone() ? result : Duration.ofMillis(200).toNanos();
            default -> result;
          };
        });
  }
}

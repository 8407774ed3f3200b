package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.cluster.raft.LogPosition;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.FakeMembership;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node n0 becomes the gateway again, with a cached schema that is older than that of n1. */
@Tag("slow")
class ReturningGatewayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long LOG_CREATION_MILLIS = 1_800_000_000_000L;

  @TempDir Path directory;
  private long logId = LogPosition.createLogId(LOG_CREATION_MILLIS);
  private Duration responseDelay = Duration.ZERO;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @AfterEach
  void stopNodes() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    resources.clear();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLatestImportWhileTheSourceIsDown(boolean isPeerLate, @TempDir Path serverDirectory)
      throws Exception {
    try (var server = new TestPostgres(serverDirectory)) {
      server.executeScript("postgres", "CREATE DATABASE a");
      server.executeScript("a", "CREATE TABLE original (id int)");
      awaitTable(startNode(createConfig(server, "a"), "n0", "n0", 2), "original");
      stopNodes();
      server.executeScript("a", "CREATE TABLE added (id int)");
      awaitTable(startNode(createConfig(server, "a"), "n1", "n1", 3), "added");
      stopNodes();

      ClusterConfig config = createConfig(server, "missing");
      List<CatalogService> services = new ArrayList<>();
      for (String node : isPeerLate ? List.of("n0", "n1") : List.of("n1", "n0")) {
        services.add(startNode(config, node, "n0", 4));
        if (node.equals("n0")) {
          awaitSourceError(services.getLast());
        }
      }
      services.forEach(ReturningGatewayTest::awaitSourceError);
      services.forEach(service -> awaitTable(service, "added"));

      // A new query log has lower epochs, and a lower ID if the clock was set back.
      stopNodes();
      logId = LogPosition.createLogId(LOG_CREATION_MILLIS - 60_000);
      server.executeScript("a", "CREATE TABLE latest (id int)");
      config = createConfig(server, "a");
      CatalogService peer = startNode(config, "n1", "n0", 1);
      startNode(config, "n0", "n0", 1);
      awaitTable(peer, "latest");
    }
  }

  @ParameterizedTest
  @CsvSource({"n0, 60000", "n1, 60000", "n0, -60000", "n1, -60000"})
  void keepsTheImportOfANewQueryLogBesideACacheOfTheOldLog(
      String gatewayNode, long clockChangeMillis, @TempDir Path serverDirectory) throws Exception {
    try (var server = new TestPostgres(serverDirectory)) {
      server.executeScript("postgres", "CREATE DATABASE a");
      server.executeScript("a", "CREATE TABLE original (id int)");
      awaitTable(startNode(createConfig(server, "a"), "n0", "n0", 1_000), "original");
      stopNodes();
      logId = LogPosition.createLogId(LOG_CREATION_MILLIS + clockChangeMillis);
      server.executeScript("a", "CREATE TABLE added (id int)");
      awaitTable(startNode(createConfig(server, "a"), "n1", "n1", 1), "added");
      stopNodes();

      ClusterConfig config = createConfig(server, "missing");
      List<CatalogService> services =
          List.of(startNode(config, "n1", gatewayNode, 2), startNode(config, "n0", gatewayNode, 2));
      services.forEach(ReturningGatewayTest::awaitSourceError);
      services.forEach(service -> awaitTable(service, "added"));
    }
  }

  @Test
  void keepsTheRecordOfRenamesIfAnEmptyGatewayGetsItLate(@TempDir Path serverDirectory)
      throws Exception {
    try (var server = new TestPostgres(serverDirectory)) {
      ClusterConfig config = recordRenameAtNode(server, "n1");

      responseDelay = Duration.ofSeconds(4);
      CatalogService peer = startNode(config, "n1", "n0", 3);
      responseDelay = Duration.ZERO;
      CatalogService gateway = startNode(config, "n0", "n0", 3);

      assertRenameIsRecorded(gateway);
      assertRenameIsRecorded(peer);
    }
  }

  @Test
  void keepsTheRecordOfRenamesWithoutTheCacheDirectory(@TempDir Path serverDirectory)
      throws Exception {
    try (var server = new TestPostgres(serverDirectory)) {
      ClusterConfig config = recordRenameAtNode(server, "n0");
      MoreFiles.deleteRecursively(
          Files.createDirectories(directory.resolve("n0")), RecursiveDeleteOption.ALLOW_INSECURE);

      assertRenameIsRecorded(startNode(config, "n0", "n0", 3));
    }
  }

  /** Leaves {@code node} stopped, and a table {@code added} that it has not imported. */
  private ClusterConfig recordRenameAtNode(TestPostgres server, String node) throws Exception {
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("a", "CREATE TABLE original (email text)");
    CatalogService service = startNode(createConfig(server, "a"), node, node, 2);
    awaitTable(service, "original");
    server.executeScript(
        "a", "ALTER TABLE original RENAME email TO old_email; ALTER TABLE original ADD email text");
    service.refreshSource("a");
    stopNodes();
    server.executeScript("a", "CREATE TABLE added (id int)");
    return createConfig(server, "a");
  }

  private static void assertRenameIsRecorded(CatalogService service) {
    awaitTable(service, "added");
    assertThat(service.getCatalog().nameReuses()).containsKey(new TableName("a", "original"));
  }

  /** Returns an exchange whose answers to state requests wait for {@code delay}. */
  @SuppressWarnings("unchecked")
  private static Exchange delayStateResponses(TcpExchange exchange, Duration delay) {
    return Reflection.newProxy(
        Exchange.class,
        (_, method, arguments) -> {
          if (method.getName().equals("registerCallHandler")
              && arguments[0].equals(CatalogService.StateRequest.class)) {
            var handler = (BiFunction<String, Object, Object>) arguments[1];
            arguments[1] =
                (BiFunction<String, Object, Object>)
                    (sender, request) -> {
                      Uninterruptibles.sleepUninterruptibly(delay);
                      return handler.apply(sender, request);
                    };
          }
          return method.invoke(exchange, arguments);
        });
  }

  private static void awaitSourceError(CatalogService service) {
    await().atMost(TIMEOUT).until(() -> service.findSourceError("a").isPresent());
  }

  private static void awaitTable(CatalogService service, String name) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(service.getCatalog().tables()).containsKey(new TableName("a", name)));
    // A refresh also waits until the running import has been saved.
    service.refreshSource("a");
  }

  private ClusterConfig createConfig(TestPostgres server, String database) throws IOException {
    return TestConfigs.createConfig(
        directory,
        2,
        "sources: [{name: a, region: r0, url: 'postgresql://reader@127.0.0.1:%d/%s'}]\n"
            .formatted(server.getPort(), database));
  }

  private CatalogService startNode(
      ClusterConfig config, String node, String gatewayNode, long epoch) {
    var membership = new FakeMembership(config, node, gatewayNode, epoch, logId);
    var exchange = new TcpExchange(config, node);
    var gateway =
        new SourceGateway(
            config,
            membership,
            exchange,
            new PostgresDriver(_ -> null),
            new SpoolFactory(directory.resolve(node + "-spill"), 1 << 20, 1 << 20),
            directory.resolve(node + "-lag-proofs.json"));
    var service =
        new CatalogService(
            config,
            membership,
            delayStateResponses(exchange, responseDelay),
            gateway,
            directory.resolve(node));
    resources.addAll(List.of(exchange, gateway, service));
    exchange.start();
    service.start();
    return service;
  }
}

package io.crosswind.server.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterators;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.CertificateAuthority;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class TcpExchangeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  sealed interface Request {
    record Echo(byte[] bytes) implements Request {}

    record Fail(String message) implements Request {}
  }

  record Numbered(int number, byte[] bytes) {}

  record UrgentPing() implements Exchange.UrgentRequest {}

  record RedundantPing() implements Exchange.RedundantRequest {}

  @TempDir Path directory;
  private final List<TcpExchange> exchanges = new ArrayList<>();

  @AfterEach
  void closeExchanges() {
    exchanges.forEach(TcpExchange::close);
  }

  @Test
  void deliversMessagesOfEverySizeIntact() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    TcpExchange sender = startExchange(config, "n1");
    Map<Integer, byte[]> received = new ConcurrentHashMap<>();
    startExchange(config, "n0")
        .registerHandler(
            Numbered.class, (_, message) -> received.put(message.number(), message.bytes()));
    await().atMost(TIMEOUT).until(() -> sender.isReachable("n0"));

    Iterator<Exchange.Priority> priorities = Iterators.cycle(Exchange.Priority.values());
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int number = 0; number < 200; number++) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(bytes);
      sent.add(bytes);
      sender.send("n0", new Numbered(number, bytes), priorities.next());
    }

    await().atMost(TIMEOUT).until(() -> received.size() == sent.size());
    received.forEach((number, bytes) -> assertThat(bytes).isEqualTo(sent.get(number)));
    await().atMost(TIMEOUT).until(() -> sender.getLinkCounters("n0").bulkByteCount() > 1_000_000);
  }

  @Test
  void returnsResponsesAndErrorsOfLocalAndRemoteCalls() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    TcpExchange caller = startExchange(config, "n0");
    startExchange(config, "n1");
    await().atMost(TIMEOUT).until(() -> caller.isReachable("n1"));

    for (String node : List.of("n0", "n1")) {
      assertThat(callEcho(caller, node)).isEqualTo("n0 sent 3 bytes");
      assertThatThrownBy(
              () -> caller.call(node, new Request.Fail("bad"), String.class, TIMEOUT).join())
          .cause()
          .isInstanceOfSatisfying(
              QueryException.class,
              failure -> assertThat(failure.getError()).isEqualTo(QueryError.of("22023", "bad")));
    }
  }

  @Test
  void completesAnUrgentCallOnAPlatformThread() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    TcpExchange caller = startExchange(config, "n0");
    var responsePermits = new Semaphore(0);
    for (TcpExchange exchange : List.of(caller, startExchange(config, "n1"))) {
      exchange.registerCallHandler(
          UrgentPing.class,
          (_, _) -> {
            responsePermits.acquireUninterruptibly();
            return true;
          });
    }
    await().atMost(TIMEOUT).until(() -> caller.isReachable("n1"));

    for (String node : List.of("n0", "n1")) {
      CompletableFuture<String> threadName =
          caller
              .call(node, new UrgentPing(), Boolean.class, TIMEOUT)
              .thenApply(_ -> Thread.currentThread().getName());
      responsePermits.release();

      await().atMost(TIMEOUT).until(threadName::isDone);
      assertThat(threadName.join()).as(node).startsWith("urgent-call-");
    }
  }

  @Test
  void refusesTheOldMachineOfAReplacedNode() throws IOException {
    ClusterConfig oldConfig = TestConfigs.createConfig(directory, 2, "sources: []");
    Path file = directory.resolve("crosswind.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace(
                "cluster_port: " + oldConfig.getNode("n0").clusterPort(),
                "cluster_port: " + TestConfigs.findFreePort()));
    TcpExchange peer = startExchange(ConfigLoader.loadConfig(file), "n1");

    startExchange(oldConfig, "n0");
    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(10))
        .until(() -> !peer.isReachable("n0"));

    // The replacement has another name for its address, as it may behind a proxy.
    Files.writeString(file, Files.readString(file).replaceFirst("127.0.0.1", "localhost"));
    startExchange(ConfigLoader.loadConfig(file), "n0");
    await().atMost(TIMEOUT).until(() -> peer.isReachable("n0"));
  }

  @Test
  void refusesAProcessThatDoesNotAnswerAtTheAddressThatItClaims() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    TcpExchange peer = startExchange(config, "n1");

    startExchange(loadConfigWithListenHost("n0", "127.0.0.2"), "n0");
    await()
        .pollDelay(Duration.ofSeconds(1))
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(10))
        .until(() -> !peer.isReachable("n0"));

    startExchange(config, "n0");
    await().atMost(TIMEOUT).until(() -> peer.isReachable("n0"));
  }

  @Test
  void disconnectsFromAProcessWhoseAddressHasMovedToAnother() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    int port = config.getNode("n1").clusterPort();
    var targetHost = new AtomicReference<String>("127.0.0.2");
    try (var _ =
        new ConnectionProxy(port, () -> new Socket(targetHost.get(), port), _ -> Duration.ZERO)) {
      TcpExchange peer = startExchange(config, "n0");
      TcpExchange oldProcess = startExchange(loadConfigWithListenHost("n1", "127.0.0.2"), "n1");
      await().atMost(TIMEOUT).during(Duration.ofSeconds(1)).until(() -> peer.isReachable("n1"));

      targetHost.set("127.0.0.3");
      TcpExchange newProcess = startExchange(loadConfigWithListenHost("n1", "127.0.0.3"), "n1");
      await()
          .atMost(TIMEOUT)
          .during(Duration.ofSeconds(2))
          .until(() -> newProcess.isReachable("n0") && !oldProcess.isReachable("n0"));
    }
  }

  private ClusterConfig loadConfigWithListenHost(String node, String listenHost)
      throws IOException {
    return ConfigLoader.loadConfig(
        Files.writeString(
            directory.resolve(listenHost + ".yaml"),
            Files.readString(directory.resolve("crosswind.yaml"))
                .replace("id: " + node, "id: %s, listen_host: %s".formatted(node, listenHost))));
  }

  @Test
  void failsACallToANodeThatIsAlreadyUnreachableBeforeItsTimeout() throws IOException {
    TcpExchange caller = startExchange(TestConfigs.createConfig(directory, 2, "sources: []"), "n0");

    assertThat(caller.call("n1", new Request.Echo(new byte[3]), String.class, Duration.ofHours(1)))
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withMessageContaining("node n1 is unreachable");
  }

  @Test
  void detectsStoppedNodeAndReconnectsAfterItsRestart() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    TcpExchange caller = startExchange(config, "n0");
    TcpExchange stopped = startExchange(config, "n1");
    await().atMost(TIMEOUT).until(() -> caller.isReachable("n1"));

    stopped.close();
    await().atMost(TIMEOUT).until(() -> !caller.isReachable("n1"));
    startExchange(config, "n1");
    await().atMost(TIMEOUT).until(() -> caller.isReachable("n1"));

    assertThat(callEcho(caller, "n1")).isEqualTo("n0 sent 3 bytes");
  }

  @Test
  void relaysAroundLinkThatCannotConnect() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 4, "sources: []");
    NodeConfig target = config.getNode("n2");
    int unusedPort = config.getNode("n3").clusterPort();
    TcpExchange caller = new TcpExchange(config, "n0");
    exchanges.add(caller);
    caller.updateNodes(
        List.of(
            config.getNode("n1"),
            new NodeConfig(
                "n2", "r2", target.host(), target.host(), 1, 2, unusedPort, true, null)));
    caller.start();
    startExchange(config, "n1");
    TcpExchange callee = startExchange(config, "n2");

    await().atMost(TIMEOUT).until(() -> caller.isReachable("n2") && callee.isReachable("n0"));

    assertThat(callEcho(caller, "n2")).isEqualTo("n0 sent 3 bytes");
    assertThat(caller.getLinkCounters("n2").isConnected()).isFalse();
  }

  @Test
  void failsACallWhoseRequestIsLostBeforeItsTimeout() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    try (ConnectionProxy proxy = startResettingProxy(config.getNode("n2"))) {
      TcpExchange caller = startProxiedCaller(config, proxy);

      assertThat(
              caller.call(
                  "n2", new Request.Echo(createLargePayload()), String.class, Duration.ofHours(1)))
          .failsWithin(TIMEOUT)
          .withThrowableOfType(ExecutionException.class)
          .withMessageContaining("node n2 did not acknowledge the request");
    }
  }

  @Test
  void resendsALostResponseWithoutRunningTheHandlerAgain() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    try (ConnectionProxy proxy = startResettingProxy(config.getNode("n2"))) {
      TcpExchange caller = startProxiedCaller(config, proxy);
      byte[] payload = createLargePayload();
      var callCount = new AtomicInteger();
      exchanges
          .getLast()
          .registerCallHandler(
              Numbered.class, (_, _) -> new Numbered(callCount.incrementAndGet(), payload));

      Numbered response =
          caller.call("n2", new Numbered(0, new byte[0]), Numbered.class, TIMEOUT).join();

      assertThat(response.number()).isEqualTo(1);
      assertThat(response.bytes()).isEqualTo(payload);
    }
  }

  @Test
  void endsACallWhoseSmallResponseIsLostBeforeItsTimeout() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    NodeConfig target = config.getNode("n2");
    var segmentDelay = new AtomicReference<Duration>(Duration.ZERO);
    CompletableFuture<Boolean> response;
    try (var proxy =
        new ConnectionProxy(
            TestConfigs.findFreePort(),
            () -> new Socket(target.host(), target.clusterPort()),
            _ -> segmentDelay.get())) {
      TcpExchange caller = startProxiedCaller(config, proxy);
      exchanges.getLast().registerHandler(Numbered.class, (_, _) -> segmentDelay.set(TIMEOUT));
      response =
          caller.call("n2", new Numbered(0, new byte[0]), Boolean.class, Duration.ofHours(1));
      await().atMost(TIMEOUT).until(() -> TIMEOUT.equals(segmentDelay.get()));
      // The relay starts after the response is sent, so that it cannot carry the response.
      startExchange(config, "n1");
      await().atMost(TIMEOUT).until(() -> !caller.isRouteSilent("n2", "n1"));
    }

    assertThat(response.exceptionally(_ -> false)).succeedsWithin(Duration.ofSeconds(3));
  }

  @Test
  void callSurvivesTheCloseOfAConnectionThatCarriesNoPartOfIt() throws Exception {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    try (ConnectionProxy proxy = startResettingProxy(config.getNode("n2"))) {
      byte[] payload = createLargePayload();
      String payloadHex = HexFormat.of().formatHex(payload);
      var isHeld = new AtomicBoolean();
      var shouldReset = new CompletableFuture<Boolean>();
      proxy.setResetCondition(segment -> {
        boolean isPayload = payloadHex.contains(HexFormat.of().formatHex(segment, 0, 16));
        isHeld.compareAndSet(false, isPayload);
        return isPayload && shouldReset.join();
      });
      CompletableFuture<String> response =
          startProxiedCaller(config, proxy)
              .call("n2", new Request.Echo(payload), String.class, TIMEOUT);
      await().atMost(TIMEOUT).during(Duration.ofMillis(500)).untilTrue(isHeld);

      proxy.closeIdleConnection();
      Thread.sleep(Transport.ROUTE_TIMEOUT.plusMillis(500));
      shouldReset.complete(false);

      assertThat(response).succeedsWithin(TIMEOUT).isEqualTo("n0 sent 131072 bytes");
    }
  }

  @Test
  void failsACallWhoseRequestIsLostBeyondARelay() throws IOException {
    checkRelayLossFailsCall(createLargePayload(), new byte[0], "n1", "n2");
  }

  @Test
  void failsACallWhoseResponseIsLostBeyondARelay() throws IOException {
    checkRelayLossFailsCall(new byte[0], createLargePayload(), "n2", "n1");
  }

  /** Routes the call through n0, whose link to n2 loses the large payload. */
  private void checkRelayLossFailsCall(
      byte[] requestBytes, byte[] responseBytes, String callerNode, String calleeNode)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    try (ConnectionProxy proxy = startResettingProxy(config.getNode("n2"))) {
      Map<String, TcpExchange> endpoints = startRelayedEndpoints(config, proxy);
      requireNonNull(endpoints.get(calleeNode))
          .registerCallHandler(Numbered.class, (_, _) -> new Numbered(0, responseBytes));

      assertThat(
              requireNonNull(endpoints.get(callerNode))
                  .call(
                      calleeNode,
                      new Numbered(0, requestBytes),
                      Numbered.class,
                      Duration.ofHours(1)))
          .failsWithin(TIMEOUT)
          .withThrowableOfType(ExecutionException.class)
          .withMessageContaining("node n0 could not relay a message to node n2");
    }
  }

  @Test
  void endsACallWhoseRelayStopsBeforeItsTimeout() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    try (ConnectionProxy proxy = startResettingProxy(config.getNode("n2"))) {
      TcpExchange caller = requireNonNull(startRelayedEndpoints(config, proxy).get("n1"));
      CompletableFuture<String> response =
          caller.call(
              "n2", new Request.Echo(createLargePayload()), String.class, Duration.ofHours(1));
      await().atMost(TIMEOUT).until(() -> response.isDone() || proxy.hasReset());

      exchanges.getFirst().close();

      assertThat(response.exceptionally(_ -> "")).succeedsWithin(Duration.ofSeconds(3));
    }
  }

  @Test
  void redundantCallBypassesADelayedLinkAndIsServedOnce() throws Exception {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []");
    NodeConfig target = config.getNode("n2");
    Duration delay = Duration.ofMillis(400);
    try (var proxy =
        new ConnectionProxy(
            TestConfigs.findFreePort(),
            () -> new Socket(target.host(), target.clusterPort()),
            _ -> delay)) {
      TcpExchange caller = startProxiedCaller(config, proxy);
      TcpExchange callee = exchanges.getLast();
      startExchange(config, "n1");
      var servedCount = new AtomicInteger();
      callee.registerCallHandler(RedundantPing.class, (_, _) -> servedCount.incrementAndGet());
      List.of(caller, callee)
          .forEach(exchange -> exchange.setCopyRouter((_, _) -> Optional.of("n1")));
      var callCount = new AtomicInteger();

      // A silent link is bypassed by any call.
      await()
          .atMost(TIMEOUT)
          .until(() -> {
            long startNanos = System.nanoTime();
            boolean isDirect = !caller.isLinkSilent("n2") && !callee.isLinkSilent("n0");
            callCount.incrementAndGet();
            caller.call("n2", new RedundantPing(), Integer.class, TIMEOUT).join();
            return isDirect && System.nanoTime() - startNanos < delay.toNanos();
          });
      Thread.sleep(delay.multipliedBy(2));

      assertThat(servedCount).hasValue(callCount.get());
    }
  }

  /** Returns n1 and n2, which prefer n0 as their relay. n0 connects to n2 through {@code proxy}. */
  private Map<String, TcpExchange> startRelayedEndpoints(
      ClusterConfig config, ConnectionProxy proxy) {
    startProxiedCaller(config, proxy);
    TcpExchange proxied = exchanges.getLast();
    TcpExchange direct = startExchange(config, "n1");
    List.of(direct, proxied)
        .forEach(exchange ->
            exchange.setRouter((node, _) -> {
              await()
                  .pollDelay(Duration.ZERO)
                  .atMost(TIMEOUT)
                  .until(() -> !exchange.isRouteSilent(node, "n0"));
              return "n0";
            }));
    await().atMost(TIMEOUT).until(() -> direct.isReachable("n2") && proxied.isReachable("n1"));
    return Map.of("n1", direct, "n2", proxied);
  }

  /** Closes the first connection that carries the bytes of {@link #createLargePayload}. */
  private static ConnectionProxy startResettingProxy(NodeConfig target) throws IOException {
    var proxy =
        new ConnectionProxy(
            TestConfigs.findFreePort(),
            () -> new Socket(target.host(), target.clusterPort()),
            _ -> Duration.ZERO);
    String payloadHex = HexFormat.of().formatHex(createLargePayload());
    var hasReset = new AtomicBoolean();
    proxy.setResetCondition(segment ->
        payloadHex.contains(HexFormat.of().formatHex(segment, 0, 16)) && !hasReset.getAndSet(true));
    return proxy;
  }

  /** Starts n0 and then n2, and returns n0, which connects to n2 through {@code proxy}. */
  private TcpExchange startProxiedCaller(ClusterConfig config, ConnectionProxy proxy) {
    String host = config.getNode("n2").host();
    TcpExchange caller = new TcpExchange(config, "n0");
    exchanges.add(caller);
    caller.updateNodes(
        List.of(
            config.getNode("n1"),
            new NodeConfig("n2", "r2", host, host, 1, 2, proxy.getPort(), true, null)));
    caller.start();
    TcpExchange callee = startExchange(config, "n2");
    await().atMost(TIMEOUT).until(() -> caller.isReachable("n2") && callee.isReachable("n0"));
    return caller;
  }

  private static byte[] createLargePayload() {
    byte[] payload = new byte[128 << 10];
    new Random(1).nextBytes(payload);
    return payload;
  }

  @Test
  void acceptsOnlyTheClustersOwnCertificateOfTheGreetingNode() throws IOException {
    ClusterConfig config =
        TestConfigs.createConfig(directory, 4, "sources: []\nsecurity: {certificate_dir: own}");
    Path own = directory.resolve("own");
    CertificateAuthority authority = CertificateAuthority.openDirectory(own);
    authority.issueCertificate(config.getNode("n2"), List.of());
    authority.issueCertificate(config.getNode("n3"), List.of());
    CertificateAuthority.openDirectory(directory.resolve("other"))
        .issueCertificate(config.getNode("n0"), List.of());
    for (String suffix : List.of(".crt", ".key")) {
      Files.copy(directory.resolve("other", "n0" + suffix), own.resolve("n0" + suffix));
      Files.copy(own.resolve("n2" + suffix), own.resolve("n1" + suffix));
    }
    TcpExchange listener = startExchange(config, "n3");
    List.of("n0", "n1", "n2").forEach(node -> startExchange(config, node));

    await()
        .during(Duration.ofSeconds(1))
        .atMost(TIMEOUT)
        .until(() ->
            listener.isReachable("n2")
                && !listener.isReachable("n0")
                && !listener.isReachable("n1"));

    assertThat(callEcho(listener, "n2")).isEqualTo("n3 sent 3 bytes");
  }

  private static String callEcho(Exchange caller, String node) {
    return caller.call(node, new Request.Echo(new byte[3]), String.class, TIMEOUT).join();
  }

  private TcpExchange startExchange(ClusterConfig config, String node) {
    TcpExchange exchange = new TcpExchange(config, node);
    exchanges.add(exchange);
    exchange.registerCallHandler(
        Request.class,
        (sender, request) ->
            switch (request) {
              case Request.Echo echo -> "%s sent %d bytes".formatted(sender, echo.bytes().length);
              case Request.Fail fail -> throw new QueryException("22023", fail.message());
            });
    exchange.start();
    return exchange;
  }
}

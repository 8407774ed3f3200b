package io.crosswind.server.exchange;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.OperatingSystemMXBean;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeCertificate;
import io.crosswind.server.config.NodeConfig;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves envelopes between nodes, directly or through one relay, and decides which nodes are
 * reachable. One event loop thread owns all links.
 */
final class Transport implements AutoCloseable {
  private static final OperatingSystemMXBean PROCESS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);
  private static final long TICK_MILLIS = 250;
  private static final int IDLE_TICKS_PER_HEARTBEAT = 2;
  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SILENCE_CHECK_MILLIS = 50;
  private static final long ROUTE_RETRY_MILLIS = 50;
  private static final int MAX_ROUTE_RETRY_COUNT = 20;
  static final Duration ROUTE_TIMEOUT =
      Duration.ofMillis(MAX_ROUTE_RETRY_COUNT * ROUTE_RETRY_MILLIS);

  /** After a pause of this length, the other nodes may have given this one up. */
  private static final long MIN_PAUSE_MICROS = TimeUnit.MILLISECONDS.toMicros(1_500);

  private static final long RESUME_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(3);

  /** The end of a pause of this process, and the nodes that were reachable before it. */
  private record Resumption(long clockMicros, Set<String> nodes) {}

  private final NodeConfig localNode;
  private final FailureDetector detector;
  private volatile FailureDetector.Verdict verdict = FailureDetector.Verdict.HEALTHY;
  private List<String> announcedOverdueNodes = List.of();
  private volatile long tickDueMicros = Long.MAX_VALUE;
  private long tickCpuNanos = PROCESS.getProcessCpuTime();
  private volatile Resumption resumption = new Resumption(0, Set.of());
  private Set<String> previousTickNodes = Set.of();
  private final long incarnation = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final long startNanos = System.nanoTime();
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("exchange", true), EpollIoHandler.newFactory());
  private final Connector connector;
  private final BiConsumer<String, Envelope> receiver;
  private final BiFunction<Envelope.Route, Long, Transmission> relayTransmissionFactory;
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private final List<Runnable> reachabilityListeners = new CopyOnWriteArrayList<>();
  private final RateLimiter rejectionLogLimiter = RateLimiter.create(0.2);
  private List<String> announcedSilentNodes = List.of();
  private volatile Set<String> reachableNodes;
  private int ticksPerHeartbeat = 1;
  private volatile long activityNanos = startNanos;
  private volatile boolean isSuspended;
  private volatile Runnable linkFailureListener = () -> {};
  private volatile LinkObserver observer = new LinkObserver() {};

  /**
   * @param receiver gets the origin and each envelope for this node, on the event loop
   * @param relayTransmissionFactory gets the route and call ID of each envelope for another node
   */
  Transport(
      ClusterConfig config,
      String nodeId,
      BiConsumer<String, Envelope> receiver,
      BiFunction<Envelope.Route, Long, Transmission> relayTransmissionFactory) {
    this.receiver = receiver;
    this.relayTransmissionFactory = relayTransmissionFactory;
    localNode = config.getNode(nodeId);
    reachableNodes = Set.of(nodeId);
    detector = new FailureDetector(nodeId, () -> readClockMicros() / 1_000);
    connector =
        new Connector(this, eventLoop, NodeCertificate.findFiles(config.security(), nodeId));
    updateNodes(config.nodes());
  }

  void start() {
    connector.bindListener(localNode);
    runOnEventLoop(this::handleTick);
  }

  void updateNodes(List<NodeConfig> nodes) {
    runOnEventLoop(() -> {
      for (Link link : List.copyOf(links.values())) {
        if (nodes.stream().noneMatch(node -> hasSameAddress(node, link.getPeer()))) {
          links.remove(link.getPeer().id());
          link.closeConnections();
        }
      }
      nodes.stream()
          .filter(node -> !node.id().equals(localNode.id()))
          .forEach(node -> links.computeIfAbsent(node.id(), _ -> new Link(this, node)));
      detector.updatePeers(listOtherNodes());
    });
  }

  String getLocalNode() {
    return localNode.id();
  }

  String formatLocalAddress() {
    return formatAddress(localNode);
  }

  static String formatAddress(NodeConfig node) {
    return node.host() + ":" + node.clusterPort();
  }

  /** Completes once the probe has ended, with or without an answer. */
  CompletableFuture<Boolean> probeAddress(Link link) {
    return connector.startDial(link.getPeer(), ConnectionHandler.PROBE_LANE_INDEX);
  }

  long getIncarnation() {
    return incarnation;
  }

  long readClockMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos) + 1;
  }

  @Nullable Link findLink(String node) {
    return links.get(node);
  }

  List<String> listOtherNodes() {
    return List.copyOf(links.keySet());
  }

  LinkObserver getObserver() {
    return observer;
  }

  void setObserver(LinkObserver newObserver) {
    observer = newObserver;
  }

  boolean isReachable(String node) {
    return reachableNodes.contains(node);
  }

  /** Confined to the event loop. */
  FailureDetector getDetector() {
    return detector;
  }

  FailureDetector.Verdict getVerdict() {
    return verdict;
  }

  /** See {@link TcpExchange#isResuming}. */
  boolean isResuming(Predicate<String> isNodeUp) {
    long nowMicros = readClockMicros();
    if (nowMicros - tickDueMicros > MIN_PAUSE_MICROS) {
      return true;
    }
    Resumption last = resumption;
    return nowMicros - last.clockMicros() < RESUME_TIMEOUT_MICROS
        && last.nodes().stream()
            .flatMap(node -> Stream.ofNullable(links.get(node)))
            .anyMatch(link ->
                !link.hasAnsweredSince(last.clockMicros()) || !isNodeUp.test(link.getPeer().id()));
  }

  void addReachabilityListener(Runnable listener) {
    reachabilityListeners.add(listener);
  }

  void setLinkFailureListener(Runnable listener) {
    linkFailureListener = listener;
  }

  /** Called when any link of the cluster may have lost messages. */
  void reportLinkFailure() {
    linkFailureListener.run();
  }

  /** While suspended, this node has no connections, like one that has exited. */
  void setSuspended(boolean shouldSuspend) {
    isSuspended = shouldSuspend;
    if (shouldSuspend) {
      runOnEventLoop(() -> {
        links.values().forEach(Link::closeConnections);
        updateReachability();
      });
    }
  }

  /** Records a message that a query waits for. */
  void recordActivity() {
    activityNanos = System.nanoTime();
  }

  boolean isBusy() {
    return System.nanoTime() - activityNanos < IDLE_DELAY_NANOS;
  }

  boolean isSuspended() {
    return isSuspended;
  }

  boolean shouldLogRejection() {
    return rejectionLogLimiter.tryAcquire();
  }

  /** Runs {@code task} unless the transport is closed. */
  void runOnEventLoop(Runnable task) {
    try {
      eventLoop.execute(() -> runLogged(task));
    } catch (RejectedExecutionException closed) {
      LOGGER.debug("dropped a task after shutdown", closed);
    }
  }

  private void sendDirect(String node, Envelope envelope, Transmission transmission) {
    Link link = links.get(node);
    if (link != null && link.hasConnection(LinkConnection.CONTROL)) {
      link.sendEnvelope(envelope, transmission);
    } else {
      transmission.markLost();
    }
  }

  void sendThrough(
      String node, @Nullable String relayNode, Envelope envelope, Transmission transmission) {
    if (relayNode == null) {
      sendDirect(node, envelope, transmission);
    } else {
      sendDirect(
          relayNode, envelope.withRoute(new Envelope.Route(localNode.id(), node)), transmission);
    }
  }

  /** Sends on the best path. If there is none, waits up to a second for one to appear. */
  void routeEnvelope(
      String node,
      @Nullable String preferredRelay,
      Envelope envelope,
      Transmission transmission,
      int retryCount) {
    Link direct = links.get(node);
    if (direct == null) {
      transmission.markLost();
      return;
    }
    String relayNode = resolveRelay(node, preferredRelay);
    if (relayNode != null || direct.hasConnection(LinkConnection.CONTROL)) {
      sendThrough(node, relayNode, envelope, transmission);
    } else if (retryCount < MAX_ROUTE_RETRY_COUNT) {
      var _ =
          eventLoop.schedule(
              () -> routeEnvelope(node, null, envelope, transmission, retryCount + 1),
              ROUTE_RETRY_MILLIS,
              TimeUnit.MILLISECONDS);
    } else {
      transmission.markLost();
    }
  }

  void receiveEnvelope(String sender, Envelope envelope) {
    Envelope.Route route = envelope.route();
    if (route == null || route.target().equals(localNode.id())) {
      runLogged(() -> receiver.accept(route == null ? sender : route.origin(), envelope));
    } else {
      sendDirect(
          route.target(), envelope, relayTransmissionFactory.apply(route, envelope.callId()));
    }
  }

  void handleConnected(Link link) {
    connector.dialMissingConnections(link);
    sendHeartbeats();
  }

  /** Tells the peers at once, so that they need not wait a tick to agree that a node has died. */
  void handleDisconnected() {
    reportLinkFailure();
    runOnEventLoop(this::sendHeartbeats);
  }

  /**
   * A node is reachable if this node hears it, or hears a node that does, and it hears some node.
   */
  void updateReachability() {
    List<Link> heardLinks = links.values().stream().filter(Link::isHeard).toList();
    Set<String> nodes = new HashSet<>(Set.of(localNode.id()));
    for (String node : links.keySet()) {
      if (heardLinks.stream()
          .anyMatch(link -> link.getPeer().id().equals(node) || link.hearsNode(node))) {
        nodes.add(node);
      }
    }
    heardLinks.stream()
        .filter(this::hasInboundFailure)
        .forEach(link -> nodes.remove(link.getPeer().id()));
    FailureDetector.Verdict newVerdict = detector.updateVerdict();
    if (!nodes.equals(reachableNodes) || !newVerdict.equals(verdict)) {
      if (!nodes.containsAll(reachableNodes)
          || !verdict.suspectedNodes().containsAll(newVerdict.suspectedNodes())) {
        reportLinkFailure();
      }
      reachableNodes = nodes;
      verdict = newVerdict;
      reachabilityListeners.forEach(Transport::runLogged);
    }
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /**
   * A node whose incoming packets are dropped keeps sending heartbeats until its window is full.
   */
  private boolean hasInboundFailure(Link link) {
    return !link.hearsNode(localNode.id())
        && links.keySet().stream()
            .noneMatch(node -> !node.equals(link.getPeer().id()) && link.hearsNode(node));
  }

  /** An idle node skips every other tick, and checks for silence only at its ticks. */
  private void handleTick() {
    int elapsedTickCount = ticksPerHeartbeat;
    ticksPerHeartbeat = isBusy() ? 1 : IDLE_TICKS_PER_HEARTBEAT;
    long delayMillis =
        Timeouts.alignDelay(Duration.ofMillis(ticksPerHeartbeat * TICK_MILLIS)).toMillis();
    scheduleTask(this::handleTick, delayMillis);
    measureLateness(delayMillis);
    for (Link link : links.values()) {
      link.handleTicks(elapsedTickCount);
      connector.dialMissingConnections(link);
    }
    sendHeartbeats();
    // A peer's heartbeat can be overdue before the next tick only if it has been silent for a
    // while.
    if (ticksPerHeartbeat == 1) {
      LongStream.concat(
              detector.listTimeoutMillis(),
              links.values().stream().mapToLong(Link::getMillisUntilSilent))
          .filter(millis -> millis > 0 && millis < TICK_MILLIS)
          .map(millis -> Math.ceilDiv(millis, SILENCE_CHECK_MILLIS) * SILENCE_CHECK_MILLIS)
          .distinct()
          .forEach(millis -> scheduleTask(this::announceSilence, millis));
    }
  }

  private void measureLateness(long nextDelayMillis) {
    long nowMicros = readClockMicros();
    long latenessMicros = Math.max(0, nowMicros - tickDueMicros);
    long cpuNanos = PROCESS.getProcessCpuTime();
    detector.recordTick(
        TimeUnit.MICROSECONDS.toMillis(latenessMicros),
        (double) (cpuNanos - tickCpuNanos) / 1e6 / CORE_COUNT);
    tickCpuNanos = cpuNanos;
    if (latenessMicros > MIN_PAUSE_MICROS) {
      resumption = new Resumption(nowMicros, previousTickNodes);
    }
    previousTickNodes = reachableNodes;
    tickDueMicros = nowMicros + TimeUnit.MILLISECONDS.toMicros(nextDelayMillis);
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    var _ = eventLoop.schedule(() -> runLogged(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  private void sendHeartbeats() {
    List<String> unheardNodes =
        links.values().stream()
            .filter(link -> !link.isHeard())
            .map(link -> link.getPeer().id())
            .toList();
    announcedSilentNodes = listSilentNodes();
    FailureDetector.Report report = detector.createReport();
    announcedOverdueNodes = report.overdueNodes();
    links
        .values()
        .forEach(link ->
            link.sendHeartbeat(
                unheardNodes, announcedSilentNodes, ticksPerHeartbeat * TICK_MILLIS, report));
    updateReachability();
  }

  /** Tells the peers at once that this node can no longer relay to some node, or misses it. */
  private void announceSilence() {
    if (!announcedSilentNodes.containsAll(listSilentNodes())
        || !announcedOverdueNodes.containsAll(detector.createReport().overdueNodes())) {
      sendHeartbeats();
    }
  }

  private List<String> listSilentNodes() {
    return links.values().stream().filter(Link::isSilent).map(link -> link.getPeer().id()).toList();
  }

  /** Returns the preferred relay if it works, else the nearest one if the direct link is silent. */
  @Nullable String resolveRelay(String node, @Nullable String preferredRelay) {
    Link preferred = preferredRelay == null ? null : links.get(preferredRelay);
    if (preferred != null && preferred.canRelayTo(node)) {
      return preferredRelay;
    }
    Link direct = links.get(node);
    if (direct == null || !direct.isSilent()) {
      return null;
    }
    return links.values().stream()
        .filter(link -> link.canRelayTo(node))
        .min(Comparator.comparingInt(Link::getMinRttMillis))
        .map(link -> link.getPeer().id())
        .orElse(null);
  }

  private static boolean hasSameAddress(NodeConfig left, NodeConfig right) {
    return left.id().equals(right.id())
        && left.host().equals(right.host())
        && left.clusterPort() == right.clusterPort();
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException failure) {
      LOGGER.error("a task on the exchange's event loop failed", failure);
    }
  }
}

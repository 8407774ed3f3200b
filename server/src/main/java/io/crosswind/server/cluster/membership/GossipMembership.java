package io.crosswind.server.cluster.membership;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.cluster.raft.ElectionPolicy;
import io.crosswind.server.cluster.raft.LogPosition;
import io.crosswind.server.cluster.raft.RaftVoter;
import io.crosswind.server.cluster.view.ViewTable;
import io.crosswind.server.concurrent.SerialExecutors;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.scheduling.ConnectionBudget;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the {@link Membership} from the exchange's reachability and each node's status. */
public final class GossipMembership implements Membership {
  private static final Logger LOGGER = LoggerFactory.getLogger(GossipMembership.class);

  /** Just below the second after which a settled node publishes again. */
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** Repeats a status that a broken connection may have lost. */
  private static final long UNCHANGED_STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RECONNECTION_POLL_INTERVAL = Duration.ofMillis(25);

  /** Outlasts the inputs of a stage that is retried after the loss of a node. */
  private static final Duration HEAP_EXHAUSTION_RETENTION = Duration.ofHours(1);

  private record FetchGateways() implements Exchange.UrgentRequest {}

  private record FetchViews() {}

  /**
   * {@code sinceNanos} is when {@code isUp} last changed. A node is up again with its next status.
   */
  private record Peer(NodeStatus status, long statusNanos, boolean isUp, long sinceNanos) {}

  private final String localNode;
  private final TcpExchange exchange;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, Long> recoveryNanos = new ConcurrentHashMap<>();
  private Set<String> impairedNodes = Set.of();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<Long, LogPosition> committedPositions = new ConcurrentHashMap<>();
  private final GossipedTable<GatewayTable> gateways;
  private final GossipedTable<ViewTable> views;
  private final List<Runnable> viewListeners = new CopyOnWriteArrayList<>();
  private final Executor viewListenerExecutor = SerialExecutors.createExecutor("view-listeners", 1);
  private final AtomicBoolean isStatusDue = new AtomicBoolean(true);
  private final Executor listenerExecutor =
      SerialExecutors.createExecutor("membership-listeners", 1);
  private volatile ClusterConfig config;
  private volatile Set<String> standbyEligibleServers;
  private volatile Set<String> standbyServers = Set.of();
  private volatile long logId;
  private volatile long lastLeaderLogId;
  private volatile BooleanSupplier isLogComplete = () -> true;
  private volatile BooleanSupplier isHeapNearlyFull = () -> false;
  private volatile long heapExhaustionNanos =
      System.nanoTime() - HEAP_EXHAUSTION_RETENTION.toNanos();
  private volatile boolean isStopping;
  private volatile Optional<String> diskProblem = Optional.empty();
  private volatile Optional<String> logProblem = Optional.empty();
  private final Set<String> stalls = ConcurrentHashMap.newKeySet();
  private volatile Runnable diskCheck = () -> {};
  private volatile Runnable roleListener = () -> {};
  private long lastStatusNanos;
  private long lastChangeNanos;
  private long lastSequenceNumber;

  public GossipMembership(ClusterConfig config, String localNode, TcpExchange exchange) {
    this.config = config;
    standbyEligibleServers = listStandbyEligibleServers(config);
    this.localNode = localNode;
    this.exchange = exchange;
    exchange.registerHandler(NodeStatus.class, this::receiveStatus);
    gateways =
        new GossipedTable<>(
            exchange,
            new FetchGateways(),
            GatewayTable.class,
            GatewayTable.EMPTY,
            GatewayTable::version,
            this::scheduleNotification);
    views =
        new GossipedTable<>(
            exchange,
            new FetchViews(),
            ViewTable.class,
            ViewTable.EMPTY,
            ViewTable::version,
            () -> viewListenerExecutor.execute(() -> viewListeners.forEach(Runnable::run)));
    exchange.addReachabilityListener(this::handleReachabilityChange);
  }

  @Override
  public String getLocalNode() {
    return localNode;
  }

  @Override
  public long getIncarnation(String node) {
    Peer peer = peers.get(node);
    return node.equals(localNode)
        ? exchange.getIncarnation()
        : peer == null ? 0 : peer.status().incarnation();
  }

  @Override
  public boolean isAlive(String node) {
    return node.equals(localNode) || findStatus(node).isPresent();
  }

  @Override
  public boolean isSuspected(String node) {
    return exchange.getVerdict().suspectedNodes().contains(node);
  }

  @Override
  public boolean isImpaired(String node) {
    return isSuspected(node) || exchange.getVerdict().slowNodes().contains(node);
  }

  /** Returns whether this node has just resumed from a pause, so that its view is outdated. */
  public boolean isResuming() {
    return exchange.isResuming(this::isAlive);
  }

  @Override
  public void awaitReconnection() {
    long startNanos = System.nanoTime();
    while (isResuming() && System.nanoTime() - startNanos < RECONNECTION_TIMEOUT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(RECONNECTION_POLL_INTERVAL);
    }
  }

  @Override
  public boolean isWorthWaitingFor(String node, long workStartNanos) {
    Peer peer = peers.get(node);
    if (peer == null || isAlive(node)) {
      return false;
    }
    long nowNanos = System.nanoTime();
    long downNanos = peer.isUp() ? nowNanos : peer.sinceNanos();
    return nowNanos - downNanos
        < FailoverDelay.computeDelay(
                Duration.ofNanos(downNanos - workStartNanos), exchange.hasPeerClosed(node))
            .toNanos();
  }

  /**
   * Returns when {@code node} took its oldest open snapshot of {@code server}, as last reported.
   */
  public Optional<Long> findSnapshotStartNanos(String node, String server) {
    return Optional.ofNullable(peers.get(node))
        .flatMap(peer ->
            Optional.ofNullable(peer.status().snapshotAgeMillis().get(server))
                .map(ageMillis -> peer.statusNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis)));
  }

  @Override
  public boolean isDraining(String node) {
    return node.equals(localNode)
        ? findDrainReason().isPresent()
        : findStatus(node).filter(status -> status.role().isDraining()).isPresent();
  }

  @Override
  public Optional<String> findDrainReason() {
    return isStopping
        ? Optional.of("the node is shutting down")
        : diskProblem.or(() -> logProblem).or(() -> stalls.stream().findFirst());
  }

  @Override
  public List<NodeConfig> listNodes() {
    return config.nodes();
  }

  @Override
  public Optional<String> findGateway(String server) {
    return findAssignment(server).map(GatewayTable.Assignment::node).filter(this::isAlive);
  }

  /** A replica needs no standby gateway, because queries can move to its primary. */
  private static Set<String> listStandbyEligibleServers(ClusterConfig config) {
    return config.listServers().stream()
        .collect(Collectors.groupingBy(ServerConfig::formatEndpoint))
        .values()
        .stream()
        .filter(servers ->
            config.nodes().size() > 1
                && servers.stream()
                    .allMatch(
                        server -> !server.isReplica() && server.url().protocol().hasStandbys()))
        .filter(servers ->
            servers.stream()
                .map(server -> new ConnectionBudget.Settings(1, server.maxConnections()))
                .reduce(ConnectionBudget.Settings::merge)
                .orElseThrow()
                .allowsStandby())
        .flatMap(List::stream)
        .map(ServerConfig::name)
        .collect(Collectors.toSet());
  }

  @Override
  public boolean allowsStandbyGateway(String server) {
    return standbyEligibleServers.contains(server);
  }

  @Override
  public boolean isStandbyGateway(String server) {
    return standbyServers.contains(server);
  }

  public void setStandbyServers(Set<String> servers) {
    if (!servers.equals(standbyServers)) {
      standbyServers = servers;
      scheduleNotification();
    }
  }

  /** Returns whether {@code node} had a responsive session with {@code server} when last heard. */
  public boolean isConnected(String node, String server) {
    Peer peer = peers.get(node);
    return peer != null && peer.status().role().connectedServers().contains(server);
  }

  @Override
  public Optional<String> findOtherConnectedNode(String server) {
    return listNodes().stream()
        .map(NodeConfig::id)
        .filter(node ->
            !node.equals(localNode)
                && isConnected(node, server)
                && isAlive(node)
                && !isDraining(node))
        .findFirst();
  }

  /** A node that knows no leader may be cut off itself, and so counts every node as alive. */
  @Override
  public boolean mayUseSession(String node, String server) {
    return isConnected(node, server)
        && (isAlive(node)
            || findLeader().isEmpty()
            || findSnapshotStartNanos(node, server)
                .filter(startNanos -> isWorthWaitingFor(node, startNanos))
                .isPresent());
  }

  @Override
  public long getGatewayEpoch(String server) {
    return findAssignment(server).map(GatewayTable.Assignment::epoch).orElse(0L);
  }

  @Override
  public int getRttMillis(String node) {
    return exchange.getMinRttMillis(node);
  }

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public void updateConfig(ClusterConfig newConfig) {
    standbyEligibleServers = listStandbyEligibleServers(newConfig);
    config = newConfig;
    notifyListeners();
  }

  @Override
  public boolean isStopping() {
    return isStopping;
  }

  public void beginDrain() {
    isStopping = true;
    notifyListeners();
  }

  @Override
  public boolean hasDiskProblem() {
    return diskProblem.isPresent();
  }

  /** The node drains while {@code problem} is present. */
  public void setDiskProblem(Optional<String> problem) {
    diskProblem = problem;
    notifyListeners();
  }

  /** {@code listener} runs after any node's role has changed, and must not block. */
  public void setRoleListener(Runnable listener) {
    roleListener = listener;
  }

  public void setDiskCheck(Runnable check) {
    diskCheck = check;
  }

  @Override
  public void checkDisk() {
    diskCheck.run();
  }

  /** The node drains while {@code problem} is present. */
  public void setLogProblem(Optional<String> problem) {
    logProblem = problem;
    scheduleNotification();
  }

  /**
   * A stalled node cannot even drain, because any of its threads may be blocked. It closes its
   * connections instead, so that the others take its work as they do after a crash.
   */
  public void setStalled(String reason, boolean isStalled) {
    synchronized (stalls) {
      if (isStalled ? stalls.add(reason) : stalls.remove(reason)) {
        exchange.setSuspended(!stalls.isEmpty());
        scheduleNotification();
        if (isStalled) {
          LOGGER.error("{}; leaving the cluster until it does", reason);
        } else {
          LOGGER.info("recovered from: {}", reason);
        }
      }
    }
  }

  public List<String> listConfiguredVoters() {
    return config.nodes().stream().filter(NodeConfig::isVoter).map(NodeConfig::id).toList();
  }

  /** Returns the latest status of a live node. */
  public Optional<NodeStatus> findStatus(String node) {
    return Optional.ofNullable(peers.get(node))
        .filter(peer -> peer.isUp() && exchange.isReachable(node))
        .map(Peer::status);
  }

  public List<NodeStatus> listStatuses() {
    return listNodes().stream().flatMap(node -> findStatus(node.id()).stream()).toList();
  }

  public List<String> listMissingNodes() {
    return listNodes().stream().map(NodeConfig::id).filter(node -> !isAlive(node)).toList();
  }

  /** Returns the live nodes that are not draining. */
  public List<NodeConfig> listAvailableNodes() {
    return listNodes().stream()
        .filter(node -> isAlive(node.id()) && !isDraining(node.id()))
        .toList();
  }

  /** Returns whether the node's current process has been alive for {@code duration}. */
  public boolean hasBeenAliveFor(String node, Duration duration) {
    Peer peer = peers.get(node);
    return peer != null
        && peer.isUp()
        && System.nanoTime() - peer.sinceNanos() >= duration.toNanos();
  }

  /** Returns whether {@code node} has been alive and unimpaired for {@code duration}. */
  public boolean hasBeenHealthyFor(String node, Duration duration) {
    Long recoveredNanos = recoveryNanos.get(node);
    return hasBeenAliveFor(node, duration)
        && !isImpaired(node)
        && (recoveredNanos == null || System.nanoTime() - recoveredNanos >= duration.toNanos());
  }

  /** Returns whether every node has been heard, or has had the time to be heard. */
  public boolean isViewComplete(Duration startupTimeout) {
    return listStatuses().size() == listNodes().size()
        || hasBeenAliveFor(localNode, startupTimeout);
  }

  /**
   * Returns the live node that claims leadership in the highest term. One that {@link
   * #mayLeadMinority} ranks last, because the terms of diverged logs are unrelated.
   */
  @Override
  public Optional<String> findLeader() {
    return listNodes().stream()
        .map(NodeConfig::id)
        .filter(node -> getLeaderTerm(node) > 0)
        .max(
            Comparator.comparing((String node) -> !mayLeadMinority(node))
                .thenComparingLong(this::getLeaderTerm));
  }

  /**
   * Returns whether the log of {@code leader} lists other voters than the configuration, while most
   * configured voters are down or have a log that does not list the same voters as that leader's.
   */
  public boolean mayLeadMinority(String leader) {
    Set<String> configuredVoters = Set.copyOf(listConfiguredVoters());
    Set<String> leaderVoters =
        findStatus(leader).map(status -> status.role().activeVoters()).orElse(Set.of());
    return !leaderVoters.equals(configuredVoters)
        && configuredVoters.stream()
                .filter(node ->
                    findStatus(node)
                        .map(NodeStatus::role)
                        .map(role -> role.hasLog() && !role.activeVoters().equals(leaderVoters))
                        .orElse(true))
                .count()
            > configuredVoters.size() / 2;
  }

  /** Returns whether the last leader that this process has heard from led {@code leaderLogId}. */
  public boolean hasSeenLeader(long leaderLogId) {
    return leaderLogId != 0 && leaderLogId == lastLeaderLogId;
  }

  /**
   * Includes a leader that {@code raft} follows before it has committed and claimed its role.
   * Excludes an impaired one, so that the voters replace it.
   */
  public Optional<Long> findLeaderTerm(RaftVoter.State raft) {
    return raft.followedLeader() != null
            && isVoterRunning(raft.followedLeader())
            && !isReplaceable(raft.followedLeader())
        ? Optional.of(raft.term())
        : findLeader().filter(leader -> !isReplaceable(leader)).map(this::getLeaderTerm);
  }

  /**
   * A slow leader may never find the moment to hand over, so the other voters do not wait for it.
   */
  private boolean isReplaceable(String leader) {
    return !leader.equals(localNode) && isImpaired(leader);
  }

  /** A live node's Raft server stops on a full disk, and has not yet started after a restart. */
  public boolean isVoterRunning(String node) {
    return findStatus(node).filter(status -> !status.role().activeVoters().isEmpty()).isPresent();
  }

  public long getHighestCommittedIndex() {
    return committedPositions.getOrDefault(logId, LogPosition.NONE).index();
  }

  public Set<LogPosition> listCommittedPositions() {
    return Set.copyOf(committedPositions.values());
  }

  public boolean doesLogExist() {
    return !committedPositions.isEmpty()
        || listStatuses().stream().anyMatch(status -> status.role().hasLog());
  }

  private void recordCommit(LogPosition position) {
    if (position.index() >= 0 || position.voterChangeCount() > 0) {
      committedPositions.merge(
          position.logId(),
          position,
          BinaryOperator.maxBy(
              Comparator.comparingInt(LogPosition::voterChangeCount)
                  .thenComparing(LogPosition.ORDER)));
    }
  }

  /** See {@link ElectionPolicy#lacksVoterChange}. */
  public boolean lacksVoterChange(long copyLogId, int voterChangeCount) {
    return voterChangeCount
        < committedPositions.getOrDefault(copyLogId, LogPosition.NONE).voterChangeCount();
  }

  @Override
  public long getLogId() {
    return logId;
  }

  private synchronized void switchLog(long newLogId) {
    if (newLogId != logId) {
      logId = newLogId;
      gateways.switchLog(newLogId);
      views.switchLog(newLogId);
    }
  }

  public void setHeapCheck(BooleanSupplier check) {
    isHeapNearlyFull = check;
  }

  @Override
  public boolean hasRecentHeapExhaustion() {
    return System.nanoTime() - heapExhaustionNanos < HEAP_EXHAUSTION_RETENTION.toNanos();
  }

  public void setLogCompletenessCheck(BooleanSupplier check) {
    isLogComplete = check;
  }

  @Override
  public boolean isCopyingLog() {
    return findLeader()
        .flatMap(this::findStatus)
        .filter(leader ->
            leader.role().activeVoters().contains(localNode)
                ? !isLogComplete.getAsBoolean()
                : listConfiguredVoters().contains(localNode))
        .isPresent();
  }

  @Override
  public boolean isServerUnreachable(String server) {
    return listStatuses().stream()
        .noneMatch(status -> status.role().serverReachability().getOrDefault(server, true));
  }

  public GossipedTable<GatewayTable> getGateways() {
    return gateways;
  }

  public GossipedTable<ViewTable> getViews() {
    return views;
  }

  public void addViewListener(Runnable listener) {
    viewListeners.add(listener);
  }

  /** Sends this node's status if it is due. Called by one thread. */
  public void publishStatus(
      RaftVoter.State raft,
      boolean hasLog,
      Set<String> usersOverLogBudget,
      Map<String, Integer> regionRttMillis,
      ServerChecker.Findings servers) {
    if (raft.leaderTerm() > 0) {
      switchLog(raft.lastPosition().logId());
    }
    var role =
        new NodeStatus.Role(
            isDraining(localNode),
            isStopping,
            raft.leaderTerm(),
            hasLog,
            isLogComplete.getAsBoolean(),
            logId,
            gateways.getVersion(),
            views.getVersion(),
            raft.voters(),
            Set.copyOf(listConfiguredVoters()),
            usersOverLogBudget,
            findLeaderTerm(raft).isPresent() ? null : raft.lastPosition(),
            servers.reachability(),
            raft.voterChangeCount(),
            servers.connectedServers(),
            isHeapNearlyFull.getAsBoolean());
    recordCommit(raft.committedPosition());
    boolean isChanged =
        findStatus(localNode).filter(status -> status.role().equals(role)).isEmpty();
    boolean isUpdateDue = isStatusDue.getAndSet(false) || isChanged;
    if (!isUpdateDue && System.nanoTime() - lastStatusNanos < STATUS_INTERVAL_NANOS) {
      return;
    }
    Map<String, Integer> nodeRttMillis = new TreeMap<>();
    listNodes().forEach(node -> nodeRttMillis.put(node.id(), getRttMillis(node.id())));
    var content =
        new NodeStatus(
            exchange.getIncarnation(),
            lastSequenceNumber,
            role,
            listCommittedPositions(),
            nodeRttMillis,
            regionRttMillis,
            servers.snapshotAgeMillis());
    long nowNanos = System.nanoTime();
    if (isUpdateDue || !findStatus(localNode).equals(Optional.of(content))) {
      lastChangeNanos = nowNanos;
    }
    if (nowNanos - lastChangeNanos > 3 * STATUS_INTERVAL_NANOS
        && nowNanos - lastStatusNanos < UNCHANGED_STATUS_INTERVAL_NANOS) {
      return;
    }
    lastStatusNanos = nowNanos;
    NodeStatus status = content.withSequenceNumber(++lastSequenceNumber);
    receiveStatus(localNode, status);
    Exchange.Priority priority =
        isUpdateDue ? Exchange.Priority.CONTROL : Exchange.Priority.PERIODIC;
    listNodes().stream()
        .map(NodeConfig::id)
        .filter(node -> !node.equals(localNode) && exchange.isReachable(node))
        .forEach(node -> exchange.send(node, status, priority));
  }

  private void receiveStatus(String node, NodeStatus status) {
    Peer previous = peers.get(node);
    boolean isSameProcess =
        previous != null && previous.status().incarnation() == status.incarnation();
    if (previous != null
        && isSameProcess
        && status.sequenceNumber() <= previous.status().sequenceNumber()) {
      return;
    }
    status.committedPositions().forEach(this::recordCommit);
    if (status.role().leaderTerm() > 0) {
      lastLeaderLogId = status.role().logId();
    }
    if (previous == null || !isSameProcess || !previous.isUp()) {
      peers.put(node, new Peer(status, System.nanoTime(), true, System.nanoTime()));
      LOGGER.info("node {} is up", node);
      isStatusDue.set(true);
      scheduleNotification();
    } else {
      peers.put(node, new Peer(status, System.nanoTime(), true, previous.sinceNanos()));

      if (!previous.status().role().equals(status.role())) {
        roleListener.run();
      }
      if (previous.status().role().isDraining() != status.role().isDraining()) {
        scheduleNotification();
      }
    }
    NodeStatus.Role role = status.role();
    if (role.logId() != logId && (logId == 0 || findLeader().equals(Optional.of(node)))) {
      switchLog(role.logId());
    }
    if (role.logId() == logId) {
      gateways.observeVersion(node, role.logId(), role.gatewayVersion());
      views.observeVersion(node, role.logId(), role.viewVersion());
    }
  }

  private void recordImpairments() {
    Set<String> nodes =
        Sets.union(exchange.getVerdict().suspectedNodes(), exchange.getVerdict().slowNodes());
    for (String node : Sets.difference(nodes, impairedNodes)) {
      if (isAlive(node)) {
        LOGGER.info("node {} is {}", node, isSuspected(node) ? "suspected" : "slow");
      }
    }
    Sets.difference(impairedNodes, nodes)
        .forEach(node -> recoveryNanos.put(node, System.nanoTime()));
    impairedNodes = nodes;
  }

  private void handleReachabilityChange() {
    recordImpairments();
    peers.forEach((node, peer) -> {
      if (peer.isUp() && !exchange.isReachable(node)) {
        LOGGER.warn("node {} is down", node);
        if (peer.status().role().isHeapNearlyFull()) {
          heapExhaustionNanos = System.nanoTime();
        }
        peers.put(node, new Peer(peer.status(), peer.statusNanos(), false, System.nanoTime()));
      }
    });
    isStatusDue.set(true);
    scheduleNotification();
  }

  /** Returns 0 unless {@code node} leads a log that has every committed change of voters. */
  public long getLeaderTerm(String node) {
    return findStatus(node)
        .map(NodeStatus::role)
        .filter(role -> !lacksVoterChange(role.logId(), role.voterChangeCount()))
        .map(NodeStatus.Role::leaderTerm)
        .orElse(0L);
  }

  private Optional<GatewayTable.Assignment> findAssignment(String server) {
    return Optional.ofNullable(gateways.getTable().assignments().get(server));
  }

  /** Listeners take locks, for which the event loop and its heartbeats must not wait. */
  private void scheduleNotification() {
    listenerExecutor.execute(this::notifyListeners);
  }

  private void notifyListeners() {
    listeners.forEach(Runnable::run);
  }
}

package io.crosswind.server.catalog;

import com.google.common.util.concurrent.RateLimiter;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.catalog.CatalogService.Announcement;
import io.crosswind.server.catalog.CatalogService.StateRequest;
import io.crosswind.server.catalog.CatalogService.StateResponse;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Announces the states of the sources that this node watches, and fetches those of the others. */
final class StateExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateExchange.class);
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);
  private static final int FIRST_RECOVERY_ATTEMPT_COUNT = 4;

  private final Supplier<ClusterConfig> config;
  private final Membership membership;
  private final Exchange exchange;
  private final Map<String, SourceState> states;
  private final Map<String, SourceWatcher> watchers;
  private final BiConsumer<String, SourceState> stateListener;
  private final CancellationToken shutdown;
  private final Map<String, String> reportingNodes = new ConcurrentHashMap<>();
  private final Map<String, FetchLock> fetchLocks = new ConcurrentHashMap<>();
  private final Set<String> fetchingSources = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> announcedIncarnations = new HashMap<>();
  private final RateLimiter announcements =
      RateLimiter.create(1.0 / (double) ANNOUNCEMENT_INTERVAL.toSeconds());
  private final RateLimiter fetches = RateLimiter.create(1);

  /**
   * {@code states} and {@code watchers} are concurrent maps by source. {@code stateListener}
   * receives each state that this object has merged into {@code states}.
   */
  StateExchange(
      Supplier<ClusterConfig> config,
      Membership membership,
      Exchange exchange,
      Map<String, SourceState> states,
      Map<String, SourceWatcher> watchers,
      BiConsumer<String, SourceState> stateListener,
      CancellationToken shutdown) {
    this.config = config;
    this.membership = membership;
    this.exchange = exchange;
    this.states = states;
    this.watchers = watchers;
    this.stateListener = stateListener;
    this.shutdown = shutdown;
    exchange.registerHandler(Announcement.class, this::receiveAnnouncement);
    exchange.registerCallHandler(StateRequest.class, (_, request) -> serveState(request));
  }

  /**
   * Announces this node's sources and fetches those that are not in {@code knownSources}. Called
   * periodically, by one thread.
   */
  void synchronizeStates(Set<String> knownSources) {
    if (announcements.tryAcquire()) {
      announcedIncarnations.clear();
    }
    for (String node : listPeers()) {
      Long incarnation = membership.isAlive(node) ? membership.getIncarnation(node) : 0;
      if (!incarnation.equals(announcedIncarnations.put(node, incarnation))) {
        announceVersions(node, watchers.keySet());
      }
    }
    if (fetches.tryAcquire()) {
      fetchMissingStates(knownSources);
    }
  }

  boolean isReportedByGateway(String source) {
    return membership
        .findGateway(source)
        .filter(node -> node.equals(reportingNodes.get(source)))
        .isPresent();
  }

  void announceSource(String source) {
    listPeers().forEach(node -> announceVersions(node, Set.of(source)));
  }

  void publishState(String source, SourceState state) {
    storeState(membership.getLocalNode(), source, state);
    announceSource(source);
  }

  private void storeState(String reportingNode, String source, SourceState state) {
    reportingNodes.put(source, reportingNode);
    SourceState merged =
        states.merge(source, state, (known, _) -> known.mergeReport(state, membership.getLogId()));
    stateListener.accept(source, merged);
  }

  /**
   * Returns this node's state of a source and the other nodes', since this node's disk may be new.
   */
  List<SourceState> collectStates(String source) {
    List<SourceState> collected = new ArrayList<>();
    Optional.ofNullable(states.get(source)).ifPresent(collected::add);
    // Without a schema, the next import would have no record of renames, and replace the peers'.
    boolean hasSchema = collected.stream().anyMatch(state -> state.schema() != null);
    List<CompletableFuture<StateResponse>> responses =
        listPeers().stream()
            .filter(membership::isAlive)
            .map(node ->
                hasSchema
                    ? requestState(node, source, RECOVERY_TIMEOUT, 1)
                    : requestState(node, source, CALL_TIMEOUT, FIRST_RECOVERY_ATTEMPT_COUNT))
            .toList();
    responses.forEach(
        response -> Optional.ofNullable(response.join().state()).ifPresent(collected::add));
    return collected;
  }

  /** Doubles {@code timeout} for each further attempt. A failure returns no state. */
  private CompletableFuture<StateResponse> requestState(
      String node, String source, Duration timeout, int attemptCount) {
    return exchange
        .call(node, createRequest(source, false, config.get()), StateResponse.class, timeout)
        .exceptionallyCompose(_ ->
            attemptCount > 1
                    && !exchange.isRouteSilent(node, exchange.findRelay(node, 0))
                    && !shutdown.isCancelled()
                ? requestState(node, source, timeout.multipliedBy(2), attemptCount - 1)
                : CompletableFuture.completedFuture(new StateResponse(null)));
  }

  StateRequest createRequest(String source, boolean isRefresh, ClusterConfig declaringConfig) {
    SourceState state = states.get(source);
    return new StateRequest(
        source,
        getVersion(source),
        isRefresh,
        state == null ? TableBindings.EMPTY : state.bindings(),
        state == null || state.schema() == null
            ? List.of()
            : PartitionDeclaration.mapDeclarations(
                    declaringConfig, source, state.schema(), state.bindings())
                .keySet()
                .stream()
                .filter(declaration -> state.findCheck(declaration).isEmpty())
                .toList(),
        state == null ? 0 : state.importNumber(),
        state == null ? 0 : state.logId());
  }

  private List<String> listPeers() {
    return membership.listNodes().stream()
        .map(NodeConfig::id)
        .filter(node -> !node.equals(membership.getLocalNode()))
        .toList();
  }

  private void announceVersions(String node, Set<String> sources) {
    Map<String, Long> versions = new HashMap<>();
    sources.forEach(source -> versions.put(source, getVersion(source)));
    if (!versions.isEmpty() && membership.isAlive(node)) {
      exchange.send(node, new Announcement(versions), Exchange.Priority.CONTROL);
    }
  }

  private long getVersion(String source) {
    SourceState state = states.get(source);
    return state == null ? 0 : state.version();
  }

  private void receiveAnnouncement(String sender, Announcement announcement) {
    announcement
        .versions()
        .forEach((source, version) -> {
          if (version != 0
              && version != getVersion(source)
              && !watchers.containsKey(source)
              && config.get().findSource(source).isPresent()) {
            Thread.startVirtualThread(() -> fetchState(sender, source, false, config.get()));
          }
        });
  }

  /**
   * Covers a lost announcement, and a source that was added here after its gateway announced it.
   */
  private void fetchMissingStates(Set<String> knownSources) {
    for (SourceConfig source : config.get().sources()) {
      String name = source.name();
      Optional<String> node = membership.findGateway(name);
      if (!knownSources.contains(name)
          && !watchers.containsKey(name)
          && node.isPresent()
          && fetchingSources.add(name)) {
        Thread.startVirtualThread(() -> {
          fetchState(node.get(), name, false, config.get());
          fetchingSources.remove(name);
        });
      }
    }
  }

  /** Fetches of one source run in turn, so that an older state never replaces a newer one. */
  void fetchState(String node, String source, boolean isRefresh, ClusterConfig declaringConfig) {
    long requestNanos = System.nanoTime();
    FetchLock lock = fetchLocks.computeIfAbsent(source, _ -> new FetchLock(requestNanos));
    synchronized (lock) {
      // Another caller's refresh did not check the declarations of an earlier configuration.
      if (lock.refreshNanos - requestNanos > 0
          && (declaringConfig.equals(config.get())
              || createRequest(source, isRefresh, declaringConfig).declarations().isEmpty())) {
        return;
      }
      try {
        long startNanos = System.nanoTime();
        SourceState state =
            shutdown
                .await(
                    exchange.call(
                        node,
                        createRequest(source, isRefresh, declaringConfig),
                        StateResponse.class,
                        CALL_TIMEOUT))
                .state();
        if (state != null) {
          storeState(node, source, state);
        }
        lock.refreshNanos = isRefresh ? startNanos : lock.refreshNanos;
      } catch (QueryException failure) {
        LOGGER.debug("cannot fetch the schema of source {} from node {}", source, node, failure);
      }
    }
  }

  /** {@code refreshNanos} is when the last refresh began; it also serves every earlier request. */
  private static final class FetchLock {
    private long refreshNanos;

    FetchLock(long refreshNanos) {
      this.refreshNanos = refreshNanos;
    }
  }

  private StateResponse serveState(StateRequest request) {
    SourceWatcher watcher = watchers.get(request.source());
    if (watcher != null) {
      watcher.mergeBindings(request.bindings());
      watcher.recoverNewerState(
          new ImportPosition(request.knownLogId(), request.knownImportNumber()),
          () -> collectStates(request.source()));
      watcher.addDeclarations(request.declarations());
      if (request.isRefresh()) {
        watcher.refreshSchema();
      }
    }
    SourceState state = states.get(request.source());
    return new StateResponse(
        state == null || state.version() == request.knownVersion() ? null : state);
  }
}

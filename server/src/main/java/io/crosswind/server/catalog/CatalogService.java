package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.KeyedLimiter;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.CatalogPolicies;
import io.crosswind.server.query.RestoredCatalog;
import io.crosswind.server.source.SourceGateway;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds this node's catalog, and watches the sources that it is the gateway of. */
public final class CatalogService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogService.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration IMPORT_STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ENUM_REFRESH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESTORE_REFRESH_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONCURRENT_IMPORT_COUNT = 4;
  private static final int REBUILD_PAUSE_FACTOR = 4;
  private static final Duration MAX_REBUILD_PAUSE = Duration.ofSeconds(3);
  private static final Duration IDLE_TICK = Duration.ofSeconds(1);

  private final Sleeper sleeper = new Sleeper();

  private final Membership membership;
  private final SourceGateway gateway;
  private final StateStore store;
  private Set<String> loggedWarnings = Set.of();
  private final SourceProbe sourceProbe;
  private final ProofChecker proofChecker;
  private final ReplicaInspector replicas;
  private final StateExchange stateExchange;

  /**
   * By address. An import costs a new backend about 0.1 s of CPU time, so those of hundreds of
   * databases would make the server miss its heartbeats. See journal/scale-many-sources.md.
   */
  private final KeyedLimiter importLimiter =
      new KeyedLimiter(MAX_CONCURRENT_IMPORT_COUNT, IMPORT_STALL_TIMEOUT);

  private final ConfigHistory configHistory = new ConfigHistory();
  private final Map<String, SourceState> states = new ConcurrentHashMap<>();
  private final Map<String, SourceWatcher> watchers = new ConcurrentHashMap<>();
  private final List<BiConsumer<Catalog, CatalogPolicies>> listeners = new ArrayList<>();
  private final SourceRefreshes refreshes = new SourceRefreshes(this::refreshSource);
  private final AtomicBoolean isStale = new AtomicBoolean();
  private final CancellationToken shutdown = new CancellationToken();

  private volatile ClusterConfig config;
  private volatile Catalog catalog;
  private volatile boolean isLoaded;

  private @Nullable DatabaseLocale decidedLocale;
  private CatalogInputs catalogInputs;
  private CatalogPolicies policies;

  /** The sources whose schema or error is part of {@link #catalog}. */
  private volatile Set<String> mergedSources;

  /** The versions of the sources that the sender watches. */
  public record Announcement(Map<String, Long> versions) {}

  /**
   * Asks a source's gateway for its state, after polling the source if {@code isRefresh}. The
   * gateway first adopts those of {@code bindings} that are older than its own. {@code
   * declarations} are those of the caller's configuration that lack a check.
   */
  public record StateRequest(
      String source,
      long knownVersion,
      boolean isRefresh,
      TableBindings bindings,
      List<PartitionDeclaration> declarations,
      long knownImportNumber,
      long knownLogId) {}

  /** {@code state} is null if the caller has it already, or if there is none yet. */
  public record StateResponse(@Nullable SourceState state) {}

  public CatalogService(
      ClusterConfig config,
      Membership membership,
      Exchange exchange,
      SourceGateway gateway,
      Path directory) {
    this.config = config;
    this.membership = membership;
    this.gateway = gateway;
    store = new StateStore(directory);
    sourceProbe =
        new SourceProbe(
            membership,
            exchange,
            gateway,
            source ->
                Optional.ofNullable(states.get(source)).map(SourceState::checks).orElse(List.of()));
    proofChecker = new ProofChecker(membership, exchange, sourceProbe, () -> this.config);
    ProofReader.serveRequests(
        exchange,
        gateway,
        source -> Optional.ofNullable(watchers.get(source)).ifPresent(SourceWatcher::requestPoll));
    for (SourceConfig source : config.sources()) {
      store.loadState(source.name()).ifPresent(state -> states.put(source.name(), state));
    }
    decidedLocale = store.loadDecidedLocale().orElse(null);
    catalogInputs = new CatalogInputs(config, Map.copyOf(states), decidedLocale);
    catalog = catalogInputs.mergeCatalog();
    policies = PolicyAliases.describePolicies(config, catalogInputs, catalog);
    configHistory.recordConfig(catalog, catalogInputs.config());
    mergedSources = listKnownSources(states);
    stateExchange =
        new StateExchange(
            () -> this.config, membership, exchange, states, watchers, this::saveState, shutdown);
    replicas = new ReplicaInspector(() -> this.config, membership, exchange, gateway, shutdown);
  }

  public void start() {
    Thread.startVirtualThread(this::maintainCatalog);
  }

  /** Returns the newest catalog that every listener has received. */
  public Catalog getCatalog() {
    return catalog;
  }

  public SourceProbe getSourceProbe() {
    return sourceProbe;
  }

  public ProofChecker getProofChecker() {
    return proofChecker;
  }

  /** Calls {@code listener} now and with each later catalog. */
  public synchronized void addListener(BiConsumer<Catalog, CatalogPolicies> listener) {
    listeners.add(listener);
    listener.accept(catalog, policies);
  }

  /**
   * Returns whether each source has been imported or has failed, or has had a minute with a gateway
   * and no other import has ended recently.
   */
  public boolean isLoaded() {
    return isLoaded;
  }

  /** Returns why the source's gateway cannot read its primary, if it cannot. */
  Optional<QueryError> findSourceError(String source) {
    return Optional.ofNullable(states.get(source)).map(SourceState::error);
  }

  /**
   * Appends to a connection error that names a source why its gateway cannot read that source. What
   * an earlier or replaced gateway has found does not make the error final.
   */
  public QueryError addSourceCause(QueryError error) {
    String source = error.source();
    if (source == null || !error.sqlState().startsWith("08")) {
      return error;
    }
    String name = "source \"%s\"".formatted(source);
    return findSourceError(source)
        .map(cause ->
            error
                .withMessage(error.message() + cause.message().replace(name, ""))
                .withCause(
                    stateExchange.isReportedByGateway(source) ? cause.cause() : error.cause()))
        .orElse(error);
  }

  /** Reads the source's schema, and returns once the listeners have a catalog that includes it. */
  public void refreshSource(String source) {
    refreshSource(source, config);
  }

  /** Also has the source check the declarations of {@code declaringConfig}. */
  private void refreshSource(String source, ClusterConfig declaringConfig) {
    SourceWatcher watcher = watchers.get(source);
    if (watcher != null) {
      watcher.addDeclarations(
          stateExchange.createRequest(source, true, declaringConfig).declarations());
      watcher.refreshSchema();
    } else {
      membership
          .findGateway(source)
          .ifPresent(node -> stateExchange.fetchState(node, source, true, declaringConfig));
    }
    rebuildCatalog();
  }

  /**
   * Refreshes the sources that {@code sql} may refer to, because it names a table or column that
   * the catalog lacks, and waits for their first import. The waits and the rate are bounded. Throws
   * the error of a source that is named as a schema and has never been imported.
   */
  public void refreshMentionedSources(String sql) {
    Set<String> sources = SourceMentions.findSources(config, sql);
    long startNanos = System.nanoTime();
    while (!mergedSources.containsAll(sources)
        && !shutdown.isCancelled()
        && System.nanoTime() - startNanos < LOAD_TIMEOUT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(TICK);
    }
    refreshes.refreshWithinBudget(sources);
    for (String source : sources) {
      SourceState state = states.get(source);
      if (state != null
          && state.schema() == null
          && state.error() != null
          && SourceMentions.isUsedAsSchema(source, sql)) {
        throw new QueryException(state.error().withKind(QueryError.Kind.PERMANENT));
      }
    }
  }

  /**
   * Refreshes a source whose schema has changed, and the sources at which a migration has changed
   * the same {@code tables}.
   */
  public void refreshChangedSource(String source, Set<TableName> tables) {
    Catalog known = catalog;
    CompletableFuture<?> relatedRefreshes =
        new SourceRefreshes(
                related -> {
                  if (!proofChecker.isKnownDown(related)
                      && sourceProbe.mayHaveChanged(related, known, tables)) {
                    refreshSource(related);
                  }
                })
            .startRefreshes(SourceMentions.findSharingSources(config, source, tables));
    refreshSource(source);
    relatedRefreshes.join();
  }

  /**
   * Refreshes each source with an enum that may have been merged into one of {@code enums}. A
   * source whose last poll has failed keeps its labels.
   */
  public void refreshEnums(Set<UserType> enums) {
    Map<String, SourceState> matching =
        Maps.filterValues(
            states,
            state ->
                state.error() == null
                    && state.schema() != null
                    && state.schema().types().stream()
                        .anyMatch(type -> TypeMerger.mayBeMergedInto(type, enums)));
    refreshes.startRefreshes(Set.copyOf(matching.keySet()), ENUM_REFRESH_TIMEOUT).join();
  }

  /** Returns the configured tables of {@code query}, as its catalog maps them. */
  public List<PinnedTable> pinTables(AnalyzedQuery query) {
    return configHistory.pinTables(query);
  }

  /** Returns the {@code System.nanoTime()} at which an edit replaced the entry {@code table}. */
  public Optional<Long> findEditNanos(TableConfig table) {
    return configHistory.findEditNanos(table);
  }

  /**
   * Returns the catalog with the mappings of {@code pinnedTables}. It first refreshes the sources
   * of those that have been edited, because a gateway drops the checks of a replaced mapping.
   */
  public RestoredCatalog restoreCatalog(List<PinnedTable> pinnedTables) {
    CatalogInputs inputs;
    Catalog base;
    synchronized (this) {
      inputs = catalogInputs;
    }
    List<TableConfig> editedTables = inputs.listEditedTables(pinnedTables);
    new SourceRefreshes(source -> refreshSource(source, config.replaceTables(editedTables)))
        .startRefreshes(
            editedTables.stream()
                .flatMap(table -> table.partitions().stream())
                .map(TableConfig.Partition::source)
                .collect(Collectors.toSet()),
            RESTORE_REFRESH_TIMEOUT)
        .join();
    synchronized (this) {
      inputs = catalogInputs;
      base = catalog;
    }
    return inputs.restoreCatalog(base, pinnedTables);
  }

  /** Returns whether an edited one of {@code pinnedTables} has a removed or replaced source. */
  public synchronized boolean hasLostSource(List<PinnedTable> pinnedTables) {
    return pinnedTables.stream().anyMatch(catalogInputs::hasLostSource);
  }

  public void updateConfig(ClusterConfig newConfig) {
    // A source that returns to the configuration keeps its bindings, as after a restart.
    for (SourceConfig source : newConfig.sources()) {
      if (config.findSource(source.name()).isEmpty()) {
        store.loadState(source.name()).ifPresent(state -> states.putIfAbsent(source.name(), state));
      }
    }

    configHistory.recordEdits(config, newConfig);
    config = newConfig;
    states.keySet().removeIf(source -> newConfig.findSource(source).isEmpty());
    watchers.values().forEach(SourceWatcher::requestPoll);
    isStale.set(true);
    sleeper.wakeUp();
    rebuildCatalog();
  }

  @Override
  public void close() {
    shutdown.cancel(QueryError.of(SqlState.CANNOT_CONNECT_NOW, "the node is shutting down"));
    store.close();
    synchronized (this) {
      listeners.clear();
    }
  }

  private void maintainCatalog() {
    long loadStartNanos = System.nanoTime();
    long progressNanos = loadStartNanos;
    long nextRebuildNanos = loadStartNanos;
    int loadedSourceCount = 0;
    membership.addListener(sleeper::wakeUp);
    while (!shutdown.isCancelled()) {
      try {
        updateWatchers();
        stateExchange.synchronizeStates(mergedSources);
        // A rebuild visits every source, so a stream of imports must not cause one each.
        long rebuildStartNanos = System.nanoTime();
        if (rebuildStartNanos - nextRebuildNanos >= 0) {
          rebuildCatalog();
          long pauseNanos = REBUILD_PAUSE_FACTOR * (System.nanoTime() - rebuildStartNanos);
          nextRebuildNanos = System.nanoTime() + Math.min(pauseNanos, MAX_REBUILD_PAUSE.toNanos());
        }
        if (!isLoaded) {
          List<String> sources = config.sources().stream().map(SourceConfig::name).toList();
          if (sources.stream().allMatch(source -> membership.findGateway(source).isEmpty())) {
            loadStartNanos = System.nanoTime();
          }
          if (mergedSources.size() > loadedSourceCount) {
            loadedSourceCount = mergedSources.size();
            progressNanos = System.nanoTime();
          }
          isLoaded =
              mergedSources.containsAll(sources)
                  || (System.nanoTime() - loadStartNanos > LOAD_TIMEOUT.toNanos()
                      && System.nanoTime() - progressNanos > IMPORT_STALL_TIMEOUT.toNanos());
        }
      } catch (RuntimeException failure) {
        LOGGER.error("cannot update the catalog", failure);
      }
      sleeper.sleep(isLoaded && !isStale.get() ? IDLE_TICK : TICK);
    }
    watchers.values().forEach(SourceWatcher::close);
  }

  private void updateWatchers() {
    for (String source : List.copyOf(watchers.keySet())) {
      if (!gateway.isOwner(source)) {
        requireNonNull(watchers.remove(source)).close();
      }
    }
    for (SourceConfig source : config.sources()) {
      String name = source.name();
      if (gateway.isOwner(name) && !watchers.containsKey(name)) {
        var watcher =
            new SourceWatcher(
                name,
                gateway,
                () -> config,
                membership::getLogId,
                () -> membership.getGatewayEpoch(name),
                () -> replicas.importSchema(name),
                (declaration, table) -> replicas.checkDeclaration(name, declaration, table),
                state -> stateExchange.publishState(name, state),
                importLimiter);
        watchers.put(name, watcher);
        watcher.start(() -> stateExchange.collectStates(name));
        stateExchange.announceSource(name);
      }
    }
  }

  /** Changes that arrive during a rebuild share the next one. */
  private synchronized void rebuildCatalog() {
    if (isStale.getAndSet(false)) {
      Map<String, SourceState> currentStates = Map.copyOf(states);
      ClusterConfig fileConfig = config;
      var inputs = new CatalogInputs(fileConfig, currentStates, decidedLocale);
      Catalog merged = inputs.mergeCatalog();
      CatalogPolicies mergedPolicies = PolicyAliases.describePolicies(fileConfig, inputs, merged);
      configHistory.recordConfig(merged, inputs.config());
      if (merged.pendingImports().localeSources().isEmpty()
          && !merged.locale().equals(decidedLocale)) {
        decidedLocale = merged.locale();
        store.saveDecidedLocale(decidedLocale);
      }
      try {
        listeners.forEach(listener -> listener.accept(merged, mergedPolicies));
      } catch (RuntimeException failure) {
        isStale.set(true);
        throw failure;
      }
      logNewWarnings(PartitionWarnings.listWarnings(inputs.config(), currentStates, merged));
      catalog = merged;
      catalogInputs = inputs;
      policies = mergedPolicies;
      mergedSources = listKnownSources(currentStates);
    }
  }

  private synchronized void logNewWarnings(List<String> warnings) {
    warnings.stream()
        .filter(warning -> !loggedWarnings.contains(warning))
        .forEach(warning -> LOGGER.warn("{}", CheckReport.removeControlCharacters(warning)));
    loggedWarnings = Set.copyOf(warnings);
  }

  private void saveState(String source, SourceState state) {
    isStale.set(true);
    sleeper.wakeUp();
    if (state.schema() != null) {
      store.saveState(source, state);
    }
  }

  private static Set<String> listKnownSources(Map<String, SourceState> currentStates) {
    return Set.copyOf(
        Maps.filterValues(currentStates, state -> state.schema() != null || state.error() != null)
            .keySet());
  }
}

package io.crosswind.server.node;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.activity.SessionRegistry;
import io.crosswind.server.admission.AdmissionController;
import io.crosswind.server.admission.QueueReporter;
import io.crosswind.server.balancing.ReplicaBalancer;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.catalog.CatalogService;
import io.crosswind.server.catalog.TimeZoneComparison;
import io.crosswind.server.cluster.Cluster;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.CarrierMonitor;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.engine.Engine;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.execution.checkpoint.CheckpointService;
import io.crosswind.server.execution.coordinator.ClusterAnalysisServices;
import io.crosswind.server.execution.coordinator.Coordinator;
import io.crosswind.server.execution.coordinator.CoordinatorServices;
import io.crosswind.server.execution.coordinator.HedgeBudget;
import io.crosswind.server.execution.coordinator.NodeCompatibility;
import io.crosswind.server.execution.coordinator.QueryDirectory;
import io.crosswind.server.execution.worker.LocalSlots;
import io.crosswind.server.execution.worker.Worker;
import io.crosswind.server.execution.worker.WorkerServices;
import io.crosswind.server.history.QueryHistory;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.ServerWatchdog;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.results.ReplicatedResultStore;
import io.crosswind.server.source.PromotionStore;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.SourcePlans;
import io.crosswind.server.source.postgresql.TimeZoneDigest;
import io.crosswind.server.source.routing.RoutingDriver;
import io.crosswind.server.telemetry.ClusterTelemetry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running Crosswind process. */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  /** Long enough for the other nodes to learn of the drain and stop sending new stages. */
  private static final Duration MIN_DRAIN_TIME = Duration.ofMillis(500);

  /** Covers a change of the leader, and the successors' logins. */
  private static final Duration MAX_HANDOVER_TIME = Duration.ofSeconds(4);

  private static final double DEFAULT_SPOOL_HEAP_FRACTION = 0.25;

  private volatile ClusterConfig config;

  private final Closer closer = Closer.create();
  private final ReplicatedResultStore resultStore;
  private final TcpExchange exchange;
  private final Cluster cluster;
  private final SourceGateway gateway;
  private final CatalogService catalogService;
  private final LocalDatabase localDatabase;
  private final SpoolFactory spoolFactory;
  private final Worker worker;
  private final QueryHistory history;
  private final Coordinator coordinator;
  private final ClientInterfaces clients;

  /** Measures the file system of the data directory. */
  interface FreeSpaceReader {
    long readFreeByteCount() throws IOException;
  }

  @VisibleForTesting
  Node(
      ClusterConfig initialConfig,
      String nodeId,
      Path dataDirectory,
      FreeSpaceReader freeSpace,
      Runnable directoryMarker)
      throws IOException {
    CarrierMonitor.startMonitor();
    config = initialConfig;
    SqlServices.checkSecurityFiles(initialConfig);

    NodeConfig nodeConfig = initialConfig.getNode(nodeId);
    var scratchLimit = new ScratchLimit(freeSpace);
    closer.register(scratchLimit::close);
    long spoolBytes =
        nodeConfig.memoryMb() == null
            ? (long) (DEFAULT_SPOOL_HEAP_FRACTION * (double) Runtime.getRuntime().maxMemory())
            : (long) nodeConfig.memoryMb() << 20;
    var localSlots = new LocalSlots(Runtime.getRuntime().availableProcessors());

    var metrics = ClientInterfaces.createMetrics();
    localDatabase =
        LocalDatabase.start(
            new LocalOptions(
                dataDirectory.resolve("postgres"),
                initialConfig.postgres().binDirectory(),
                localSlots.getConnectionCount(),
                scratchLimit::measureByteCount,
                Files.getFileStore(dataDirectory).getTotalSpace(),
                initialConfig.postgres().timeZone()));
    closer.register(localDatabase::close);
    exchange = new TcpExchange(initialConfig, nodeId);
    closer.register(exchange::close);
    // The files that the configuration names have been loaded, and nothing durable has changed yet.
    directoryMarker.run();
    cluster = new Cluster(initialConfig, nodeId, dataDirectory, exchange);
    closer.register(cluster::close);
    Membership membership = cluster.getMembership();
    resultStore =
        new ReplicatedResultStore(
            initialConfig, dataDirectory.resolve("results"), exchange, membership);
    closer.register(resultStore::close);
    resultStore.watchQueryLog(cluster.getQueryLog());
    spoolFactory =
        new SpoolFactory(
            dataDirectory.resolve("spill"), spoolBytes, scratchLimit::measureByteCount);
    var promotions =
        new PromotionStore(dataDirectory.resolve("promotions.json"), membership, exchange);
    var driver = new RoutingDriver(System::getenv, promotions.getHistory());
    gateway =
        new SourceGateway(
            initialConfig,
            membership,
            exchange,
            driver,
            spoolFactory,
            dataDirectory.resolve("lag-proofs.json"));
    closer.register(gateway::close);
    SourcePlans.servePlans(exchange, gateway);
    catalogService =
        new CatalogService(
            initialConfig, membership, exchange, gateway, dataDirectory.resolve("catalog"));
    closer.register(catalogService::close);
    var telemetry =
        new ClusterTelemetry(() -> config, dataDirectory, exchange, membership, gateway);
    closer.register(telemetry::close);
    telemetry.setSpoolCapacity(
        () -> SpoolFactory.computeUserCapacity(spoolBytes, scratchLimit.getByteCount()));

    var engine = new Engine(spoolFactory, Runtime.getRuntime().availableProcessors());
    closer.register(engine::close);
    var balancer = new ReplicaBalancer(() -> config, exchange, gateway, telemetry);
    closer.register(balancer::close);
    worker =
        new Worker(
            new WorkerServices(
                exchange,
                membership,
                cluster.getQueryLog(),
                gateway,
                localDatabase,
                localSlots,
                engine,
                spoolFactory,
                telemetry,
                balancer,
                new CheckpointService(exchange, membership, gateway, spoolFactory, telemetry)),
            () -> config);
    closer.register(worker::close);
    var admission = new AdmissionController(telemetry, () -> config.limits(), worker::getStalls);
    var queueReporter = new QueueReporter(exchange, membership, admission);
    closer.register(queueReporter::close);
    var timeZones =
        new TimeZoneComparison(
            () -> config,
            membership,
            exchange,
            gateway,
            zone ->
                zone.equals(TimeZoneComparison.ALL_ZONES)
                    ? localDatabase.hashZoneFiles()
                    : localDatabase
                        .executeDirect(
                            TimeZoneDigest.createCommand(),
                            TimeZoneDigest.listSettings(zone),
                            "",
                            new CancellationToken())
                        .getFirstRow()
                        .getString(0));
    var services =
        new CoordinatorServices(
            () -> config,
            exchange,
            membership,
            cluster.getQueryLog(),
            resultStore,
            catalogService,
            localDatabase,
            timeZones,
            new NodeCompatibility(membership, timeZones),
            telemetry,
            admission,
            worker,
            new HedgeBudget());
    var directory = new QueryDirectory(services);
    history =
        new QueryHistory(
            () -> config,
            dataDirectory.resolve("history"),
            cluster.getFinishedQueries(),
            exchange,
            membership,
            localDatabase);
    closer.register(history::close);
    cluster.setDiskProbe(history::retryFailedRecording);
    var sessions = new SessionRegistry(exchange, membership);
    var sqlServices =
        SqlServices.create(
            () -> config,
            dataDirectory,
            new ClusterAnalysisServices(services, directory, history, sessions),
            localDatabase,
            cluster.getViewStore(),
            spoolFactory,
            telemetry::getClusterStatus);
    coordinator = new Coordinator(services, directory, sqlServices.requests());
    closer.register(coordinator::close);

    clients =
        new ClientInterfaces(
            () -> config,
            sqlServices,
            coordinator,
            localDatabase,
            telemetry::getClusterStatus,
            metrics);
    closer.register(clients::close);
    catalogService.addListener(clients::installCatalog);

    exchange.start();
    cluster.start();
    cluster.setLoginCheck(server -> driver.inspectServer(server, config.security(), _ -> true));
    cluster.watchGateway(worker::getGatewayActivity);
    closer.register(
        new ServerWatchdog(
                localDatabase,
                exchange::isBusy,
                isStalled -> cluster.setStalled("the private PostgreSQL does not start", isStalled))
            ::close);
    catalogService.start();
    telemetry.start();
    clients.start(sessions, exchange, membership, () -> findCatchUpReason(membership, history));
    Thread.startVirtualThread(coordinator::warmUp);
    LOGGER.info(
        "node {} listens on {}: SQL port {}, HTTP port {}",
        nodeId,
        nodeConfig.listenHost(),
        nodeConfig.sqlPort(),
        nodeConfig.httpPort());
  }

  @VisibleForTesting
  public static Node start(ClusterConfig config, String nodeId, Path dataDirectory) {
    return start(config, nodeId, dataDirectory, () -> {});
  }

  /**
   * Starts a node. After a failure the caller must exit, which ends the parts that started.
   *
   * @param directoryMarker runs before the node changes any durable state in {@code dataDirectory}
   */
  public static Node start(
      ClusterConfig config, String nodeId, Path dataDirectory, Runnable directoryMarker) {
    try {
      return new Node(
          config,
          nodeId,
          dataDirectory,
          Files.getFileStore(dataDirectory)::getUsableSpace,
          directoryMarker);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @VisibleForTesting
  TcpExchange getExchange() {
    return exchange;
  }

  @VisibleForTesting
  SpoolFactory getSpoolFactory() {
    return spoolFactory;
  }

  @VisibleForTesting
  Cluster getCluster() {
    return cluster;
  }

  @VisibleForTesting
  QueryHistory getHistory() {
    return history;
  }

  @VisibleForTesting
  public Coordinator getCoordinator() {
    return coordinator;
  }

  /** Applies a changed configuration file. */
  public void updateConfig(ClusterConfig newConfig) {
    config = newConfig;

    cluster.updateConfig(newConfig);
    resultStore.updateConfig(newConfig);
    gateway.updateConfig(newConfig);
    // Its listener installs the new views. A second installation could overtake a newer catalog.
    catalogService.updateConfig(newConfig);
  }

  /** Refuses new queries, lets running work finish for a bounded time, and stops every part. */
  @Override
  public void close() {
    close(Duration.ofMillis(config.limits().drainTimeoutMs()));
  }

  @VisibleForTesting
  void close(Duration drainTimeout) {
    cluster.beginDrain();
    long deadlineNanos = System.nanoTime() + drainTimeout.toNanos();
    Uninterruptibles.sleepUninterruptibly(MIN_DRAIN_TIME);
    long handoverDeadlineNanos =
        System.nanoTime() + Math.min(MAX_HANDOVER_TIME.toNanos(), drainTimeout.toNanos());
    while (isHandingOverServers() && System.nanoTime() - handoverDeadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    while (!(coordinator.isIdle() && worker.isIdle() && clients.isIdle())
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    try {
      closer.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns what this node has yet to copy before an operator may erase another. */
  private static Optional<String> findCatchUpReason(Membership membership, QueryHistory history) {
    if (membership.isCopyingLog()) {
      return Optional.of("this voter is copying the query log from the leader");
    }
    return history.awaitFirstCopy()
        ? Optional.empty()
        : Optional.of("this node is copying the query history from the other nodes");
  }

  /** Until its servers have moved, other nodes still send this one their stages. */
  private boolean isHandingOverServers() {
    Membership membership = cluster.getMembership();
    return !gateway.listOwnedServers().isEmpty()
        && cluster.getQueryLog().hasQuorum()
        && membership.listNodes().stream()
            .anyMatch(node -> membership.isAlive(node.id()) && !membership.isDraining(node.id()));
  }
}

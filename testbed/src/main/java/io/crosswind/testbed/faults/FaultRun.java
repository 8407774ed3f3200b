package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.crosswind.testbed.faults.QueryHistory.Protocol;
import io.crosswind.testbed.fleet.BackgroundClient;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.fleet.NodeDisk;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run: writers and open-loop clients, a series of faults, and a final audit of every query. */
final class FaultRun implements AutoCloseable {
  /** Which faults to inject, how many in all and at once, and the range of their durations. */
  record Schedule(
      List<Fault> kinds, int faultCount, int maxOverlapCount, Range<Integer> holdMillis) {
    /** Returns the longest wait that {@link FaultTimeline#isStalled} may excuse. */
    Duration getStallTimeout() {
      return Comparators.max(
          FaultTimeline.STALL_TIMEOUT,
          FaultTimeline.RECOVERY_TIMEOUT.plusMillis(holdMillis.upperEndpoint()));
    }
  }

  private static final double WRITES_PER_SECOND = 40;
  private static final double HTTP_SHARE = 0.7;
  private static final double LONG_QUERY_SHARE = 0.005;
  private static final double INTERRUPTED_SHARE = 0.1;
  private static final int MAX_TIMEOUT_MILLIS = 6_000;
  private static final int MAX_CANCELLATION_DELAY_MILLIS = 1_000;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);
  private static final int AUDIT_CONCURRENCY = 128;
  private static final int RECENT_QUERY_COUNT = 400;
  private static final Duration WARMUP = Duration.ofSeconds(5);

  private final Fleet fleet;
  private final Schedule schedule;
  private final EventLog log;
  private final QueryGenerator generator = FaultFleet.GENERATOR;
  private final Map<VersionedTable, TableWriter> writers =
      Maps.toMap(generator.listAllTables(), TableWriter::new);
  private final FaultTimeline timeline = new FaultTimeline();
  private final HttpObserver http = new HttpObserver(timeline);
  private final List<QueryHistory> histories = Collections.synchronizedList(new ArrayList<>());
  private final Map<String, NodeDisk> disks;
  private final QueryDriver driver;
  private final Traffic traffic;

  /**
   * Loads the tables and starts the cluster, with one source on {@code mySqlProduct} unless that is
   * null. The nodes use the machine's disk unless {@code schedule} fills or hangs one, which needs
   * a file system for each node.
   */
  FaultRun(
      Fleet fleet,
      ClusterSpec cluster,
      Schedule schedule,
      Traffic traffic,
      EventLog log,
      @Nullable MySqlProduct mySqlProduct) {
    this.fleet = fleet;
    this.schedule = schedule;
    this.traffic = traffic;
    this.log = log;
    Parallel.runForEach(
        writers.keySet(), t -> fleet.getServer(t.source()).executeSql(t.buildCreateSql()));
    if (mySqlProduct != null) {
      fleet.convertToMySql(FaultFleet.MYSQL_SOURCE, mySqlProduct, cluster.tables(), null);
    }
    disks =
        schedule.kinds().stream().anyMatch(Fault::needsOwnDisk)
            ? fleet.mountNodeDisks(cluster.layout())
            : Map.of();
    log.printEvent(
        "nodes", "store their data on", disks.isEmpty() ? "the machine's disk" : "loop devices");
    fleet.startCluster(cluster);
    driver = new QueryDriver(fleet.getNodes(), http, timeline, schedule.getStallTimeout());
  }

  FaultSummary runFaults(long seed) {
    List<BackgroundClient> writerClients =
        writers.entrySet().stream()
            .map(e ->
                fleet
                    .getSourceServer(e.getKey().source())
                    .startWriter(WRITES_PER_SECOND, e.getValue()))
            .toList();
    var random = new SplittableRandom(seed);
    CompletableFuture<Boolean> isRecovered;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      var targeting =
          new FaultTargeting(
              new RoleFinder(fleet.getNodes(), http),
              generator,
              (protocol, query, node) -> startClient(clients, protocol, query, node),
              traffic.burstSize(),
              new SplittableRandom(~seed));
      var injector =
          new FaultInjector(
              new NodeFaults(fleet, disks, new NodeRestarts()),
              new SourceFaults(fleet, writers, log),
              targeting,
              timeline,
              random.split());
      RandomGenerator scheduleRandom = random.split();
      isRecovered =
          CompletableFuture.supplyAsync(
              () -> injectFaults(injector, scheduleRandom), Thread.ofPlatform()::start);
      if (traffic.sendsAllRequests()) {
        var register = new ViewRegister(log);
        repeatRequest(clients, isRecovered, register::writeValue);
        repeatRequest(clients, isRecovered, register::readValue);
        repeatRequest(clients, isRecovered, this::checkListing);
      }
      while (!isRecovered.isDone()) {
        startQuery(clients, random);
        startAudit(clients, random);
        sleepUninterruptibly(
            Duration.ofNanos((long) (random.nextExponential() * 1e9 / traffic.queriesPerSecond())));
      }
    }
    if (isRecovered.join()) {
      checkEveryNodeAnswers();
      auditAllQueries();
    }
    writerClients.forEach(BackgroundClient::close);
    histories.forEach(history -> history.checkUnknownOutcome(timeline));
    histories.forEach(history -> history.checkAgreement(timeline));
    histories.forEach(
        new SnapshotChecker(writers, FaultFleet.listReplicatedSources())::checkSnapshots);
    return new FaultSummary(histories, timeline.getEntries(), log.getViolations());
  }

  /** Injects the kinds in random order, each once before any repeats. */
  private boolean injectFaults(FaultInjector injector, RandomGenerator random) {
    var available = new ArrayList<Fault>();
    for (Fault kind : schedule.kinds()) {
      injector
          .findUnavailabilityReason(kind)
          .ifPresentOrElse(
              reason -> log.printEvent(kind.name(), "is SKIPPED:", reason),
              () -> available.add(kind));
    }
    sleepUninterruptibly(WARMUP);
    Deque<Fault> queue = new ArrayDeque<>();
    while (queue.size() < schedule.faultCount() && !available.isEmpty()) {
      Collections.shuffle(available, random);
      available.stream().limit((long) schedule.faultCount() - queue.size()).forEach(queue::add);
    }
    while (!queue.isEmpty()) {
      try {
        injector.injectRound(
            queue, 1 + random.nextInt(schedule.maxOverlapCount()), schedule.holdMillis());
      } catch (TestbedException e) {
        log.reportViolation(Promise.RECOVERY, "round", String.valueOf(e.getMessage()));
        return false;
      }
      sleepUninterruptibly(Duration.ofMillis(random.nextInt(500, 3_000)));
    }
    return true;
  }

  private void startQuery(ExecutorService clients, RandomGenerator random) {
    Protocol protocol = random.nextDouble() < HTTP_SHARE ? Protocol.HTTP : Protocol.WIRE;
    CheckedQuery query =
        random.nextDouble() < LONG_QUERY_SHARE
            ? generator.createLongJoin(FaultInjector.drawItem(random, listPacedTables()))
            : generator.drawQuery(random);
    startClient(clients, protocol, query, drawNode(random));
  }

  /** Only a PostgreSQL source has the view of a long query. */
  private List<VersionedTable> listPacedTables() {
    return generator.accounts().stream()
        .filter(table -> fleet.getSourceServer(table.source()) instanceof PostgresServer)
        .toList();
  }

  private QueryHistory startClient(
      ExecutorService clients, Protocol protocol, CheckedQuery query, CrosswindNode node) {
    QueryHistory history = createHistory(protocol, query);
    history.firstNodeId = node.getId();
    if (traffic.sendsAllRequests()) {
      history.timeoutMillis = drawInterruptionMillis(MAX_TIMEOUT_MILLIS);
      history.cancellationDelayMillis =
          protocol == Protocol.HTTP ? drawInterruptionMillis(MAX_CANCELLATION_DELAY_MILLIS) : 0;
    }
    clients.execute(() -> driver.runQuery(history, node));
    return history;
  }

  private static int drawInterruptionMillis(int maxMillis) {
    RandomGenerator random = ThreadLocalRandom.current();
    return random.nextDouble() < INTERRUPTED_SHARE ? random.nextInt(1, maxMillis) : 0;
  }

  /** Sends {@code request} to random nodes until {@code lastFault} has ended. */
  private void repeatRequest(
      ExecutorService clients, Future<?> lastFault, Consumer<CrosswindNode> request) {
    clients.execute(() -> {
      while (!lastFault.isDone()) {
        request.accept(drawNode(ThreadLocalRandom.current()));
        sleepUninterruptibly(REQUEST_INTERVAL);
      }
    });
  }

  private void checkListing(CrosswindNode node) {
    Map<String, String> statesById = http.listStates(node);
    for (QueryHistory history : List.copyOf(histories)) {
      Optional.ofNullable(history.getAcknowledgement())
          .map(acknowledgement -> statesById.get(acknowledgement.id()))
          .ifPresent(state -> history.observeListedState(node.getId(), state));
    }
  }

  /** Asks a random node, which may be failing or just back, about an earlier query. */
  private void startAudit(ExecutorService clients, RandomGenerator random) {
    int firstIndex = random.nextBoolean() ? 0 : Math.max(0, histories.size() - RECENT_QUERY_COUNT);
    QueryHistory history = histories.get(random.nextInt(firstIndex, histories.size()));
    CrosswindNode node = drawNode(random);
    if (history.getAcknowledgement() != null) {
      clients.execute(() -> driver.auditQuery(history, node, 0));
    }
  }

  private void checkEveryNodeAnswers() {
    for (CrosswindNode node : fleet.getNodes()) {
      Parallel.runForEach(
          generator.createOneQueryPerKind().stream()
              .map(query -> createHistory(Protocol.HTTP, query))
              .toList(),
          history -> {
            driver.runQuery(history, node);
            if (history.getAnswerVersions().isEmpty()) {
              history.reportViolation(
                  Promise.RECOVERY, "no answer after the last fault: " + history.getFinalReport());
            }
          });
    }
  }

  private void auditAllQueries() {
    log.printEvent("audit", "of all queries on all nodes:", histories.size());
    Parallel.runForEach(
        Lists.partition(List.copyOf(histories), Math.ceilDiv(histories.size(), AUDIT_CONCURRENCY)),
        batch -> batch.forEach(driver::auditQueryOnAllNodes));
  }

  private synchronized QueryHistory createHistory(Protocol protocol, CheckedQuery query) {
    var versions = Map.copyOf(Maps.transformValues(writers, TableWriter::getCommittedVersion));
    var history = new QueryHistory("query-" + histories.size(), protocol, query, versions, log);
    history.randomPlanSeed = traffic.usesRandomPlans() ? histories.size() + 1 : 0;
    histories.add(history);
    return history;
  }

  private CrosswindNode drawNode(RandomGenerator random) {
    return fleet.getNodes().get(random.nextInt(fleet.getNodes().size()));
  }

  @Override
  public void close() {
    http.close();
  }
}

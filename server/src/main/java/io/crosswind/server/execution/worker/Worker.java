package io.crosswind.server.execution.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Site;
import io.crosswind.server.admission.SiteStalls;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.cluster.membership.GatewayActivity;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.stream.StreamChunk;
import io.crosswind.server.execution.stream.StreamSender;
import io.crosswind.server.query.SnapshotReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the messages of every execution that has work on this node. */
public final class Worker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  /** Chunks can overtake their assignment. They wait this long for it. */
  private static final long UNASSIGNED_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  private static final int MAX_RELEASED_ID_COUNT = 200_000;

  private final WorkerServices services;
  private final StreamSender streamSender;
  private final PeriodicTask maintenance;
  private final Map<Long, WorkerExecution> executions = new ConcurrentHashMap<>();
  private final OfferedExecutions offers = new OfferedExecutions();
  private final OperatorSlots operatorSlots =
      new OperatorSlots(
          Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());
  private final DeliveryBudget deliveryBudget =
      new DeliveryBudget(Runtime.getRuntime().maxMemory() / 8, Duration.ofSeconds(30));
  private final Cache<Long, Boolean> releasedIds =
      Caffeine.newBuilder()
          .maximumSize(MAX_RELEASED_ID_COUNT)
          .expireAfterWrite(Duration.ofMinutes(10))
          .executor(Runnable::run)
          .build();

  public Worker(WorkerServices services, Supplier<ClusterConfig> config) {
    this.services = services;
    Exchange exchange = services.exchange();
    streamSender =
        new StreamSender(
            services.membership().getLocalNode(), exchange, services.telemetry(), config);
    exchange.registerHandler(
        Assignment.class,
        (coordinator, assignment) ->
            QueryThreads.startThread(
                () -> applyAssignment(coordinator, assignment),
                failure -> reportFailure(coordinator, assignment, failure)));
    exchange.registerHandler(
        Release.class,
        (_, release) -> Thread.startVirtualThread(() -> releaseExecution(release.executionId())));
    exchange.registerHandler(
        StreamChunk.class,
        (sender, chunk) -> Thread.startVirtualThread(() -> receiveChunk(sender, chunk)));
    exchange.registerCallHandler(StageOffer.Request.class, (_, request) -> offerStages(request));
    exchange.registerHandler(
        StageOffer.Rejection.class,
        (_, rejection) -> Thread.startVirtualThread(() -> offers.rejectOffer(rejection)));
    maintenance =
        new PeriodicTask(
            "worker-maintenance",
            Duration.ofMillis(50),
            Duration.ofSeconds(2),
            () -> !executions.isEmpty(),
            () -> {
              streamSender.resendOverdueChunks();
              services.localSlots().checkRunningStages();
              operatorSlots.checkRunningStages();
              releaseOrphans();
              services.checkpoints().releaseExpiredCheckpoints();
              offers.releaseOlderThan(OfferedExecutions.TIMEOUT_NANOS);
            });
  }

  /** Applies an assignment from {@code coordinator}, which may be this node. */
  public void applyAssignment(String coordinator, Assignment assignment) {
    long executionId = assignment.executionId();
    Membership membership = services.membership();
    boolean isForThisProcess =
        assignment.workerIncarnation() == membership.getIncarnation(membership.getLocalNode());
    WorkerExecution execution = null;
    if (isForThisProcess) {
      execution =
          assignment.expectsState()
              ? executions.get(executionId)
              : findOrCreateExecution(executionId);
    }
    maintenance.endIdleWait();
    if (execution == null
        || !execution.applyAssignment(
            coordinator,
            assignment,
            offers,
            failure -> reportFailure(coordinator, assignment, failure))) {
      reportLoss(coordinator, executionId, null);
    }
  }

  /** If the report is lost, the coordinator's next assignment finds the execution released. */
  private void reportFailure(String coordinator, Assignment assignment, Throwable failure) {
    LOGGER.error("the worker of query {} failed", assignment.context().queryId(), failure);
    reportLoss(coordinator, assignment.executionId(), QueryError.fromThrowable(failure));
    // A coordinator on this node must fail its reader before the result's spools are closed.
    if (!coordinator.equals(services.membership().getLocalNode())) {
      releaseExecution(assignment.executionId());
    }
  }

  private void reportLoss(String coordinator, long executionId, @Nullable QueryError failure) {
    services
        .exchange()
        .send(
            coordinator, WorkerReport.createLost(executionId, failure), Exchange.Priority.CONTROL);
  }

  /** Returns the spool of each of {@code streamIds}, which end at this node. */
  public List<Spool> getSpools(
      long executionId, List<Integer> streamIds, CancellationToken cancellation) {
    return getExecution(executionId, cancellation).getSpools(streamIds);
  }

  /** See {@link SpoolFactory#getPauseBudget}. */
  public ByteBudget getPauseBudget(String user) {
    return services.spoolFactory().getPauseBudget(user);
  }

  public DeliveryBudget getDeliveryBudget() {
    return deliveryBudget;
  }

  /**
   * Makes the writers of {@code streamIds}, the current plan's result, wait for a reader that has
   * not begun, once each has written {@code prefixByteCount} bytes.
   */
  public void setResultStreams(long executionId, List<Integer> streamIds, long prefixByteCount) {
    WorkerExecution execution = executions.get(executionId);
    if (execution != null) {
      execution.setResultStreams(streamIds, prefixByteCount);
    }
  }

  /** Claims the rows of a result stream for its only reader. */
  public SpoolLease openLease(long executionId, int streamId, CancellationToken cancellation) {
    return getExecution(executionId, cancellation).openLease(streamId);
  }

  /** Returns the snapshots behind the streams that have ended at this node. */
  public Map<Site, SnapshotReport> getSnapshots(long executionId) {
    WorkerExecution execution = executions.get(executionId);
    return execution == null ? Map.of() : execution.getSnapshots();
  }

  /** Returns a future that completes once {@link #getSnapshots} has gained an entry. */
  public CompletableFuture<?> getNextSnapshotChange(long executionId) {
    WorkerExecution execution = executions.get(executionId);
    return execution == null ? new CompletableFuture<>() : execution.getNextSnapshotChange();
  }

  public void releaseExecution(long executionId) {
    WorkerExecution execution = removeExecution(executionId);
    if (execution != null) {
      execution.release();
    }
  }

  public GatewayActivity getGatewayActivity() {
    Map<String, Long> ageMillisByServer = new HashMap<>();
    executions.values().forEach(execution -> execution.addSnapshotAges(ageMillisByServer));
    return new GatewayActivity(
        services.gateway().listUnresponsiveServers(),
        ageMillisByServer,
        services.gateway().listConnectedServers());
  }

  public SiteStalls getStalls() {
    Map<String, Double> secondsByServer = new HashMap<>();
    Map<String, Double> longSecondsByServer = new HashMap<>();
    if (!executions.isEmpty()) {
      services
          .gateway()
          .listBusyServers()
          .forEach(server -> {
            secondsByServer.put(server.server(), server.drainRate().stallSeconds());
            longSecondsByServer.put(server.server(), server.drainRate().longStallSeconds());
          });
    }
    return new SiteStalls(
        services.localSlots().getStallSeconds(),
        operatorSlots.getStallSeconds(),
        secondsByServer,
        services.localSlots().getLongStallSeconds(),
        longSecondsByServer);
  }

  public boolean isIdle() {
    return executions.values().stream().noneMatch(WorkerExecution::isAssigned);
  }

  @Override
  public void close() {
    maintenance.close();
    executions.keySet().forEach(this::releaseExecution);
    offers.releaseOlderThan(0);
  }

  /**
   * Offers the execution of the latest earlier attempt, and releases any other. Their coordinators
   * find them lost from now on, and can neither change nor release the offered one.
   */
  private StageOffer offerStages(StageOffer.Request request) {
    ToIntFunction<Map.Entry<Long, WorkerExecution>> attemptOf =
        entry -> entry.getValue().getStoredAttempt(request.queryId());
    List<Long> earlierIds =
        executions.entrySet().stream()
            .filter(entry ->
                attemptOf.applyAsInt(entry) > 0 && attemptOf.applyAsInt(entry) < request.attempt())
            .sorted(Comparator.comparingInt(attemptOf).reversed())
            .map(Map.Entry::getKey)
            .toList();
    earlierIds.stream().skip(1).forEach(this::releaseExecution);
    return offers.offerExecution(
        request, earlierIds.isEmpty() ? null : removeExecution(earlierIds.getFirst()));
  }

  private WorkerExecution getExecution(long executionId, CancellationToken cancellation) {
    WorkerExecution execution = executions.get(executionId);
    if (execution == null) {
      cancellation.throwIfCancelled();
      throw new QueryException(WorkerExecution.RELEASED);
    }
    return execution;
  }

  private @Nullable WorkerExecution removeExecution(long executionId) {
    releasedIds.put(executionId, true);
    return executions.remove(executionId);
  }

  private void receiveChunk(String sender, StreamChunk chunk) {
    WorkerExecution execution = findOrCreateExecution(chunk.executionId());
    StreamChunk.Ack ack =
        execution == null ? chunk.createAck(false) : execution.receiveChunk(chunk);
    // Acknowledging last limits the sender to the rate at which this node decodes and spools.
    services.exchange().send(sender, ack, Exchange.Priority.BACKGROUND);
    if (chunk.relay() != null && !chunk.isBackup()) {
      // The sender may have left the direct link for a fault that this node has not noticed yet.
      services.exchange().sendThrough(sender, chunk.relay(), ack, Exchange.Priority.BACKGROUND);
    }
  }

  private @Nullable WorkerExecution findOrCreateExecution(long executionId) {
    return executions.computeIfAbsent(
        executionId,
        _ ->
            releasedIds.getIfPresent(executionId) == null
                ? new WorkerExecution(executionId, services, streamSender, operatorSlots)
                : null);
  }

  private void releaseOrphans() {
    executions.forEach((executionId, execution) -> {
      if (execution.isOrphaned(UNASSIGNED_TIMEOUT_NANOS)) {
        Thread.startVirtualThread(() -> releaseExecution(executionId));
      } else {
        execution
            .pollUnclaimedQueryId()
            .ifPresent(
                queryId -> Thread.startVirtualThread(() -> releaseIfFinal(executionId, queryId)));
      }
    });
  }

  /**
   * A coordinator can fail after it has committed a final state, but before its {@link Release} has
   * left. No takeover follows then.
   */
  private void releaseIfFinal(long executionId, String queryId) {
    try {
      services
          .queryLog()
          .findQuery(queryId)
          .filter(saved -> saved.report().state().isFinal())
          .ifPresent(_ -> releaseExecution(executionId));
    } catch (QueryException _) {
      // The log has no leader. The check is repeated until the execution counts as orphaned.
    }
  }
}

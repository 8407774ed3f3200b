package io.crosswind.server.execution.worker;

import com.google.common.collect.Sets;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Partitioning;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.engine.Engine;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.PartitionedRows;
import io.crosswind.server.execution.checkpoint.CheckpointOwner;
import io.crosswind.server.execution.stream.InboundStream;
import io.crosswind.server.execution.stream.OutboundStream;
import io.crosswind.server.execution.stream.StreamChunk;
import io.crosswind.server.execution.stream.StreamSender;
import io.crosswind.server.query.SnapshotReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One execution's stages, streams and snapshots on this node. */
final class WorkerExecution {
  static final QueryError RELEASED =
      QueryError.of(SqlState.CONNECTION_FAILURE, "the node released the query's execution")
          .withKind(QueryError.Kind.TRANSIENT);

  /** A takeover usually claims the execution sooner, and then the log is not asked. */
  private static final long OUTCOME_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long executionId;
  private final WorkerServices services;
  private final StreamSender streamSender;
  private final OperatorSlots operatorSlots;
  private final long createdNanos = System.nanoTime();
  private final CancellationToken cancellation = new CancellationToken();
  private final Map<Integer, StageRun> runs = new HashMap<>();
  private final Map<Site, SiteSnapshot> snapshots = new ConcurrentHashMap<>();
  private final Map<Integer, InboundStream> inboundStreams = new HashMap<>();
  private final Map<Integer, OutboundStream> outboundStreams = new HashMap<>();
  private final Set<Integer> startedTransferIds = new HashSet<>();
  private final Map<PartitionedOutput, PartitionedRows> partitionedOutputs = new HashMap<>();
  private final SnapshotLedger ledger = new SnapshotLedger();
  private final SpoolScope scope = new SpoolScope();
  private final Map<Integer, SpoolLease> outboundLeases = new HashMap<>();

  /** Keeps the rows of a local stream or a result stream until its reader has a lease. */
  private final Map<Integer, SpoolLease> unclaimedLeases = new HashMap<>();

  private Set<Integer> resultStreamIds = Set.of();

  /** The sites whose snapshots stay open for a later attempt's stages. */
  private final Map<Site, SiteSnapshot> pinnedSnapshots = new HashMap<>();

  /** The outputs that belong to the execution that has adopted their stages. */
  private final Set<Spool> adoptedOutputs = new HashSet<>();

  private volatile @Nullable Reporter reporter;
  private volatile @Nullable Assignment lastAssignment;
  private volatile long coordinatorSeenNanos = createdNanos;
  private long outcomeCheckNanos = createdNanos;
  private int version;

  private record PartitionedOutput(int producerNumber, Projection projection) {}

  WorkerExecution(
      long executionId,
      WorkerServices services,
      StreamSender streamSender,
      OperatorSlots operatorSlots) {
    this.operatorSlots = operatorSlots;
    this.executionId = executionId;
    this.services = services;
    this.streamSender = streamSender;
  }

  /**
   * Returns false if the execution has been released, or if a run that it is to adopt is gone. The
   * first assignment takes over whatever {@code offers} holds for its attempt. {@code
   * failureHandler} gets a failure of the reports' thread.
   */
  synchronized boolean applyAssignment(
      String coordinator,
      Assignment assignment,
      OfferedExecutions offers,
      Consumer<Throwable> failureHandler) {
    if (cancellation.isCancelled() || (assignment.expectsState() && reporter == null)) {
      return false;
    }
    Reporter activeReporter = reporter;
    if (activeReporter == null) {
      activeReporter =
          new Reporter(
              executionId,
              coordinator,
              assignment.coordinatorIncarnation(),
              services,
              this::getState);
      reporter = activeReporter;
      activeReporter.start(failureHandler);
    }
    if (assignment.version() <= version) {
      activeReporter.requestFullReport();
      return true;
    }
    Assignment.QueryContext context = assignment.context();
    WorkerExecution predecessor =
        version == 0 ? offers.takeExecution(context.queryId(), context.storedAttempt()) : null;
    if (predecessor == null) {
      return startTasks(assignment, activeReporter);
    }
    try {
      predecessor.moveWorkTo(this, assignment.stages(), activeReporter);
      return startTasks(assignment, activeReporter);
    } finally {
      predecessor.release();
    }
  }

  private boolean startTasks(Assignment assignment, Reporter activeReporter) {
    List<Assignment.StageTask> newTasks =
        assignment.stages().stream().filter(task -> !runs.containsKey(task.number())).toList();
    if (newTasks.stream().anyMatch(task -> task.adoptedRun() != null)) {
      release();
      return false;
    }
    version = assignment.version();
    if (lastAssignment == null) {
      inboundStreams
          .values()
          .forEach(stream ->
              services.spoolFactory().assignUser(stream.getSpool(), assignment.context().user()));
    }
    lastAssignment = assignment;

    openSnapshots(newTasks, activeReporter.getCoordinator(), assignment);
    Map<Long, FragmentReportTrigger> triggers = new HashMap<>();
    for (Assignment.StageTask task : newTasks) {
      FragmentReportTrigger trigger =
          triggers.computeIfAbsent(
              task.stage().work().logicalKey(), _ -> new FragmentReportTrigger(activeReporter));
      runs.put(
          task.number(),
          new StageRun(
              task,
              assignment.context(),
              snapshots.get(task.stage().site()),
              services,
              operatorSlots,
              scope,
              trigger.addStage()));
    }
    applyTransfers(assignment.transfers());
    // Every stage claims its inputs before any of them reads.
    for (Assignment.StageTask task : newTasks) {
      getRun(task.number())
          .setInputs(
              task.inputStreamIds().stream()
                  .map(streamIds ->
                      streamIds.stream().map(streamId -> openInputLease(task, streamId)).toList())
                  .toList());
    }
    if (assignment.context().forcedMechanisms().contains(ForcedMechanism.DROPPED_ROWS)) {
      scope.startReleasing();
    }
    newTasks.forEach(task -> getRun(task.number()).start());
    assignment.stages().forEach(task -> getRun(task.number()).updateTask(task));
    // After the new stages have joined their snapshots, so that a snapshot in use stays open.
    Set<Integer> assignedNumbers =
        assignment.stages().stream().map(Assignment.StageTask::number).collect(Collectors.toSet());
    runs.forEach((number, run) -> {
      if (!assignedNumbers.contains(number)) {
        run.cancel();
      }
    });
    return true;
  }

  StreamChunk.Ack receiveChunk(StreamChunk chunk) {
    InboundStream stream;
    synchronized (this) {
      if (cancellation.isCancelled()) {
        return chunk.createAck(false);
      }
      stream = getInboundStream(chunk.streamId());
    }
    ledger.addReceivedSnapshots(chunk.snapshots());
    stream.receiveChunk(chunk);
    return chunk
        .createAck(stream.getSpool().findBackpressure() != null)
        .withCredit(stream.getSpool().computeCreditByteCount());
  }

  /** See {@link Worker#setResultStreams}. */
  synchronized void setResultStreams(List<Integer> streamIds, long prefixByteCount) {
    if (cancellation.isCancelled()) {
      return;
    }
    Set<Integer> newIds = Set.copyOf(streamIds);
    for (int streamId : Sets.difference(resultStreamIds, newIds)) {
      Optional.ofNullable(unclaimedLeases.get(streamId)).ifPresent(SpoolLease::stopBackpressure);
    }
    for (int streamId : Sets.difference(newIds, resultStreamIds)) {
      unclaimedLeases
          .computeIfAbsent(streamId, _ -> getInboundStream(streamId).getSpool().openLease(0))
          .startReadingAfterPrefix(prefixByteCount);
    }
    resultStreamIds = newIds;
  }

  synchronized SpoolLease openLease(int streamId) {
    cancellation.throwIfCancelled();
    try (SpoolLease _ = unclaimedLeases.remove(streamId)) {
      return getInboundStream(streamId).getSpool().openLease(0);
    }
  }

  Map<Site, SnapshotReport> getSnapshots() {
    return ledger.getSnapshots();
  }

  CompletableFuture<?> getNextSnapshotChange() {
    return ledger.getNextChange();
  }

  synchronized List<Spool> getSpools(List<Integer> streamIds) {
    cancellation.throwIfCancelled();
    return streamIds.stream().map(streamId -> getInboundStream(streamId).getSpool()).toList();
  }

  /** Adds the age of each snapshot that statements are reading, if it is its server's oldest. */
  void addSnapshotAges(Map<String, Long> ageMillisByServer) {
    snapshots.forEach((site, snapshot) -> {
      if (site instanceof Site.Server server) {
        snapshot
            .findAgeMillis()
            .ifPresent(millis -> ageMillisByServer.merge(server.server(), millis, Math::max));
      }
    });
  }

  boolean isAssigned() {
    return reporter != null;
  }

  /** Returns this execution's attempt at the stored query {@code queryId}, or 0. */
  int getStoredAttempt(String queryId) {
    Assignment assignment = lastAssignment;
    return assignment != null && assignment.context().queryId().equals(queryId)
        ? assignment.context().storedAttempt()
        : 0;
  }

  /** A stored query's execution outlives its coordinator for a while, so that it can be adopted. */
  boolean isOrphaned(long unassignedTimeoutNanos) {
    long nowNanos = System.nanoTime();
    Reporter activeReporter = reporter;
    Assignment assignment = lastAssignment;
    if (activeReporter == null || assignment == null) {
      coordinatorSeenNanos = nowNanos;
      return nowNanos - createdNanos > unassignedTimeoutNanos;
    }
    if (activeReporter.isCoordinatorAlive()
        || services.membership().isWorthWaitingFor(activeReporter.getCoordinator(), createdNanos)) {
      coordinatorSeenNanos = nowNanos;
      return false;
    }
    return assignment.context().storedAttempt() == 0
        || nowNanos - coordinatorSeenNanos > OfferedExecutions.TIMEOUT_NANOS;
  }

  /**
   * Returns the query's ID once a second while the execution awaits a takeover. Call it after
   * {@link #isOrphaned}, from the same thread.
   */
  Optional<String> pollUnclaimedQueryId() {
    long nowNanos = System.nanoTime();
    if (nowNanos - coordinatorSeenNanos < OUTCOME_CHECK_INTERVAL_NANOS
        || nowNanos - outcomeCheckNanos < OUTCOME_CHECK_INTERVAL_NANOS) {
      return Optional.empty();
    }
    outcomeCheckNanos = nowNanos;
    Assignment assignment = lastAssignment;
    return assignment == null ? Optional.empty() : Optional.of(assignment.context().queryId());
  }

  /** Stops reporting, and keeps the open snapshots open until {@link #release}. */
  synchronized StageOffer createOffer() {
    if (cancellation.isCancelled()) {
      return StageOffer.EMPTY;
    }
    Objects.requireNonNull(reporter).stop();
    List<StageOffer.OfferedStage> stages = new ArrayList<>();
    for (Assignment.StageTask task : Objects.requireNonNull(lastAssignment).stages()) {
      getRun(task.number())
          .findAdoptableProgress()
          .filter(_ -> !scope.isReleasing())
          .ifPresent(progress -> stages.add(new StageOffer.OfferedStage(task, progress)));
    }
    Set<Site> closedSites = new HashSet<>();
    Map<Site, SnapshotReport> reports = new HashMap<>();
    snapshots.forEach((site, snapshot) -> {
      if (pinnedSnapshots.containsKey(site) || snapshot.addStage()) {
        pinnedSnapshots.put(site, snapshot);
      } else {
        closedSites.add(site);
      }
      snapshot.findReport().ifPresent(report -> reports.put(site, report));
    });
    return new StageOffer(executionId, stages, closedSites, reports);
  }

  /**
   * Moves every snapshot, and the runs that {@code tasks} name. A site thus keeps its snapshot, so
   * no stage at it reads another one than an adopted stage has read.
   */
  private synchronized void moveWorkTo(
      WorkerExecution successor, List<Assignment.StageTask> tasks, Reporter successorReporter) {
    snapshots.values().forEach(snapshot -> snapshot.replaceLedger(successor.ledger));
    successor.snapshots.putAll(snapshots);
    for (Assignment.StageTask task : tasks) {
      Assignment.RunId runId = task.adoptedRun();
      StageRun run =
          runId == null || runId.executionId() != executionId ? null : runs.remove(runId.number());
      if (run != null) {
        run.reassign(task.number(), _ -> successorReporter.requestReport());
        successor.runs.put(task.number(), run);
        adoptedOutputs.add(run.getOutput());
        run.getOutput().moveToScope(successor.scope);
      }
    }
    successorReporter.requestReport();
  }

  synchronized void release() {
    cancellation.cancel(RELEASED);
    runs.values().forEach(StageRun::cancel);
    inboundStreams.values().stream()
        .filter(stream -> !adoptedOutputs.contains(stream.getSpool()))
        .forEach(InboundStream::close);
    runs.values().forEach(StageRun::close);
    partitionedOutputs.values().forEach(PartitionedRows::close);
    snapshots.values().forEach(SiteSnapshot::cancelGracePeriod);
    pinnedSnapshots.values().forEach(SiteSnapshot::removeStage);
    pinnedSnapshots.clear();
    if (reporter != null) {
      reporter.stop();
    }
  }

  private void openSnapshots(
      List<Assignment.StageTask> newTasks, String coordinator, Assignment assignment) {
    Assignment.QueryContext context = assignment.context();
    Map<Site, Long> stageCounts =
        newTasks.stream()
            .map(Assignment.StageTask::stage)
            .collect(Collectors.groupingBy(Stage::site, Collectors.counting()));
    stageCounts.forEach((site, stageCount) -> {
      if (site instanceof Site.Server server && !snapshots.containsKey(site)) {
        var owner =
            new CheckpointOwner(
                context.queryId(),
                context.user(),
                executionId,
                context.storedAttempt(),
                server.server());
        var snapshot =
            new SiteSnapshot(
                services.gateway(),
                server,
                stageCount,
                ledger,
                (lease, isSingleStatement) ->
                    services.checkpoints().openSite(owner, lease, isSingleStatement, cancellation));
        snapshots.put(site, snapshot);
        snapshot.getLease().setQueryAge(assignment.ageNanos());
        if (context.forcedMechanisms().contains(ForcedMechanism.DIVIDED_STATEMENTS)) {
          snapshot.getLease().forceSplitting();
        }
        services.balancer().watchLease(snapshot.getLease(), server, coordinator, executionId);
      }
    });
  }

  private void applyTransfers(List<Assignment.TransferTask> transfers) {
    Set<Integer> assignedIds = new HashSet<>();
    for (Assignment.TransferTask transfer : transfers) {
      assignedIds.add(transfer.streamId());
      if (startedTransferIds.add(transfer.streamId())) {
        startTransfer(transfer, getRun(transfer.producerNumber()));
      }
    }
    outboundStreams.forEach(
        (streamId, stream) -> stream.setPaused(!assignedIds.contains(streamId)));
    outboundLeases.forEach(
        (streamId, lease) -> lease.setSuspended(!assignedIds.contains(streamId)));
  }

  private void startTransfer(Assignment.TransferTask transfer, StageRun producer) {
    boolean isLocal = transfer.targetNode().equals(services.membership().getLocalNode());
    Projection projection = transfer.projection();
    Spool rows =
        projection.partitioning() == null ? producer.getOutput() : getPartition(transfer, producer);
    if (isLocal
        && !projection.isKeySet()
        && (projection.partitioning() != null
            || projection.equals(Projection.ofAllColumns(producer.getColumnCount())))) {
      inboundStreams.put(transfer.streamId(), new InboundStream(transfer.streamId(), rows));
      unclaimedLeases.put(transfer.streamId(), rows.openLease(0));
      return;
    }

    SpoolLease lease = rows.openLease(0);
    lease.startReading();
    Consumer<BatchSource> sink;
    if (isLocal) {
      InboundStream stream = getInboundStream(transfer.streamId());
      sink = batches -> stream.receiveAll(batches, cancellation);
    } else {
      OutboundStream stream =
          streamSender.createStream(
              transfer.targetExecutionId(),
              transfer.streamId(),
              transfer.targetNode(),
              Objects.requireNonNull(lastAssignment).context().assumedConditions(),
              createdNanos,
              cancellation);
      // Nodes have similar disks.
      stream.setInitialCredit(rows.computeCreditByteCount());
      outboundStreams.put(transfer.streamId(), stream);
      outboundLeases.put(transfer.streamId(), lease);
      var target = new SnapshotLedger.Target(transfer.targetNode(), transfer.targetExecutionId());
      var _ =
          stream.getDeliveredSites().thenAccept(sites -> ledger.confirmSnapshots(target, sites));
      sink = batches -> stream.sendAll(batches, () -> ledger.findUnconfirmedSnapshots(target));
    }
    String user = Objects.requireNonNull(lastAssignment).context().user();
    QueryThreads.startThread(
        () -> {
          try (lease;
              MemoryReservation memory = services.engine().createReservation(user)) {
            sink.accept(
                Engine.applyProjection(
                    rows.openReader(lease::markRead, cancellation), projection, memory));
          }
        },
        failure -> failTransfer(producer, failure));
  }

  private void failTransfer(StageRun producer, Throwable failure) {
    if (!cancellation.isCancelled()) {
      producer.fail(failure);
    }
  }

  /** The first transfer of a partition starts to compute all partitions. */
  private Spool getPartition(Assignment.TransferTask transfer, StageRun producer) {
    Partitioning partitioning = Objects.requireNonNull(transfer.projection().partitioning());
    if (partitioning.passCount() > 1) {
      scope.startReleasing();
    }
    Projection projection =
        new Projection(transfer.projection().columns(), false)
            .withPartitioning(partitioning.withIndex(0));
    String user = Objects.requireNonNull(lastAssignment).context().user();

    return partitionedOutputs
        .computeIfAbsent(
            new PartitionedOutput(transfer.producerNumber(), projection),
            _ ->
                services
                    .engine()
                    .startPartitioning(
                        producer.getOutput().openLease(0),
                        projection,
                        user,
                        scope,
                        failure -> failTransfer(producer, failure),
                        cancellation))
        .listSpools()
        .get(partitioning.partitionIndex());
  }

  private SpoolLease openInputLease(Assignment.StageTask task, int streamId) {
    SpoolLease lease = openLease(streamId);
    if (task.independentStreamIds().contains(streamId)) {
      lease.markIndependent();
    }
    return lease;
  }

  private StageRun getRun(int number) {
    return Objects.requireNonNull(runs.get(number), () -> "stage " + number + " is not assigned");
  }

  private InboundStream getInboundStream(int streamId) {
    return inboundStreams.computeIfAbsent(
        streamId, _ -> new InboundStream(streamId, createInboundSpool()));
  }

  /** A chunk can overtake the assignment that names the user. */
  private Spool createInboundSpool() {
    Assignment assignment = lastAssignment;
    return services
        .spoolFactory()
        .createSpool(assignment == null ? null : assignment.context().user(), scope);
  }

  private synchronized Reporter.State getState() {
    return new Reporter.State(
        version,
        List.copyOf(runs.values()),
        List.copyOf(inboundStreams.values()),
        List.copyOf(outboundStreams.values()),
        scope);
  }
}

package io.crosswind.server.execution.worker;

import io.crosswind.planner.dialect.PostgresDialect;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.engine.Engine;
import io.crosswind.server.engine.PostgresAlgorithms;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.StageFlow;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.SourceStatement;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of one stage: waits for its inputs, executes it and spools its output. */
final class StageRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageRun.class);
  private static final QueryError NOT_NEEDED =
      QueryError.of(SqlState.QUERY_CANCELED, "the stage is no longer needed");

  /** A stage within these limits is not suspected of having exhausted a node's heap. */
  private static final long MAX_UNISOLATED_INPUT_BYTE_COUNT = 4 << 20;

  private static final double MAX_UNISOLATED_IDLE_SECONDS = 0.1;

  private static final long MIN_YIELDING_BYTE_COUNT = 128 << 10;

  private final Stage stage;
  private final boolean hasBarrier;
  private final StageAssumptions assumptions;
  private final List<TableVersion> tableVersions;
  private final List<PartitionProof> proofs;
  private final Assignment.QueryContext context;
  private final WorkerServices services;
  private final OperatorSlots operatorSlots;

  private final Spool output;
  private final StageClock clock;
  private final CancellationToken cancellation = new CancellationToken();
  private final @Nullable SiteSnapshot snapshot;
  private final SpoolScope scope;
  private final InputHold hold;
  private final StageRange range;
  private volatile List<List<SpoolLease>> inputLeases = List.of();
  private volatile int number;
  private volatile ChangeListener onChange;
  private volatile @Nullable QueryError error;
  private volatile boolean isStarting = true;
  private volatile boolean isInputActive;

  /** Hears that the stage has finished, has failed or has left its range of rows. */
  interface ChangeListener {
    void handleChange(boolean hasFinished);
  }

  StageRun(
      Assignment.StageTask task,
      Assignment.QueryContext context,
      @Nullable SiteSnapshot siteSnapshot,
      WorkerServices services,
      OperatorSlots operatorSlots,
      SpoolScope scope,
      ChangeListener onChange) {
    this.scope = scope;
    this.operatorSlots = operatorSlots;
    number = task.number();
    stage = task.stage().withoutBarrier();
    hasBarrier = task.stage().hasBarrier();
    assumptions = task.assumptions();
    tableVersions = task.tableVersions();
    proofs = task.proofs();
    hold = new InputHold(task.maxInputRowCount());
    range = new StageRange(stage.work().expected().rowCount());
    this.context = context;
    this.services = services;
    this.onChange = onChange;
    output = services.spoolFactory().createSpool(context.user(), scope);
    clock = new StageClock(output, services.telemetry().trackStage(stage));
    if (siteSnapshot != null && !siteSnapshot.addStage()) {
      error = siteSnapshot.createReleasedError();
      snapshot = null;
    } else {
      snapshot = siteSnapshot;
    }
  }

  /** {@code leases} has, for each input, one on each producer's stream. The run closes them. */
  void setInputs(List<List<SpoolLease>> leases) {
    inputLeases = leases;
  }

  void start() {
    List<List<Spool>> inputs =
        inputLeases.stream()
            .map(input -> input.stream().map(SpoolLease::getSpool).toList())
            .toList();
    QueryThreads.startThread(() -> runStage(inputs), this::fail);
  }

  /** Continues under another execution's number and listener. */
  void reassign(int newNumber, ChangeListener newOnChange) {
    number = newNumber;
    onChange = newOnChange;
  }

  /** Returns the progress if the stage reads no stream any more, and has its rows or will have. */
  Optional<StageProgress> findAdoptableProgress() {
    StageProgress progress = clock.getProgress();
    boolean isAtSource =
        stage.operation() instanceof Operation.SourceSql
            && (progress.state() == StageProgress.State.RUNNING
                || (progress.state() == StageProgress.State.QUEUED && stage.inputs().isEmpty()));
    return progress.state() == StageProgress.State.FINISHED
            || (isAtSource && !cancellation.isCancelled())
        ? Optional.of(progress)
        : Optional.empty();
  }

  /** Applies the parts of a task that a later assignment may change. */
  void updateTask(Assignment.StageTask task) {
    hold.updateLimit(task.maxInputRowCount());
    isInputActive = task.isInputActive();
  }

  /** Returns whether the stage waits for its thread, or for a restart of the private PostgreSQL. */
  boolean isStarting() {
    return isStarting;
  }

  Spool getOutput() {
    return output;
  }

  int getColumnCount() {
    return stage.columnCount();
  }

  WorkerReport.StageStatus getStatus() {
    StageProgress progress = clock.getProgress();
    return new WorkerReport.StageStatus(
        number, progress, clock.getReadyNanos(), error, clock.getSnapshotNanos());
  }

  /** Stops the stage if it is unfinished. Its output never finishes, so no consumer uses a part. */
  void cancel() {
    cancellation.cancel(NOT_NEEDED);
  }

  /** Marks the stage as failed, also if it has finished and its output cannot be read. */
  void fail(Throwable failure) {
    QueryError cause =
        DiskFailures.classifyError(QueryError.fromThrowable(failure), services.membership());
    if (cause.sqlState().equals(SqlState.INTERNAL_ERROR)) {
      LOGGER.error("stage {} of query {} failed", number, context.queryId(), failure);
    }
    error = cause;
    clock.markFailed();
    onChange.handleChange(/* hasFinished= */ false);
  }

  void close() {
    cancel();
    clock.markCancelled();
    output.close();
  }

  private void runStage(List<List<Spool>> inputs) {
    try {
      QueryError assignmentError = error;
      if (assignmentError != null) {
        throw new QueryException(assignmentError);
      }
      if (hasBarrier) {
        isStarting = false;
        inputs.getLast().forEach(spool -> spool.awaitFinished(cancellation));
      }
      executeUnderAssumptions(inputs.subList(0, stage.inputs().size()));
      clock.markFinished();
      onChange.handleChange(/* hasFinished= */ true);
      output.finish();

    } catch (RuntimeException | Error failure) {
      if (cancellation.isCancelled()) {
        clock.markCancelled();
      } else {
        fail(failure);
      }
    } finally {
      isStarting = false;
      inputLeases.forEach(input -> input.forEach(SpoolLease::close));
      if (snapshot != null) {
        snapshot.removeStage();
      }
    }
  }

  /** A mismatch also replaces the error that it may have caused. */
  private void executeUnderAssumptions(List<List<Spool>> inputs) {
    checkNode();
    try {
      executeOperation(AggregateInputs.skipUnneededInputs(stage.operation(), inputs, cancellation));
    } catch (QueryException failure) {
      checkNode();
      throw failure;
    }
    checkNode();
  }

  private void checkNode() {
    isStarting = true;
    assumptions.checkNode(stage.site(), services);
    isStarting = false;
  }

  private void executeOperation(List<List<Spool>> inputs) {
    switch (stage.operation()) {
      case Operation.SourceSql sql -> {
        if (awaitInputs(inputs)) {
          try (MemoryReservation memory = services.engine().createReservation(context.user())) {
            reserveParameters(memory, inputs);
            executeAtSource(sql, inputs);
          }
        }
      }
      case Operation.LocalSql sql -> {
        if (awaitInputs(inputs)) {
          executeLocally(sql, inputs, context.settings());
        }
      }
      case Operation.Evaluate evaluation -> evaluateRelation(evaluation, inputs);
      case Operation.Guard guard -> executeGuard(guard, inputs);
      case Operation.PartitionUnion _,
          Operation.KeySummaryBuild _,
          Operation.KeySummaryProbe _,
          Operation.RowSample _,
          Operation.RangeAssignment _,
          Operation.Concatenation _ ->
          executeInEngine(inputs, /* isBlocking= */ false);
    }
  }

  private static void reserveParameters(MemoryReservation memory, List<List<Spool>> inputs) {
    try {
      // The keys are held as text, and again as the statement's parameters.
      memory.growRequired(2 * StageInputs.countBytes(inputs));
    } catch (QueryException failure) {
      throw new QueryException(
          failure.getError().withCause(QueryError.Cause.OVERSIZED_PARAMETERS), failure);
    }
  }

  /** Returns false if an empty required input makes it unnecessary to run the operation. */
  private boolean awaitInputs(List<List<Spool>> inputs) {
    boolean mayHaveRows = StageInputs.awaitInputs(stage, inputs, cancellation);
    if (mayHaveRows) {
      hold.awaitPermission(inputs, cancellation);
      clock.markReady();
    }
    return mayHaveRows;
  }

  private void executeGuard(Operation.Guard guard, List<List<Spool>> inputs) {
    awaitInputs(inputs);
    List<Long> rowCounts =
        inputs.stream().map(spools -> spools.stream().mapToLong(Spool::getRowCount).sum()).toList();
    if (!guard.isSatisfied(rowCounts)) {
      throw new QueryException(
          Operation.Guard.SQL_STATE,
          "the plan's assumption failed: its witness has %d rows, and its result %d"
              .formatted(rowCounts.getLast(), rowCounts.getFirst()));
    }
    inputs
        .getFirst()
        .forEach(spool -> spool.openReader(cancellation).forEachBatch(this::appendBatch));
  }

  private void executeAtSource(Operation.SourceSql sql, List<List<Spool>> inputs) {
    SiteSnapshot siteSnapshot = Objects.requireNonNull(snapshot);
    List<SourceStatement.Input> parameters = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      List<Batch> batches = StageInputs.collectParameter(inputs.get(index), cancellation);
      Input input = stage.inputs().get(index);
      parameters.add(
          new SourceStatement.Input(
              batches,
              input.types().stream().map(VectorType::of).toList(),
              input.projection().isKeySet()));
    }
    SourceStatement statement =
        new SourceStatement(
                sql.sql(),
                tableVersions,
                parameters,
                sql.splittableInput(),
                context.settings().toPortable(),
                context.user(),
                context.queryId(),
                stage.work().expected().cpuSeconds(),
                stage.work().expected().byteCount(),
                context.timeoutMillis())
            .withPages(stage.work().expected().pageReads(), sql.chunking())
            .withColumnTypes(stage.columnTypes())
            .withExpectedRowCount(stage.work().expected().rowCount())
            .withDenseKeyRead(sql.denseKeyRead())
            .withProofs(proofs)
            .withKeyedScan(sql.keyedScan())
            .withRepeatable(sql.isRepeatable());
    Consumer<Batch> sink =
        batch -> {
          if (output.getRowCount() == 0) {
            clock.setSnapshotTaken(true);
            siteSnapshot.recordReport();
          }
          appendBatch(batch);
        };
    clock.applyTiming(
        siteSnapshot.getStatements().executeStatement(statement, clock, sink, cancellation));
    siteSnapshot.recordReport();
  }

  /** PostgreSQL can spill the few states that the engine cannot, such as one window partition. */
  private void evaluateRelation(Operation.Evaluate evaluation, List<List<Spool>> inputs) {
    boolean isBlocking = OperatorSlots.hasBlockingOperator(evaluation.relation());
    if (isBlocking
        && (context.hasLostSecondNode()
            || (context.hasLostNode() && services.membership().hasRecentHeapExhaustion()))
        && !PostgresAlgorithms.hasQuadraticOperator(evaluation.relation())
        && tryEvaluateIsolated(evaluation, inputs)) {
      return;
    }
    try {
      executeInEngine(inputs, isBlocking);
    } catch (QueryException failure) {
      String sqlState = failure.getError().sqlState();
      boolean isTooLarge =
          sqlState.equals(SqlState.OUT_OF_MEMORY)
              || sqlState.equals(SqlState.PROGRAM_LIMIT_EXCEEDED);
      if (!isTooLarge
          || output.getRowCount() > 0
          || inputs.stream().flatMap(List::stream).anyMatch(Spool::hasReleasedRows)) {
        throw failure;
      }
      LOGGER.info(
          "stage {} of query {} restarts in the private PostgreSQL: {}",
          number,
          context.queryId(),
          failure.getMessage());
      if (awaitInputs(inputs)) {
        evaluateInPostgres(evaluation, inputs);
      }
    }
  }

  /**
   * This stage may have exhausted the heap of the node that the query has lost. A large one
   * therefore runs in a process of the private PostgreSQL, whose end fails only the query. Returns
   * false if the stage is small, or if it fails there for another reason than memory, such as disk
   * space.
   */
  private boolean tryEvaluateIsolated(Operation.Evaluate evaluation, List<List<Spool>> inputs) {
    if (!awaitInputs(inputs)) {
      return true;
    }
    if (StageInputs.countBytes(inputs) <= MAX_UNISOLATED_INPUT_BYTE_COUNT
        && stage.work().expected().cpuSeconds() <= MAX_UNISOLATED_IDLE_SECONDS) {
      return false;
    }
    LOGGER.info(
        "stage {} of query {} runs in the private PostgreSQL after the loss of a node",
        number,
        context.queryId());
    Metrics.counter("crosswind.stage.isolations").increment();
    try {
      evaluateInPostgres(evaluation, inputs);
      return true;
    } catch (QueryException failure) {
      if (failure.getError().sqlState().equals(SqlState.OUT_OF_MEMORY)
          || cancellation.isCancelled()
          || output.getRowCount() > 0) {
        throw failure;
      }
      return false;
    }
  }

  private void evaluateInPostgres(Operation.Evaluate evaluation, List<List<Spool>> inputs) {
    executeLocally(
        new Operation.LocalSql(
            PostgresDialect.printLocalSql(
                evaluation.relation(), services.localDatabase().getCatalog()),
            /* hasOrderedInput= */ true,
            List.of(),
            List.of()),
        inputs,
        context.settings().toPortable());
  }

  private void executeLocally(
      Operation.LocalSql sql, List<List<Spool>> inputs, SessionSettings settings) {
    try (var slot =
        services.localSlots().requestSlot(context.user(), stage.work().expected().cpuSeconds())) {
      cancellation.await(slot.granted);
      services
          .localDatabase()
          .executeStage(
              assumptions.listTypeDefinitions(),
              sql,
              stage.inputs(),
              inputs,
              stage.columnTypes(),
              settings,
              clock::markRunning,
              this::appendBatch,
              cancellation);
    }
  }

  /**
   * A Java stage starts before its inputs are complete; time spent waiting for them is not work. It
   * ends without rows as soon as a required input does.
   */
  private void executeInEngine(List<List<Spool>> inputs, boolean isBlocking) {
    var operatorCancellation = new CancellationToken();
    try (var _ = cancellation.onCancel(() -> operatorCancellation.cancel(NOT_NEEDED))) {
      if (IntStream.range(0, inputs.size()).anyMatch(stage::isInputRequired)) {
        var _ =
            StageInputs.watchInputs(stage, inputs)
                .thenAccept(mayHaveRows -> {
                  if (!mayHaveRows) {
                    operatorCancellation.cancel(NOT_NEEDED);
                  }
                });
      }
      var collations = new LocalCollations(services, context, operatorCancellation);
      var request =
          new Engine.Request(
              stage.operation(),
              stage.inputs(),
              inputs,
              context.settings(),
              Objects.requireNonNull(services.localDatabase().getCatalog().localProfile())
                  .majorVersion(),
              collations,
              context.user(),
              stage.work().expected().rowCount(),
              new StageFlow(scope, inputLeases, List.of(output), () -> isInputActive));
      Runnable action =
          () -> {
            clock.markRunning();
            services
                .engine()
                .runStage(request, this::appendBatch, clock::setWaiting, operatorCancellation);
          };
      if (isBlocking) {
        operatorSlots.runStage(
            stage,
            inputs,
            context.user(),
            clock::markReady,
            clock::setExclusive,
            action,
            operatorCancellation);
      } else {
        action.run();
      }
    } catch (QueryException failure) {
      if (cancellation.isCancelled() || !operatorCancellation.isCancelled()) {
        throw failure;
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void appendBatch(Batch batch) {
    assumptions.checkNode(stage.site(), services);
    output.append(batch);
    if (Thread.currentThread().isVirtual() && output.getByteCount() > MIN_YIELDING_BYTE_COUNT) {
      // A reader whose socket always has rows never parks, and would starve the streams that send
      // them.
      Thread.yield();
    }
    if (range.checkRowCount(output.getRowCount())) {
      onChange.handleChange(/* hasFinished= */ false);
    }
  }
}

package io.crosswind.server.engine;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.operator.InputConcatenator;
import io.crosswind.server.engine.operator.MapOperator;
import io.crosswind.server.engine.operator.PartitionSelector;
import io.crosswind.server.engine.partition.RangeAssigner;
import io.crosswind.server.engine.partition.RowSampler;
import io.crosswind.server.engine.partition.TransferPartitioner;
import io.crosswind.server.engine.runtime.Collations;
import io.crosswind.server.engine.runtime.ForcedSpills;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.MorselPool;
import io.crosswind.server.engine.runtime.OutputGate;
import io.crosswind.server.engine.runtime.PartitionedRows;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.runtime.StageFlow;
import io.crosswind.server.engine.runtime.StageOutput;
import io.crosswind.server.engine.summary.KeySet;
import io.crosswind.server.engine.summary.KeySummaryBuilder;
import io.crosswind.server.engine.summary.KeySummaryFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A node's Java stages and the threads that they share. Thread-safe. */
public final class Engine implements AutoCloseable {
  private final SpoolFactory spoolFactory;
  private final MorselPool pool;

  public Engine(SpoolFactory spoolFactory, int threadCount) {
    this.spoolFactory = spoolFactory;
    pool = new MorselPool(threadCount);
  }

  /**
   * One run of a Java stage.
   *
   * @param spools for each input, the rows of each producer
   * @param postgresVersion the major version of the private PostgreSQL
   */
  public record Request(
      Operation operation,
      List<Input> inputs,
      List<List<Spool>> spools,
      SessionSettings settings,
      int postgresVersion,
      Collations collations,
      String user,
      double expectedRowCount,
      StageFlow flow) {}

  /** Runs a stage to its end, with the calling thread as its driver. Tasks call {@code output}. */
  public void runStage(
      Request request,
      Consumer<Batch> output,
      StageContext.WaitListener waitListener,
      CancellationToken cancellation) {
    var stageOutput = new StageOutput(output);
    var runCancellation = new CancellationToken();
    StageContext.WaitListener flushingListener =
        isWaiting -> {
          if (isWaiting) {
            stageOutput.flush();
          }
          waitListener.setWaiting(isWaiting);
        };
    var context =
        new StageContext(
            pool,
            spoolFactory,
            request.user(),
            runCancellation,
            flushingListener,
            request.operation() instanceof Operation.Evaluate evaluation
                ? new ForcedSpills(evaluation.spillSeed())
                : ForcedSpills.NONE,
            request.flow());
    try (var _ =
            cancellation.onCancel(
                () -> runCancellation.cancel(cancellation.findReason().orElseThrow()));
        var gate = new OutputGate(context, stageOutput::addBatch)) {
      compileOperation(request, context, gate).produceRows(gate::addBatch);
      // Every failed task and driver cancels the run, also if an operator has caught its exception.
      runCancellation.throwIfCancelled();
      gate.openGate();
      stageOutput.flush();
    }
  }

  /**
   * Starts to split the leased {@code rows}, as they arrive, into every partition of {@code
   * projection}'s partitioning. The caller closes the result.
   */
  public PartitionedRows startPartitioning(
      SpoolLease rows,
      Projection projection,
      String user,
      SpoolScope scope,
      Consumer<Throwable> failureListener,
      CancellationToken cancellation) {
    var partitioner = new TransferPartitioner(projection);
    var runCancellation = new CancellationToken();
    List<Spool> outputs = new ArrayList<>();
    var context =
        new StageContext(
            pool,
            spoolFactory,
            user,
            runCancellation,
            _ -> {},
            ForcedSpills.NONE,
            new StageFlow(scope, List.of(), outputs));
    PartitionedRows partitions = partitioner.createPartitions(context);
    outputs.addAll(partitions.listSpools());
    QueryThreads.startThread(
        () -> {
          try (var _ =
              cancellation.onCancel(
                  () -> runCancellation.cancel(cancellation.findReason().orElseThrow()))) {
            new SpoolScan(context, List.of(rows.getSpool()), false, List.of(rows))
                .produceRows(batch -> partitioner.labelRows(batch, partitions::addBatch));
            context.runTask(rows.getSpool().getRowCount(), partitions::finish);
          }
        },
        failureListener);
    return partitions;
  }

  /** Returns a reservation for state of {@code user} outside a Java stage. */
  public MemoryReservation createReservation(String user) {
    return new MemoryReservation(spoolFactory, user, ForcedSpills.NONE);
  }

  /** Returns the columns of {@code projection}, without repeated rows if it is a key set. */
  public static BatchSource applyProjection(
      BatchSource input, Projection projection, MemoryReservation memory) {
    KeySet keySet = projection.isKeySet() ? new KeySet(projection, memory) : null;
    return () -> {
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        // Partitions have the projected columns already.
        Batch selected =
            projection.partitioning() == null ? batch.selectColumns(projection.columns()) : batch;
        Batch rows = keySet == null ? selected : keySet.selectNewRows(selected);
        if (rows.rowCount() > 0 && !projection.isBarrier()) {
          return rows;
        }
      }
      return null;
    };
  }

  @Override
  public void close() {
    pool.close();
  }

  private static RowSource compileOperation(
      Request request, StageContext context, OutputGate gate) {
    List<List<Spool>> spools = request.spools();
    return switch (request.operation()) {
      case Operation.Evaluate(Relation relation, _) -> {
        RowSource rows =
            new RelationCompiler(
                    context,
                    gate,
                    request.settings(),
                    request.postgresVersion(),
                    request.collations(),
                    spools,
                    relation,
                    request.expectedRowCount() >= Operation.Evaluate.MIN_STREAMED_ROW_COUNT)
                .compileRelation(relation, relation.columns(), true);
        yield relation.columns().isEmpty()
            ? new MapOperator(
                rows,
                batch ->
                    batch.appendColumns(
                        List.of(Vectors.createNulls(VectorType.OPAQUE, batch.rowCount()))))
            : rows;
      }
      case Operation.PartitionUnion(var valuesByInput) ->
          new PartitionSelector(context, spools, valuesByInput);
      case Operation.KeySummaryBuild _ ->
          new KeySummaryBuilder(
              context,
              spools.getFirst(),
              request.inputs().getFirst().types().stream().map(VectorType::of).toList());
      case Operation.KeySummaryProbe(var keyColumns, boolean isNegated) ->
          new KeySummaryFilter(
              context,
              new SpoolScan(context, spools.get(0), false, request.flow().getLeases(0)),
              new SpoolScan(context, spools.get(1), false),
              keyColumns.stream()
                  .map(column ->
                      new KeyColumn(
                          column, VectorType.of(request.inputs().getFirst().types().get(column))))
                  .toList(),
              isNegated);
      case Operation.RowSample(int rowCount) ->
          new RowSampler(context, spools.getFirst(), rowCount);
      case Operation.RangeAssignment(var keys, int rangeCount) ->
          new RangeAssigner(
              context,
              new SpoolScan(context, spools.get(0), false, request.flow().getLeases(0)),
              new SpoolScan(context, spools.get(1), false),
              keys.stream()
                  .map(key ->
                      new KeyColumn(
                          key.column(),
                          VectorType.of(request.inputs().getFirst().types().get(key.column())),
                          key.isDescending(),
                          key.areNullsFirst()))
                  .toList(),
              rangeCount);
      case Operation.Concatenation(boolean interleavesProducers) ->
          new InputConcatenator(
              context, spools, interleavesProducers, InputConcatenator.STALL_TIMEOUT);
      default -> throw new IllegalArgumentException("not a Java stage: " + request.operation());
    };
  }
}

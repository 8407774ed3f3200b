package io.crosswind.server.operator;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.engine.Engine;
import java.util.List;
import java.util.function.Consumer;

/** Runs the operations that need no PostgreSQL. */
public final class Operators {
  private final SpoolFactory spoolFactory;
  private final ByteBudget memoryBudget;
  private final Engine engine;

  /** Hash tables share a memory budget of their own, as large as that of the spools. */
  public Operators(SpoolFactory spoolFactory) {
    this.spoolFactory = spoolFactory;
    engine = new Engine(spoolFactory, Runtime.getRuntime().availableProcessors());
    memoryBudget = new ByteBudget(spoolFactory.getMemoryBudget().getMaxByteCount());
  }

  /** Runs an operation to its end on the calling thread. */
  public void runOperator(
      Operation operation,
      List<BatchSource> inputs,
      List<Input> definitions,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    var context = new OperatorContext(spoolFactory, memoryBudget, cancellation);
    Consumer<Batch> cancellableOutput =
        batch -> {
          cancellation.throwIfCancelled();
          output.accept(batch);
        };
    switch (operation) {
      case Operation.HashJoin join -> {
        var builder = new BatchBuilder(join.outputColumns().size(), cancellableOutput);
        new HashJoinOperator(context, join, definitions, builder)
            .joinRows(inputs.get(0), inputs.get(1), 0);
        builder.flush();
      }
      case Operation.Aggregate aggregate -> {
        int columnCount = aggregate.groupColumns().size() + aggregate.calls().size();
        var builder = new BatchBuilder(columnCount, cancellableOutput);
        new AggregateOperator(context, aggregate, definitions.getFirst(), builder)
            .aggregateRows(inputs.getFirst(), 0);
        builder.flush();
      }
      case Operation.BloomBuild _ -> {
        var builder = new BatchBuilder(1, cancellableOutput);
        BloomFilterOperator.buildFilter(
            context, inputs.getFirst(), definitions.getFirst().types().size(), builder);
        builder.flush();
      }
      case Operation.BloomProbe probe -> {
        var builder = new BatchBuilder(definitions.getFirst().types().size(), cancellableOutput);
        BloomFilterOperator.filterRows(
            context, inputs.get(0), probe.keyColumns(), inputs.get(1), builder);
        builder.flush();
      }
      case Operation.Compute compute ->
          computeColumns(compute, inputs.getFirst(), cancellableOutput);
      case Operation.RangeFilter filter -> {
        var builder = new BatchBuilder(definitions.getFirst().types().size(), cancellableOutput);
        var operator = new RangeFilterOperator(filter);
        inputs.getFirst().forEachBatch(batch -> operator.filterBatch(batch, builder));
        builder.flush();
      }

      default -> throw new IllegalArgumentException("not a Java operator: " + operation);
    }
  }

  private static void computeColumns(
      Operation.Compute compute, BatchSource input, Consumer<Batch> output) {
    List<ScalarEvaluator> evaluators =
        compute.outputs().stream().map(ScalarEvaluator::new).toList();
    input.forEachBatch(batch -> {
      if (batch.rowCount() > 0) {
        output.accept(
            new Batch(
                batch.rowCount(),
                evaluators.stream().map(evaluator -> evaluator.evaluateBatch(batch)).toList()));
      }
    });
  }

  public Engine getEngine() {
    return engine;
  }
}

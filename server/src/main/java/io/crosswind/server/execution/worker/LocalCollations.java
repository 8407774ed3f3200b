package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.JavaSupport;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.engine.runtime.Collations;
import java.util.List;
import java.util.function.Consumer;

/** Sorts a Java stage's text in the node's private PostgreSQL. */
record LocalCollations(
    WorkerServices services, Assignment.QueryContext context, CancellationToken cancellation)
    implements Collations {
  private static final ValueType BIGINT = ValueType.of("bigint");
  private static final double SECONDS_PER_VALUE = 2e-6;
  private static final Operation.LocalSql SORT =
      new Operation.LocalSql(
          "SELECT c1 FROM " + Operation.LocalSql.formatInputPlaceholder(0) + " t ORDER BY c0");

  @Override
  public boolean isOrderKnown(ValueType type) {
    return !VectorType.of(type).isTextual()
        || new JavaSupport(context.settings(), services.localDatabase().getCatalog().locale())
            .isOrderKnown(type);
  }

  @Override
  public void sortValues(Spool rows, ValueType type, Consumer<Batch> sink) {
    var input =
        new Input(List.of(), Projection.ofAllColumns(2), List.of(type, BIGINT), true, List.of());
    try (var slot =
        services
            .localSlots()
            .requestSlot(context.user(), SECONDS_PER_VALUE * (double) rows.getRowCount())) {
      cancellation.await(slot.granted);
      services
          .localDatabase()
          .executeStage(
              SORT,
              List.of(input),
              List.of(List.of(rows)),
              List.of(BIGINT),
              context.settings().toPortable(),
              () -> {},
              sink,
              cancellation);
    }
  }
}

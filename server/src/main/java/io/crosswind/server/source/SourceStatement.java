package io.crosswind.server.source;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import java.util.List;

/**
 * A SELECT for a source server.
 *
 * @param tables every table and view that {@code sql} names
 * @param inputs each column of each input, in order, is one array parameter
 * @param splittableInput see {@link io.crosswind.planner.plan.Operation.SourceSql}
 * @param expectedIdleSeconds the expected execution time on an idle server, which orders the queue
 */
public record SourceStatement(
    String sql,
    List<TableVersion> tables,
    List<Input> inputs,
    int splittableInput,
    SessionSettings settings,
    String user,
    String queryId,
    double expectedIdleSeconds,
    double expectedByteCount,
    long timeoutMillis) {

  /** The complete rows of one input. */
  public record Input(List<Batch> batches, int columnCount) {}
}

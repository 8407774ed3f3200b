package io.crosswind.server.engine.operator;

import io.crosswind.server.engine.runtime.EndOfDemand;
import io.crosswind.server.engine.runtime.RowCollector;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Builds a join's table of its right input once that is complete, while a join above it still waits
 * for its own. Thread-safe.
 */
final class EarlyBuild implements AutoCloseable {
  /** A smaller table takes about a millisecond. */
  private static final long MIN_ROW_COUNT = 65_536;

  private final StageContext context;
  private final JoinDefinition definition;
  private final RowSource input;
  private final RowCollector collector;
  private @Nullable CompletableFuture<Void> driver;
  private boolean mayStart = true;
  private volatile @Nullable JoinTable table;

  EarlyBuild(StageContext context, JoinDefinition definition, RowSource input) {
    this.context = context;
    this.definition = definition;
    this.input = input;
    collector =
        new RowCollector(
            context,
            definition.rightKeys(),
            0,
            Integer.MAX_VALUE,
            batch -> definition.estimateTableBytes(batch, false));
  }

  void handleCompletion(long rowCount) {
    if (rowCount >= context.scaleThreshold(MIN_ROW_COUNT)) {
      Thread.startVirtualThread(this::start);
    }
  }

  private synchronized void start() {
    if (mayStart) {
      driver = context.startDriver(this::buildTable);
    }
  }

  /** Returns null if the table was not started, or did not fit into memory. */
  @Nullable JoinTable awaitTable() {
    CompletableFuture<Void> started = preventStart();
    if (started != null) {
      context.awaitDriver(started);
    }
    return table;
  }

  /** The driver waits for no input, so it ends soon. */
  @Override
  public void close() {
    CompletableFuture<Void> started = preventStart();
    if (started != null) {
      started.join();
    }
    table = null;
    collector.close();
  }

  private synchronized @Nullable CompletableFuture<Void> preventStart() {
    mayStart = false;
    return driver;
  }

  private void buildTable() {

    try {
      input.produceRows(batch -> {
        collector.addBatch(batch);
        if (collector.isPartitioned()) {
          throw new EndOfDemand();
        }
      });
      table = new JoinTable(context, definition, false, collector.listBatches());
    } catch (EndOfDemand _) {
      collector.close();
    }
  }
}

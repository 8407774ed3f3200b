package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a stage's output while one of its operators can still run out of memory, so that the
 * stage can start again in the private PostgreSQL. Thread-safe.
 */
public final class OutputGate implements AutoCloseable {
  private final StageContext context;
  private final Consumer<Batch> target;
  private final Set<Hold> holds = new HashSet<>();
  private @Nullable Spool withheldRows;

  /** One operator's claim that it may yet fail. */
  public final class Hold {
    /** Only the driver calls this, while no task writes output. It may be called again. */
    public void release() {
      if (removeHold(this)) {
        openGate();
      }
    }
  }

  public OutputGate(StageContext context, Consumer<Batch> target) {
    this.context = context;
    this.target = target;
  }

  /** All holds must be created before the first row. */
  public synchronized Hold createHold() {
    var hold = new Hold();
    holds.add(hold);
    return hold;
  }

  /** Returns {@code source}, with the output withheld until it has produced all its rows. */
  public RowSource holdUntilEnd(RowSource source) {
    Hold hold = createHold();
    return new RowSource() {
      @Override
      public void produceRows(Consumer<Batch> sink) {
        source.produceRows(sink);
        hold.release();
      }

      @Override
      public long getMaxRowCount() {
        return source.getMaxRowCount();
      }
    };
  }

  public void addBatch(Batch batch) {
    Spool spool = findSpool();
    if (spool == null) {
      target.accept(batch);
    } else {
      spool.append(batch);
    }
  }

  /** Passes on the withheld rows, in order. The driver calls this when the stage has succeeded. */
  public void openGate() {
    try (Spool rows = takeRows()) {
      if (rows != null) {
        rows.finish();
        SpoolScan.createLastScan(context, rows, true).produceRows(target);
      }
    }
  }

  @Override
  public synchronized void close() {
    if (withheldRows != null) {
      withheldRows.close();
    }
  }

  /** Returns whether {@code hold} was the last one. */
  private synchronized boolean removeHold(Hold hold) {
    return holds.remove(hold) && holds.isEmpty();
  }

  private synchronized @Nullable Spool findSpool() {
    if (withheldRows == null && !holds.isEmpty()) {
      withheldRows = context.createSpool();
    }
    return withheldRows;
  }

  private synchronized @Nullable Spool takeRows() {
    Spool rows = withheldRows;
    withheldRows = null;
    return rows;
  }
}

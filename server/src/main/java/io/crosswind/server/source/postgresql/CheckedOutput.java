package io.crosswind.server.source.postgresql;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a statement's rows until its {@link TableCheck} has passed, because a consumer may
 * finish with the first rows and never see a later error.
 */
final class CheckedOutput implements AutoCloseable {
  private final Consumer<Batch> output;
  private final BooleanSupplier earlyCheck;
  private final Supplier<Spool> spoolSupplier;
  private @Nullable Batch lastBatch;
  private @Nullable Spool uncheckedBatches;
  private boolean hasPassedEarlyCheck;

  /**
   * @param earlyCheck runs at the second batch, so that a small result needs no further round trip;
   *     returns false if only the end of the statement can tell
   */
  CheckedOutput(Consumer<Batch> output, BooleanSupplier earlyCheck, Supplier<Spool> spoolSupplier) {
    this.output = output;
    this.earlyCheck = earlyCheck;
    this.spoolSupplier = spoolSupplier;
  }

  void addBatch(Batch batch) {
    if (lastBatch != null) {
      if (!hasPassedEarlyCheck && uncheckedBatches == null) {
        hasPassedEarlyCheck = earlyCheck.getAsBoolean();
        uncheckedBatches = hasPassedEarlyCheck ? null : spoolSupplier.get();
      }
      if (uncheckedBatches == null) {
        output.accept(lastBatch);
      } else {
        uncheckedBatches.append(lastBatch);
      }
    }
    lastBatch = batch;
  }

  /** Delivers the remaining batches. The final check must have passed. */
  void releaseBatches(CancellationToken cancellation) {
    cancellation.throwIfCancelled();
    if (uncheckedBatches != null) {
      uncheckedBatches.finish();
      uncheckedBatches.openReader(cancellation).forEachBatch(output);
    }
    if (lastBatch != null) {
      output.accept(lastBatch);
    }
  }

  @Override
  public void close() {
    if (uncheckedBatches != null) {
      uncheckedBatches.close();
    }
  }
}

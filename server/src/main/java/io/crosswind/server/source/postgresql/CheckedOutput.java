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
   * @param earlyCheck runs at each batch from the second on, so that a small result needs no
   *     further round trip, until it returns that the check has passed
   */
  CheckedOutput(Consumer<Batch> output, BooleanSupplier earlyCheck, Supplier<Spool> spoolSupplier) {
    this.output = output;
    this.earlyCheck = earlyCheck;
    this.spoolSupplier = spoolSupplier;
  }

  void addBatch(Batch batch, CancellationToken cancellation) {
    if (lastBatch != null) {
      hasPassedEarlyCheck = hasPassedEarlyCheck || earlyCheck.getAsBoolean();
      if (hasPassedEarlyCheck) {
        releaseBatches(cancellation);
      } else {
        if (uncheckedBatches == null) {
          uncheckedBatches = spoolSupplier.get();
        }
        uncheckedBatches.append(lastBatch);
      }
    }
    lastBatch = batch;
  }

  /** Delivers the remaining batches. A check must have passed. */
  void releaseBatches(CancellationToken cancellation) {
    if (uncheckedBatches != null) {
      uncheckedBatches.finish();
      uncheckedBatches.openReader(cancellation).forEachBatch(output);
      uncheckedBatches.close();
      uncheckedBatches = null;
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

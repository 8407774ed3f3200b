package io.crosswind.server.source;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The end of a statement's wait at its server: a slot, or the first chunk of a scan. */
interface ExecutionGrant extends AutoCloseable {
  /**
   * Runs a statement under this grant, once.
   *
   * @param statement is called again for each chunk
   * @param memberCount how many of the queued statements it completes
   */
  SourceTiming executeStatement(
      Supplier<SourceStatement> statement,
      int memberCount,
      StatementListener listener,
      Consumer<Batch> output,
      CancellationToken cancellation);

  /** Returns whether a statement that was created before {@code nanos} may still be running. */
  default boolean hasStatementOlderThan(long nanos) {
    return true;
  }

  @Override
  void close();
}

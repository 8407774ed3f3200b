package io.crosswind.server.results;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.List;

/** Writes one attempt's result. */
public interface ResultWriter extends AutoCloseable {
  void appendBatch(Batch batch);

  /**
   * Syncs the result on this node and on a second one, and returns the nodes that hold it. Waits
   * while no other node is alive.
   */
  List<String> commit(CancellationToken cancellation);

  /** Discards the result unless it was committed. */
  @Override
  void close();
}

package io.crosswind.server.results;

import io.crosswind.server.batch.Batch;
import java.util.List;

/** Writes one attempt's result. */
public interface ResultWriter extends AutoCloseable {
  void appendBatch(Batch batch);

  /** Syncs the result on this node and on a second one, and returns the nodes that hold it. */
  List<String> commit();

  /** Discards the result unless it was committed. */
  @Override
  void close();
}

package io.crosswind.server.engine.runtime;

import java.util.Collections;
import java.util.List;

/**
 * The batches that some spools held at one moment.
 *
 * @param batchCounts for each spool
 */
public record SpoolPosition(List<Integer> batchCounts, long rowCount) {
  /** Returns the position before the first batch of the same spools. */
  public SpoolPosition toStart() {
    return new SpoolPosition(Collections.nCopies(batchCounts.size(), 0), 0);
  }
}

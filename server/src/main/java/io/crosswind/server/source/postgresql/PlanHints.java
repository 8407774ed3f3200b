package io.crosswind.server.source.postgresql;

import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.source.SourceStatement;
import java.util.Map;

/**
 * Steers a source's planner toward the access path that a stage was priced with. PostgreSQL prices
 * each of many keys as a random read. For millions of adjacent keys it therefore scans the whole
 * table, where the index would read a thirtieth of it.
 */
final class PlanHints {
  /** From about one key for this many pages on, PostgreSQL prefers a scan. */
  private static final int PAGES_PER_KEY = 20;

  /** A cost rather than {@code enable_seqscan}, so that a scan remains for far too many keys. */
  private static final int SEQUENTIAL_PAGE_COST = 10;

  private PlanHints() {}

  /** Returns settings for the statement's transaction. They never change its rows. */
  static Map<String, String> chooseSettings(SourceStatement statement) {
    long keyCount =
        statement.inputs().stream()
            .flatMap(input -> input.batches().stream())
            .mapToLong(Batch::rowCount)
            .sum();
    boolean hasDenseLookup =
        statement.pageReads().stream()
            .anyMatch(reads ->
                reads.access() == PageReads.Access.INDEX
                    && reads.tablePageCount() >= DiskState.MIN_UNCACHED_PAGE_COUNT
                    && keyCount * PAGES_PER_KEY > reads.tablePageCount()
                    && SEQUENTIAL_PAGE_COST
                            * (reads.sequentialPageCount() + reads.randomPageCount())
                        < (double) reads.tablePageCount());
    return hasDenseLookup
        ? Map.of("seq_page_cost", Integer.toString(SEQUENTIAL_PAGE_COST))
        : Map.of();
  }
}

package io.crosswind.server.source.postgresql;

import static java.util.stream.Collectors.toSet;

import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.PageReads.IndexUse;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.source.SourceStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Steers a source toward the reads that a stage was priced with. The settings never change a
 * statement's rows. See journal/source-scan-schedule.md.
 */
final class PlanHints {
  /** From about one key for this many pages on, PostgreSQL prefers a scan. */
  private static final int PAGES_PER_KEY = 20;

  /** A cost rather than {@code enable_seqscan}, so that a scan remains for far too many keys. */
  private static final int SEQUENTIAL_PAGE_COST = 10;

  /**
   * The scattered pages that a bitmap scan requests at once. It is the default from version 18 on.
   */
  private static final int PREFETCH_PAGE_COUNT = 16;

  /** PostgreSQL's default, relative to a sequential page. */
  private static final int RANDOM_PAGE_COST = 4;

  private PlanHints() {}

  /** Returns settings for the statement's transaction. */
  static Map<String, String> chooseSettings(SourceStatement statement) {
    long keyCount =
        statement.inputs().stream()
            .flatMap(input -> input.batches().stream())
            .mapToLong(Batch::rowCount)
            .sum();
    Map<String, String> settings = new HashMap<>();
    // An array has no statistics, so a hash join with it looks costly. The other methods sort each
    // chunk, or look up every key again for each chunk.
    if (keyCount > 0
        && !statement.pageReads().isEmpty()
        && statement.pageReads().stream()
            .allMatch(reads -> reads.access() == PageReads.Access.CHUNKED_SCAN)) {
      settings.put("enable_mergejoin", "off");
      settings.put("enable_nestloop", "off");
    }
    for (PageReads reads : statement.pageReads()) {
      if (reads.access() != PageReads.Access.INDEX
          || reads.tablePageCount() < DiskState.MIN_UNCACHED_PAGE_COUNT) {
        continue;
      }
      // A bitmap scan prefetches page by page, which keeps the kernel from merging adjacent reads.
      if (reads.sequentialPageCount() > reads.randomPageCount()) {
        settings.put("effective_io_concurrency", "0");
      } else {
        settings.putIfAbsent("effective_io_concurrency", Integer.toString(PREFETCH_PAGE_COUNT));
      }
      // PostgreSQL prices each key as a random read, so it scans a table for many adjacent keys.
      if (keyCount * PAGES_PER_KEY > reads.tablePageCount()
          && SEQUENTIAL_PAGE_COST * (reads.sequentialPageCount() + reads.randomPageCount())
              < (double) reads.tablePageCount()) {
        settings.put("seq_page_cost", Integer.toString(SEQUENTIAL_PAGE_COST));
      }
    }
    listUnplannedMethods(statement).forEach(method -> settings.put("enable_" + method, "off"));
    return settings;
  }

  /**
   * Returns the methods that only stale statistics would make the source choose. See
   * journal/catalog-statistics.md.
   */
  private static List<String> listUnplannedMethods(SourceStatement statement) {
    Set<IndexUse> uses = statement.pageReads().stream().map(PageReads::indexUse).collect(toSet());
    if (uses.isEmpty() || uses.contains(IndexUse.UNSPECIFIED)) {
      return List.of();
    }
    if (statement.pageReads().size() > 1 && costsNearlyFullScans(statement.pageReads())) {
      // With too few rows, any nested loop looks cheap, and so does reading a table in index order.
      return uses.contains(IndexUse.FIRST_ROWS)
          ? List.of("nestloop")
          : List.of("nestloop", "mergejoin", "indexscan");
    }
    if (uses.equals(Set.of(IndexUse.REJECTED))) {
      // A condition that only seems selective would be searched in full, even for each chunk.
      return List.of("indexscan", "bitmapscan");
    }
    if (uses.contains(IndexUse.NONE) || uses.contains(IndexUse.REJECTED)) {
      return List.of();
    }
    // Without statistics each key seems to match 0.5% of the rows. Then 200 keys seem to need a
    // scan, and the latest rows of one key seem to be near the end of an index on the time. Bitmap
    // scans remain, which supply no order.
    return uses.contains(IndexUse.FIRST_ROWS)
        ? List.of("seqscan")
        : List.of("seqscan", "indexscan");
  }

  /** Returns whether scans of all tables would cost at most 3 times the planned reads. */
  private static boolean costsNearlyFullScans(List<PageReads> pageReads) {
    double readCost = 0;
    double scanCost = 0;
    for (PageReads reads : pageReads) {
      readCost += reads.sequentialPageCount() + RANDOM_PAGE_COST * reads.randomPageCount();
      scanCost += (double) reads.tablePageCount();
    }
    return 3 * readCost >= scanCost;
  }
}

package io.crosswind.planner.cost;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What reading pages costs at one server, as its gateway has measured it.
 *
 * @param sequentialPageSeconds for a page that is not cached, on an otherwise idle device
 * @param randomPageSeconds likewise
 * @param tables the measured tables; any other large table counts as {@code typicalTable}
 */
public record DiskState(
    double sequentialPageSeconds,
    double randomPageSeconds,
    Map<TableName, TableCache> tables,
    TableCache typicalTable,
    Scans scans) {
  /** 16 MiB. A smaller table is assumed to be cached. */
  public static final long MIN_UNCACHED_PAGE_COUNT = 2_048;

  /**
   * Everything is cached. The rates are those of a volume of 250 MiB/s and 6,000 reads a second.
   */
  public static final DiskState UNMEASURED =
      new DiskState(31e-6, 167e-6, Map.of(), TableCache.CACHED, Scans.NONE);

  /**
   * How much of a table comes from the device.
   *
   * @param cachedShare of all its pages
   * @param indexMissFactors by {@link #classifyReads}, the misses of index reads over those of
   *     uniformly drawn pages: below 1 if queries prefer some rows, or their keys lie closer than
   *     assumed
   */
  public record TableCache(float cachedShare, Map<Integer, Float> indexMissFactors) {
    public static final TableCache CACHED = new TableCache(1);

    public TableCache(float cachedShare) {
      this(cachedShare, Map.of());
    }

    /**
     * Reads of one class are within a factor of 8 in size, and mostly random or mostly sequential.
     */
    public static int classifyReads(PageReads reads) {
      int sizeClass =
          Math.getExponent(1 + reads.sequentialPageCount() + reads.randomPageCount()) / 3;
      return 2 * sizeClass + (reads.randomPageCount() > reads.sequentialPageCount() ? 1 : 0);
    }

    public float getIndexMissFactor(int readClass) {
      return indexMissFactors.getOrDefault(readClass, 1f);
    }
  }

  /**
   * The server's scan schedule.
   *
   * @param slowdown the elapsed seconds per idle second of reading, with pauses for other work
   * @param maxChunkCount how many chunks may run at once
   * @param runningChunkCount how many have recently, on average
   */
  public record Scans(
      List<RunningScan> running, float slowdown, int maxChunkCount, float runningChunkCount) {
    public static final Scans NONE = new Scans(List.of(), 1, 2, 0);
  }

  /** What is left of a chunked scan, in idle seconds. */
  public record RunningScan(TableName table, float readSeconds, float cpuSeconds) {}

  public TableCache getCache(TableName table, long tablePageCount) {
    return tables.getOrDefault(
        table, tablePageCount < MIN_UNCACHED_PAGE_COUNT ? TableCache.CACHED : typicalTable);
  }

  /** Returns the time for which {@code reads} occupy an idle device. */
  public double predictReadSeconds(PageReads reads) {
    TableCache cache = getCache(reads.table(), reads.tablePageCount());
    double cachedShare = cache.cachedShare();
    // The less of a table is cached, the more of that its scan evicts before it gets there.
    double missRatio =
        reads.access() == PageReads.Access.INDEX
            ? (1 - cachedShare) * cache.getIndexMissFactor(TableCache.classifyReads(reads))
            : 1 - cachedShare * cachedShare;
    return missRatio * predictUncachedSeconds(reads);
  }

  public double predictUncachedSeconds(PageReads reads) {
    return reads.sequentialPageCount() * sequentialPageSeconds
        + reads.randomPageCount() * randomPageSeconds;
  }

  /**
   * Returns the scan of {@code work} that the gateway will schedule. One that would be a single
   * chunk runs, queues and is priced as an ordinary statement.
   */
  public Optional<PageReads> findScheduledScan(WorkEstimate.Work work) {
    return work.findChunkedScan()
        .filter(scan ->
            work.cpuSeconds() + predictReadSeconds(scan) > Operation.Chunking.CHUNK_SECONDS);
  }

  /**
   * Returns what the device adds to the CPU time of {@code work}, apart from a scheduled scan.
   * Readahead overlaps the sequential pages of a scan or an index range with the computation.
   */
  public double predictWaitSeconds(WorkEstimate.Work work) {
    double randomSeconds = 0;
    for (PageReads reads : work.pageReads()) {
      if (reads.randomPageCount() > 0) {
        randomSeconds +=
            predictReadSeconds(reads)
                * reads.randomPageCount()
                * randomPageSeconds
                / predictUncachedSeconds(reads);
      }
    }
    return Math.max(randomSeconds, predictUnscheduledSeconds(work) - work.cpuSeconds());
  }

  /** Returns the time for which {@code work} occupies the device, apart from a scheduled scan. */
  public double predictUnscheduledSeconds(WorkEstimate.Work work) {
    double seconds = 0;
    for (PageReads reads : work.pageReads()) {
      if (reads.access() != PageReads.Access.CHUNKED_SCAN || findScheduledScan(work).isEmpty()) {
        seconds += predictReadSeconds(reads);
      }
    }
    return seconds;
  }

  /** Returns the reading that is left for each table other than {@code table} that is scanned. */
  Collection<Double> listCompetingReadSeconds(TableName table) {
    Map<TableName, Double> secondsByTable = new LinkedHashMap<>();
    for (RunningScan scan : scans.running()) {
      if (!scan.table().equals(table)) {
        secondsByTable.merge(scan.table(), (double) scan.readSeconds(), Math::max);
      }
    }
    return secondsByTable.values();
  }

  public DiskState withTables(Map<TableName, TableCache> newTables) {
    return new DiskState(sequentialPageSeconds, randomPageSeconds, newTables, typicalTable, scans);
  }

  public DiskState withScans(Scans newScans) {
    return new DiskState(sequentialPageSeconds, randomPageSeconds, tables, typicalTable, newScans);
  }
}

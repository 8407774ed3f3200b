package io.crosswind.server.source;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.scheduling.ReadSample;
import java.util.List;
import java.util.Map;

/** Times reads of a server's pages, without returning any row. Each method is one round trip. */
public interface StorageReader {
  /**
   * The size of the server's own cache, and its largest tables in descending order.
   *
   * @param rootsByPartition the partitioned table to which each partition among them belongs
   */
  record Overview(
      long bufferPageCount,
      List<TableName> largestTables,
      Map<TableName, TableName> rootsByPartition) {}

  /** A table's current size, and the time of each of some uniformly drawn pages. */
  record CacheSample(long pageCount, List<Double> pageSeconds) {}

  Overview readOverview(long minPageCount, int maxTableCount);

  CacheSample sampleCache(TableName table, int samplePageCount);

  /** Brings the pages into the server's cache. */
  ReadSample readPages(TableName table, long firstPage, long pageCount);
}

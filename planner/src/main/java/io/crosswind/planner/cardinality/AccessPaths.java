package io.crosswind.planner.cardinality;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.PageReads.IndexUse;
import io.crosswind.planner.schema.SourceTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The ways in which PostgreSQL can read the partitions of one scan, and its choice among them. */
final class AccessPaths {
  /** The fraction of a table's scan time that reading a whole index takes. */
  private static final double FULL_INDEX_SCAN_FRACTION = 0.3;

  /** PostgreSQL's default {@code seq_page_cost}, on the scale of its CPU costs. */
  private static final double PLANNER_PAGE_SECONDS = 4e-6;

  private static final double PLANNER_RANDOM_PAGE_COST = 4;

  private final SourceTable largest;
  private final int partitionCount;
  private final int operatorCount;
  private final double totalRowCount;
  private final double totalPageCount;
  private final List<List<String>> indexes = new ArrayList<>();

  /**
   * @param keyCount 0 for a range
   * @param spanFraction the fraction of the index from the smallest to the largest key
   */
  record IndexCondition(double selectivity, double keyCount, double spanFraction) {
    IndexCondition(double selectivity, double keyCount) {
      this(selectivity, keyCount, keyCount <= 1 ? selectivity : 1);
    }

    IndexCondition withSelectivity(double newSelectivity) {
      return new IndexCondition(newSelectivity, keyCount, spanFraction);
    }

    IndexCondition intersect(IndexCondition other) {
      return new IndexCondition(
          selectivity * other.selectivity,
          Math.max(keyCount, other.keyCount),
          Math.min(spanFraction, other.spanFraction));
    }
  }

  /**
   * One way to read the table, before any correction of its time.
   *
   * @param index null for a full scan
   * @param reads those of the largest partition; {@code sizeFactor} scales them to all
   */
  record Path(
      @Nullable List<String> index,
      double accessSeconds,
      double examinedRowCount,
      PageReads reads,
      double sizeFactor) {}

  /**
   * @param largest the partition whose indexes and statistics stand for all
   * @param operatorCount the operators that the filter evaluates for each row
   */
  AccessPaths(List<SourceTable> partitions, SourceTable largest, int operatorCount) {
    this.largest = largest;
    this.operatorCount = operatorCount;
    partitionCount = partitions.size();
    totalRowCount = partitions.stream().mapToDouble(AccessPaths::countRows).sum();
    totalPageCount = Math.max(1, partitions.stream().mapToDouble(SourceTable::pageCount).sum());
    largest.indexes().forEach(index -> indexes.add(index.columns()));
    if (!largest.primaryKey().isEmpty()) {
      indexes.add(largest.primaryKey());
    }
  }

  /**
   * Returns one path, or one for each operand of one of {@code disjunctions}. The source chooses
   * them, with its own statistics, fixed page costs and no knowledge of its cache.
   */
  List<Path> choosePaths(
      Map<String, IndexCondition> usable,
      List<List<Map<String, IndexCondition>>> disjunctions,
      int keyFilterCount) {
    var fullScan =
        new Path(
            null,
            WorkFormulas.estimateScanSeconds(totalRowCount, totalPageCount, keyFilterCount),
            totalRowCount,
            PageReads.ofScan(largest, false),
            totalPageCount / Math.max(1, (double) largest.pageCount()));
    List<List<Path>> options = new ArrayList<>(List.of(List.of(fullScan)));
    findIndexScan(usable).ifPresent(path -> options.add(List.of(path)));
    for (List<Map<String, IndexCondition>> operands : disjunctions) {
      options.add(operands.stream().map(each -> findIndexScan(each).orElse(fullScan)).toList());
    }
    return Collections.min(
        options,
        comparingDouble(paths -> paths.stream().mapToDouble(this::getPlannerSeconds).sum()));
  }

  private double getPlannerSeconds(Path path) {
    return path.accessSeconds()
        + WorkFormulas.estimateExpressionSeconds(path.examinedRowCount(), operatorCount)
        + PLANNER_PAGE_SECONDS
            * path.sizeFactor()
            * (path.reads().sequentialPageCount()
                + PLANNER_RANDOM_PAGE_COST * path.reads().randomPageCount());
  }

  boolean hasIndexWith(List<String> columns) {
    return indexes.stream().anyMatch(index -> index.containsAll(columns));
  }

  Optional<Path> findIndexScan(Map<String, IndexCondition> usable) {
    return indexes.stream()
        .filter(index -> index.stream().limit(2).anyMatch(usable::containsKey))
        .map(index -> estimateIndexScan(index, usable))
        .min(comparingDouble(this::getPlannerSeconds));
  }

  Path estimateIndexScan(List<String> index, Map<String, IndexCondition> usable) {
    boolean hasLeadingCondition = usable.containsKey(index.getFirst());
    double selectivity = 1;
    double descentCount = 1;
    double spanFraction = 1;
    double correlation = 1;
    for (String column : hasLeadingCondition ? index : index.subList(1, index.size())) {
      IndexCondition condition = usable.get(column);
      if (condition == null) {
        break;
      }
      StoredColumn stored = new StoredColumn(largest, column);
      selectivity *= condition.selectivity();
      descentCount *= Math.max(1, Math.min(condition.keyCount(), stored.countDistinctValues()));
      correlation *= stored.getCorrelation();
      spanFraction *= condition.spanFraction();
      if (condition.keyCount() == 0) {
        break;
      }
    }
    double sizeFactor = totalRowCount / countRows(largest);
    PageReads reads =
        PageReads.ofIndexLookup(
            largest,
            // Each partition has only its share of the keys, and finds the others missing early.
            Math.max(1, descentCount / sizeFactor),
            countRows(largest) * selectivity,
            correlation,
            spanFraction);
    double cpuSeconds =
        WorkFormulas.estimateIndexScanSeconds(
                descentCount * partitionCount,
                totalRowCount * selectivity,
                (reads.sequentialPageCount() + reads.randomPageCount()) * sizeFactor)
            + (hasLeadingCondition
                ? 0
                : FULL_INDEX_SCAN_FRACTION * WorkFormulas.estimateScanSeconds(totalRowCount, 0, 1));
    return new Path(index, cpuSeconds, totalRowCount * selectivity, reads, sizeFactor);
  }

  /**
   * Without a condition on its first column, an index is read in full for each key. The source
   * prices that by the size of the index, so it needs no hint.
   */
  IndexUse classifyIndexUse(Path path, Map<String, IndexCondition> usable) {
    List<String> index = path.index();
    if (index == null) {
      return findIndexScan(usable).isPresent() ? IndexUse.REJECTED : IndexUse.NONE;
    }
    return usable.containsKey(index.getFirst()) ? IndexUse.SEARCH : IndexUse.NONE;
  }

  static double countRows(SourceTable table) {
    return Math.max(1, table.rowCount());
  }
}

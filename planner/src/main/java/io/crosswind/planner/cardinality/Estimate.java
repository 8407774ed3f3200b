package io.crosswind.planner.cardinality;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.transfer.KeySource;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The expected rows of a relation, and the work of computing them.
 *
 * @param restricted the columns with fewer values than where they are defined
 * @param sourceShares the fraction of the rows that derives from each source; empty if unknown
 */
public record Estimate(
    List<Variable> columns,
    double rowCount,
    Map<Variable, ValueCounts> restricted,
    Map<String, Double> sourceShares,
    Cost cost,
    VariableStatistics statistics)
    implements KeySource {
  /** Keeps products of many estimates finite. */
  private static final double MAX_ROW_COUNT = 1e15;

  /** Fewer keys cost little, however wrong their count is. */
  private static final double MIN_SURPLUS_GROUP_COUNT = 10_000;

  public Estimate {
    rowCount = Math.clamp(rowCount, 0.1, MAX_ROW_COUNT);
  }

  @Override
  public ValueCounts countValues(Scalar key) {
    ValueCounts counts = statistics.countValues(key, restricted).limitDistinctCount(rowCount);
    return counts.domainSize() < MAX_ROW_COUNT
        ? counts
        : ValueCounts.of(counts.distinctCount(), counts.widthBytes());
  }

  /** Returns the mean size of the given columns of a row as text. */
  public double estimateWidth(List<Variable> selected) {
    double widthBytes = 1;
    for (Variable column : selected) {
      widthBytes += statistics.countValues(column, restricted).widthBytes();
    }
    return widthBytes;
  }

  public double getByteCount() {
    return rowCount * estimateWidth(columns);
  }

  /**
   * Returns the distinct combinations of {@code keys}, counted apart in each of {@code partCount}
   * partitions and added up. Keys are rarely independent, so each further one counts less.
   */
  public double countGroups(List<? extends Scalar> keys, int partCount) {
    double groupCount = 1;
    double exponent = 1;
    double spread = partCount;
    for (ValueCounts values :
        keys.stream()
            .map(this::countValues)
            .sorted(comparingDouble(ValueCounts::distinctCount).reversed())
            .toList()) {
      groupCount *= Math.pow(values.distinctCount(), exponent);
      exponent *= 0.75;
      spread = Math.min(spread, values.spread());
    }
    return keys.isEmpty() ? partCount : Math.min(rowCount, groupCount * Math.max(1, spread));
  }

  /** Returns the seconds that the sources and links spend on computing and sending the rows. */
  public double estimateFetchSeconds() {
    return cost.getSeconds()
        + WorkFormulas.estimateOutputSeconds(rowCount, columns.size())
        + WorkFormulas.estimateTransferSeconds(getByteCount());
  }

  /**
   * Returns what these rows cost more if each source hashes them into {@code groupCount} groups.
   */
  public double estimateSpillSeconds(double groupCount) {
    return WorkFormulas.estimateGroupSpillSeconds(
        rowCount, groupCount, statistics.findHashMemoryBytes(sourceShares.keySet()));
  }

  /** Returns whether each partition has its own range of values of one of {@code keys}. */
  public boolean isPartitionedByRange(List<Variable> keys) {
    return keys.stream()
        .flatMap(key -> statistics.findOrigin(key).stream())
        .anyMatch(VariableStatistics.Origin::hasDisjointRanges);
  }

  /**
   * Returns the statistics of the stored column that {@code column} has its values from, if any.
   */
  public @Nullable ColumnStatistics findColumnStatistics(Variable column) {
    StoredColumn stored = statistics.findStoredColumn(column);
    return stored == null ? null : stored.findStatistics();
  }

  public Estimate withRows(List<Variable> newColumns, double newRowCount) {
    return new Estimate(newColumns, newRowCount, restricted, sourceShares, cost, statistics);
  }

  public Estimate withRowCount(double newRowCount) {
    return withRows(columns, newRowCount);
  }

  /** Many more groups than expected show that the key with the most values has more still. */
  public Estimate withGroupCount(List<Variable> keys, double groupCount) {
    if (keys.isEmpty() || groupCount < Math.max(MIN_SURPLUS_GROUP_COUNT, 2 * rowCount)) {
      return withRowCount(groupCount);
    }
    Variable key =
        Collections.max(keys, comparingDouble(each -> countValues(each).distinctCount()));
    // Each chunk of a long scan repeats the groups, unless their rows lie together.
    StoredColumn stored = statistics.findStoredColumn(key);
    if (cost.reads().stream().anyMatch(Cost.TableRead::isLongScan)
        && (stored == null || !stored.isClustered())) {
      return withRowCount(groupCount);
    }
    ValueCounts values = countValues(key);
    double distinctCount = values.distinctCount() * groupCount / rowCount;
    statistics.raiseDistinctCount(key, distinctCount);
    Map<Variable, ValueCounts> corrected = new HashMap<>(restricted);
    corrected.put(key, values.raiseDistinctCount(distinctCount));
    return new Estimate(columns, groupCount, corrected, sourceShares, cost, statistics);
  }

  public Estimate withCost(Cost newCost) {
    return new Estimate(columns, rowCount, restricted, sourceShares, newCost, statistics);
  }

  public Estimate addSeconds(double seconds) {
    return withCost(cost.addSeconds(seconds));
  }
}

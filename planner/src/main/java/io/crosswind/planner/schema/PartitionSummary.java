package io.crosswind.planner.schema;

import static java.util.Comparator.comparingDouble;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What is true of all partitions of a table. It is computed once for each version of the table, so
 * that a query which reads few partitions does not visit them all.
 *
 * @param indexes 0 to the number of partitions, exclusive
 * @param traits the distinct traits
 * @param largest the first partition with the most rows; null without partitions
 */
public record PartitionSummary(
    List<Integer> indexes,
    ImmutableListMultimap<String, Integer> indexesBySource,
    List<TableTraits> traits,
    @Nullable SourceTable largest,
    double rowCount) {
  private static final Cache<LogicalTable, PartitionSummary> CACHE =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  public static PartitionSummary of(LogicalTable table) {
    return CACHE.get(table, PartitionSummary::summarizePartitions);
  }

  private static PartitionSummary summarizePartitions(LogicalTable table) {
    List<SourceTable> tables =
        table.partitions().stream().map(LogicalTable.Partition::table).toList();
    List<Integer> indexes = List.copyOf(IntStream.range(0, tables.size()).boxed().toList());
    return new PartitionSummary(
        indexes,
        Multimaps.index(indexes, index -> tables.get(index).source()),
        tables.stream().map(SourceTable::traits).distinct().toList(),
        tables.stream().max(comparingDouble(SourceTable::rowCount)).orElse(null),
        tables.stream().mapToDouble(SourceTable::rowCount).sum());
  }
}

package io.crosswind.server.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A set of indexes of query logs. Not thread-safe. */
final class Coverage {
  private final Map<Long, RangeSet<Long>> indexesByLogId = new TreeMap<>();

  Coverage(List<IndexRange> ranges) {
    ranges.forEach(this::addRange);
  }

  void addRange(IndexRange range) {
    getIndexes(range.logId()).add(Range.closedOpen(range.start(), range.end()));
  }

  /** Returns the parts of {@code range} that are not in this set. */
  List<IndexRange> listMissingRanges(IndexRange range) {
    return convertRanges(
            range.logId(),
            getIndexes(range.logId())
                .complement()
                .subRangeSet(Range.closedOpen(range.start(), range.end())))
        .toList();
  }

  List<IndexRange> listRanges() {
    return indexesByLogId.entrySet().stream()
        .flatMap(log -> convertRanges(log.getKey(), log.getValue()))
        .toList();
  }

  private RangeSet<Long> getIndexes(long logId) {
    return indexesByLogId.computeIfAbsent(logId, _ -> TreeRangeSet.create());
  }

  private static Stream<IndexRange> convertRanges(long logId, RangeSet<Long> indexes) {
    return indexes.asRanges().stream()
        .map(range -> new IndexRange(logId, range.lowerEndpoint(), range.upperEndpoint()));
  }
}

package io.crosswind.server.scheduling;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.crosswind.planner.schema.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The pages that a resumed scan must not read again. Their ranges may have been issued for another
 * estimate of the table's size. Immutable.
 */
public final class FinishedPages {
  public static final FinishedPages NONE = new FinishedPages(List.of());

  /** The end of a range that includes every later page. */
  private static final long UNBOUNDED_END = Long.MAX_VALUE;

  private final Map<TableName, RangeSet<Long>> pagesByTable = new HashMap<>();

  public FinishedPages(List<PageRange> ranges) {
    ranges.forEach(range ->
        pagesByTable
            .computeIfAbsent(range.table(), _ -> TreeRangeSet.create())
            .add(toPages(range)));
  }

  /** Returns the unfinished parts of {@code range}. */
  public List<PageRange> subtractFrom(PageRange range) {
    RangeSet<Long> finished = pagesByTable.get(range.table());
    if (finished == null) {
      return List.of(range);
    }
    long endPage = range.firstPage() + range.pageCount();
    return ImmutableRangeSet.of(toPages(range)).difference(finished).asRanges().stream()
        .map(pages ->
            new PageRange(
                range.table(),
                pages.lowerEndpoint(),
                Math.max(
                    0,
                    (pages.upperEndpoint() == UNBOUNDED_END ? endPage : pages.upperEndpoint())
                        - pages.lowerEndpoint()),
                pages.upperEndpoint() == UNBOUNDED_END))
        .toList();
  }

  /** Returns how many adjacent pages are finished, from the range of one {@code page} downward. */
  long countDownward(PageRange page) {
    RangeSet<Long> finished = pagesByTable.get(page.table());
    Range<Long> pages = finished == null ? null : finished.rangeContaining(page.firstPage());
    return pages == null || !pages.encloses(toPages(page))
        ? 0
        : page.firstPage() + 1 - pages.lowerEndpoint();
  }

  private static Range<Long> toPages(PageRange range) {
    return Range.closedOpen(
        range.firstPage(), range.isLast() ? UNBOUNDED_END : range.firstPage() + range.pageCount());
  }
}

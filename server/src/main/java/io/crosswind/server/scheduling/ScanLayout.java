package io.crosswind.server.scheduling;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The heaps that one scan reads: a table, or some of its partitions. A position counts pages from
 * the start of a pass over them, and keeps growing when a scan wraps around.
 *
 * <p>A pass goes from the end of each heap to its start. The kernel's readahead beyond a range then
 * finds cached pages, and queues no further reads at the device.
 */
public final class ScanLayout {
  /** A heap of at most one page is read as one range, however many pages it really has. */
  public record Heap(TableName table, long pageCount) {}

  private final NavigableMap<Long, Heap> heapsByEndOffset = new TreeMap<>();

  /** {@code heaps} must not be empty. */
  public ScanLayout(List<Heap> heaps) {
    long offset = 0;
    for (Heap heap : heaps) {
      long pageCount = Math.max(1, heap.pageCount());
      offset += pageCount;
      heapsByEndOffset.put(offset, new Heap(heap.table(), pageCount));
    }
  }

  long getPageCount() {
    return heapsByEndOffset.lastKey();
  }

  List<TableName> listTables() {
    return heapsByEndOffset.values().stream().map(Heap::table).toList();
  }

  /** Returns the position at which the heap of {@code position} ends. */
  long findHeapEnd(long position) {
    return position - position % getPageCount() + findHeap(position).getKey();
  }

  /** The positions must lie in one heap. */
  PageRange createRange(long startPosition, long endPosition) {
    Heap heap = findHeap(startPosition).getValue();
    long firstPage = findHeapEnd(startPosition) - endPosition;
    long pageCount = endPosition - startPosition;
    return new PageRange(
        heap.table(), firstPage, pageCount, firstPage + pageCount == heap.pageCount());
  }

  private Map.Entry<Long, Heap> findHeap(long position) {
    return requireNonNull(heapsByEndOffset.higherEntry(position % getPageCount()));
  }
}

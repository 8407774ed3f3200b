package io.crosswind.server.scheduling;

/**
 * Adjacent pages of a table.
 *
 * @param isLast whether it also includes every later page, of which there may be any number
 */
public record PageRange(long firstPage, long pageCount, boolean isLast) {
  /**
   * The positions must lie in one pass over the table. A pass goes from the table's end to its
   * start, so the kernel's readahead beyond a range finds cached pages, and queues no further reads
   * at the device.
   */
  static PageRange ofPositions(long startPosition, long endPosition, long tablePageCount) {
    long offset = startPosition % tablePageCount;
    long pageCount = endPosition - startPosition;
    return new PageRange(tablePageCount - offset - pageCount, pageCount, offset == 0);
  }
}

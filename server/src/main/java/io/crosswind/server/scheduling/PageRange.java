package io.crosswind.server.scheduling;

/**
 * Adjacent pages of a table.
 *
 * @param isLast whether it also includes every later page, of which there may be any number
 */
public record PageRange(long firstPage, long pageCount, boolean isLast) {
  /** The positions must lie in one pass over the table. */
  static PageRange ofPositions(long startPosition, long endPosition, long tablePageCount) {
    return new PageRange(
        startPosition % tablePageCount,
        endPosition - startPosition,
        endPosition % tablePageCount == 0);
  }
}
